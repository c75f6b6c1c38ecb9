# The checker took a rolled-back upsert for a serializable read

**Found by** a failure of the fault scenario `control_plane` in CI, with the rule `isolation.serializable`.

**Symptom.** A ran `INSERT ON CONFLICT` on one list in a savepoint, rolled that back, and created a second list. B created the first list and
read the second as absent. Both committed in one term, and the checker reported a cycle.

**Cause.** The checker's. PostgreSQL takes no predicate lock for `ON CONFLICT`, and `ROLLBACK TO` releases the row's lock.
Debian's PostgreSQL 15.18 commits both transactions too, with or without an existing row. With `UPDATE` instead, it fails one with `40001`.

**Fix.** The record marks upserts. At `SERIALIZABLE`, one of an absent row that is rolled back has no anti-dependency. Every other edge remains.
The first version exempted existing rows too, which an independent reviewer (a model) showed PostgreSQL 17 to lock.
A reader (a model) showed that this alone missed an upsert outside its snapshot, so a second graph applies snapshot isolation to those keys.

**Cost.** None for the programs.

**Test.** `test_rolled_back_append_is_a_serializable_read_unless_it_upserts_an_absent_row`.
