# The default role could not dump and restore PostGIS or pg_cron

**Found by** an independent tester (a model) of imports and extensions.

**Symptom.** A restore of PostGIS failed with "grant options cannot be granted back to your own grantor". A dump of pg_cron fails on the row-level security of `cron.job`.

**Cause.** A dump repeats the grants that the creator of a bundled extension gets, and that role then runs them. PostgreSQL has no `COPY` under row-level security with `row_security = off`.

**Fix for PostGIS.** `src/compute/sql/extension_dumps.cc` ignores that one error for the objects of these extensions; the statement is rolled back. The creator of `postgis_topology` gets `SELECT` and `UPDATE` on its sequence.
That sequence only numbers `topology.topology`, in which the role can already write any row, and PostGIS has no row-level security.

**Rejected.** Recording the grants in `pg_init_privs` would not help existing tenants, and a superuser's restore or an import would lose them.

**Open for pg_cron.** An attempt ran `COPY` on its tables if the policy hid no row and admitted every new one, and granted `INSERT` on them and `UPDATE` on their sequences.
It was reverted, because [those grants gave the role rights over the superuser's jobs](cron-grants-escalate-privileges.md). A restore must set sequences that all roles share, and insert rows with its own ids.
A safe fix would do both without a grant, and accept only values that cannot collide with another role's. That was not tried. The admin URL dumps and restores pg_cron.

**Test.** `test_dump_restores_postgis` in `tests/integration/compute/test_extension_dumps.py` failed without the fix. `tests/known_issues/test_open_extension_bugs.py` shows the open bug.
