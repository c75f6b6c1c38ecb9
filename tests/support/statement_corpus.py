"""Statements that tests make fail at each possible point, and the queries that show their effects."""

CREATE_TABLES = """
    SET client_min_messages = warning; DROP SCHEMA IF EXISTS depot CASCADE; CREATE SCHEMA depot;
    SET search_path = depot, public;
    CREATE TABLE route (id int PRIMARY KEY); INSERT INTO route VALUES (1), (2);
    CREATE TABLE parcel (id int PRIMARY KEY, route_id int REFERENCES route DEFERRABLE INITIALLY DEFERRED, label text);
    INSERT INTO parcel VALUES (1, 1, 'first'), (2, 1, 'second')"""
READ_STATE = """
    SELECT (SELECT array_agg(relname || relnatts ORDER BY relname) FROM pg_class
            WHERE relnamespace = 'depot'::regnamespace),
           (SELECT query_to_xml('SELECT * FROM depot.parcel ORDER BY id', true, false, '')::text
            WHERE to_regclass('depot.parcel') IS NOT NULL)"""
COUNT_LOCKS = "SELECT count(*) FROM pg_locks WHERE pid = %s AND locktype <> 'advisory'"
EVICT_PAGES = """
    SELECT count(pg_buffercache_evict(bufferid)) FROM pg_buffercache
    WHERE reldatabase = (SELECT oid FROM pg_database WHERE datname = current_database())
      AND relfilenode <> ALL (%s::oid[])"""
STATEMENTS = [
    "INSERT INTO parcel VALUES (3, 2, 'third')",
    "UPDATE parcel SET route_id = 2, id = id + 10",
    "DELETE FROM parcel WHERE id = 1",
    "TRUNCATE parcel",
    "CREATE INDEX ON parcel (label)",
    "ALTER TABLE parcel ADD weight float DEFAULT random()",
    "DROP TABLE parcel",
]
