# Cancel requests did not interrupt PostGIS

## Found by

An independent tester (a model) of sessions.

## Symptom

A cancel request or `pg_cancel_backend` did not end a long `ST_Buffer`. One session's timeout could instead interrupt the next session's call,
which then returned NULL.

## Cause

PostGIS sets the interrupt flags of GEOS and liblwgeom in a SIGINT handler, and clears them when an executor starts. The gateway cancels
through SIGUSR2, and a call that the planner makes precedes the executor.

## Fix

`scripts/postgis.patch` replaces the handler and the executor hook with callbacks that poll `QueryCancelPending`. Each flag is now set
immediately before the test that clears it. Raising SIGINT in the backend would have left the flag set after every cancel.

## Cost

A function call at each of the libraries' interrupt checks. Not measured.

## Test

The tests of the cancel and the timeout in `tests/integration/compute/test_postgis_sessions.py`, which failed without the patch.
