# An uncommitted LSN selected a replaced history

**Found by** a reading of the code by a model.

**Symptom.** After a restore, `--at` with the `pg_current_wal_insert_lsn()` of a tenant with an open transaction returned the rows of the
replaced history.

**Cause.** `select_by_lsn` compared the LSN with the commit position, and the primary commits the WAL of an open transaction only later.

**Fix.** If the LSN is beyond the commit position, the controller has a live primary flush its WAL and compares again. The command fails
if that primary's agent does not answer. A position whose WAL a crash discarded belongs to no state of the current timeline, and cannot
be told from a position of a former one, so it still selects the latter.

**Cost.** One more request and flush for such an LSN.

**Test.** `test_uncommitted_insert_position_selects_the_current_timeline` in `tests/integration/tenants/test_restore.py`. It failed
without the fix.
The discarded position is an expected failure in `tests/known_issues/test_open_tenant_bugs.py`.
