# `pg_amcheck --all` could not reach a tenant's other databases

**Found by** an independent tester (a model).

**Symptom.** On a tenant's URL it failed with `tenant "postgres" does not exist`.

**Cause.** The proxy selects a tenant by its password only for listed programs. The list lacked `pg_amcheck`, `oid2name`, `vacuumlo`,
`createuser` and `dropuser`.

**Fix.** The list has them.

**Cost.** None.

**Test.** `test_maintenance_programs_reach_further_databases` in `tests/integration/proxy/test_further_databases.py`. It failed without the fix.
