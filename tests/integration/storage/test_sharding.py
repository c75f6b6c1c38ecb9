"""Tenants whose pages are striped over several shards."""

import re
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from support.load import WriteLoad
from support.page_store import (
    MIB,
    SMALL_CACHE_SETTINGS,
    create_items,
    get_digest,
    get_disk_bytes,
    get_timeline,
    list_cached_layers,
    list_objects,
    update_items,
)
from support.storage import run_amcheck, wipe_compute_and_pageservers
from support.waiting import wait_until

TENANT = "wide"


@pytest.fixture
def cluster(new_cluster):
    new_cluster.start(node_options={"pageserver.memtable_size": "4MB"})
    new_cluster.create_tenant(TENANT, "--shards", "4", settings=SMALL_CACHE_SETTINGS)
    return new_cluster


def test_pages_are_striped_and_survive_a_wipe_and_a_branch(cluster):
    create_items(cluster, TENANT, 60_000)
    update_items(cluster, TENANT, "id % 50 = 0")
    expected = get_digest(cluster, TENANT)
    cluster.run("tenant", "flush", TENANT)

    for index in range(4):
        layers = list_objects(cluster, f"{get_timeline(cluster, TENANT)}/shard-{index}-4/layer-")
        assert get_disk_bytes(layers.values()) > 10 * MIB
    wipe_compute_and_pageservers(cluster, TENANT)
    assert get_digest(cluster, TENANT) == expected
    update_items(cluster, TENANT, "id % 500 = 0")
    cluster.run("tenant", "branch", TENANT, "copy")
    assert get_digest(cluster, "copy") == get_digest(cluster, TENANT)
    run_amcheck(cluster.get_url("copy", admin=True))


def test_swap_restores_a_thousand_indexed_unlogged_tables(cluster):
    with cluster.connect(TENANT) as connection:
        for index in range(1000):
            connection.execute(f"CREATE UNLOGGED TABLE scratch{index} (id int PRIMARY KEY, note text)")
        connection.execute("INSERT INTO scratch999 VALUES (1)")
    cluster.run("tenant", "flush", TENANT)

    wipe_compute_and_pageservers(cluster, TENANT)

    cluster.query("INSERT INTO scratch999 VALUES (1), (2)", name=TENANT)
    assert cluster.query("SELECT id FROM scratch999 ORDER BY id", name=TENANT) == [(1,), (2,)]


def test_split_releases_a_waiting_flush(cluster):
    create_items(cluster, TENANT, 20_000)
    expected = get_digest(cluster, TENANT)
    cluster.run("blob", "fault", "--latency-ms", "200")

    def flush_repeatedly():
        while not split.done():
            cluster.query("UPDATE item SET version = version WHERE id % 1000 = 0", name=TENANT)
            cluster.run("tenant", "flush", TENANT, timeout=40)

    with ThreadPoolExecutor() as executor:
        split = executor.submit(cluster.run, "tenant", "split", TENANT)
        flush_repeatedly()
        split.result()

    cluster.run("blob", "fault", "--clear")
    assert list_objects(cluster, f"{get_timeline(cluster, TENANT)}/shard-7-8/manifest")
    wipe_compute_and_pageservers(cluster, TENANT)
    assert get_digest(cluster, TENANT) == expected


def test_reads_are_correct_during_a_split_and_after_the_old_shards_are_deleted(cluster):
    create_items(cluster, TENANT, 20_000)
    expected = get_digest(cluster, TENANT)
    timeline, term = get_timeline(cluster, TENANT), cluster.get_tenant(TENANT)["term"]

    def split_and_wait_for_retirement():
        cluster.run("tenant", "split", TENANT)
        wait_until(lambda: not list_objects(cluster, f"{timeline}/shard-0-4/manifest"), "retirement", 120, interval=1)

    with WriteLoad(cluster.get_url(TENANT), client_count=1, pause=0.02) as load, ThreadPoolExecutor() as executor:
        split = executor.submit(split_and_wait_for_retirement)
        while not wait([split], timeout=0.2).done:
            assert get_digest(cluster, TENANT) == expected
        split.result()

    assert not load.errors and cluster.get_tenant(TENANT)["term"] == term
    assert get_digest(cluster, TENANT) == expected
    wipe_compute_and_pageservers(cluster, TENANT)
    assert get_digest(cluster, TENANT) == expected
    load.check_durability()


def test_growing_tenant_splits_by_itself_and_its_expired_wal_is_deleted(new_cluster):
    cluster = new_cluster
    cluster.start(
        node_options={
            "controller.max_shard_size": "64MB",
            "controller.load_window": "3s",
            "pageserver.deletion_delay": "1s",
            "pageserver.seal_interval": "100ms",
        }
    )
    cluster.create_tenant(TENANT, "--retention=3s", settings=SMALL_CACHE_SETTINGS)
    timeline = get_timeline(cluster, TENANT)

    with WriteLoad(cluster.get_url(TENANT), client_count=1, pause=0.02) as load:
        create_items(cluster, TENANT, 75_000)
        wait_until(lambda: list_objects(cluster, f"{timeline}/shard-1-2/layer-"), "the split")
    # The replaced shard retains this WAL until it is retired, after the last expiry of the new shards.
    write_wal = "SELECT pg_logical_emit_message(true, '', payload) FROM item"
    cluster.query(f"SELECT count(*) FROM ({write_wal} OFFSET 0)", name=TENANT, admin=True)
    expected = get_digest(cluster, TENANT)

    wait_until(lambda: not list_objects(cluster, f"{timeline}/shard-0-1/manifest"), "retirement", 120, interval=1)
    wait_until(lambda: get_disk_bytes(list_objects(cluster, f"{timeline}/wal/").values()) < 33 * MIB, "the deletion")
    assert not load.errors and not list_objects(cluster, f"{timeline}/shard-0-4/")
    wipe_compute_and_pageservers(cluster, TENANT)
    assert get_digest(cluster, TENANT) == expected
    load.check_durability()


def test_drain_ends_only_when_the_replacement_has_the_layers(new_cluster):
    cluster = new_cluster
    cluster.start("--pageservers", 3, node_options={"controller.balance": "false"})
    cluster.create_tenant(TENANT)
    create_items(cluster, TENANT, 20_000)
    cluster.run("tenant", "flush", TENANT)
    old_ids = cluster.get_tenant(TENANT)["pageservers"]
    [new_id] = {node["id"] for node in cluster.list_nodes("pageserver")} - set(old_ids)
    cluster.run("blob", "fault", "--latency-ms", "700")

    with ThreadPoolExecutor() as executor:
        drain = executor.submit(cluster.run, "node", "drain", old_ids[1])
        wait_until(lambda: new_id in cluster.get_tenant(TENANT)["pageservers"], "the move")
        assert get_disk_bytes(list_cached_layers(cluster, new_id)) > 20 * MIB
        cluster.run("blob", "fault", "--clear")
        drain.result()


def test_shards_of_one_tenant_move_to_added_page_servers_concurrently(new_cluster):
    cluster = new_cluster
    cluster.start(node_options={"controller.balance_delay": "3s"})
    cluster.create_tenant(TENANT, "--shards", "8", settings=SMALL_CACHE_SETTINGS)
    create_items(cluster, TENANT, 5_000)
    expected = get_digest(cluster, TENANT)
    cluster.run("tenant", "flush", TENANT)
    # A move then takes long enough for all that start together to be seen before the first ends.
    cluster.run("blob", "fault", "--latency-ms", "300")
    cluster.start("--pageservers=6")

    def list_log_times(node_ids, pattern):
        lines = "".join(map(cluster.read_log, node_ids)).splitlines()
        return sorted(line.split()[0] for line in lines if re.search(pattern, line))

    def has_concurrent_moves():
        """The first round can find that only one of the servers has been up for balance_delay."""
        move_times = list_log_times(["controller-1"], r"shard \d of tenant wide change")
        attachment_times = list_log_times(added_ids, f"attached {get_timeline(cluster, TENANT)}")
        return any(
            sum(time < move_time for time in attachment_times) - finished_count >= 3
            for finished_count, move_time in enumerate(move_times)
        )

    added_ids = [f"pageserver-{number}" for number in range(3, 7)]
    wait_until(has_concurrent_moves, "three unfinished moves at once")

    cluster.run("blob", "fault", "--clear")
    wait_until(lambda: len(cluster.get_tenant(TENANT)["pageservers"]) == 6, "shards on every page server")
    assert get_digest(cluster, TENANT) == expected
