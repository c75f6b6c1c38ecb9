"""Every listener refuses a missing, a wrong and another tenant's credential, and no secret is disclosed."""

import contextlib
import http.client
import json
import ssl
import stat
import struct
import tomllib

import psutil
import psycopg
import pytest
from psycopg.conninfo import conninfo_to_dict

from support import rpc
from support.addresses import ETCD_PORT_OFFSET
from support.cluster import BATON, run_program
from support.computes import connect_to_compute, read_proxy_token
from support.control_plane import list_etcd_keys
from support.processes import list_process_tree
from support.waiting import wait_until

RPC_ROLES = ["keeper", "pageserver", "agent", "proxy", "controller", "blob"]
STATUS_REQUEST = ("GetNodeStatusRequest", "")


@pytest.fixture(scope="module")
def tenants(shared_cluster):
    """A cluster with the tenants `main` and `other`, which has a replica."""
    shared_cluster.create_tenant("other", "--replicas=1")
    return shared_cluster


def get_password(cluster, name, admin=False):
    return conninfo_to_dict(cluster.get_url(name, admin))["password"]


def get_timeline(cluster, name):
    return int(cluster.get_tenant(name)["timeline"], 16)


def send_request(cluster, address, timeline, name, text):
    connection = rpc.connect_with_token(address, rpc.derive_token(cluster, timeline), timeline)
    return rpc.exchange_frames(connection, rpc.make_hello() + rpc.make_frame(rpc.REQUEST, name, text))


@pytest.mark.parametrize("replica", [False, True])
@pytest.mark.parametrize("admin", [False, True])
def test_proxy_refuses_missing_wrong_and_foreign_password(tenants, replica, admin):
    with pytest.raises(psycopg.OperationalError, match="no password supplied"):
        tenants.connect("other", admin, replica, password="")
    for password in ("wrong", get_password(tenants, "main", admin)):
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            tenants.connect("other", admin, replica, password=password)
    assert tenants.query("SELECT 1", name="other", admin=admin, replica=replica) == [(1,)]


def test_compute_refuses_token_of_another_tenant(tenants):
    token = read_proxy_token(tenants.get_tenant("main")["primary"])
    other = tenants.get_tenant("other")
    for compute in (other["primary"], other["replicas"][0]):
        with pytest.raises(psycopg.OperationalError, match="only from a Baton proxy"):
            connect_to_compute(tenants, compute, "other", token=token)


@pytest.mark.parametrize("role", RPC_ROLES)
def test_rpc_listener_refuses_missing_wrong_and_tenant_credential(tenants, role):
    address, timeline = tenants.list_nodes(role)[0]["address"], get_timeline(tenants, "main")
    tenant_token = rpc.derive_token(tenants, timeline)
    request = rpc.make_hello() + rpc.make_frame(rpc.REQUEST, *STATUS_REQUEST)
    kind, message = rpc.exchange_frames(rpc.connect_to_address(address), request)
    assert kind == rpc.ERROR and b"need the same cluster secret" in message
    for token in ("", "0" * 64, tenant_token):
        assert b"need the same cluster secret" in rpc.read_handshake_refusal(address, token)
    for name in ("GetNodeStatusRequest", "GetCatalogRequest"):
        kind, message = send_request(tenants, address, timeline, name, "")
        assert kind == rpc.ERROR and b"does not permit" in message
    assert send_request(tenants, address, 0, *STATUS_REQUEST)[0] == rpc.REPLY


@pytest.mark.parametrize(
    "role, name",
    [("keeper", name) for name in ("GetLogStateRequest", "ReadWalRequest", "AttachRequest", "Append")]
    + [("pageserver", name) for name in ("GetPagesRequest", "GetRelationSizeRequest", "GetDatabaseSizeRequest")],
)
def test_compute_credential_does_not_reach_another_timeline(tenants, role, name):
    own, other = get_timeline(tenants, "main"), get_timeline(tenants, "other")
    kind, message = send_request(tenants, tenants.list_nodes(role)[0]["address"], own, name, f"timeline: {other}")
    assert kind == rpc.ERROR and b"does not permit" in message


def test_compute_credential_reaches_its_own_timeline(tenants):
    own = get_timeline(tenants, "main")
    address = tenants.get_node("keeper-1")["address"]
    assert send_request(tenants, address, own, "GetLogStateRequest", f"timeline: {own}")[0] == rpc.REPLY


@pytest.mark.parametrize("port_offset", [ETCD_PORT_OFFSET, ETCD_PORT_OFFSET + 1], ids=["client", "peer"])
def test_etcd_refuses_plaintext_and_missing_or_foreign_certificate(tenants, port_offset):
    address = (tenants.host, tenants.base_port + port_offset)
    contexts = [ssl.create_default_context(cafile=tenants.directory / "data/etcd-1/tls/authority.crt") for _ in "ab"]
    contexts[1].load_cert_chain(tenants.directory / "proxy.crt", tenants.directory / "proxy.key")
    clients = [http.client.HTTPSConnection(*address, context=context, timeout=30) for context in contexts]
    for client in (http.client.HTTPConnection(*address, timeout=30), *clients):
        with contextlib.closing(client), pytest.raises((ConnectionError, ssl.SSLError, http.client.BadStatusLine)):
            client.request("GET", "/version")
            assert client.getresponse().status == 400
            raise ConnectionError("etcd asked for TLS")
    assert len(list_etcd_keys(tenants, "/baton/v1/catalog/tenants/")) == 2
    assert "ignoring common name" not in tenants.read_log("etcd-1")


def test_blob_service_refuses_unsigned_request(tenants):
    address = tomllib.loads((tenants.directory / "nodes/blob-1.toml").read_text())["s3_listen"]
    with contextlib.closing(http.client.HTTPConnection(address, timeout=30)) as client:
        client.request("GET", "/baton?list-type=2")
        assert client.getresponse().status == 403


def test_secrets_are_private_and_appear_in_no_output(tenants):
    secrets = [(tenants.directory / "secret").read_text().strip(), rpc.derive_token(tenants)]
    secrets.append(tomllib.loads((tenants.directory / "nodes/blob-1.toml").read_text())["secret_key"])
    secrets += [get_password(tenants, name, admin) for name in ("main", "other") for admin in (False, True)]
    secrets += [rpc.derive_token(tenants, get_timeline(tenants, "main"))]
    secrets += [read_proxy_token(tenants.get_tenant("main")["primary"])]
    commands = (["status"], ["status", "--json"], ["tenant", "list"], ["tenant", "list", "--json"])
    outputs = {str(command): tenants.run(*command).stdout for command in commands}
    outputs["tenant log"] = tenants.read_tenant_log()
    for node in tenants.get_status()["nodes"]:
        outputs[node["id"]] = tenants.read_log(node["id"])
        for process in list_process_tree(node["pid"]):
            with contextlib.suppress(psutil.NoSuchProcess):
                outputs[process.pid] = " ".join(process.cmdline()) + json.dumps(process.environ())
    assert not [name for name, text in outputs.items() if any(secret in text for secret in secrets)]

    private_files = []
    for path in tenants.directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            if path.is_file() and path.stat().st_mode & 0o077:
                content = path.read_bytes()
                assert b"PRIVATE KEY" not in content and not any(text.encode() in content for text in secrets), path
            elif path.is_file():
                private_files.append(path.name)
    assert {"secret", "proxy.key", "member.key", "keeper-1.toml", "catalog.cache", "baton.spec"} <= set(private_files)


def test_cli_accepts_byte_order_mark_and_crlf_and_refuses_public_or_wrong_secret(tenants, tmp_path):
    for name in ("secret", "cluster.toml"):
        lines = (tenants.directory / name).read_text().splitlines()
        (tmp_path / name).write_text("".join(f"{line}\r\n" for line in lines), encoding="utf-8-sig")
    command = [BATON, "--dir", tmp_path, "tenant", "url", "main"]

    (tmp_path / "secret").chmod(0o644)
    assert "chmod 600" in run_program(*command, check=False).stderr
    (tmp_path / "secret").chmod(0o600)
    assert run_program(*command).stdout.strip() == tenants.get_url()
    (tmp_path / "secret").write_text("0" * 64)
    (tmp_path / "catalog.cache").unlink(missing_ok=True)
    result = run_program(*command, check=False)
    assert (result.returncode, result.stdout) == (1, "") and "the same cluster secret" in result.stderr


def test_credentials_command_writes_private_files_once(tmp_path):
    command = [BATON, "--dir", tmp_path / "new", "credentials", "--proxy-host", "db.example.net,192.0.2.1", "--etcd"]
    assert "not an https:// URL" in run_program(*command, "http://etcd.example.net:2379", check=False).stderr
    assert not (tmp_path / "new").exists()

    run_program(*command, "https://etcd.example.net:2379")
    files = {path: path.read_bytes() for path in (tmp_path / "new").iterdir()}
    assert {path.name for path in files} == {"secret", "proxy.crt", "proxy.key", "cluster.toml"}
    assert {stat.S_IMODE(path.stat().st_mode) for path in files} == {0o600}
    assert stat.S_IMODE((tmp_path / "new").stat().st_mode) == 0o700
    assert "only `baton rotate`" in run_program(*command, "https://etcd.example.net:2379", check=False).stderr
    assert files == {path: path.read_bytes() for path in files}


@pytest.mark.parametrize(
    "role, flag, expected_text",
    [
        ("etcd", "--secret_file=", "key secret_file: a value is required"),
        ("etcd", "--members=etcd-1=http://etcd.example.net:2380", "is not ID=https://"),
        ("keeper", "--secret_file=", "key secret_file: a value is required"),
        ("keeper", "--etcd=http://etcd.example.net:2379", "is not an https:// URL"),
        ("keeper", "--object_store.endpoint=http://127.example.net", "neither an https:// URL nor on loopback"),
        ("agent", "--compute_shared_directories=imports", "is not an absolute path"),
    ],
)
def test_node_refuses_unprotected_configuration(tenants, role, flag, expected_text):
    configuration = tenants.directory / f"nodes/{role}-1.toml"
    result = run_program(BATON, "serve", role, "--check", "--config", configuration, flag, check=False)
    assert result.returncode == 1 and expected_text in result.stderr


def test_rpc_listener_enforces_its_limits(new_cluster):
    limit = 30
    new_cluster.start(node_options={"controller.max_rpc_connections": limit})
    address = new_cluster.get_node("controller-1")["address"]
    token = rpc.derive_token(new_cluster)
    hello, request = rpc.make_hello(), rpc.make_frame(rpc.REQUEST, *STATUS_REQUEST)
    for prefix, size_bytes in ((b"", 1025), (hello, 32 * 2**20 + 1)):
        header = struct.pack("<I", 0) + rpc.HEADER.pack(0x7442, 1, rpc.REQUEST, 0, 0, size_bytes, 1)
        _, message = rpc.exchange_frames(rpc.connect_with_token(address, token), prefix + header)
        assert f"exceeds the limit of {size_bytes - 1}".encode() in message

    with contextlib.ExitStack() as stack:
        silent_clients = [stack.enter_context(rpc.connect_to_address(address)) for _ in range(limit)]
        assert f"max_rpc_connections={limit}".encode() in rpc.exchange_frames(rpc.connect_to_address(address), b"")[1]
        # The handshake timeout frees the connections of clients without a credential.
        for client in silent_clients:
            while client.recv(4096):
                pass
        wait_until(lambda: "the handshake did not end within" in new_cluster.read_log("controller-1"), "the warning")
        assert rpc.exchange_frames(rpc.connect_with_token(address, token), hello + request)[0] == rpc.REPLY
