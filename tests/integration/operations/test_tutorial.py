"""Runs the shell examples of docs/tutorial.md as they are written."""

import contextlib

import psycopg

from support.cluster import BATON, CLIENT_ENVIRONMENT, POSTGRES_BIN_DIRECTORY, Cluster, run_program
from support.extensions import build_extensions
from support.manual import list_examples
from support.page_store import repeat_in_background
from support.pgbench_tables import execute_on
from support.plain_postgres import run_managed_postgres
from support.second_bucket import SecondBucket, destroy_site


def test_tutorial_moves_a_live_database_to_a_second_site(cluster, tmp_path):
    def run_example(heading):
        environment = {**CLIENT_ENVIRONMENT, "SOURCE": source_url, "BATON_DIR": str(cluster.directory)}
        environment["PATH"] = f"{BATON.parent}:{POSTGRES_BIN_DIRECTORY}:{environment['PATH']}"
        return run_program("bash", "-euxc", examples.pop(heading), cwd=bucket.directory, env=environment).stdout

    def insert_scan():
        with contextlib.suppress(psycopg.OperationalError), psycopg.connect(source_url, autocommit=True) as connection:
            connection.execute("SET default_transaction_read_only = off")
            for _ in range(20):
                statement = "INSERT INTO scan (position) SELECT 'POINT(0 0)' FROM pg_sleep(0.005) RETURNING id"
                acknowledged_rows.update(connection.execute(statement).fetchall())

    build_extensions()
    examples, acknowledged_rows = dict(list_examples("docs/tutorial.md")), set()
    bucket = SecondBucket(tmp_path / "bucket")
    with contextlib.ExitStack() as stack:
        stack.callback(bucket.destroy)
        bucket.start()
        provider_url, source_url = stack.enter_context(run_managed_postgres("depot"))
        # A managed service runs the script of an extension as its own superuser.
        execute_on(provider_url, "CREATE EXTENSION postgis")
        run_example("Create the source")
        with repeat_in_background(insert_scan):
            run_example("Import it")
            run_example("Cut over")
        run_example("Keep a copy in the second bucket")
        destroy_site(cluster)
        cluster.host = Cluster(cluster.directory).host
        cluster.start()

        assert "POINT(2.35 48.85)" in run_example("Continue at another site")
        rows = cluster.query("SELECT id FROM scan WHERE NOT position = 'POINT(2.35 48.85)' ORDER BY id", name="depot")
        assert rows == execute_on(provider_url, "SELECT id FROM scan ORDER BY id")
        assert acknowledged_rows and acknowledged_rows <= set(rows) and not examples
