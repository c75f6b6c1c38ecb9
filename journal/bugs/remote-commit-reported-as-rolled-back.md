# A commit on a foreign server was reported as rolled back

## Found by

An independent tester (a model).

## Symptom

A transaction wrote through `postgres_fdw`, failed in a subtransaction and sent `ROLLBACK TO ...; COMMIT`. After a crash
during the remote commit the client got `40001`, although the remote row existed. The same happened to a plain `COMMIT` if anything else had committed since the transaction's previous request.

## Cause

`continue_outside_effects` required `IsTransactionState()`, which is false in a failed subtransaction, and so logged no record that
forbids the repetition. It also ran as soon as the previous request had ended. The proxy searches the WAL only from the position
that it knew when it sent the request, which could be after that record.

## Fix

It compares only the local transaction id, which a failed subtransaction keeps, and runs at the start of each statement.

## Failed attempts

The first fix changed only the comparison. Its test sent `COMMIT` at once and passed, but a later run of all testers' scripts showed
the bug again, in 3 of 7 runs.

## Cost

The flush now delays the request, instead of overlapping with the client's pause before it; not measured.

## Test

`test_remote_commit_has_unknown_outcome` in `tests/integration/proxy/test_request_outcomes.py`. Both cases failed with the first fix.
