# A swap ignored its idempotency key

**Found by** an independent tester (a model), in the area of management.

**Symptom.** A repeated request with the same key swapped the primary twice.

**Cause.** Only operations use the key, and swaps and token changes store none.

**Fix.** These routes refuse the header.

**Cost.** A client that sends the header with every request must omit it there.

**Test.** `test_change_without_an_operation_refuses_the_key` in `tests/integration/tenants/test_repeated_requests.py`. It failed without the fix.
