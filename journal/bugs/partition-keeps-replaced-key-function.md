# A partition kept the replaced function of its key

**Found by** an independent tester (a model), in the area `session fixes`.

**Symptom.** After `CREATE OR REPLACE` of the SQL function in a partition key, new connections had valid rows refused by a
partition, and invalid ones accepted.

**Cause.** Only the partitioned table's cache entry counted as private, although each partition's constraint has a copy of
the inlined key.

**Fix.** The entries of all its partitions are dropped with it. The same tester showed that a range type keeps calling its
`subtype_diff` in the old language after that is replaced. That gives an error until the backend exits, and is not fixed.

**Cost.** With such a key, each change of sessions lists the partitions again. Not measured.

**Test.** `test_later_session_checks_a_partition_with_the_replaced_key_function` in
`tests/integration/sessions/test_shared_caches.py`. It failed without the fix.
