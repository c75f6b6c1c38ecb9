# The processes of a parallel query downloaded one unlogged relation together

**Found by** an independent tester (a model). No release has this bug.

**Symptom.** After a planned swap, a parallel query that was the first to read an unlogged table's TOAST values failed with `58P01`.

**Cause.** The fix that lets a canceled download continue gave it one temporary file, under an object lock. Such a lock does not exclude the
members of a parallel query's lock group. By the code, they could also have damaged the file.

**Fix.** The download holds a lock of the relation extension type, which conflicts within a group.

**Cost.** None.

**Test.** `test_parallel_query_is_the_first_to_read_toast_values` in `tests/integration/storage/test_unlogged_download.py`. It failed without the fix.
