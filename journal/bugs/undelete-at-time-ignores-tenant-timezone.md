# Undelete read a local time as UTC

**Found by** an independent tester (a model).

**Symptom.** `undelete --at` with a time in Asia/Tokyo and no zone returned rows that were nine hours too new.

**Cause.** The CLI parsed the time with the parameters of an empty record.

**Fix.** `undelete` accepts only ISO 8601 with a UTC offset. The deleted record's parameter would not do, because `ALTER DATABASE`
may have set another zone.

**Cost.** Scripts that pass `undelete --at` another format must change.

**Test.** `test_undelete_refuses_a_time_without_a_zone` in `tests/integration/tenants/test_restore.py`. It failed without the fix.
