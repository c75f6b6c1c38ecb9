# `COMMIT` failed after its `postgres_fdw` write had committed

**Symptom.** With a token or `NOTIFY`, `COMMIT` failed with `53100`, and each retry added a remote row. `58030` on the token table and a serialization failure did the same.

**Cause.** Wrappers commit in a transaction callback, and callbacks run in reverse order of registration. The token's row, the id of a notifying transaction and the serialization check came later.

**Fix.** A hook before all callbacks (patch 86) inserts the tokens and checks serializability. From then on the transaction exceeds the quota and waits for page servers, and any error
becomes `08007`, except the answer of the only written server. After an effect that has already happened, such as a `dblink` call, the tokens cannot fail with Baton's errors either.

**Rejected.** Moving the remote commit behind `PreCommit_Notify` covers only a patched wrapper. It also holds the notification queue's lock during that commit, which would deadlock with a remote `NOTIFY` in the same tenant.

**Failed attempt.** A wrapper's handler is a volatile C function, so it first counted as an effect that had already happened. The commit then waited for a page server instead of failing.

An independent tester (a model) found that counting servers misses the second remote transaction of another user mapping. Writing roles and `TRUNCATE` now count too.

**Cost.** Two comparisons per commit, and one pass over the range table per statement. Such a commit can exceed the quota by its own record.

**Test.** `tests/integration/log/test_remote_commits.py` tries every combination of the steps that a commit runs.
