# Unlogged indexes were unusable after a swap

**Found by** an independent tester (a model).

**Symptom.** After a crash, a table with an unlogged Bloom index refused all inserts. After a failed `CREATE INDEX CONCURRENTLY` on an unlogged table and a swap,
`CREATE DATABASE` could not copy that database.

**Cause.** Bloom leaves its init fork to the next checkpoint, which page servers never see. An index whose build fails has no init fork, so the next primary took it for a
permanent relation without storage.

**Fix.** The init fork is logged whole after any access method has built it, and is created together with an index whose build comes later (patch 32).
Unlogged Bloom indexes of earlier releases need `REINDEX`.

**Cost.** One or two more page images per unlogged index.

**Test.** The first two tests of `tests/integration/storage/test_state_without_checkpoint.py`. Both failed without the fix.
