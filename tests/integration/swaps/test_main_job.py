"""The main job: OLTP load on a running cluster while computes and storage nodes fail."""

import contextlib
import subprocess
import threading
import time

import psycopg
import pytest

from support.cluster import CLIENT_ENVIRONMENT, run_program
from support.keeper_power import cut_power
from support.load import WriteLoad
from support.processes import freeze_tree, resume_processes
from support.workload import WORKLOAD_DIRECTORY, run_parcel_workload

RECOVERY_LIMIT_SECONDS = 10
PARCEL_COUNT = 100_000


@contextlib.contextmanager
def run_background_parcel_load(url):
    """Keeps the parcel workload running, restarting it after each disconnect, then checks its invariant."""
    assert run_parcel_workload(url, PARCEL_COUNT, seconds=1, load=True, rate=1000)["correct"]
    command = ["pgbench", "-n", "-Mprepared", "-c4", "-T2", "-R2000", f"-Dparcel_count={PARCEL_COUNT}"]
    command += [f"-f{WORKLOAD_DIRECTORY}/scan_parcel.sql@1", f"-f{WORKLOAD_DIRECTORY}/track_parcel.sql@4", url]
    should_stop = threading.Event()
    error_output = []

    def repeat_pgbench():
        while not should_stop.wait(0.05):
            error_output.append(subprocess.run(command, capture_output=True, text=True, env=CLIENT_ENVIRONMENT).stderr)

    thread = threading.Thread(target=repeat_pgbench, daemon=True)
    thread.start()
    try:
        yield
    finally:
        should_stop.set()
        thread.join(timeout=60)
    assert "division by zero" not in "".join(error_output), "a read saw a parcel without its latest scan"
    assert run_parcel_workload(url, PARCEL_COUNT, seconds=1, rate=1000)["correct"]


@pytest.mark.parametrize("settings", [{}, {"shared_buffers": "8MB"}], ids=["cached", "tenth_cached"])
def test_parcel_workload_is_correct(cluster, settings):
    cluster.create_tenant("parcels", settings=settings)
    report = run_parcel_workload(cluster.get_url("parcels"), parcel_count=500_000, seconds=5, load=True)
    assert report["correct"]
    assert cluster.query("SELECT pg_database_size('parcels') > 80e6", name="parcels") == [(True,)]


@pytest.mark.parametrize("settings", [{}, {"shared_buffers": "8MB"}], ids=["cached", "tenth_cached"])
def test_pgbench_keeps_its_balances(cluster, settings):
    cluster.create_tenant("bank", settings=settings)
    url = cluster.get_url("bank")
    run_program("pgbench", "--initialize", "--scale=6", "--quiet", url)
    run_program("pgbench", "--client=8", "--jobs=2", "--transactions=1500", url)
    totals_query = """
        SELECT (SELECT count(*) FROM pgbench_history), (SELECT sum(delta) FROM pgbench_history),
               (SELECT sum(abalance) FROM pgbench_accounts), (SELECT sum(tbalance) FROM pgbench_tellers),
               (SELECT sum(bbalance) FROM pgbench_branches)"""
    [(transaction_count, *totals)] = rows = cluster.query(totals_query, name="bank")
    assert transaction_count == 12_000
    assert len(set(totals)) == 1
    cluster.swap("bank")
    assert cluster.query(totals_query, name="bank") == rows


def test_writes_resume_after_the_compute_is_killed_and_deleted(cluster):
    url = cluster.get_url()
    with run_background_parcel_load(url), WriteLoad(url) as load:
        for _ in range(3):
            term = cluster.kill_primary()
            assert load.wait_for_progress() < RECOVERY_LIMIT_SECONDS
            assert cluster.get_tenant()["term"] > term
    load.check_durability()


@pytest.mark.parametrize("frozen_process", ["compute", "agent_with_compute"])
def test_frozen_compute_is_replaced_and_fenced(cluster, frozen_process):
    url = cluster.get_url()
    with run_background_parcel_load(url), WriteLoad(url) as load:
        old = cluster.wait_for_primary()
        old_connection = cluster.connect()
        agent_pid = cluster.get_node(old["primary"]["agent"])["pid"]
        frozen_processes = freeze_tree(old["primary"]["pid"] if frozen_process == "compute" else agent_pid)
        resume_time = time.monotonic() + 20
        # This request reaches the frozen compute's socket and would execute when it resumes.
        old_connection.pgconn.send_query(b"INSERT INTO write_load VALUES (-1, baton.get_term(), 'fenced')")
        assert load.wait_for_progress() < RECOVERY_LIMIT_SECONDS
        old_rows_query = f"SELECT count(*) FROM write_load WHERE term <= {old['term']}"
        old_row_count = cluster.query(old_rows_query)

        time.sleep(resume_time - time.monotonic())
        resume_processes(frozen_processes)
        assert old_connection.pgconn.get_result().status == psycopg.pq.ExecStatus.COMMAND_OK
        load.wait_for_progress(row_count=500)
    load.check_durability()
    cluster.swap()
    assert cluster.query(old_rows_query) == old_row_count
    # Only the proxy's repetition of the request took effect.
    assert cluster.query(f"SELECT term > {old['term']} FROM write_load WHERE id < 0") == [(True,)]


def test_parcel_workload_survives_a_compute_crash_a_keeper_reboot_and_a_lost_keeper_disk(cluster):
    url = cluster.get_url()
    with run_background_parcel_load(url), WriteLoad(url) as load:
        cluster.kill_primary()
        assert load.wait_for_progress() < RECOVERY_LIMIT_SECONDS
        cut_power([cluster.get_node("keeper-1")])
        cluster.start_node("keeper-1")
        assert load.wait_for_progress() < RECOVERY_LIMIT_SECONDS
        cluster.wait_until_up("keeper-1")
        cluster.wipe_nodes(["keeper-2"])
        assert load.wait_for_progress() < RECOVERY_LIMIT_SECONDS
        cluster.wait_until_up("keeper-2")

        # The next term is elected by the two keepers that have recovered.
        cluster.kill_node("keeper-3")
        cluster.kill_primary()
        assert load.wait_for_progress() < RECOVERY_LIMIT_SECONDS
    load.check_durability()


def test_commits_survive_wiping_a_keeper_and_all_page_servers_and_computes(cluster):
    url = cluster.get_url()
    wiped_nodes = ["keeper-1", "pageserver-1", "pageserver-2", "agent-1", "agent-2"]
    with run_background_parcel_load(url), WriteLoad(url) as load:
        cluster.run("tenant", "flush", "main")
        load.wait_for_progress(row_count=500)
        for node_id in wiped_nodes:
            cluster.kill_node(node_id, wipe=True)
        for node_id in wiped_nodes:
            cluster.start_node(node_id)
        load.wait_for_progress()
        load.check_durability()

        # The rebuilt keeper is now the only one that a quorum shares with the next.
        cluster.wait_until_up("keeper-1")
        cluster.kill_node("keeper-2")
        cluster.kill_primary()
        load.wait_for_progress()
    load.check_durability()


def test_no_write_is_acknowledged_with_two_keepers_down(cluster):
    with WriteLoad(cluster.get_url()) as load:
        cluster.kill_node("keeper-1")
        cluster.kill_node("keeper-2")
        outage_start = time.monotonic()
        with pytest.raises(psycopg.OperationalError, match="keeper"):
            cluster.query("INSERT INTO write_load VALUES (-1)")
        assert max(load.acknowledged.copy().values()) < outage_start

        cluster.start_node("keeper-1")
        cluster.start_node("keeper-2")
        load.wait_for_progress()
    load.check_durability()


def test_data_survives_down_and_up(cluster):
    url = cluster.get_url()
    cluster.create_tenant("second")
    cluster.query("CREATE TABLE numbers AS SELECT generate_series(1, 100000) AS number", name="second")
    with WriteLoad(url) as load:
        load.wait_for_progress(row_count=500)
        cluster.stop()
        assert {node["state"] for node in cluster.get_status()["nodes"]} == {"down"}
        assert cluster.run("up").stdout.strip() == url
        load.wait_for_progress()
    load.check_durability()
    assert cluster.query("SELECT sum(number) FROM numbers", name="second") == [(5_000_050_000,)]
