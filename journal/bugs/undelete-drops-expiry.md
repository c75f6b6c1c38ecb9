# An undeletion dropped `--expires`

**Found by** an independent tester (a model), on the operator's tools.

**Symptom.** The undeleted tenant never expired, although the manual says that it keeps its options.

**Cause.** The [fix for site recoveries](site-recovery-drops-expiry.md) passed the expiry as an option of that one caller.

**Fix.** Every undeletion copies an expiry that lies in the future, and whether a token without `admin` has set it.

**Cost.** A tenant that is undeleted shortly before its expiry is deleted again then.

**Test.** `tests/integration/tenants/test_undeleted_expiry.py`. Its first test failed without the fix.
