"""A cluster on a store that behaves like a cloud provider's, simulated by a gateway to the blob service."""

import contextlib
import datetime
import http.client
import http.server
import json
import threading
import tomllib

import pytest
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from support.page_store import create_items, get_digest, update_items
from support.storage import wipe_compute_and_pageservers

CLOCK_OFFSET = datetime.timedelta(hours=3)
REGION = "eu-north-1"
FORWARDED_HEADERS = ("content-md5", "content-range", "etag", "if-match", "if-none-match", "range")


def select_headers(message):
    return {name: value for name, value in message.headers.items() if name.lower() in FORWARDED_HEADERS}


class Gateway(http.server.BaseHTTPRequestHandler):
    """Requires the bucket's regional host name, the current session token and a time near its own."""

    def handle_request(self):
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        regional_host = f"baton.{REGION}.localhost:{self.server.server_port}"
        request_time = datetime.datetime.strptime(self.headers["x-amz-date"], "%Y%m%dT%H%M%S%z")
        if not self.headers["host"].startswith("baton."):
            self.send_failure(400, "InvalidRequest")
        elif self.headers["host"] != regional_host or f"/{REGION}/" not in self.headers["authorization"]:
            headers = {"location": f"http://{regional_host}{self.path}", "x-amz-bucket-region": REGION}
            self.send_failure(307, "TemporaryRedirect", headers)
        elif self.headers["x-amz-security-token"] != self.server.session_token:
            self.send_failure(400, "ExpiredToken")
        elif abs(request_time - self.get_time()) > datetime.timedelta(minutes=15):
            self.send_failure(403, "RequestTimeTooSkewed")
        else:
            self.forward_request(body)

    do_GET = do_PUT = do_POST = do_DELETE = handle_request

    def forward_request(self, body):
        blob, path = self.server.blob_settings, f"/baton{self.path}"
        request = AWSRequest(self.command, f"http://{blob['s3_listen']}{path}", select_headers(self), body)
        S3SigV4Auth(Credentials(blob["access_key"], blob["secret_key"]), "s3", REGION).add_auth(request)
        with contextlib.closing(http.client.HTTPConnection(blob["s3_listen"])) as connection:
            connection.request(self.command, path, body, dict(request.headers))
            response = connection.getresponse()
            self.send_reply(response.status, select_headers(response), response.read())

    def send_failure(self, status, code, headers=None):
        self.send_reply(status, headers or {}, f"<Error><Code>{code}</Code></Error>".encode())

    def send_reply(self, status, headers, body):
        self.send_response_only(status)
        date = self.date_time_string(self.get_time().timestamp())
        for name, value in {**headers, "content-length": len(body), "date": date}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def get_time(self):
        return datetime.datetime.now(datetime.timezone.utc) + CLOCK_OFFSET


@pytest.fixture
def gateway():
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Gateway) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


def test_cluster_follows_redirects_clock_skew_and_rotating_credentials(cluster, gateway, tmp_path):
    def issue_credentials(session_token):
        gateway.session_token = session_token
        credentials = {"AccessKeyId": "temporary", "SecretAccessKey": "temporary", "SessionToken": session_token}
        (tmp_path / "credentials.json").write_text(json.dumps(credentials))

    cluster.stop()
    gateway.blob_settings = tomllib.loads((cluster.directory / "nodes/blob-1.toml").read_text())
    issue_credentials("first")
    settings = {
        "endpoint": f"http://localhost:{gateway.server_port}",
        "virtual_hosted": "true",
        "credentials_command": f"cat {tmp_path}/credentials.json",
    }
    roles = ("keeper", "pageserver", "controller")
    cluster.start(node_options={f"{role}.object_store.{key}": settings[key] for role in roles for key in settings})
    create_items(cluster, "main", 500)
    cluster.run("tenant", "flush", "main")

    issue_credentials("second")
    update_items(cluster, "main")
    expected_digest = get_digest(cluster, "main")
    cluster.run("tenant", "flush", "main", timeout=60)
    wipe_compute_and_pageservers(cluster, "main")
    cluster.run("tenant", "branch", "main", "copy")
    assert get_digest(cluster, "main") == get_digest(cluster, "copy") == expected_digest
