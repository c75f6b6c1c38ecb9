# The pool deadlocked with clients that prepare synchronously

**Found by** an independent tester (a model).

**Symptom.** `pgbench -M prepared` with 1,400 clients on 8 threads committed nothing in 60 s, and PostgreSQL refused 20
backend starts per second.

**Cause.** Open transactions held every backend. The next session's Parse waited for one, and its thread, which owned those
transactions, waited for the Parse. A refused start was repeated after 50 ms.

**Fix.** While a pool is at the limit, requests that only parse, describe or close statements move to a second pool. Its
backends serve one request at a time, and one of them may use a connection that PostgreSQL reserves for superusers. A refused start is
repeated after 5 s, or when a backend exits. Not fixed: a superuser's transactions can take the reserved connections too.

**Failed attempt.** At first all of them could. An independent tester (a model) showed that requests
which wait for a table lock then took every reserved connection, so no superuser could log in to end the lock's holder.
`test_blocked_definitions_leave_a_connection_for_a_superuser` fails with that version.

**Cost.** At the limit, the gateway reads the input of each queued request once. Not measured.

**Test.** `test_statement_is_prepared_while_transactions_hold_every_backend` in
`tests/integration/compute/test_backend_pool.py`, which failed without the fix, and `RepeatsRefusedStartOnlyAfterLongDelay`
in `scheduler_test.cc`.
