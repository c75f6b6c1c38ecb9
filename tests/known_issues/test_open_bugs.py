"""The open bugs that have no script."""

import contextlib
from pathlib import Path

import psutil
import psycopg

from support.cluster import run_program
from support.known_issues import expect_bug, mark_open_bug
from support.libpq_requests import read_error, send_query
from support.processes import kill_trees
from support.waiting import wait_until


@mark_open_bug(is_timing_dependent=True)
def test_keeper_detects_a_snapshot_from_its_last_marker_interval(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.start(node_options={"keeper.marker_interval": "60s"})  # Widens the default window of 100 ms.
    cluster.query("CREATE TABLE item (id int)")
    cluster.run("blob", "fault", "--outage")
    lost_keeper, restored_keeper, lagging_keeper = cluster.list_nodes("keeper")
    process, data_directory = psutil.Process(restored_keeper["pid"]), restored_keeper["data_dir"]
    paths = {entry.path for entry in process.memory_maps() + process.open_files()}
    (marker_path,) = (path for path in paths if path.startswith("/dev/shm/baton-keeper-"))
    with cluster.connect() as connection:
        primary_pid = cluster.wait_for_primary()["primary"]["pid"]
        for pageserver in cluster.list_nodes("pageserver"):
            cluster.kill_node(pageserver["id"])
        kill_trees([lagging_keeper["pid"]])
        process.suspend()
        run_program("cp", "--archive", "--sparse=always", data_directory, tmp_path / "snapshot")
        process.resume()
        connection.execute("INSERT INTO item VALUES (1)")
        kill_trees([lost_keeper["pid"], restored_keeper["pid"], primary_pid])
    # A block-level restore keeps the directory's identity, and a reboot empties shared memory.
    run_program("rsync", "--archive", "--checksum", "--inplace", "--delete", f"{tmp_path}/snapshot/", data_directory)
    Path(marker_path).unlink()
    cluster.run("blob", "fault", "--clear")
    for node_id in (restored_keeper["id"], lagging_keeper["id"], "pageserver-1", "pageserver-2"):
        cluster.start_node(node_id)
    with expect_bug(), contextlib.suppress(psycopg.OperationalError):
        assert cluster.query("TABLE item") == [(1,)]


@mark_open_bug(is_timing_dependent=True)
def test_begin_that_waits_for_a_backend_can_be_canceled(cluster):
    cluster.create_tenant("small", settings={"max_connections": 12})
    with contextlib.ExitStack() as stack:
        waiter, *holders = (stack.enter_context(contextlib.closing(cluster.connect("small"))) for _ in range(14))
        for holder in holders:
            send_query(holder, "BEGIN")
        wait_until(lambda: "remaining connection slots" in cluster.read_tenant_log("small"), "the backend limit")
        send_query(waiter, "BEGIN")
        waiter.cancel()
        with expect_bug():
            assert read_error(waiter, timeout=5)[0] == "57014"
