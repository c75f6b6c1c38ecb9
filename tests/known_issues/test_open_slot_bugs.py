"""The open bugs of replication slots."""

from support.known_issues import expect_bug, mark_open_bug


@mark_open_bug()
def test_catalog_can_be_rewritten_behind_an_inactive_slot(cluster):
    cluster.create_tenant("depot", settings={"wal_level": "logical", "shared_buffers": "128MB"})
    columns = ", ".join(f"value_{index} int" for index in range(1000))
    with cluster.connect("depot", admin=True) as connection:
        connection.execute("SELECT pg_create_logical_replication_slot('warehouse', 'pgoutput')")
        for index in range(100):
            connection.execute(f"CREATE TABLE item_{index} ({columns})")
        connection.execute("VACUUM FULL pg_attribute")
        # Each rewrite adds 3.6 MB of mappings.
        with expect_bug():
            for _ in range(11):
                connection.execute("VACUUM FULL pg_attribute")
