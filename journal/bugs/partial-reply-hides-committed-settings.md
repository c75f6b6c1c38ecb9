# A session continued without settings that its request had committed

## Found by

An independent tester (a model).

## Symptom

One request committed `SET ROLE`, began another transaction and read a large result. After a crash and `40001`, the session
had its previous role. The reports of state in partial replies introduced this.

## Cause

The proxy took any chunk with state changes for a full report, but a partial reply omits the settings. The later `BEGIN`
cleared the other record of the commit.

## Fix

A request that has shown a statement that may commit ends the session with `57P01` if it is interrupted, also after a later
`BEGIN`.

## Cost

Such a pipeline is disconnected even if it changed no setting.

## Test

`test_session_does_not_continue_without_settings_that_its_request_has_committed` in
`tests/integration/proxy/test_interrupted_pipelines.py`, which failed without the fix.
