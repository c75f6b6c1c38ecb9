import itertools
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
from psycopg_pool import ConnectionPool

url, certificate_file, table = sys.argv[1:]
row_ids = itertools.count()
should_stop = threading.Event()


def insert_rows(pool):
    while not should_stop.wait(0.002):
        row_id = next(row_ids)
        try:
            with pool.connection() as connection:
                statement = f"INSERT INTO {table} VALUES (%s, baton.get_term()) RETURNING term"
                (term,) = connection.execute(statement, (row_id,)).fetchone()
        except psycopg.OperationalError:
            continue
        sys.stdout.write(f"{row_id} {term}\n")
        sys.stdout.flush()


with ConnectionPool(url, kwargs={"sslmode": "verify-full", "sslrootcert": certificate_file}) as connection_pool:
    with ThreadPoolExecutor(4) as executor:
        results = executor.map(insert_rows, [connection_pool] * 4)
        sys.stdin.read()
        should_stop.set()
        list(results)
