# A planned swap beside a full bucket emptied an unlogged table

**Found by** an independent tester (a model) of the core.

**Symptom.** The bucket served reads and refused writes, and no upload had failed yet. `tenant swap` emptied an unlogged table that exceeded the keepers' free space.

**Cause.** [The check before the stop](full-keepers-make-swap-empty-unlogged-tables.md) took a read from the bucket as proof that uploads would free space.

**Fix.** The keepers write 64 kB instead.

**Cost.** One such object per keeper, written only before a stop whose copy exceeds the keepers' free space. A bucket with room for it, but not for the copy, still passes.

**Test.** `test_planned_swap_is_refused_while_the_bucket_serves_only_reads` in `tests/integration/log/test_full_keepers.py` failed without the fix.
