"""Controls the placement of a tenant's shards."""

import base64
import itertools
import re

from support.control_plane import call_etcd, encode_base64
from support.rpc import compute_crc32c
from support.waiting import wait_until


def separate_shards(cluster, name):
    """Rewrites the record of a tenant so that its even and odd shards share no page server. Returns those of each."""
    key = encode_base64(f"/baton/v1/catalog/tenants/{name}")
    node_ids = [f"pageserver-{number}" for number in range(1, 5)]

    def replace_record():
        [entry] = call_etcd(cluster, "kv/range", {"key": key})["kvs"]
        value = base64.b64decode(entry["value"])
        remaining_ids = itertools.cycle(node_ids)
        # The stored form is a magic number, a version, the CRC-32C and the message.
        message = re.sub(rb"pageserver-\d", lambda _: next(remaining_ids).encode(), value[12:])
        value = value[:8] + compute_crc32c(message).to_bytes(4, "little") + message
        comparison = {"key": key, "target": "MOD", "result": "EQUAL", "mod_revision": entry["mod_revision"]}
        write = {"request_put": {"key": key, "value": base64.b64encode(value).decode()}}
        return call_etcd(cluster, "kv/txn", {"compare": [comparison], "success": [write]}).get("succeeded")

    wait_until(replace_record, "the new placement")
    return [node_ids[:2], node_ids[2:]]
