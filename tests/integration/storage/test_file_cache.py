"""The file cache serves pages that left shared buffers, in their current version."""

import contextlib
import ctypes
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.disks import mount_small_disks
from support.storage import get_storage_statistics, get_value
from support.waiting import wait_until

CACHESTAT_SYSTEM_CALL = 451


@pytest.fixture
def connect(shared_cluster):
    with contextlib.ExitStack() as stack:
        yield lambda name, row_count: stack.enter_context(connect_to_new_tenant(shared_cluster, name, row_count))


def connect_to_new_tenant(cluster, name, row_count):
    """Returns a connection to a tenant whose table has one row per page and exceeds shared buffers."""
    cluster.create_tenant(name, settings={"shared_buffers": "6MB", "autovacuum": "off"})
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


def list_cache_files(connection):
    process_id = get_value(connection, "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'")
    return list(Path(f"/proc/{process_id}/cwd").glob("baton.cache.*"))


def get_page_cache_bytes(connection):
    """Returns the bytes of the file cache that the kernel has cached, and those of them that are dirty."""
    cached_count = dirty_count = 0
    for path in list_cache_files(connection):
        whole_range, counts = (ctypes.c_uint64 * 2)(), (ctypes.c_uint64 * 5)()
        with path.open("r+b") as file:
            if ctypes.CDLL(None).syscall(CACHESTAT_SYSTEM_CALL, file.fileno(), whole_range, counts, 0) != 0:
                pytest.skip("cachestat needs Linux 6.5")
        cached_count, dirty_count = cached_count + counts[0], dirty_count + counts[1]
    return cached_count * os.sysconf("SC_PAGESIZE"), dirty_count * os.sysconf("SC_PAGESIZE")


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


def test_rewritten_pages_are_written_back_and_scans_prefetch_them(connect):
    connection = connect("rewriting", 6000)
    for _ in range(3):
        sum_random_versions(connection, 6000)
    wait_until(lambda: get_page_cache_bytes(connection)[1] < 4 * 2**20, "the writeback of new pages", 15)
    connection.execute("UPDATE item SET version = 1")
    assert sum_random_versions(connection, 6000)[0] == 6000
    wait_until(lambda: get_page_cache_bytes(connection)[1] < 2**20, "the writeback of rewritten pages", 15)

    for path in list_cache_files(connection):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    assert get_value(connection, "SELECT sum(version) FROM (SELECT version FROM item LIMIT 300)") == 300
    assert get_page_cache_bytes(connection)[0] > 550 * 8192


def test_file_cache_read_reports_a_wait_event(shared_cluster, connect):
    connection = connect("waiting", 3000)
    wait_until(lambda: sum_random_versions(connection, 3000)[1] > 2900, "every page to be cached")
    wait_count = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'DataFileRead' AND query LIKE 'SELECT sum%'"
    with shared_cluster.connect("waiting", admin=True) as observer, ThreadPoolExecutor(1) as executor:

        def has_wait_without_remote_read():
            remote_read_count = get_storage_statistics(observer)["pages_read"]
            future, has_wait = executor.submit(sum_random_versions, connection, 3000), False
            while not future.done():
                has_wait |= get_value(observer, wait_count) > 0
            assert future.result()[0] == 0
            return has_wait and get_storage_statistics(observer)["pages_read"] == remote_read_count

        wait_until(has_wait_without_remote_read, "a wait for the file cache", 15)


def test_file_cache_gives_disk_space_back(cluster, tmp_path):
    with mount_small_disks(cluster, {"agent-1": 512, "agent-2": 512}, tmp_path) as mount_points:
        with connect_to_new_tenant(cluster, "shrinking", 6000) as connection:
            for _ in range(2):
                sum_random_versions(connection, 6000)
            assert get_file_cache_bytes(connection) > 40 * 2**20
            mount_point = mount_points[cluster.wait_for_primary("shrinking")["primary"]["agent"]]

            # Half of the reserve is 51 MiB, and the agent gives its computes up below 16 MiB.
            filler_path = mount_point / "filler"
            filler_path.write_bytes(bytes(shutil.disk_usage(mount_point).free - 35 * 2**20))
            wait_until(lambda: get_file_cache_bytes(connection) < 20 * 2**20, "the file cache to shrink")
            connection.execute("UPDATE item SET version = 1")
            assert sum_random_versions(connection, 6000)[0] == 6000

            filler_path.unlink()
            wait_until(lambda: sum_random_versions(connection, 6000)[1] > 4800, "the file cache to grow again")
            assert sum_random_versions(connection, 6000)[0] == 6000
