"""A proxy that cannot reach the primary has it moved to a candidate that it reaches."""

import contextlib
import threading
import time

import psycopg

from faults.configuration import COMPUTE_PORTS, PRIMARY_PORT
from support.links import set_packet_rules
from support.namespaces import needs_namespaces, run_in_namespaces
from support.waiting import wait_until

pytestmark = needs_namespaces
NAME = "depot"
# A proxy repeats a swap away from the same agent after 30 s, unless it knows a better candidate.
RECOVERY_TIMEOUT_SECONDS = 20


@contextlib.contextmanager
def run_client(cluster, proxy_id):
    """Connects repeatedly through one proxy. Yields the set of the terms that have answered."""
    url, terms, is_done = cluster.get_url(NAME), set(), threading.Event()
    options = {"host": cluster.hosts[proxy_id], "port": PRIMARY_PORT, "connect_timeout": 5, "autocommit": True}

    def run_queries():
        while not is_done.wait(0.1):
            with contextlib.suppress(psycopg.Error), psycopg.connect(url, **options) as connection:
                terms.add(connection.execute("SELECT baton.get_term()").fetchone()[0])

    thread = threading.Thread(target=run_queries)
    thread.start()
    try:
        wait_until(lambda: terms, f"a query through {proxy_id}")
        yield terms
    finally:
        is_done.set()
        set_packet_rules()
        thread.join()


def block_computes(cluster, *proxy_and_agent_ids):
    set_packet_rules(
        *(
            f"ip saddr {cluster.hosts[proxy_id]} ip daddr {cluster.hosts[agent_id]} tcp dport {COMPUTE_PORTS} drop"
            for proxy_id, agent_id in proxy_and_agent_ids
        )
    )


def test_primary_moves_to_the_candidate_that_both_proxies_reach():
    with run_in_namespaces({"controller.balance": "false"}) as cluster:
        cluster.create_tenant(NAME)
        with run_client(cluster, "proxy-1") as first_terms, run_client(cluster, "proxy-2") as second_terms:
            first = cluster.wait_for_primary(NAME)
            first_fault = ("proxy-1", first["primary"]["agent"])
            block_computes(cluster, first_fault)
            second = cluster.wait_for_primary(NAME, above_term=first["term"])

            block_computes(cluster, first_fault, ("proxy-2", second["primary"]["agent"]))

            wait_until(lambda: max(set(first_terms) & set(second_terms)) > second["term"], "a term for both proxies")


def test_primary_moves_to_an_agent_that_has_become_reachable():
    with run_in_namespaces({"controller.balance": "false"}, agent=2) as cluster:
        cluster.create_tenant(NAME)
        with run_client(cluster, "proxy-1") as terms:
            term = cluster.get_tenant(NAME)["term"]
            block_computes(cluster, ("proxy-1", "agent-1"), ("proxy-1", "agent-2"))
            tenant = cluster.wait_for_primary(NAME, above_term=term + 1)

            block_computes(cluster, ("proxy-1", tenant["primary"]["agent"]))

            wait_until(lambda: max(set(terms)) > term, "a query", timeout=RECOVERY_TIMEOUT_SECONDS)


def test_rate_limited_icmp_errors_do_not_count_as_a_recovery():
    with run_in_namespaces({"controller.balance": "false"}, agent=2) as cluster:
        cluster.create_tenant(NAME)
        with run_client(cluster, "proxy-1"):
            term = cluster.get_tenant(NAME)["term"]
            # Linux does not limit the ICMP errors of a loopback interface by itself.
            deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
            set_packet_rules(
                *(
                    f"ip saddr {cluster.hosts['proxy-1']} ip daddr {cluster.hosts[agent_id]} "
                    f"tcp dport {COMPUTE_PORTS} {action}"
                    for agent_id in ("agent-1", "agent-2")
                    for action in ("limit rate 1/second burst 1 packets reject", "drop")
                )
            )

            tenant = cluster.wait_for_primary(NAME, above_term=term + 1)

            while time.monotonic() < deadline:
                assert tenant["term"] == term + 2
                time.sleep(0.5)
                tenant = cluster.get_tenant(NAME)
