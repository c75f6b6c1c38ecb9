# An idle session outlived `pg_terminate_backend` after a swap

**Found by** an independent tester (a model). It remained of [an earlier bug](termination-is-lost-with-its-link.md).

**Symptom.** `pg_terminate_backend` returned true while the victim's proxy was cut off from the primary. After a swap, the idle victim continued.

**Cause.** The table of terminated sessions was only in the primary's shared memory, and a proxy reads no WAL for an idle session.

**Fix.** Each termination also logs its part of that table as a file of the start-up archive. Later primaries load the files and refuse to open those
sessions. Page servers of 57b6eab already store such files, and its computes ignore them.

**Cost.** Up to 2.6 kB more WAL for each termination, and up to 160 kB in a tenant's start-up archive. Not measured.

**Test.** `tests/integration/proxy/test_terminated_sessions.py`, which failed without the fix.
