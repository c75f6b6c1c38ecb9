"""`tenant import --follow` and `tenant cutover`, from a plain PostgreSQL server."""

import re

import psycopg
import pytest

from support.cluster import run_program
from support.computes import crash_primary
from support.pgbench_tables import (
    compute_table_digests,
    count_history_rows,
    create_pgbench_tables,
    execute_on,
    run_pgbench_in_background,
)
from support.plain_postgres import run_plain_postgres
from support.waiting import wait_until

LIST_IMPORT_OBJECTS = "SELECT slot_name FROM pg_replication_slots UNION ALL SELECT pubname FROM pg_publication"


@pytest.fixture
def source_url():
    with run_plain_postgres("postgres", wal_level="logical", max_prepared_transactions=1) as url:
        yield url


def test_live_database_is_moved_while_the_primary_is_killed(shared_cluster, source_url):
    create_pgbench_tables(source_url)
    execute_on(source_url, "ALTER TABLE pgbench_history ADD id serial PRIMARY KEY")
    execute_on(source_url, '''CREATE SEQUENCE "it's 100%"''')
    with run_pgbench_in_background(source_url):
        shared_cluster.run("tenant", "import", "--set", "work_mem=9MB", "live", "--follow", "--from", source_url)
        url = shared_cluster.get_url("live")
        for _ in range(3):
            row_count = count_history_rows(url)
            crash_primary(shared_cluster, "live")
            wait_until(lambda: count_history_rows(url) > row_count + 100, "replicated transactions")
        execute_on(source_url, """SELECT setval('"it''s 100%"', 70, false)""")
        print(shared_cluster.run("tenant", "cutover", "live", "--from", source_url).stderr)

    assert compute_table_digests(url) == compute_table_digests(source_url)
    crash_primary(shared_cluster, "live")
    assert execute_on(url, "SELECT nextval('pgbench_history_id_seq') > max(id) FROM pgbench_history") == [(True,)]
    assert execute_on(url, """SELECT nextval('"it''s 100%"'), current_setting('work_mem')""") == [(70, "9MB")]
    assert execute_on(source_url, LIST_IMPORT_OBJECTS) == []
    with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
        execute_on(source_url, "DELETE FROM pgbench_history")
    assert "earlier cutover" in shared_cluster.run("tenant", "cutover", "live", "--from", source_url).stderr
    assert execute_on(url, """SELECT nextval('"it''s 100%"')""") == [(71,)]
    (database_name,) = execute_on(source_url, "SELECT current_database()")[0]
    execute_on(source_url, f"BEGIN READ WRITE; ALTER DATABASE {database_name} CONNECTION LIMIT -1; COMMIT")
    result = shared_cluster.run("tenant", "cutover", "live", "--from", source_url, check=False)
    assert result.returncode == 1 and "follows no source" in result.stderr


def test_database_is_moved_in_and_back_out_under_load_while_the_primary_is_killed(shared_cluster, source_url):
    def kill_primary_between_transactions(subscriber_url):
        for _ in range(3):
            row_count = count_history_rows(subscriber_url)
            crash_primary(shared_cluster, "transit")
            wait_until(lambda: count_history_rows(subscriber_url) > row_count + 100, "replicated transactions")

    def run_command(*arguments):
        return shared_cluster.run("tenant", *arguments, "transit", "--from", source_url).stderr

    create_pgbench_tables(source_url)
    execute_on(source_url, "ALTER TABLE pgbench_history REPLICA IDENTITY FULL")
    with run_pgbench_in_background(source_url):
        assert "the slot and publication baton" in run_command("import", "--follow")
        url = shared_cluster.get_url("transit", admin=True)
        kill_primary_between_transactions(url)
        assert int(re.search(r"(\d+) ms after writes stopped", run_command("cutover"))[1]) < 10_000
    assert compute_table_digests(url) == compute_table_digests(source_url)

    with run_plain_postgres("postgres", wal_retrieve_retry_interval="200ms") as target_url:
        with run_pgbench_in_background(url):
            schema = run_program("pg_dump", "--schema-only", "--no-owner", "--no-privileges", url).stdout
            run_program("psql", "-Xq", "-v", "ON_ERROR_STOP=1", target_url, input=schema)
            execute_on(url, "CREATE PUBLICATION export FOR ALL TABLES")
            execute_on(target_url, f"CREATE SUBSCRIPTION export CONNECTION '{url}' PUBLICATION export")
            kill_primary_between_transactions(target_url)
        expected_digests = compute_table_digests(url)
        wait_until(lambda: compute_table_digests(target_url) == expected_digests, "equal contents", interval=0.5)


def test_unsuitable_source_is_refused_before_the_copy(shared_cluster, source_url):
    for statement, expected_text in [
        ("CREATE TABLE parcel (id int)", "public.parcel needs a primary key"),
        ("ALTER TABLE parcel SET UNLOGGED", "public.parcel is unlogged"),
        ("DROP TABLE parcel; UPDATE pg_extension SET extname = 'absent'", "lack these extensions: absent"),
    ]:
        execute_on(source_url, statement)
        result = shared_cluster.run("tenant", "import", "refused", "--follow", "--from", source_url, check=False)
        assert result.returncode == 1 and expected_text in result.stderr and "pg_dump" not in result.stderr
        assert "refused" not in shared_cluster.run("tenant", "list").stdout
        assert execute_on(source_url, LIST_IMPORT_OBJECTS) == []


def test_failed_cutover_leaves_the_source_writable_and_can_be_repeated(shared_cluster, source_url):
    def run_cutover():
        return shared_cluster.run("tenant", "cutover", "repeated", "--from", source_url, check=False)

    shared_cluster.run("tenant", "import", "repeated", "--follow", "--from", source_url)
    url = shared_cluster.get_url("repeated", admin=True)
    execute_on(source_url, "CREATE TABLE parcel (id int PRIMARY KEY)")
    assert "only the source has table column public.parcel.id" in run_cutover().stderr
    execute_on(url, "CREATE TABLE parcel (id int PRIMARY KEY)")
    assert "does not follow public.parcel" in run_cutover().stderr
    execute_on(url, "ALTER SUBSCRIPTION baton_import REFRESH PUBLICATION")
    wait_until(lambda: execute_on(url, "SELECT srsubstate FROM pg_subscription_rel") == [("r",)], "the table's copy")
    execute_on(source_url, "BEGIN; INSERT INTO parcel VALUES (1); PREPARE TRANSACTION 'pending'")
    assert "prepared transactions: 'pending'" in run_cutover().stderr

    execute_on(source_url, "COMMIT PREPARED 'pending'")
    execute_on(source_url, "INSERT INTO parcel VALUES (2)")
    assert run_cutover().returncode == 0
    assert execute_on(url, "TABLE parcel") == [(1,), (2,)]
