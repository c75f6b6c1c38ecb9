# An import copied the write block of an earlier cutover

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A source that a cutover had closed was imported again. After "has all data", each write to the tenant failed with `25006`.

**Cause.** The import copied the database's settings, including the cutover's `default_transaction_read_only` and `baton_import.slot`.

**Fix.** It omits `baton_import.*`, and the read-only default of a database with `CONNECTION LIMIT 0`. That pair identifies the block, since only a superuser's cutover leaves a record.

**Cost.** A source that had both settings for another reason, or was read-only before its cutover, yields a writable tenant. One whose connection limit alone was lifted still yields a read-only one.

**Test.** `test_import_keeps_a_read_only_default_unless_a_cutover_has_set_it` in `tests/integration/tenants/test_cutover_write_block.py`. Its case with a closed source failed without the fix.
