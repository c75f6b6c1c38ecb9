# The default role could not dump and restore PostGIS or pg_cron

**Found by** an independent tester (a model) of imports and extensions.

**Symptom.** A restore of PostGIS failed with "grant options cannot be granted back to your own grantor". A dump of pg_cron failed on the row-level security of `cron.job`.

**Cause.** A dump repeats the grants that the creator of a bundled extension gets, and that role then runs them. PostgreSQL has no `COPY` under row-level security with `row_security = off`.

**Fix.** `src/compute/sql/extension_dumps.cc` ignores that one error for the objects of these extensions, and a comment on pg_cron that changes nothing. `COPY` reads pg_cron's tables if the policy hides no
row, and writes them if the policy admits every new one. The creator of pg_cron gets `INSERT` on them and `UPDATE` on their sequences, and that of `postgis_topology` on its sequence.
A dump that would omit another role's job still fails, and needs the admin URL.

**Rejected.** Recording the grants in `pg_init_privs` would not help existing tenants, and a superuser's restore or an import would lose them.

**Cost.** Such a `COPY` scans the table once more.

**Test.** The three tests in `tests/integration/compute/test_extension_dumps.py` failed without the fix.
