"""An older or incomplete copy of the bucket costs only the history whose layers and WAL exist nowhere."""

import contextlib
import json
import re

import psycopg
import pytest

from support.bucket_copies import TRIMMING_OPTIONS, lose_uploads, repair_tenant, wait_until_trimmed
from support.control_plane import make_s3_client
from support.page_store import create_items, get_digest, get_timeline, list_objects, update_items
from support.processes import kill_tree
from support.rpc import run_protoc
from support.waiting import wait_until

TENANT = "shop"
STORED_HEADER_BYTES = 12
NODE_OPTIONS = {
    "controller.balance": "false",
    "controller.failover_timeout": "1h",
    "controller.dead_timeout": "1h",
    "pageserver.memtable_size": "12MB",
    "pageserver.seal_interval": "1h",
}


def start_with_items(cluster, *arguments, node_options=TRIMMING_OPTIONS):
    cluster.start(node_options={**NODE_OPTIONS, **node_options})
    cluster.create_tenant(TENANT, *arguments, settings={"autovacuum": "off"})
    create_items(cluster, TENANT, 500)


def flush_restore_point(cluster):
    """Returns the end of the uploaded layers, where a branch needs no WAL, and the table's digest there."""
    digest = get_digest(cluster, TENANT)
    cluster.run("tenant", "flush", TENANT)
    lsn = max(int(key.split("-")[-3], 16) for key in list_tenant_objects(cluster, "/layer-"))
    return f"{lsn >> 32:X}/{lsn & 0xFFFFFFFF:X}", digest


def list_tenant_objects(cluster, substring):
    return {key: path for key, path in list_objects(cluster, get_timeline(cluster, TENANT)).items() if substring in key}


def start_new_base_run(cluster):
    """Makes all earlier runs history. The drop makes most of the current runs garbage."""
    cluster.query("CREATE TABLE staging AS SELECT repeat('x', 500) FROM generate_series(1, 60000)", name=TENANT)
    cluster.run("tenant", "flush", TENANT)
    lsn = cluster.query("SELECT pg_current_wal_flush_lsn() - '0/0'", name=TENANT)[0][0]
    cluster.query("CHECKPOINT", name=TENANT, admin=True)
    cluster.query("DROP TABLE staging", name=TENANT)
    cluster.run("tenant", "flush", TENANT)
    client, key = make_s3_client(cluster), f"{get_timeline(cluster, TENANT)}/shard-0-1/manifest"

    def has_base_run():
        content = client.get_object(Bucket="baton", Key=key)["Body"].read()
        manifest = run_protoc("--decode=baton.proto.Manifest", content[STORED_HEADER_BYTES:]).decode()
        base_lsns = re.findall(r"^  end_lsn: (\d+)\n  is_base: true", manifest, re.MULTILINE)
        return int(base_lsns[-1]) > lsn

    wait_until(has_base_run, "a base run")


def remove_objects(cluster, paths, wiped_node_ids=()):
    with lose_uploads(cluster, list(paths)):
        for node_id in wiped_node_ids:
            cluster.kill_node(node_id, wipe=True)
    for node_id in wiped_node_ids:
        cluster.start_node(node_id)


def read_branch(cluster, name, lsn):
    cluster.run("tenant", "branch", TENANT, name, "--at", lsn, timeout=60)
    return get_digest(cluster, name)


def create_damaged_history(cluster):
    """Returns two restore points, and the layers and WAL objects that only the second one needs."""
    start_with_items(cluster)
    first_point = flush_restore_point(cluster)
    earlier_keys = set(list_tenant_objects(cluster, "/"))
    update_items(cluster, TENANT, "id <= 100")
    second_point = flush_restore_point(cluster)
    layer_paths, wal_paths = (
        [path for key, path in list_tenant_objects(cluster, kind).items() if key not in earlier_keys]
        for kind in ("/layer-", "/wal/")
    )
    start_new_base_run(cluster)
    return first_point, second_point, layer_paths, wal_paths


@pytest.mark.parametrize("is_owner_wiped", [False, True])
def test_flush_uploads_cached_history_layers(new_cluster, is_owner_wiped):
    cluster = new_cluster
    _, (lsn, expected), layer_paths, wal_paths = create_damaged_history(cluster)
    node_ids = cluster.get_tenant(TENANT)["pageservers"]
    remove_objects(cluster, layer_paths + wal_paths, node_ids[:is_owner_wiped])

    repair_tenant(cluster, TENANT)

    assert all(path.exists() for path in layer_paths)
    remove_objects(cluster, [], node_ids)
    assert read_branch(cluster, "old", lsn) == expected


def test_wal_replaces_a_lost_history_layer(new_cluster):
    cluster = new_cluster
    _, (lsn, expected), layer_paths, _ = create_damaged_history(cluster)
    remove_objects(cluster, layer_paths, cluster.get_tenant(TENANT)["pageservers"])

    repair_tenant(cluster, TENANT)

    assert read_branch(cluster, "old", lsn) == expected


def test_flush_names_lost_restore_points_and_the_others_remain(new_cluster):
    cluster = new_cluster
    (first_lsn, expected), (lost_lsn, _), layer_paths, wal_paths = create_damaged_history(cluster)
    current_digest = get_digest(cluster, TENANT)
    remove_objects(cluster, layer_paths + wal_paths, cluster.get_tenant(TENANT)["pageservers"])

    result = cluster.run("tenant", "flush", TENANT, check=False, timeout=60)

    assert result.returncode != 0 and "its restore points between" in result.stderr
    result = cluster.run("tenant", "branch", TENANT, "lost", "--at", lost_lsn, check=False, timeout=60)
    assert result.returncode != 0 and "lacks layers of the source" in result.stderr
    assert read_branch(cluster, "old", first_lsn) == expected
    cluster.run("tenant", "split", TENANT)
    assert get_digest(cluster, TENANT) == current_digest


def test_flush_uploads_the_lost_wal_that_the_keepers_still_have(new_cluster):
    cluster = new_cluster
    start_with_items(cluster, node_options={})
    cluster.run("tenant", "flush", TENANT)
    # The keepers retain WAL for a page server that is behind.
    cluster.stop_node(cluster.get_tenant(TENANT)["pageservers"][1])
    with lose_uploads(cluster):
        update_items(cluster, TENANT)
        expected = get_digest(cluster, TENANT)
        [(lsn,)] = cluster.query("SELECT pg_current_wal_flush_lsn()::text", name=TENANT)
        update_items(cluster, TENANT)
        cluster.run("tenant", "flush", TENANT)

    assert json.loads(cluster.run("tenant", "flush", TENANT, "--json", timeout=60).stdout) == {"name": TENANT}
    assert read_branch(cluster, "past", lsn) == expected


def test_flush_fails_once_for_the_retained_wal_that_an_older_copy_lacks(new_cluster):
    def list_lost_ranges():
        result = cluster.run("tenant", "flush", TENANT, "--json", timeout=60)
        ranges = [(gap["start_lsn"], gap["end_lsn"]) for gap in json.loads(result.stdout).get("lost_wal", [])]
        assert re.findall(r"WAL from (\S+) to (\S+)", result.stderr) == ranges
        return ranges

    cluster = new_cluster
    start_with_items(cluster, node_options={**TRIMMING_OPTIONS, "pageserver.deletion_delay": "1s"})
    [(kept_lsn,)] = cluster.query("SELECT pg_current_wal_flush_lsn()::text", name=TENANT)
    assert list_lost_ranges() == []
    with lose_uploads(cluster):
        update_items(cluster, TENANT)
        [(lost_lsn,)] = cluster.query("SELECT pg_current_wal_flush_lsn()::text", name=TENANT)
        cluster.query("CREATE TABLE staging AS SELECT repeat('x', 500) FROM generate_series(1, 60000)", name=TENANT)
        cluster.run("tenant", "flush", TENANT)
        wait_until_trimmed(cluster, TENANT, lost_lsn)

    result = cluster.run("tenant", "flush", TENANT, check=False, timeout=60)
    ranges = list_lost_ranges()

    assert result.returncode == 1 and f"from {ranges[0][0]} to {ranges[0][1]}" in result.stderr
    assert f"between lsn={ranges[0][0]} and" in result.stderr
    comparison = "SELECT %s::pg_lsn <= %s::pg_lsn, %s::pg_lsn <= %s::pg_lsn"
    assert cluster.query(comparison, [kept_lsn, ranges[0][0], lost_lsn, ranges[-1][1]]) == [(True, True)]
    cluster.run("tenant", "set", TENANT, "--retention", "1s")
    cluster.query("CREATE TABLE later ()", name=TENANT)
    wait_until(lambda: not list_lost_ranges(), "the expiry of the range")


def test_replica_starts_from_history_that_the_repair_has_uploaded(new_cluster):
    cluster = new_cluster
    start_with_items(cluster, "--replicas=1", node_options={})
    flush_restore_point(cluster)
    with lose_uploads(cluster):
        update_items(cluster, TENANT)
        start_new_base_run(cluster)
        expected = get_digest(cluster, TENANT)

    repair_tenant(cluster, TENANT)

    replace_replica(cluster)
    assert get_digest(cluster, TENANT, replica=True) == expected


@pytest.mark.parametrize("has_checkpoint_wal", [True, False])
def test_replica_starts_although_wal_since_the_checkpoint_is_lost(new_cluster, has_checkpoint_wal):
    cluster = new_cluster
    start_with_items(cluster, "--replicas=1")
    flush_restore_point(cluster)
    with lose_uploads(cluster):
        update_items(cluster, TENANT)
        if not has_checkpoint_wal:
            cluster.query("CHECKPOINT", name=TENANT, admin=True)
        cluster.query("CREATE TABLE staging AS SELECT repeat('x', 500) FROM generate_series(1, 60000)", name=TENANT)
        _, expected = flush_restore_point(cluster)

    repair_tenant(cluster, TENANT)

    replace_replica(cluster)

    def read_replica():
        with contextlib.suppress(psycopg.OperationalError):
            return get_digest(cluster, TENANT, replica=True)

    assert wait_until(read_replica, "a read on a replica", timeout=40) == expected


def replace_replica(cluster):
    replica_pid = wait_until(lambda: find_replica_pid(cluster), "the first replica")
    kill_tree(replica_pid)
    wait_until(lambda: find_replica_pid(cluster) not in (None, replica_pid), "a new replica", timeout=30)


def find_replica_pid(cluster):
    return next((replica["pid"] for replica in cluster.get_tenant(TENANT)["replicas"]), None)


def test_copy_without_a_snapshot_and_a_layer_keeps_the_earlier_history(new_cluster):
    cluster = new_cluster
    start_with_items(cluster, node_options={**TRIMMING_OPTIONS, "pageserver.manifest_edit_layers": 1})
    lsn, expected = flush_restore_point(cluster)
    earlier_keys = set(list_tenant_objects(cluster, "/layer-")) | set(list_tenant_objects(cluster, "/wal/"))
    for _ in range(2):
        update_items(cluster, TENANT, "id <= 10")
        flush_restore_point(cluster)
    wait_until_trimmed(cluster, TENANT, lsn)
    objects = list_tenant_objects(cluster, "/")
    later_paths = [objects[key] for key in objects.keys() - earlier_keys if re.search("/(layer-|snapshot-|wal/)", key)]
    remove_objects(cluster, later_paths, cluster.get_tenant(TENANT)["pageservers"])

    assert read_branch(cluster, "old", lsn) == expected
    assert read_branch(cluster, "last", read_intact_position(cluster)) == expected


def read_intact_position(cluster):
    result = cluster.run("tenant", "flush", TENANT, check=False, timeout=90)
    assert result.returncode != 0
    return re.search("from lsn=([0-9A-F/]+)", result.stderr)[1]


@pytest.mark.parametrize("older_shard_index", [0, 1])
def test_flush_names_a_position_that_all_shards_have(new_cluster, older_shard_index):
    cluster = new_cluster
    start_with_items(cluster, "--shards=2")
    _, expected = flush_restore_point(cluster)
    [manifest_path] = list_tenant_objects(cluster, f"/shard-{older_shard_index}-2/manifest").values()
    older_manifest = manifest_path.read_bytes()
    cluster.query("CREATE TABLE later AS SELECT generate_series(1, 10000)", name=TENANT)
    flush_restore_point(cluster)
    node_ids = [node["id"] for node in cluster.list_nodes("pageserver")]
    with lose_uploads(cluster, list(list_tenant_objects(cluster, "/wal/").values())):
        for _ in range(2):
            update_items(cluster, TENANT)
            flush_restore_point(cluster)
        for node_id in node_ids:
            cluster.kill_node(node_id, wipe=True)
    cluster.stop_node("blob-1")
    manifest_path.write_bytes(older_manifest)
    for node_id in ("blob-1", *node_ids):
        cluster.start_node(node_id)

    assert read_branch(cluster, "last", read_intact_position(cluster)) == expected
