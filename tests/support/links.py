"""Breaks the links between a proxy and a compute that keeps running."""

import time

from faults.network import run_command
from support.waiting import wait_until

# A link whose sessions may hold locks carries a heartbeat each second.
HEARTBEAT_WAIT_SECONDS = 1.3


def break_links(cluster, name="main"):
    """Resets the busy links of proxy-1 in a cluster of run_in_namespaces. Only the proxy learns of that."""

    def count_ended_links():
        return cluster.read_log("proxy-1").count(f"the link to the compute of tenant {name}")

    host, port = cluster.wait_for_primary(name)["primary"]["address"].rsplit(":", 1)
    initial_count = count_ended_links()
    rule = f"ip saddr {cluster.hosts['proxy-1']} ip daddr {host} tcp dport {port} counter reject with tcp reset"
    chain = f"chain links {{ type filter hook forward priority 0; {rule}; }}"
    run_command("nft", "-f", "-", script=f"table ip resets {{\n{chain}\n}}\n")
    time.sleep(HEARTBEAT_WAIT_SECONDS)
    wait_until(lambda: count_ended_links() > initial_count, "a link to end")
    cluster.network.restore_packets("resets")
