# A planned swap disconnected sessions that had read a slot

**Found by** an independent tester (a model).

**Symptom.** An idle session that had called `pg_logical_slot_get_changes` was disconnected by a planned swap.

**Cause.** The output plugins were unknown libraries, whose state is assumed not to move.

**Fix.** `test_decoding` has no state. `pgoutput` has only caches, so its session keeps a backend but can move.

**Cost.** None.

**Test.** `test_sessions_that_have_read_slots_survive_a_planned_swap` in `tests/integration/compute/test_interrupted_slot_reads.py`. It failed without the fix.
