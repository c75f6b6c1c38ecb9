# `COMMIT` succeeded for a transaction that was rolled back

## Found by

An independent tester (a model).

## Symptom

A session had a temporary table, its commit waited for a lock in a deferred constraint, and the postmaster was killed. The
client got the tag `COMMIT`, and the row did not exist. A terminated request without effect got `08007` instead of `57P01`.

## Cause

An exiting backend aborts the client's transaction and drops its temporary tables in a new one. `proc_exit` does not unwind
`finish_message_xact_command`, so that commit record carried the request's number and its predicted reply, which the proxy
forwarded.

## Fix

`build_commit_trailer` writes no request record once `proc_exit` has begun. An error, the only other way out of a commit,
resets the predicted reply.

## Cost

None.

## Test

The two `test_cleanup_of_temporary_tables_*` tests in `tests/integration/proxy/test_request_outcomes.py`. Both failed without
the fix. The first depends on the proposer flushing the cleanup before it exits; the second does not.
