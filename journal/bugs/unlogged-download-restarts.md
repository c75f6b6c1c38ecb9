# A short statement_timeout kept an unlogged table unusable

**Found by** an independent tester (a model).

**Symptom.** After a planned swap, every statement on a large unlogged table was canceled, for as long as its timeout was shorter than the download.

**Cause.** Each attempt began a new temporary file at the first block.

**Fix.** The download of a saved fork, which holds a lock, continues in the file of the previous attempt.

**Cost.** None.

**Test.** `tests/integration/storage/test_unlogged_download.py`. It failed without the fix.
