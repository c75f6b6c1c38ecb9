"""A replica starts whatever the tenant contains, and without object storage."""

import contextlib

import psycopg

from support.processes import kill_tree
from support.waiting import wait_until


def wait_for_replica_rows(cluster):
    def try_count_rows():
        with contextlib.suppress(psycopg.OperationalError):
            return cluster.query("SELECT count(*) FROM item", replica=True)

    return wait_until(try_count_rows, "a read on a replica", timeout=25)[0][0]


def test_replica_starts_with_an_in_place_tablespace(cluster):
    with cluster.connect(admin=True) as connection:
        connection.execute("SET allow_in_place_tablespaces = on")
        connection.execute("CREATE TABLESPACE archive LOCATION ''")
        connection.execute("CREATE TABLE item TABLESPACE archive AS SELECT 1 AS id; GRANT SELECT ON item TO app")
        connection.execute("CHECKPOINT")

    cluster.run("tenant", "set", "main", "--replicas=1")

    assert wait_for_replica_rows(cluster) == 1


def test_replica_restarts_during_an_object_storage_outage(cluster):
    cluster.query("CREATE TABLE item (payload text)")
    cluster.run("tenant", "set", "main", "--replicas=1")
    wait_for_replica_rows(cluster)
    # The keepers trim what the page servers have uploaded, which includes the last checkpoint.
    for _ in range(3):
        cluster.query("INSERT INTO item SELECT repeat('x', 500) FROM generate_series(1, 30000)")
        cluster.run("tenant", "flush", "main")
        cluster.query("SELECT pg_sleep(1)")
    cluster.run("blob", "fault", "--outage")

    kill_tree(cluster.get_tenant()["replicas"][0]["pid"])

    assert wait_for_replica_rows(cluster) == 90000
