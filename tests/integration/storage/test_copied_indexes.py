"""Indexes return the right rows after their pages were copied through the WAL."""

from support.storage import get_value


def test_brin_index_of_a_copied_database_keeps_its_range_map(cluster):
    def connect(database):
        return cluster.connect(admin=True, dbname=database, options="-c baton.tenant=main")

    summary_query = "SELECT array_agg(pages::text) FROM brin_revmap_data(get_raw_page('parcel_weight', 1))"
    cluster.query("CREATE DATABASE source", admin=True)
    with connect("source") as connection:
        connection.execute(
            """CREATE EXTENSION pageinspect; CREATE TABLE parcel AS SELECT generate_series(1, 5000) AS weight;
               CREATE INDEX parcel_weight ON parcel USING brin (weight) WITH (pages_per_range = 1)"""
        )
        expected_range_map = get_value(connection, summary_query)
    cluster.query("CREATE DATABASE copy TEMPLATE source", admin=True)

    cluster.swap()

    with connect("copy") as connection:
        assert get_value(connection, summary_query) == expected_range_map
        assert get_value(connection, "SELECT brin_summarize_new_values('parcel_weight')") == 0


def test_unlogged_gist_index_returns_each_row_once_after_planned_swaps(cluster):
    insert = "INSERT INTO courier SELECT id, point(random(), random()) FROM generate_series(%s::int, %s::int) AS id"
    cluster.swap()
    with cluster.connect() as connection:
        connection.execute(
            "CREATE UNLOGGED TABLE courier (id int, location point); CREATE INDEX ON courier USING gist (location)"
        )
        connection.execute("SELECT setseed(0.5)")
        connection.execute(insert, [1, 5000])
        # Each change of an index page advances the fake LSN, which has to pass the WAL position.
        for _ in range(150):
            connection.execute("UPDATE courier SET location = point(random(), random())")
            connection.execute("VACUUM courier")
        connection.execute(insert, [5001, 10000])

        cluster.swap()

        connection.execute("SET enable_seqscan = off; SET enable_bitmapscan = off")
        query = "SELECT count(*), count(DISTINCT id) FROM courier WHERE location <@ box '(0,0),(1,1)'"
        assert connection.execute(query).fetchone() == (10000, 10000)
        connection.execute(insert, [10001, 15000])
        assert connection.execute(query).fetchone() == (15000, 15000)
