"""Repairs of a rolled-back bucket by page servers that were absent, or that lack inherited layers."""

import contextlib
import itertools
import threading
import tomllib

import pytest

from support.bucket_copies import TRIMMING_OPTIONS, lose_uploads, repair_tenant
from support.holding_relay import HoldingRelay
from support.node_options import run_node_with_option
from support.page_store import (
    create_items,
    damage_file,
    get_digest,
    get_timeline,
    list_cached_layers,
    list_objects,
    update_items,
    wait_for_log_line,
)
from support.storage import freeze_pageservers, wipe_compute_and_pageservers
from support.waiting import wait_until

TENANT = "shop"
NODE_OPTIONS = {
    **TRIMMING_OPTIONS,
    "controller.balance": "false",
    "controller.failover_timeout": "1h",
    "controller.dead_timeout": "1h",
    "keeper.upload_age": "1h",
    "pageserver.seal_interval": "1h",
}


def create_flushed_tenant(cluster, *cluster_arguments):
    cluster.start(*cluster_arguments, node_options=NODE_OPTIONS)
    cluster.create_tenant(TENANT, settings={"autovacuum": "off"})
    create_items(cluster, TENANT, 3_000)
    cluster.run("tenant", "flush", TENANT)


def flush_tenant(cluster, name):
    """Repeats the flush until the layers cover all uploaded WAL, which the keepers then trim."""
    timeline = get_timeline(cluster, name)

    def get_end_lsn(prefix):
        return max(int(key.partition(prefix)[2][:16], 16) for key in list_objects(cluster, prefix))

    def attempt_flush():
        cluster.run("tenant", "flush", name)
        return get_end_lsn(f"{timeline}/shard-0-1/layer-") >= get_end_lsn(f"{timeline}/wal/")

    wait_until(attempt_flush, "layers that cover the uploaded WAL")


def rewrite_items(cluster):
    for _ in range(2):
        update_items(cluster, TENANT)
    digest = get_digest(cluster, TENANT)
    flush_tenant(cluster, TENANT)
    return digest


def list_layer_ids(cluster, name=TENANT):
    return {key[-16:] for key in list_objects(cluster, f"{get_timeline(cluster, name)}/shard-0-1/layer-")}


def wait_for_cached_layers(cluster, node_id, layer_ids):
    paths = [cluster.directory / "data" / node_id / "layers" / layer_id for layer_id in layer_ids]
    wait_until(lambda: all(path.exists() and path.stat().st_size for path in paths), f"the downloads of {node_id}")


def evict_layers(cluster, node_id, layer_ids):
    for path in list_cached_layers(cluster, node_id):
        if path.name in layer_ids:
            path.unlink()


@contextlib.contextmanager
def stop_pageservers(cluster, node_ids):
    for node_id in node_ids:
        cluster.stop_node(node_id)
    yield
    for node_id in node_ids:
        cluster.start_node(node_id)


def wait_for_local_state(cluster, node_id, name, layer_ids):
    """Waits until the local state file of the tenant lists the object keys of layer_ids."""
    path = cluster.directory / "data" / node_id / "timelines" / f"{get_timeline(cluster, name)}-0-1"

    def lists_layers():
        return path.exists() and all(layer_id.encode() in path.read_bytes() for layer_id in layer_ids)

    wait_until(lists_layers, f"the local state on {node_id}")


@pytest.mark.parametrize(
    "operation,interrupt_pageservers",
    [("delete", freeze_pageservers), ("delete", stop_pageservers), ("split", stop_pageservers)],
)
def test_absent_pageserver_repairs_a_rollback_before_it_discards_a_shard(new_cluster, operation, interrupt_pageservers):
    cluster = new_cluster
    create_flushed_tenant(cluster)
    with contextlib.ExitStack() as interruption:
        with lose_uploads(cluster):
            expected = rewrite_items(cluster)
            owner_id, follower_id = cluster.get_tenant(TENANT)["pageservers"]
            wait_for_local_state(cluster, owner_id, TENANT, list_layer_ids(cluster))
            cluster.kill_node(follower_id, wipe=True)
            interruption.enter_context(interrupt_pageservers(cluster, [owner_id]))
        cluster.start_node(follower_id)
        cluster.run("tenant", operation, TENANT)

    command = ["tenant", "undelete" if operation == "delete" else "flush", TENANT]
    wait_until(lambda: cluster.run(*command, check=False).returncode == 0, "the repair")
    directory = cluster.directory / "data" / owner_id / "discarded"
    wait_until(lambda: not any(directory.iterdir()), "the release of the discarded shard")
    wipe_compute_and_pageservers(cluster, TENANT)
    assert get_digest(cluster, TENANT) == expected


def test_branch_adopts_inherited_layers_that_its_source_has_restored(new_cluster):
    cluster = new_cluster
    create_flushed_tenant(cluster, "--pageservers", "4")
    with lose_uploads(cluster):
        expected = rewrite_items(cluster)
        inherited_ids = list_layer_ids(cluster)
        # The branch must not share a disk cache with its source.
        source_ids = cluster.get_tenant(TENANT)["pageservers"]
        messages = [f"{node_id} is unreachable" for node_id in source_ids]
        line_counts = [cluster.read_log("controller-1").count(message) for message in messages]
        wait_for_local_state(cluster, source_ids[0], TENANT, inherited_ids)
        with stop_pageservers(cluster, source_ids):
            for message, line_count in zip(messages, line_counts):
                wait_for_log_line(cluster, "controller-1", message, line_count + 1)
            cluster.run("tenant", "branch", TENANT, "trial")
        owner_id, follower_id = cluster.get_tenant("trial")["pageservers"]
        assert get_digest(cluster, "trial") == expected
        wait_for_local_state(cluster, follower_id, "trial", inherited_ids)
        for node_id in (owner_id, follower_id):
            wait_for_cached_layers(cluster, node_id, list_layer_ids(cluster, "trial"))
        cluster.stop_node(follower_id)
        cluster.query("CREATE TABLE later ()", name="trial")
        flush_tenant(cluster, "trial")
        wait_for_local_state(cluster, owner_id, "trial", list_layer_ids(cluster, "trial"))
        # Otherwise the branch's compute can attach it to a server of the source, which then repairs it.
        for node_id in (*source_ids, owner_id):
            cluster.stop_node(node_id)
        for node_id in (owner_id, follower_id):
            evict_layers(cluster, node_id, inherited_ids)
    for node_id in source_ids:
        cluster.start_node(node_id)
    repair_tenant(cluster, TENANT)
    # The follower restores an older manifest than the owner's.
    cluster.start_node(follower_id)
    wait_for_log_line(cluster, follower_id, f"restored the manifest of {get_timeline(cluster, 'trial')}")
    cluster.start_node(owner_id)

    repair_tenant(cluster, "trial")

    wipe_compute_and_pageservers(cluster, "trial")
    assert get_digest(cluster, "trial") == expected


def test_pageserver_keeps_its_layers_if_the_wal_that_would_replace_them_is_damaged(new_cluster):
    cluster = new_cluster
    create_flushed_tenant(cluster, "--pageservers", "1")
    prefix = f"{get_timeline(cluster, TENANT)}/wal/"
    with lose_uploads(cluster):
        copied_layer_ids, copied_keys = list_layer_ids(cluster), set(list_objects(cluster, prefix))
        rewrite_items(cluster)
        evicted_ids = list_layer_ids(cluster) - copied_layer_ids
        damaged_paths = [path for key, path in list_objects(cluster, prefix).items() if key not in copied_keys]
        rewrite_items(cluster)
        layer_ids = list_layer_ids(cluster)
        wait_for_local_state(cluster, "pageserver-1", TENANT, layer_ids)
        cluster.stop_node("pageserver-1")
        wal_contents = {path: path.read_bytes() for path in list_objects(cluster, prefix).values()}
    cluster.stop_node("blob-1")
    for path, content in wal_contents.items():
        path.write_bytes(content)
    for path in damaged_paths:
        damage_file(path, end_margin_bytes=4096)
    cluster.start_node("blob-1")
    evict_layers(cluster, "pageserver-1", evicted_ids)
    cluster.start_node("pageserver-1")

    wait_for_log_line(cluster, "pageserver-1", "It cannot be repaired here", timeout=40)

    assert layer_ids - evicted_ids <= {path.name for path in list_cached_layers(cluster, "pageserver-1")}


def test_discarded_shard_does_not_recreate_a_timeline_that_is_purged_meanwhile(new_cluster):
    cluster = new_cluster
    cluster.start(node_options={**NODE_OPTIONS, "controller.failover_timeout": "3s"})
    with lose_uploads(cluster):
        cluster.create_tenant(TENANT)
        create_items(cluster, TENANT, 100)
        cluster.run("tenant", "flush", TENANT)
        timeline, node_id = get_timeline(cluster, TENANT), cluster.get_tenant(TENANT)["pageservers"][0]
        wait_for_local_state(cluster, node_id, TENANT, list_layer_ids(cluster))
        cluster.stop_node(node_id)
        wait_until(lambda: cluster.get_tenant(TENANT)["pageservers"][0] != node_id, "the failover")
        other_id = cluster.get_tenant(TENANT)["pageservers"][0]
        cluster.run("tenant", "delete", TENANT)
        cluster.kill_node(other_id, wipe=True)
    cluster.start_node(other_id)
    # A creation is retried until the controller considers a page server live.
    cluster.create_tenant("later", "--no-start")
    read_indexes, is_holding, is_purged = itertools.count(), threading.Event(), threading.Event()

    def delay_later_reads():
        if next(read_indexes) > 0:
            is_holding.set()
            is_purged.wait(120)
        return False

    host, port = tomllib.loads((cluster.directory / "nodes/blob-1.toml").read_text())["s3_listen"].split(":")
    pattern = f"GET [^ ]*{timeline}/shard-0-1/manifest"
    with (
        HoldingRelay(f"host={host} port={port}", pattern, should_hold=delay_later_reads) as relay,
        run_node_with_option(cluster, "pageserver", node_id, f"--object_store.endpoint=http://{relay.address}"),
    ):
        assert is_holding.wait(60)
        cluster.run("tenant", "delete", TENANT, "--purge")
        is_purged.set()
        directory = cluster.directory / "data" / node_id / "discarded"
        wait_until(lambda: not any(directory.iterdir()), "the release of the discarded shard")
    assert f"restored {timeline}" not in cluster.read_log(node_id)
