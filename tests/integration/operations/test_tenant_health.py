"""The health, traffic and outages that `status` and the events report for a tenant."""

import json
import time
from datetime import datetime

import psycopg
import pytest

from support.monitoring import get_http_addresses, list_events, send_authorized_request, wait_for_event
from support.namespaces import add_partition, needs_namespaces, run_in_namespaces
from support.rpc import call_node, is_refused_by_node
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


def has_problem(cluster, name, text, health="unavailable"):
    tenant = cluster.get_tenant(name)
    return tenant["health"] == health and any(text in problem for problem in tenant["problems"])


def wait_for_problem(cluster, name, text, health="unavailable"):
    wait_until(lambda: has_problem(cluster, name, text, health), f"the problem {text!r}", interval=0.2)


def wait_until_problem_ends(cluster, name, text):
    def is_problem_gone():
        status = cluster.get_status()
        problems = next(tenant["problems"] for tenant in status["tenants"] if tenant["name"] == name)
        return text not in str(problems) and all(n["state"] == "up" for n in status["nodes"] if n["role"] != "etcd")

    wait_until(is_problem_gone, f"the end of the problem {text!r}", timeout=120, interval=0.2)


def fetch_console_document(cluster, path):
    status, text = send_authorized_request(cluster, get_http_addresses(cluster)["controller-1"], path)
    return json.loads(text) if status == 200 else {}


def test_failed_login_is_reported_until_its_cause_is_gone(cluster):
    cluster.create_tenant("new", "--no-start")
    cluster.run("blob", "fault", "--outage")

    def has_problem_after_login():
        with pytest.raises(psycopg.OperationalError):
            cluster.connect("new")
        return has_problem(cluster, "new", "does not start")

    wait_until(has_problem_after_login, "the verdict")
    time.sleep(35)  # The duration of the fault, without a further client.
    wait_for_problem(cluster, "new", "does not start")
    cluster.run("blob", "fault", "--clear")
    wait_until_problem_ends(cluster, "new", "does not start")


def test_failed_start_is_repeated_without_a_client(cluster):
    cluster.create_tenant("new", "--no-start")
    pageserver_ids = [node["id"] for node in cluster.list_nodes("pageserver")]
    for node_id in pageserver_ids:
        cluster.stop_node(node_id)
    timeline = int(cluster.get_tenant("new")["timeline"], 16)

    def has_problem_after_start():
        assert is_refused_by_node(cluster, "agent-1", "StartPrimaryRequest", f"timeline: {timeline}")
        return has_problem(cluster, "new", "does not start")

    wait_until(has_problem_after_start, "the verdict")
    time.sleep(10)  # The duration of the fault, in which the request expires.
    for node_id in pageserver_ids:
        cluster.start_node(node_id)
    cluster.wait_for_primary("new", timeout=120)


@needs_namespaces
def test_tenant_whose_agents_reach_no_pageserver_is_unavailable():
    with run_in_namespaces() as cluster:
        add_partition(cluster, "partition", cluster.list_node_ids("agent"), cluster.list_node_ids("pageserver"))
        wait_for_problem(cluster, "large", "cannot use the page servers")
        cluster.network.restore_packets("partition")
        wait_until_problem_ends(cluster, "large", "cannot use the page servers")


@needs_namespaces
def test_isolated_controller_records_no_outage():
    with run_in_namespaces() as cluster:
        zone_ids = ["controller-1", "keeper-1"]
        add_partition(cluster, "partition", zone_ids, [node_id for node_id in cluster.hosts if node_id not in zone_ids])
        address = f"{cluster.hosts['controller-1']}:9020"

        def is_isolated_with_unavailable_tenants():
            text = send_authorized_request(cluster, address, "/metrics")[1]
            return "\nbaton_controller_is_isolated 1" in text and "\nbaton_controller_unavailable_tenants 0" not in text

        wait_until(is_isolated_with_unavailable_tenants, "the isolation", interval=0.5)
        isolation_time = time.monotonic()
        time.sleep(10)  # The duration of the fault.
        cluster.network.restore_packets("partition")
        isolation_seconds = time.monotonic() - isolation_time
        wait_for_event(cluster, "isolation", "availability unknown", "large")
        outages = [event for event in list_events(cluster, "large") if event["kind"] == "outage"]
        assert all(event["steps"][0]["seconds"] < isolation_seconds for event in outages), outages


def test_full_storage_quota_is_reported_without_etcd(new_cluster):
    cluster = new_cluster
    cluster.start(node_options={"controller.usage_upload_interval": "30s"})
    cluster.create_tenant("small", "--storage-quota=64MB")
    with cluster.connect("small") as connection:
        connection.execute("CREATE TABLE item (payload text)")
        wait_until(lambda: fetch_console_document(cluster, "/api/usage?name=small"), "the tenant in the controller")
        cluster.stop_node("etcd-1")
        with pytest.raises(psycopg.errors.DiskFull, match="storage quota"):
            for _ in range(100):
                connection.execute("INSERT INTO item SELECT repeat('x', 950) FROM generate_series(1, 1024)")
        wait_for_problem(cluster, "small", "storage quota", "degraded")
        wait_for_event(cluster, "storage_quota", "of the storage quota", "small")
        path = "/api/usage?name=small"
        wait_until(lambda: (fetch_console_document(cluster, path).get("current_bytes") or 0) > 60 << 20, "the new size")
        connection.execute("TRUNCATE item")
        wait_until_problem_ends(cluster, "small", "storage quota")


def test_console_shows_the_stored_usage_after_a_restart(cluster):
    def get_wal_bytes():
        return sum(row["wal_bytes"] for row in json.loads(cluster.run("usage", "--json").stdout))

    start_hour = time.time() // 3600
    cluster.query("CREATE TABLE item AS SELECT repeat('x', 950) FROM generate_series(1, 10240)")
    wait_until(lambda: get_wal_bytes() > 9 << 20, "the WAL in the usage", interval=0.5)
    for node_id in ("controller-1", "agent-1", "agent-2"):
        cluster.stop_node(node_id)
    for node_id in ("agent-1", "agent-2", "controller-1"):
        cluster.start_node(node_id)

    def has_stored_usage():
        usage = fetch_console_document(cluster, "/api/usage?name=main")
        # The console shows only the current hour's WAL.
        has_wal = usage.get("wal_bytes", 0) > 9 << 20 or time.time() // 3600 != start_hour
        return has_wal and (usage.get("current_bytes") or 0) > 9 << 20

    wait_until(has_stored_usage, "the figures of `baton usage`", interval=0.5)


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

        def get_plotted_rate_under_load():
            get_rate_under_load()
            series = fetch_console_document(cluster, "/api/tenant?name=shop").get("sample_series", [])
            return max((sample["transactions"] for samples in series for sample in samples), default=0)

        wait_until(lambda: get_plotted_rate_under_load() > 20, "the replica's transactions in the plot")


def test_outage_that_ends_without_a_controller_is_recorded_at_its_time(cluster):
    def has_outage(min_seconds):
        return (fetch_console_document(cluster, "/api/tenant?name=main").get("outage_seconds") or 0) > min_seconds

    def interrupt_observation():
        """On a busy machine, the first observation after the restart may still fail, and the outage continue."""
        cluster.stop_node("proxy-1")
        wait_until(lambda: has_outage(3), "the outage", interval=0.2)
        cluster.kill_node("controller-1")
        kill_time = time.time()
        cluster.start_node("proxy-1")
        time.sleep(2)  # The duration of the controller's absence.
        cluster.start_node("controller-1")
        wait_until(lambda: not has_outage(0), "the end of the outage", interval=0.2)
        return any(
            "s or more: no proxy" in event["description"]
            and kill_time - 3 < datetime.fromisoformat(event["time"]).timestamp() < kill_time + 1
            for event in list_events(cluster)
        )

    wait_until(interrupt_observation, "an event at the last observation", timeout=120)


def test_outage_that_two_controllers_have_recorded_is_listed_once(new_cluster):
    def count_stored_outages(node_id):
        request = f"timelines: 0x{cluster.get_tenant()['timeline']}"
        events = call_node(cluster, node_id, "ListEventsRequest", request, "EventList").split("events {")
        return sum("no proxy" in event and f'node_id: "{node_id}"' in event for event in events)

    def has_observed_outage(node_id):
        status, text = send_authorized_request(cluster, addresses[node_id], "/api/tenant?name=main")
        return status == 200 and (json.loads(text).get("outage_seconds") or 0) > OUTAGE_SECONDS

    cluster, node_ids = new_cluster, ["controller-1", "controller-2"]
    cluster.start("--controllers=2")
    addresses = get_http_addresses(cluster)
    cluster.stop_node("proxy-1")
    wait_until(lambda: all(map(has_observed_outage, node_ids)), "the outage", interval=0.2)
    cluster.kill_node("controller-1")
    cluster.start_node("proxy-1")
    wait_until(lambda: count_stored_outages("controller-2"), "the event of controller-2", interval=0.2)
    cluster.start_node("controller-1")
    wait_until(lambda: count_stored_outages("controller-1"), "the event of controller-1", interval=0.2)

    # A busy machine can add further short outages.
    durations = [event["steps"][0]["seconds"] for event in list_events(cluster) if "no proxy" in event["description"]]
    assert sum(seconds > OUTAGE_SECONDS - 1 for seconds in durations) == 1


def test_bucket_outage_is_reported_before_the_next_upload_is_due(new_cluster):
    cluster = new_cluster
    cluster.start(node_options={"keeper.upload_age": "1h"})
    cluster.query("CREATE TABLE item ()")
    cluster.run("blob", "fault", "--outage")
    wait_for_problem(cluster, "main", "uploads to object storage fail", "degraded")
    cluster.run("blob", "fault", "--clear")
    wait_until_problem_ends(cluster, "main", "uploads to object storage fail")
