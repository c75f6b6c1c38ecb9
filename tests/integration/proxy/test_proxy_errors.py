"""The SQLSTATEs that clients get when a compute, a quorum or the proxy goes away."""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg_pool import ConnectionPool

from support.libpq_requests import has_result, read_error, read_idle_error, send_query, start_sleeping_query
from support.processes import freeze_tree, kill_tree, resume_processes
from support.waiting import wait_until
from support.wire import request_session

SHORT_WAIT_LIMIT = {"proxy.wait_limit": "3s"}


def test_terminated_request_has_unknown_outcome_only_if_it_committed_in_part(shared_cluster):
    cluster = shared_cluster
    idle, in_transaction, busy, partial = (cluster.connect() for _ in range(4))
    send_query(partial, "BEGIN; CREATE TABLE part (); COMMIT; SELECT pg_sleep(600)")
    wait_until(lambda: cluster.query("SELECT 1 FROM pg_class WHERE relname = 'part'"), "the commit")
    in_transaction.execute("BEGIN; SELECT pg_current_xact_id()")
    start_sleeping_query(cluster, busy)

    pids = [connection.info.backend_pid for connection in (idle, in_transaction, busy, partial)]
    cluster.query("SELECT pg_terminate_backend(unnest(%s::int[]))", (pids,))

    assert read_error(partial)[0] == "08007"
    assert read_error(busy)[0] == "57P01"
    assert read_idle_error(idle)[0] == "57P01"
    assert read_idle_error(in_transaction)[0] == "57P01"


def test_connection_is_held_while_frozen_primary_is_replaced(cluster):
    tenant, url = cluster.wait_for_primary(), cluster.get_url()
    freeze_tree(tenant["primary"]["pid"])
    with psycopg.connect(url) as connection:
        assert connection.execute("SELECT baton.get_term()").fetchone()[0] > tenant["term"]


def test_proxy_requests_swap_of_primary_that_accepts_no_connections(cluster):
    tenant, url = cluster.wait_for_primary(), cluster.get_url()
    os.kill(tenant["primary"]["pid"], signal.SIGSTOP)  # The proposer and the backends keep running.
    with psycopg.connect(url) as connection:
        assert connection.execute("SELECT baton.get_term()").fetchone()[0] > tenant["term"]


def test_no_refusal_comes_before_the_wait_limit(new_cluster):
    cluster = new_cluster
    cluster.start(node_options=SHORT_WAIT_LIMIT)
    connections = [cluster.connect() for _ in range(5)]
    for agent in cluster.list_nodes("agent"):
        kill_tree(agent["pid"])

    def measure_refusal(index):
        time.sleep(0.5 + 0.023 * index)
        start_time = time.monotonic()
        if index < len(connections):
            send_query(connections[index], "SELECT 1")
            assert read_error(connections[index], timeout=5)[0] == "57P03"
        else:
            assert request_session(cluster, user="app", database="main")[0] == "57P03"
        return time.monotonic() - start_time

    with ThreadPoolExecutor(10) as pool:
        assert min(pool.map(measure_refusal, range(10))) >= 3


def test_wait_limit_includes_a_short_time_before_the_outage(new_cluster):
    cluster = new_cluster
    cluster.start(node_options=SHORT_WAIT_LIMIT)
    connection, agents = cluster.connect(), cluster.list_nodes("agent")
    start_time = time.monotonic()
    send_query(connection, "SELECT pg_sleep(60)")
    assert not has_result(connection, timeout=1.2)
    for agent in agents:
        kill_tree(agent["pid"])

    assert read_error(connection, timeout=5)[0] == "08007"
    assert 3 <= time.monotonic() - start_time < 3.75


@pytest.mark.parametrize("fault", [kill_tree, freeze_tree])
def test_lost_quorum_gives_errors_that_name_the_keepers(new_cluster, fault):
    cluster = new_cluster
    cluster.start(node_options=SHORT_WAIT_LIMIT)
    cluster.query("CREATE TABLE item (id int)")
    reader, writer, running = (cluster.connect() for _ in range(3))
    start_sleeping_query(cluster, running)
    for pid in [cluster.get_node(node_id)["pid"] for node_id in ("keeper-1", "keeper-3")]:
        fault(pid)
    send_query(reader, "SELECT 1")
    send_query(writer, "INSERT INTO item VALUES (1)")

    for connection in (reader, writer, running):
        sqlstate, message = read_error(connection, timeout=10)
        assert sqlstate == "08007"
        assert "no quorum of keepers: keeper-1, keeper-3" in message
    sqlstate, message = request_session(cluster, user="app", database="main")
    assert sqlstate == "57P03"
    assert "no quorum of keepers: keeper-1" in message


def test_wait_for_a_quorum_and_wait_for_an_outcome_share_one_limit(new_cluster):
    cluster = new_cluster
    cluster.start(node_options={"proxy.wait_limit": "5s"})
    connection, primary_pid = cluster.connect(), cluster.wait_for_primary()["primary"]["pid"]
    for pid in [cluster.get_node(node_id)["pid"] for node_id in ("keeper-1", "keeper-3")]:
        kill_tree(pid)
    send_query(connection, "SELECT 1")
    assert not has_result(connection, timeout=3.5)
    kill_tree(primary_pid)
    assert read_error(connection, timeout=3)[0] == "08007"


def test_missing_agents_give_errors_that_name_the_cause(new_cluster):
    cluster = new_cluster
    cluster.start(node_options=SHORT_WAIT_LIMIT)
    connection = cluster.connect()
    frozen = [process for agent in cluster.list_nodes("agent") for process in freeze_tree(agent["pid"])]
    send_query(connection, "SELECT 1")

    sqlstate, message = read_error(connection, timeout=10)
    assert sqlstate == "08007"
    assert "no replacement has been elected" in message
    start_time = time.monotonic()
    sqlstate, message = request_session(cluster, user="app", database="main")
    assert time.monotonic() - start_time > 2.5
    assert sqlstate == "57P03"
    assert "no agent has replaced it" in message
    resume_processes(frozen)


def test_stopping_proxy_lets_transactions_finish(new_cluster):
    cluster = new_cluster
    cluster.start("--proxies", 2)
    cluster.query("CREATE TABLE item (id int)")
    idle, in_transaction = cluster.connect(), cluster.connect()
    assert idle.info.port == in_transaction.info.port == cluster.base_port
    in_transaction.execute("BEGIN; INSERT INTO item VALUES (1)")
    stop = threading.Thread(target=cluster.stop_node, args=["proxy-1"])
    stop.start()

    assert read_idle_error(idle) == ("57P01", "the proxy is shutting down")
    assert cluster.query("SELECT count(*) FROM item") == [(0,)]
    in_transaction.execute("COMMIT")
    assert read_idle_error(in_transaction)[0] == "57P01"
    stop.join()
    assert cluster.query("SELECT count(*) FROM item") == [(1,)]


def test_drain_finishes_although_a_pool_holds_idle_sessions(new_cluster):
    cluster = new_cluster
    cluster.start("--proxies", 2)
    with ConnectionPool(cluster.get_url(), min_size=4) as pool, ThreadPoolExecutor(1) as executor:
        pool.wait()
        idle, in_transaction = cluster.connect(), cluster.connect()
        in_transaction.execute("BEGIN; CREATE TABLE item (id int)")
        drain = executor.submit(cluster.run, "node", "drain", "proxy-1", timeout=20)

        assert read_idle_error(idle) == ("57P01", "this proxy is draining: connect to another one")
        assert not drain.done()
        in_transaction.execute("COMMIT")
        drain.result()
        pool.check()
        with pool.connection() as connection:
            assert connection.execute("SELECT count(*) FROM item").fetchall() == [(0,)]
