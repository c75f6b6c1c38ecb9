"""Fills the keepers' journals during an outage of object storage."""

import contextlib

import psycopg


def try_statement(connection, statement):
    with contextlib.suppress(psycopg.errors.DiskFull):
        return connection.execute(statement)


def fill_journals(cluster):
    """Starts the outage, and writes to the table `filler` of the tenant "main" until that is rejected."""
    cluster.query("CREATE TABLE filler (payload text); ALTER TABLE filler ALTER payload SET STORAGE PLAIN")
    cluster.run("blob", "fault", "--outage")
    with cluster.connect() as connection:
        while try_statement(connection, "INSERT INTO filler SELECT repeat('x', 1000) FROM generate_series(1, 1000)"):
            pass


def create_unlogged_tenant(cluster, name, row_count):
    """Creates a tenant whose unlogged table `item` has `row_count` rows of 1 kB."""
    cluster.create_tenant(name)
    rows = f"SELECT repeat(md5(id::text), 30) AS payload FROM generate_series(1, {row_count}) id"
    cluster.query(f"CREATE UNLOGGED TABLE item AS {rows}", name=name)
