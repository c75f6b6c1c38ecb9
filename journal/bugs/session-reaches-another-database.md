# A session reached another database after a rename

**Found by** independent testers (models).

**Symptom.** After `ALTER DATABASE ... RENAME`, a new replica connection was in the database that used to have the name. A
replica session that moved continued in the database that had taken its name. A session in a new database was refused by a
restarted replica.

**Cause.** Pools were keyed by the database's name, and a moved session was reopened by name. A backend looked the name up
before its session had waited for replay.

**Fix.** `GetLogin` resolves the name once. `Login`, `OpenSession` and the pool's key carry the oid, and backends start by
oid. A new session fails, as in PostgreSQL, if the name changes during its login. On a replica, a pool's backends first wait
for the position that its first session required.

**Cost.** Two optional fields in the link protocol. A session that a proxy or compute of release 57b6eab authenticated is
still reopened by name.

**Test.** The first three tests in `tests/integration/sessions/test_session_identity.py`. All failed without the fix.
