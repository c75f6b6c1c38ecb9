"""Clients reach a live proxy within 3 s when the first one is destroyed, frozen or cut off."""

import contextlib
import socket
import sys
import time

import psycopg
import pytest

from support.cluster import REPOSITORY, run_program
from support.drivers import CLIENTS, JAVA, make_driver_environment
from support.monitoring import get_http_addresses, make_monitoring_context, send_request
from support.namespaces import needs_namespaces, run_in_namespaces
from support.processes import freeze_tree
from support.waiting import wait_until

MAX_CONNECT_SECONDS = 3
EXAMPLES = REPOSITORY / "examples/proxy_failover"
# Each program prints the database's name and the seconds that it took to connect.
PROGRAMS = {
    "psycopg": ("list", [sys.executable, EXAMPLES / "connect_psycopg.py"]),
    "asyncpg": ("list", [sys.executable, EXAMPLES / "connect_asyncpg.py"]),
    "node": ("node", ["node", EXAMPLES / "connect_node.js"]),
    "jdbc": ("jdbc", [*JAVA, CLIENTS / "ConnectJdbc.java"]),
    "rails": ("rails", ["ruby", CLIENTS / "connect_rails.rb"]),
}


def destroy_first_proxy(cluster, stack):
    """A listener whose queue is full drops connection requests, as a machine that is gone does."""
    cluster.kill_node("proxy-1")
    address = (cluster.host, cluster.base_port)
    stack.enter_context(socket.create_server(address, backlog=0))
    stack.enter_context(socket.create_connection(address))
    with pytest.raises(TimeoutError):
        socket.create_connection(address, timeout=0.2)


def freeze_first_proxy(cluster, stack):
    freeze_tree(cluster.get_node("proxy-1")["pid"])


@pytest.mark.parametrize("fault", [destroy_first_proxy, freeze_first_proxy])
def test_every_driver_skips_dead_proxy(new_cluster, fault):
    cluster = new_cluster
    cluster.start("--proxies", 2)
    environment, statement, durations = make_driver_environment(cluster), "SELECT current_database()", {}

    def get_url(url_format):
        return cluster.run("tenant", "url", "main", "--format", url_format).stdout.strip()

    with contextlib.ExitStack() as stack:
        fault(cluster, stack)
        for driver, (url_format, command) in PROGRAMS.items():
            database, seconds = run_program(*command, get_url(url_format), env=environment, timeout=60).stdout.split()
            assert database == "main"
            durations[driver] = float(seconds)
        libpq_url = get_url("libpq")
        for client, run_client in {
            "libpq": lambda: run_program("psql", libpq_url, "-Atc", statement),
            "baton psql": lambda: cluster.run("psql", "main", "-Atc", statement),
        }.items():
            start_time = time.monotonic()
            assert run_client().stdout == "main\n"
            durations[client] = time.monotonic() - start_time
    assert max(durations.values()) < MAX_CONNECT_SECONDS, durations
    # JDBC's time omits the warm-up of its JVM.
    assert durations["jdbc"] < MAX_CONNECT_SECONDS - 1, durations


@needs_namespaces
def test_proxy_that_is_cut_off_with_its_zone_refuses_clients_and_fails_its_health_check():
    with run_in_namespaces() as cluster:
        nodes = cluster.get_status()["nodes"]
        zone = next(node["zone"] for node in nodes if node["id"] == "proxy-1")
        inside = [node["id"] for node in nodes if node["role"] in ("proxy", "keeper", "agent") and node["zone"] == zone]
        outside = [node_id for node_id in cluster.hosts if node_id not in inside]
        address, context = get_http_addresses(cluster)["proxy-1"], make_monitoring_context(cluster)
        url = cluster.get_url("large")
        cut_off_host, live_host = cluster.hosts["proxy-1"], cluster.hosts["proxy-2"]

        def get_health_status():
            return send_request(address, "/health", context=context)[0]

        def connect_to_hosts(*hosts):
            with psycopg.connect(url, host=",".join(hosts)) as connection:
                return connection.info.host

        assert connect_to_hosts(cut_off_host, live_host) == cut_off_host
        cluster.network.drop_packets("zone", [(inside, outside), (outside, inside)])
        for max_seconds in (MAX_CONNECT_SECONDS, 0.5):
            start_time = time.monotonic()
            with pytest.raises(psycopg.OperationalError, match="cut off from the other zones"):
                connect_to_hosts(cut_off_host, cut_off_host)
            assert time.monotonic() - start_time < max_seconds
        assert get_health_status() == 503
        assert connect_to_hosts(cut_off_host, live_host) == live_host

        cluster.network.restore_packets("zone")
        wait_until(lambda: get_health_status() == 200, "the proxy to be healthy")
        assert connect_to_hosts(cut_off_host, live_host) == cut_off_host
