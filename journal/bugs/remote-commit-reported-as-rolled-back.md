# A commit on a foreign server was reported as rolled back

## Found by

An independent tester (a model), area `commits`.

## Symptom

A transaction wrote through `postgres_fdw`, failed in a subtransaction and sent `ROLLBACK TO ...; COMMIT`. After a crash
during the remote commit the client got `40001`, although the remote row existed.

## Cause

`continue_outside_effects` required `IsTransactionState()`, which is false in a failed subtransaction. The request therefore
logged no record that forbids its repetition.

## Fix

It compares only the local transaction id, which a failed subtransaction keeps.

## Cost

One more flush for a request in such a subtransaction; not measured.

## Test

`test_remote_commit_after_failed_subtransaction_has_unknown_outcome` in `tests/integration/proxy/test_request_outcomes.py`,
which failed without the fix.
