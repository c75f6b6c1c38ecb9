"""The health, traffic and outages that `status` and the events report for a tenant."""

import time

import psycopg
import pytest

from support.monitoring import list_events
from support.waiting import wait_until

OUTAGE_SECONDS = 4


def test_tenant_whose_starts_fail_is_unavailable(cluster):
    cluster.create_tenant("new", "--no-start")
    cluster.run("blob", "fault", "--outage")

    def list_problems_after_attempt():
        with pytest.raises(psycopg.OperationalError):
            cluster.connect("new", connect_timeout=2)
        tenant = cluster.get_tenant("new")
        return tenant["problems"] if tenant["health"] == "unavailable" else []

    wait_until(lambda: any("does not start" in problem for problem in list_problems_after_attempt()), "the verdict")
    cluster.run("blob", "fault", "--clear")
    wait_until(lambda: cluster.run("tenant", "swap", "new", check=False).returncode == 0, "a start")
    cluster.run("tenant", "set", "new", "--suspend-after=1s")
    wait_until(lambda: cluster.get_tenant("new")["state"] == "suspended", "the suspension")
    assert not any("does not start" in problem for problem in cluster.get_tenant("new")["problems"])


def test_recorded_outage_includes_the_time_before_a_controllers_restart(cluster):
    outage_path = cluster.directory / "data/controller-1/outages"
    cluster.stop_node("proxy-1")

    def wait_for_observation():
        start_time = time.time()
        wait_until(
            lambda: outage_path.exists()
            and outage_path.stat().st_mtime > start_time
            and b"no proxy" in outage_path.read_bytes(),
            "an observation of the outage",
        )

    wait_for_observation()
    start_time = time.monotonic()
    time.sleep(OUTAGE_SECONDS)
    cluster.kill_node("controller-1")
    cluster.start_node("controller-1")
    expected_seconds = time.monotonic() - start_time
    wait_for_observation()
    cluster.start_node("proxy-1")

    def list_outage_seconds():
        return [event["steps"][0]["seconds"] for event in list_events(cluster, "main") if event["kind"] == "outage"]

    wait_until(lambda: max(list_outage_seconds(), default=0) >= expected_seconds, "the outage's full duration")


def test_traffic_includes_replicas(cluster):
    cluster.create_tenant("shop", "--replicas=1")
    with cluster.connect("shop", replica=True) as replica:

        def get_rate_under_load():
            for _ in range(200):
                replica.execute("SELECT 1")
            return cluster.get_tenant("shop")["transactions_per_second"] or 0

        wait_until(lambda: get_rate_under_load() > 20, "the replica's transactions")
