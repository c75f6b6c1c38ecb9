# Logical replication without durable files

PostgreSQL keeps four kinds of state for logical replication outside the WAL: slots, serialized snapshots, rewrite mappings and
the progress of origins. A compute loses its files at every swap, and has no WAL files to decode.

## Options

Only the chosen options were built; the others were rejected by reasoning.

| Question | Option | Verdict |
| --- | --- | --- |
| Slots | In etcd, or copied by the agent | Not ordered with the WAL, so catalog pruning could survive while the `catalog_xmin` that allowed it does not |
| | A WAL record that becomes a file of the start-up archive | Chosen. It is fenced and ordered like any write |
| Snapshots | Omit them as a cache | Loses changes: decoding skips commits until it has rebuilt a consistent snapshot |
| | Log each one | A lagging slot would add one to the archive every 15 s |
| | Put the one at the restart position into the slot's record | Chosen. One file per slot |
| Origins | Log PostgreSQL's checkpoint file | A new term replays nothing, so it would apply transactions twice |
| | Derive them in ingest | Chosen. One untaken branch per commit without origins |
| Retention | Report slots to keepers, as replicas do | It ends with suspension, and holds WAL on keepers' disks |
| | Page servers, which delete WAL objects, read the ingested slots | Chosen. Page history still expires |
| Connections | A WAL sender as a pooled session | Its output needs no hold and its requests cannot be repeated |
| | A byte relay after the proxy's authentication | Chosen |

## Conflicts with existing code

- Hot standby feedback used the slots' xmin fields and reset `catalog_xmin`. It now has its own field.
- The WAL reader checks the first page of each segment, which a branch does not have. Bytes before the current record are synthesized.
- The proxy repeats a request without effects. `pg_logical_slot_get_changes` commits nothing, so it now forbids repetition.
- A proxy can acknowledge a commit before the compute knows that it is flushed, so the decoding functions first wait for the flush.

## Measurements

One shared 32-core machine at a load average of up to 93, with `pg_recvlogical` and `pgoutput` through the proxy. Decoding a backlog
of 320 MB of WAL (1,200 transactions of 1,000 rows of 200 bytes) ran at 50, 43 and 52 MB/s.

The effect on write latency is not established. `pgbench -N -c8 -R2000` could not hold its rate on that machine: p99 was
1.2 to 1.6 s without a consumer and 1.5 to 1.7 s with one, nearly all of it schedule lag.
