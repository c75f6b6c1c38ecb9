"""A replaced primary never answers: every kind of reply waits for the term check."""

import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import psutil
import psycopg
import pytest
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from support.libpq_requests import flush_requests, has_result, read_error, read_result, send_query
from support.processes import freeze_tree, resume_processes, send_signal
from support.waiting import wait_until

READ = "SELECT value FROM register"


def get_proxy_url(cluster, proxy_index):
    url = cluster.get_url()
    ports = sorted(conninfo_to_dict(url)["port"].split(","))
    return make_conninfo(url, host=cluster.host, port=ports[proxy_index])


def freeze_node(cluster, node_id):
    """Freezes the node's own process, without its computes."""
    processes = [psutil.Process(cluster.get_node(node_id)["pid"])]
    send_signal(processes, signal.SIGSTOP)
    return processes


def send_pipeline(connection):
    connection.pgconn.enter_pipeline_mode()
    for _ in range(3):
        connection.pgconn.send_query_params(READ.encode(), None)
        connection.pgconn.pipeline_sync()
    flush_requests(connection)


def open_readers(url):
    """Returns pairs of a connection and a function that sends its request, by kind of reply."""
    senders = {
        "read": lambda connection: send_query(connection, READ),
        "read in a transaction": lambda connection: send_query(connection, READ),
        "error": lambda connection: send_query(connection, "SELECT 1 / (value - 1) FROM register"),
        "copy": lambda connection: send_query(connection, "COPY register TO STDOUT"),
        "pipeline": send_pipeline,
    }
    readers = {kind: (psycopg.connect(url, autocommit=True), send) for kind, send in senders.items()}
    for connection, _ in readers.values():
        # Fills the backend's caches, so that the old compute can answer without any other node.
        assert connection.execute(READ).fetchall() == [(1,)]
    readers["read in a transaction"][0].execute(f"BEGIN; {READ}")
    return readers


@pytest.fixture
def register_cluster(new_cluster):
    new_cluster.start("--proxies", 2)
    new_cluster.query("CREATE TABLE register AS SELECT 1 AS value")
    return new_cluster


@pytest.mark.parametrize("is_machine_frozen", [False, True], ids=["compute", "compute-agent-proxy"])
def test_connections_to_frozen_and_replaced_primary_get_answers_of_its_successor(register_cluster, is_machine_frozen):
    cluster = register_cluster
    readers = open_readers(get_proxy_url(cluster, 0))
    other_url = get_proxy_url(cluster, 1)
    tenant = cluster.wait_for_primary()
    frozen_nodes = []
    if is_machine_frozen:
        frozen_nodes = freeze_node(cluster, tenant["primary"]["agent"]) + freeze_node(cluster, "proxy-1")
    frozen_compute = freeze_tree(tenant["primary"]["pid"])

    cluster.wait_for_primary(above_term=tenant["term"])
    with psycopg.connect(other_url, autocommit=True) as connection:
        connection.execute("UPDATE register SET value = 2")
    for connection, send_request in readers.values():
        send_request(connection)
    resume_processes(frozen_compute + frozen_nodes)

    for kind in ("read", "pipeline"):
        assert read_result(readers[kind][0]).get_value(0, 0) == b"2", kind
    assert read_result(readers["error"][0]).get_value(0, 0) == b"1"
    assert read_result(readers["copy"][0]).status == psycopg.pq.ExecStatus.COPY_OUT
    assert bytes(readers["copy"][0].pgconn.get_copy_data(0)[1]) == b"2\n"
    assert read_error(readers["read in a transaction"][0])[0] == "40001"


def test_every_kind_of_reply_is_held_until_a_quorum_answers(register_cluster):
    cluster = register_cluster
    readers = open_readers(cluster.get_url())
    frozen_keepers = [process for node in cluster.list_nodes("keeper")[:2] for process in freeze_tree(node["pid"])]
    for connection, send_request in readers.values():
        send_request(connection)
    for kind, (connection, _) in readers.items():
        assert not has_result(connection, timeout=0.1), kind
    resume_processes(frozen_keepers[:1])

    for kind in ("read", "read in a transaction", "pipeline"):
        assert read_result(readers[kind][0]).get_value(0, 0) == b"1", kind
    assert read_error(readers["error"][0])[0] == "22012"
    assert read_result(readers["copy"][0]).status == psycopg.pq.ExecStatus.COPY_OUT
    resume_processes(frozen_keepers)


def test_reads_continue_whichever_keeper_is_frozen(register_cluster):
    cluster = register_cluster
    with cluster.connect() as connection:
        for keeper in cluster.list_nodes("keeper"):
            frozen_keeper = freeze_tree(keeper["pid"])
            for _ in range(200):
                assert connection.execute(READ).fetchall() == [(1,)]
            resume_processes(frozen_keeper)


class BusyReader:
    def __init__(self, url):
        self.url = url
        self.read_count = 0
        self.is_value_replaced = threading.Event()

    def read_until_value_is_replaced(self):
        with psycopg.connect(self.url, autocommit=True) as connection:
            while not self.is_value_replaced.is_set():
                connection.execute(READ)
                self.read_count += 1
            assert connection.execute(READ).fetchall() == [(2,)], "the replaced primary answered a read"


def test_busy_readers_get_no_answer_from_a_running_replaced_primary(cluster):
    cluster.query("CREATE TABLE register AS SELECT 1 AS value")
    tenant = cluster.wait_for_primary()
    children = psutil.Process(tenant["primary"]["pid"]).children()
    proposers = [child for child in children if "baton proposer" in " ".join(child.cmdline())]
    readers = [BusyReader(cluster.get_url()) for _ in range(4)]
    with ThreadPoolExecutor(len(readers)) as pool:
        futures = [pool.submit(reader.read_until_value_is_replaced) for reader in readers]
        wait_until(lambda: all(reader.read_count > 500 for reader in readers), "the readers are busy")
        # Without its proposer and its agent, the compute answers reads and never learns of its replacement.
        frozen_processes = freeze_node(cluster, tenant["primary"]["agent"]) + proposers
        send_signal(proposers, signal.SIGSTOP)
        try:
            cluster.wait_for_primary(above_term=tenant["term"])
            cluster.query("UPDATE register SET value = 2")
        finally:
            for reader in readers:
                reader.is_value_replaced.set()
        for future in futures:
            future.result()
    resume_processes(frozen_processes)
