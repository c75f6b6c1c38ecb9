# The repair of a rollback discarded layers in favor of damaged WAL

**Found by** an independent tester (a model).

**Symptom.** After a rollback of the bucket, a page server that lacked one layer discarded the others in order to replay the WAL, although a WAL object was damaged.

**Cause.** `find_wal_gap` only listed the WAL objects.

**Fix.** It reads and verifies them. With damage that no keeper can replace, the page server keeps its layers and reports the position.

**Cost.** Each attempt of such a repair reads the WAL since the stored manifest.

**Test.** `test_pageserver_keeps_its_layers_if_the_wal_that_would_replace_them_is_damaged` in `tests/integration/storage/test_rollback_without_check.py`, which failed without the fix.
