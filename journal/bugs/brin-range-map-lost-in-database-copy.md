# A BRIN index of a copied database missed rows

**Found by** an independent tester (a model).

**Symptom.** After `CREATE DATABASE ... TEMPLATE` and a swap, the copy's BRIN indexes had no summaries. Once the table had grown, index scans
missed rows.

**Cause.** The copy logged main fork pages without the bytes between `pd_lower` and `pd_upper`, where a BRIN range map page has its
content. Stock PostgreSQL writes the whole page at a checkpoint; page servers have only the WAL.

**Fix.** The copy logs whole pages of every fork (patch 15). BRIN indexes that an earlier release copied need `REINDEX`.

**Cost.** `CREATE DATABASE` also logs the free space of its pages; not measured.

**Test.** `test_brin_index_of_a_copied_database_keeps_its_range_map` in `tests/integration/storage/test_copied_indexes.py`. It failed without the fix.
