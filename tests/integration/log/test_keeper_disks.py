"""Keepers with restored, corrupt, full and lagging disks, on a running cluster."""

import shutil
import time
from pathlib import Path

import psutil
import psycopg
import pytest
from psycopg import errors

from support.cluster import BUILD_DIRECTORY, run_program
from support.disks import fill_disk, mount_small_disks
from support.load import WriteLoad
from support.processes import freeze_tree, kill_tree, resume_processes
from support.storage import freeze_pageservers, get_value
from support.waiting import wait_until

KEEPER_IDS = ["keeper-1", "keeper-2", "keeper-3"]
MEGABYTE = 1024 * 1024
INSERT_MEGABYTE = "INSERT INTO filler SELECT repeat('x', 1000) FROM generate_series(1, 1000)"


def get_data_directory(cluster, node_id):
    return Path(cluster.get_node(node_id)["data_dir"])


def list_segments(data_directory):
    return sorted((data_directory / "journal").glob("*.segment"))


def get_journal_bytes(data_directory):
    return len(list_segments(data_directory)) * 16 * MEGABYTE


def write_wal(cluster, megabytes):
    """Writes WAL that changes no page."""
    statement = "SELECT count(pg_logical_emit_message(true, 'p', repeat('x', 10240))) FROM generate_series(1, 100)"
    with cluster.connect(admin=True) as connection:
        for _ in range(megabytes):
            connection.execute(statement)


def try_insert(connection):
    try:
        connection.execute(INSERT_MEGABYTE)
        return True
    except errors.DiskFull:
        return False


def check_rejection_and_resumption(cluster):
    """Fills the keepers during an object storage outage. Only the writes of the filling tenant may fail."""
    cluster.create_tenant("small")
    cluster.query("CREATE TABLE filler (payload text)")
    cluster.query("CREATE TABLE notes (id int)", name="small")
    cluster.run("blob", "fault", "--outage")
    commit_count = 0
    with cluster.connect() as connection:
        while try_insert(connection):
            commit_count += 1
            assert commit_count < 200
    cluster.query("INSERT INTO notes VALUES (1)", name="small")
    cluster.swap()
    with cluster.connect() as connection:
        assert get_value(connection, "SELECT count(*) FROM filler") == commit_count * 1000
        cluster.run("blob", "fault", "--clear")
        wait_until(lambda: try_insert(connection), "an accepted write")
    assert [keeper["state"] for keeper in cluster.list_nodes("keeper")] == ["up"] * 3


def test_restored_keeper_and_lagging_keeper_form_no_quorum(new_disk_cluster, tmp_path):
    cluster = new_disk_cluster  # A disk reuses the inode number of the deleted directory.
    cluster.start()
    data_directory = get_data_directory(cluster, "keeper-1")
    cluster.query("CREATE TABLE notes (id int)")
    cluster.stop_node("keeper-1")
    shutil.copytree(data_directory, tmp_path / "copy")
    cluster.start_node("keeper-1")
    cluster.wait_until_up("keeper-1")
    cluster.stop_node("keeper-3")
    cluster.query("INSERT INTO notes VALUES (1)")

    primary = cluster.wait_for_primary()["primary"]
    cluster.kill_node("keeper-1", wipe=True)
    cluster.kill_node("keeper-2")
    kill_tree(primary["pid"])
    shutil.copytree(tmp_path / "copy", data_directory)
    cluster.start_node("keeper-1")
    cluster.start_node("keeper-3")
    with pytest.raises(psycopg.OperationalError):
        cluster.query("SELECT count(*) FROM notes")
    assert cluster.get_node("keeper-1")["state"] == "recovering"

    cluster.start_node("keeper-2")
    cluster.wait_until_up("keeper-1")
    cluster.kill_node("keeper-2")
    assert cluster.query("SELECT count(*) FROM notes") == [(1,)]


def test_corrupt_journal_is_repaired_under_load(cluster):
    data_directory = get_data_directory(cluster, "keeper-1")
    with WriteLoad(cluster.get_url()) as load:
        cluster.kill_node("keeper-1")
        with list_segments(data_directory)[0].open("r+b") as segment:
            segment.seek(2 * 4096 + 80)
            segment.write(b"damage")
        cluster.start_node("keeper-1")
        cluster.wait_until_up("keeper-1")
        assert "the journal is damaged" in cluster.read_log("keeper-1")
        cluster.kill_node("keeper-2")
        assert load.wait_for_progress() < 10
    load.check_durability()


def test_writes_resume_after_all_keepers_crash_and_one_never_returns(cluster):
    with WriteLoad(cluster.get_url()) as load:
        primary = cluster.wait_for_primary()["primary"]
        for pid in [keeper["pid"] for keeper in cluster.list_nodes("keeper")] + [primary["pid"]]:
            kill_tree(pid)
        cluster.start_node("keeper-2")
        cluster.start_node("keeper-3")
        assert load.wait_for_progress() < 10
    load.check_durability()


def test_far_behind_keeper_rejoins_the_quorum_during_an_object_storage_outage(new_cluster):
    cluster = new_cluster
    cluster.start()
    cluster.run("blob", "fault", "--outage")
    with WriteLoad(cluster.get_url()) as load:
        lagging_processes = freeze_tree(cluster.get_node("keeper-3")["pid"])
        write_wal(cluster, 200)
        resume_processes(lagging_processes)
        cluster.kill_node("keeper-1")
        assert load.wait_for_progress() < 10
        assert "to rejoin the quorum, and copies that WAL afterwards" in cluster.read_log("keeper-3")
        cluster.kill_primary()
        assert load.wait_for_progress() < 10
        cluster.run("blob", "fault", "--clear")
        cluster.wait_until_up("keeper-3")
    load.check_durability()


def test_stopped_page_server_holds_a_capped_amount_of_disk(new_cluster):
    cluster = new_cluster
    cluster.start(node_options={"keeper.reader_retention": "32MB"})
    data_directory = get_data_directory(cluster, "keeper-1")
    write_wal(cluster, 1)
    with freeze_pageservers(cluster, [cluster.get_tenant()["pageservers"][1]]):
        write_wal(cluster, 300)
        wait_until(lambda: get_journal_bytes(data_directory) <= 160 * MEGABYTE, "a trimmed journal")


def test_disk_quota_rejects_only_the_tenant_that_fills_it(new_cluster):
    new_cluster.start(node_options={"keeper.disk_quota": "128MB"})
    check_rejection_and_resumption(new_cluster)
    assert get_journal_bytes(get_data_directory(new_cluster, "keeper-1")) <= 128 * MEGABYTE


@pytest.fixture
def cluster_with_small_disks(cluster, tmp_path):
    """Moves each keeper to a file system of its own, and yields the cluster and the mount points."""
    with mount_small_disks(cluster, dict.fromkeys(KEEPER_IDS, 128), tmp_path) as mount_points:
        yield cluster, mount_points


def test_full_file_system_crashes_nothing_and_loses_nothing(cluster_with_small_disks):
    cluster, mount_points = cluster_with_small_disks
    for mount_point in mount_points.values():
        fill_disk(mount_point)
    check_rejection_and_resumption(cluster)
    cluster.kill_node("keeper-1")
    cluster.start_node("keeper-1")
    cluster.wait_until_up("keeper-1")


def test_keeper_with_3000_logs_restarts_within_3_seconds_and_stays_idle(new_disk_cluster):
    cluster = new_disk_cluster
    cluster.start()
    keeper = cluster.get_node("keeper-1")
    run_program(
        BUILD_DIRECTORY / "bin/keeper_bench",
        f"--address={keeper['address']}",
        f"--secret_file={cluster.directory / 'secret'}",
        "--logs=3000",
        "--rate=5000",
        "--seconds=2",
        "--keep_logs=true",
    )
    cluster.kill_node("keeper-1")
    start_time = time.monotonic()
    cluster.start_node("keeper-1")
    cluster.wait_until_up("keeper-1")
    assert time.monotonic() - start_time < 3

    process = psutil.Process(cluster.get_node("keeper-1")["pid"])

    def is_idle_for_a_second():
        cpu_seconds, written_bytes = sum(process.cpu_times()[:2]), process.io_counters().write_bytes
        time.sleep(1)
        # An idle keeper writes one empty batch per second, for its marker.
        has_one_batch = process.io_counters().write_bytes <= written_bytes + 4096
        return sum(process.cpu_times()[:2]) - cpu_seconds < 0.03 and has_one_batch

    wait_until(is_idle_for_a_second, "an idle keeper")
