"""Real drivers, each with a swap in the middle."""

import contextlib
import subprocess
import sys
import threading

import psycopg
import pytest

from support.cluster import REPOSITORY, run_program
from support.drivers import CLIENTS
from support.libpq_requests import read_error, read_result, start_sleeping_query
from support.waiting import wait_until


@contextlib.contextmanager
def start_client(*command, **options):
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, **options) as client:
        try:
            yield client
        finally:
            client.kill()


def test_django_migration_resumes_after_swap(shared_cluster):
    cluster = shared_cluster
    command = [sys.executable, CLIENTS / "django_migrate.py", cluster.get_url()]
    with start_client(*command, stderr=subprocess.PIPE) as client:
        assert client.stdout.readline() == "paused\n"
        cluster.swap()
        assert "SerializationFailure" in client.communicate("\n", timeout=60)[1]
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

    with cluster.connect() as connection, connection.pipeline() as pipeline:
        insert_rows(connection, pipeline, 0)
        cluster.swap()
        insert_rows(connection, pipeline, 1000)
    assert cluster.query("SELECT id FROM pipelined ORDER BY id") == [(row_id,) for row_id in range(2000)]


def test_libpq_copy_is_atomic_across_swap(shared_cluster):
    cluster = shared_cluster
    cluster.query("CREATE TABLE copied (id int, payload text)")
    data = "".join(f"{row_id}\t{'x' * 100}\n" for row_id in range(100_000)).encode()

    with cluster.connect() as connection:
        with pytest.raises(psycopg.errors.SerializationFailure):
            with connection.cursor().copy("COPY copied FROM STDIN") as copy:
                copy.write(data)
                cluster.swap()
        with connection.cursor().copy("COPY copied FROM STDIN") as copy:
            copy.write(data)
    cluster.swap()
    with cluster.connect() as connection:
        with connection.cursor().copy("COPY (SELECT * FROM copied ORDER BY id) TO STDOUT") as copy:
            assert b"".join(map(bytes, copy)) == data


def test_libpq_cancel_and_notify_work_before_and_after_swap(shared_cluster):
    cluster = shared_cluster
    connection, listener = cluster.connect(), cluster.connect()
    listener.execute("LISTEN scans")
    notifications = listener.notifies()
    for replace_primary in (cluster.swap, cluster.kill_primary):
        start_sleeping_query(cluster, connection)
        connection.cancel()
        assert read_error(connection)[0] == "57014"
        assert read_result(connection) is None
        connection.execute("NOTIFY scans, 'parcel 7'")
        assert next(notifications) == ("scans", "parcel 7", connection.info.backend_pid)
        replace_primary()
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

    def restart_proxy():
        cluster.kill_node("proxy-1")
        cluster.start_node("proxy-1")

    with start_client(*command, stderr=subprocess.PIPE) as client:
        feeder = threading.Thread(target=feed_scans, args=[client], daemon=True)
        feeder.start()
        for inject_fault in [cluster.kill_primary, cluster.swap, restart_proxy] * 4 + [should_stop.set]:
            expected_count = len(parcels) + 20
            wait_until(lambda: len(parcels) >= expected_count, "further scans")
            inject_fault()
        feeder.join()
        assert "retrying" in client.communicate(timeout=60)[1]
        assert client.returncode == 0
    assert sorted(parcel for (parcel,) in cluster.query("SELECT parcel FROM scan")) == sorted(parcels)
