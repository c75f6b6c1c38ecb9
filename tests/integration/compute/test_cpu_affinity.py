"""A backend leaves the reserved CPUs while its requests are short, and uses all CPUs otherwise."""

import os

import pytest

from support.waiting import wait_until

ALLOWED_CPUS = os.sched_getaffinity(0)


@pytest.mark.skipif(len(ALLOWED_CPUS) < 16, reason="a machine with fewer than 16 CPUs reserves none")
def test_affinity_follows_the_length_of_requests(new_cluster):
    cluster = new_cluster
    cluster.start()
    with cluster.connect("main") as connection:
        pid = connection.execute("SELECT pg_backend_pid()").fetchone()[0]

        def get_affinity_after(query, count):
            for _ in range(count):
                connection.execute(query)
            return os.sched_getaffinity(pid)

        backend_cpus = set(sorted(ALLOWED_CPUS)[: (len(ALLOWED_CPUS) + 1) // 2])
        wait_until(lambda: get_affinity_after("SELECT 1", 1000) == backend_cpus, "the backend is restricted")
        long_query = "SELECT count(*) FROM generate_series(1, 50000)"
        wait_until(lambda: get_affinity_after(long_query, 10) == ALLOWED_CPUS, "the backend is unrestricted")
