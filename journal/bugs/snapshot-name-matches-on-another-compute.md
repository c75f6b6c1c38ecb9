# An imported snapshot changed on another replica

## Found by

An independent tester (a model).

## Symptom

`SET TRANSACTION SNAPSHOT` succeeded on a replica that was lost before the first query. The proxy repeated it on another replica, which
had exported a snapshot of the same name. The transaction read that one's rows without an error.

## Cause

A snapshot's name consisted of a process number and a transaction counter, which are small and similar on all computes. A name that a
client imports after a swap of the primary could match in the same way.

## Fix

Patch 45 combines the counter with a hash of the server's start time. Two computes now give the same name with a probability of about
2^-32. The repetition fails, and the client gets `40001`.

## Cost

None. The format of a name is unchanged.

## Test

`tests/integration/sessions/test_snapshot_names.py`, which failed without the fix.
