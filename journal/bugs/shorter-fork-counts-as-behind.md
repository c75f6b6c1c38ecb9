# A shorter fork counted as behind

**Symptom.** All machines are restored to a history that differs from the bucket's and ends before it. A recovery or a deletion then
uploaded that WAL beside the other history's, and page servers could read one after the other.

**Cause.** A store reported only its end, which says nothing about a log that ends earlier in an earlier term.

**Fix.** A page server also stores its positions around the latest 16 changes of the term. A cold keeper compares its last 64 KiB of
committed WAL with the archive before it uploads or serves any. Either difference makes the log diverged.

**Limit.** The fork stays unnoticed if only pages reached the bucket, and they passed the fork in a single read or over 16 terms ago.

**Tests.** `stored_ends_test.cc`; `test_restored_log_of_another_history_is_diverged_although_it_is_shorter`.
