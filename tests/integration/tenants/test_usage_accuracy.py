"""Usage stays right through swaps, restarts, deletions and moves."""

import json

from support.processes import kill_tree
from support.waiting import wait_until

MIB = 1 << 20
INSERT_ROWS = "INSERT INTO item SELECT repeat('x', 1000) FROM generate_series(1, {})"


def get_usage(cluster, *flags):
    rows = json.loads(cluster.run("usage", "--json", *flags).stdout)
    return {name: sum(row[name] or 0 for row in rows) for name in ("wal_bytes", "current_bytes")}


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
