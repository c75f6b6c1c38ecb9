#!/usr/bin/python3
"""Connects psycopg to the first live proxy. The argument is the output of `baton tenant url NAME --format list`."""

import itertools
import sys
import time
from typing import Any

import psycopg
from psycopg_pool import ConnectionPool

ATTEMPT_TIMEOUT_SECONDS = 2
TOTAL_TIMEOUT_SECONDS = 12


class FailoverConnection(psycopg.Connection[Any]):
    @classmethod
    def connect(cls, conninfo: str = "", **options: Any) -> Any:
        deadline, url_cycle = time.monotonic() + TOTAL_TIMEOUT_SECONDS, itertools.cycle(conninfo.split())
        options["connect_timeout"] = ATTEMPT_TIMEOUT_SECONDS
        while True:
            try:
                return super().connect(next(url_cycle), **options)
            except psycopg.OperationalError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.05)


if __name__ == "__main__":
    start_time = time.monotonic()
    with ConnectionPool(sys.argv[1], connection_class=FailoverConnection) as pool, pool.connection() as connection:
        print(connection.execute("SELECT current_database()").fetchall()[0][0], time.monotonic() - start_time)
