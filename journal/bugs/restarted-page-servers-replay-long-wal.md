# After both page servers restart, a sharded tenant replays up to 512 MiB

**Found by** a model's review of the seal distance. The bug is open.

**Symptom.** A tenant with 4 shards writes 96 MiB, and both page servers are killed. Shard 0 replays all of it, although writers are throttled to keep a replay below 64 MiB.
With 16 shards, the first write [took 4.7 s after 416 MiB](../large-tenants.md). No run has exceeded 10 s at a page server's full speed.

**Cause.** A shard seals its memtable after 32 MiB of WAL times the number of shards, up to 512 MiB. It seals earlier only while its follower lags.

**Attempts.** Seals every 32 MiB were [replaced](../wal-distribution.md) by this distance, because 256 shards would need 600 PUTs/s at 40 MB/s. Seals four times as often [were modeled](../run-at-size.md#changes-that-were-not-made),
and change nothing from 64 shards on. Local checkpoints of the memtables, which need no upload, were not tried.

**Test.** `test_restart_of_both_page_servers_replays_a_bounded_part_of_the_wal` in `tests/known_issues/test_open_pageserver_bugs.py` is expected to fail.
