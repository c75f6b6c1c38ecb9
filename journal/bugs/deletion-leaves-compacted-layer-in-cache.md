# A deleted tenant could leave a compaction's output in a page server's cache

**Found by** `test_deletion_frees_everything_even_on_a_node_that_is_down`, which failed in 3 of 6 runs on an overloaded machine.

**Symptom.** After `tenant delete --purge`, a layer file of about 5 MB stayed in the owner's disk cache. The bucket had no object of the tenant.

**Cause.** A timeline that stops releases the files of its adopted manifest. A compaction's result that was queued, or whose manifest was being written, is in none.

**Fix.** The sync task discards the files of such results when its timeline has stopped.

**Cost.** None.

**Test.** `tests/integration/storage/test_deletion_during_compaction.py` holds the manifest write of a compaction, or its reply, during the deletion. Both cases fail on release 57b6eab.
