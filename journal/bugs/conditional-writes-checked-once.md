# Support for conditional writes was checked only once

**Found by** an independent tester (a model).

**Symptom.** A gateway before object storage stopped forwarding `If-Match`. A former owner then replaced a newer manifest with one that
listed deleted layers.

**Cause.** A page server checked the store once per process, and only when it created a tenant.

**Fix.** Each manifest write and each deletion first sends a write with a false condition to the check object. If the store performs it, the
operation fails as in an outage, and is repeated later. A store that changes between those two requests can still perform that one write.

**Cost.** One refused PUT and one GET per manifest write and per batch of deletions. The added latency was not measured.

**Test.** `tests/integration/storage/test_third_party_stores.py`. It failed without the fix.
