"""Rules about real-time order: a request must reflect every reply that preceded its start."""

import bisect
import collections

from faults.history import Violation, group_by_session
from faults.transactions import get_committed_versions


class RunningMaximum:
    """The greatest value that was reported before a given time. Requests are added in order of their end."""

    def __init__(self):
        self.times, self.values, self.requests = [float("-inf")], [0], [None]

    def add(self, value, request):
        if value > self.values[-1]:
            self.times.append(request.end)
            self.values.append(value)
            self.requests.append(request)

    def get_before(self, time):
        """Returns the value and the request that reported it."""
        index = bisect.bisect_left(self.times, time) - 1
        return self.values[index], self.requests[index]


def sort_by_end(requests):
    return sorted(requests, key=lambda request: request.end)


def index_terms(history):
    terms = RunningMaximum()
    for request in sort_by_end(history.requests):
        terms.add(terms.get_before(request.start)[0] + 1 if request.kind == "swap" else request.term or 0, request)
    return terms


def index_versions(requests, transactions):
    versions = collections.defaultdict(RunningMaximum)
    for request in sort_by_end(requests):
        for key, version in get_committed_versions(request, transactions).items():
            versions[key].add(version, request)
    return versions


def check_terms(history, transactions):
    """P2: once a term has been reported, no earlier one answers or commits a request that starts later."""
    terms = index_terms(history)
    for request in history.requests:
        term = request.term or (request.session_term if request.kind in ("commit", "prepare") else None)
        latest_term, witness = terms.get_before(request.start)
        if term and term < latest_term and (request.rows or not request.error):
            yield Violation("P2.stale_term", f"{request.describe()} follows {witness.describe()}")
        if request.term and request.transaction_term not in (None, request.term):
            yield Violation("P5.transaction_in_two_terms", request.describe())
    for transaction in transactions.values():
        if transaction.is_committed and (commit := transaction.commit):
            latest_term, witness = terms.get_before(commit.start)
            if (transaction.get_term() or latest_term) < latest_term:
                yield Violation("P2.fenced_write", f"{transaction.describe()} follows {witness.describe()}")


def check_primary_order(history, transactions):
    """P3: linearizability. Replicas may be ahead of the primary, so their reads set no lower bound here."""
    requests = [request for request in history.requests if not request.is_replica]
    versions = index_versions(requests, transactions)
    for request in requests:
        if request.has_old_snapshot or request.kind == "branch":
            continue
        is_write = request.kind == "write"
        observed = request.get_versions() or (transactions[request.token].final_versions if is_write else {})
        for key, version in observed.items():
            minimum, witness = versions[key].get_before(request.start)
            if version - is_write < minimum:
                witness_text = witness.describe() if witness else "the initial version"
                yield Violation("P3.stale_read", f"key={key} in {request.describe()} follows {witness_text}")


def check_observation_order(history, transactions):
    """P3: after a commit's acknowledgement, its deleted row is absent, its key conflicts and its id has ended."""
    for request in history.requests:
        is_unchanged = request.kind == "observe" and request.error in (None, "22012") and not request.value
        if is_unchanged or request.value == "in progress":
            writer = transactions[request.token]
            if writer.is_acknowledged() and writer.commit.kind != "prepare" and writer.commit.end < request.start:
                yield Violation("P3.stale_read", f"{request.describe()} follows {writer.describe()}")


def check_sessions(history, transactions):
    """P3: no session goes backward, and a new replica connection sees what any connection saw before it."""
    versions = index_versions(history.requests, transactions)
    for requests in group_by_session(history.requests):
        seen_versions, previous_read = {}, None
        for request in requests:
            if request.has_old_snapshot:
                if request.rows and request.get_versions() != previous_read.get_versions():
                    yield Violation("P3.snapshot_changed", f"{request.describe()} follows {previous_read.describe()}")
            elif request.kind == "read":
                previous_read = request
                yield from check_session_read(request, seen_versions, versions, requests[0].start)
            for key, version in get_committed_versions(request, transactions).items():
                seen_versions[key] = max(seen_versions.get(key, 0), version)


def check_session_read(request, seen_versions, versions, connect_time):
    for key, version in request.get_versions().items():
        if version < seen_versions.get(key, 0):
            yield Violation("P3.session_backward", f"key={key} was at {seen_versions[key]} before {request.describe()}")
        minimum, witness = versions[key].get_before(connect_time)
        if request.is_replica and version < minimum:
            yield Violation("P3.reconnect_backward", f"key={key} in {request.describe()} follows {witness.describe()}")
