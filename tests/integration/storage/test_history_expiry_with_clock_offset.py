"""A page server's wrong clock neither shortens the retention nor stops expiry."""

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


def wait_for_expiry(cluster, name, lsn):
    indexes = itertools.count()

    def has_expired():
        arguments = (name, f"probe{next(indexes)}", "--at", lsn, "--no-start")
        return "retained history" in cluster.run("tenant", "branch", *arguments, check=False).stderr

    wait_until(has_expired, f"the expiry of lsn={lsn} of {name}", interval=1)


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

    wait_for_expiry(cluster, "expiring", expiring_lsn)

    cluster.run("tenant", "branch", "main", "old", "--at", lsn)
    assert cluster.query("SELECT count(*) FROM item", name="old") == [(100,)]


def test_history_expires_after_an_upload_with_a_clock_that_was_ahead(new_cluster):
    cluster = new_cluster
    cluster.start("--pageservers", "1", node_options={"pageserver.deletion_delay": "1s"})
    restart_with_clock_offset(cluster, "pageserver-1", MONTH_SECONDS)
    cluster.query("CREATE TABLE earlier ()")
    cluster.run("tenant", "flush", "main")
    restart_with_clock_offset(cluster, "pageserver-1", 0)
    lsn = write_restore_point(cluster, "main")

    cluster.run("tenant", "set", "main", "--retention", "2s")

    wait_for_expiry(cluster, "main", lsn)
