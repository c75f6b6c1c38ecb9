# Two views showed the process id of a backend instead of that of its session

**Found by** an independent tester (a model) of clients and connectors.

**Symptom.** `pg_replication_slots.active_pid` and `pg_stat_progress_create_index.current_locker_pid` had ids that `pg_stat_activity` did not list.

**Cause.** PostgreSQL stores the id of the operating system in both places, and patch 79 did not translate them.

**Fix.** `src/compute/session/reported_process_ids.cc` translates the results of the two functions. The stored ids stay, because PostgreSQL signals the holder
of a slot. The error "replication slot is active for PID" still has the id of the backend.

**Failed attempts.** None.

**Cost.** A copy of each result.

**Test.** `test_slots_and_index_builds_report_the_process_id_of_the_session` in `tests/integration/sessions/test_session_identifiers.py`. It failed without the
fix.
