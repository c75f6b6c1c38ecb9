"""Controls the placement of a tenant's shards."""

import itertools
import re

from support.tenant_records import rewrite_tenant_record


def separate_shards(cluster, name):
    """Rewrites the record of a tenant so that its even and odd shards share no page server. Returns those of each."""
    node_ids = [f"pageserver-{number}" for number in range(1, 5)]

    def replace_node_ids(message):
        remaining_ids = itertools.cycle(node_ids)
        return re.sub(rb"pageserver-\d", lambda _: next(remaining_ids).encode(), message)

    rewrite_tenant_record(cluster, name, replace_node_ids)
    return [node_ids[:2], node_ids[2:]]
