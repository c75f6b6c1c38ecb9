"""A page server's wrong clock does not shorten the retention."""

import itertools

import pytest

from support.clocks import restart_with_clock_offset
from support.waiting import wait_until

MONTH_SECONDS = 30 * 24 * 3600


def write_restore_point(cluster, name):
    cluster.query("CREATE TABLE item AS SELECT generate_series(1, 100) AS id", name=name)
    [(lsn,)] = cluster.query("SELECT pg_current_wal_flush_lsn()::text", name=name)
    cluster.query("DELETE FROM item", name=name)
    cluster.run("tenant", "flush", name)
    return lsn


@pytest.mark.parametrize("upload_offset,expiry_offset", [(-MONTH_SECONDS, 0), (0, MONTH_SECONDS)])
def test_restore_point_survives_a_clock_offset(new_cluster, upload_offset, expiry_offset):
    cluster = new_cluster
    cluster.start("--pageservers", "1", node_options={"pageserver.deletion_delay": "1s"})
    cluster.create_tenant("expiring")
    restart_with_clock_offset(cluster, "pageserver-1", upload_offset)
    lsn, expiring_lsn = (write_restore_point(cluster, name) for name in ("main", "expiring"))
    restart_with_clock_offset(cluster, "pageserver-1", expiry_offset)
    cluster.query("CREATE TABLE later ()")
    cluster.run("tenant", "flush", "main")
    cluster.run("tenant", "set", "expiring", "--retention", "2s")
    indexes = itertools.count()

    def has_expired():
        arguments = ("expiring", f"probe{next(indexes)}", "--at", expiring_lsn, "--no-start")
        return "retained history" in cluster.run("tenant", "branch", *arguments, check=False).stderr

    wait_until(has_expired, "the expiry of the other tenant's history", interval=1)

    cluster.run("tenant", "branch", "main", "old", "--at", lsn)
    assert cluster.query("SELECT count(*) FROM item", name="old") == [(100,)]
