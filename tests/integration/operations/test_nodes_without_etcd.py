"""One proxy or controller cannot reach etcd, while the other nodes can."""

import contextlib

import psycopg
import pytest

from support.addresses import ETCD_PORT_OFFSET
from support.control_plane import is_catalog_stale, select_controller
from support.holding_relay import HoldingRelay
from support.node_options import run_node_with_option
from support.waiting import wait_until


@contextlib.contextmanager
def partition_from_etcd(cluster, role, is_detected=True):
    """Blocks the etcd traffic of the first node of `role`."""
    node_id = f"{role}-1"
    with (
        HoldingRelay(f"host={cluster.host} port={cluster.base_port + ETCD_PORT_OFFSET}") as relay,
        run_node_with_option(cluster, role, node_id, f"--etcd=https://{relay.address}"),
    ):
        cluster.wait_until_up(node_id)
        wait_until(lambda: not is_catalog_stale(cluster, node_id), f"a current catalog on {node_id}")
        log_length = len(cluster.read_log(node_id))
        with relay.hold_all_bytes():
            wait_until(
                lambda: not is_detected or "using the cached catalog" in cluster.read_log(node_id)[log_length:],
                f"{node_id} to detect the partition",
            )
            yield


def test_command_uses_a_controller_that_reaches_etcd(new_cluster):
    new_cluster.start("--controllers=2")
    select_controller(new_cluster, "controller-1")
    with partition_from_etcd(new_cluster, "controller"):
        new_cluster.run("tenant", "flush", "main")


@pytest.mark.parametrize("is_detected", [False, True])
def test_proxy_without_etcd_does_not_report_a_rotated_password_as_wrong(cluster, is_detected):
    cluster.create_tenant("depot", "--no-start")
    with partition_from_etcd(cluster, "proxy", is_detected):
        cluster.run("tenant", "set", "depot", "--rotate-passwords")
        # libpq tries the next host only after the SQLSTATE 57P03.
        hosts = ",".join([cluster.host] * 10)
        assert cluster.query("SELECT 1", name="depot", host=hosts, sslmode="disable") == [(1,)]
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            cluster.connect("depot", password="wrong")
