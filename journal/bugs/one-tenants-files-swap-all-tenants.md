# One tenant's files made its agent swap all tenants

**Found by** an independent tester (a model) of swaps.

**Symptom.** An index build, the decoding of a large transaction or a queue of notifications filled an agent's disk. The agent handed all
its primaries over as after a crash, so they lost their unlogged rows. The statement was repeated on the next agent, with the same result.

**Cause.** Only temporary files left `baton.reserved_disk` free. The agent treated a lack of space like a failed disk, whoever had caused it.

**Fix.** There are three stages.
1. Below the reserve, the statement fails with `53100` if it extends an unlogged relation or an index with spilled pages, spills decoded
   changes, or notifies with over 1 MB in the queue. The check is at the extension, because an eviction would fail another statement. A failed
   decoding removes its spill files, and the first minute's notifications are no longer retained.
2. For any other file, such as the texts of `pg_stat_statements`, the agent ends the compute whose directory has grown most since the disk
   last had space, and waits for its removal. The largest directory would be the wrong choice: it may have had its size for days.
3. If no compute explains the shortage, the agent tries one clean stop of each primary before it hands it over as after a crash.

**Found in the fix** by an independent tester (a model). A primary whose initial files did not fit was ended four times on the same agent, and each round
suspended the checks for 5 s. It now moves at once: one local restart still failed, because the old files were not yet removed. The download of a saved unlogged table ignored the reserve, so stage 2 emptied that
table; the statement now fails instead, and a swap to a larger disk keeps the rows.

**Cost.** One `statvfs` for each notifying commit and for each 256 kB of unlogged growth, and a walk of the computes' directories every 30 s; not
measured. A tenant's statements of stage 1 also fail if another tenant has used the space. The proxy repeats a request that stage 2 has
ended at most twice, as after any crash.

**Test.** The cases of `tests/integration/swaps/test_disk_isolation.py` failed without their fixes.
