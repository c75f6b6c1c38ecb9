"""Clusters in which some nodes still run a released version."""

import contextlib
import itertools
import re
import threading
from concurrent.futures import ThreadPoolExecutor
from time import monotonic

import psycopg
import pytest

from support.cluster import run_program
from support.items import insert_item, list_items, run_sql
from support.processes import freeze_tree, resume_processes
from support.releases import RELEASE_COMMITS, get_released_program
from support.rpc import call_node
from support.waiting import wait_until

FIRST_RELEASE = RELEASE_COMMITS[0]
# Exceeds the time after which a proxy has an unreachable primary replaced.
REFUSAL_SECONDS = 6
MAX_COMMIT_GAP_SECONDS = 10


def start_released_cluster(cluster, commit, *arguments):
    """Returns the URL of the tenant `main`, which has the empty table `item`."""
    addresses = ["--host", cluster.host, "--base-port", cluster.base_port]
    run_program(get_released_program(commit), "--dir", cluster.directory, "up", *addresses, *arguments)
    url = cluster.get_url()
    run_sql(url, "CREATE TABLE item (id int)")
    return url


def upgrade_nodes(cluster, *node_ids):
    for node_id in node_ids:
        cluster.stop_node(node_id)
    for node_id in node_ids:
        cluster.start_node(node_id)
        cluster.wait_until_up(node_id)


def upgrade_role(cluster, role):
    for node in cluster.list_nodes(role):
        upgrade_nodes(cluster, node["id"])


def connect_to_proxy(cluster, url, proxy_index):
    return psycopg.connect(url, host=cluster.host, port=cluster.base_port + 2 * proxy_index, autocommit=True)


class ProxyWriter:
    """Inserts distinct items through one proxy, and records which ones it has sent and which were acknowledged."""

    def __init__(self, cluster, url, proxy_index):
        self.connect = lambda: connect_to_proxy(cluster, url, proxy_index)
        self.items = itertools.count(proxy_index * 10_000_000)
        self.sent_items = []
        self.acknowledged_items = []
        self.commit_times = []
        self.is_stopping = threading.Event()

    def insert_items(self):
        while not self.is_stopping.wait(0.1):
            with contextlib.suppress(psycopg.OperationalError), self.connect() as connection:
                while not self.is_stopping.wait(0.01):
                    self.sent_items.append(next(self.items))
                    connection.execute("INSERT INTO item VALUES (%s)", self.sent_items[-1:])
                    self.commit_times.append(monotonic())
                    self.acknowledged_items.append(self.sent_items[-1])

    def wait_for_commit(self):
        item_count = len(self.acknowledged_items)
        wait_until(lambda: len(self.acknowledged_items) > item_count + 1, "a commit through each proxy")

    def get_max_commit_gap_seconds(self):
        return max(later - earlier for earlier, later in itertools.pairwise(self.commit_times.copy()))


@pytest.mark.parametrize("commit", RELEASE_COMMITS)
def test_commands_that_need_upgraded_nodes_are_refused_until_the_last_one(new_cluster, commit):
    cluster = new_cluster
    url = start_released_cluster(cluster, commit)
    time = insert_item(url, 1)
    insert_item(url, 2)
    for role in ("controller", "pageserver", "keeper", "agent"):
        for arguments in (["delete", "main"], ["restore", "main", "--at", time], ["branch", "main", "copy"]):
            result = cluster.run("tenant", *arguments, check=False)
            assert result.returncode == 1 and f"{role}-1" in result.stderr, result.stderr
        upgrade_role(cluster, role)
    upgrade_role(cluster, "proxy")

    cluster.run("tenant", "restore", "main", "--at", time)
    cluster.run("tenant", "restore", "main", "--undo")
    cluster.run("tenant", "delete", "main")
    cluster.run("tenant", "undelete", "main")
    assert list_items(url) == [1, 2]


def test_recovery_needs_upgraded_agents_and_keeps_a_password_that_sql_has_set(new_cluster):
    cluster = new_cluster
    replaced_url = start_released_cluster(cluster, RELEASE_COMMITS[1])
    insert_item(replaced_url, 1)
    run_sql(replaced_url, "ALTER ROLE app PASSWORD 'changed'")
    cluster.run("tenant", "flush", "main")
    upgrade_role(cluster, "controller")
    for keeper_id in ("keeper-1", "keeper-2"):
        cluster.kill_node(keeper_id, wipe=True)
    for keeper_id in ("keeper-1", "keeper-2"):
        cluster.start_node(keeper_id)
    command = ["tenant", "recover", "main", "--accept-data-loss"]
    assert "earlier release: agent-1, agent-2" in cluster.run(*command, check=False).stderr

    upgrade_role(cluster, "agent")
    cluster.run(*command)
    assert list_items(re.sub(":[^:]*@", ":changed@", replaced_url)) == [1]
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        list_items(replaced_url)


@pytest.mark.parametrize("commit", RELEASE_COMMITS)
def test_rotation_by_an_agent_of_a_release_is_not_repeated(new_cluster, commit):
    cluster = new_cluster
    url = start_released_cluster(cluster, commit)
    upgrade_nodes(cluster, "agent-1")
    cluster.run("tenant", "swap", "main", "--agent=agent-1")
    wait_until(lambda: run_sql(url, "SELECT shobj_description(1664, 'pg_tablespace')"), "the provisioning marker")
    cluster.run("tenant", "swap", "main", "--agent=agent-2")
    cluster.run("tenant", "set", "main", "--rotate-passwords")
    rotated_url = cluster.get_url()

    def try_change_password():
        # Release 0.1.0 may apply the rotation after the command has returned.
        with contextlib.suppress(psycopg.OperationalError):
            run_sql(rotated_url, "ALTER ROLE app PASSWORD 'changed'")
            return True

    wait_until(try_change_password, "the rotated password to be accepted")
    cluster.run("tenant", "swap", "main", "--agent=agent-1")
    assert run_sql(re.sub(":[^:]*@", ":changed@", rotated_url), "SELECT current_user") == "app"
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        list_items(rotated_url)


def test_restore_keeps_the_passwords_of_a_branch_that_a_release_provisioned(new_cluster):
    cluster, release = new_cluster, RELEASE_COMMITS[1]
    url = start_released_cluster(cluster, release)
    upgrade_nodes(cluster, "agent-1")
    cluster.run("tenant", "swap", "main", "--agent=agent-1")
    wait_until(lambda: run_sql(url, "SELECT shobj_description(1664, 'pg_tablespace')"), "the provisioning marker")
    run_program(
        get_released_program(release), "--dir", cluster.directory, "tenant", "branch", "main", "copy", "--no-start"
    )
    cluster.stop_node("agent-1")
    run_sql(cluster.get_url("copy"), "CREATE ROLE clerk LOGIN PASSWORD 'secret'")
    lsn = run_sql(cluster.get_url("copy"), "SELECT pg_current_wal_flush_lsn()::text")
    cluster.run("down")
    cluster.run("up")

    cluster.run("tenant", "restore", "copy", "--at", lsn)

    assert run_sql(re.sub("//[^@]*@", "//clerk:secret@", cluster.get_url("copy")), "SELECT current_user") == "clerk"


@pytest.mark.parametrize("commit", RELEASE_COMMITS)
def test_upgrade_by_the_manual_keeps_every_proxy_writing(new_cluster, commit):
    cluster = new_cluster
    url = start_released_cluster(cluster, commit, "--agents=3", "--proxies=2", "--pageservers=2")
    cluster.create_tenant("idle", "--suspend-after=1s")
    idle_url = cluster.get_url("idle")
    run_sql(idle_url, "CREATE TABLE item (id int)")
    writers = [ProxyWriter(cluster, url, proxy_index) for proxy_index in range(2)]

    def run_commands(machine_number):
        for name in ("main", "idle"):
            cluster.run("tenant", "swap", name, f"--agent=agent-{machine_number}")
        insert_item(idle_url, machine_number)
        cluster.run("tenant", "set", "main", f"work_mem={machine_number}MB")
        wait_until(lambda: cluster.get_tenant("idle")["state"] == "suspended", "the suspension")
        for writer in writers:
            writer.wait_for_commit()

    with ThreadPoolExecutor() as pool:
        loads = [pool.submit(writer.insert_items) for writer in writers]
        try:
            for writer in writers:
                writer.wait_for_commit()
            # The first machine has no page server, so its computes write WAL for those of the release.
            upgrade_nodes(cluster, "agent-3")
            upgrade_nodes(cluster, "keeper-3")
            run_commands(3)
            for machine_number in (1, 2):
                upgrade_nodes(cluster, f"agent-{machine_number}", f"pageserver-{machine_number}")
                upgrade_nodes(cluster, f"keeper-{machine_number}")
                if machine_number == 1:
                    upgrade_role(cluster, "controller")
                run_commands(machine_number)
            for writer in writers:
                assert writer.get_max_commit_gap_seconds() <= MAX_COMMIT_GAP_SECONDS
            for proxy_id in ("proxy-1", "proxy-2"):
                upgrade_nodes(cluster, proxy_id)
                for writer in writers:
                    writer.wait_for_commit()
        finally:
            for writer in writers:
                writer.is_stopping.set()
        for load in loads:
            load.result()

    items = list_items(url)
    assert len(items) == len(set(items))
    assert set(items) >= {item for writer in writers for item in writer.acknowledged_items}
    assert set(items) <= {item for writer in writers for item in writer.sent_items}
    assert list_items(idle_url) == [1, 2, 3]
    assert "ingest failed" not in cluster.read_log("pageserver-1") + cluster.read_log("pageserver-2")


def test_upgrade_in_the_wrong_order_names_the_old_nodes_and_loses_nothing(new_cluster):
    cluster = new_cluster
    url = start_released_cluster(cluster, FIRST_RELEASE, "--proxies=2")
    tenant = cluster.wait_for_primary()
    upgrade_nodes(cluster, "proxy-1")
    deadline = monotonic() + REFUSAL_SECONDS
    while monotonic() < deadline:
        with pytest.raises(psycopg.OperationalError, match=f"{tenant['primary']['agent']}, which runs release 0.1.0"):
            connect_to_proxy(cluster, url, 0)
    # The URL lists both proxies.
    insert_item(url, 1)
    assert "cannot reach the compute" not in cluster.read_log("proxy-1")

    upgrade_role(cluster, "agent")
    upgrade_role(cluster, "controller")
    error = cluster.run("tenant", "set", "main", "wal_level=logical", check=False).stderr
    assert re.search("pageserver-[12] (runs|may run) release 0.1.0", error), error
    cluster.swap()
    run_sql(url, "CREATE UNLOGGED TABLE cache AS SELECT 1 AS id")
    cluster.run("tenant", "set", "main", "--suspend-after=1s")
    upgrade_role(cluster, "pageserver")
    wait_until(lambda: cluster.get_tenant()["state"] == "suspended", "the suspension")
    assert list_items(url) == [1]
    assert run_sql(url, "SELECT count(*) FROM cache") == 1
    assert "ingest failed" not in cluster.read_log("pageserver-1") + cluster.read_log("pageserver-2")


def test_paused_page_server_of_the_first_release_ingests_a_planned_swap(new_cluster):
    cluster = new_cluster
    url = start_released_cluster(cluster, FIRST_RELEASE)
    upgrade_role(cluster, "agent")
    upgrade_nodes(cluster, "pageserver-1")
    upgrade_role(cluster, "controller")
    insert_item(url, 1)
    processes = freeze_tree(cluster.get_node("pageserver-2")["pid"])
    try:
        cluster.swap()
    finally:
        resume_processes(processes)
    insert_item(url, 2)
    lsn = run_sql(url, "SELECT pg_current_wal_flush_lsn() - '0/0'")
    request = f"timeline: 0x{cluster.get_tenant()['timeline']} shard {{ count: 1 }}"

    def has_ingested():
        status = call_node(cluster, "pageserver-2", "GetTimelineStatusRequest", request, "TimelineStatus")
        assert "ingest_error" not in status, status
        return int(re.search(r"ingested_lsn: (\d+)", status)[1]) >= lsn

    wait_until(has_ingested, f"pageserver-2 to ingest up to {lsn}")
