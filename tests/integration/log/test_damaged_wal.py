"""The manual's procedure for committed WAL that is damaged on every keeper."""

import os
import signal
from pathlib import Path

import psycopg
import pytest

from support.processes import kill_trees
from support.waiting import wait_until


def damage_every_copy(cluster, notes, swaps_primary, wipes_pageservers):
    """Commits one row for each of notes, and corrupts the WAL of the row 'corrupted' before it is uploaded."""
    cluster.create_tenant("neighbor")
    cluster.query("CREATE TABLE item (note text)")
    cluster.run("tenant", "flush", "main")
    cluster.run("blob", "fault", "--outage")
    cluster.query("CREATE TABLE item AS SELECT 7 AS id", name="neighbor")
    keepers = cluster.list_nodes("keeper")
    pageservers = cluster.list_nodes("pageserver") if wipes_pageservers else []
    primary_pid = cluster.wait_for_primary()["primary"]["pid"]
    for note in notes:
        cluster.query("INSERT INTO item VALUES (%s)", (note,))
    if swaps_primary:
        # A new primary starts only after the keepers have stored the commit position and a page server has reached it.
        cluster.swap()
        primary_pid = cluster.wait_for_primary()["primary"]["pid"]
    for keeper in keepers:
        os.kill(keeper["pid"], signal.SIGSTOP)
    kill_trees([primary_pid] + [keeper["pid"] for keeper in keepers])
    for pageserver in pageservers:
        cluster.kill_node(pageserver["id"], wipe=True)
    for keeper in keepers:
        [path] = [path for path in Path(keeper["data_dir"]).glob("*/*.segment") if b"corrupted" in path.read_bytes()]
        path.write_bytes(path.read_bytes().replace(b"corrupted", b"CORRUPTED"))
    cluster.run("blob", "fault", "--clear")
    for node in pageservers + keepers:
        cluster.start_node(node["id"])


def check_recovery(cluster, expected_notes):
    cluster.run("tenant", "recover", "main", "--accept-data-loss")
    cluster.query("INSERT INTO item VALUES ('recovered')")
    assert [note for (note,) in cluster.query("TABLE item")] == [*expected_notes, "recovered"]
    assert cluster.query("TABLE item", name="neighbor") == [(7,)]
    assert "needs no recovery" in cluster.run("tenant", "recover", "neighbor", check=False).stderr
    cluster.run("tenant", "flush", "main")
    wait_until(lambda: {keeper["state"] for keeper in cluster.list_nodes("keeper")} == {"up"}, "every keeper to be up")


@pytest.mark.parametrize("swaps_primary", [True, False], ids=["commit_position_stored", "commit_position_lost"])
def test_damaged_wal_is_an_error_until_the_tenant_is_recovered(cluster, swaps_primary):
    damage_every_copy(cluster, ["intact", "corrupted", "later"], swaps_primary, wipes_pageservers=True)
    with pytest.raises(psycopg.OperationalError, match="damaged on every keeper. Run `baton tenant recover`"):
        cluster.query("TABLE item")
    plan = cluster.run("tenant", "recover", "main", check=False)
    assert plan.returncode == 1 and "the WAL is damaged" in plan.stdout, plan.stdout + plan.stderr
    check_recovery(cluster, ["intact"])


def test_recovery_keeps_damaged_wal_that_a_page_server_has_ingested(cluster):
    notes = ["intact", "corrupted", "later"]
    damage_every_copy(cluster, notes, swaps_primary=True, wipes_pageservers=False)
    cluster.query("INSERT INTO item VALUES ('last')")
    check_recovery(cluster, [*notes, "last"])
