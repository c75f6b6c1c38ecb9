# A failed cutover left the source closed after it had lost its connections

## Found by

An independent tester (a model) of imports.

## Symptom

If `--from` named no superuser and the command's sessions broke, the cutover failed and no application could connect to the source.

## Cause

The statements that reopen the database ran only in that database, which admits no new session of an ordinary role.

## Fix

They then run in `postgres` or `template1`, if that server has the closed database.

## Cost

None.

## Test

`test_owner_reopens_the_source_after_losing_its_sessions` in `tests/integration/tenants/test_cutover_write_block.py` failed with 0.2.0.
