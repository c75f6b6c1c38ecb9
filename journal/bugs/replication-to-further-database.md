# Replication connections to a further database got an ordinary session

## Found by

An independent tester (a model) of clients and connectors.

## Symptom

`pg_recvlogical` and `CREATE SUBSCRIPTION` failed with a syntax error at `IDENTIFY_SYSTEM` if their URL named another database
than the tenant's own.

## Cause

`start_session` looked up the tenant by the name in the start-up packet, although the password had selected the tenant since.

## Fix

It uses the tenant of the finished login.

## Cost

None.

## Test

`test_replication_connection_reaches_a_further_database` in `tests/integration/proxy/test_further_databases.py`, which failed
without the fix.
