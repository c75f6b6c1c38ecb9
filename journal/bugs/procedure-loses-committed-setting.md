# A procedure lost a committed setting in a swap

## Found by

A model that read the code; reproduced later.

## Symptom

A `DO` block ran `SET work_mem`, `COMMIT` and `RAISE NOTICE`. After a crash and `40001`, the session had its previous value.

## Cause

A commit without a transaction id has no record, and a partial reply reported no settings. The notice ruled out a repetition.

## Fix

A partial reply also reports the settings that a rollback would leave.

## Cost

Each chunk of a reply encodes the settings if its request has changed one. Not measured.

## Test

`test_procedure_keeps_only_the_settings_that_it_has_committed` in `tests/integration/proxy/test_interrupted_sessions.py`, which
failed without the fix.
