# A copy of a database ended a waiting login

**Found by** an independent tester (a model), in the area of sessions.

**Symptom.** A client that connected while `CREATE DATABASE ... TEMPLATE` waited for the template's last session got `57P01`.

**Cause.** The login waited for the database's lock on a pooled backend without a session. The copy terminates such backends as unused.

**Fix.** The backend takes the lock before it reads the login, and keeps it until the session is registered. If it is terminated while it waits, it returns the
login to the gateway, which starts another backend.

**Failed attempts.** None.

**Cost.** The waiting login polls every 10 ms, and has no row in `pg_locks`.

**Test.** `test_login_that_waits_for_a_copy_of_its_database_succeeds` in `tests/integration/sessions/test_logins.py`. It failed without the fix.
