"""Each alert rule fires on the series of its failure, and is silent on those of a healthy cluster."""

import contextlib
import json
import re
import shutil
import subprocess

import pytest

from support.cluster import REPOSITORY, run_program
from support.load import WriteLoad
from support.monitoring import get_http_addresses, send_request
from support.waiting import wait_until

ALERTS_PATH = REPOSITORY / "packaging/prometheus/alerts.yml"
LEADER = {'baton_controller_is_leader{instance="a"}': "1x60", 'baton_controller_is_leader{instance="b"}': "0x60"}
TERM = {'baton_compute_term{instance="c",tenant="depot"}': "1x60"}


def make_case(series, failing_value, healthy_value, expected_summary, other_series=None):
    """The values are in promtool's notation, one sample a minute; a number stands for a constant."""
    values = [value if isinstance(value, str) else f"{value}x60" for value in (failing_value, healthy_value)]
    return *({**(other_series or {}), series: value} for value in values), expected_summary


def make_tenant_case(name, *arguments):
    return make_case(f'baton_{name}{{instance="a",tenant="depot"}}', *arguments)


def make_node_case(name, *arguments):
    return make_case(f'baton_{name}{{instance="a"}}', *arguments)


def make_latency_case(name, expected_summary):
    """The slower bucket, from 1 ms to 1.001 s, has either every observation or one in a thousand."""
    series = [f'baton_{name}_bucket{{instance="a",tenant="depot",le="{bound}"}}' for bound in (0.001, 1.001, "+Inf")]
    return make_case(series[0], 0, "0+999x60", expected_summary, dict.fromkeys(series[1:], "0+1000x60"))


def make_keeper_series(name, *values):
    return {f'baton_keeper_log_{name}{{instance="{i}",tenant="depot"}}': f"{v}x60" for i, v in zip("bc", values)}


CASES = {
    "BackupLagging": make_tenant_case("controller_backup_lag_seconds", 30, 2, "The second bucket lacks 30s of depot"),
    "BackupUnattended": make_node_case(
        "controller_is_backup_job_known",
        "1x10 stale",
        1,
        "No controller can read the backup jobs, so a continuous backup may have stopped",
        {'baton_controller_is_backup_job_known{instance="b"}': "0x60"},
    ),
    "TenantsUnavailable": make_node_case("controller_unavailable_tenants", 2, 0, "2 tenants are unavailable"),
    "EtcdMemberDown": make_case(
        'baton_controller_is_etcd_member_up{instance="a",member="m1"}',
        0,
        1,
        "The etcd member at m1 is down or has no quorum",
        {'baton_controller_is_etcd_member_up{instance="b",member="m1"}': "0x60"},
    ),
    "NoProxyAnswers": make_case(
        'baton_node_info{role="proxy"}', "1x10 stale", 1, "No proxy answers, so no client can connect"
    ),
    "NodeUnhealthy": make_node_case("node_is_disk_slow", 1, 0, "a reports an error or a slow disk"),
    "CertificateExpiring": make_node_case(
        "proxy_certificate_expiry_seconds", 13 * 86400, 15 * 86400, "The certificate of a expires within 14 days"
    ),
    "WraparoundNear": make_tenant_case(
        "compute_xid_age", 15 * 10**8, 2 * 10**8, "depot has unfrozen ids of age 1.5G"
    ),
    "SlotLagging": make_tenant_case(
        "compute_slot_lag_bytes", 2**33, 2**30, "A replication slot of depot retains 8GiB of WAL"
    ),
    "LogDiverged": make_tenant_case(
        "keeper_log_is_diverged", 1, 0, "Two histories of depot have committed different WAL"
    ),
    "TenantHasNoPrimary": make_tenant_case(
        "keeper_log_is_writer_silent",
        1,
        0,
        "No agent has replaced the silent primary of depot",
        make_keeper_series("is_writer_silent", 1, 0),
    ),
    "TenantHasNoQuorum": make_node_case(
        "controller_tenants_without_quorum", 2, 0, "Most keepers of 2 tenants are down", LEADER
    ),
    "TenantHasNoPageServer": make_tenant_case(
        "keeper_log_has_pageserver",
        0,
        1,
        "No page server ingests the log of depot",
        {**TERM, **make_keeper_series("has_pageserver", 0, 0)},
    ),
    "LogQuotaNearlyFull": make_tenant_case("keeper_log_quota_usage_ratio", 0.7, 0.5, "depot uses 70% of its log quota"),
    "StorageQuotaNearlyFull": make_tenant_case(
        "tenant_storage_quota_usage_ratio", 0.9, 0.7, "depot uses 90% of its storage quota"
    ),
    "WritesThrottled": make_tenant_case("compute_is_throttled", 1, 0, "Writes of depot are throttled or rejected"),
    "CommitsSlow": make_latency_case("compute_commit_seconds", "The p99 commit latency of depot is 991ms"),
    "PageReadsSlow": make_latency_case("compute_page_wait_seconds", "The p99 page wait of depot is 991ms"),
    "FrequentSwaps": make_tenant_case(
        "keeper_log_term", "1+2x60", "1x35 2x25", "depot had more than 10 terms in 10 minutes"
    ),
    "ReplicaLagging": make_tenant_case(
        "keeper_log_replica_lag_bytes", 2**30, 2**20, "A replica of depot is 1GiB behind"
    ),
    "NodeDown": make_case('up{instance="a",job="baton"}', 0, 1, "a does not answer"),
    "NodeRecovering": make_node_case("node_is_recovering", 1, "0x20 1x40", "a has not caught up for 30 minutes"),
    "KeeperLagging": make_tenant_case(
        "keeper_log_flush_lsn_bytes",
        0,
        2**33 - 2**20,
        "a is 8GiB behind on depot",
        make_keeper_series("flush_lsn_bytes", 2**33, 2**33),
    ),
    "KeeperDiskSlow": make_latency_case("keeper_journal_sync_seconds", "The p99 sync time of a is 991ms"),
    "PageServerLagging": make_tenant_case("pageserver_ingest_lag_bytes", 2**30, 2**20, "a is 1GiB behind on depot"),
    "ObjectStorageRolledBack": make_node_case(
        "pageserver_manifest_rollbacks_total", "0x20 1x40", 0, "a found object storage older than it was; keep its disk"
    ),
    "UploadsFailing": make_node_case(
        "keeper_upload_failures_total", "0+5x60", "0x38 1x22", "a cannot upload WAL to object storage"
    ),
    "DiskNearlyFull": make_node_case(
        "node_disk_available_bytes",
        4,
        50,
        "a has 4% of its disk free",
        {'baton_node_disk_capacity_bytes{instance="a"}': "100x60"},
    ),
    "CatalogUnavailable": make_node_case(
        "node_is_catalog_current", 0, 1, "1 nodes cannot reach etcd, or etcd has lost its data"
    ),
    "EtcdFull": make_node_case("controller_etcd_full_total", "0x20 1x40", 0, "a found etcd above its size quota"),
    "NoControllerLeads": make_node_case("controller_is_leader", 0, 1, "No controller repairs the cluster", LEADER),
    "TenantsDegraded": make_node_case(
        "controller_degraded_tenants", 3, 0, "3 tenants still depend on a node that is down", LEADER
    ),
    "CatalogBackupOutdated": make_node_case(
        "controller_is_catalog_backed_up",
        0,
        1,
        "Object storage lacks the latest catalog",
        {**LEADER, 'baton_controller_is_catalog_backed_up{instance="b"}': "0x60"},
    ),
}


def run_rule_test(directory, alert, series, expected_count):
    """Evaluates the rules on 40 minutes of series, and returns promtool's report of the alerts that fire."""
    expression = f'count(ALERTS{{alertname="{alert}",alertstate="firing"}}) or vector(0)'
    test = {
        "interval": "1m",
        "input_series": [{"series": name, "values": values} for name, values in series.items()],
        "promql_expr_test": [{"expr": expression, "eval_time": "40m", "exp_samples": [{"value": expected_count}]}],
    }
    (directory / "test.json").write_text(json.dumps({"rule_files": ["alerts.yml"], "tests": [test]}))
    run_program("promtool", "test", "rules", directory / "test.json")
    # Expecting no alert makes promtool print the annotations of those that fire.
    test["alert_rule_test"] = [{"alertname": alert, "eval_time": "40m"}]
    (directory / "test.json").write_text(json.dumps({"rule_files": ["alerts.yml"], "tests": [test]}))
    result = run_program("promtool", "test", "rules", directory / "test.json", check=False)
    return result.stdout + result.stderr


@pytest.mark.parametrize("name", CASES)
def test_alert_fires_only_on_its_failure(name, tmp_path):
    failing_series, healthy_series, expected_summary = CASES[name]
    shutil.copy(ALERTS_PATH, tmp_path)
    assert f'summary="{expected_summary}"' in run_rule_test(tmp_path, f"Baton{name}", failing_series, 1)
    assert "SUCCESS" in run_rule_test(tmp_path, f"Baton{name}", healthy_series, 0)


def test_isolated_controller_reports_unavailable_tenants_only_if_no_other_answers(tmp_path):
    shutil.copy(ALERTS_PATH, tmp_path)
    series = {f'baton_controller_{name}{{instance="a"}}': "1x60" for name in ("unavailable_tenants", "is_isolated")}
    assert "1 tenants are unavailable" in run_rule_test(tmp_path, "BatonTenantsUnavailable", series, 1)
    series |= {name.replace('"a"', '"b"'): "0x60" for name in series}
    assert "SUCCESS" in run_rule_test(tmp_path, "BatonTenantsUnavailable", series, 0)


def test_every_alert_has_a_case_and_a_procedure():
    names = re.findall(r"alert: Baton(\w+)", ALERTS_PATH.read_text())
    assert sorted(names) == sorted(CASES)
    manual = (REPOSITORY / "docs/monitoring.md").read_text()
    assert [name for name in names if f"`Baton{name}`" not in manual] == []


@contextlib.contextmanager
def run_prometheus(cluster, output_directory):
    """Follows the manual, but scrapes each second and fires without delay. Yields a function that calls the API."""
    directory = shutil.copytree(ALERTS_PATH.parent, output_directory / "prometheus")
    for command, name in (("targets", "targets.json"), ("token", "token"), ("authority", "authority.crt")):
        (directory / name).write_text(cluster.run("monitoring", command).stdout)
    configuration = directory / "prometheus.yml"
    run_program("promtool", "check", "config", configuration)
    configuration.write_text(configuration.read_text().replace("15s", "1s"))
    (directory / "alerts.yml").write_text(re.sub(r" +for: .*\n", "", ALERTS_PATH.read_text()))
    address = f"{cluster.host}:{cluster.base_port + 1000}"

    def call_api(path, key):
        with contextlib.suppress(ConnectionError, json.JSONDecodeError):
            return json.loads(send_request(address, f"/api/v1/{path}")[1])["data"][key]
        return []

    flags = [f"--config.file={configuration}", f"--storage.tsdb.path={directory}/data"]
    with subprocess.Popen(["prometheus", *flags, f"--web.listen-address={address}"]) as prometheus:
        try:
            yield call_api
        finally:
            prometheus.kill()


def test_prometheus_scrapes_every_node_and_alerts_on_real_failures(cluster, tmp_path):
    def list_alerts():
        return {alert["labels"]["alertname"].removeprefix("Baton") for alert in call_api("alerts", "alerts")}

    def wait_for_alerts(*names):
        wait_until(lambda: list_alerts() >= set(names), f"the alerts {names}", interval=0.2)

    def is_everything_healthy():
        rule_states = {rule["health"] for group in call_api("rules", "groups") for rule in group["rules"]}
        target_states = [target["health"] for target in call_api("targets", "activeTargets")]
        # These depend on the machine.
        alerts = {name for name in list_alerts() if not name.endswith(("Slow", "DiskNearlyFull"))}
        return rule_states == {"ok"} and target_states == ["up"] * node_count and not alerts

    node_count = len(get_http_addresses(cluster))
    with run_prometheus(cluster, tmp_path) as call_api:
        wait_until(is_everything_healthy, "Prometheus to scrape every node and evaluate every rule")
        for name in ("compute_xid_age", "proxy_certificate_expiry_seconds"):
            wait_until(lambda: call_api(f"query?query=baton_{name}%3E0", "result"), f"a positive baton_{name}")
        cluster.kill_node("proxy-1")
        wait_for_alerts("TenantsUnavailable", "NoProxyAnswers")
        cluster.start_node("proxy-1")
        cluster.run("blob", "fault", "--outage")
        cluster.run("tenant", "set", "main", "--log-quota=4MB")
        with WriteLoad(cluster.get_url(), payload_bytes=1500):
            wait_for_alerts("UploadsFailing", "LogQuotaNearlyFull", "WritesThrottled", "CatalogBackupOutdated")
        for node_id in ("pageserver-1", "pageserver-2"):
            cluster.kill_node(node_id)
        wait_for_alerts("NodeDown", "TenantHasNoPageServer")
        cluster.kill_primary()
        wait_for_alerts("TenantHasNoPrimary")
        for node_id in ("keeper-1", "keeper-2"):
            cluster.kill_node(node_id)
        wait_for_alerts("TenantHasNoQuorum", "TenantsDegraded")
        cluster.kill_node("etcd-1")
        wait_for_alerts("CatalogUnavailable", "NoControllerLeads", "EtcdMemberDown")
