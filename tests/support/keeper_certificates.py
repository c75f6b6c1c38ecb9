"""Waits for a keeper to certify an exclusion, or to report that it awaits a peer."""

from support.rpc import call_node
from support.waiting import wait_until


def wait_for_certificate(cluster, keeper_id, excluded_id):
    request = f'keeper_id: "test" logs {{ timeline: 0x{cluster.get_tenant()["timeline"]} }}'

    def has_certificate():
        reply = call_node(cluster, keeper_id, "PollPeerRequest", request, "PollPeerReply")
        return f'excluded_id: "{excluded_id}"' in reply

    wait_until(has_certificate, f"a certificate with excluded_id={excluded_id} on {keeper_id}")


def wait_until_keeper_awaits(cluster, keeper_id, awaited_id):
    def is_awaited():
        return any(wait["awaited_nodes"] == [awaited_id] for wait in cluster.get_node(keeper_id)["waits"] or [])

    wait_until(is_awaited, f"{keeper_id} to await {awaited_id}")
