# A partition kept the replaced function of its key

**Found by** an independent tester (a model). Another found that the first fix missed a partition that the same session created later.

**Symptom.** After `CREATE OR REPLACE` of the SQL function in a partition key, new connections had valid rows refused by a
partition, and invalid ones accepted.

**Cause.** Only the partitioned table's cache entry counted as private, although each partition's constraint has a copy of
the inlined key.

**Fix.** The entries of all its partitions are dropped with it. If one of these relations has changed since they were listed,
the whole relation cache is dropped instead. A replaced function also [retires the backend](backend-keeps-replaced-definition.md).

**Cost.** With such a key, each change of sessions lists the partitions again. Not measured.

**Test.** `test_later_session_checks_a_partition_with_the_replaced_key_function` and
`test_later_session_checks_a_later_partition_with_its_own_key` in `tests/integration/sessions/test_shared_caches.py`. They
failed without the fix.
