"""The open bugs in which a failure has an effect, or a success lacks one."""

from support.cluster import run_program
from support.known_issues import expect_bug, mark_open_bug


@mark_open_bug()
def test_committed_token_is_not_aborted_after_a_restore_of_its_table(cluster, tmp_path):
    cluster.query("SELECT baton.tag_transaction('paid'); CREATE TABLE payment AS SELECT 1 AS id")
    cluster.create_tenant("target")
    run_program("pg_dump", "--format=custom", "--file", tmp_path / "dump", cluster.get_url())
    run_program("pg_restore", "--table=payment", "--dbname", cluster.get_url("target"), tmp_path / "dump")
    assert cluster.query("TABLE payment", name="target") == [(1,)]

    outcome = cluster.query("SELECT baton.get_outcome('paid')", name="target")

    with expect_bug():
        assert outcome != [("aborted",)]
