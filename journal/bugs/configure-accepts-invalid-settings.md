# `configure` accepted invalid settings

**Found by** an independent tester (a model).

**Symptom.** `log-level` gave a file that `serve` refused. An endpoint with a path, a URL as the bucket and `catalog_peers`
without a port failed only when they were used.

**Cause.** The check passed keys as flags, in which `-` means `_`, and those values had no check.

**Fix.** `configure` refuses such keys, and it and `serve` refuse those values.

**Cost.** A node whose endpoint has a path, which was ignored, no longer starts.

**Test.** `tests/integration/operations/test_configure.py`. Each case failed without the fix.
