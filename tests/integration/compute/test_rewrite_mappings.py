"""A start-up archive with many auxiliary files."""

from pathlib import Path

from support.storage import wipe_compute_and_pageservers

MAPPING_COUNT = 10000


def test_slot_continues_with_ten_thousand_rewrite_mappings(cluster):
    cluster.create_tenant("shop", settings={"wal_level": "logical"})
    count_mappings = "SELECT count(*) FROM pg_ls_logicalmapdir()"
    with cluster.connect("shop", admin=True) as connection:
        connection.execute("CREATE TABLE parcel (id int); CREATE TABLE other (id int)")
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'test_decoding')")
        # The rewrite of a catalog writes one file for each transaction that has changed it since the slot's position.
        connection.execute(
            f"""DO $$BEGIN FOR index IN 1..{MAPPING_COUNT} LOOP
                  COMMENT ON TABLE other IS 'text';
                  COMMIT;
                END LOOP; END$$"""
        )
        connection.execute("INSERT INTO parcel VALUES (1)")
        connection.execute("VACUUM FULL pg_description")
        assert connection.execute(count_mappings).fetchone()[0] >= MAPPING_COUNT

    wipe_compute_and_pageservers(cluster, "shop")

    # The start creates none of the files, and the first decoding all.
    assert cluster.query(count_mappings, name="shop", admin=True) == [(0,)]
    cluster.query("SELECT FROM pg_logical_slot_peek_changes('feed', NULL, 1)", name="shop", admin=True)
    assert cluster.query(count_mappings, name="shop", admin=True)[0][0] >= MAPPING_COUNT
    changes = "SELECT data FROM pg_logical_slot_get_changes('feed', NULL, NULL) WHERE data ^@ 'table'"
    assert cluster.query(changes, name="shop", admin=True) == [("table public.parcel: INSERT: id[integer]:1",)]


def test_slot_continues_with_more_mappings_than_page_servers_keep(cluster):
    def create_and_rewrite(table_name, rewrite_count):
        """Decoding the row needs the mappings of its transaction's rows in pg_attribute."""
        connection.execute(
            f"""CREATE TABLE {table_name} (id int); INSERT INTO {table_name} VALUES (1);
                ALTER TABLE {table_name} ADD weight int; INSERT INTO {table_name} VALUES (2, 3)"""
        )
        for _ in range(rewrite_count):
            connection.execute("VACUUM FULL pg_attribute")
        return [f"table public.{table_name}: INSERT: id[integer]:{row}" for row in ("1", "2 weight[integer]:3")]

    cluster.create_tenant("shop", settings={"wal_level": "logical", "shared_buffers": "128MB"})
    columns = ", ".join(f"value_{index} int" for index in range(1000))
    with cluster.connect("shop", admin=True) as connection:
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'test_decoding')")
        connection.execute("; ".join(f"CREATE TABLE item_{index} ({columns})" for index in range(100)))
        # Each rewrite adds 3.6 MB of mappings.
        expected_changes = create_and_rewrite("parcel", 10) + create_and_rewrite("scan", 2)
        assert connection.execute("SELECT sum(size) FROM pg_ls_logicalmapdir()").fetchone()[0] > 40 * 2**20

    wipe_compute_and_pageservers(cluster, "shop")

    assert (
        Path(cluster.wait_for_primary("shop")["primary"]["data_dir"]) / "baton_packed_mappings"
    ).stat().st_size < 2**25
    changes = "SELECT data FROM pg_logical_slot_get_changes('feed', NULL, NULL) WHERE data ^@ 'table'"
    assert [change for (change,) in cluster.query(changes, name="shop", admin=True)] == expected_changes
    assert cluster.query("SELECT min(size) FROM pg_ls_logicalmapdir()", name="shop", admin=True)[0][0] >= 36
