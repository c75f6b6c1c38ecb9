# A closed source acknowledged the commits of a superuser's application

**Found by** an independent tester (a model), on imports.

**Symptom.** After "has all data", an application that logs in as `postgres` reconnected to the source and committed rows that the tenant never got.
Its driver began each transaction with `BEGIN READ WRITE`.

**Cause.** The block was `CONNECTION LIMIT 0` and a read-only default, and neither binds a superuser.

**Fix.** At the end of the block, in both directions, each table gets a statement trigger that raises while the database has the block's
settings. Reads, the reverse subscription and the printed statements work as before. Comparisons omit these triggers, and an import drops them
from its tenant.

**Rejected.** `ALLOW_CONNECTIONS false` also keeps out readers and the apply worker. A database default for `role` applies to that worker too,
whose owner is usually the application's role, and row-level security would silently filter a superuser's reads.

**Remainder.** Schema changes, large objects and the tables of extensions are not guarded. Nothing is if `--from` names no superuser, because that role can
neither store the block's record nor suspend event triggers.

**Cost.** The pause grows by one `CREATE TRIGGER` per table. The triggers stay in a reopened source, and in its dumps, until `--back` or
`DROP SCHEMA` removes them.

**Test.** `test_closed_database_refuses_the_writes_of_a_superuser_until_it_is_reopened` in `tests/integration/tenants/test_cutover_write_block.py`
failed without the fix.
