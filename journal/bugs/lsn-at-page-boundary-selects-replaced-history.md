# An LSN at a page boundary selected a replaced history

**Found by** an independent tester (a model).

**Symptom.** `tenant branch --at` with the current `pg_current_wal_insert_lsn()` returned the history that an earlier restore had
replaced.

**Cause.** If the last record ends a WAL page, the insert position lies after the next page's header, beyond the commit position.
The current timeline seemed not to have reached it.

**Fix.** An LSN within a page header counts as the start of that page.

**Cost.** None.

**Test.** `test_insert_position_in_a_page_header_selects_the_current_timeline` in `tests/integration/tenants/test_restore.py`. It
failed without the fix.
