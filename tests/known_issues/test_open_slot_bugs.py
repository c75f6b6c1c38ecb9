"""The open bugs of replication slots."""

import pytest

from support.known_issues import BugOccurred, expect_bug


@pytest.mark.xfail(raises=BugOccurred, run=False, reason="an open bug; --runxfail creates 400,000 files to show it")
def test_catalog_that_many_transactions_have_changed_can_be_rewritten_behind_a_slot(cluster):
    cluster.create_tenant("depot", settings={"wal_level": "logical", "shared_buffers": "128MB"})
    with cluster.connect("depot", admin=True) as connection:
        connection.execute("CREATE TABLE parcel ()")
        connection.execute("SELECT pg_create_logical_replication_slot('warehouse', 'pgoutput')")
        connection.execute(
            """DO $$ BEGIN FOR index IN 1..10100 LOOP
                 BEGIN COMMENT ON TABLE parcel IS 'text'; EXCEPTION WHEN OTHERS THEN RAISE; END;
               END LOOP; END $$"""
        )
        # Each rewrite adds one mapping file for each of those subtransactions.
        with expect_bug():
            for _ in range(40):
                connection.execute("VACUUM FULL pg_description")
