"""Programs of different versions in one cluster. `baton_next` is this build with a higher version and level."""

import base64
import shutil

import pytest

from support import rpc
from support.cluster import BATON, run_program
from support.control_plane import call_etcd, encode_base64, list_etcd_keys
from support.load import WriteLoad
from support.monitoring import get_http_addresses, list_metric_values
from support.waiting import wait_until

NEXT_BATON = BATON.with_name("baton_next")
LEVEL, NEXT_LEVEL = rpc.FEATURE_LEVEL, rpc.FEATURE_LEVEL + 1
LEVEL_KEY = "/baton/v1/cluster_feature_level"


def get_version(program):
    return run_program(program, "--version").stdout.split()[1]


def restart_node(cluster, node_id, program):
    def is_up():
        node = cluster.get_node(node_id)
        return node["state"] == "up" and node["version"] == get_version(program)

    cluster.stop_node(node_id)
    run_program(program, "--dir", cluster.directory, "node", "start", node_id)
    wait_until(is_up, f"{node_id} to run {program.name}")


def wait_for_level(cluster, level):
    addresses = get_http_addresses(cluster).values()
    wait_until(
        lambda: list_metric_values(addresses, "baton_node_cluster_feature_level") == [level] * len(addresses),
        f"every node to have cluster_feature_level={level}",
    )
    assert cluster.get_status()["cluster_feature_level"] == level


def read_start_error(cluster, role):
    result = run_program(
        BATON, "serve", role, f"--config=nodes/{role}-1.toml", cwd=cluster.directory, check=False, timeout=60
    )
    assert result.returncode == 1
    return result.stderr


def test_status_and_metrics_show_each_nodes_version(shared_cluster):
    version, lines = get_version(BATON), shared_cluster.run("status").stdout.splitlines()
    for node_id, address in get_http_addresses(shared_cluster).items():
        node = shared_cluster.get_node(node_id)
        assert (node["version"], node["feature_level"]) == (version, LEVEL)
        assert version in next(line.split() for line in lines if line.startswith(node_id))
        assert list_metric_values([address], "baton_node_info", f'version="{version}"') == [1]


@pytest.mark.parametrize("is_encrypted", [False, True])
def test_node_tells_a_client_of_0_1_0_to_upgrade(shared_cluster, is_encrypted):
    token, address = rpc.derive_token(shared_cluster), shared_cluster.get_node("controller-1")["address"]
    # The Hello of 0.1.0 has the token in field 2.
    hello = rpc.encode_frame(rpc.NOTIFICATION, "Hello", b"\x12\x40" + token.encode())
    connection = rpc.connect_with_token(address, token) if is_encrypted else rpc.connect_to_address(address)

    kind, message = rpc.exchange_frames(connection, hello + rpc.make_frame(rpc.REQUEST, "GetNodeStatusRequest", ""))

    assert kind == rpc.ERROR
    assert (b'runs Baton "0.1.0"' if is_encrypted else b"Baton 0.2.0 or later") in message


def test_catalog_records_have_a_format_version_that_0_1_0_refuses(shared_cluster):
    [entry] = call_etcd(shared_cluster, "kv/range", {"key": encode_base64("/baton/v1/catalog/nodes/keeper-1")})["kvs"]
    assert base64.b64decode(entry["value"]).startswith(b"BTNM\2\0\0\0")


def test_level_rises_after_an_online_upgrade_and_then_excludes_the_earlier_program(cluster):
    cluster.program = NEXT_BATON
    node_ids = [node_id for node_id in get_http_addresses(cluster) if node_id != "proxy-1"]
    with WriteLoad(cluster.get_url()) as load:
        for node_id in node_ids:
            restart_node(cluster, node_id, NEXT_BATON)
            load.wait_for_progress()
        cluster.run("tenant", "branch", "main", "copy")
        # Until the last node is upgraded, any other can return to the earlier program.
        restart_node(cluster, "keeper-1", BATON)
        restart_node(cluster, "proxy-1", NEXT_BATON)
        cluster.swap()
        load.wait_for_progress()
        wait_for_level(cluster, LEVEL)

        restart_node(cluster, "keeper-1", NEXT_BATON)
        wait_for_level(cluster, NEXT_LEVEL)

        refusal = f"cluster_feature_level={NEXT_LEVEL}"
        for command in (["status"], ["tenant", "delete", "copy"]):
            assert refusal in run_program(BATON, "--dir", cluster.directory, *command, check=False).stderr
        cluster.stop_node("controller-1")
        assert f"controller-1 has {refusal}" in read_start_error(cluster, "controller")
        shutil.rmtree(cluster.directory / "data/controller-1")
        assert f"etcd has {refusal}" in read_start_error(cluster, "controller")
        assert cluster.get_node("controller-1")["feature_level"] == NEXT_LEVEL

        # The nodes return the level to an etcd that has lost it.
        call_etcd(cluster, "kv/deleterange", {"key": encode_base64(LEVEL_KEY)})
        restart_node(cluster, "keeper-2", NEXT_BATON)
        wait_until(lambda: list_etcd_keys(cluster, LEVEL_KEY), "the level in etcd")
        assert cluster.get_status()["cluster_feature_level"] == NEXT_LEVEL
        load.wait_for_progress()
    load.check_durability()
    assert cluster.query("SELECT count(*) > 0 FROM write_load", name="copy") == [(True,)]
