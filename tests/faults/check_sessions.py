"""Rules about what a session keeps while it moves between backends and computes."""

import bisect
import collections
import dataclasses

from faults.check_liveness import RECOVERY_LIMIT_SECONDS, WAIT_LIMIT_SECONDS, get_overlap
from faults.history import UNKNOWN_OUTCOME_ERRORS, Violation, group_by_session

DISCONNECT_ERRORS = {"57P01", "57P03", *UNKNOWN_OUTCOME_ERRORS}
MIN_WAIT_SECONDS = WAIT_LIMIT_SECONDS - 0.01  # The proxy measures the limit with another clock than its client.


def apply_state_change(allowed_values, request, transactions):
    """allowed_values maps a name to its possible values, or to None if it may have any."""
    if request.kind == "write":
        transaction = transactions[request.token]
        is_applied = transaction.is_committed
        # A write that fails may or may not have called nextval().
        allowed_values["currval"] = (
            {max(entry[4] for entry in transaction.final_entries)} if transaction.final_entries else None
        )
    else:
        is_applied = not request.error
    if request.kind == "cached_nextval":
        allowed_values["cached_currval"] = None if request.error else {request.value}
    for name, value in (request.state or {}).items():
        if is_applied:
            allowed_values[name] = {value}
        elif request.kind != "write" and request.error in UNKNOWN_OUTCOME_ERRORS:
            allowed_values[name].add(value)


def check_state(history, transactions):
    """A session that continues has exactly the state that it has set: none is lost, and none is another session's."""
    for requests in group_by_session(history.requests):
        allowed_values = collections.defaultdict(lambda: {None})
        for request in requests:
            apply_state_change(allowed_values, request, transactions)
            for name, value in request.value.items() if request.kind == "get_state" and not request.error else ():
                if allowed_values[name] is not None and value not in allowed_values[name]:
                    yield Violation(
                        "session.wrong_state", f"expected {name} in {allowed_values[name]}: {request.describe()}"
                    )


def check_notifications(history, transactions):
    """A listener has received each notification once when a request succeeds that started after its commit."""
    senders = [t for t in transactions.values() if t.write.notifies and t.is_acknowledged()]
    senders.sort(key=lambda transaction: transaction.commit.start)
    starts = [transaction.commit.start for transaction in senders]
    for requests in group_by_session(history.requests):
        listen = next((r for r in requests if "channel" in (r.state or ()) and not r.error), None)
        if listen is None:
            continue
        counts = collections.Counter(request.token for request in requests if request.kind == "notification")
        last_start = max((r.start for r in requests if r.kind == "get_state" and not r.error), default=0)
        candidates = senders[bisect.bisect(starts, listen.end) : bisect.bisect(starts, last_start)]
        expected = {transaction.write.token for transaction in candidates if transaction.commit.end < last_start}
        for token in expected | counts.keys():
            if counts[token] != 1:
                message = f"token={token} arrived {counts[token]} times after {listen.describe()}"
                yield Violation("session.wrong_notifications", message)


def check_identity(history, transactions):
    """A session keeps its process id, and is canceled only by its own cancel requests."""
    for requests in group_by_session(history.requests):
        if len(pids := {request.pid for request in requests if request.pid}) > 1:
            yield Violation("session.wrong_state", f"session={requests[0].session} had pids={sorted(pids)}")
        first = next((request for request in requests if request.sends_cancel or request.error == "57014"), None)
        if first and not first.sends_cancel:
            yield Violation("session.foreign_cancel", first.describe())


def list_disconnecting_faults(history, proxy):
    return [f for f in history.faults if f.is_outage or f.may_disconnect and proxy in (f.affected_proxies or [proxy])]


def check_new_connections(history, transactions):
    """A proxy that has been healthy for 10 s holds a new connection until the wait limit, instead of refusing it."""
    for request in history.requests:
        if request.kind == "connect" and request.error and request.end - request.start < MIN_WAIT_SECONDS:
            interval = dataclasses.replace(request, start=request.start - RECOVERY_LIMIT_SECONDS)
            is_terminated = "administrator command" in (request.message or "")  # By a client of the workload.
            if not is_terminated and not get_overlap(interval, list_disconnecting_faults(history, request.proxy)):
                yield Violation("P4.refused_connection", request.describe())


def check_connections(history, transactions):
    """A session with portable state survives swaps, unless its proxy is affected or the wait limit expires."""
    for requests in group_by_session(history.requests):
        for previous, request in zip(requests, requests[1:]):
            if not request.is_portable or request.error not in DISCONNECT_ERRORS:
                continue
            if request.error == "57P01" and get_overlap(request, [f for f in history.faults if f.fills_agent_disk]):
                continue  # The documented result of a statement that needs the compute's own files.
            # A fault that delays a reply lets the server's idle timeouts run out before the next request.
            interval = dataclasses.replace(request, start=previous.start)
            excuses = list_disconnecting_faults(history, request.proxy)
            if request.end - previous.end < WAIT_LIMIT_SECONDS and not get_overlap(interval, excuses):
                yield Violation("session.disconnected", request.describe())
