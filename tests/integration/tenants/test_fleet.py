"""The commands of bench/fleet at a small size, and a deployment from `baton configure`."""

import itertools
import json
import re
import subprocess
import sys

import pytest

from bench.fleet.commands import Fleet
from bench.fleet.zone_loss import compare_primaries, list_primaries
from support.cluster import BATON, REPOSITORY, Cluster, run_program
from support.load import WriteLoad
from support.monitoring import get_http_addresses, list_metric_values
from support.processes import freeze_tree, kill_trees, resume_processes
from support.waiting import wait_until

SITE = """
[object_store]
endpoint = "http://{host}:31004"
bucket = "baton"
access_key = "access"
secret_key = "secret"
[blob]
access_key = "access"
secret_key = "secret"
"""
MACHINE_ROLES = ["keeper", "pageserver", "agent", "proxy"]


def make_command(name, cluster, *arguments):
    command = ["env", f"PYTHONPATH={REPOSITORY}", sys.executable, "-m", "bench", f"fleet.{name}"]
    return list(map(str, [*command, "--dir", cluster.directory, "--bin-dir", BATON.parent, *arguments]))


@pytest.fixture
def machines(suite_directory, request):
    """Yields the CLI and each zone's processes: three machines, or request.param, each a loopback address."""
    cli = Cluster(suite_directory / "site")
    hosts = [Cluster(suite_directory).host for _ in range(getattr(request, "param", 3))]
    etcd_urls = ",".join(f"https://{host}:31002" for host in hosts[:3])
    cli.run("credentials", "--etcd", etcd_urls, "--proxy-host", ",".join(hosts))
    (cli.directory / "site.toml").write_text(SITE.format(host=hosts[0]))
    processes = {zone: [] for zone in "abc"}
    try:
        for index, (zone, host) in enumerate(zip(itertools.cycle("abc"), hosts)):
            machine = Cluster(suite_directory / host)
            run_program("cp", "-a", cli.directory, machine.directory)
            roles = MACHINE_ROLES + ["etcd", "controller"] * (index < 3) + ["blob"] * (index == 0)
            addresses = ("--host", host, "--listen-host", host, "--base-port", 31000)
            machine.run("configure", *roles, *addresses, "--zone", zone, "--data-dir", machine.directory / "data")
            commands = [[BATON, "serve", role, "--config", machine.directory / f"{role}.toml"] for role in roles]
            processes[zone] += map(subprocess.Popen, commands)

        def count_live_nodes():
            return cli.run("status", "--json", check=False).stdout.count('"up"')

        wait_until(lambda: count_live_nodes() == sum(map(len, processes.values())), "all nodes to be up")
        yield cli, processes
    finally:
        kill_trees([process.pid for zone_processes in processes.values() for process in zone_processes])


def test_configured_fleet_replaces_exactly_the_computes_of_a_lost_zone(machines):
    cli, processes = machines
    url_path = cli.directory / "urls"
    urls = run_program(*make_command("create_tenants", cli, "--count=12", "--concurrency=1")).stdout.split()
    hosts = itertools.cycle(node["address"].split(":")[0] for node in cli.list_nodes("proxy") if node["zone"] != "c")
    url_path.write_text("\n".join(re.sub("@[^/]*", f"@{host}:31000", url) for url, host in zip(urls, hosts)))
    command = [BATON.parent / "fleet_load", url_path, "--warmup=0"]
    run_program(*command, "--create-tables", "--seconds=0")
    fleet = Fleet(cli.directory, BATON.parent)

    command += ["--seconds=15", "--tenant-rate=10", "--zipf-rate=100"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as load:
        wait_until(lambda: cli.query("SELECT count(*) > 100 FROM fleet_scan", name="tenant0")[0][0], "100 writes")
        old_primaries = list_primaries(fleet, "c")
        frozen_processes = [child for process in processes["c"] for child in freeze_tree(process.pid)]
        report = json.loads(load.stdout.read())
    outages = {f"tenant{index}": outage["seconds"] for index, outage in enumerate(report["outages"])}
    report.update(compare_primaries(old_primaries, list_primaries(fleet, "c"), outages))
    resume_processes(frozen_processes)

    assert report["error_count"] == 0, report["last_error"]
    assert report["is_correct"]
    assert report["lost_compute_count"] == 4
    assert report["lost_outage_s"]["max"] < 10
    assert report["other_swapped_count"] == 0


@pytest.mark.parametrize("machines", [6], indirect=True)
def test_tenants_form_cells_and_urls_begin_with_the_primarys_machine(machines):
    cli, _ = machines
    urls = run_program(*make_command("create_tenants", cli, "--count=12")).stdout.split()
    for index in range(len(urls)):
        cli.query("SELECT 1", name=f"tenant{index}")

    status = cli.get_status()
    hosts = {node["id"]: node["address"].rpartition(":")[0] for node in status["nodes"]}
    cells = set()
    for tenant in status["tenants"]:
        node_ids = [*tenant["keepers"], *tenant["pageservers"], tenant["primary"]["agent"]]
        cells.add(frozenset(hosts[node_id] for node_id in node_ids))
        assert f"@{hosts[tenant['primary']['agent']]}:" in cli.get_url(tenant["name"])
    assert sorted(map(len, cells)) == [3, 3]


def test_slow_tenant_sends_each_commit_to_all_keepers_and_survives_the_freeze_of_each(new_cluster):
    new_cluster.start()
    term = new_cluster.wait_for_primary()["term"]

    def count_syncs():
        return sum(list_metric_values(get_http_addresses(new_cluster).values(), "baton_keeper_journal_syncs_total"))

    with WriteLoad(new_cluster.get_url(), client_count=1) as load:

        def measure_syncs_per_commit():
            sync_count, commit_count = count_syncs(), len(load.acknowledged)
            load.wait_for_progress(row_count=1000)
            return (count_syncs() - sync_count) / (len(load.acknowledged) - commit_count)

        wait_until(lambda: measure_syncs_per_commit() > 2.4, "commits to reach every keeper")
        for node in new_cluster.list_nodes("keeper"):
            frozen_processes = freeze_tree(node["pid"])
            load.wait_for_progress()
            resume_processes(frozen_processes)
            load.wait_for_progress(row_count=200)

    assert not load.errors and new_cluster.get_tenant()["term"] == term
    new_cluster.kill_primary()
    load.check_durability()


def test_configure_writes_nothing_if_a_setting_is_invalid(new_cluster):
    new_cluster.run("credentials", "--etcd", "https://127.0.0.1:31002", "--proxy-host", "localhost")
    (new_cluster.directory / "site.toml").write_text("[agent]\nmax_computers = 5\n")
    result = new_cluster.run("configure", "proxy", "agent", "--host", "localhost", check=False)
    assert result.returncode == 1 and "max_computers" in result.stderr
    assert not (new_cluster.directory / "proxy.toml").exists()


def test_suspended_tenants_hold_no_descriptor_or_thread(new_cluster):
    """Two rounds let one descriptor per tenant exceed what threads and pools keep, which depends on the core count."""
    tenant_count = 45
    new_cluster.start(node_options={"pageserver.idle_timeout": "1s"})
    sizes = (f"--tenants={tenant_count}", "--active=15", "--zipf-rate=100", "--seconds=10", "--settle-seconds=5")
    rounds = []
    for prefix in ("first", "second"):
        output = run_program(*make_command("density", new_cluster, f"--prefix={prefix}", *sizes)).stdout
        steps = {name: result for line in output.splitlines() for name, result in json.loads(line).items()}
        assert steps["write_error_count"] == 0
        assert steps["load"]["is_correct"] and steps["load"]["error_count"] == 0
        rounds.append(steps)

    empty_cluster, suspended_cluster = rounds[0]["empty_cluster"], rounds[-1]["suspended_cluster"]
    for role in ("keeper", "pageserver", "agent", "proxy"):
        for resource in ("files", "threads", "sockets"):
            assert suspended_cluster[role][resource] - empty_cluster[role][resource] < len(rounds) * tenant_count
