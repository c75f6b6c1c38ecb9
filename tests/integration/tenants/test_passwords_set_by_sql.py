"""Provisioning must not replace a password that SQL has set, whichever release has recorded the last provisioning."""

import psycopg
import pytest

SELECT_MARKER = "SELECT shobj_description(1664, 'pg_tablespace')"


def move_marker_to_role(cluster, name, outdated_marker):
    """Leaves the state of an agent before 4c35059, which updated only the comment of its role."""
    [(marker,)] = cluster.query(SELECT_MARKER, name=name)
    assert marker != outdated_marker
    script = f"COMMENT ON ROLE baton_agent IS '{marker}'; COMMENT ON TABLESPACE pg_global IS '{outdated_marker}'"
    cluster.query(script, name=name, admin=True)


def check_password_is_changed(cluster, name):
    assert cluster.query("SELECT current_user", name=name, password="changed") == [("app",)]
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        cluster.connect(name)


def test_forced_recovery_keeps_the_password(cluster):
    cluster.query("CREATE TABLE item AS SELECT 1 AS id; ALTER ROLE app PASSWORD 'changed'")
    cluster.run("tenant", "flush", "main")
    cluster.wipe_nodes(["keeper-1", "keeper-2"])

    cluster.run("tenant", "recover", "main", "--accept-data-loss")

    check_password_is_changed(cluster, "main")
    assert cluster.query("TABLE item", password="changed") == [(1,)]


def test_rotation_that_only_the_role_records_is_not_repeated(shared_cluster):
    cluster = shared_cluster
    cluster.create_tenant("rotated")
    [(first_marker,)] = cluster.query(SELECT_MARKER, name="rotated")
    cluster.run("tenant", "set", "rotated", "--rotate-passwords")
    move_marker_to_role(cluster, "rotated", first_marker)
    cluster.query("ALTER ROLE app PASSWORD 'changed'", name="rotated")

    cluster.swap("rotated")

    check_password_is_changed(cluster, "rotated")


def test_restore_keeps_the_passwords_of_a_branch_that_only_the_role_records(shared_cluster):
    cluster = shared_cluster
    [(source_marker,)] = cluster.query(SELECT_MARKER)
    cluster.run("tenant", "branch", "main", "copy")
    move_marker_to_role(cluster, "copy", source_marker)
    cluster.query("CREATE ROLE clerk LOGIN PASSWORD 'secret'", name="copy")
    [(lsn,)] = cluster.query("SELECT pg_current_wal_flush_lsn()::text", name="copy")

    cluster.run("tenant", "restore", "copy", "--at", lsn)

    assert cluster.query("SELECT current_user", name="copy", user="clerk", password="secret") == [("clerk",)]
