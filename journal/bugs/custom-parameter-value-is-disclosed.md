# The audit log showed a custom parameter's value

**Found by** an independent tester (a model), in the area of management.

**Symptom.** The entry of a rejected `tenant set` quoted the value. The tenant's log shows a changed value to a token with `url`.

**Cause.** Both copy PostgreSQL's messages.

**Fix.** The entry of a rejected request with such a parameter has a fixed message. The log is unchanged, because no fix can hide the value from
that token: its URL logs in as `app`, and `current_setting` returns any custom parameter. The manual says so.

**Cost.** None.

**Test.** `test_audit_log_omits_a_rejected_custom_value` in `tests/integration/security/test_token_limits.py`. It failed without the fix.
