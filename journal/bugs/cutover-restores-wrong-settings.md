# A failed or interrupted cutover left the source with wrong settings

## Found by

Two independent testers (models).

## Symptom

After SIGINT the source stayed closed, and a repeated cutover that failed said that it accepted writes again. A failed cutover
made a source writable that its operator had made read-only.

## Cause

The command had no signal handler, took the current connection limit for the original one, and always reset
`default_transaction_read_only`.

## Fix

The transaction that blocks writes stores both original values, and the cutover's id, in a parameter of the source database. A
later cutover keeps the values and takes the block over. Only its owner can undo a block, and a cutover succeeds only if it still
owns it, so a concurrent cutover cannot reopen the source unnoticed. SIGINT, SIGTERM and SIGHUP cancel the running statement and
count as a failure.

## Cost

One more statement in the write pause; not measured.

## Test

In `tests/integration/tenants/test_import_failures.py`, the tests of interrupted, killed and concurrent cutovers failed without
the fix.
