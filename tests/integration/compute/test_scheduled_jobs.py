"""pg_cron's jobs are independent of each other, and run as they would in a client's session."""

import contextlib
import time

import pytest

from support.clocks import restart_with_adjustable_clock
from support.computes import crash_primary
from support.extensions import build_extensions
from support.namespaces import needs_namespaces
from support.waiting import wait_until


def create_job_tenant(cluster):
    """Returns a function that runs a statement as the superuser of a tenant with pg_cron and the table tick."""

    def run_query(statement, parameters=None):
        return cluster.query(statement, parameters, name="jobs", admin=True)

    build_extensions()
    cluster.create_tenant("jobs", "--extension=pg_cron", settings={"shared_buffers": "16MB"})
    run_query("CREATE EXTENSION pg_cron; CREATE TABLE tick (id int)")
    return run_query


@pytest.fixture
def query_jobs(shared_cluster):
    yield create_job_tenant(shared_cluster)
    shared_cluster.run("tenant", "delete", "jobs", "--purge")


def wait_for_run(query_jobs, job_id):
    query = (
        "SELECT status, return_message FROM cron.job_run_details WHERE jobid = %s AND end_time NOTNULL ORDER BY runid"
    )
    return wait_until(lambda: query_jobs(query, [job_id]), f"a run of job {job_id}")[0]


def wait_for_lock_waiter(query_jobs, table_name, **options):
    query = "SELECT 1 FROM pg_locks WHERE relation = %s::regclass AND NOT granted"
    wait_until(lambda: query_jobs(query, [table_name]), f"a process that waits for {table_name}", **options)


def test_job_of_a_dropped_role_fails_and_stops_no_other(query_jobs):
    query_jobs(
        """CREATE ROLE analyst LOGIN;
           SELECT cron.schedule_in_database('report', '1 seconds', 'SELECT', 'jobs', 'analyst');
           DROP ROLE analyst; SELECT cron.schedule('1 seconds', 'INSERT INTO tick VALUES (1)')"""
    )

    assert wait_for_run(query_jobs, 2)[0] == "succeeded"
    status, message = wait_for_run(query_jobs, 1)
    assert status == "failed" and 'role "analyst" does not exist' in message


@pytest.mark.parametrize(
    "command, expected_status, expected_ids",
    [
        ("BEGIN; INSERT INTO tick VALUES (1); COMMIT", "succeeded", {1}),
        ("INSERT INTO tick VALUES (1); UPDATE tick SET id = 2", "succeeded", {2}),
        ("BEGIN; INSERT INTO tick VALUES (1); ROLLBACK; INSERT INTO tick VALUES (2)", "succeeded", {2}),
        ("INSERT INTO tick VALUES (1); COMMIT; INSERT INTO tick VALUES (2); SELECT 1 / 0", "failed", {1}),
        ("VACUUM tick", "succeeded", set()),
    ],
)
def test_command_has_the_transactions_of_a_simple_query(query_jobs, command, expected_status, expected_ids):
    query_jobs("SELECT cron.schedule('1 seconds', %s)", [command])

    assert wait_for_run(query_jobs, 1)[0] == expected_status
    assert {row[0] for row in query_jobs("TABLE tick")} == expected_ids


@pytest.mark.parametrize(
    "command, expected_status, expected_message",
    [
        ("INSERT INTO tick VALUES (1); DO $$ BEGIN RAISE NOTICE 'step'; END $$; TABLE gate", "succeeded", "SELECT 0"),
        ("INSERT INTO tick VALUES (1); COMMIT; TABLE gate; SELECT 1 / 0", "failed", "division by zero"),
        ("INSERT INTO checked_tick VALUES (1)", "failed", "refused at commit"),
        ("BEGIN; INSERT INTO tick VALUES (1); TABLE gate", "failed", "without COMMIT"),
    ],
    ids=["success", "later_statement", "commit", "open_transaction"],
)
def test_run_has_no_outcome_before_its_last_commit(
    shared_cluster, query_jobs, command, expected_status, expected_message
):
    query_jobs(
        """CREATE TABLE gate (); CREATE TABLE checked_tick (id int);
           CREATE FUNCTION refuse_row() RETURNS trigger LANGUAGE plpgsql
             AS $$ BEGIN LOCK gate; RAISE 'refused at commit'; END $$;
           CREATE CONSTRAINT TRIGGER refuse_row AFTER INSERT ON checked_tick INITIALLY DEFERRED
             FOR EACH ROW EXECUTE FUNCTION refuse_row()"""
    )
    with shared_cluster.connect("jobs", admin=True) as lock_holder, lock_holder.transaction():
        lock_holder.execute("LOCK gate")
        query_jobs("SELECT cron.schedule('1 seconds', %s)", [command])
        wait_for_lock_waiter(query_jobs, "gate")
        # The launcher reads the messages of every worker in each iteration, and this run takes several.
        query_jobs("SELECT cron.schedule('1 seconds', 'SELECT')")
        wait_for_run(query_jobs, 2)

        assert query_jobs("SELECT status, end_time FROM cron.job_run_details WHERE jobid = 1") == [("running", None)]

    status, message = wait_for_run(query_jobs, 1)
    assert status == expected_status and expected_message in message


def test_due_runs_start_once_after_a_crash_and_a_swap(shared_cluster, query_jobs):
    def wait_for_ticks(row_count):
        wait_until(lambda: len(query_jobs("TABLE tick")) >= row_count, f"{row_count} started runs", timeout=120)

    wait_until(lambda: "pg_cron scheduler started" in shared_cluster.read_tenant_log("jobs"), "the launcher")
    with contextlib.closing(shared_cluster.connect("jobs", admin=True)) as lock_holder:
        # This stops the launcher after it has stored the minute, and before it starts a run.
        lock_holder.execute("BEGIN; LOCK cron.job_run_details")
        query_jobs(
            """SELECT cron.schedule(to_char(now() AT TIME ZONE 'GMT' + '70 s', 'MI HH24 * * *'),
                                    format('INSERT INTO tick VALUES (%s); COMMIT; SELECT pg_sleep(600)', id))
               FROM generate_series(1, 7) AS id"""
        )
        wait_for_lock_waiter(query_jobs, "cron.job_run_details", timeout=120)
        crash_primary(shared_cluster, "jobs")
    # Five jobs run at a time, so two runs are still pending at the swap.
    wait_for_ticks(5)
    shared_cluster.swap("jobs")
    wait_for_ticks(7)
    crash_primary(shared_cluster, "jobs")
    [(later_job_id,)] = query_jobs("SELECT cron.schedule('1 seconds', 'SELECT')")
    wait_for_run(query_jobs, later_job_id)

    expected_ids = [(job_id,) for job_id in range(1, 8)]
    assert query_jobs("SELECT jobid FROM cron.job_run_details WHERE jobid < 8 ORDER BY 1") == expected_ids
    assert query_jobs("TABLE tick ORDER BY id") == expected_ids


def test_enabling_the_jobs_starts_a_suspended_tenant(shared_cluster, query_jobs):
    shared_cluster.run("tenant", "set", "jobs", "cron.launch_active_jobs=off")
    query_jobs("SELECT cron.schedule('1 seconds', 'SELECT 7')")
    shared_cluster.run("tenant", "set", "jobs", "--suspend-after=1s")
    wait_until(lambda: shared_cluster.get_tenant("jobs")["state"] == "suspended", "the suspension")
    log_length = len(shared_cluster.read_tenant_log("jobs"))

    shared_cluster.run("tenant", "set", "jobs", "--reset", "cron.launch_active_jobs")

    wait_until(
        lambda: "cron job 1 COMMAND completed" in shared_cluster.read_tenant_log("jobs")[log_length:],
        "a run without a client",
        timeout=30,
    )


@needs_namespaces
def test_job_runs_once_after_a_swap_to_a_clock_that_is_behind(cluster):
    def wait_for_launcher():
        [(job_id,)] = query_jobs("SELECT cron.schedule('1 seconds', 'SELECT')")
        wait_for_run(query_jobs, job_id)
        query_jobs("SELECT cron.unschedule(%s::bigint)", [job_id])

    first_offset, second_offset = (restart_with_adjustable_clock(cluster, f"agent-{number}", 0) for number in (1, 2))
    query_jobs = create_job_tenant(cluster)
    cluster.run("tenant", "swap", "jobs", "--agent=agent-1")
    schedule = time.strftime("%M %H * * *", time.gmtime(time.time() + 600))
    [(daily_job_id,)] = query_jobs("SELECT cron.schedule(%s, 'INSERT INTO tick VALUES (1)')", [schedule])
    wait_for_launcher()
    first_offset.value = 660
    assert wait_for_run(query_jobs, daily_job_id) == ("succeeded", "INSERT 0 1")

    cluster.run("tenant", "swap", "jobs", "--agent=agent-2")
    wait_for_launcher()
    second_offset.value = 720
    wait_for_launcher()

    assert query_jobs("SELECT count(*) FROM cron.job_run_details WHERE jobid = %s", [daily_job_id]) == [(1,)]
