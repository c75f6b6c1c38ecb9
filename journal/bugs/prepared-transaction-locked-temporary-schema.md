# A prepared transaction blocked other sessions' temporary tables

**Found by** an independent tester (a model), in the area of sessions.

**Symptom.** After a session had read `information_schema.tables` and run `PREPARE TRANSACTION`, `CREATE TEMPORARY TABLE` in other sessions waited until that
transaction ended.

**Cause.** A session that once had a temporary schema gets one again when it asks for it. That initialized the backend's schema under an exclusive lock, which
the prepared transaction kept.

**Fix.** The session adopts an existing empty schema without a lock. If its backend must create or empty the schema, the transaction counts as having
used temporary objects, so `PREPARE TRANSACTION` fails with `0A000` and keeps nothing.

**Failed attempt.** Leaving the session without a schema in that case changed the errors of `DROP TABLE pg_temp.item`, which the differential test found.

**Cost.** That refusal, which PostgreSQL would not give. It can occur until each backend number has a committed schema in the database.

**Test.** `test_prepared_transaction_does_not_lock_the_temporary_schema_of_its_backend` in `tests/integration/sessions/test_session_identifiers.py`. It failed
without the fix.
