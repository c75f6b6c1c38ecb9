# A locale name with a semicolon stopped its tenant for good

**Found by** an independent tester (a model) of swaps.

**Symptom.** After `ALTER ROLE ... SET lc_time = 'en_US.UTF-8;'` by any role, no agent could run the tenant.

**Cause.** PostgreSQL validates the name with `setlocale` for one category, which drops the semicolon when it normalizes the character
set. The fingerprint used `newlocale`, which reads a name with a semicolon as a list of categories. A stored locale that the primary
lacks is required anyway, because SQL has validated it.

**Fix.** The fingerprint loads locales with `setlocale` too, so it finds whatever SQL accepts. A refusal of such names would have left the
tenants that already have one stopped; they start again with this fix. Existing fingerprints are unchanged.

**Cost.** None known.

**Test.** `test_locale_name_that_only_setlocale_accepts_is_met` in `tests/integration/swaps/test_machine_requirements.py` failed without the fix.
