# `START_REPLICATION` and a slot's copy skipped a lost result

**Found by** an independent tester (a model).

**Symptom.** After a client had missed the result of `pg_logical_slot_get_changes`, neither `pg_recvlogical` nor a slot from `pg_copy_logical_replication_slot` returned those changes.

**Cause.** Only the four decoding functions [moved the slot back](slot-read-loses-changes-in-keeper-outage.md).

**Fix.** Every use of the position does so: also `START_REPLICATION`, a copy, an advance and `pg_replication_slots`. A stream cannot move back later, so it waits up to 2 s for a pending result, and then starts before it.

**Failed attempts.** None.

**Cost.** That wait, after which the stream can repeat a result that is then delivered.

**What remains.** A copy that is made while a result is pending, or while another reader has acquired the slot, starts after that result. The original slot still returns it.
PostgreSQL does no more: on Debian's 15.18 and on the bundled 17.12 without Baton, a slot was copied while the reading request was still running, and that session was then terminated. Neither the copy nor the original slot returned the result.

**Test.** `test_lost_result_is_returned_to_another_kind_of_reader` in `tests/integration/compute/test_undelivered_slot_results.py`. Both cases failed without the fix.
