"""The bucket is replaced by a copy from before a timeline's creation."""

import pytest

from support.bucket_copies import TRIMMING_OPTIONS, lose_uploads, repair_tenant, wait_until_trimmed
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

SOURCE = "shop"


def start_with_source(cluster, *arguments, node_options=None):
    """Returns a flushed position of the source and its digest."""
    cluster.start("--pageservers", "1", node_options=node_options)
    cluster.create_tenant(SOURCE, *arguments, settings={**SMALL_CACHE_SETTINGS, "autovacuum": "off"})
    create_items(cluster, SOURCE, 2_000)
    [(lsn,)] = cluster.query("SELECT pg_current_wal_flush_lsn()::text", name=SOURCE)
    cluster.query("CREATE TABLE later ()", name=SOURCE)
    cluster.run("tenant", "flush", SOURCE)
    return lsn, get_digest(cluster, SOURCE)


def check_stored_digest(cluster, name, expected):
    repair_tenant(cluster, name)
    assert get_digest(cluster, name) == expected
    wipe_compute_and_pageservers(cluster, name)
    assert get_digest(cluster, name) == expected


@pytest.mark.parametrize("later_change", ["none", "nested_branch", "split_source", "purged_source"])
def test_branch_that_never_started_is_created_again(new_cluster, later_change):
    cluster, name = new_cluster, "trial"
    lsn, expected = start_with_source(cluster)
    with lose_uploads(cluster):
        cluster.run("tenant", "branch", SOURCE, name, "--at", lsn, "--no-start")
        if later_change == "nested_branch":
            name = "nested"
            cluster.run("tenant", "branch", "trial", name, "--no-start")
        elif later_change == "split_source":
            cluster.run("tenant", "split", SOURCE)
        elif later_change == "purged_source":
            timeline = get_timeline(cluster, SOURCE)
            cluster.run("tenant", "delete", SOURCE, "--purge")
            wait_until(lambda: not list_objects(cluster, f"{timeline}/wal/"), "the end of the purge")

    check_stored_digest(cluster, name, expected)


@pytest.mark.parametrize("has_local_state", [True, False])
@pytest.mark.parametrize("origin", ["branch", "template"])
def test_keepers_wal_restores_a_timeline_without_cached_layers(new_cluster, origin, has_local_state):
    cluster = new_cluster
    cluster.start(node_options={"controller.balance": "false", "controller.dead_timeout": "1h"})
    cluster.run("tenant", "flush", "main")
    with lose_uploads(cluster):
        cluster.run("tenant", *(["branch", "main"] if origin == "branch" else ["create"]), "trial")
        cluster.query("SELECT", name="trial")
        owner_id, follower_id = cluster.get_tenant("trial")["pageservers"]
        # The keepers retain WAL for a page server that is down.
        cluster.kill_node(follower_id, wipe=True)
        create_items(cluster, "trial", 2_000)
        expected = get_digest(cluster, "trial")
        cluster.run("tenant", "flush", "trial")
        if has_local_state:
            cluster.stop_node(owner_id)
            for path in list_cached_layers(cluster, owner_id):
                path.unlink()
        else:
            cluster.kill_node(owner_id, wipe=True)
    cluster.start_node(owner_id)

    repair_tenant(cluster, "trial")

    cluster.start_node(follower_id)
    check_stored_digest(cluster, "trial", expected)


@pytest.mark.parametrize("has_member_object", [False, True])
def test_source_deletes_no_layer_until_its_branch_is_repaired(new_cluster, has_member_object):
    cluster = new_cluster
    lsn, expected = start_with_source(cluster, node_options=SMALL_LAYER_OPTIONS)
    cluster.run("tenant", "branch", SOURCE, "trial", "--at", lsn, "--no-start")
    cluster.run("tenant", "branch", "main", "unrelated", "--no-start")
    timeline, prefix = get_timeline(cluster, "trial"), f"{get_timeline(cluster, SOURCE)}/shard-0-1/layer-"
    omitted_paths = list_objects(cluster, f"{timeline}/shard-0-1/manifest" if has_member_object else timeline)
    unrelated_paths = list_objects(cluster, get_timeline(cluster, "unrelated"))
    with lose_uploads(cluster, [*omitted_paths.values(), *unrelated_paths.values()]):
        pass
    layer_keys = set(list_objects(cluster, prefix))

    for _ in range(5):
        update_items(cluster, SOURCE)
    wait_for_log_line(cluster, "pageserver-1", 'of tenant "trial", which may need the layers', timeout=30)

    assert layer_keys <= set(list_objects(cluster, prefix))
    layer_keys = set(list_objects(cluster, prefix))
    repair_tenant(cluster, "trial")
    wait_until(lambda: not layer_keys <= set(list_objects(cluster, prefix)), "the postponed deletion")
    check_stored_digest(cluster, "trial", expected)


@pytest.mark.parametrize("origin", ["branch", "template"])
def test_layers_of_a_missing_manifest_stay(new_cluster, origin):
    cluster = new_cluster
    cluster.start("--pageservers", "1", node_options=SMALL_LAYER_OPTIONS)
    cluster.run("tenant", *(["branch", "main"] if origin == "branch" else ["create"]), "trial")
    create_items(cluster, "trial", 2_000)
    cluster.run("tenant", "flush", "trial")
    shard_prefix = f"{get_timeline(cluster, 'trial')}/shard-0-1/"
    cluster.kill_node("pageserver-1", wipe=True)
    with lose_uploads(cluster, list_objects(cluster, f"{shard_prefix}manifest").values()):
        former_keys = set(list_objects(cluster, f"{shard_prefix}layer-"))

    # Each start acquires the new manifest in another generation.
    for _ in range(2):
        cluster.start_node("pageserver-1")
        repair_tenant(cluster, "trial")
        update_items(cluster, "trial")
        cluster.stop_node("pageserver-1")
    cluster.start_node("pageserver-1")
    update_items(cluster, "trial")
    new_keys = set(list_objects(cluster, f"{shard_prefix}layer-")) - former_keys
    cluster.run("tenant", "set", "trial", "--retention", "1s")

    def has_deleted_layer():
        update_items(cluster, "trial")
        return not new_keys <= set(list_objects(cluster, shard_prefix))

    wait_until(has_deleted_layer, "the deletion of a replaced layer")
    assert former_keys <= set(list_objects(cluster, shard_prefix))


def test_repair_of_a_missing_manifest_keeps_the_history(new_cluster):
    cluster = new_cluster
    lsn, expected = start_with_source(
        cluster, node_options={**SMALL_LAYER_OPTIONS, "pageserver.manifest_history_layers": 4}
    )
    shard_prefix = f"{get_timeline(cluster, SOURCE)}/shard-0-1/"

    def has_two_history_objects():
        update_items(cluster, SOURCE)
        cluster.query("VACUUM item", name=SOURCE)
        cluster.query("CHECKPOINT", name=SOURCE, admin=True)
        cluster.run("tenant", "flush", SOURCE)
        return len(list_objects(cluster, f"{shard_prefix}history-")) >= 2

    wait_until(has_two_history_objects, "two history objects", timeout=120)
    with lose_uploads(cluster, list_objects(cluster, f"{shard_prefix}manifest").values()):
        pass

    repair_tenant(cluster, SOURCE)

    cluster.run("tenant", "branch", SOURCE, "past", "--at", lsn)
    assert get_digest(cluster, "past") == expected


def test_purge_of_a_branch_keeps_the_layers_of_its_sources_missing_manifest(new_cluster):
    cluster = new_cluster
    start_with_source(cluster)
    cluster.run("tenant", "branch", SOURCE, "trial", "--no-start")
    shard_prefix, branch_timeline = f"{get_timeline(cluster, SOURCE)}/shard-0-1/", get_timeline(cluster, "trial")
    cluster.kill_node("pageserver-1", wipe=True)
    with lose_uploads(cluster, list_objects(cluster, f"{shard_prefix}manifest").values()):
        former_keys = set(list_objects(cluster, f"{shard_prefix}layer-"))
    cluster.start_node("pageserver-1")
    repair_tenant(cluster, SOURCE)

    cluster.run("tenant", "delete", "trial", "--purge")

    wait_until(lambda: not list_objects(cluster, f"{branch_timeline}/shard-"), "the end of the branch's purge")
    assert former_keys <= set(list_objects(cluster, shard_prefix))
    cluster.run("tenant", "delete", SOURCE, "--purge")
    wait_until(lambda: not list_objects(cluster, shard_prefix), "the end of the source's purge")


def test_flush_fails_for_a_branch_that_cannot_be_created_again(new_cluster):
    cluster = new_cluster
    cluster.start("--pageservers", "1")
    with lose_uploads(cluster):
        cluster.create_tenant(SOURCE)
        timeline = get_timeline(cluster, SOURCE)
        cluster.run("tenant", "branch", SOURCE, "trial")
        cluster.run("tenant", "delete", SOURCE, "--purge")
        wait_until(lambda: not list_objects(cluster, f"{timeline}/wal/"), "the end of the purge")
        cluster.kill_node("pageserver-1", wipe=True)
    cluster.start_node("pageserver-1")

    result = cluster.run("tenant", "flush", "trial", check=False, timeout=90)

    assert result.returncode == 1 and "cannot be created again" in result.stderr


def test_flush_advises_no_branch_at_the_start_of_a_timeline(new_cluster):
    cluster = new_cluster
    lsn, _ = start_with_source(cluster, node_options=TRIMMING_OPTIONS)
    cluster.query("CREATE TABLE staging AS SELECT repeat('x', 500) FROM generate_series(1, 60000)", name=SOURCE)
    cluster.run("tenant", "flush", SOURCE)
    timeline = get_timeline(cluster, SOURCE)
    wait_until_trimmed(cluster, SOURCE, lsn)
    cluster.kill_node("pageserver-1", wipe=True)
    omitted_objects = list_objects(cluster, f"{timeline}/shard-0-1/manifest") | list_objects(
        cluster, f"{timeline}/wal/"
    )
    with lose_uploads(cluster, omitted_objects.values()):
        pass
    cluster.start_node("pageserver-1")

    result = cluster.run("tenant", "flush", SOURCE, check=False, timeout=90)

    assert result.returncode == 1 and "the shard's manifest" in result.stderr
    assert "branch the tenant" not in result.stderr
