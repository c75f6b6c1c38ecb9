"""Exhausts the log quota of a tenant that has the table `filler (payload text STORAGE EXTERNAL)`."""

import contextlib

from psycopg import errors

from support.waiting import wait_until


def try_insert(connection, size_bytes=1):
    try:
        connection.execute("INSERT INTO filler VALUES (repeat('x', %s))", [size_bytes])
        return True
    except errors.DiskFull:
        return False


@contextlib.contextmanager
def exhaust_quota(cluster, connection):
    cluster.run("blob", "fault", "--outage")
    wait_until(lambda: not try_insert(connection, 500_000) and not try_insert(connection), "an exhausted quota")
    yield
    cluster.run("blob", "fault", "--clear")
    wait_until(lambda: try_insert(connection), "an accepted write")
