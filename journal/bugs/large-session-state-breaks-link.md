# One session's large state stopped its tenant, or filled the proxy

**Found by** independent testers (models).

**Symptom.** After a swap, a busy session with 40 MB of prepared statements made the compute close the link that all sessions
share, again and again. With 1.1 GB, the proxy grew to 4.2 GB.

**Cause.** The gateway counted `OpenSession` toward the session's input window, and the state had no limit.

**Fix.** The window excludes that message. A session whose state exceeds 64 MiB stops reporting it and is pinned. The first
fix counted only statements and settings; an independent tester (a model) noticed that it omitted
channels and sequence values. Another noticed that a partial reply carried committed settings of any size.

**Cost.** Such a session is disconnected at a swap. The limit is per session: a tenant's total, and the compute's shared
heap, have none of their own.

**Test.** `test_session_whose_state_exceeds_the_input_window_moves`, `test_session_whose_state_exceeds_the_limit_is_pinned` and
`test_channels_and_sequence_values_count_toward_the_limit` in `tests/integration/sessions/test_session_isolation.py`. They failed
without the fix, as did `test_partial_reply_does_not_carry_settings_above_the_limit`, whose proxy grew by 208 MB.
