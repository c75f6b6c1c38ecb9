# `COPY` used a snapshot from before `baton.wait_for_lsn`

**Found by** an independent tester (a model), by reading the code.

**Symptom.** At `REPEATABLE READ`, a pipeline whose row limit suspended the wait could continue with `COPY table TO`, in the
transaction whose snapshot preceded the wait.

**Cause.** Only the start of the executor refused that snapshot, and `COPY` of a table does not use the executor.

**Fix.** Every utility statement that needs a snapshot gets the same `25001`.

**Cost.** None.

**Test.** A case of `test_no_statement_after_the_wait_uses_an_older_snapshot` in `tests/integration/compute/test_replicas.py`.
It failed without the fix.
