"""Metrics, health, alert rules and tenant events."""

import base64
import contextlib
import re
import shutil
import ssl

import psycopg
import pytest

from support.cluster import REPOSITORY, run_program
from support.load import WriteLoad
from support.monitoring import (
    get_http_addresses,
    list_events,
    list_metric_values,
    make_monitoring_context,
    scrape_metrics,
    send_request,
    wait_for_event,
)
from support.rpc import connect_to_address
from support.waiting import wait_until

PROMETHEUS_DIRECTORY = REPOSITORY / "packaging/prometheus"


def test_every_node_serves_health_and_valid_metrics(shared_cluster):
    addresses = get_http_addresses(shared_cluster)
    for node in shared_cluster.get_status()["nodes"]:
        if node["role"] == "etcd":
            continue
        address = addresses[node["id"]]
        assert int(address.split(":")[1]) == int(node["address"].split(":")[1]) + 100
        wait_until(lambda: send_request(address, "/health") == (200, "up\n"), f"the health of {node['id']}")
        assert list_metric_values([address], "baton_node_info", f'id="{node["id"]}"') == [1]
        run_program("promtool", "check", "metrics", input=send_request(address, "/metrics")[1])
        assert send_request(address, "/missing")[0] == 404
        assert send_request(address, "/metrics", method="POST")[0] == 405


def test_metrics_follow_the_load_and_include_all_that_alerts_and_the_manual_name(shared_cluster):
    shared_cluster.create_tenant("measured", "--replicas", "1", "--storage-quota", "1GB")
    addresses = get_http_addresses(shared_cluster).values()

    def get_maximum(name):
        return max(list_metric_values(addresses, name, 'tenant="measured"'), default=-1)

    shared_cluster.query("CREATE TABLE item (id int)", name="measured")
    wait_until(lambda: get_maximum("baton_compute_commit_seconds_count") == 2, "the commits of creation and DDL")
    with shared_cluster.connect("measured") as connection:
        for index in range(200):
            connection.execute("INSERT INTO item VALUES (%s)", (index,))
            connection.execute("SELECT count(*) FROM item")
    wait_until(lambda: get_maximum("baton_compute_commit_seconds_count") == 202, "200 further commits")
    assert 202 * 10e-6 < get_maximum("baton_compute_commit_seconds_sum") < 60
    assert get_maximum("baton_compute_buffer_hits_total") > get_maximum("baton_compute_buffer_misses_total") > 0
    assert get_maximum("baton_compute_page_wait_seconds_count") > 0

    def has_upload_lag_after_write():
        shared_cluster.query("INSERT INTO item VALUES (0)", name="measured")
        return get_maximum("baton_keeper_log_upload_lag_bytes") > 0

    # The lag is 0 whenever a periodic upload ends between the write and the scrape.
    wait_until(has_upload_lag_after_write, "WAL that is not yet uploaded")
    wait_until(lambda: get_maximum("baton_keeper_log_upload_lag_bytes") == 0, "the upload")
    assert get_maximum("baton_compute_term") == shared_cluster.get_tenant("measured")["term"]
    wait_until(lambda: get_maximum("baton_keeper_log_replica_lag_bytes") == 0, "the replica to catch up")
    wait_until(lambda: shared_cluster.run("usage") and get_maximum("baton_tenant_retained_bytes") > 0, "the sizes")

    exported_names = {series.split("{")[0] for address in addresses for series in scrape_metrics(address)}
    exported_names |= {name.removesuffix("_bucket") for name in exported_names}
    # It exists only with a continuous backup, and test_backup.py reads it.
    exported_names.add("baton_controller_backup_lag_seconds")
    for path in (PROMETHEUS_DIRECTORY / "alerts.yml", REPOSITORY / "docs/monitoring.md"):
        assert not set(re.findall(r"baton_[a-z]+_[a-z_]+", path.read_text())) - exported_names, path


def test_suspended_tenant_has_no_series(shared_cluster):
    shared_cluster.create_tenant("idle", "--suspend-after", "2s")
    wait_for_event(shared_cluster, "suspension", "no client", name="idle")
    shared_cluster.run("tenant", "flush", "idle")
    addresses = [address for node_id, address in get_http_addresses(shared_cluster).items() if "page" not in node_id]
    # The sizes are also reported during a suspension.
    pattern = re.compile(r'(?!baton_tenant_(current|retained)_bytes).*tenant="idle"')
    wait_until(
        lambda: not any(pattern.match(series) for address in addresses for series in scrape_metrics(address)),
        "the series of the tenant to end",
    )


def test_token_is_required_unless_the_request_is_for_loopback(shared_cluster):
    address = get_http_addresses(shared_cluster)["controller-1"]
    token = shared_cluster.run("monitoring", "token").stdout.strip()
    assert token not in (shared_cluster.directory / "secret").read_text()

    def get_status(path, authorization):
        return send_request(address, path, headers={"Host": "console.example", "Authorization": authorization})[0]

    for path in ("/metrics", "/", "/api/overview"):
        for authorization in ("", "Bearer ", "Bearer " + token[::-1], "Basic ???", token):
            assert get_status(path, authorization) == 401
        assert get_status(path, f"Bearer {token}") == 200
        assert get_status(path, "Basic " + base64.b64encode(f"any:{token}".encode()).decode()) == 200
    assert get_status("/health", "") == 200


def test_token_is_required_off_loopback_or_by_setting(new_cluster):
    new_cluster.start(node_options={"proxy-1.http_listen": "0.0.0.0:0", "keeper-1.http_requires_token": "true"})
    token = new_cluster.run("monitoring", "token").stdout.strip()
    for address in map(get_http_addresses(new_cluster).get, ("proxy-1", "keeper-1")):
        assert send_request(address, "/metrics")[0] == 401
        assert send_request(address, "/metrics", headers={"Authorization": f"Bearer {token}"})[0] == 200


def test_listener_refuses_requests_beyond_its_limits(shared_cluster):
    address = get_http_addresses(shared_cluster)["keeper-2"]
    for context in (None, make_monitoring_context(shared_cluster)):
        assert send_request(address, "/health", headers={"Cookie": "x" * 16384}, context=context)[0] == 400
        assert send_request(address, "/health", headers={"Content-Length": "1"}, context=context)[0] == 413
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(connect_to_address(address)) for _ in range(65)]
        # The first byte of a TLS handshake that never continues.
        clients[0].sendall(b"\x16")
        assert clients[-1].recv(100).startswith(b"HTTP/1.1 503")
        for client in clients[:-1]:
            client.settimeout(60)
            while client.recv(100):
                pass
        wait_until(lambda: send_request(address, "/health")[0] == 200, "the idle timeout to free a connection")


def test_listener_presents_the_configured_certificate(new_cluster):
    options = {"controller.http_certificate_file": "proxy.crt", "controller.http_key_file": "proxy.key"}
    new_cluster.start(node_options=options)
    addresses = get_http_addresses(new_cluster)
    context = ssl.create_default_context(cafile=new_cluster.directory / "proxy.crt")
    assert send_request(addresses["controller-1"], "/", context=context)[0] == 200
    with pytest.raises(ssl.SSLCertVerificationError):
        send_request(addresses["keeper-1"], "/health", context=context)

    new_cluster.stop_node("controller-1")
    wrong_key_option = "--node-option=controller.http_key_file=data/etcd-1/tls/member.key"
    assert "does not belong to the certificate" in new_cluster.run("up", wrong_key_option, check=False).stderr


def test_swap_events_need_no_control_plane_and_outlive_their_agent(cluster):
    cluster.swap()
    planned_swap = wait_for_event(cluster, "swap", "baton tenant swap")
    assert "postmaster" in [step["name"] for step in planned_swap["steps"]]

    for node_id in ("controller-1", "etcd-1"):
        cluster.stop_node(node_id)
    term = cluster.kill_primary()
    cluster.wait_for_primary(above_term=term)
    assert wait_for_event(cluster, "term_end", "postmaster")["term"] == term
    events = wait_until(lambda: (found := list_events(cluster))[-1]["term"] > term and found, "the crash's swap")
    assert events[-1]["kind"] == "swap" and "postmaster" in events[-1]["description"]
    assert events[-1]["description"] in cluster.run("tenant", "events", "main").stdout

    for node_id in ("etcd-1", "controller-1"):
        cluster.start_node(node_id)
    event_file = cluster.directory / "data/controller-1/events/1"
    wait_until(event_file.exists, "the controller's event file")
    wait_until(lambda: all(event["description"].encode() in event_file.read_bytes() for event in events), "the copy")
    cluster.stop()
    for agent_id in ("agent-1", "agent-2"):
        shutil.rmtree(cluster.directory / "data" / agent_id)
    cluster.start()
    assert list_events(cluster)[: len(events)] == events
    assert "does not exist" in cluster.run("tenant", "events", "missing", check=False).stderr


def test_throttle_events_name_the_quota(cluster):
    cluster.create_tenant("limited", "--log-quota", "4MB")
    cluster.query("CREATE TABLE item (payload text)", name="limited")
    cluster.run("blob", "fault", "--outage")
    with cluster.connect("limited") as connection, pytest.raises(psycopg.errors.DiskFull):
        for _ in range(10_000):
            connection.execute("INSERT INTO item SELECT repeat('x', 1000) FROM generate_series(1, 50)")
    wait_for_event(cluster, "throttle", "rejected.*log quota", name="limited")
    addresses = get_http_addresses(cluster).values()
    assert max(list_metric_values(addresses, "baton_keeper_log_quota_usage_ratio", "limited")) >= 1
    assert list_metric_values(addresses, "baton_compute_is_throttled", "limited") == [1]
    cluster.run("blob", "fault", "--clear")
    wait_for_event(cluster, "throttle", "no longer", name="limited")


def test_repair_events_name_the_dead_keeper(new_cluster):
    url = new_cluster.start("--keepers", "4", node_options={"controller.dead_timeout": "2s"})
    keeper_id = new_cluster.get_tenant()["keepers"][0]
    with WriteLoad(url):
        new_cluster.kill_node(keeper_id, wipe=True)
        wait_for_event(new_cluster, "repair", f"keepers.*because.*{keeper_id}")
        assert keeper_id not in wait_for_event(new_cluster, "keeper_change", "has keepers")["description"]
