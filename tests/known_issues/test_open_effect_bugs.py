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


@mark_open_bug()
def test_rollback_prepared_returns_the_changes_of_a_slot(cluster):
    cluster.create_tenant("feed", settings={"wal_level": "logical", "max_prepared_transactions": 1})
    read_changes = "SELECT data FROM pg_logical_slot_get_changes('feed', NULL, NULL) WHERE data LIKE 'table%'"
    with cluster.connect("feed", admin=True) as connection:
        connection.execute("CREATE TABLE item (id int); CREATE TABLE processed (data text)")
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'test_decoding')")
        connection.execute("INSERT INTO item VALUES (1)")
        connection.execute("BEGIN")
        assert connection.execute(f"INSERT INTO processed {read_changes}").rowcount == 1
        connection.execute("PREPARE TRANSACTION 'batch'")
        connection.execute("ROLLBACK PREPARED 'batch'")
        changes = connection.execute(read_changes).fetchall()

    with expect_bug():
        assert len(changes) == 1
