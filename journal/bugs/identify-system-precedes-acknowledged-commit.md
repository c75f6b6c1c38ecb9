# `IDENTIFY_SYSTEM` could report a position before an acknowledged commit

**Found by** an independent tester (a model) of clients and connectors.

**Symptom.** In about 1% of the rounds, `xlogpos` preceded the record of a commit that a client had just been told of. A consumer that streamed up to it missed
that commit.

**Cause.** The command reports the flush position of the compute, and a proxy can acknowledge a commit before that has advanced.

**Fix.** The command first waits for the flush of the latest commit, as `pg_current_wal_lsn()` does.

**Failed attempts.** None.

**Cost.** It waits for the keepers while a commit is in flight.

**Test.** `test_identify_system_reports_a_position_after_each_acknowledged_commit` in `tests/integration/compute/test_logical_replication.py`. It repeats the
race up to 5,000 times. It failed without the fix.
