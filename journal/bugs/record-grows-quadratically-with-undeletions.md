# A record grew quadratically with undeletions

**Found by** an independent tester (a model), in the area of management.

**Symptom.** Each undeletion added more bytes to the tenant's record than the previous one, towards etcd's limit.

**Cause.** It appended all former timelines to `password_timelines`, which already had most of them.

**Fix.** The list has each timeline once. The next undeletion also shrinks an existing one.

**Cost.** None.

**Test.** `test_record_grows_linearly_with_undeletions` in `tests/integration/security/test_token_limits.py`. It failed without the fix.
