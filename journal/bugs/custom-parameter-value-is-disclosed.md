# The audit log showed a custom parameter's value

**Found by** an independent tester (a model), in the area of management.

**Symptom.** The entry of a rejected `tenant set` quoted the value. The tenant's log shows a changed value to a token with `url`.

**Cause.** Both copy PostgreSQL's messages.

**Fix.** The entry of a rejected request with such a parameter has a fixed message. For a token without `admin`, the API cuts the value from a log line that names such a parameter.

**What remains.** No fix can hide the current value from a token with `url`: its URL logs in as `app`, for which the parameter exists, and
`current_setting` returns it. The manual says so.

**Cost.** None.

**Test.** `test_audit_log_omits_a_rejected_custom_value` and `test_log_shows_a_custom_value_only_to_an_administrator` in `tests/integration/security/test_token_limits.py`. They failed without the fix.
