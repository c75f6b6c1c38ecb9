"""Keepers restart at other addresses, including each other's."""

import contextlib
import socket
import time

import psycopg
import pytest

from support.node_options import run_node_with_option
from support.processes import kill_tree
from support.restored_machines import wait_for_keepers
from support.rpc import call_node
from support.waiting import wait_until


@pytest.fixture
def start_keeper(cluster):
    cluster.query("CREATE TABLE item AS SELECT 0 AS id")
    with contextlib.ExitStack() as nodes:
        yield lambda node_id, address: nodes.enter_context(
            run_node_with_option(cluster, "keeper", node_id, f"--listen={address}")
        )


def get_unused_address(cluster, index):
    return f"{cluster.host}:{cluster.base_port + 200 + index}"


def wait_for_row_count(cluster):
    def try_count_rows():
        with contextlib.suppress(psycopg.OperationalError):
            return cluster.query("WITH added AS (INSERT INTO item VALUES (-1)) SELECT count(*) FROM item WHERE id >= 0")

    return wait_until(try_count_rows, "a write")[0][0]


def test_keeper_at_the_address_of_another_does_not_answer_for_it(cluster, start_keeper):
    third_address = cluster.get_node("keeper-3")["address"]
    cluster.run("tenant", "flush", "main")
    cluster.stop_node("keeper-2")
    cluster.run("blob", "fault", "--outage")
    cluster.query("INSERT INTO item SELECT generate_series(1, 30)")
    cluster.kill_primary()
    cluster.kill_node("keeper-3")
    for node_id in ("keeper-1", "pageserver-1", "pageserver-2"):
        cluster.kill_node(node_id, wipe=True)
    cluster.run("blob", "fault", "--clear")
    for node_id in ("keeper-1", "pageserver-1", "pageserver-2"):
        cluster.start_node(node_id)

    start_keeper("keeper-2", third_address)

    # Only keeper-3 has the rows, so the empty keeper must not recover without it.
    wait_until(lambda: cluster.get_node("keeper-2")["state"] != "down", "the start of keeper-2")
    time.sleep(5)
    assert cluster.get_node("keeper-1")["state"] == "recovering"
    start_keeper("keeper-3", get_unused_address(cluster, 0))
    assert wait_for_row_count(cluster) == 31


def test_keepers_exchange_their_addresses(cluster, start_keeper):
    addresses = [cluster.get_node(node_id)["address"] for node_id in ("keeper-2", "keeper-3")]
    tenant = cluster.wait_for_primary()
    cluster.stop_node("keeper-2")
    cluster.stop_node("keeper-3")

    start_keeper("keeper-2", addresses[1])
    start_keeper("keeper-3", addresses[0])
    kill_tree(tenant["primary"]["pid"])

    cluster.wait_for_primary(above_term=tenant["term"])
    assert wait_for_row_count(cluster) == 1


def test_second_address_changes_while_the_first_update_lacks_a_quorum(cluster, start_keeper):
    for node_id in ("keeper-1", "keeper-2", "keeper-3"):
        cluster.stop_node(node_id)
    start_keeper("keeper-1", get_unused_address(cluster, 0))
    wait_until(lambda: "have not completed generation 2" in cluster.read_log("controller-1"), "the first update")

    start_keeper("keeper-2", get_unused_address(cluster, 1))

    assert wait_for_row_count(cluster) == 1


def test_open_session_continues_after_all_keepers_have_moved(new_cluster):
    cluster = new_cluster
    # The primary stays, so only the catalog can tell the proxy's term check of the new addresses.
    cluster.start(node_options={"keeper.silence_timeout": "60s", "agent.hang_timeout": "60s"})
    keeper_ids = ("keeper-1", "keeper-2", "keeper-3")
    with contextlib.ExitStack() as nodes, cluster.connect() as connection:
        connection.execute("CREATE TABLE item (id int)")
        for node_id in keeper_ids:
            cluster.stop_node(node_id)
        for index, node_id in enumerate(keeper_ids):
            option = f"--listen={get_unused_address(cluster, index)}"
            nodes.enter_context(run_node_with_option(cluster, "keeper", node_id, option))
        for node_id in keeper_ids:
            cluster.wait_until_up(node_id)

        assert connection.execute("INSERT INTO item VALUES (1) RETURNING id").fetchall() == [(1,)]


def test_sealed_log_with_a_former_address_does_not_divert_the_polls_of_other_logs(cluster, start_keeper, request):
    cluster.create_tenant("depot")
    cluster.query("CREATE TABLE item AS SELECT 0 AS id", name="depot")
    # Logs are polled in the order of their timelines, and the last one decided the address.
    live_name, deleted_name = sorted(["main", "depot"], key=lambda name: cluster.get_tenant(name)["timeline"])
    timeline = cluster.get_tenant(live_name)["timeline"]
    # The log of a deleted tenant stays until each of its page servers has answered.
    cluster.kill_node("pageserver-2")
    cluster.run("tenant", "delete", deleted_name)
    wait_until(lambda: deleted_name not in cluster.run("tenant", "list").stdout, "the end of the record")
    host, _, port = cluster.get_node("keeper-3")["address"].rpartition(":")
    start_keeper("keeper-3", get_unused_address(cluster, 0))
    # Like a machine that is gone, this socket never answers.
    request.addfinalizer(socket.create_server((host, int(port))).close)
    wait_until(lambda: "keeper_change" in cluster.run("tenant", "events", live_name).stdout, "the new address")
    wait_for_keepers(cluster, timeline)

    cluster.kill_node("keeper-2")
    cluster.kill_node("keeper-1")
    cluster.start_node("keeper-1")
    query = f"timeline: 0x{timeline}"
    wait_until(
        lambda: "status: ACTIVE" in call_node(cluster, "keeper-1", "GetLogStateRequest", query, "LogState"),
        "keeper-1 to rejoin through keeper-3",
        timeout=20,
    )
    assert cluster.query("INSERT INTO item VALUES (1) RETURNING id", name=live_name) == [(1,)]
