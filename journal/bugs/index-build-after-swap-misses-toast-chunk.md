# An index build failed shortly after a swap with a silent replica

**Found by** an independent tester (a model).

**Symptom.** For up to 5 s after a start, `CREATE INDEX` or `VACUUM FULL` on a table with TOAST values failed with "missing chunk number 0". No data was damaged.

**Cause.** Until a replica reports, `keep_all_row_versions` moves the horizon back to the oldest transaction id. Dead rows whose TOAST values an earlier term
has vacuumed then count as recently dead. A new slot also took that horizon for one that had always been enforced, and kept it as its `catalog_xmin`.

**Fix.** The two routines that read the values of recently dead rows first wait for the replicas' feedback (patch 09), if their table has rows and a TOAST table.
A new slot starts from the other slots' horizon only.

**Rejected.** Leaving those rows out of the index would give an old snapshot on a replica wrong results. Starting from the greatest conflict horizon that ingest has seen needs a
new field in a stored format.

**Cost.** These commands hold their lock for up to 5 s longer right after such a swap. As in PostgreSQL, a replica that returns with an older snapshot can still move the horizon back.
`CREATE INDEX` then fails with the same error on Debian's PostgreSQL 15.18, if a standby with `hot_standby_feedback` and no slot reconnects after a vacuum of the TOAST table.

**Test.** `tests/integration/compute/test_horizon_after_swap.py`. Without the fix it stopped at the missing chunk. No wrong decoding was reproduced.
