"""A tenant is deleted while its page server commits the result of a compaction."""

import tomllib

import pytest

from support.holding_relay import HoldingRelay
from support.monitoring import get_http_addresses, list_metric_values
from support.node_options import run_node_with_option
from support.page_store import RANDOM_PAYLOAD, get_timeline, list_cached_layers, list_local_timelines, list_objects
from support.waiting import wait_until

# kMergeWidth of pageserver/store/compaction_policy.h.
MERGED_RUN_COUNT = 8


@pytest.mark.parametrize("holds_reply", [False, True], ids=["failed_commit", "successful_commit"])
def test_deletion_removes_the_output_of_a_compaction_from_the_cache(new_cluster, holds_reply):
    cluster = new_cluster
    cluster.start("--pageservers", "1")
    timeline = get_timeline(cluster, "main")
    address = get_http_addresses(cluster)["pageserver-1"]
    host, port = tomllib.loads((cluster.directory / "nodes/blob-1.toml").read_text())["s3_listen"].split(":")

    def has_compacted():
        return any(list_metric_values([address], "baton_pageserver_compacted_bytes_total"))

    with (
        HoldingRelay(
            f"host={host} port={port}", rf"^PUT \S+/{timeline}/\S+/manifest ", holds_reply, has_compacted
        ) as relay,
        run_node_with_option(cluster, "pageserver", "pageserver-1", f"--object_store.endpoint=http://{relay.address}"),
    ):
        cluster.wait_until_up("pageserver-1")
        cluster.query("CREATE TABLE item (payload bytea)")
        for _ in range(MERGED_RUN_COUNT):
            cluster.query(f"INSERT INTO item SELECT {RANDOM_PAYLOAD} FROM generate_series(1, 500) id")
            cluster.run("tenant", "flush", "main")
        relay.wait_until_holding()
        layer_ids = {key[-16:] for key in list_objects(cluster, f"{timeline}/shard-0-1/layer-")}

        def list_cached_layer_ids():
            return layer_ids & {path.name for path in list_cached_layers(cluster, "pageserver-1")}

        assert list_cached_layer_ids()
        cluster.run("tenant", "delete", "main", "--purge")
        wait_until(lambda: timeline not in str(list_local_timelines(cluster, "pageserver-1")), "the timeline's stop")
        relay.release()

        wait_until(lambda: not list_cached_layer_ids(), "the removal of the cached layers", timeout=30)
