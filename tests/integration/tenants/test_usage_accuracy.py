"""Usage stays right through swaps, restarts, deletions and moves."""

import json

from support.control_plane import make_s3_client
from support.processes import kill_tree
from support.waiting import wait_until

MIB = 1 << 20
INSERT_ROWS = "INSERT INTO item SELECT repeat('x', 1000) FROM generate_series(1, {})"


def get_usage(cluster, *flags):
    rows = json.loads(cluster.run("usage", "--json", *flags).stdout)
    return {name: sum(row[name] or 0 for row in rows) for name in ("wal_bytes", "current_bytes", "retained_bytes")}


def test_wal_before_a_crash_is_counted_once(shared_cluster):
    cluster = shared_cluster
    cluster.create_tenant("crashing")
    [(start_lsn,)] = cluster.query("SELECT pg_current_wal_lsn()::text", name="crashing")
    cluster.query("CREATE TABLE item (payload text)", name="crashing")
    for _ in range(4):
        tenant = cluster.wait_for_primary("crashing")
        cluster.query(INSERT_ROWS.format(3000), name="crashing")
        kill_tree(tenant["primary"]["pid"])
        cluster.wait_for_primary("crashing", above_term=tenant["term"])
    [(written_bytes,)] = cluster.query("SELECT (pg_current_wal_lsn() - %s)::bigint", [start_lsn], name="crashing")

    wait_until(lambda: get_usage(cluster, "--tenant=crashing")["wal_bytes"] > written_bytes - MIB, "all WAL")
    assert get_usage(cluster, "--tenant=crashing")["wal_bytes"] < written_bytes + MIB


def test_size_includes_writes_that_no_agent_has_reported(new_cluster):
    def is_stored(name):
        objects = client.list_objects_v2(Bucket="baton", Prefix="usage.").get("Contents", [])
        return any(name in client.get_object(Bucket="baton", Key=entry["Key"])["Body"].read() for entry in objects)

    cluster = new_cluster
    cluster.start(node_options={"controller.usage_upload_interval": "1s"})
    client = make_s3_client(cluster)
    cluster.query("CREATE TABLE item (payload text)")
    cluster.run("tenant", "set", "main", "--suspend-after=1s")
    cluster.create_tenant("marker", "--no-start")
    wait_until(lambda: is_stored(b"marker"), "an upload")
    initial_bytes = get_usage(cluster, "--tenant=main")["current_bytes"]
    cluster.stop_node("controller-1")
    cluster.query(INSERT_ROWS.format(10000))
    wait_until(lambda: cluster.get_tenant()["primary"] is None, "the suspension")
    for agent in cluster.list_nodes("agent"):
        cluster.stop_node(agent["id"])
        cluster.start_node(agent["id"])
    cluster.start_node("controller-1")
    # A request for usage would measure the size before the controller has loaded the stored one.
    cluster.wait_until_up("controller-1")
    cluster.create_tenant("later", "--no-start")
    wait_until(lambda: is_stored(b"later"), "an upload after the restart")

    wait_until(lambda: get_usage(cluster, "--tenant=main")["current_bytes"] > initial_bytes + 9 * MIB, "the new size")


def test_sizes_of_a_project_omit_its_purged_tenants(new_cluster):
    def get_sizes(*flags):
        usage = get_usage(cluster, *flags)
        return usage["current_bytes"], usage["retained_bytes"]

    cluster = new_cluster
    cluster.start(node_options={"controller.usage_upload_interval": "1s"})
    for name in ("kept", "purged"):
        cluster.create_tenant(name, "--no-start", "--project=shop")
        wait_until(lambda: get_usage(cluster, f"--tenant={name}")["current_bytes"], "the tenant's size")
    cluster.run("tenant", "delete", "purged", "--purge")

    wait_until(lambda: get_sizes("--by-project", "--project=shop") == get_sizes("--tenant=kept"), "one tenant's sizes")


def test_statements_of_a_former_candidate_are_listed(new_cluster):
    def is_listed():
        return "pg_sleep" in cluster.run("tenant", "queries", "main").stdout

    cluster = new_cluster
    cluster.start("--agents=4")
    wait_until(lambda: cluster.query("SELECT pg_sleep(1)") and is_listed(), "a sample of the statement")
    cluster.run("node", "drain", cluster.get_tenant()["primary"]["agent"])
    assert is_listed()


def test_statement_continues_after_a_string_that_ends_with_a_backslash(cluster):
    def find_statement():
        cluster.query(r"SELECT pg_sleep(1), 'C:\' AS directory")
        return next(
            (line for line in cluster.run("tenant", "queries", "main").stdout.splitlines() if "sleep" in line), ""
        )

    assert "SELECT pg_sleep(?), ? AS directory" in wait_until(find_statement, "a sample of the statement")
