"""A node's wrong clock changes no restore point, and ends no retention."""

import json

import pytest

from support.clocks import restart_with_clock_offset
from support.items import create_item_tenant, insert_item, list_items, run_sql
from support.waiting import wait_until

MONTH_SECONDS = 30 * 24 * 3600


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


@pytest.mark.parametrize("offset_seconds", [600, -600])
def test_controllers_clock_does_not_select_among_replaced_histories(cluster, offset_seconds):
    restart_with_clock_offset(cluster, "controller-1", offset_seconds)
    url = create_item_tenant(cluster, "restored")
    insert_item(url, 1)
    lsn = run_sql(url, "SELECT pg_current_wal_lsn()::text")
    discarded_time = insert_item(url, 2)
    cluster.run("tenant", "restore", "restored", "--at", lsn)
    later_time = insert_item(url, 3)
    run_sql(url, "DELETE FROM item")

    for restore_time, expected_items in ((later_time, [1, 3]), (discarded_time, [1, 2])):
        cluster.run("tenant", "restore", "restored", "--at", restore_time)
        assert list_items(url) == expected_items
