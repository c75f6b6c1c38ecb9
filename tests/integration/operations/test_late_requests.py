"""A request takes no effect after its client has seen a refusal, or has given up."""

import contextlib
import http.client
import json
import time
from urllib.parse import urlsplit

from support.api import ApiClient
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
