"""A keeper misses the creation of a log, and cannot reach etcd afterwards."""

import contextlib

import psycopg
import pytest

from support.addresses import ETCD_PORT_OFFSET
from support.holding_relay import HoldingRelay
from support.node_options import run_node_with_option
from support.page_store import wait_for_log_line
from support.processes import freeze_tree, kill_trees, resume_processes
from support.rpc import call_node
from support.waiting import wait_until

TENANT = "shop"
UNREACHABLE_MESSAGE = "keeper-3 is unreachable"


def has_exclusion(cluster, keeper_id, timeline):
    state = call_node(cluster, keeper_id, "GetLogStateRequest", f"timeline: 0x{timeline}", "LogState")
    return "excluded_keeper_ids" in state


@pytest.mark.parametrize("stopped_ids", [[], ["controller-1", "etcd-1"]], ids=["partition", "control_plane_outage"])
def test_keeper_without_etcd_joins_a_log_whose_creation_it_missed(cluster, stopped_ids):
    with HoldingRelay(f"host={cluster.host} port={cluster.base_port + ETCD_PORT_OFFSET}") as relay:
        with run_node_with_option(cluster, "keeper", "keeper-3", f"--etcd=https://{relay.address}"):
            cluster.wait_until_up("keeper-3")
            # Without keeper-1, this creation proves that keeper-3 has checked its disk against etcd.
            cluster.stop_node("keeper-1")
            cluster.create_tenant("earlier", "--no-start")
            cluster.start_node("keeper-1")
            cluster.wait_until_up("keeper-1")
            pid = cluster.get_node("keeper-3")["pid"]
            with relay.hold_all_bytes():
                line_count = cluster.read_log("controller-1").count(UNREACHABLE_MESSAGE)
                processes = freeze_tree(pid)
                try:
                    wait_for_log_line(cluster, "controller-1", UNREACHABLE_MESSAGE, line_count + 1)
                    cluster.create_tenant(TENANT)
                    url = cluster.get_url(TENANT)
                    cluster.query("CREATE TABLE item AS SELECT 1 AS id", name=TENANT)
                    timeline = cluster.get_tenant(TENANT)["timeline"]
                    first_keeper_pid = cluster.get_node("keeper-1")["pid"]
                    kill_trees([cluster.get_node(node_id)["pid"] for node_id in stopped_ids] or [first_keeper_pid])
                finally:
                    resume_processes(processes)
                if stopped_ids:
                    # Without etcd, keeper-2 can release its exclusion of keeper-3 only at keeper-1.
                    wait_until(lambda: not has_exclusion(cluster, "keeper-2", timeline), "the release of keeper-3")
                    kill_trees([first_keeper_pid])

                def update_item():
                    with contextlib.suppress(psycopg.OperationalError):
                        with psycopg.connect(url, autocommit=True) as connection:
                            return connection.execute("UPDATE item SET id = id RETURNING id").fetchall()

                assert wait_until(update_item, "a commit on keeper-2 and keeper-3", timeout=40) == [(1,)]
