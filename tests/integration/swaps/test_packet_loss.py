"""A lost packet delays a page read by much less than Linux's default retransmission timeout."""

import time
from pathlib import Path

import pytest

from faults.network import find_missing_privilege, run_command
from support.namespaces import run_in_namespaces

DEFAULT_RETRANSMISSION_SECONDS = 0.2
ROW_COUNT = 40_000
LOOKUP_COUNT = 600
# Each lookup waits for one page that no readahead requests.
LOOKUPS = f"""SELECT sum((SELECT length(payload) FROM item WHERE id = i * 7919 % {ROW_COUNT}))
    FROM generate_series(1, {LOOKUP_COUNT}) i"""
pytestmark = [
    pytest.mark.skipif(bool(find_missing_privilege()), reason="network namespaces are unavailable"),
    # Linux 6.15 added this parameter together with the socket options.
    pytest.mark.skipif(not Path("/proc/sys/net/ipv4/tcp_rto_max_ms").exists(), reason="the kernel is too old"),
]


def measure_lookups(connection):
    start_time = time.monotonic()
    assert connection.execute(LOOKUPS).fetchall() == [(LOOKUP_COUNT * 380,)]
    return time.monotonic() - start_time


@pytest.fixture
def cluster():
    with run_in_namespaces() as deployment:
        # The file cache would answer the repeated lookups without a packet.
        deployment.create_tenant("uncached", settings={"shared_buffers": "2MB", "baton.file_cache_size": "0"})
        yield deployment


def test_lost_page_requests_and_replies_are_retransmitted_early(cluster):
    with cluster.connect("uncached") as connection:
        connection.execute("CREATE TABLE item (id int PRIMARY KEY, payload text)")
        connection.execute(f"INSERT INTO item SELECT i, repeat('x', 380) FROM generate_series(1, {ROW_COUNT}) i")
        lossless_seconds = measure_lookups(connection)
        hosts = cluster.network.format_hosts(cluster.list_node_ids("pageserver"))
        for direction in ("saddr", "daddr"):
            rule = f"ip {direction} {hosts} numgen random mod 10 == 0 counter drop"
            chain = f"chain loss {{ type filter hook forward priority 0; {rule}; }}"
            run_command("nft", "-f", "-", script=f"table ip loss {{\n{chain}\n}}\n")
            delay_seconds = measure_lookups(connection) - lossless_seconds
            dropped_count = cluster.network.restore_packets("loss")
            assert dropped_count >= 30
            assert delay_seconds < LOOKUP_COUNT / 10 * DEFAULT_RETRANSMISSION_SECONDS / 2
