# A lagging replica accepted a replaced password

**Found by** a model's code review, and by two independent testers (models).

**Symptom.** After a password change, a replica whose replay lagged accepted the old password and refused the new one with
`28P01`. The session then waited for replay, and so read rows that were written after the change.

**Cause.** `ComputeLink::request_login` did not set `min_replay_lsn` and `replay_timeout_ms` in `GetLogin`. A placeholder
stood in their place, and no test covered them.

**Fix.** It sets both, as `OpenSession` does. The compute already honored them, but sent an error during a login as the reply of
a session, so the proxy could not name the lag as the cause. That error now reaches it in `Login`.

**Cost.** The wait for replay moves from the opening of the session to the login before it. Not measured.

**Test.** `test_lagging_replica_does_not_check_an_old_password` in `tests/integration/sessions/test_replica_logins.py`. Without
the fix it failed, because the new password was refused.
