"""Writes the files of a cluster whose nodes have given addresses, following docs/configuration/."""

import json
import secrets

from support.cluster import BATON, run_program

RPC_PORTS = {"blob": 9010, "keeper": 9011, "pageserver": 9012, "agent": 9013, "proxy": 9014, "controller": 9015}
PRIMARY_PORT, REPLICA_PORT, S3_PORT, ETCD_PORT, ETCD_PEER_PORT = 9000, 9001, 9002, 9003, 9004
API_PORT = 9005
COMPUTE_PORTS = "9100-9499"


def get_role(node_id):
    return node_id.rpartition("-")[0]


def write_settings(path, settings):
    path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items()))


def write_configuration(directory, hosts, node_options):
    """Writes cluster.toml and nodes/ID.toml. hosts maps ROLE-N to an IP address, node_options ROLE.KEY to a value."""
    (directory / "nodes").mkdir(parents=True)
    etcd_hosts = {node_id: host for node_id, host in hosts.items() if get_role(node_id) == "etcd"}
    rpc_addresses = {i: f"{host}:{RPC_PORTS[get_role(i)]}" for i, host in hosts.items() if i not in etcd_hosts}
    common_settings = {
        "etcd": [f"https://{host}:{ETCD_PORT}" for host in etcd_hosts.values()],
        "catalog_peers": list(rpc_addresses.values()),
        "secret_file": "secret",
    }
    proxy_hosts = ",".join(host for node_id, host in hosts.items() if get_role(node_id) == "proxy")
    etcd_urls = ",".join(common_settings["etcd"])
    run_program(BATON, "--dir", directory, "credentials", "--etcd", etcd_urls, "--proxy-host", proxy_hosts)
    write_settings(directory / "cluster.toml", common_settings)
    bucket = {"bucket": "baton", "access_key": secrets.token_hex(8), "secret_key": secrets.token_hex(16)}
    for node_id, host in hosts.items():
        settings = {"id": node_id, "data_dir": f"data/{node_id}", "secret_file": "secret"}
        if node_id in etcd_hosts:
            settings.update(listen=f"{host}:{ETCD_PORT}", peer_listen=f"{host}:{ETCD_PEER_PORT}")
            settings.update(members=[f"{i}=https://{member}:{ETCD_PEER_PORT}" for i, member in etcd_hosts.items()])
        else:
            settings.update(common_settings, listen=rpc_addresses[node_id], zone=f"zone-{node_id.rpartition('-')[2]}")
            settings.update(get_role_settings(get_role(node_id), host, hosts["blob-1"], bucket))
        prefix = f"{get_role(node_id)}."
        settings.update({key.removeprefix(prefix): v for key, v in node_options.items() if key.startswith(prefix)})
        write_settings(directory / "nodes" / f"{node_id}.toml", settings)


def get_role_settings(role, host, blob_host, bucket):
    object_store = {"endpoint": f"https://{blob_host}:{S3_PORT}", **bucket}
    if role in ("keeper", "pageserver", "controller"):
        listeners = {"http_listen": f"{host}:{API_PORT}"} if role == "controller" else {}
        return {**listeners, **{f"object_store.{key}": value for key, value in object_store.items()}}
    if role == "proxy":
        listeners = {"primary_listen": f"{host}:{PRIMARY_PORT}", "replica_listen": f"{host}:{REPLICA_PORT}"}
        return {**listeners, "tls_certificate_file": "proxy.crt", "tls_key_file": "proxy.key"}
    if role == "blob":
        return {"s3_listen": f"{host}:{S3_PORT}", **bucket}
    return {"compute_ports": COMPUTE_PORTS} if role == "agent" else {}
