# An index build fails shortly after a swap with a silent replica

**Found by** an independent tester (a model), in the area `latest fixes and core`. The bug is open, and no fix was tried.

**Symptom.** For up to 5 s after a start, `CREATE INDEX` on a column with TOAST values fails with "missing chunk number 0". No data is damaged.

**Cause.** Until a replica reports, `keep_all_row_versions` moves the horizon back to the oldest transaction id. Dead rows whose TOAST values an earlier term
has vacuumed then count as recently dead. PostgreSQL's `hot_standby_feedback` can move the horizon back in the same way.

**Possible fix.** Start from the greatest conflict horizon that ingest has seen, which needs a new field in the ingest state.

**Test.** `tests/known_issues/index-build-after-swap-misses-toast-chunk` is expected to fail.
