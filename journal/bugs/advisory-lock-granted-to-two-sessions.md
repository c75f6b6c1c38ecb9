# Two sessions held one exclusive advisory lock

**Found by** an independent tester (a model).

**Symptom.** A session got a message from `log_lock_waits` while it waited in `pg_advisory_lock`. Afterwards another session's
`pg_try_advisory_lock` succeeded, and the holder's `pg_advisory_unlock` returned false.

**Cause.** The flag that makes the backend look for advisory locks was set when a lock was requested. Sending the message cleared
it before the lock was granted, so the session was never pinned, and the lock stayed with a shared backend.

**Fix.** Patch 78 sets the flag in `GrantLockLocal`.

**Cost.** None.

**Test.** `test_advisory_lock_pins_a_session_that_got_a_message_while_it_waited` in `tests/integration/sessions/test_pins.py`. It
failed without the fix.
