# Term starts used up the journal's reserve, and reads stopped

**Found by** an independent tester (a model) of the log.

**Symptom.** During an outage of object storage, with writers rejected at `disk_quota = 128MB`, tenants that only read lost their
primaries after about 320 swaps.

**Cause.** A term start takes several batches of 4 kB. Segments are released oldest first, and one that was full of needed WAL was never
moved, so the padding behind it stayed.

**Fix.** When only the reserve is left and a 64th of the disk is new padding, the keeper rewrites every segment once.

**Cost.** Up to 64 bytes are copied for each one that is reclaimed, only on a disk that is already full. On a disk below about 256 MB,
appends pause while a segment is moved. The WAL of term starts and reads itself, a small fraction of their padding, still ends the reserve in
a long enough outage: a term start has about 2.5 kB, and no finite disk holds unlimited ones. A forced swap or an agent's stop that copies unlogged tables ends it at once
(`test_reads_continue_after_forced_swaps_have_used_up_the_reserve_of_full_keepers` in `tests/known_issues`). Refusing that copy would lose the rows that do fit. [Other swaps check first](full-keepers-make-swap-empty-unlogged-tables.md).

**Tests.** `test_padding_of_small_commits_is_reclaimed_during_an_outage` in `tests/integration/log/test_full_keepers.py` failed without the
fix. `SpaceTest.CompactionReclaimsPaddingOfTermStartsAndThenStops` starts 300 terms.
