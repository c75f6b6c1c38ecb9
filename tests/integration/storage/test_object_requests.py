"""Object storage bills every request, so an idle or rarely written tenant reads no objects."""

import time

import pytest

from support.monitoring import get_http_addresses, list_metric_values
from support.waiting import wait_until

# Longer than an active follower's interval between two reads of the manifest.
OBSERVATION_SECONDS = 6


@pytest.mark.parametrize("is_writing", [False, True])
def test_quiet_tenant_stops_reading_objects(new_cluster, is_writing):
    new_cluster.start(node_options={"pageserver.idle_timeout": "500ms"})
    addresses = get_http_addresses(new_cluster).values()
    first_seen_times = {}

    def is_read_count_stable():
        if is_writing:
            new_cluster.query("SELECT pg_current_xact_id()")
        (read_bytes,) = list_metric_values(addresses, "baton_blob_bytes_total", "sent")
        return time.monotonic() - first_seen_times.setdefault(read_bytes, time.monotonic()) > OBSERVATION_SECONDS

    wait_until(is_read_count_stable, f"{OBSERVATION_SECONDS} s without a GET", interval=0.5)
    assert new_cluster.get_tenant()["primary"]
