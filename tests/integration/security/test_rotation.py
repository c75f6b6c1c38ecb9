"""Replacing the cluster secret and the proxies' certificate while clients write."""

import shutil

import psycopg
import pytest

from faults.configuration import PRIMARY_PORT
from support import rpc
from support.cluster import BATON, run_program
from support.load import WriteLoad
from support.monitoring import get_http_addresses, make_monitoring_context, send_authorized_request, send_request
from support.namespaces import needs_namespaces, run_in_namespaces
from support.waiting import wait_until

NODE_COUNTS = {"etcd": 3, "blob": 1, "keeper": 3, "pageserver": 2, "agent": 2, "proxy": 2, "controller": 1}
CLIENT_COUNT = 4


def restart_node(cluster, node_id):
    cluster.stop_node(node_id)
    cluster.start_node(node_id)
    cluster.wait_until_up(node_id)


def check_mixed_fleet(cluster, load):
    """Uses each kind of connection while half of each role has the newer secret file."""
    for proxy_id in cluster.list_node_ids("proxy"):
        for name in ("small", "large"):
            options = {"host": cluster.hosts[proxy_id], "port": PRIMARY_PORT}
            assert cluster.query("SELECT count(*) > 0 FROM pg_proc", name=name, **options) == [(True,)]
    cluster.run("tenant", "flush", "large")
    for address in get_http_addresses(cluster).values():
        assert send_authorized_request(cluster, address, "/metrics")[0] == 200
    load.wait_for_progress()


@needs_namespaces
def test_secret_is_replaced_under_load_off_loopback(tmp_path):
    with run_in_namespaces(**NODE_COUNTS) as cluster:
        shutil.copy(cluster.directory / "cluster.toml", tmp_path)
        shutil.copy(cluster.directory / "secret", tmp_path)
        old_token = cluster.run("monitoring", "token").stdout.strip()
        first_ids = [node_id for node_id in cluster.hosts if node_id.endswith("-1")]
        with WriteLoad(cluster.get_url("large"), CLIENT_COUNT, writes_per_connection=100) as load:
            for step in (1, 2, 3):
                assert f"Step {step} of 3" in cluster.run("rotate", "secret").stdout
                for node_id in first_ids:
                    restart_node(cluster, node_id)
                check_mixed_fleet(cluster, load)
                assert "keeper-2 runs with another secret file" in cluster.run("rotate", "secret", check=False).stderr
                for node_id in [node_id for node_id in cluster.hosts if node_id not in first_ids]:
                    restart_node(cluster, node_id)
                load.wait_for_progress()
        # Only the restart of an agent or of an undrained proxy ends a session.
        assert len(load.errors) <= 3 * (NODE_COUNTS["agent"] + NODE_COUNTS["proxy"]) * CLIENT_COUNT, load.errors
        load.check_durability()

        result = run_program(BATON, "--dir", tmp_path, "tenant", "list", check=False)
        assert result.returncode == 1 and "the same cluster secret" in result.stderr
        headers, context = {"Authorization": f"Bearer {old_token}"}, make_monitoring_context(cluster)
        for address in get_http_addresses(cluster).values():
            assert send_request(address, "/metrics", headers=headers, context=context)[0] == 401


def test_backup_old_disks_and_new_nodes_work_after_a_rotation(cluster):
    cluster.query("CREATE TABLE parcel AS SELECT 7 AS id")
    old_token = rpc.derive_token(cluster)
    cluster.stop_node("keeper-1")
    assert "keeper-1 does not answer" in cluster.run("rotate", "secret", check=False).stderr
    old_disk = shutil.copytree(cluster.directory / "data/keeper-1", cluster.directory / "old-disk")
    cluster.start_node("keeper-1")
    for step in (1, 2, 3):
        cluster.run("rotate", "secret")
        for node in cluster.list_local_node_ids():
            if node != "etcd-1":
                restart_node(cluster, node)
        if step < 3:
            assert "etcd at" in cluster.run("rotate", "secret", check=False).stderr
        restart_node(cluster, "etcd-1")
    for node in cluster.get_status()["nodes"]:
        if node["role"] != "etcd":
            assert b"need the same cluster secret" in rpc.read_handshake_refusal(node["address"], old_token)

    cluster.stop()
    for path in [*cluster.directory.rglob("catalog.cache")]:
        path.unlink()
    for node_id in ("etcd-1", "keeper-1"):
        shutil.rmtree(cluster.directory / "data" / node_id)
    old_disk.rename(cluster.directory / "data/keeper-1")
    for node_id in cluster.list_local_node_ids():
        cluster.start_node(node_id)
    wait_until(lambda: "controller-1" in cluster.run("status").stdout, "the controller's registration")
    assert "object storage" in cluster.run("catalog", "restore").stdout
    cluster.start("--pageservers", 3)
    for node_id in ("pageserver-1", "pageserver-2"):
        cluster.run("node", "drain", node_id)
    cluster.swap()
    assert cluster.query("TABLE parcel") == [(7,)]


def test_certificate_is_replaced_without_a_failed_verification(new_cluster, tmp_path):
    cluster, root_file = new_cluster, tmp_path / "root.crt"
    cluster.start("--proxies", 2)
    old_certificate = (cluster.directory / "proxy.crt").read_text()

    def verify_proxy(index):
        options = {"sslmode": "verify-full", "sslrootcert": root_file, "channel_binding": "require"}
        assert cluster.query("SELECT 1", host=cluster.host, port=cluster.base_port + 2 * index, **options) == [(1,)]

    assert "proxy.next.crt" in cluster.run("rotate", "certificate", "--activate", check=False).stderr
    assert cluster.run("rotate", "certificate", check=False).returncode == 2
    cluster.run("rotate", "certificate", "--proxy-host", cluster.host)
    assert "exists" in cluster.run("rotate", "certificate", "--proxy-host", "other", check=False).stderr
    root_file.write_text(old_certificate + (cluster.directory / "proxy.next.crt").read_text())
    cluster.run("rotate", "certificate", "--activate")
    restart_node(cluster, "proxy-1")
    verify_proxy(0)
    verify_proxy(1)

    root_file.write_text(old_certificate)
    with pytest.raises(psycopg.OperationalError, match="certificate verify failed"):
        verify_proxy(0)


@pytest.mark.parametrize("later_lines", ["next=short", "second secret", f"next={'1' * 64}\nprevious={'2' * 64}"])
def test_malformed_secret_file_is_refused_without_being_shown(new_cluster, later_lines):
    new_cluster.run("credentials", "--etcd", f"https://{new_cluster.host}:31016", "--proxy-host", "localhost")
    (new_cluster.directory / "secret").write_text(f"{'0' * 64}\n{later_lines}\n")
    result = new_cluster.run("rotate", "secret", check=False)
    assert result.returncode == 1 and "/secret: " in result.stderr
    assert not any(line in result.stderr for line in ["0" * 64, *later_lines.splitlines()])
