# `catalog restore` waited for lost keepers once for each tenant

**Found by** an independent tester (a model).

**Symptom.** With `--skip-unreachable` and keepers that time out, the command took about 4.5 s for each tenant.

**Cause.** `is_log_deleted` asked them again for each log.

**Fix.** It skips the keepers that did not answer the first request.

**Cost.** None.

**Test.** `test_restoration_asks_an_unreachable_keeper_once` in `tests/integration/operations/test_restored_records.py`.
It timed out without the fix.
