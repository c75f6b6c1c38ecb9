import itertools
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

from psycopg_pool import ConnectionPool

url, certificate_file, table = sys.argv[1:]
row_ids = itertools.count()
should_stop = threading.Event()


def insert_rows(pool):
    while not should_stop.wait(0.002):
        row_id = next(row_ids)
        with pool.connection() as connection:
            statement = f"INSERT INTO {table} VALUES (%s, baton.get_term()) RETURNING term"
            (term,) = connection.execute(statement, (row_id,)).fetchone()
        sys.stdout.write(f"{row_id} {term}\n")
        sys.stdout.flush()


options = {"sslmode": "verify-full", "sslrootcert": certificate_file, "autocommit": True}
with ConnectionPool(url, kwargs=options) as connection_pool:
    with ThreadPoolExecutor(4) as executor:
        results = executor.map(insert_rows, [connection_pool] * 4)
        sys.stdin.read()
        should_stop.set()
        list(results)
