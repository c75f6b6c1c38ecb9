# An uncommitted LSN selected a replaced history

**Found by** a reading of the code by a model.

**Symptom.** After a restore, `--at` with the `pg_current_wal_insert_lsn()` of a tenant with an open transaction returned the rows of the
replaced history. After the first fix it still did if a crash had discarded the WAL up to that position.

**Cause.** `select_by_lsn` compared the LSN with the commit position, and the primary commits the WAL of an open transaction only later.
A discarded position belongs to no state of the current timeline, and cannot be told from a position of a former one.

**Fix.** If the LSN is beyond the commit position, the controller has a live primary flush its WAL and compares again. The command fails
if that primary's agent does not answer. In addition, no client receives a position that a crash can discard: the output of a transaction that calls
`pg_current_wal_insert_lsn`, `pg_create_restore_point`, `pg_log_standby_snapshot` or `pg_logical_emit_message` waits for all WAL before it.

**Cost.** One more request and flush for such an LSN. Each later reply of such a transaction waits for a flush. Not measured.

**Test.** `test_uncommitted_insert_position_selects_the_current_timeline` and
`test_position_that_was_reported_before_a_crash_selects_the_current_timeline` in `tests/integration/tenants/test_restore.py`. Each failed
without its fix.
