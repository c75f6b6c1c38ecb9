# A slot's copy started after a change whose read then failed

**Found by** an independent tester (a model) of logical replication.

**Symptom.** A slot was copied while another transaction had read it. That transaction failed, and only the original slot returned the change again.

**Cause.** The copy took the position that the read had advanced in memory.

**Fix.** The copy waits up to 2 s for a pending result of another process, [as a stream does](stream-and-copy-skip-lost-slot-result.md), and then starts before it. Its position is corrected when
PostgreSQL first saves it, which precedes the save that makes it persistent. A copy still starts after the reads of its own transaction.

**Failed attempts.** None. A refusal before the call would miss a read that begins during the copy.

**Cost.** That wait, after which the copy can repeat a result that is then delivered.

**Test.** `test_copy_starts_before_the_read_of_an_open_transaction` in `tests/integration/compute/test_undelivered_slot_results.py` failed without the fix.
