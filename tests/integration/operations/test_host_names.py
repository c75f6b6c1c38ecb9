"""No connection between nodes depends on a prompt name server, or on the first address of a name."""

import contextlib
import os
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

from support.addresses import reserve_loopback_host
from support.computes import crash_primary
from support.holding_relay import HoldingRelay
from support.name_service import NODE_IDS, replace_resolver_configuration, run_with_host_names
from support.namespaces import needs_namespaces
from support.node_options import spawn_node
from support.pgbench_tables import execute_on
from support.processes import kill_tree, kill_trees
from support.storage import get_value
from support.waiting import wait_until

pytestmark = needs_namespaces
ROW_COUNT = 20000


def create_table(cluster):
    """Returns the URL of a tenant whose table is larger than its buffers."""
    cluster.create_tenant("depot", "--replicas=1", settings={"shared_buffers": "2MB", "baton.file_cache_size": "0"})
    url = cluster.get_url("depot", admin=True)
    execute_on(url, f"CREATE TABLE parcel AS SELECT id, repeat('x', 200) FROM generate_series(1, {ROW_COUNT}) id")
    return url


def read_on_new_backends(url):
    with contextlib.ExitStack() as stack:
        for _ in range(6):
            connection = stack.enter_context(psycopg.connect(url))
            assert get_value(connection, "SELECT count(*) FROM parcel") == ROW_COUNT


def test_tenant_survives_faults_while_no_name_server_answers():
    def check_cluster(cluster, name_server):
        url = create_table(cluster)
        keeper_pid, primary_pid = cluster.get_node("keeper-1")["pid"], cluster.get_tenant("depot")["primary"]["pid"]
        with psycopg.connect(url, autocommit=True) as connection:
            term = get_value(connection, "SELECT baton.get_term()")
            name_server.silent_names.update(NODE_IDS)
            kill_tree(keeper_pid)
            for _ in range(10):
                connection.execute("UPDATE parcel SET id = 1 WHERE id = 1; SELECT pg_sleep(0.2)")
            read_on_new_backends(url)
            assert get_value(connection, "SELECT baton.get_term()") == term

        kill_tree(primary_pid)
        execute_on(url, "DELETE FROM parcel WHERE id = 1")
        assert execute_on(url, f"SELECT count(*), baton.get_term() > {term} FROM parcel") == [(ROW_COUNT - 1, True)]

    run_with_host_names(check_cluster)


def test_nodes_reconnect_to_object_storage_while_its_name_times_out():
    def check_cluster(cluster, name_server):
        cluster.run("tenant", "flush", "main")
        name_server.silent_names.add("blob")
        cluster.kill_node("blob-1")
        cluster.query("CREATE TABLE parcel ()")
        with ThreadPoolExecutor() as executor:
            flush = executor.submit(cluster.run, "tenant", "flush", "main")
            time.sleep(2)  # The duration of the fault, in which the nodes discard their connections.
            cluster.start_node("blob-1")
            flush.result()

    run_with_host_names(check_cluster)


def test_compute_resolves_names_after_the_resolver_configuration_is_replaced():
    def check_cluster(cluster, _):
        url = create_table(cluster)
        replace_resolver_configuration()
        read_on_new_backends(url)

        execute_on(url, "CREATE EXTENSION dblink")
        remote_url = psycopg.conninfo.make_conninfo(cluster.get_url(admin=True), host="other.test", sslmode="require")
        with psycopg.connect(url) as connection:
            assert get_value(connection, "SELECT * FROM dblink(%s, 'SELECT 1') AS t(id int)", (remote_url,)) == 1

    run_with_host_names(check_cluster)


def test_names_whose_first_address_refuses_connections():
    def check_cluster(cluster, _):
        url = create_table(cluster)
        crash_primary(cluster, "depot")
        read_on_new_backends(url)
        read_on_new_backends(cluster.get_url("depot", admin=True, replica=True))
        cluster.run("tenant", "flush", "depot")

    run_with_host_names(check_cluster, extra_addresses=["::1"])


def test_reachable_address_is_first_again_after_an_answer_that_lacked_it():
    def check_cluster(cluster, name_server):
        def read_keeper_addresses():
            """Returns each list of a keeper's addresses that an agent has given to a compute."""
            lines = []
            for directory, _, file_names in os.walk(cluster.directory):
                if "baton.hosts" in file_names:
                    with contextlib.suppress(FileNotFoundError):
                        lines += Path(directory, "baton.hosts").read_text().splitlines()
            return [line.split()[1:] for line in lines if line.startswith("keeper-")]

        cluster.query("CREATE TABLE parcel ()")
        expected = [cluster.host, "::1"]
        wait_until(lambda: expected in read_keeper_addresses(), "the reachable address to be first")
        name_server.addresses = ["::1"]
        wait_until(lambda: expected not in read_keeper_addresses(), "the incomplete answer")
        name_server.addresses = ["::1", cluster.host]
        wait_until(lambda: expected in read_keeper_addresses(), "the reachable address to be first again")

    run_with_host_names(check_cluster, extra_addresses=["::1"])


def test_no_connection_stays_with_the_node_that_an_outdated_name_has_reached():
    def check_cluster(cluster, name_server):
        cluster.query("CREATE TABLE parcel (id int)")
        ports = {node["id"]: int(node["address"].rpartition(":")[2]) for node in cluster.list_nodes("keeper")}
        moved_ids, wrong_host = ["keeper-1", "keeper-3"], reserve_loopback_host()
        with contextlib.ExitStack() as stack:
            # As in a deployment, the wrong machine has its keeper on the same port.
            for node_id in moved_ids:
                url = f"host={cluster.host} port={ports['keeper-2']}"
                stack.enter_context(HoldingRelay(url, address=(wrong_host, ports[node_id])))
            kill_trees([cluster.get_node(node_id)["pid"] for node_id in moved_ids])
            name_server.addresses_by_name = {node_id: [wrong_host] for node_id in moved_ids}
            time.sleep(6)  # The duration of the fault, in which the nodes connect to wrong_host.
            states = [cluster.get_node(node_id)["state"] for node_id in moved_ids]

            name_server.addresses_by_name = {}
            for node_id in moved_ids:
                cluster.start_node(node_id)

            def insert_row():
                with contextlib.suppress(psycopg.OperationalError):
                    return cluster.query("INSERT INTO parcel VALUES (1) RETURNING id")

            wait_until(insert_row, "a write")
            assert states == ["down", "down"]

    run_with_host_names(check_cluster)


def test_status_shows_a_lost_node_down_although_another_has_its_address(cluster):
    address = cluster.get_node("keeper-1")["address"]
    cluster.kill_node("keeper-1")
    with spawn_node(cluster, "keeper-1", "--id=keeper-9", "--data_dir=data/keeper-9") as process:
        try:
            nodes = wait_until(lambda: (nodes := cluster.list_nodes("keeper"))[3:] and nodes, "the registration")
            cluster.wait_until_up("keeper-9")
            assert nodes[3]["address"] == address and cluster.get_node("keeper-1")["state"] == "down"
        finally:
            process.kill()


def test_etcd_listens_on_a_host_name():
    def check_cluster(cluster, _):
        cluster.stop_node("etcd-1")
        settings = tomllib.loads((cluster.directory / "nodes/etcd-1.toml").read_text())
        flags = [f"--{key}={settings[key].replace(cluster.host, 'etcd.test')}" for key in ("listen", "peer_listen")]
        with spawn_node(cluster, "etcd-1", *flags, f"--advertise_host={cluster.host}") as process:
            try:
                wait_until(lambda: process.poll() or cluster.get_node("etcd-1")["state"] == "up", "etcd")
                assert process.poll() is None
            finally:
                process.terminate()

    run_with_host_names(check_cluster)
