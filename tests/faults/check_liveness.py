"""Rules about time limits and errors, and about whether the run tested anything."""

import dataclasses

from faults import lists
from faults.history import CLIENT_TIMEOUT, COMMAND_KINDS, UNKNOWN_OUTCOME_ERRORS, Violation
from faults.schema import BULK_KEY

RECOVERY_LIMIT_SECONDS = 10
WAIT_LIMIT_SECONDS = 10
PAGESERVER_TIMEOUT_SECONDS = 20
# The workload's lock_timeout, and the delivery of an error that is sent when the wait limit expires.
REQUEST_ALLOWANCE_SECONDS = 2
MIN_SUCCESSES_PER_SECOND = 2

# Caused by the cancel requests and timeouts of the workload.
WORKLOAD_ERRORS = {"57014", "55P03"}
TRANSACTION_BLOCK_ERRORS = {"25P02", "25P03"}
EXPECTED_ERRORS = {"57P01", "57P03", *UNKNOWN_OUTCOME_ERRORS, *WORKLOAD_ERRORS}


def get_overlap(request, faults):
    """Returns how long any of the faults, which are sorted by start, was in force during the request."""
    total, position = 0.0, request.start
    for fault in faults:
        start, end = max(position, fault.start), min(request.end, fault.end)
        if start < end:
            total, position = total + end - start, end
    return total


def may_lack_pages(request, fault):
    """A replica can be ahead of every page server, which needs the keepers to catch up."""
    return fault.has_no_pageserver or (fault.has_no_quorum and request.is_replica and request.kind != "connect")


def may_have_lost_transaction(request, history):
    """A write outside a transaction block is repeated instead. A read may already have shown part of its result."""
    if not request.is_in_transaction and request.kind not in ("read", "list_read"):
        return False
    return history.last_term > request.session_term or get_overlap(request, history.faults) > 0


def is_serialization_failure(request):
    if not request.kind.startswith("list_") or not (request.message or "").startswith("could not serialize access"):
        return False
    return request.is_in_transaction and lists.READ_COMMITTED not in map(lists.get_isolation_level, request.keys or ())


def is_expected_error(request, history, transactions):
    if request.error == "53100":
        quota_faults = [fault for fault in history.faults if history.tenant in fault.over_quota_tenants]
        if "temporary_table" in (request.state or ()):
            quota_faults = [f for f in history.faults if f in quota_faults or f.fills_agent_disk]
        return request.kind not in ("read", "list_read", "audit") and get_overlap(request, quota_faults) > 0
    if request.error == "23514":
        return request.kind in ("write", "commit") and transactions[request.token].write.violates_constraint
    if request.kind == "reuse_token" and request.error in ("23505", "55000"):
        return True
    if request.error == "55006":  # The consumer's previous connection still has the slot.
        return request.kind in ("decode", "advance_slot")
    if request.error == "58030":
        faults = [f for f in history.faults if may_lack_pages(request, f) or f.stalls_replicas and request.is_replica]
        return get_overlap(request, faults) > 0
    if request.error in TRANSACTION_BLOCK_ERRORS:
        return request.is_in_transaction
    if request.kind == "observe" and request.error in ("23505", "22012"):
        return True
    if request.error == "40001":  # On a replica, this is also a recovery conflict.
        return request.is_replica or is_serialization_failure(request) or may_have_lost_transaction(request, history)
    if (
        request.error == "40P01"
    ):  # The recovery conflict of a reader whose lock blocks replay while it waits for replay.
        return request.is_replica and request.keys == [BULK_KEY]
    if request.error == "55000":  # A write that arrives after get_outcome has resolved its token.
        return request.kind == "write" and not transactions[request.token].is_committed
    if request.error == "42704" and request.kind == "commit_prepared":  # Already committed, or never prepared.
        return transactions[request.token].is_committed or not transactions[request.token].is_acknowledged()
    if request.error == "42704":  # check_lists reports a prepared transaction that was lost.
        return request.kind == "list_commit_prepared"
    return request.error in EXPECTED_ERRORS


def check_errors(history, transactions):
    """Clients get only documented errors: 53100 only for writes at the quota, 58030 only without a page server."""
    for request in history.requests:
        if request.error and not is_expected_error(request, history, transactions):
            yield Violation("errors.undocumented", request.describe())


def check_request_durations(history, transactions):
    """No request outlasts the wait limit, not counting the time in which its own proxy or replica is stalled."""
    reply_times = {}
    for request in (request for request in history.requests if request.kind not in COMMAND_KINDS):
        if (previous_reply_time := reply_times.get(request.session, 0)) > request.start:
            request = dataclasses.replace(request, start=previous_reply_time)  # It was queued in a pipeline until then.
        reply_times[request.session] = request.end
        limit = WAIT_LIMIT_SECONDS + REQUEST_ALLOWANCE_SECONDS
        if (request.end - request.start <= limit and request.error != CLIENT_TIMEOUT) or request.session == "final":
            continue
        uses_replica = request.is_replica and request.kind != "connect"
        stalls = [f for f in history.faults if request.proxy in f.stalled_proxies or uses_replica and f.stalls_replicas]
        if get_overlap(request, [fault for fault in history.faults if may_lack_pages(request, fault)]):
            limit += PAGESERVER_TIMEOUT_SECONDS
        duration = request.end - request.start - get_overlap(request, stalls)
        if duration > limit or (request.error == CLIENT_TIMEOUT and not get_overlap(request, stalls)):
            yield Violation("P4.hang", f"duration={duration:.1f} s exceeds limit={limit} s: {request.describe()}")


def is_acknowledged_write(request):
    return not request.error and (request.kind == "commit" or request.kind == "write" and request.is_autocommit)


def is_successful_read(request, is_replica=False):
    return not request.error and request.kind == "read" and request.is_replica == is_replica


def get_load_interval(history):
    starts = [request.start for request in history.requests if request.proxy]
    return min(starts, default=0), max(starts, default=0)


def find_longest_gap(history, is_success, outages):
    """Returns the duration and start of the longest time outside outages without a success or a compute's failure."""
    outages = outages + [request for request in history.requests if request.kind == "pause"]
    start, end = get_load_interval(history)
    times = [request.end for request in history.requests if is_success(request)]
    times += [f.start for f in history.faults if f.may_stop_compute or history.tenant in f.fenced_tenants]
    times += [time for outage in outages for time in (outage.start, outage.end)]
    times = sorted([start, end, *(time for time in times if start < time < end)])
    gaps = sorted(((later - earlier, earlier) for earlier, later in zip(times, times[1:])), reverse=True)
    return next((gap for gap in gaps if not any(f.start <= gap[1] < f.end for f in outages)), (0, start))


def find_longest_write_gap(history):
    outages = [fault for fault in history.faults if fault.is_outage or history.tenant in fault.over_quota_tenants]
    return find_longest_gap(history, is_acknowledged_write, outages)


def check_availability(history, transactions):
    """P4: writes and reads resume within 10 s of a fault or of the end of an outage; without a quorum, none succeed."""
    read_gap = find_longest_gap(history, is_successful_read, [fault for fault in history.faults if fault.is_outage])
    for name, (duration, start) in (("write", find_longest_write_gap(history)), ("read", read_gap)):
        if duration > RECOVERY_LIMIT_SECONDS:
            faults = [fault.name for fault in history.faults if fault.start <= start + duration and fault.end >= start]
            yield Violation("P4.unavailable", f"no {name} for {duration:.1f} s from time={start:.3f}, faults={faults}")
    for fault in history.faults:
        for request in (
            history.list_requests_within(fault.active_start, fault.active_end) if fault.has_no_quorum else ()
        ):
            if request.session_term and not request.error:
                yield Violation("P4.no_quorum", f"{request.describe()} succeeded during {fault.name}")


def check_stable_terms(history, transactions):
    """P4: a fault that leaves a compute its keeper quorum and a page server replaces no primary."""
    for fault in history.faults:
        if history.tenant in fault.stable_tenants:
            terms = {request.term for request in history.list_requests_within(fault.start, fault.end) if request.term}
            if len(terms) > 1:
                yield Violation("P4.needless_swap", f"{fault.name} at time={fault.start:.3f} had terms={sorted(terms)}")


def check_coverage(history, transactions):
    """Enough requests succeeded, and each fault that should replace the primary did."""
    start, end = get_load_interval(history)
    minimum = max(MIN_SUCCESSES_PER_SECOND * (end - start), 1)
    predicates = {"writes": is_acknowledged_write, "reads": is_successful_read}
    if any(request.is_replica for request in history.requests):
        predicates["replica reads"] = lambda request: is_successful_read(request, is_replica=True)
    for name, is_success in predicates.items():
        if (count := sum(map(is_success, history.requests))) < minimum:
            yield Violation("run.too_few_operations", f"{count} {name} succeeded, expected {minimum:.0f}")
    list_requests = [request for request in history.requests if request.kind.startswith("list_")]
    if list_requests and not history.final["lists"]:
        yield Violation("run.too_few_operations", f"{len(list_requests)} list requests committed no append")
    for fault in history.faults:
        if history.tenant in fault.fenced_tenants:
            earlier_term = max((r.term for r in history.requests if r.term and r.end < fault.start), default=0)
            if not any(r.term and r.term > earlier_term and r.start < fault.end for r in history.requests):
                yield Violation("run.no_effect", f"{fault.name} at time={fault.start:.3f} left term={earlier_term}")


def check_faults(faults):
    if not faults:
        yield Violation("run.no_effect", "faults.jsonl lists no fault")
    for fault in faults:
        if fault.failure:
            yield Violation("P4.not_repaired", f"{fault.name} at time={fault.start:.3f}: {fault.failure}")
        elif not fault.evidence:
            yield Violation("run.no_effect", f"{fault.name} at time={fault.start:.3f} had no observed effect")
