"""An agent with a full disk gives its computes up, and etcd returns once its disk has space."""

import contextlib

import psycopg
import pytest

from support.disks import fill_disk, mount_small_disks
from support.load import WriteLoad
from support.waiting import wait_until

RECOVERY_LIMIT_SECONDS = 10
AGENT_IDS = ["agent-1", "agent-2"]


@pytest.fixture
def agent_disks(cluster, tmp_path):
    with mount_small_disks(cluster, dict.fromkeys(AGENT_IDS, 128), tmp_path) as mount_points:
        yield mount_points


def get_primary_agent_id(cluster, name="main"):
    return cluster.wait_for_primary(name)["primary"]["agent"]


def wait_for_disk_error(cluster, agent_id, is_expected=True):
    wait_until(lambda: ("error" in cluster.get_node(agent_id)) == is_expected, f"the disk status of {agent_id}")


def test_agent_hands_its_primary_over_and_takes_none_until_it_has_space(cluster, agent_disks):
    with WriteLoad(cluster.get_url()) as load:
        tenant = cluster.wait_for_primary()
        full_agent_id = tenant["primary"]["agent"]
        filler_path = fill_disk(agent_disks[full_agent_id])
        successor = cluster.wait_for_primary(above_term=tenant["term"], timeout=RECOVERY_LIMIT_SECONDS)
        assert successor["primary"]["agent"] != full_agent_id

        # The swap asks the full agent first, and then the current one.
        cluster.swap()
        cluster.wait_for_primary(above_term=cluster.kill_primary(), timeout=RECOVERY_LIMIT_SECONDS)
        assert get_primary_agent_id(cluster) != full_agent_id
        refusal = cluster.run("tenant", "swap", "main", "--agent", full_agent_id, check=False)
        assert refusal.returncode == 1 and "MiB available" in refusal.stderr
        load.wait_for_progress(timeout=RECOVERY_LIMIT_SECONDS)

        filler_path.unlink()
        wait_for_disk_error(cluster, full_agent_id, is_expected=False)
        cluster.run("tenant", "swap", "main", "--agent", full_agent_id)
        assert get_primary_agent_id(cluster) == full_agent_id
        load.wait_for_progress()
    load.check_durability()


def test_temporary_files_fail_before_the_agent_gives_its_computes_up(cluster, agent_disks):
    term = cluster.wait_for_primary()["term"]
    rows = "SELECT repeat(md5(id::text), 30) FROM (SELECT generate_series(1, 1000000) AS id)"
    with cluster.connect() as connection:
        for statement in (f"{rows} ORDER BY 1 OFFSET 1000000", f"CREATE TEMPORARY TABLE report AS {rows}"):
            with pytest.raises(psycopg.errors.DiskFull, match="less than 48 MB of the compute's disk is free"):
                connection.execute(statement)
        assert connection.execute("SELECT baton.get_term()").fetchall() == [(term,)]


def test_replica_moves_off_a_full_disk(cluster, agent_disks):
    cluster.run("tenant", "set", "main", "--replicas=1")
    full_agent_id = wait_until(lambda: cluster.get_tenant()["replicas"], "a replica")[0]["agent"]
    fill_disk(agent_disks[full_agent_id])
    wait_until(
        lambda: any(replica["agent"] != full_agent_id for replica in cluster.get_tenant()["replicas"]),
        "a replica on the other agent",
    )
    assert cluster.query("SELECT pg_is_in_recovery()", replica=True) == [(True,)]


def test_primary_without_a_successor_stays_and_reports_the_full_disk(cluster, agent_disks):
    cluster.create_tenant("orders", settings={"max_prepared_transactions": 10})
    cluster.query("CREATE TABLE item (id int)", name="orders")
    term = cluster.wait_for_primary("orders")["term"]
    agent_id = get_primary_agent_id(cluster, "orders")
    (other_agent_id,) = set(AGENT_IDS) - {agent_id}
    other_filler_path = fill_disk(agent_disks[other_agent_id])
    wait_for_disk_error(cluster, other_agent_id)

    with cluster.connect("orders") as connection, cluster.connect("orders") as preparing_connection:
        preparing_connection.execute("BEGIN; INSERT INTO item VALUES (1)")
        fill_disk(agent_disks[agent_id])
        wait_for_disk_error(cluster, agent_id)
        fill_disk(agent_disks[agent_id])
        with pytest.raises(psycopg.OperationalError, match="disk of the compute's machine is full"):
            preparing_connection.execute("PREPARE TRANSACTION 'first'")
        with pytest.raises(psycopg.OperationalError, match="disk of the compute's machine is full"):
            # A parallel plan needs a file for its dynamic shared memory.
            cluster.query("SET debug_parallel_query = on; SELECT count(*) FROM item", name="orders")
        with pytest.raises(psycopg.errors.DiskFull):
            connection.execute("CREATE TEMPORARY TABLE scratch AS SELECT generate_series(1, 100000)")
        assert connection.execute("INSERT INTO item VALUES (2) RETURNING baton.get_term()").fetchall() == [(term,)]

    other_filler_path.unlink()
    cluster.wait_for_primary("orders", above_term=term, timeout=RECOVERY_LIMIT_SECONDS)
    assert cluster.query("SELECT id FROM item", name="orders") == [(2,)]
    assert cluster.query("SELECT gid FROM pg_prepared_xacts", name="orders") == []


def test_statistics_that_cannot_grow_crash_no_backend(new_cluster, tmp_path):
    def run_for_tables(statement, batch):
        loop = f"FOR i IN 1..500 LOOP EXECUTE format('{statement}', 'item_{batch}_' || i); END LOOP"
        new_cluster.query(f"DO $$ BEGIN {loop}; END $$")

    new_cluster.start("--agents", 1)
    with mount_small_disks(new_cluster, {"agent-1": 200}, tmp_path) as disks:
        term = new_cluster.query("SELECT baton.get_term()")
        for batch in range(12):
            run_for_tables("CREATE TABLE %s (id int)", batch)
        filler_path = fill_disk(disks["agent-1"])
        with pytest.raises(psycopg.OperationalError):
            for batch in range(36):
                run_for_tables("SELECT FROM %s", batch // 3)
        # This reads the entry whose allocation has failed.
        with contextlib.suppress(psycopg.OperationalError):
            run_for_tables("SELECT FROM %s", batch // 3)
        filler_path.unlink()
        assert new_cluster.query("SELECT baton.get_term()") == term


def test_etcd_returns_once_its_disk_has_space(cluster, tmp_path):
    with mount_small_disks(cluster, {"etcd-1": 320}, tmp_path) as mount_points, WriteLoad(cluster.get_url()) as load:
        filler_path = fill_disk(mount_points["etcd-1"])
        # The keepers' markers make etcd's database grow.
        wait_until(lambda: "restarting it" in cluster.read_log("etcd-1"), "the exit of etcd")
        assert cluster.get_node("etcd-1")["state"] == "down"
        load.wait_for_progress()
        filler_path.unlink()
        cluster.wait_until_up("etcd-1")
        cluster.create_tenant("later")
        assert cluster.query("SELECT 1", name="later") == [(1,)]
