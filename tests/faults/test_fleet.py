"""The faults that are derived from the machines' events excuse only what the guarantees exclude."""

import pytest

from faults.fleet.classification import find_conditions, list_faults
from faults.fleet.probe import Event, Peer

KEEPERS, AGENTS = ["k1", "k2", "k3", "k4"], ["a1", "a2"]
HOSTS = {"keeper": KEEPERS, "agent": AGENTS, "proxy": AGENTS, "pageserver": ["p1", "p2"], "blob": ["b"]}


def make_events(action, role, *hosts, observer=None):
    return [Event(action, host, 1, 5, role, observer, evidence="observed") for host in hosts]


@pytest.mark.parametrize(
    "events, is_outage",
    [
        (make_events("restart", None, "k1", "a1", "p1", "b"), False),
        (make_events("delay", None, *KEEPERS, *AGENTS), False),
        (make_events("fill_disk", "pageserver", "p1", "p2"), False),
        (make_events("silence", None, *KEEPERS, observer="a1"), False),
        (make_events("silence", None, *KEEPERS, observer="a1") + make_events("kill", "proxy", "a2"), True),
        (make_events("kill", "keeper", "k1") + make_events("recovery", "keeper", "k2"), True),
        (make_events("freeze", "pageserver", "p1", "p2"), True),
    ],
)
def test_outage_needs_the_loss_of_a_precondition(events, is_outage):
    assert (["is_outage", 1, 5] in find_conditions(events, HOSTS, [(0, KEEPERS[:3])])) == is_outage


@pytest.mark.parametrize(
    "placements, expected",
    [
        ([(0, KEEPERS[:3])], {}),
        ([(0, KEEPERS[1:])], {"is_outage": 1, "has_no_pageserver": 1, "has_no_quorum": 1}),
        (
            [(0, KEEPERS[:3]), (2, KEEPERS[:3]), (4, KEEPERS[1:])],
            {"is_outage": 2, "has_no_pageserver": 2, "has_no_quorum": 4},
        ),
    ],
)
def test_only_the_tenants_own_keepers_count(placements, expected):
    conditions = find_conditions(make_events("kill", "keeper", "k3", "k4"), HOSTS, placements)
    assert {name: start for name, start, _ in conditions} == expected


def test_power_loss_ends_its_machines_faults_and_is_no_partition():
    events = make_events("restart", None, "k1") + make_events("silence", None, "k1", observer="a1")
    faults = list_faults([Event("freeze", "k1", 0, role="keeper"), *events], HOSTS, {}, origin=100, end_time=60)
    assert [(fault.name, round(fault.end)) for fault in faults] == [("freeze_keeper", 105), ("restart_machine", 105)]


def list_peer_events(arrivals):
    peer = Peer("k1", observer=None)
    messages = [{"incarnation": name, "index": index, "time": time} for index, (time, name) in arrivals]
    return [(e.action, e.start, e.end) for message in messages for e in peer.receive(message, message["time"])]


def test_datagrams_distinguish_a_pause_from_a_restart():
    arrivals = [(1, "first"), (1.5, "first"), (4, "first"), (9, "second")]
    assert list_peer_events(enumerate(arrivals)) == [("silence", 1.5, 4), ("restart", 4, 9)]


@pytest.mark.parametrize("lost_indexes, expected", [({9}, []), ({9, 14, 19}, [("loss", 1, 5.1)])])
def test_several_missing_datagrams_indicate_packet_loss(lost_indexes, expected):
    assert list_peer_events((i, (i / 10, "first")) for i in range(100) if i not in lost_indexes) == expected
