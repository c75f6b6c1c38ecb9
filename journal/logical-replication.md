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

## Applying without a round trip per transaction

An apply worker waited for the quorum at each commit, like every process without a proxy. PostgreSQL's worker already commits asynchronously,
and confirms a source position only once its own flush position has passed the commit. That position is the quorum's here, so the worker now commits
like a pooled backend, and readers of its rows inherit the dependency.

PostgreSQL's bookkeeping does not cover a restarted worker: it resumes after its predecessor's last commit with an empty list of pending
ones, and confirms that position at once. Each worker therefore first waits for the flush of all commits.

## A real subscriber under faults

With `check-faults --subscriber`, a stock server ended with exactly the rows of three tenants in each of the ten scenarios (seed 1). But
`object_storage` failed on liveness: the SQL functions of a current slot took 14 to 18 s, until the outage ended. Decoding resumes at the
slot's restart position, which is up to a checkpoint old, and the keepers had trimmed that WAL. Page servers now include their slots in the
position that keepers retain, which is capped and dropped under disk pressure.

The scenario still failed after that, because the checker lowers the cap to 8 MB. It passes with the
default of 512 MB, which runs with a subscriber now use. At 40 MB/s that default covers only 13 s, so the slot of such a tenant waits for object storage
if its consumer reconnects during an outage.

## Rates

A subscription applied a backlog of `pgbench -N` at 67,344, 72,396 and 61,785 transactions per second. Alternating runs with the subscription's
`synchronous_commit=on`, which is the former behavior, gave 932, 857 and 885. The machine had 32 cores and a load average of about 50.

`./baton bench workload.decoding` alternates runs without and with a consumer, each on a new cluster with `wal_level=logical`. Lag is sampled once a second.

| Machine | Writes/s | Write p99 without, ms | With, ms | Greatest lag, MB |
| --- | --- | --- | --- | --- |
| 32 shared cores at a load average of 21 to 38, tmpfs, 15 s | 15,000 | 3.0, 5.4, 61.7 | 8.4, 3.3, 9.2 | 1.5, 2.8, 0.8 |
| 8 quiet cores, tmpfs, 20 s | 5,000 | 6.4, 6.0, 7.0 | 6.2, 8.6, 7.6 | 0 |
| The same | 15,000 | 287, 229, 290 | 367, 411, 940 | 8.4, 9.9, 27.7 |
| The same on its disk, 30 s | 15,000 | 2,321, 2,251, 336 | 6,740, 5,953, 8,038 | 3.9, 3.6, 5.0 |

The guess that eight cores could run every node and the clients at 15,000 writes a second was wrong: on the disk they reached 13,900 to 15,000 without
the consumer and 11,200 to 12,200 with it. Decoding kept up in every run. Its effect in three zones was not measured.

## A crash during a subscriber's table synchronization

The test that moves a database in and back out failed in one of nine runs on the last three builds. After a crash, the subscriber asked for its
table's synchronization slot every second, and the slot did not exist. Baton flushes a slot's creation and its removal before it replies.
PostgreSQL's `process_syncing_tables_for_sync` drops that slot before it commits the table's new state, so a crash before the reply to the drop gives
exactly this result. That cause follows from the source; the log did not record the drop. Baton's interval is longer than a stock publisher's, because
it includes two quorum flushes. Neither the product nor the test was changed, so the test can still fail in this way.
