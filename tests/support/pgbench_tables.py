"""pgbench's tables and load, for comparing two servers."""

import psycopg

from support.cluster import run_program
from support.page_store import repeat_in_background

TABLES = ("pgbench_accounts", "pgbench_branches", "pgbench_tellers", "pgbench_history")


def execute_on(url, statement):
    with psycopg.connect(url, autocommit=True) as connection:
        cursor = connection.execute(statement)
        return cursor.fetchall() if cursor.description else None


def create_pgbench_tables(url):
    run_program("pgbench", "--initialize", "--quiet", url)


def run_pgbench_in_background(url):
    arguments = ["--no-vacuum", "--client=4", "--rate=200", "--time=1", url]
    return repeat_in_background(lambda: run_program("pgbench", *arguments, check=False))


def count_history_rows(url):
    return execute_on(url, "SELECT count(*) FROM pgbench_history")[0][0]


def compute_table_digests(url, tables=TABLES):
    """pgbench_history has no key, so its digest also reveals a transaction that was applied twice."""
    return [execute_on(url, f"SELECT count(*), sum(hashtextextended(t::text, 0)) FROM {table} t") for table in tables]
