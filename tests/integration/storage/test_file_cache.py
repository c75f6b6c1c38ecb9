"""The file cache serves pages that left shared buffers, in their current version."""

import contextlib
import random
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.computes import crash_primary
from support.disks import mount_small_disks
from support.storage import get_storage_statistics, get_value
from support.waiting import wait_until


@pytest.fixture
def connect(shared_cluster):
    with contextlib.ExitStack() as stack:
        yield lambda name, row_count: stack.enter_context(connect_to_new_tenant(shared_cluster, name, row_count))


def connect_to_new_tenant(cluster, name, row_count, *flags):
    """Returns a connection to a tenant whose table has one row per page and exceeds shared buffers."""
    cluster.create_tenant(name, *flags, settings={"shared_buffers": "6MB", "autovacuum": "off"})
    connection = cluster.connect(name, admin=True, prepare_threshold=None)
    connection.execute("CREATE TABLE item (id int PRIMARY KEY, version int, payload text) WITH (fillfactor = 20)")
    connection.execute(f"INSERT INTO item SELECT id, 0, repeat('x', 1000) FROM generate_series(0, {row_count - 1}) id")
    return connection


def sum_random_versions(connection, row_count):
    """Reads each row once, and returns the sum of the versions and the number of file cache hits."""
    hit_count = get_storage_statistics(connection)["file_cache_hits"]
    row_version = f"SELECT version FROM item WHERE id = step * 997 % {row_count}"
    version_sum = get_value(connection, f"SELECT sum(({row_version})) FROM generate_series(1, {row_count}) step")
    return version_sum, get_storage_statistics(connection)["file_cache_hits"] - hit_count


def get_file_cache_bytes(connection):
    return get_value(
        connection,
        "SELECT coalesce(sum((pg_stat_file(name)).size), 0) FROM pg_ls_dir('.') name WHERE name LIKE 'baton.cache.%'",
    )


def test_file_cache_admits_pages_after_random_reads_and_follows_updates(connect):
    connection = connect("thrashing", 6000)
    connection.execute("SELECT count(*) FROM item")
    assert get_file_cache_bytes(connection) < 600 * 8192

    for _ in range(2):
        sum_random_versions(connection, 6000)
    assert sum_random_versions(connection, 6000)[1] > 4800

    connection.execute("UPDATE item SET version = 1")
    version_sum, hit_count = sum_random_versions(connection, 6000)
    assert version_sum == 6000 and hit_count > 4800
    worker_count = "SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'baton file cache'"
    wait_until(lambda: get_value(connection, worker_count) == 1, "the file cache's worker")


def test_file_cache_keeps_pages_across_checkpoints_and_forgets_truncated_ones(connect):
    connection = connect("checkpointing", 3000)
    for _ in range(2):
        sum_random_versions(connection, 3000)

    connection.execute("SET enable_seqscan = off")
    for first_id in range(0, 3000, 200):
        connection.execute(f"UPDATE item SET version = 1 WHERE id BETWEEN {first_id} AND {first_id + 199}; CHECKPOINT")
    version_sum, hit_count = sum_random_versions(connection, 3000)
    assert version_sum == 3000 and hit_count > 2100

    connection.execute("DELETE FROM item")
    connection.execute("VACUUM item")
    assert get_value(connection, "SELECT pg_relation_size('item')") == 0
    connection.execute("INSERT INTO item SELECT id, 2, repeat('y', 1000) FROM generate_series(0, 2999) id")
    assert sum_random_versions(connection, 3000)[0] == 6000


def test_file_cache_gives_disk_space_back(cluster, tmp_path):
    with mount_small_disks(cluster, {"agent-1": 512, "agent-2": 512}, tmp_path) as mount_points:
        with connect_to_new_tenant(cluster, "shrinking", 6000) as connection:
            for _ in range(2):
                sum_random_versions(connection, 6000)
            assert get_file_cache_bytes(connection) > 40 * 2**20
            mount_point = mount_points[cluster.wait_for_primary("shrinking")["primary"]["agent"]]

            # The reserve is 102 MiB, and the agent gives its computes up below 16 MiB.
            filler_path = mount_point / "filler"
            filler_path.write_bytes(bytes(shutil.disk_usage(mount_point).free - 35 * 2**20))
            wait_until(lambda: get_file_cache_bytes(connection) < 20 * 2**20, "the file cache to shrink")
            connection.execute("UPDATE item SET version = 1")
            assert sum_random_versions(connection, 6000)[0] == 6000

            filler_path.unlink()
            wait_until(lambda: sum_random_versions(connection, 6000)[1] > 4800, "the file cache to grow again")
            assert sum_random_versions(connection, 6000)[0] == 6000


def test_file_caches_share_a_disk_equally(new_cluster, tmp_path):
    new_cluster.start("--agents", 1, node_options={"agent.spare_wal_rate": "0"})
    with mount_small_disks(new_cluster, {"agent-1": 512}, tmp_path) as mount_points, contextlib.ExitStack() as stack:
        early, late = (stack.enter_context(connect_to_new_tenant(new_cluster, name, 16000)) for name in ("a", "b"))
        # This leaves 150 MiB above the reserve, for two tables of 125 MiB.
        filler_bytes = shutil.disk_usage(mount_points["agent-1"]).free - (512 // 5 + 150) * 2**20
        (mount_points["agent-1"] / "filler").write_bytes(bytes(filler_bytes))
        sum_random_versions(early, 16000)
        assert get_file_cache_bytes(early) > 90 * 2**20

        def are_sizes_equal():
            assert sum_random_versions(late, 16000)[0] == sum_random_versions(early, 16000)[0] == 0
            return all(48 * 2**20 < get_file_cache_bytes(connection) < 72 * 2**20 for connection in (early, late))

        wait_until(are_sizes_equal, "equal shares")


def test_successor_fills_its_file_cache_after_few_misses(shared_cluster):
    connect_to_new_tenant(shared_cluster, "filling", 12000).close()
    crash_primary(shared_cluster, "filling")
    with shared_cluster.connect("filling", admin=True) as connection:
        for row_id in random.Random(1).sample(range(12000), 3000):
            connection.execute("SELECT version FROM item WHERE id = %s", [row_id])
        wait_until(lambda: get_storage_statistics(connection)["pages_filled"] > 7000, "the fill")

        assert sum_random_versions(connection, 12000)[1] > 9000


def test_fill_never_stores_an_outdated_page(shared_cluster):
    """Each client owns some rows and knows their versions. Each round's truncation empties the caches of the table."""
    row_count, client_count = 6000, 3

    def update_and_read(client_index, seed):
        generator = random.Random(seed + client_index)
        versions = dict.fromkeys(range(client_index, row_count, client_count), seed)
        with shared_cluster.connect("racing") as primary, shared_cluster.connect("racing", replica=True) as replica:
            deadline = time.monotonic() + 2
            while time.monotonic() < deadline:
                row_ids = generator.sample(list(versions), 100)
                update = "UPDATE item SET version = version + 1 WHERE id = ANY (%s) RETURNING id, version"
                versions |= {row_id: versions[row_id] + 1 for row_id in row_ids}
                assert dict(primary.execute(update, [row_ids])) == {row_id: versions[row_id] for row_id in row_ids}
                replica.execute("SELECT sum(version) FROM item WHERE id = ANY (%s)", [row_ids])
            replica.execute("SELECT baton.wait_for_lsn(%s)", [get_value(primary, "SELECT baton.get_session_lsn()")])
            for connection in (primary, replica):
                rows = connection.execute(f"SELECT id, version FROM item WHERE id % {client_count} = {client_index}")
                assert dict(rows) == versions

    with connect_to_new_tenant(shared_cluster, "racing", row_count, "--replicas=1") as connection:
        connection.execute("GRANT ALL ON item TO PUBLIC; ALTER DATABASE racing SET enable_bitmapscan = off")
        for seed in range(100, 500, 100):
            connection.execute("INSERT INTO item SELECT generate_series(-1000, -1), 0, repeat('x', 1000)")
            connection.execute(f"DELETE FROM item WHERE id < 0; UPDATE item SET version = {seed}")

            def is_truncated():
                connection.execute("VACUUM item")
                return get_value(connection, "SELECT pg_relation_size('item') / 8192") == row_count

            wait_until(is_truncated, "the truncation")
            with ThreadPoolExecutor(client_count) as executor:
                list(executor.map(update_and_read, range(client_count), [seed] * client_count))

    for is_replica in (False, True):
        with shared_cluster.connect("racing", admin=True, replica=is_replica) as connection:
            assert get_storage_statistics(connection)["pages_filled"] > 100
