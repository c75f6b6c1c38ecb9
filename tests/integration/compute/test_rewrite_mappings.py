"""A start-up archive with many auxiliary files."""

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
