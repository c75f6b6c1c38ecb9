"""Real drivers, each with a swap in the middle."""

import contextlib
import os
import subprocess
import sys
import threading

import psycopg
import pytest

from support.cluster import REPOSITORY, run_program
from support.libpq_requests import read_error, read_result, start_sleeping_query
from support.waiting import wait_until

CLIENTS = REPOSITORY / "tests/clients"
JARS = ":".join(f"/usr/share/java/{name}.jar" for name in ("postgresql", "HikariCP", "slf4j-api", "slf4j-nop"))
POOL_COMMANDS = {
    "psycopg": [sys.executable, CLIENTS / "pool_psycopg.py"],
    "asyncpg": [sys.executable, CLIENTS / "pool_asyncpg.py"],
    "jdbc": ["java", "--class-path", JARS, CLIENTS / "PoolJdbc.java"],
    "node": ["node", CLIENTS / "pool_node.js"],
}


@contextlib.contextmanager
def start_client(*command, **options):
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, **options) as client:
        try:
            yield client
        finally:
            client.kill()


def read_rows_until_term(client, term, row_count=100):
    """Returns the rows that the client reports, until row_count of them are from term or a later one."""
    rows = []
    while sum(row_term >= term for _, row_term in rows) < row_count:
        line = client.stdout.readline()
        assert line, "the client exited"
        rows.append(tuple(map(int, line.split())))
    return rows


@pytest.mark.parametrize("driver", POOL_COMMANDS)
def test_pool_recovers_from_swap_and_crash(shared_cluster, driver):
    cluster, table = shared_cluster, f"rows_{driver}"
    cluster.query(f"CREATE TABLE {table} (id bigint PRIMARY KEY, term bigint)")
    environment = dict(os.environ)
    if driver == "node":
        environment["NODE_PATH"] = run_program(REPOSITORY / "scripts/unpack-node-packages").stdout.strip()
    arguments = [cluster.get_url(), cluster.directory / "proxy.crt", table]

    with start_client(*POOL_COMMANDS[driver], *arguments, env=environment) as client:
        rows = read_rows_until_term(client, 1)
        for replace_primary in (cluster.swap, cluster.kill_primary):
            term = cluster.wait_for_primary()["term"]
            replace_primary()
            rows += read_rows_until_term(client, term + 1)
        client.communicate(timeout=60)
        assert client.returncode == 0
    assert set(rows) <= set(cluster.query(f"SELECT id, term FROM {table}"))


def test_django_migration_resumes_after_swap(shared_cluster):
    cluster = shared_cluster
    command = [sys.executable, CLIENTS / "django_migrate.py", cluster.get_url()]
    with start_client(*command, stderr=subprocess.PIPE) as client:
        assert client.stdout.readline() == "paused\n"
        cluster.swap()
        assert "OperationalError" in client.communicate("\n", timeout=60)[1]
    assert cluster.query("SELECT to_regclass('auth_group'), count(*) FROM django_migrations") == [(None, 2)]

    run_program(*command, input="\n")
    assert cluster.query("SELECT count(*) FROM django_migrations") == [(15,)]
    assert cluster.query("SELECT count(*) FROM auth_permission") == [(20,)]


def test_libpq_pipeline_keeps_acknowledged_transactions_across_swap(shared_cluster):
    cluster = shared_cluster
    cluster.query("CREATE TABLE pipelined (id int)")

    def insert_rows(connection, pipeline, first_id):
        for row_id in range(first_id, first_id + 1000):
            connection.execute("INSERT INTO pipelined VALUES (%s)", (row_id,))
        pipeline.sync()

    with pytest.raises(psycopg.OperationalError), cluster.connect() as connection, connection.pipeline() as pipeline:
        insert_rows(connection, pipeline, 0)
        cluster.swap()
        insert_rows(connection, pipeline, 5000)
    with cluster.connect() as connection, connection.pipeline() as pipeline:
        insert_rows(connection, pipeline, 1000)
    assert cluster.query("SELECT id FROM pipelined ORDER BY id") == [(row_id,) for row_id in range(2000)]


def test_libpq_copy_is_atomic_across_swap(shared_cluster):
    cluster = shared_cluster
    cluster.query("CREATE TABLE copied (id int, payload text)")
    data = "".join(f"{row_id}\t{'x' * 100}\n" for row_id in range(100_000)).encode()

    with pytest.raises(psycopg.OperationalError), cluster.connect() as connection:
        with connection.cursor().copy("COPY copied FROM STDIN") as copy:
            copy.write(data)
            cluster.swap()
    with cluster.connect() as connection, connection.cursor().copy("COPY copied FROM STDIN") as copy:
        copy.write(data)
    cluster.swap()
    with cluster.connect() as connection:
        with connection.cursor().copy("COPY (SELECT * FROM copied ORDER BY id) TO STDOUT") as copy:
            assert b"".join(map(bytes, copy)) == data


def test_libpq_cancel_and_notify_work_before_and_after_swap(shared_cluster):
    cluster = shared_cluster
    for _ in range(2):
        with cluster.connect() as connection:
            start_sleeping_query(cluster, connection)
            connection.cancel()
            assert read_error(connection)[0] == "57014"
            assert read_result(connection) is None
            assert connection.execute("SELECT 1").fetchall() == [(1,)]

        listener = cluster.connect()
        listener.execute("LISTEN scans")
        notifications = listener.notifies()
        [(sender_pid, _)] = cluster.query("SELECT pg_backend_pid(), pg_notify('scans', 'parcel 7')")
        assert next(notifications) == ("scans", "parcel 7", sender_pid)
        cluster.swap()
        with pytest.raises(psycopg.OperationalError):
            next(notifications)


def test_courier_app_records_each_scan_once(shared_cluster):
    cluster, parcels, should_stop = shared_cluster, [], threading.Event()
    command = [REPOSITORY / "examples/courier_app.py", cluster.get_url()]

    def feed_scans(client):
        while not should_stop.is_set():
            parcel = f"parcel-{len(parcels)}"
            print(parcel, "depot-1", file=client.stdin, flush=True)
            if client.stdout.readline() != f"recorded {parcel}\n":
                return
            parcels.append(parcel)

    with start_client(*command, stderr=subprocess.PIPE) as client:
        feeder = threading.Thread(target=feed_scans, args=[client], daemon=True)
        feeder.start()
        for replace_primary in [cluster.kill_primary, cluster.swap] * 4 + [should_stop.set]:
            expected_count = len(parcels) + 20
            wait_until(lambda: len(parcels) >= expected_count, "further scans")
            replace_primary()
        feeder.join()
        assert "retrying" in client.communicate(timeout=60)[1]
        assert client.returncode == 0
    assert sorted(parcel for (parcel,) in cluster.query("SELECT parcel FROM scan")) == sorted(parcels)
