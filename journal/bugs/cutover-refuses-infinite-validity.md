# A cutover refused `VALID UNTIL 'infinity'` against no expiry

**Symptom.** No statement unsets `VALID UNTIL`, so the difference could not be removed on the side that had it.

**Cause.** The comparison of roles used the stored value.

**Fix.** It omits an infinite one.

**Test.** `test_role_that_is_valid_until_infinity_equals_one_without_an_expiry` in `tests/integration/tenants/test_cutover_comparison.py`.
