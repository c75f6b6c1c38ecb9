# A raised retention did not apply to replaced histories

**Found by** an independent tester (a model).

**Symptom.** `restore --undo` failed after the former retention, although `tenant set --retention` had raised it.

**Cause.** The deletion record had its own copy of the retention.

**Fix.** A history has the retention of the latest record that lists it as a former timeline. Its expiry is a stored step, so it
never returns.

**Cost.** A lowered retention now shortens the replaced histories too.

**Test.** `test_raised_retention_applies_to_a_replaced_history` in `tests/integration/tenants/test_restore.py`. It failed without
the fix.
