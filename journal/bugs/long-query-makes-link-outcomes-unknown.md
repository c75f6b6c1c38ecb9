# One old request made every outcome on its link unknown

## Found by

Two independent testers (models).

## Symptom

A long query was outstanding at a crash. If the tenant had written 4 GiB since its start, or if that WAL was only in an
unavailable object store, the short writes of all other sessions on its link got `08007`.

## Cause

`SessionRouter::resolve_sessions` made one scan from the oldest request's position, which succeeded or failed as a whole.

## Fix

It groups the sessions by the distance of their requests from the latest one: up to 4 MiB, and then by factors of four. Each
group has its own scan. The old request itself still gets `08007`.

## Cost

The youngest WAL is read once per group; not measured.

## Test

`test_old_request_does_not_make_a_recent_outcome_depend_on_object_storage` in
`tests/integration/proxy/test_stalled_sessions.py`, which failed without the fix.
