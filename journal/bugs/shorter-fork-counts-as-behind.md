# A shorter fork counted as behind

**Symptom.** All machines are restored to a history that differs from the bucket's and ends before it. A recovery or a deletion then
uploaded that WAL beside the other history's, and page servers could read one after the other.

**Cause.** A store reported only its end, which says nothing about a log that ends earlier in an earlier term.

**Fix.** Each committed byte is either archived or has its term in the log's history, because elections forget only archived terms.
A WAL read that ends in a new term carries that history, and page servers store it with their position. A cold keeper compares the
term at its commit position with the stored histories, and its last 64 KiB of committed WAL with the archive, before it uploads or
serves any. Either difference makes the log diverged.

**First attempt.** Page servers stored their own positions around the latest 16 changes of the term. That missed a fork which
they had passed in a single read, or over 16 terms earlier.

**Tests.** `stored_ends_test.cc`; `test_restored_log_of_another_history_is_diverged_although_it_is_shorter`;
`test_shorter_fork_is_found_by_a_page_server_that_passed_it_in_one_read`.
