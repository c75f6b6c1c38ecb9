"""A node's wrong clock changes no restore point, and ends no retention."""

import json
import signal
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone

import psutil
import pytest

from support.api import ApiClient
from support.clocks import (
    MAX_PROBE_SECONDS,
    restore_commits_beside_wrong_clock,
    make_clock_environment,
    restart_with_adjustable_clock,
    restart_with_clock_offset,
)
from support.holding_relay import HoldingRelay
from support.imports import start_source
from support.items import create_item_tenant, insert_item, list_items, run_sql
from support.namespaces import needs_namespaces
from support.page_store import get_timeline, list_objects
from support.processes import resume_processes, send_signal
from support.waiting import wait_until

AGENT_IDS = ("agent-1", "agent-2")
SMALL_CLUSTER_NODE_IDS = ("keeper-1", "keeper-2", "keeper-3", "pageserver-1", "agent-1", "proxy-1", "controller-1")
DAY_SECONDS = 24 * 3600
MONTH_SECONDS = 30 * DAY_SECONDS


def test_swap_beside_a_pageserver_whose_clock_is_ahead(new_cluster):
    cluster = new_cluster
    cluster.start("--pageservers=1")
    cluster.query("CREATE TABLE item AS SELECT 1 AS id")
    restart_with_clock_offset(cluster, "pageserver-1", 300)
    cluster.wait_for_primary(above_term=cluster.kill_primary())
    cluster.query("INSERT INTO item VALUES (2)")
    [(restore_time,)] = cluster.query("SELECT clock_timestamp()::text")
    cluster.query("DELETE FROM item")

    cluster.run("tenant", "restore", "main", "--at", restore_time)
    assert cluster.query("TABLE item") == [(1,), (2,)]


@needs_namespaces
@pytest.mark.parametrize("offset_seconds", [DAY_SECONDS, -DAY_SECONDS])
@pytest.mark.parametrize("is_wrong_at_start", [True, False])
def test_primarys_clock_changes_no_restore_point(cluster, offset_seconds, is_wrong_at_start):
    offset = restart_with_adjustable_clock(cluster, "agent-2", offset_seconds if is_wrong_at_start else 0)
    url = create_item_tenant(cluster, "shop", "--set=max_prepared_transactions=2")
    cluster.run("tenant", "swap", "shop", "--agent", "agent-2")
    offset.value = offset_seconds
    with cluster.connect("shop") as connection:
        primary_seconds = connection.execute("SELECT extract(epoch FROM now())::float8").fetchone()[0]
        assert abs(primary_seconds - time.time() - offset_seconds) < 600
        connection.execute("INSERT INTO item VALUES (1)")
        connection.execute("BEGIN; INSERT INTO item VALUES (-1); ROLLBACK")
        for item, command in ((2, "COMMIT"), (-2, "ROLLBACK")):
            connection.execute(f"BEGIN; INSERT INTO item VALUES ({item}); PREPARE TRANSACTION 'first'")
            connection.execute(f"{command} PREPARED 'first'")
    time_during_offset = datetime.now(timezone.utc).isoformat()
    time.sleep(MAX_PROBE_SECONDS)
    insert_item(url, 3)
    offset.value = 0
    time_after_offset = insert_item(url, 4)
    run_sql(url, "DELETE FROM item")

    for name, restore_time, expected_items in (
        ("during", time_during_offset, [1, 2]),
        ("after", time_after_offset, [1, 2, 3, 4]),
    ):
        cluster.run("tenant", "branch", "shop", name, "--at", restore_time)
        assert list_items(cluster.get_url(name)) == expected_items


@needs_namespaces
def test_commit_after_a_step_of_all_clocks_has_the_new_time(new_cluster):
    cluster = new_cluster
    cluster.start("--pageservers=1", "--agents=1")
    offsets = [restart_with_adjustable_clock(cluster, node_id, -DAY_SECONDS) for node_id in SMALL_CLUSTER_NODE_IDS]
    time.sleep(2 * MAX_PROBE_SECONDS)
    url = create_item_tenant(cluster, "shop")
    insert_item(url, 1)

    for offset in offsets:
        offset.value = 0
    restore_time = run_sql(url, "SELECT clock_timestamp()::text")
    run_sql(url, "DELETE FROM item")
    time.sleep(2 * MAX_PROBE_SECONDS)
    cluster.run("tenant", "branch", "shop", "trial", "--at", restore_time)
    assert list_items(cluster.get_url("trial")) == [1]


@needs_namespaces
def test_step_of_the_clock_beside_a_frozen_agent_delays_only_one_commit(new_cluster):
    cluster = new_cluster
    cluster.start("--pageservers=1", "--agents=1", node_options={"agent.hang_timeout": "60s"})
    offset = restart_with_adjustable_clock(cluster, "agent-1", 0)
    time.sleep(2 * MAX_PROBE_SECONDS)
    url = create_item_tenant(cluster, "shop")
    agent = [psutil.Process(cluster.get_node("agent-1")["pid"])]
    with cluster.connect("shop") as connection:
        send_signal(agent, signal.SIGSTOP)
        try:
            offset.value = 20
            connection.execute("INSERT INTO item VALUES (1)")
            start_time = time.monotonic()
            connection.execute("INSERT INTO item VALUES (2)")
            assert time.monotonic() - start_time < 7, "the second commit has also waited 8 s for the agent"
        finally:
            resume_processes(agent)
    assert list_items(url) == [1, 2]


@needs_namespaces
def test_small_step_of_all_clocks_discards_the_readings_of_stopped_nodes(new_cluster):
    cluster = new_cluster
    cluster.start("--pageservers=1", "--agents=10")
    offsets = [restart_with_adjustable_clock(cluster, node_id, 4) for node_id in SMALL_CLUSTER_NODE_IDS]
    for number in range(2, 11):
        restart_with_clock_offset(cluster, f"agent-{number}", 4)
    time.sleep(MAX_PROBE_SECONDS)
    for number in range(2, 11):
        cluster.stop_node(f"agent-{number}")
    for offset in offsets:
        offset.value = 0
    time.sleep(2 * MAX_PROBE_SECONDS)

    cluster.run("tenant", "branch", "shop", "trial", "--at", insert_item(create_item_tenant(cluster, "shop"), 1))
    assert list_items(cluster.get_url("trial")) == [1]


def test_controllers_clock_dates_no_restore_while_half_of_the_nodes_are_down(new_cluster):
    cluster, stopped_node_ids = new_cluster, [
        *(f"agent-{number}" for number in range(2, 7)),
        "keeper-3",
        "pageserver-2",
    ]
    cluster.start("--agents=6")
    for node_id in stopped_node_ids[:-2]:
        cluster.stop_node(node_id)
    url = create_item_tenant(cluster, "shop")
    first_time = insert_item(url, 1)
    insert_item(url, -1)
    for node_id in stopped_node_ids[-2:]:
        cluster.stop_node(node_id)
    restart_with_clock_offset(cluster, "controller-1", DAY_SECONDS)
    time.sleep(2 * MAX_PROBE_SECONDS)
    cluster.run("tenant", "restore", "shop", "--at", first_time)
    for node_id in stopped_node_ids:
        cluster.start_node(node_id)
    restart_with_clock_offset(cluster, "controller-1", 0)

    cluster.run("tenant", "branch", "shop", "trial", "--at", insert_item(url, 2))
    assert list_items(cluster.get_url("trial")) == [1, 2]


def test_minority_of_the_nodes_dates_no_commit_while_others_are_down(new_cluster):
    cluster = new_cluster
    cluster.start("--pageservers=3", "--agents=3")
    url = create_item_tenant(cluster, "shop")
    # These are 5 of the 12 nodes, and of the 9 that remain.
    for role in ("agent", "pageserver", "keeper", "proxy", "controller"):
        restart_with_clock_offset(cluster, f"{role}-1", DAY_SECONDS)
    cluster.run("tenant", "swap", "shop", "--agent=agent-2")
    for role in ("agent", "pageserver", "keeper"):
        cluster.kill_node(f"{role}-3")
    time.sleep(2 * MAX_PROBE_SECONDS)
    insert_item(url, 1)
    for role in ("agent", "pageserver", "keeper"):
        cluster.start_node(f"{role}-3")
    restart_with_clock_offset(cluster, "controller-1", 0)

    cluster.run("tenant", "branch", "shop", "trial", "--at", insert_item(url, 2))
    assert list_items(cluster.get_url("trial")) == [1, 2]


@needs_namespaces
def test_wrong_clock_dates_no_commit_after_another_machine_has_failed(new_cluster):
    cluster = new_cluster
    cluster.start("--pageservers=3", "--agents=3")
    assert restore_commits_beside_wrong_clock(cluster, is_failure_first=False) == [1, 2]


def test_minority_of_the_nodes_dates_no_restore_while_others_are_down(new_cluster):
    cluster = new_cluster
    cluster.start("--proxies=2")
    url = create_item_tenant(cluster, "shop")
    # These are 5 of the 11 nodes, and of the 9 that remain.
    wrong_node_ids = ("agent-1", "pageserver-1", "keeper-1", "proxy-1", "proxy-2")
    for node_id in wrong_node_ids:
        restart_with_clock_offset(cluster, node_id, DAY_SECONDS)
    cluster.run("tenant", "swap", "shop", "--agent=agent-2")
    first_time = insert_item(url, 1)
    insert_item(url, -1)
    for node_id in ("keeper-3", "pageserver-2"):
        cluster.stop_node(node_id)
    time.sleep(2 * MAX_PROBE_SECONDS)
    cluster.run("tenant", "restore", "shop", "--at", first_time)
    for node_id in ("keeper-3", "pageserver-2"):
        cluster.start_node(node_id)
    for node_id in wrong_node_ids:
        restart_with_clock_offset(cluster, node_id, 0)

    cluster.run("tenant", "branch", "shop", "trial", "--at", insert_item(url, 2))
    assert list_items(cluster.get_url("trial")) == [1, 2]


@needs_namespaces
def test_deletion_on_a_pageserver_whose_clock_is_ahead_aborts_no_branch(new_cluster):
    cluster = new_cluster
    cluster.start("--pageservers=1")
    cluster.query("CREATE TABLE item AS SELECT 1 AS id")
    cluster.run("tenant", "branch", "main", "sibling", "--no-start")
    sibling_prefix = f"{get_timeline(cluster, 'sibling')}/shard-0-1/manifest"
    blob_address = tomllib.loads((cluster.directory / "nodes/blob-1.toml").read_text())["s3_listen"]
    host, port = blob_address.split(":")

    def has_attempted_deletion():
        return "is being created" in cluster.read_log("controller-1") or not list_objects(cluster, sibling_prefix)

    # A new shard registers in its family after it has written its CREATING manifest.
    with ThreadPoolExecutor(1) as executor, HoldingRelay(f"host={host} port={port}", r"^PUT \S+-member ") as relay:
        settings_path = cluster.directory / "nodes/pageserver-1.toml"
        settings_path.write_text(
            settings_path.read_text().replace(f"https://{blob_address}", f"http://{relay.address}")
        )
        offset = restart_with_adjustable_clock(cluster, "pageserver-1", 0)
        creation = executor.submit(cluster.run, "tenant", "branch", "main", "trial", "--no-start")
        relay.wait_until_holding()
        offset.value = DAY_SECONDS
        cluster.run("tenant", "delete", "sibling", "--purge")
        wait_until(has_attempted_deletion, "the deletion of the sibling's objects")
        relay.release()

        creation.result()
        assert list_items(cluster.get_url("trial")) == [1]


def list_names(cluster):
    return [tenant["name"] for tenant in json.loads(cluster.run("tenant", "list", "--json").stdout)]


@pytest.mark.parametrize("first_offset,second_offset", [(-MONTH_SECONDS, 0), (0, MONTH_SECONDS), (MONTH_SECONDS, 0)])
def test_controllers_clock_neither_ends_nor_reorders_history(cluster, first_offset, second_offset):
    insert_item(create_item_tenant(cluster, "reused"), 1)
    cluster.create_tenant("marker", "--no-start")
    restart_with_clock_offset(cluster, "controller-1", first_offset)
    cluster.run("tenant", "set", "main", "--expires=1h")
    cluster.run("tenant", "delete", "reused")
    [deleted] = json.loads(cluster.run("tenant", "list", "--deleted", "--json").stdout)
    restart_with_clock_offset(cluster, "controller-1", second_offset)
    insert_item(create_item_tenant(cluster, "reused"), 2)
    cluster.run("tenant", "delete", "reused")
    cluster.run("tenant", "set", "marker", "--expires=1s")
    wait_until(lambda: "marker" not in list_names(cluster), "the marker's expiry")

    assert list_names(cluster) == ["main"]
    cluster.run("tenant", "undelete", "reused")
    assert list_items(cluster.get_url("reused")) == [2]
    cluster.run("tenant", "delete", "reused")
    cluster.run("tenant", "undelete", "--id", deleted["id"])
    assert list_items(cluster.get_url("reused")) == [1]


def test_commands_clock_does_not_shorten_the_expiry_of_an_import(cluster):
    with start_source(cluster) as depot:
        start_time = time.time()
        cluster.run(*depot.make_arguments("import", "--expires=2h"), env=make_clock_environment(cluster, -3600))

        expiry_text = ApiClient(cluster, "read").fetch_result("GET", "/v1/tenants/depot")["expires_at"]
        assert abs(datetime.fromisoformat(expiry_text).timestamp() - start_time - 7200) < 600


def test_agents_clock_at_the_creation_hides_no_restore_point(cluster):
    for agent_id in AGENT_IDS:
        restart_with_clock_offset(cluster, agent_id, MONTH_SECONDS)
    cluster.create_tenant("shop", "--no-start")
    for agent_id in AGENT_IDS:
        restart_with_clock_offset(cluster, agent_id, 0)
    url = cluster.get_url("shop")
    run_sql(url, "CREATE TABLE item (id int)")
    restore_time = insert_item(url, 1)
    insert_item(url, 2)

    cluster.run("tenant", "branch", "shop", "trial", "--at", restore_time)
    assert list_items(cluster.get_url("trial")) == [1]


@pytest.mark.parametrize("offset_seconds", [600, -600])
def test_controllers_clock_does_not_select_among_replaced_histories(cluster, offset_seconds):
    restart_with_clock_offset(cluster, "controller-1", offset_seconds)
    url = create_item_tenant(cluster, "restored")
    insert_item(url, 1)
    lsn = run_sql(url, "SELECT pg_current_wal_lsn()::text")
    discarded_time = insert_item(url, 2)
    time.sleep(MAX_PROBE_SECONDS)
    cluster.run("tenant", "restore", "restored", "--at", lsn)
    time.sleep(MAX_PROBE_SECONDS)
    later_time = insert_item(url, 3)
    run_sql(url, "DELETE FROM item")

    for restore_time, expected_items in ((later_time, [1, 3]), (discarded_time, [1, 2])):
        cluster.run("tenant", "restore", "restored", "--at", restore_time)
        assert list_items(url) == expected_items
