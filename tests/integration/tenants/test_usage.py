"""Usage, storage quotas, and the costs of statements."""

import json

import psycopg
import pytest

from support.api import ApiClient
from support.control_plane import make_s3_client, select_controller
from support.monitoring import get_http_addresses, list_metric_values, wait_for_event
from support.waiting import wait_until

MIB = 1 << 20
CREATE_TABLE = "CREATE TABLE item (id serial PRIMARY KEY, payload text DEFAULT repeat('x', 950))"


def insert_rows(connection, size_mib):
    connection.execute(f"INSERT INTO item SELECT FROM generate_series(1, {size_mib * 1024})")


def list_usage(cluster, *flags):
    return json.loads(cluster.run("usage", "--json", *flags).stdout)


def read_usage_objects(cluster):
    client = make_s3_client(cluster)
    entries = client.list_objects_v2(Bucket="baton", Prefix="usage.").get("Contents", [])
    return [client.get_object(Bucket="baton", Key=entry["Key"])["Body"].read() for entry in entries]


def test_usage_outlives_computes_nodes_and_its_tenant(new_cluster):
    cluster = new_cluster
    cluster.start(node_options={"controller.usage_upload_interval": "1s"})
    cluster.create_tenant("metered", "--project=shop", "--storage-quota=64MB", "--memory=1GB")
    cluster.create_tenant("unused", "--project=shop", "--no-start")
    with cluster.connect("metered") as connection:
        connection.execute(CREATE_TABLE)
        insert_rows(connection, 25)
        connection.execute("SELECT count(md5(generate_series::text)) FROM generate_series(1, 3000000)")
    wait_for_event(cluster, "storage_quota", r"use [89]\d% of the storage quota of 64 MiB", "metered")

    def find_complete_usage():
        [row] = list_usage(cluster, "--tenant=metered")
        return row["cpu_seconds"] > 0.3 and row["wal_bytes"] > 24 * MIB and row["current_bytes"] > 52 * MIB and row

    wait_until(find_complete_usage, "the usage of the statements")
    addresses = get_http_addresses(cluster).values()
    assert list_metric_values(addresses, "baton_compute_cpu_seconds_total", 'project="shop"')[0] > 0.3
    assert 0.8 < list_metric_values(addresses, "baton_tenant_storage_quota_usage_ratio")[0] < 1
    cluster.run("tenant", "set", "metered", "--suspend-after=1s")
    wait_until(lambda: cluster.get_tenant("metered")["primary"] is None, "the suspension")
    metered, unused = list_usage(cluster, "--project=shop")
    assert 24 * MIB < metered["wal_bytes"] < 40 * MIB
    assert 0.35 < metered["memory_gib_hours"] * 3600 / metered["compute_seconds"] < 1
    assert unused["compute_seconds"] == 0 and unused["current_bytes"] > 10 * MIB and unused["retained_bytes"] > 0
    client = ApiClient(cluster, "read", "shop")
    [project] = client.fetch_result("GET", "/v1/usage?by_project=true")["usage"]
    assert project["wal_bytes"] == metered["wal_bytes"] and project["current_bytes"] > 70 * MIB
    page = client.fetch_result("GET", "/v1/usage?limit=1")
    page = client.fetch_result("GET", f"/v1/usage?limit=1&after={page['next']}")
    assert [row["tenant"] for row in page["usage"]] == ["unused"] and page["next"] is None

    cluster.run("tenant", "flush", "metered")
    wait_until(lambda: list_usage(cluster, "--tenant=metered")[0]["retained_bytes"] > MIB // 4, "the retained size")
    cluster.create_tenant("marker", "--no-start")
    wait_until(lambda: any(b"marker" in content for content in read_usage_objects(cluster)), "a later upload")
    cluster.run("tenant", "delete", "metered")
    cluster.stop()
    cluster.start()
    hours = list_usage(cluster, "--tenant=metered", "--hourly", "--since=90d")
    assert sum(row["wal_bytes"] for row in hours) == metered["wal_bytes"]
    assert all(row["hour"].endswith(":00:00.000000Z") for row in hours)


def test_usage_survives_the_crash_of_all_but_one_controller_and_a_restart(new_cluster):
    def get_wal_bytes():
        return sum(row["wal_bytes"] for row in list_usage(cluster, "--tenant=main"))

    cluster = new_cluster
    cluster.start("--controllers=2")
    with cluster.connect() as connection:
        connection.execute(CREATE_TABLE)
        insert_rows(connection, 10)
    wal_sizes = []
    for controller_id in ("controller-1", "controller-2"):
        select_controller(cluster, controller_id)
        wal_sizes.append(wait_until(lambda: (size := get_wal_bytes()) > 10 * MIB and size, "the usage of the insert"))
    assert not read_usage_objects(cluster)
    for node_id in ("controller-1", "agent-1", "agent-2"):
        cluster.kill_node(node_id)
    assert wal_sizes[1] <= get_wal_bytes() < 15 * MIB

    cluster.stop()
    cluster.start()
    assert wal_sizes[1] <= get_wal_bytes() < 15 * MIB


def test_storage_quota_refuses_only_growth(shared_cluster):
    shared_cluster.create_tenant("limited")
    with shared_cluster.connect("limited") as connection:
        connection.execute(CREATE_TABLE)
        insert_rows(connection, 40)
        connection.execute("CREATE PROCEDURE truncate_items() LANGUAGE sql AS 'TRUNCATE item'")
        shared_cluster.run("tenant", "set", "limited", "--storage-quota=64MB")
        for _ in range(2):
            for statement in ("CREATE INDEX ON item (id)", "CREATE TABLE copy AS TABLE item"):
                with pytest.raises(psycopg.errors.DiskFull, match="storage quota of 64 MB"):
                    connection.execute(statement)
            with pytest.raises(psycopg.errors.DiskFull):
                insert_rows(connection, 1)
            shared_cluster.swap("limited")
        connection.execute("BEGIN; CALL truncate_items(); ROLLBACK")
        assert connection.execute("SELECT count(*) FROM item").fetchone() == (40 * 1024,)
        assert connection.execute("SELECT baton.get_outcome('unused')").fetchone() == ("aborted",)
        connection.execute("DELETE FROM item WHERE id % 40 > 0")
        connection.execute("VACUUM (FULL, ANALYZE) item")
        insert_rows(connection, 20)

        with pytest.raises(psycopg.errors.DiskFull):
            insert_rows(connection, 100)
        size_query = "SELECT sum(pg_database_size(oid)) FROM pg_database"
        assert 60 * MIB < shared_cluster.query(size_query, name="limited", admin=True)[0][0] <= 65 * MIB
        connection.execute("TRUNCATE item")
        insert_rows(connection, 20)
        with pytest.raises(psycopg.errors.DiskFull):
            connection.execute("CREATE DATABASE copy TEMPLATE limited")


def test_invalid_sizes_are_refused(shared_cluster):
    for flag, expected_error in {
        "--storage-quota=1MB": "storage_quota_bytes=1048576 is not between",
        "baton.storage_quota=0": "use the option --storage-quota",
        "--memory=2GB..1GB": "min_memory_bytes=2147483648 is not between",
        "--memory=1GB..0": "requires a nonzero memory_limit_bytes",
        "--memory=0..1GB": "MIN must not be 0",
        "--memory=1GB..": "--memory",
    }.items():
        result = shared_cluster.run("tenant", "set", "main", flag, check=False)
        assert result.returncode != 0 and expected_error in result.stderr, flag


def test_most_expensive_statements_are_listed_without_constants(shared_cluster):
    with shared_cluster.connect() as connection:
        connection.execute("SELECT pg_sleep(1.2), 'confidential' AS note")
        connection.execute("SELECT pg_sleep(%s),\n%s AS note -- confidential", (1.5, "other"))
        connection.execute("SELECT pg_sleep(1.1)")
    shared_cluster.swap()
    statements = json.loads(shared_cluster.run("tenant", "queries", "main", "--json").stdout)
    assert [row["query"] for row in statements[:2]] == ["SELECT pg_sleep(?), ? AS note", "SELECT pg_sleep(?)"]
    assert 1.5 <= statements[0]["seconds"] <= 4 and statements[0]["main_state"] == "Timeout"
    assert len(shared_cluster.run("tenant", "queries", "main", "--limit=1").stdout.splitlines()) == 2
