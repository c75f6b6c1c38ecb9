# A write was applied twice after a compute had refused its session

## Found by

Independent testers (models). One found it in the code, and another reproduced it.

## Symptom

A paused proxy read a compute's `57P03` and its handover together. The session's next `INSERT` was applied twice, with one
success.

## Cause

The refusal was cleared only while the session had a link. It stayed set, so the proxy took the next compute's first reply for a
refusal and sent the running request again.

## Fix

Each attachment clears the refusal.

## Cost

None.

## Test

`RecoveryTest.UncollectedRefusalDoesNotAffectNextAttachment` in `src/proxy/session/recovery_test.cc`, which failed without the
fix.
