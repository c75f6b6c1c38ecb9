"""No connection between nodes depends on a prompt name server, or on the first address of a name."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

from support.computes import crash_primary
from support.name_service import NODE_IDS, replace_resolver_configuration, run_with_host_names
from support.namespaces import needs_namespaces
from support.pgbench_tables import execute_on
from support.processes import kill_tree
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
