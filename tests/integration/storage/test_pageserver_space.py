"""Page servers' disk, memory and object storage stay bounded, and damage never becomes a wrong page."""

import contextlib

import psutil
import psycopg
import pytest

from support.disks import fill_disk, mount_small_disks
from support.page_store import (
    MIB,
    SMALL_CACHE_SETTINGS,
    SMALL_LAYER_OPTIONS,
    compute_digest,
    create_items,
    damage_file,
    get_digest,
    get_disk_bytes,
    get_timeline,
    list_cached_layers,
    list_local_timelines,
    list_objects,
    update_items,
    wait_for_log_line,
)
from support.processes import freeze_tree, resume_processes
from support.storage import wipe_compute_and_pageservers
from support.waiting import wait_until

TENANT = "shop"
PAGESERVERS = ("pageserver-1", "pageserver-2")


def start_with_items(cluster, row_count, *tenant_arguments, node_options=None):
    cluster.start(node_options={**SMALL_LAYER_OPTIONS, **(node_options or {})})
    cluster.create_tenant(TENANT, *tenant_arguments, settings=SMALL_CACHE_SETTINGS)
    create_items(cluster, TENANT, row_count)
    return get_timeline(cluster, TENANT)


def rewrite_items(cluster):
    """Replaces every row without growing the table for good."""
    for remainder in range(4):
        update_items(cluster, TENANT, f"id % 4 = {remainder}")
        cluster.query("VACUUM item", name=TENANT)
    cluster.query("CHECKPOINT", name=TENANT, admin=True)


def count_cached_rows(cluster, node_id, rows):
    """Each of `rows` has a part of a payload."""
    content = b""
    for path in list_cached_layers(cluster, node_id):
        with contextlib.suppress(FileNotFoundError):
            content += path.read_bytes()
    return sum(payload in content for (payload,) in rows)


def test_data_ten_times_the_disk_cache(new_cluster):
    cluster = new_cluster
    start_with_items(cluster, 80_000, node_options={"pageserver.cache_size": "8MB", "pageserver.page_cache_size": "0"})
    with cluster.connect(TENANT) as connection:
        connection.execute("CREATE TABLE item_hash AS SELECT id, md5(payload) AS hash FROM item")
    update_items(cluster, TENANT, "id % 20 = 0")
    cluster.run("tenant", "flush", TENANT)

    rows = cluster.query(
        "SELECT version, hash = md5(payload), count(*) FROM item JOIN item_hash USING (id) GROUP BY 1, 2 ORDER BY 1",
        name=TENANT,
    )

    assert rows == [(0, True, 76_000), (1, False, 4_000)]
    for node_id in PAGESERVERS:
        wait_until(lambda: get_disk_bytes(list_cached_layers(cluster, node_id)) <= 8 * MIB, f"evictions on {node_id}")


def test_empty_follower_caches_the_hot_pages_of_data_that_exceeds_its_cache(new_cluster):
    cluster = new_cluster
    options = {"pageserver.cache_size": "32MB", "pageserver.page_cache_size": "0", "pageserver.seal_interval": "2s"}
    start_with_items(cluster, 80_000, node_options=options)
    cluster.query("VACUUM ANALYZE item", name=TENANT)
    cluster.run("tenant", "flush", TENANT)
    follower_id = cluster.get_tenant(TENANT)["pageservers"][1]
    # A compute prefers the follower once the owner has been slow, and only the owner's heat map survives.
    cluster.kill_node(follower_id, wipe=True)
    for _ in range(5):
        # These rows exceed shared_buffers, and are in the layers that a follower would download last.
        hot_rows = cluster.query(
            "SELECT substr(payload, 100, 16) FROM item WHERE id BETWEEN 9000 AND 15000", name=TENANT
        )
    cluster.start_node(follower_id)
    cluster.wait_until_up(follower_id)

    wait_until(lambda: count_cached_rows(cluster, follower_id, hot_rows[::60]) >= 90, "the hot rows", interval=1)


def test_warming_continues_once_a_deleted_tenant_has_freed_the_cache(new_cluster):
    cluster = new_cluster
    options = {"pageserver.cache_size": "48MB", "pageserver.idle_timeout": "1h", "pageserver.seal_interval": "4s"}
    start_with_items(cluster, 15_000, node_options=options)
    rows = cluster.query("SELECT substr(payload, 100, 16) FROM item WHERE id % 150 = 0", name=TENANT)
    cluster.query("VACUUM ANALYZE item", name=TENANT)
    cluster.run("tenant", "flush", TENANT)
    # A full cache evicts the shards that its node follows first.
    follower_id = cluster.get_tenant(TENANT)["pageservers"][1]
    create_items(cluster, "main", 60_000)

    def evict_rows():
        update_items(cluster, "main", "id % 4 = 0")
        return count_cached_rows(cluster, follower_id, rows) < 90

    wait_until(evict_rows, "an eviction")
    cluster.run("tenant", "delete", "main", "--purge")

    wait_until(lambda: count_cached_rows(cluster, follower_id, rows) >= 90, "the evicted rows", 40, interval=1)


def test_disk_that_fills_during_downloads_is_relieved_by_evictions(new_cluster, tmp_path):
    cluster = new_cluster
    start_with_items(cluster, 100, node_options={"pageserver.cache_size": "1GB", "pageserver.page_cache_size": "0"})
    with mount_small_disks(cluster, dict.fromkeys(PAGESERVERS, 48), tmp_path) as mount_points:
        cluster.query("DROP TABLE item", name=TENANT)
        create_items(cluster, TENANT, 80_000)
        expected = get_digest(cluster, TENANT)
        for mount_point in mount_points.values():
            fill_disk(mount_point)

        assert get_digest(cluster, TENANT) == expected
        update_items(cluster, TENANT, "id % 20 = 0")
        cluster.run("tenant", "flush", TENANT, timeout=60)


def test_timers_seal_the_memtables_of_tenants_that_stop_writing(new_cluster):
    cluster = new_cluster
    cluster.start(node_options={"pageserver.seal_interval": "50ms"})
    names = [f"quiet{index}" for index in range(8)]
    for name in names:
        cluster.create_tenant(name, settings=SMALL_CACHE_SETTINGS)
        create_items(cluster, name, 100)

    for name in names:
        prefix = f"{get_timeline(cluster, name)}/shard-0-1/layer-"
        wait_until(lambda: get_disk_bytes(list_objects(cluster, prefix).values()) > 100_000, f"the rows of {name}")


def test_space_levels_off_with_short_retention(new_cluster):
    cluster = new_cluster
    timeline = start_with_items(cluster, 4_000, "--retention", "1s")
    for _ in range(22):
        rewrite_items(cluster)
    cluster.run("tenant", "flush", TENANT)
    expected = get_digest(cluster, TENANT)
    # About 100 MB were written. The tenant, with its catalogs, has about 40 MB.
    limits = {f"{timeline}/shard-": 64 * MIB, f"{timeline}/wal/": 48 * MIB}

    for prefix, limit_bytes in limits.items():
        wait_until(lambda: get_disk_bytes(list_objects(cluster, prefix).values()) < limit_bytes, f"less in {prefix}")
    wait_until(lambda: len(list_objects(cluster, f"{timeline}/shard-")) < 32, "few layer objects")
    for node_id in PAGESERVERS:
        wait_until(lambda: get_disk_bytes(list_cached_layers(cluster, node_id)) < 72 * MIB, f"less on {node_id}")
    # An empty keeper must not need the deleted WAL.
    cluster.kill_node("keeper-1", wipe=True)
    cluster.start_node("keeper-1")
    cluster.wait_until_up("keeper-1")
    cluster.kill_node("keeper-2")
    wipe_compute_and_pageservers(cluster, TENANT)
    assert get_digest(cluster, TENANT) == expected


def test_lagging_replica_holds_back_expiry_across_a_pageserver_restart(new_cluster):
    cluster = new_cluster
    # By default, the agent replaces a replica that is paused for a minute.
    timeline = start_with_items(cluster, 8_000, "--retention=1s", "--replicas=1", "--set=baton.max_replay_lag=1h")
    with cluster.connect(TENANT, replica=True, admin=True) as replica:
        expected = compute_digest(replica)
        replica.execute("SELECT pg_wal_replay_pause()")
        for round_index in range(10):
            rewrite_items(cluster)
            if round_index == 6:
                for node_id in PAGESERVERS:
                    cluster.kill_node(node_id, wipe=True)
                    cluster.start_node(node_id)
        cluster.run("tenant", "flush", TENANT)

        assert compute_digest(replica) == expected
        oldest_wal_key = min(list_objects(cluster, f"{timeline}/wal/"))
        replica.execute("SELECT pg_wal_replay_resume()")

    assert get_digest(cluster, TENANT, replica=True) == get_digest(cluster, TENANT)
    wait_until(lambda: oldest_wal_key not in list_objects(cluster), "the deletion of WAL that the replica has replayed")


def test_damaged_object_gives_an_error(new_cluster):
    cluster = new_cluster
    timeline = start_with_items(cluster, 4_000)
    cluster.run("tenant", "flush", TENANT)
    expected = get_digest(cluster, TENANT)
    layers = list_objects(cluster, f"{timeline}/shard-0-1/layer-").values()
    layer = max(layers, key=lambda path: path.stat().st_size)
    content = layer.read_bytes()
    middle = len(content) // 2
    layer.write_bytes(content[:middle] + bytes([content[middle] ^ 1]) + content[middle + 1 :])
    wipe_compute_and_pageservers(cluster, TENANT)

    with pytest.raises(psycopg.Error, match="damaged|checksum"):
        get_digest(cluster, TENANT)

    layer.write_bytes(content)
    assert get_digest(cluster, TENANT) == expected


def test_damaged_local_state_is_ignored(new_cluster):
    cluster = new_cluster
    start_with_items(cluster, 4_000)
    expected = get_digest(cluster, TENANT)
    cluster.stop()
    for path in cluster.directory.glob("data/pageserver-*/timelines/*"):
        damage_file(path)

    cluster.start()

    assert get_digest(cluster, TENANT) == expected


def test_deletion_frees_everything_even_on_a_node_that_is_down(new_cluster):
    cluster = new_cluster
    timeline = start_with_items(cluster, 20_000)
    cluster.run("tenant", "flush", TENANT)
    for node_id in PAGESERVERS:
        wait_until(lambda: get_disk_bytes(list_cached_layers(cluster, node_id)) > 20 * MIB, f"{node_id} to be warm")
    cluster.stop_node(cluster.get_tenant(TENANT)["pageservers"][1])
    update_items(cluster, TENANT)

    cluster.run("tenant", "delete", TENANT, "--purge")
    cluster.start()

    wait_until(lambda: not list_objects(cluster, timeline), "the deletion of all objects")
    for node_id in PAGESERVERS:
        wait_until(lambda: timeline not in str(list_local_timelines(cluster, node_id)), f"no state on {node_id}")
        wait_until(lambda: get_disk_bytes(list_cached_layers(cluster, node_id)) < 8 * MIB, f"no layers on {node_id}")


def test_idle_tenant_is_uploaded_detached_and_woken_by_wal(new_cluster):
    cluster = new_cluster
    options = {"pageserver.idle_timeout": "500ms", "pageserver.memtable_size": "32MB"}
    timeline = start_with_items(cluster, 100, "--suspend-after", "1s", node_options=options)
    expected = get_digest(cluster, TENANT)
    owner, follower = cluster.get_tenant(TENANT)["pageservers"]

    for node_id in PAGESERVERS:
        wait_for_log_line(cluster, node_id, f"detached idle {timeline}")
    layer_ids = {key[-16:] for key in list_objects(cluster, f"{timeline}/shard-0-1/layer-")}
    assert layer_ids
    for node_id in PAGESERVERS:
        assert layer_ids <= {path.name for path in list_cached_layers(cluster, node_id)}
        process = psutil.Process(cluster.get_node(node_id)["pid"])
        wait_until(lambda: not layer_ids & {file.path[-16:] for file in process.open_files()}, "closed layer files")

    # The follower receives no request: only its watch on the keepers can wake it.
    attach_count = cluster.read_log(follower).count(f"attached {timeline}")
    frozen_processes = freeze_tree(cluster.get_node(follower)["pid"])
    assert get_digest(cluster, TENANT) == expected
    update_items(cluster, TENANT)
    wait_for_log_line(cluster, owner, f"detached idle {timeline}", count=2)
    resume_processes(frozen_processes)
    wait_for_log_line(cluster, follower, f"attached {timeline}", count=attach_count + 1)


def test_detached_tenant_still_expires_its_history(new_cluster):
    cluster = new_cluster
    options = {"pageserver.idle_timeout": "500ms"}
    timeline = start_with_items(cluster, 60_000, "--suspend-after", "1s", node_options=options)
    cluster.query("DROP TABLE item", name=TENANT)
    cluster.query("CHECKPOINT", name=TENANT, admin=True)
    wait_for_log_line(cluster, cluster.get_tenant(TENANT)["pageservers"][0], f"detached idle {timeline}")
    assert get_disk_bytes(list_objects(cluster, f"{timeline}/shard-").values()) > 60 * MIB

    cluster.run("tenant", "set", TENANT, "--retention", "1s")

    wait_until(lambda: get_disk_bytes(list_objects(cluster, f"{timeline}/shard-").values()) < 10 * MIB, "expiry")
