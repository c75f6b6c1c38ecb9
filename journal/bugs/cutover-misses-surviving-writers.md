# A cutover reported all data while a writer from before the block survived

## Found by

Independent testers (models) of imports.

## Symptom

`tenant cutover` and `--back` printed "has all data", and the closed database then acknowledged commits of a running pg_cron job, of a
connection that was starting, of a superuser's open transaction, or of a session whose proxy had been frozen through a swap.

## Cause

The block ended only the client backends in `pg_stat_activity`, and allowed a starting one 50 ms to appear there. Only commits were
noticed afterwards, and in `--back` not even those. A moved session skips the checks of a login.

## Fix

After closing the database, the block waits for the backends that hold its start-up lock, and then ends every listed process, by id instead
of by start time. It spares streaming WAL senders and pg_cron's launcher, which also starts the jobs of other databases. At its beginning and
end it refuses any process that stays in a transaction for 3 s. `--back` detects later commits with a temporary slot of the tenant. A compute
refuses a moved session if the database has both settings of the block; `CONNECTION LIMIT 0` alone ends no session, as in PostgreSQL.

## Cost

A superuser's read-only transaction also makes the cutover fail. `--back` needs one more slot. The longer pause was not measured.

## Test

`tests/integration/tenants/test_cutover_write_block.py`. The tests of each kind of writer failed with 0.2.0.
