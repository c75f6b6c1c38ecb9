# `exit_on_error` passed to other sessions

**Found by** an independent tester (a model).

**Symptom.** After one session's `SET exit_on_error = on`, another session's error disconnected it, and the first session had
lost the setting.

**Cause.** The switch of settings used that setting's variable to make its own errors fatal, and afterwards restored the
previous session's value.

**Fix.** `run_atomically` catches an error and raises it again as `FATAL`.

**Cost.** None.

**Test.** `test_exit_on_error_applies_only_to_its_session` in `tests/integration/sessions/test_session_isolation.py`. It
failed without the fix.
