# `ROLLBACK PREPARED` consumed a slot's changes

**Symptom.** A transaction read a slot through SQL, was prepared and was then rolled back. No later call returned its changes.

**Cause.** `PREPARE TRANSACTION` counted as a commit, because the list of moves belongs to the backend, and any other backend can finish the transaction.

**Fix.** The prepare transfers the moves to a table in shared memory, where they count as pending readers, so the slot's stored position stays before them.
The next use of any slot, and a clean stop, look up the outcome of each listed transaction.

| Option | Verdict |
| --- | --- |
| Refuse to prepare such a transaction | Breaks a consumer that works on PostgreSQL |
| A hook in `FinishPreparedTransaction` | Needs a patch, for the same result |
| **Look the outcome up at the next use** | Chosen |

**What remains.** A swap while the transaction is prepared repeats its changes, even if it then commits.

**Test.** `test_prepared_transaction_moves_the_slot_only_if_it_commits` in `tests/integration/compute/test_slot_transactions.py`.
