"""A backend that does not end keeps a planned swap from saving the unlogged tables."""

import contextlib

from support.libpq_requests import send_query
from support.waiting import wait_until

# PostgreSQL checks for no interrupt during this comparison, which takes hours.
UNINTERRUPTIBLE_QUERY = "SELECT ARRAY(SELECT generate_series(1, 2000000)) && ARRAY(SELECT generate_series(-2000000, 0))"


def test_swap_fails_instead_of_emptying_unlogged_tables(cluster):
    cluster.query("CREATE UNLOGGED TABLE item AS SELECT 1 AS id")
    term = cluster.get_tenant()["term"]
    with contextlib.closing(cluster.connect()) as connection:
        send_query(connection, UNINTERRUPTIBLE_QUERY)
        is_running = "SELECT 1 FROM pg_stat_activity WHERE query = %s AND now() - query_start > '3 s'"
        wait_until(lambda: cluster.query(is_running, (UNINTERRUPTIBLE_QUERY,)), "the comparison")

        result = cluster.run("tenant", "swap", "main", check=False)

    assert result.returncode != 0 and "unlogged tables" in result.stderr
    assert cluster.query("SELECT id, baton.get_term() FROM item") == [(1, term)]
    cluster.kill_primary()
