"""The commands' output, exit statuses and handling of bad input."""

import json
import socket
import time

import psutil
import psycopg
import pytest

from support.cluster import BATON, run_program
from support.processes import freeze_tree, is_running, list_process_tree, resume_processes
from support.waiting import wait_until


def list_tenant_names(cluster):
    return [tenant["name"] for tenant in json.loads(cluster.run("tenant", "list", "--json").stdout)]


def test_status_describes_nodes_and_tenants(shared_cluster):
    status = shared_cluster.get_status()
    roles = sorted(node["role"] for node in status["nodes"])
    assert roles == ["agent"] * 2 + ["blob", "controller", "etcd"] + ["keeper"] * 3 + ["pageserver"] * 2 + ["proxy"]
    assert all(node["state"] == "up" and psutil.pid_exists(node["pid"]) for node in status["nodes"])
    tenant = shared_cluster.get_tenant()
    assert [(tenant["term"],)] == shared_cluster.query("SELECT baton.get_term()")
    assert psutil.Process(tenant["primary"]["pid"]).name() == "postgres"
    assert sorted(tenant["keepers"]) == ["keeper-1", "keeper-2", "keeper-3"]
    assert tenant["primary"]["agent"] in shared_cluster.run("status").stdout.split("PRIMARY")[1]


def test_psql_and_bundled_programs_work(shared_cluster):
    assert shared_cluster.run("psql", "main", "-XAtc", "SELECT current_user").stdout == "app\n"
    assert shared_cluster.run("psql", "main", "--admin", "-XAt", input="SHOW is_superuser").stdout == "on\n"
    bin_directory = shared_cluster.run("pg-bindir").stdout.strip()
    for program in ("psql", "pgbench", "pg_dump"):
        assert "(PostgreSQL) 17." in run_program(f"{bin_directory}/{program}", "--version").stdout


def test_tenants_are_separate_and_can_be_deleted(shared_cluster):
    shared_cluster.create_tenant("depot-7", settings={"work_mem": "7MB"})
    shared_cluster.query("CREATE TABLE depot_only ()", name="depot-7")
    assert shared_cluster.query("SHOW work_mem", name="depot-7") == [("7MB",)]
    assert shared_cluster.query("SELECT to_regclass('depot_only')") == [(None,)]
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        shared_cluster.connect("depot-7", dbname="main")

    url = shared_cluster.get_url("depot-7")
    postmaster = psutil.Process(shared_cluster.get_tenant("depot-7")["primary"]["pid"])
    shared_cluster.run("tenant", "delete", "depot-7")
    assert list_tenant_names(shared_cluster) == ["main"]
    wait_until(lambda: not is_running(postmaster), "the deleted tenant's compute to exit")
    with pytest.raises(psycopg.OperationalError, match="depot-7"):
        psycopg.connect(url)


@pytest.mark.parametrize(
    ("command", "expected_status", "expected_text"),
    [
        ("tenant url missing", 1, "missing"),
        ("tenant swap missing", 1, "missing"),
        ("tenant flush missing", 1, "missing"),
        ("tenant delete missing", 1, "missing"),
        ("tenant branch missing copy", 1, "missing"),
        ("tenant branch main copy --at whenever", 1, "whenever"),
        ("tenant create main", 1, "already exists"),
        ("tenant create ../escape", 1, "invalid tenant name"),
        ("tenant create extra --set no_such_parameter=1", 1, "no_such_parameter"),
        ("tenant create extra --set shared_buffers=plenty", 1, "plenty"),
        ("tenant create extra --set shared_buffers", 2, "PARAMETER=VALUE"),
        ("tenant create extra --log-quota large", 2, "large"),
        ("tenant create", 2, "NAME"),
        ("node start keeper-9", 1, "keeper-9"),
        ("blob fault --error-rate 2", 2, "--error-rate"),
        ("up --base-port 20000", 1, "in use by the cluster"),
        ("up --keepers 0", 2, "--keepers"),
        ("up --node-option keeper.no_such_key=1", 1, "no_such_key"),
    ],
)
def test_bad_input_gets_a_clear_error_and_changes_nothing(shared_cluster, command, expected_status, expected_text):
    def read_configuration():
        return {path: path.read_text() for path in shared_cluster.directory.glob("nodes/*.toml")}

    configuration = read_configuration()
    result = shared_cluster.run(*command.split(), check=False)
    assert (result.returncode, result.stdout) == (expected_status, "")
    assert expected_text in result.stderr
    assert list_tenant_names(shared_cluster) == ["main"]
    assert read_configuration() == configuration


def test_node_refuses_a_data_directory_in_use(shared_cluster):
    config_path = shared_cluster.directory / "nodes/keeper-1.toml"
    arguments = ["serve", "keeper", "--config", config_path, f"--listen={shared_cluster.host}:0"]
    result = run_program(BATON, *arguments, cwd=shared_cluster.directory, check=False)
    assert result.returncode == 1
    assert "locked by another process" in result.stderr


def test_node_starts_with_an_empty_identity_file(cluster):
    cluster.kill_node("keeper-1")
    (cluster.directory / "data/keeper-1/node.identity").write_text("")
    cluster.start_node("keeper-1")
    cluster.wait_until_up("keeper-1")


def test_up_with_a_port_in_use_creates_nothing(new_cluster):
    with socket.create_server((new_cluster.host, new_cluster.base_port + 1)):
        result = new_cluster.run("up", "--host", new_cluster.host, "--base-port", new_cluster.base_port, check=False)
    assert result.returncode == 1
    assert f":{new_cluster.base_port + 1}: Address already in use" in result.stderr
    assert not new_cluster.directory.exists()


def test_up_finds_running_nodes_by_any_path_of_the_directory(shared_cluster, tmp_path):
    (tmp_path / "link").symlink_to(shared_cluster.directory)
    pids = [node["pid"] for node in shared_cluster.get_status()["nodes"]]
    for path in (tmp_path / "link", "./cluster", "cluster/"):
        run_program(BATON, "--dir", path, "up", cwd=shared_cluster.directory.parent)
    assert [node["pid"] for node in shared_cluster.get_status()["nodes"]] == pids


def test_up_refuses_a_directory_with_other_files(new_cluster):
    new_cluster.directory.mkdir()
    (new_cluster.directory / "notes.txt").touch()
    assert new_cluster.run("up", check=False).returncode == 1
    assert [path.name for path in new_cluster.directory.iterdir()] == ["notes.txt"]


def test_malformed_configuration_names_the_file_and_line(tmp_path):
    (tmp_path / "keeper.toml").write_text('id = "keeper-1"\nlisten = 127.0.0.1:6450\n')
    result = run_program(BATON, "serve", "keeper", "--config", tmp_path / "keeper.toml", check=False)
    assert result.returncode == 1
    assert "keeper.toml:2" in result.stderr


def test_status_answers_in_time_and_down_stops_frozen_nodes(cluster):
    # Reading a hash index after a swap makes a page server start a redo process.
    cluster.query("CREATE TABLE item (id int); CREATE INDEX ON item USING hash (id); INSERT INTO item VALUES (1)")
    cluster.swap("main")
    cluster.query("INSERT INTO item VALUES (1)")
    nodes = cluster.get_status()["nodes"]
    processes = [process for node in nodes for process in list_process_tree(node["pid"])]
    assert any("--baton-redo" in process.cmdline() for process in processes if is_running(process))
    frozen_processes = [process for node in nodes for process in freeze_tree(node["pid"])]
    start_time = time.monotonic()
    status = cluster.get_status()
    assert time.monotonic() - start_time < 3
    assert {node["state"] for node in status["nodes"]} == {"down"}
    assert [tenant["name"] for tenant in status["tenants"]] == ["main"]

    try:
        cluster.stop()
        wait_until(lambda: not any(map(is_running, processes)), "every process of the cluster to exit", timeout=10)
    finally:
        resume_processes(frozen_processes)
