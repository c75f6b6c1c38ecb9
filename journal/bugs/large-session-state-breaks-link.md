# One session's large state stopped its tenant, or filled the proxy

**Found by** independent testers (models), in the areas `sessions` and `guards`.

**Symptom.** After a swap, a busy session with 40 MB of prepared statements made the compute close the link that all sessions
share, again and again. With 1.1 GB, the proxy grew to 4.2 GB.

**Cause.** The gateway counted `OpenSession` toward the session's input window, and the state had no limit.

**Fix.** The window excludes that message. A session whose statements and settings exceed 64 MiB stops reporting them and is
pinned.

**Cost.** Such a session is disconnected at a swap. The limit is per session: a tenant's total, and the compute's shared
heap, have none of their own.

**Test.** `test_session_whose_state_exceeds_the_input_window_moves` and
`test_session_whose_state_exceeds_the_limit_is_pinned` in `tests/integration/sessions/test_session_isolation.py`. Both failed
without the fix.
