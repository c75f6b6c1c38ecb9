# A failed start after a clean stop emptied unlogged tables

**Found by** an independent tester (a model).

**Symptom.** `tenant set` with a value that prevents the start failed and restored the previous settings, but every unlogged table was empty.

**Cause.** The first checkpoint of a term revoked the state of the clean stop, and is committed before the postmaster starts.

**Fix.** The term-start WAL keeps that state, and the new primary revokes it before its first client or worker runs. The agent asks for this, because a compute of an
earlier release would not revoke it. The marker is a restore point, which earlier page servers ignore.

**Cost.** The first connection after a planned swap or a resumption waits for one more WAL flush; not measured.

**Test.** `test_failed_start_keeps_unlogged_rows_until_a_client_has_connected` in `tests/integration/swaps/test_clean_stop.py`. It failed without the fix.
