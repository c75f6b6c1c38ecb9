# `backup verify` accepted a copy that a damaged batch had shortened

**Found by** an independent tester (a model) of backup and restore.

**Symptom.** One changed bit in a batch moved the end of the copy before six commits. The command printed no message and exited with 0.

**Cause.** The reader of batches dropped a chunk with a wrong checksum, and a tail ended at its first gap without a reason.

**Fix.** A tail states why it ends: at a damaged chunk, at a batch with a damaged header that is later than the tail, or at a gap before a later chunk.
`verify` fails for it. `restore` restores what precedes it, and then fails. A later WAL object proves no gap, because a copy uploads those in any order.
Nothing shows that the very last batch was deleted, except the copy's time.

**Cost.** No further request for an intact copy.

**Test.** `test_damaged_or_missing_batch_is_reported_until_a_new_copy_replaces_it` in `tests/integration/operations/test_incomplete_copies.py`. It fails on 0.2.0.
