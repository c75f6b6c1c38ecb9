"""What a keeper needs to rejoin its quorums after a reboot, or after the return of its disk."""

import shutil

import psutil
import psycopg
import pytest

from support.cluster import run_program
from support.keeper_certificates import wait_for_certificate, wait_until_keeper_awaits
from support.keeper_power import cut_power
from support.load import WriteLoad
from support.processes import kill_trees
from support.restored_machines import start_nodes


def test_keeper_detects_a_snapshot_from_its_last_marker_interval(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.start(node_options={"keeper.marker_interval": "60s"})  # Widens the default window of 100 ms.
    cluster.query("CREATE TABLE item (id int)")
    cluster.run("blob", "fault", "--outage")
    lost_keeper, restored_keeper, lagging_keeper = cluster.list_nodes("keeper")
    process, data_directory = psutil.Process(restored_keeper["pid"]), restored_keeper["data_dir"]
    with cluster.connect() as connection:
        primary_pid = cluster.wait_for_primary()["primary"]["pid"]
        # Without etcd, the lagging keeper is not excluded, however long the copy takes.
        for node_id in ("pageserver-1", "pageserver-2", "etcd-1"):
            cluster.kill_node(node_id)
        kill_trees([lagging_keeper["pid"]])
        process.suspend()
        run_program("cp", "--archive", "--sparse=always", data_directory, tmp_path / "snapshot")
        process.resume()
        connection.execute("INSERT INTO item VALUES (1)")
        cut_power([restored_keeper], [lost_keeper["pid"], primary_pid])
    # A block-level restore keeps the directory's identity.
    run_program("rsync", "--archive", "--checksum", "--inplace", "--delete", f"{tmp_path}/snapshot/", data_directory)
    start_nodes(cluster, ["etcd-1", restored_keeper["id"], lagging_keeper["id"], "pageserver-1", "pageserver-2"])
    cluster.run("blob", "fault", "--clear")
    with pytest.raises(psycopg.OperationalError):
        cluster.query("TABLE item")
    wait_until_keeper_awaits(cluster, restored_keeper["id"], lost_keeper["id"])
    cluster.start_node(lost_keeper["id"])
    cluster.wait_until_up(restored_keeper["id"])
    assert cluster.query("TABLE item") == [(1,)]


def test_writes_continue_after_a_reboot_and_a_lost_disk_beside_a_dead_keeper(cluster):
    with WriteLoad(cluster.get_url()) as load:
        cluster.kill_node("keeper-1")
        wait_for_certificate(cluster, "keeper-3", excluded_id="keeper-1")
        cut_power([cluster.get_node("keeper-2")])
        cluster.start_node("keeper-2")
        assert load.wait_for_progress() < 10
        cluster.kill_node("keeper-2", wipe=True)
        cluster.start_node("keeper-2")
        assert load.wait_for_progress() < 10
    load.check_durability()


def test_power_loss_with_one_keeper_gone_waits_until_the_disks_are_confirmed(cluster):
    cluster.query("CREATE TABLE item AS SELECT 1")
    cut_power(cluster.list_nodes("keeper"), [cluster.wait_for_primary()["primary"]["pid"]])
    start_nodes(cluster, ["keeper-2", "keeper-3"])
    assert "no keeper" in cluster.run("node", "confirm-disk", "agent-1", check=False).stderr
    assert "cannot confirm" in cluster.run("node", "confirm-disk", "keeper-1", check=False).stderr
    for keeper_id in ("keeper-2", "keeper-3"):
        wait_until_keeper_awaits(cluster, keeper_id, "keeper-1")
        assert cluster.get_tenant()["health"] == "unavailable"
        assert f"baton node confirm-disk {keeper_id}" in cluster.run("status").stdout
        assert "lacked this proof: 1" in cluster.run("node", "confirm-disk", keeper_id).stdout
    assert cluster.query("TABLE item") == [(1,)]


def test_returned_disk_is_current_after_a_start_without_it(cluster, tmp_path):
    cluster.query("CREATE TABLE item AS SELECT 1")
    returned_keeper, lost_keeper, _ = cluster.list_nodes("keeper")
    kill_trees([returned_keeper["pid"], lost_keeper["pid"]])
    shutil.move(returned_keeper["data_dir"], tmp_path / "disk")
    shutil.rmtree(lost_keeper["data_dir"])
    start_nodes(cluster, [lost_keeper["id"], returned_keeper["id"]])
    wait_until_keeper_awaits(cluster, returned_keeper["id"], lost_keeper["id"])
    cluster.create_tenant("later")
    cluster.query("CREATE TABLE item AS SELECT 2", name="later")

    cluster.kill_node(returned_keeper["id"], wipe=True)
    shutil.move(tmp_path / "disk", returned_keeper["data_dir"])
    cluster.start_node(returned_keeper["id"])
    for keeper in (returned_keeper, lost_keeper):
        cluster.wait_until_up(keeper["id"])
    assert cluster.query("DELETE FROM item RETURNING *") == [(1,)]
    assert cluster.query("DELETE FROM item RETURNING *", name="later") == [(2,)]
