"""A node's wrong clock does not change the time up to which a backup has all commits."""

import json
from datetime import datetime, timezone

import pytest

from support.clocks import restart_with_clock_offset
from support.second_bucket import wait_for_streams


@pytest.mark.parametrize(
    "node_id,offset_seconds", [("pageserver-1", 3600), ("pageserver-1", -3600), ("controller-1", 3600)]
)
def test_nodes_clock_does_not_change_complete_until(new_cluster, bucket, node_id, offset_seconds):
    def assert_is_not_in_future(report):
        [entry] = [entry for entry in report["timelines"] if entry["name"] == "shop"]
        assert datetime.fromisoformat(entry["complete_until"]) <= datetime.now(timezone.utc)

    cluster = new_cluster
    cluster.start("--pageservers=1", "--agents=1")
    cluster.run("tenant", "delete", "main", "--purge")
    cluster.create_tenant("shop")
    restart_with_clock_offset(cluster, node_id, offset_seconds)
    bucket.run_backup(cluster, "create", "--continuous")
    cluster.query("CREATE TABLE item AS SELECT 1 AS id", name="shop")
    wait_for_streams(cluster)

    assert_is_not_in_future(json.loads(cluster.run("backup", "status", "--json", check=False).stdout))
    assert_is_not_in_future(bucket.read_report(bucket, "restore", "--accept-data-loss"))
    assert bucket.query("TABLE item", name="shop") == [(1,)]
