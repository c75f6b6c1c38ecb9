# A project's sizes included its purged tenants

**Found by** an independent tester (a model), in the area of management.

**Symptom.** A project that created and purged tenants had six times its real `current_bytes` until the end of the hour.

**Cause.** A total adds each tenant's last sample of the hour, and a deletion recorded none.

**Fix.** A tenant that has left the catalog gets a current size of 0, and one without history a retained size of 0. Totals distinguish that from a missing sample.

**Cost.** None.

**Test.** `test_sizes_of_a_project_omit_its_purged_tenants` in `tests/integration/tenants/test_usage_accuracy.py`. It failed without the fix.
