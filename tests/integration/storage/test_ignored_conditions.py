"""A gateway before object storage stops forwarding the conditions of writes."""

import contextlib
import http.client
import http.server
import threading
import tomllib

import pytest
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from support.page_store import SMALL_LAYER_OPTIONS, create_items, get_digest, update_items, wait_for_log_line
from support.storage import wipe_compute_and_pageservers

CONDITION_HEADERS = ("if-match", "if-none-match")


class GatewayHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def forward_request(self):
        settings = tomllib.loads((self.server.cluster.directory / "nodes/blob-1.toml").read_text())
        headers = {name.lower(): value for name, value in self.headers.items() if name.lower() != "expect"}
        body = self.rfile.read(int(headers.get("content-length", 0)))
        if not self.server.forwards_conditions and any([headers.pop(name, None) for name in CONDITION_HEADERS]):
            self.server.unconditional_paths.append(self.path)
            request = AWSRequest(self.command, f"http://{headers['host']}{self.path}", data=body)
            S3SigV4Auth(Credentials(settings["access_key"], settings["secret_key"]), "s3", "us-east-1").add_auth(
                request
            )
            headers = {"host": headers["host"], **request.headers}
        connection = http.client.HTTPConnection(settings["s3_listen"], timeout=30)
        with contextlib.closing(connection):
            connection.request(self.command, self.path, body, headers)
            response = connection.getresponse()
            self.send_response_only(response.status)
            for name, value in response.getheaders():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(response.read())

    do_GET = do_PUT = do_POST = forward_request


@pytest.fixture
def gateway(new_cluster):
    with http.server.ThreadingHTTPServer((new_cluster.host, 0), GatewayHandler) as server:
        server.cluster, server.forwards_conditions, server.unconditional_paths = new_cluster, True, []
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


def test_no_manifest_is_written_while_conditions_are_ignored(new_cluster, gateway):
    endpoint = f"http://{new_cluster.host}:{gateway.server_port}"
    new_cluster.start(node_options={**SMALL_LAYER_OPTIONS, "pageserver.object_store.endpoint": endpoint})
    create_items(new_cluster, "main", 5_000)
    new_cluster.run("tenant", "flush", "main")

    gateway.forwards_conditions = False
    for _ in range(10):
        update_items(new_cluster, "main")
    wait_for_log_line(new_cluster, new_cluster.get_tenant()["pageservers"][0], "ignores the header If-Match")
    # One write may have passed its check before the change.
    assert sum(path.endswith("/manifest") for path in gateway.unconditional_paths) <= 1

    gateway.forwards_conditions = True
    new_cluster.run("tenant", "flush", "main")
    expected_digest = get_digest(new_cluster, "main")
    wipe_compute_and_pageservers(new_cluster, "main")
    assert get_digest(new_cluster, "main") == expected_digest
