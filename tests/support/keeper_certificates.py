"""Waits for a keeper to certify the exclusion of one peer by the other."""

from support.rpc import call_node
from support.waiting import wait_until


def wait_for_certificate(cluster, keeper_id, excluded_id):
    request = f'keeper_id: "test" logs {{ timeline: 0x{cluster.get_tenant()["timeline"]} }}'

    def has_certificate():
        reply = call_node(cluster, keeper_id, "PollPeerRequest", request, "PollPeerReply")
        return f'excluded_id: "{excluded_id}"' in reply

    wait_until(has_certificate, f"a certificate with excluded_id={excluded_id} on {keeper_id}")
