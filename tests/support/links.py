"""Breaks the links between a proxy and a compute that keeps running."""

import contextlib
import time

from psycopg.conninfo import conninfo_to_dict

from faults.configuration import COMPUTE_PORTS, PRIMARY_PORT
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


def connect_through(cluster, proxy_id, name):
    return contextlib.closing(cluster.connect(name, host=cluster.hosts[proxy_id], port=PRIMARY_PORT))


def get_proxy_parameters(cluster, name, index):
    """Returns the connection parameters that select the proxy at `index` in the URL of tenant `name`."""
    parameters = conninfo_to_dict(cluster.get_url(name))
    return {key: parameters[key].split(",")[index] for key in ("host", "port")}


def set_packet_rules(*rules):
    """Replaces the nftables rules of the previous call, which apply to the packets between nodes."""
    chain = f"chain links {{ type filter hook forward priority 0; {''.join(rule + ';' for rule in rules)} }}"
    run_command("nft", "-f", "-", script=f"table ip links\ndelete table ip links\ntable ip links {{\n{chain}\n}}\n")


def list_link_ports(cluster, min_unacknowledged_bytes=0):
    """Returns the local ports of the links of proxy-1."""
    first_port, last_port = COMPUTE_PORTS.split("-")
    command = ["ss", "--tcp", "--numeric", "--no-header", f"dport >= {first_port} and dport <= {last_port}"]
    rows = map(str.split, run_command(*cluster.network.get_command_prefix("proxy-1"), *command).splitlines())
    return [row[3].rpartition(":")[2] for row in rows if int(row[2]) >= min_unacknowledged_bytes]


def drop_link_replies(cluster):
    """Drops what computes send on the current links of proxy-1. Returns a function that also resets those links."""
    host, ports = cluster.hosts["proxy-1"], ",".join(list_link_ports(cluster))
    drop_rule = f"ip daddr {host} tcp sport {COMPUTE_PORTS} tcp dport {{{ports}}} drop"
    reset_rule = f"ip saddr {host} tcp sport {{{ports}}} tcp dport {COMPUTE_PORTS} reject with tcp reset"
    set_packet_rules(drop_rule)
    return lambda: set_packet_rules(drop_rule, reset_rule)
