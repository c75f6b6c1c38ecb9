# A small `default_log_quota` refused writes with a healthy bucket

**Found by** an independent tester (a model) of the log.

**Symptom.** With a default of 8 MB, writes failed with `53100` until the next upload by age.

**Cause.** The uploader derived its size only from a tenant's own quota, whereas the limit also applied the default.

**Fix.** Both use `Options::resolve_log_quota_bytes`.

**Cost.** None at the default of 128 GB.

**Test.** `test_small_default_quota_refuses_no_write_while_uploads_succeed` in `tests/integration/log/test_quota_errors.py` failed without the fix.
