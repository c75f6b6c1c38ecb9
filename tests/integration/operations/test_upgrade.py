"""Clusters in which some nodes still run a released version."""

import pytest

from support.cluster import run_program
from support.items import insert_item, list_items, run_sql
from support.releases import RELEASE_COMMITS, get_released_program


def start_released_cluster(cluster, commit, *arguments):
    """Returns the URL of the tenant `main`, which has the empty table `item`."""
    addresses = ["--host", cluster.host, "--base-port", cluster.base_port]
    run_program(get_released_program(commit), "--dir", cluster.directory, "up", *addresses, *arguments)
    url = cluster.get_url()
    run_sql(url, "CREATE TABLE item (id int)")
    return url


def upgrade_role(cluster, role):
    for node in cluster.list_nodes(role):
        cluster.stop_node(node["id"])
        cluster.start_node(node["id"])
        cluster.wait_until_up(node["id"])


@pytest.mark.parametrize("commit", RELEASE_COMMITS)
def test_commands_that_need_upgraded_nodes_are_refused_until_the_last_one(new_cluster, commit):
    cluster = new_cluster
    url = start_released_cluster(cluster, commit)
    time = insert_item(url, 1)
    insert_item(url, 2)
    for role in ("controller", "pageserver", "keeper", "agent"):
        for arguments in (["delete", "main"], ["restore", "main", "--at", time], ["branch", "main", "copy"]):
            result = cluster.run("tenant", *arguments, check=False)
            assert result.returncode == 1 and f"{role}-1" in result.stderr, result.stderr
        upgrade_role(cluster, role)
    upgrade_role(cluster, "proxy")

    cluster.run("tenant", "restore", "main", "--at", time)
    cluster.run("tenant", "restore", "main", "--undo")
    cluster.run("tenant", "delete", "main")
    cluster.run("tenant", "undelete", "main")
    assert list_items(url) == [1, 2]
