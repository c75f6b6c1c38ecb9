"""Fills the keepers' journals during an outage of object storage."""

import contextlib
import os

import psycopg

from support.disks import fill_disk, mount_small_disks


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


@contextlib.contextmanager
def start_with_full_bucket(cluster, temporary_directory, row_count, free_bytes):
    """Starts keepers of 128 MB, creates the unlogged tenant "depot", and leaves `free_bytes` in the bucket.

    No upload has failed yet. Yields the path of the file that takes the bucket's space.
    """
    cluster.start(node_options={"keeper.disk_quota": "128MB", "keeper.upload_age": "1h"})
    with mount_small_disks(cluster, {"blob-1": 600}, temporary_directory) as mount_points:
        create_unlogged_tenant(cluster, "depot", row_count)
        cluster.run("tenant", "flush", "depot")
        filler_path = fill_disk(mount_points["blob-1"])
        os.truncate(filler_path, filler_path.stat().st_size - free_bytes)
        try:
            yield filler_path
        finally:
            filler_path.unlink(missing_ok=True)
