"""Only the crashes that a request may have caused count toward its limit of repetitions."""

import pytest
from psycopg.pq import ExecStatus

from support.computes import wait_for_event
from support.libpq_requests import read_error, read_result, send_query
from support.processes import freeze_tree


def freeze_primary(cluster):
    freeze_tree(cluster.wait_for_primary()["primary"]["pid"])


def restart_agent(cluster):
    agent_id = cluster.wait_for_primary()["primary"]["agent"]
    cluster.kill_node(agent_id)
    cluster.start_node(agent_id)


def interrupt_insert(cluster, connection, end_term, interruption_count):
    """Sends an INSERT that blocks until its primary has been replaced interruption_count times."""
    connection.execute("CREATE TABLE item (id int)")
    last_term = cluster.wait_for_primary()["term"] + interruption_count
    send_query(connection, f"INSERT INTO item SELECT 1 FROM pg_sleep((baton.get_term() < {last_term})::int * 600)")
    while (term := cluster.wait_for_primary()["term"]) < last_term:
        with cluster.connect() as observer:
            wait_for_event(observer, connection, "PgSleep")
        end_term(cluster)
        cluster.wait_for_primary(above_term=term)


@pytest.mark.parametrize("end_term", [freeze_primary, restart_agent])
def test_write_outlasts_terms_that_it_did_not_crash(cluster, end_term):
    with cluster.connect() as connection:
        interrupt_insert(cluster, connection, end_term, 3)
        result = read_result(connection)
        assert result.status == ExecStatus.COMMAND_OK, result.error_message
        assert read_result(connection) is None
    assert cluster.query("TABLE item") == [(1,)]


def test_write_fails_after_three_crashes(cluster):
    with cluster.connect() as connection:
        interrupt_insert(cluster, connection, lambda cluster: cluster.kill_primary(), 3)
        assert read_error(connection)[0] == "40001"
        assert read_result(connection) is None
    assert cluster.query("TABLE item") == []
