"""A request takes no effect after its client has seen a refusal, or has given up."""

import contextlib
import http.client
import itertools
import json
import time
from urllib.parse import urlsplit

from support.api import ApiClient
from support.control_plane import ControllerCrasher, call_etcd, select_controller
from support.monitoring import get_http_addresses
from support.processes import freeze_tree, resume_processes
from support.waiting import wait_until


def test_request_in_the_socket_of_a_frozen_controller_ends_with_its_connection(cluster):
    def list_results():
        entries = json.loads(cluster.run("audit", "--tenant=main", "--json").stdout)
        return [entry["result"] for entry in entries if entry["actor"] == client.name]

    client = ApiClient(cluster, "delete")
    connection = http.client.HTTPSConnection(urlsplit(client.url).netloc, context=client.context, timeout=60)
    with contextlib.closing(connection):
        connection.request("GET", "/v1/openapi.json")
        connection.getresponse().read()
        processes = freeze_tree(cluster.get_node("controller-1")["pid"])
        connection.request("DELETE", "/v1/tenants/main", headers={"Authorization": f"Bearer {client.token}"})
    # A controller notices an interruption of 1 s.
    time.sleep(1.5)
    resume_processes(processes)

    assert wait_until(list_results, "the request's audit entry") == ["unavailable"]
    assert cluster.query("SELECT 1") == [(1,)]


def test_delayed_acceptance_fails_after_the_refusal_of_a_request_without_a_key(new_cluster):
    def refuse_deletion():
        """On a busy machine, the controller can repeat its write before the tenant is protected."""
        name = f"spared{next(indexes)}"
        cluster.create_tenant(name, "--no-start")
        future = relay.intercept_operation_write(lambda: cluster.run("tenant", "set", name, "--protect", check=False))
        status, document = client.send_request("DELETE", f"/v1/tenants/{name}")
        transaction = future.result(120)
        return status == 409 and "kind" not in document and (name, transaction)

    cluster, indexes = new_cluster, itertools.count()
    relay = ControllerCrasher(cluster)
    cluster.start("--controllers=2", node_options=relay.node_options)
    select_controller(cluster, "controller-2")
    client = ApiClient(cluster, "delete")
    client.url = f"https://{get_http_addresses(cluster)['controller-1']}"
    name, transaction = wait_until(refuse_deletion, "a refusal", timeout=180)

    cluster.run("tenant", "set", name, "--no-protect")
    call_etcd(cluster, "kv/txn", transaction)
    # This waits for a running deletion.
    cluster.run("tenant", "set", name, "--cpu=50")
