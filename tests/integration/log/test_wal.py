"""The WAL stays readable by PostgreSQL's tools, and terms continue it wherever it ends."""

import os
import re
import threading

import psycopg
import pytest

from support.cluster import run_program
from support.processes import kill_tree
from support.waiting import wait_until

# `postgres/build --stock` makes a build without patches. No patch changes pg_waldump's sources.
PG_WALDUMP = os.environ.get("BATON_STOCK_PG_WALDUMP", "pg_waldump")


def dump_wal(cluster, name, output_directory, *arguments):
    """Returns pg_waldump's lines for the tenant's whole WAL. pg_waldump fails on any invalid record."""
    wal_range = cluster.run("tenant", "export-wal", name, output_directory, *arguments).stdout.split()
    return run_program(PG_WALDUMP, "--path", output_directory, *wal_range).stdout.splitlines()


def commit_row(cluster, name, value):
    """Returns the transaction id of the commit."""
    statement = "INSERT INTO numbers VALUES (%s) RETURNING pg_current_xact_id()::text::bigint"
    return cluster.query(statement, (value,), name)[0][0]


def list_commits(lines):
    return {int(match[1]) for line in lines if (match := re.search(r"tx: +(\d+),.* desc: COMMIT ", line))}


def count_matches(lines, text):
    return sum(text in line for line in lines)


def test_pg_waldump_reads_wal_across_swaps_and_from_object_storage(shared_cluster, tmp_path):
    cluster, name = shared_cluster, "swapped"
    cluster.create_tenant(name)
    cluster.query("CREATE TABLE numbers (value int PRIMARY KEY)", name=name)
    xids = {commit_row(cluster, name, 0)}
    cluster.swap(name)
    xids.add(commit_row(cluster, name, 1))
    cluster.query("SELECT pg_switch_wal()", name=name, admin=True)
    cluster.run("tenant", "flush", name)
    cluster.wait_for_primary(name, above_term=cluster.kill_primary(name))
    xids.add(commit_row(cluster, name, 2))

    lines = dump_wal(cluster, name, tmp_path / "wal")

    assert xids <= list_commits(lines)
    assert count_matches(lines, "CHECKPOINT_SHUTDOWN") >= 3
    assert count_matches(lines, "SWITCH") == 1


def test_term_continues_log_that_ends_inside_record(shared_cluster, tmp_path):
    cluster, name = shared_cluster, "interrupted"
    cluster.create_tenant(name, "--replicas", 1)
    cluster.query("CREATE TABLE numbers (value int PRIMARY KEY)", name=name)
    with cluster.connect(name, admin=True) as writer, cluster.connect(name, admin=True) as observer:
        # pg_current_wal_flush_lsn passes the limit while the record is being copied into the WAL buffers.
        limit = observer.execute("SELECT pg_current_wal_insert_lsn() + 1000000").fetchone()[0]
        tenant = cluster.wait_for_primary(name)

        def emit_message():
            with pytest.raises(psycopg.OperationalError):
                writer.execute("SELECT pg_logical_emit_message(false, 'large', repeat('x', 300000000), true)")

        thread = threading.Thread(target=emit_message)
        thread.start()
        wait_until(
            lambda: observer.execute("SELECT pg_current_wal_flush_lsn() > %s", (limit,)).fetchone()[0],
            "the start of the record to be flushed",
            interval=0.001,
        )
        kill_tree(tenant["primary"]["pid"])
        thread.join()
    cluster.wait_for_primary(name, above_term=tenant["term"])
    xid = commit_row(cluster, name, 7)

    assert cluster.query("TABLE numbers", name=name, replica=True) == [(7,)]
    lines = dump_wal(cluster, name, tmp_path / "wal")
    assert count_matches(lines, "OVERWRITE_CONTRECORD") == 1
    assert xid in list_commits(lines)


def test_pg_waldump_reads_branch_that_starts_inside_segment(shared_cluster, tmp_path):
    cluster = shared_cluster
    cluster.query("CREATE TABLE numbers (value int PRIMARY KEY)")
    source_xid = commit_row(cluster, "main", 0)
    cluster.run("tenant", "branch", "main", "branch")
    branch_xid = commit_row(cluster, "branch", 1)

    commits = list_commits(dump_wal(cluster, "branch", tmp_path / "wal"))

    assert branch_xid in commits and source_xid not in commits


@pytest.mark.parametrize(
    "arguments, message",
    [
        (["missing", "new"], "does not exist"),
        (["main", "."], "not an empty directory"),
        (["main", "new", "--start", "FF/0"], "beyond the end"),
        (["main", "new", "--start", "soon"], "soon"),
    ],
)
def test_export_rejects_bad_arguments(shared_cluster, tmp_path, arguments, message):
    (tmp_path / "existing").touch()

    result = shared_cluster.run("tenant", "export-wal", *arguments, check=False, cwd=tmp_path)

    assert result.returncode == 1 and message in result.stderr
    assert os.listdir(tmp_path) == ["existing"]
