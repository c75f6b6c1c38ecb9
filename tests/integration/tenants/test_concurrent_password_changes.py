"""A password change that is concurrent with a restore or a deletion either fails or stays in effect."""

import contextlib

import psycopg
import pytest
from psycopg.conninfo import make_conninfo
from psycopg.pq import ExecStatus

from support.control_plane import ControllerCrasher, disconnect_from_etcd
from support.items import create_item_tenant, insert_item, list_items, run_sql
from support.libpq_requests import has_result, read_result, send_query
from support.processes import kill_trees
from support.waiting import wait_until

# The held catalog write has a timeout of 2 s.
REPLY_TIMEOUT_SECONDS = 0.3
CHANGE_PASSWORD = "ALTER ROLE app PASSWORD 'changed'"
# The number of the command's catalog write that ends the timeline.
FINAL_WRITE_NUMBERS = {"restore": 2, "delete": 1}


class RestorableTenant:
    """Starts `cluster` with the tenant `depot`, whose table `item` has the row 1."""

    def __init__(self, cluster):
        self._cluster = cluster
        self.crasher = ControllerCrasher(cluster)
        cluster.start(node_options=self.crasher.node_options)
        self.url = create_item_tenant(cluster, "depot")
        self.admin_url = cluster.get_url("depot", admin=True)
        self.start_time = insert_item(self.url, 1)

    def restore_initial_state(self, command, callback):
        """Returns the result of `callback`, which runs just before `command` ends the timeline."""
        result = self.crasher.call_before_write(FINAL_WRITE_NUMBERS[command], callback)
        if command == "delete":
            self._cluster.run("tenant", "delete", "depot")
        self._cluster.run("tenant", "undelete" if command == "delete" else command, "depot", "--at", self.start_time)
        return result.result(timeout=60)


@pytest.mark.parametrize("command, is_in_transaction", [("restore", False), ("restore", True), ("delete", False)])
def test_acknowledged_password_change_is_not_reverted(new_cluster, command, is_in_transaction):
    tenant = RestorableTenant(new_cluster)
    with contextlib.closing(psycopg.connect(tenant.url, autocommit=True)) as session:
        if is_in_transaction:
            session.execute(f"BEGIN; {CHANGE_PASSWORD}")

        def try_change_password():
            with contextlib.suppress(psycopg.OperationalError):
                send_query(session, "COMMIT" if is_in_transaction else CHANGE_PASSWORD)
                return (
                    has_result(session, REPLY_TIMEOUT_SECONDS) and read_result(session).status == ExecStatus.COMMAND_OK
                )
            return False

        is_acknowledged = tenant.restore_initial_state(command, try_change_password)
    assert list_items(make_conninfo(tenant.url, password="changed") if is_acknowledged else tenant.url) == [1]


def test_password_change_after_a_swap_within_a_restore_is_not_reverted(new_cluster):
    tenant = RestorableTenant(new_cluster)
    primary_pid = new_cluster.wait_for_primary("depot")["primary"]["pid"]

    def change_password_after_swap():
        kill_trees([primary_pid])
        run_sql(tenant.url, f"{CHANGE_PASSWORD}; INSERT INTO item VALUES (2)")

    change = tenant.crasher.call_before_write(FINAL_WRITE_NUMBERS["restore"], change_password_after_swap)
    arguments = ["tenant", "restore", "depot", "--at", tenant.start_time]
    # A slow swap makes the held catalog write time out, and the first attempt fail.
    wait_until(lambda: new_cluster.run(*arguments, check=False).returncode == 0, "the restore")
    change.result(timeout=0)
    assert list_items(make_conninfo(tenant.url, password="changed")) == [1]


@pytest.mark.parametrize("retention", ["7d", "0"])
def test_password_change_between_the_catalog_write_and_the_sealing_is_not_reverted(new_cluster, retention):
    tenant = RestorableTenant(new_cluster)
    new_cluster.run("tenant", "set", "depot", f"--retention={retention}")
    with disconnect_from_etcd(new_cluster, ["proxy", "agent", "pageserver"]) as reconnect:
        lsn = run_sql(tenant.url, "SELECT pg_current_wal_flush_lsn()::text")
        for node in new_cluster.list_nodes("pageserver") + new_cluster.list_nodes("agent"):
            new_cluster.wait_until_up(node["id"])
        tenant.crasher.arm(FINAL_WRITE_NUMBERS["restore"])
        result = new_cluster.run("tenant", "restore", "depot", "--at", lsn, check=False)
        assert tenant.crasher.has_crashed.wait(30), result.stderr
        run_sql(tenant.url, f"{CHANGE_PASSWORD}; INSERT INTO item VALUES (2)")
        reconnect()

    url = make_conninfo(tenant.url, password="changed")
    with pytest.raises(psycopg.errors.ConnectionTimeout):
        psycopg.connect(tenant.url, connect_timeout=2)
    tenant.crasher.restart_controller()
    assert list_items(url) == [1]
