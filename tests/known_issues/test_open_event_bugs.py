"""The open bugs of a tenant's events."""

import psycopg
import pytest

from support.known_issues import expect_bug, mark_open_bug
from support.monitoring import list_events
from support.waiting import wait_until


@mark_open_bug(is_timing_dependent=True)
def test_refused_client_of_a_suspended_tenant_leaves_an_outage_event(cluster):
    def list_agent_outages():
        return [event for event in list_events(cluster) if "no agent can start" in event["description"]]

    cluster.run("tenant", "set", "main", "--suspend-after=1s")
    wait_until(lambda: cluster.get_tenant()["state"] == "suspended", "the suspension")
    cluster.run("tenant", "flush", "main")
    for node_id in ("agent-1", "agent-2"):
        cluster.stop_node(node_id)
    with pytest.raises(psycopg.OperationalError):
        cluster.connect()
    for node_id in ("agent-1", "agent-2"):
        cluster.start_node(node_id)

    with expect_bug():
        wait_until(list_agent_outages, "the event", timeout=10, interval=0.5)
