"""The blob service's directory is replaced by an older copy."""

import pytest

from support.bucket_copies import TRIMMING_OPTIONS, lose_uploads, repair_tenant
from support.page_store import (
    SMALL_CACHE_SETTINGS,
    SMALL_LAYER_OPTIONS,
    create_items,
    get_digest,
    get_timeline,
    list_cached_layers,
    list_objects,
    update_items,
    wait_for_log_line,
)
from support.storage import wipe_compute_and_pageservers
from support.waiting import wait_until

TENANT = "shop"
ROLLBACK_MESSAGE = "replaced by an older copy"
# Each flush then adds one layer, which no compaction replaces.
LARGE_LAYER_OPTIONS = {"pageserver.memtable_size": "32MB"}


def start_with_items(cluster, node_options, *tenant_arguments):
    cluster.start(node_options={**SMALL_LAYER_OPTIONS, "controller.balance": "false", **node_options})
    cluster.create_tenant(TENANT, *tenant_arguments, settings=SMALL_CACHE_SETTINGS)
    create_items(cluster, TENANT, 5_000)
    cluster.run("tenant", "flush", TENANT)


def rewrite_items(cluster, round_count=6):
    for _ in range(round_count):
        update_items(cluster, TENANT)
    cluster.run("tenant", "flush", TENANT)
    return get_digest(cluster, TENANT)


def has_logged_rollback(cluster):
    return any(ROLLBACK_MESSAGE in cluster.read_log(node["id"]) for node in cluster.list_nodes("pageserver"))


@pytest.mark.parametrize("options", [{}, {"pageserver.manifest_edit_layers": 2}], ids=["whole", "edits"])
def test_pageservers_restore_the_lost_layers(new_cluster, options):
    cluster = new_cluster
    start_with_items(cluster, {**TRIMMING_OPTIONS, **options})
    old_digest = get_digest(cluster, TENANT)
    old_lsn = cluster.query("SELECT pg_current_wal_flush_lsn()::text", name=TENANT)[0][0]
    cluster.run("tenant", "flush", TENANT)
    with lose_uploads(cluster):
        expected = rewrite_items(cluster)

    repair_tenant(cluster, TENANT)

    assert has_logged_rollback(cluster)
    wipe_compute_and_pageservers(cluster, TENANT)
    assert get_digest(cluster, TENANT) == expected
    cluster.run("tenant", "branch", TENANT, "old", "--at", old_lsn)
    assert get_digest(cluster, "old") == old_digest


def remove_snapshots(cluster, shard_name):
    cluster.stop_node("blob-1")
    snapshots = list_objects(cluster, f"{get_timeline(cluster, TENANT)}/{shard_name}/snapshot-")
    assert snapshots
    for path in snapshots.values():
        path.unlink()
    cluster.start_node("blob-1")


def test_pageservers_without_disks_rebuild_a_missing_snapshot(new_cluster):
    cluster = new_cluster
    start_with_items(cluster, {**TRIMMING_OPTIONS, "pageserver.manifest_edit_layers": 2})
    expected = rewrite_items(cluster, 2)
    node_ids = [node["id"] for node in cluster.list_nodes("pageserver")]
    for node_id in node_ids:
        cluster.kill_node(node_id, wipe=True)
    remove_snapshots(cluster, "shard-0-1")
    term = cluster.kill_primary(TENANT)

    for node_id in node_ids:
        cluster.start_node(node_id)

    cluster.wait_for_primary(TENANT, above_term=term)
    assert get_digest(cluster, TENANT) == expected
    assert any("rebuilt from its layers" in cluster.read_log(node_id) for node_id in node_ids)
    expected = rewrite_items(cluster, 1)
    wipe_compute_and_pageservers(cluster, TENANT)
    assert get_digest(cluster, TENANT) == expected


def test_flush_repairs_a_copy_without_the_snapshots_of_its_manifests(new_cluster):
    cluster = new_cluster
    start_with_items(cluster, {**LARGE_LAYER_OPTIONS, "pageserver.manifest_edit_layers": 1}, "--shards", 2)
    expected = get_digest(cluster, TENANT)
    remove_snapshots(cluster, "shard-0-2")

    repair_tenant(cluster, TENANT)

    wipe_compute_and_pageservers(cluster, TENANT)
    assert get_digest(cluster, TENANT) == expected


@pytest.mark.parametrize("operation", ["drain", "split", "restore", "delete"])
def test_pageservers_repair_an_unnoticed_rollback_before_they_discard_a_shard(new_cluster, operation):
    cluster = new_cluster
    cluster.start("--pageservers", "4", node_options={**TRIMMING_OPTIONS, "controller.balance": "false"})
    cluster.create_tenant(TENANT, settings=SMALL_CACHE_SETTINGS)
    create_items(cluster, TENANT, 3_000)
    old_lsn = cluster.query("SELECT pg_current_wal_flush_lsn()::text", name=TENANT)[0][0]
    cluster.run("tenant", "flush", TENANT)
    with lose_uploads(cluster):
        expected = rewrite_items(cluster, 2)

    commands_by_operation = {
        "drain": [["node", "drain", node_id] for node_id in cluster.get_tenant(TENANT)["pageservers"]],
        "split": [["tenant", "split", TENANT]],
        "restore": [["tenant", "restore", TENANT, "--at", old_lsn], ["tenant", "restore", TENANT, "--undo"]],
        "delete": [["tenant", "delete", TENANT], ["tenant", "undelete", TENANT]],
    }
    for command in commands_by_operation[operation]:
        cluster.run(*command)

    assert has_logged_rollback(cluster)
    repair_tenant(cluster, TENANT)
    assert get_digest(cluster, TENANT) == expected


def test_deleted_tenant_survives_a_rollback_that_lost_only_wal_objects(new_cluster):
    cluster = new_cluster
    cluster.start("--pageservers", "1", node_options={**TRIMMING_OPTIONS, "pageserver.seal_interval": "1h"})
    cluster.create_tenant(TENANT)
    cluster.query("CREATE TABLE earlier ()", name=TENANT)
    cluster.run("tenant", "flush", TENANT)
    prefix = f"{get_timeline(cluster, TENANT)}/wal/"
    with lose_uploads(cluster):
        object_count = len(list_objects(cluster, prefix))
        create_items(cluster, TENANT, 3_000)
        expected = get_digest(cluster, TENANT)
        wait_until(lambda: len(list_objects(cluster, prefix)) >= object_count + 2, "two more WAL objects")
        # A new compute starts only once the page server has ingested all WAL.
        cluster.wait_for_primary(TENANT, above_term=cluster.kill_primary(TENANT))

    cluster.run("tenant", "delete", TENANT)
    cluster.run("tenant", "undelete", TENANT)

    assert get_digest(cluster, TENANT) == expected


def test_tenant_whose_rollback_cannot_be_repaired_can_be_restored(new_cluster):
    cluster = new_cluster
    start_with_items(cluster, {**TRIMMING_OPTIONS, "pageserver.cache_size": "4MB"})
    expected = get_digest(cluster, TENANT)
    old_lsn = cluster.query("SELECT pg_current_wal_flush_lsn()::text", name=TENANT)[0][0]
    cluster.run("tenant", "flush", TENANT)
    with lose_uploads(cluster):
        rewrite_items(cluster, 10)

    cluster.run("tenant", "restore", TENANT, "--at", old_lsn)

    assert get_digest(cluster, TENANT) == expected


def test_idle_tenant_that_the_copy_lacks_is_restored_too(new_cluster):
    cluster = new_cluster
    start_with_items(cluster, {**TRIMMING_OPTIONS, "pageserver.idle_timeout": "500ms"})
    with lose_uploads(cluster):
        cluster.create_tenant("idle", "--suspend-after", "1s")
        create_items(cluster, "idle", 1_000)
        expected, timeline = get_digest(cluster, "idle"), get_timeline(cluster, "idle")
        for node_id in cluster.get_tenant("idle")["pageservers"]:
            wait_for_log_line(cluster, node_id, f"detached idle {timeline}")
        rewrite_items(cluster, 1)

    repair_tenant(cluster, TENANT)

    wait_until(lambda: list_objects(cluster, f"{timeline}/shard-0-1/manifest"), "the idle tenant's manifest")
    wipe_compute_and_pageservers(cluster, TENANT)
    assert get_digest(cluster, "idle") == expected


def test_branch_that_the_copy_lacks_keeps_its_uncached_inherited_layers(new_cluster):
    cluster = new_cluster
    cluster.start("--pageservers", "1", node_options={**TRIMMING_OPTIONS, **LARGE_LAYER_OPTIONS})
    cluster.create_tenant(TENANT)
    create_items(cluster, TENANT, 5_000)
    cluster.run("tenant", "flush", TENANT)
    inherited_ids = {key[-16:] for key in list_objects(cluster, f"{get_timeline(cluster, TENANT)}/shard-0-1/layer-")}
    with lose_uploads(cluster):
        cluster.run("tenant", "branch", TENANT, "trial")
        update_items(cluster, "trial", "id <= 10")
        expected = get_digest(cluster, "trial")
        cluster.run("tenant", "flush", "trial")
        cluster.stop_node("pageserver-1")
        evicted_paths = [path for path in list_cached_layers(cluster, "pageserver-1") if path.name in inherited_ids]
        assert evicted_paths
        for path in evicted_paths:
            path.unlink()
    cluster.start_node("pageserver-1")

    repair_tenant(cluster, "trial")

    wipe_compute_and_pageservers(cluster, "trial")
    assert get_digest(cluster, "trial") == expected


def test_new_tenant_does_not_refer_to_a_lost_template(new_cluster):
    cluster = new_cluster
    cluster.start("--pageservers", "1")
    cluster.create_tenant(TENANT)
    cluster.kill_node("blob-1", wipe=True)
    cluster.start_node("blob-1")

    cluster.create_tenant("later")
    create_items(cluster, "later", 100)
    expected = get_digest(cluster, "later")
    repair_tenant(cluster, "later")

    wipe_compute_and_pageservers(cluster, "later")
    assert get_digest(cluster, "later") == expected


def test_keepers_wal_replaces_layers_that_were_evicted(new_cluster):
    cluster = new_cluster
    start_with_items(cluster, {"pageserver.cache_size": "4MB"})
    # The keepers retain WAL for a page server that is down.
    follower = cluster.get_tenant(TENANT)["pageservers"][1]
    cluster.stop_node(follower)
    with lose_uploads(cluster):
        expected = rewrite_items(cluster, 2)

    repair_tenant(cluster, TENANT)

    assert has_logged_rollback(cluster)
    cluster.start_node(follower)
    wipe_compute_and_pageservers(cluster, TENANT)
    assert get_digest(cluster, TENANT) == expected


@pytest.mark.parametrize("wipes_pageservers", [False, True])
def test_flush_reports_data_that_exists_nowhere(new_cluster, wipes_pageservers):
    cluster = new_cluster
    start_with_items(cluster, {**TRIMMING_OPTIONS, "pageserver.cache_size": "4MB"})
    node_ids = cluster.get_tenant(TENANT)["pageservers"] if wipes_pageservers else []
    with lose_uploads(cluster):
        rewrite_items(cluster, 10)
        for node_id in node_ids:
            cluster.kill_node(node_id, wipe=True)
    for node_id in node_ids:
        cluster.start_node(node_id)

    result = cluster.run("tenant", "flush", TENANT, check=False, timeout=60)

    assert result.returncode != 0
    assert ROLLBACK_MESSAGE in result.stderr and "branch the tenant" in result.stderr


def list_layer_paths(cluster):
    return list(list_objects(cluster, f"{get_timeline(cluster, TENANT)}/shard-0-1/layer-").values())


@pytest.mark.parametrize("update_count", [0, 1], ids=["current_manifest", "older_manifest"])
def test_flush_uploads_the_layers_that_the_copy_lists_but_lacks(new_cluster, update_count):
    cluster = new_cluster
    start_with_items(cluster, {**TRIMMING_OPTIONS, **LARGE_LAYER_OPTIONS})
    with lose_uploads(cluster, list_layer_paths(cluster)):
        expected = rewrite_items(cluster, update_count) if update_count else get_digest(cluster, TENANT)

    repair_tenant(cluster, TENANT)

    wipe_compute_and_pageservers(cluster, TENANT)
    assert get_digest(cluster, TENANT) == expected


def test_flush_reports_a_listed_layer_that_exists_nowhere(new_cluster):
    cluster = new_cluster
    start_with_items(cluster, LARGE_LAYER_OPTIONS)
    layer_paths = list_layer_paths(cluster)
    # The next layer has the state from which an empty page server ingests.
    rewrite_items(cluster, 1)
    with lose_uploads(cluster, layer_paths):
        node_ids = cluster.get_tenant(TENANT)["pageservers"]
        for node_id in node_ids:
            cluster.kill_node(node_id, wipe=True)
    for node_id in node_ids:
        cluster.start_node(node_id)

    result = cluster.run("tenant", "flush", TENANT, check=False, timeout=60)

    assert result.returncode != 0 and "neither in object storage nor" in result.stderr


@pytest.mark.parametrize("wipes_pageservers", [False, True])
def test_copy_from_before_two_splits_is_usable(new_cluster, wipes_pageservers):
    cluster = new_cluster
    start_with_items(cluster, LARGE_LAYER_OPTIONS)
    owner, follower = cluster.get_tenant(TENANT)["pageservers"]
    # The keepers retain WAL for a page server that is down.
    cluster.stop_node(follower)
    old_digest = get_digest(cluster, TENANT)
    old_lsn = cluster.query("SELECT pg_current_wal_flush_lsn()::text", name=TENANT)[0][0]
    cluster.run("tenant", "flush", TENANT)
    with lose_uploads(cluster):
        cluster.run("tenant", "split", TENANT, "--shards", "4")
        expected = rewrite_items(cluster, 1)
        if wipes_pageservers:
            cluster.kill_node(owner, wipe=True)
    if wipes_pageservers:
        cluster.start_node(owner)

    repair_tenant(cluster, TENANT)

    cluster.start_node(follower)
    wipe_compute_and_pageservers(cluster, TENANT)
    assert get_digest(cluster, TENANT) == expected
    cluster.run("tenant", "branch", TENANT, "old", "--at", old_lsn)
    assert get_digest(cluster, "old") == old_digest


def test_deleted_tenant_returns_from_a_copy_that_lacks_a_split_shard(new_cluster):
    cluster = new_cluster
    start_with_items(cluster, LARGE_LAYER_OPTIONS)
    expected, timeline = get_digest(cluster, TENANT), get_timeline(cluster, TENANT)
    cluster.run("tenant", "split", TENANT)
    cluster.run("tenant", "delete", TENANT)
    with lose_uploads(cluster, list_objects(cluster, f"{timeline}/shard-1-2/").values()):
        pass

    cluster.run("tenant", "undelete", TENANT)

    assert get_digest(cluster, TENANT) == expected


def test_shard_without_a_disk_is_restored_from_the_layers_of_another_shard(new_cluster):
    cluster = new_cluster
    start_with_items(cluster, {**TRIMMING_OPTIONS, **LARGE_LAYER_OPTIONS}, "--set=autovacuum=off")
    owner, follower = cluster.get_tenant(TENANT)["pageservers"]
    timeline = get_timeline(cluster, TENANT)
    with lose_uploads(cluster):
        rewrite_items(cluster, 2)
        lost_wal_keys = set(list_objects(cluster, f"{timeline}/wal/"))
        # The split then starts after the end of the lost WAL, even if a background process has extended that.
        update_items(cluster, TENANT, "id <= 10")
        cluster.run("tenant", "flush", TENANT)
        cluster.run("tenant", "split", TENANT)
        update_items(cluster, TENANT, "id <= 10")
        expected = get_digest(cluster, TENANT)
        cluster.run("tenant", "flush", TENANT)
        state_path = cluster.directory / f"data/{owner}/timelines/{timeline}-0-2"
        last_key = max(list_objects(cluster, f"{timeline}/shard-0-2/layer-")).encode()
        wait_until(lambda: state_path.exists() and last_key in state_path.read_bytes(), "the local state of shard 0")
        cluster.kill_node(follower, wipe=True)
        cluster.stop_node(owner)
        for path in (cluster.directory / f"data/{owner}").glob("*/*"):
            if path.parent.name in ("timelines", "discarded") and path != state_path:
                path.unlink()
        wal_paths = list_objects(cluster, f"{timeline}/wal/")
        later_wal = {path: path.read_bytes() for key, path in wal_paths.items() if key not in lost_wal_keys}
    cluster.stop_node("blob-1")
    for path, content in later_wal.items():
        path.write_bytes(content)
    cluster.start_node("blob-1")
    cluster.start_node(owner)

    repair_tenant(cluster, TENANT)

    assert "from the layers of a relative" in cluster.read_log(owner)
    cluster.start_node(follower)
    wipe_compute_and_pageservers(cluster, TENANT)
    assert get_digest(cluster, TENANT) == expected
