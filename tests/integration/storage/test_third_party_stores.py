"""A gateway before object storage imitates the deviations of other S3 servers."""

import contextlib
import http.client
import http.server
import threading
import tomllib

import pytest
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from support.bucket_copies import TRIMMING_OPTIONS, lose_uploads, repair_tenant
from support.page_store import (
    SMALL_LAYER_OPTIONS,
    create_items,
    get_digest,
    list_objects,
    update_items,
    wait_for_log_line,
)
from support.storage import wipe_compute_and_pageservers
from support.waiting import wait_until


def ignore_conditions(headers, is_existing_key):
    headers.pop("if-match", None)
    headers.pop("if-none-match", None)


def match_missing_keys(headers, is_existing_key):
    if not is_existing_key():
        headers.pop("if-match", None)


def require_unquoted_etags(headers, is_existing_key):
    if "if-match" in headers:
        headers["if-match"] = '"other"' if '"' in headers["if-match"] else f'"{headers["if-match"]}"'


def refuse_all_etags(headers, is_existing_key):
    return 412 if "if-match" in headers else None


def require_checksums(headers, is_existing_key):
    """As a bucket with Object Lock does."""
    return None if any(name.startswith(("content-md5", "x-amz-checksum-")) for name in headers) else 400


class GatewayHandler(http.server.BaseHTTPRequestHandler):
    """server.deviation may change the headers of a PUT, or return the HTTP status that refuses it."""

    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def is_existing_key(self):
        return self.path.split("/", 2)[2] in list_objects(self.server.cluster)

    def forward_request(self):
        settings = tomllib.loads((self.server.cluster.directory / "nodes/blob-1.toml").read_text())
        headers = {name.lower(): value for name, value in self.headers.items() if name.lower() != "expect"}
        body = self.rfile.read(int(headers.get("content-length", 0)))
        if (deviation := self.server.deviation) and self.command == "PUT":
            self.server.deviating_paths.append(self.path)
            if status := deviation(headers, self.is_existing_key):
                return self.send_error(status)
            conditions = {name: value for name, value in headers.items() if name.startswith("if-")}
            request = AWSRequest(self.command, f"http://{headers['host']}{self.path}", conditions, body)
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
        server.cluster, server.deviation, server.deviating_paths = new_cluster, None, []
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


def start_cluster(gateway, options):
    endpoint = f"http://{gateway.cluster.host}:{gateway.server_port}"
    endpoints = {f"{role}.object_store.endpoint": endpoint for role in ("pageserver", "controller")}
    gateway.cluster.start(node_options={**options, **endpoints})


def test_no_manifest_is_written_while_conditions_are_ignored(new_cluster, gateway):
    start_cluster(gateway, SMALL_LAYER_OPTIONS)
    create_items(new_cluster, "main", 5_000)
    new_cluster.run("tenant", "flush", "main")

    gateway.deviation = ignore_conditions
    for _ in range(10):
        update_items(new_cluster, "main")
    wait_for_log_line(new_cluster, new_cluster.get_tenant()["pageservers"][0], "ignores the header")
    # One write may have passed its check before the change.
    assert sum(path.endswith("/manifest") for path in gateway.deviating_paths) <= 1

    gateway.deviation = None
    new_cluster.run("tenant", "flush", "main")
    expected_digest = get_digest(new_cluster, "main")
    wipe_compute_and_pageservers(new_cluster, "main")
    assert get_digest(new_cluster, "main") == expected_digest


@pytest.mark.parametrize("deviation", [require_unquoted_etags, require_checksums])
def test_tolerated_deviation_does_not_stop_uploads(new_cluster, gateway, deviation):
    gateway.deviation = deviation
    start_cluster(gateway, {})
    create_items(new_cluster, "main", 1_000)
    new_cluster.run("tenant", "flush", "main")
    expected_digest = get_digest(new_cluster, "main")

    wipe_compute_and_pageservers(new_cluster, "main")

    assert get_digest(new_cluster, "main") == expected_digest


def test_status_names_the_failed_condition_until_the_store_is_repaired(new_cluster, gateway):
    def list_reporters(cause):
        status = new_cluster.get_status()
        node_ids = {node["id"] for node in status["nodes"] if cause in str(node.get("waits"))}
        return node_ids | {tenant["name"] for tenant in status["tenants"] if cause in str(tenant["problems"])}

    start_cluster(gateway, SMALL_LAYER_OPTIONS)
    create_items(new_cluster, "main", 5_000)
    expected_reporters = {"main", "controller-1", new_cluster.get_tenant()["pageservers"][0]}
    for hour_count, (deviation, cause) in enumerate(
        [(refuse_all_etags, "refuses If-Match"), (ignore_conditions, "ignores the header")], 1
    ):
        gateway.deviation = deviation
        new_cluster.run("tenant", "set", "main", f"--retention={hour_count}h")
        for _ in range(10):
            update_items(new_cluster, "main")
        wait_until(lambda: list_reporters(cause) >= expected_reporters, f"the status to contain {cause!r}")

        gateway.deviation = None
        wait_until(lambda: not list_reporters("awaits object storage"), "the status to omit the failure")


def test_branch_survives_an_older_bucket_that_matches_missing_keys(new_cluster, gateway):
    gateway.deviation = match_missing_keys
    start_cluster(gateway, {**SMALL_LAYER_OPTIONS, **TRIMMING_OPTIONS})
    create_items(new_cluster, "main", 5_000)
    new_cluster.run("tenant", "flush", "main")
    source_manifest_key = f"{new_cluster.get_tenant()['timeline']}/shard-0-1/manifest"
    with lose_uploads(new_cluster):
        new_cluster.run("tenant", "branch", "main", "copy")
        update_items(new_cluster, "copy")
        new_cluster.run("tenant", "flush", "copy")
        owner_id, follower_id = new_cluster.get_tenant("copy")["pageservers"]
        # It would notice the replacement before the owner's next write.
        new_cluster.stop_node(follower_id)

    for _ in range(10):
        update_items(new_cluster, "copy")
    wait_for_log_line(new_cluster, owner_id, "replaced by an older copy")

    new_cluster.start_node(follower_id)
    repair_tenant(new_cluster, "copy")
    expected_digest = get_digest(new_cluster, "copy")
    new_cluster.run("tenant", "delete", "main", "--purge")
    wait_until(lambda: source_manifest_key not in list_objects(new_cluster), "the purge of the source")
    wipe_compute_and_pageservers(new_cluster, "copy")
    assert get_digest(new_cluster, "copy") == expected_digest
