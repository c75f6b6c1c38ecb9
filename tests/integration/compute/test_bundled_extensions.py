"""A tenant's owner uses the extensions of `--extension` through swaps, suspensions, branches and imports."""

import json
import time
from pathlib import Path

import psycopg
import pytest

from support.computes import crash_primary, wait_for_event
from support.extensions import build_extensions
from support.libpq_requests import read_result, send_query
from support.processes import kill_trees
from support.storage import MINIMAL_CACHE_SETTINGS, check_verified_pages, get_value
from support.waiting import wait_until


def setup_module():
    build_extensions()


def create_tenant_with_extension(cluster, name, extension, *arguments, **settings):
    cluster.create_tenant(name, "--extension", extension, *arguments, settings={"shared_buffers": "16MB", **settings})
    cluster.query(f"CREATE EXTENSION {extension}", name=name)


def check_index_scan(connection, statement, index_name, expected_rows):
    assert index_name in str(connection.execute(f"EXPLAIN {statement}").fetchall())
    assert connection.execute(statement).fetchall() == expected_rows


def wait_for_suspension(cluster, name):
    wait_until(lambda: cluster.get_tenant(name)["state"] == "suspended", f"the suspension of {name}")


def test_option_extends_the_settings_and_rejects_unknown_names(shared_cluster):
    shared_cluster.create_tenant("options", settings={"shared_preload_libraries": "auto_explain"})
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        shared_cluster.query("CREATE EXTENSION vector", name="options")
    for argument, expected_error in {
        "--extension=absent": '"absent", which is not installed',
        "--extension=../vector": "does not consist of",
        "baton.stateless_libraries=postgis": "has no file postgis.so",
    }.items():
        assert expected_error in shared_cluster.run("tenant", "set", "options", argument, check=False).stderr
    for names in ("pgvector", "pg_stat_statements,vector"):
        shared_cluster.run("tenant", "set", "options", "--extension", names)
    shared_cluster.query("CREATE EXTENSION vector; CREATE EXTENSION pg_stat_statements", name="options")
    rows = shared_cluster.query("SHOW shared_preload_libraries", name="options", admin=True)
    assert rows == [("baton,auto_explain,pg_stat_statements",)]


def test_vector_indexes_are_verified_and_the_session_survives_a_crash(shared_cluster):
    def insert_vectors(first_id):
        row = "SELECT id, ARRAY[id % 10, id / 10 % 10, id / 100]::vector AS value"
        rows = f"{row} FROM generate_series({first_id}, {first_id + 999}) id"
        connection.execute(f"INSERT INTO item SELECT id, value, value FROM ({rows}) AS source")

    create_tenant_with_extension(shared_cluster, "vector", "vector", **MINIMAL_CACHE_SETTINGS)
    with shared_cluster.connect("vector") as connection:
        connection.execute("CREATE TABLE item (id int, hnsw vector(3), ivfflat vector(3))")
        insert_vectors(0)
        for method in ("hnsw", "ivfflat"):
            connection.execute(f"CREATE INDEX {method}_index ON item USING {method} ({method} vector_l2_ops)")
        insert_vectors(1000)
        connection.execute("DELETE FROM item WHERE id % 100 = 56")
        connection.execute("VACUUM item")
        connection.execute("SET enable_seqscan = off; SET hnsw.ef_search = 500; SET ivfflat.probes = 100")
        check_verified_pages(shared_cluster, "vector", min_page_count=100)
        crash_primary(shared_cluster, "vector")

        assert get_value(connection, "SHOW hnsw.ef_search") == "500"
        for method in ("hnsw", "ivfflat"):
            statement = f"SELECT id FROM item ORDER BY {method} <-> '[5.4,5.1,9.4]' LIMIT 3"
            check_index_scan(connection, statement, f"{method}_index", [(955,), (1055,), (965,)])


def test_postgis_indexes_are_verified_and_the_session_survives_a_crash(shared_cluster):
    create_tenant_with_extension(shared_cluster, "postgis", "postgis", **MINIMAL_CACHE_SETTINGS)
    with shared_cluster.connect("postgis") as connection:
        connection.execute("CREATE TABLE depot (id int, gist geometry, spgist geometry, brin geometry)")
        insert = """INSERT INTO depot SELECT id, point, point, point
                    FROM generate_series(%s::int, %s) id, ST_Point(id %% 100, id / 100) AS point"""
        connection.execute(insert, (0, 3999))
        for method in ("gist", "spgist", "brin"):
            connection.execute(f"CREATE INDEX {method}_index ON depot USING {method} ({method})")
        connection.execute(insert, (4000, 7999))
        connection.execute("INSERT INTO spatial_ref_sys (srid, proj4text) VALUES (900000, '+proj=merc +R=6378137')")
        connection.execute("CREATE EXTENSION postgis_topology; SELECT topology.CreateTopology('roads')")
        connection.execute("SET enable_seqscan = off")
        check_verified_pages(shared_cluster, "postgis", min_page_count=100)
        crash_primary(shared_cluster, "postgis")

        for method in ("gist", "spgist", "brin"):
            statement = f"SELECT id FROM depot WHERE {method} && ST_MakeEnvelope(13, 39, 13.5, 40) ORDER BY id"
            check_index_scan(connection, statement, f"{method}_index", [(3913,), (4013,)])
        # PROJ reads its own database from inside the compute's sandbox.
        for srid in (3857, 900000):
            assert get_value(connection, f"SELECT round(ST_X(ST_Transform(ST_Point(1, 0, 4326), {srid})))") == 111319


def test_request_with_volatile_functions_of_the_extensions_is_repeated_after_a_crash(shared_cluster):
    create_tenant_with_extension(shared_cluster, "repeated", "postgis", "--extension=pg_cron,pgaudit")
    with shared_cluster.connect("repeated", admin=True) as connection, shared_cluster.connect("repeated") as blocker:
        for extension in ("postgis_topology", "pg_cron", "pgaudit"):
            connection.execute(f"CREATE EXTENSION {extension}")
        connection.execute("SELECT topology.CreateTopology('roads')")
        blocker.execute("BEGIN; SELECT pg_advisory_xact_lock(1)")
        send_query(
            connection,
            """DO $$ BEGIN
                   CREATE TABLE stop AS SELECT ST_GeneratePoints(ST_MakeEnvelope(0, 0, 1, 1), 3);
                   PERFORM topology.TopoGeo_AddPoint('roads', ST_Point(0, 0)), cron.schedule('@yearly', 'SELECT');
                   PERFORM pg_advisory_xact_lock(1);
               END $$""",
        )
        with shared_cluster.connect("repeated", admin=True) as observer:
            wait_for_event(observer, connection, "advisory")
        crash_primary(shared_cluster, "repeated")

        assert read_result(connection).error_message == b""
        assert read_result(connection) is None
        assert get_value(connection, "SELECT count(*) FROM stop, roads.node, cron.job") == 1
        blocker.execute("ROLLBACK")


def test_audit_log_names_the_role_and_the_session_survives_a_swap(shared_cluster):
    create_tenant_with_extension(shared_cluster, "audited", "pgaudit", **{"pgaudit.log": "all"})
    with shared_cluster.connect("audited") as connection:
        connection.execute("CREATE TABLE parcel (id int)")
        shared_cluster.swap("audited")
        connection.execute("DROP TABLE parcel")
    # The agent copies the log asynchronously.
    wait_until(lambda: "DROP TABLE" in shared_cluster.read_tenant_log("audited"), "the entry of DROP TABLE")
    lines = [line for line in shared_cluster.read_tenant_log("audited").splitlines() if "AUDIT" in line]
    assert any("app@audited" in line and "DROP TABLE,TABLE,public.parcel" in line for line in lines)
    assert not any("baton_agent" in line for line in lines)


def test_wal2json_slot_and_its_session_survive_a_swap(shared_cluster):
    shared_cluster.create_tenant("changes", "--extension=wal2json")
    with shared_cluster.connect("changes", admin=True) as connection:
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'wal2json')")
        connection.execute("CREATE TABLE parcel (id int); INSERT INTO parcel VALUES (7)")
        shared_cluster.swap("changes")
        rows = connection.execute("SELECT data FROM pg_logical_slot_get_changes('feed', NULL, NULL)").fetchall()
    assert [change["columnvalues"] for (data,) in rows for change in json.loads(data)["change"]] == [[7]]


def test_cron_jobs_survive_swaps_prevent_suspension_and_start_disabled_in_a_branch(shared_cluster):
    def wait_for_run(name):
        statement = "SELECT 1 FROM run WHERE (term, database) = (baton.get_term(), current_database())"
        wait_until(lambda: cluster.query(statement, name=name), f"a run in the current term of {name}")

    cluster = shared_cluster
    create_tenant_with_extension(cluster, "jobs", "pg_cron", **{"cron.database_name": "jobs"})
    cluster.query("CREATE TABLE run (term bigint, role name, database name, time timestamptz)", name="jobs")
    command = "INSERT INTO run VALUES (baton.get_term(), user, current_database(), now())"
    cluster.query("SELECT cron.schedule('log', '1 seconds', %s)", [command], name="jobs")
    with pytest.raises(psycopg.Error, match="must be superuser"):
        cluster.query("SELECT cron.alter_job(1, username => 'postgres')", name="jobs")
    for interrupt in (type(cluster).swap, crash_primary):
        wait_for_run("jobs")
        interrupt(cluster, "jobs")
    wait_for_run("jobs")
    assert cluster.query("SELECT DISTINCT role FROM run", name="jobs") == [("app",)]

    term = cluster.get_tenant("jobs")["term"]
    cluster.run("tenant", "set", "jobs", "--suspend-after=1s")
    cluster.run("tenant", "branch", "jobs", "copy")
    wait_for_suspension(cluster, "copy")
    # The source has been idle for longer than its branch.
    time.sleep(1)
    assert cluster.query("SELECT baton.get_term()", name="jobs") == [(term,)]
    assert cluster.query("SELECT DISTINCT database FROM run", name="copy") == [("jobs",)]
    cluster.query("SELECT cron.unschedule('log')", name="jobs")
    cluster.run("tenant", "set", "copy", "--reset", "cron.launch_active_jobs")
    wait_for_run("copy")
    wait_for_suspension(cluster, "jobs")


def test_cron_run_that_falls_due_without_a_primary_starts_once(cluster):
    def count_runs():
        return cluster.query("SELECT count(*) FROM run WHERE time >= to_timestamp(%s)", [due_time], name="jobs")[0][0]

    create_tenant_with_extension(cluster, "jobs", "pg_cron")
    cluster.query("CREATE TABLE run (time timestamptz DEFAULT now())", name="jobs")
    cluster.query("SELECT cron.schedule('* * * * *', 'INSERT INTO run DEFAULT VALUES')", name="jobs")
    minute_path = Path(cluster.get_tenant("jobs")["primary"]["data_dir"]) / "baton_replication_cron_minute"
    wait_until(minute_path.exists, "the launcher to see the job")
    cluster.query("CREATE TABLE later_commit ()", name="jobs")
    [(earlier_time,)] = cluster.query("SELECT clock_timestamp()::text", name="jobs")
    agents = cluster.list_nodes("agent")
    wait_until(lambda: time.time() % 60 < 55, "a time before the end of a minute")
    due_time = time.time() // 60 * 60 + 60
    kill_trees([agent["pid"] for agent in agents])
    wait_until(lambda: time.time() > due_time + 1, "the next minute", timeout=70)
    for agent in agents:
        cluster.start_node(agent["id"])

    wait_until(count_runs, "the missed run", timeout=30)
    for interrupt in (type(cluster).swap, crash_primary):
        interrupt(cluster, "jobs")
        time.sleep(2)
    assert count_runs() <= 1 + (time.time() - due_time) // 60

    cluster.run("tenant", "restore", "jobs", "--at", earlier_time)
    query = "SELECT 1 FROM pg_stat_activity WHERE application_name = 'pg_cron scheduler'"
    wait_until(lambda: cluster.query(query, name="jobs", admin=True), "the restored tenant's launcher")
    time.sleep(2)
    assert count_runs() <= (time.time() - due_time) // 60


def test_import_keeps_partition_maintenance_disabled_until_it_is_enabled(shared_cluster):
    def count_partitions(name):
        return cluster.query("SELECT count(*) FROM pg_partition_tree('scan')", name=name)[0][0]

    cluster = shared_cluster
    create_tenant_with_extension(cluster, "source", "pg_cron", "--extension=pg_partman")
    cluster.query(
        """CREATE EXTENSION pg_partman; CREATE TABLE scan (id int PRIMARY KEY) PARTITION BY RANGE (id);
           SELECT create_parent('public.scan', 'id', '10');
           SELECT cron.schedule('1 seconds', 'SELECT run_maintenance()')""",
        name="source",
    )
    result = cluster.run("tenant", "import", "imported", "--from", cluster.get_url("source", admin=True))
    assert cluster.query("SHOW cron.launch_active_jobs", name="imported", admin=True) == [("off",)]
    cluster.query("INSERT INTO scan VALUES (35)", name="imported")
    cluster.run(*result.stderr.splitlines()[-1].split()[1:])
    statement = "SELECT status FROM cron.job_run_details WHERE database = 'imported' AND end_time NOTNULL"
    assert wait_until(lambda: cluster.query(statement, name="imported", admin=True), "a run")[0] == ("succeeded",)
    assert count_partitions("imported") > count_partitions("source")
