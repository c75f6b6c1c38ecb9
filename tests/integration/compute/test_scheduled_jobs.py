"""pg_cron's jobs are independent of each other, and run as they would in a client's session."""

import pytest

from support.extensions import build_extensions
from support.waiting import wait_until


@pytest.fixture
def query_jobs(shared_cluster):
    """Returns a function that runs a statement as the superuser of a tenant with pg_cron and the table tick."""

    def run_query(statement, parameters=None):
        return shared_cluster.query(statement, parameters, name="jobs", admin=True)

    build_extensions()
    shared_cluster.create_tenant("jobs", "--extension=pg_cron", settings={"shared_buffers": "16MB"})
    run_query("CREATE EXTENSION pg_cron; CREATE TABLE tick (id int)")
    yield run_query
    shared_cluster.run("tenant", "delete", "jobs", "--purge")


def wait_for_run(query_jobs, job_id):
    query = f"SELECT status, return_message FROM cron.job_run_details WHERE jobid = {job_id} AND end_time NOTNULL"
    return wait_until(lambda: query_jobs(query), f"a run of job {job_id}")[0]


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
