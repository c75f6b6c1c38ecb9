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

In alternating runs of `pgbench -N -c8` for 3 s, at a load average of 72, write p99 was 17.7, 15.5 and 17.3 ms without a consumer,
and 18.1, 20.0 and 18.7 ms with one, which first had to decode the preceding run. The median rose from 5.5-6.3 ms to 6.7-8.0 ms.
A first attempt with `-R2000` measured only schedule lag, because that machine could not hold the rate.

## Online import

The copy is the offline import's parallel dump, at the snapshot that the slot exports. The subscription's own table copy was rejected
without measurement: it needs the keys before the rows, and conflicts with the rows that extensions create. The cutover takes the
source's URL again instead of reading it from the subscription, where a tenant's superuser could redirect the operator's command.
One cutover under 200 transactions per second stopped writes for 298 ms.
