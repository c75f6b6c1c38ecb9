"""Changes a record in etcd, into a state that no command produces."""

import base64

from support.control_plane import call_etcd, encode_base64
from support.rpc import compute_crc32c
from support.waiting import wait_until


def rewrite_tenant_record(cluster, name, rewrite_message):
    """`rewrite_message` maps the serialized TenantRecord to another one, and runs again after a conflict."""
    rewrite_record(cluster, f"/baton/v1/catalog/tenants/{name}", rewrite_message)


def rewrite_record(cluster, key_text, rewrite_message):
    key = encode_base64(key_text)

    def replace_record():
        [entry] = call_etcd(cluster, "kv/range", {"key": key})["kvs"]
        value = base64.b64decode(entry["value"])
        # The stored form is a magic number, a version, the CRC-32C and the message.
        message = rewrite_message(value[12:])
        value = value[:8] + compute_crc32c(message).to_bytes(4, "little") + message
        comparison = {"key": key, "target": "MOD", "result": "EQUAL", "mod_revision": entry["mod_revision"]}
        write = {"request_put": {"key": key, "value": base64.b64encode(value).decode()}}
        return call_etcd(cluster, "kv/txn", {"compare": [comparison], "success": [write]}).get("succeeded")

    wait_until(replace_record, f"the new record of {key_text}")
