"""A planned swap depends on no replication client, and on no single process of the primary."""

import concurrent.futures
import contextlib
import signal
import subprocess
import time

import psycopg
import pytest

from support.cluster import CLIENT_ENVIRONMENT
from support.pgbench_tables import execute_on
from support.processes import find_processes
from support.waiting import wait_until

CREATE_SLOT = "SELECT pg_create_logical_replication_slot('feed', 'test_decoding')"
# Exceeds the socket buffers between the WAL sender and its client.
INSERT_40_MB = "INSERT INTO parcel (label) SELECT repeat('x', 1000) FROM generate_series(1, 40000)"
RESUMPTION_TIMEOUT_SECONDS = 10


def create_publisher(cluster, name):
    cluster.create_tenant(name, settings={"wal_level": "logical", "shared_buffers": "32MB"})
    url = cluster.get_url(name, admin=True)
    execute_on(url, "CREATE TABLE parcel (id serial, label text); CREATE UNLOGGED TABLE basket AS SELECT 1 AS id")
    execute_on(url, CREATE_SLOT)
    return url


def connect_for_replication(url):
    return contextlib.closing(psycopg.connect(url, autocommit=True, replication="database"))


@pytest.mark.parametrize(
    "name, command, wait_event",
    [
        ("streaming", b"START_REPLICATION SLOT feed LOGICAL 0/0", "WalSenderWriteData"),
        ("copying", b"COPY parcel TO STDOUT", "ClientWrite"),
    ],
)
def test_swap_is_clean_although_a_client_does_not_read(shared_cluster, name, command, wait_event):
    url = create_publisher(shared_cluster, name)
    execute_on(url, INSERT_40_MB)
    with connect_for_replication(url) as connection:
        connection.pgconn.send_query(command)
        statement = f"SELECT 1 FROM pg_stat_activity WHERE backend_type = 'walsender' AND wait_event = '{wait_event}'"
        wait_until(lambda: execute_on(url, statement), f"wait_event={wait_event}")
        # Each signal makes the sender fill the space that has since become free in its socket.
        for _ in range(10):
            time.sleep(0.3)
            execute_on(url, "SELECT pg_reload_conf()")
        shared_cluster.swap(name)

    assert execute_on(url, "SELECT id, nextval('parcel_id_seq') FROM basket") == [(1, 40001)]


def test_swap_repeats_no_change_to_a_client_that_confirms_on_request(shared_cluster, tmp_path):
    def read_ids():
        lines = output_path.read_text().splitlines() if output_path.exists() else []
        return [line.split()[3] for line in lines if line.startswith("table") and line.endswith("null")]

    url = create_publisher(shared_cluster, "confirming")
    output_path = tmp_path / "changes"
    arguments = ["pg_recvlogical", "-d", url, "-S", "feed", "--start", "--fsync-interval=0", "-f", output_path]
    with subprocess.Popen(arguments, env=CLIENT_ENVIRONMENT) as client:
        try:
            for row_count in (1, 2, 3):
                execute_on(url, "INSERT INTO parcel DEFAULT VALUES")
                wait_until(lambda: f"id[integer]:{row_count}" in read_ids(), f"row {row_count}")
                if row_count == 2:
                    shared_cluster.swap("confirming")
        finally:
            client.kill()

    assert read_ids() == [f"id[integer]:{row_id}" for row_id in (1, 2, 3)]


def test_primary_resumes_if_a_frozen_process_blocks_an_optional_swap(cluster):
    def try_write():
        with contextlib.suppress(psycopg.OperationalError):
            return execute_on(url, "INSERT INTO parcel DEFAULT VALUES RETURNING id")

    url = create_publisher(cluster, "frozen")
    primary = cluster.get_tenant("frozen")["primary"]
    with connect_for_replication(url), concurrent.futures.ThreadPoolExecutor() as pool:
        (wal_sender,) = find_processes(primary["pid"], "walsender")
        wal_sender.send_signal(signal.SIGSTOP)
        try:
            drain = pool.submit(cluster.run, "node", "drain", primary["agent"])
            wait_until(lambda: "cannot stop term" in cluster.run("tenant", "events", "frozen").stdout, "a failed stop")
            wait_until(try_write, "a write", timeout=RESUMPTION_TIMEOUT_SECONDS)
            assert cluster.get_tenant("frozen")["primary"]["pid"] == primary["pid"]
        finally:
            wal_sender.send_signal(signal.SIGCONT)
        drain.result()

    assert cluster.wait_for_primary("frozen")["primary"]["agent"] != primary["agent"]
    assert execute_on(url, "TABLE basket") == [(1,)]
