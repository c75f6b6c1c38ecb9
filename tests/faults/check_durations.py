"""P4.hang: the wait limit. Time counts as waiting unless a compute has reported that it was executing the request."""

import bisect
import collections
import dataclasses

from faults.check_liveness import WAIT_LIMIT_SECONDS, get_overlap, may_lack_pages
from faults.history import CLIENT_TIMEOUT, COMMAND_KINDS, Violation

PAGESERVER_TIMEOUT_SECONDS = 20
DELIVERY_SECONDS = 0.5  # Between the client's thread and the proxy, in both directions, including a login.
UNSAMPLED_SECONDS = 0.5  # An error reports no execution time, and the first sample comes only after this long.
MAX_SHORT_REQUEST_SECONDS = 12  # Includes execution, so that a compute that stalls a statement is reported too.
SCAN_KINDS = {"audit", "decode", "advance_slot"}  # Their work grows with the table or the WAL.


def index_samples(history):
    """Returns (request, statement_start, elapsed_seconds) of each sample of pg_stat_activity, by process id."""
    samples = collections.defaultdict(list)
    for request in history.requests:
        for pid, execution, _ in request.value if request.kind == "activity" and not request.error else ():
            if execution:
                samples[pid].append((request, *execution))
    return samples


def get_execution_seconds(request, samples):
    """Sums the reported time of the request's attempts, which differ in statement_start."""
    first = bisect.bisect(samples, request.start, key=lambda sample: sample[0].start)
    reports = [sample for sample in samples[first:] if sample[0].end < request.end]
    reports += [(request, *request.execution)] if request.execution else []
    seconds, first_ends = collections.Counter(), {}
    for reporter, statement_start, elapsed_seconds in reports:
        first_end = first_ends.setdefault(statement_start, reporter.end)
        if not 0 <= elapsed_seconds <= reporter.end - request.start:  # The compute's clock was set meanwhile.
            elapsed_seconds = reporter.start - first_end
        seconds[statement_start] = max(seconds[statement_start], elapsed_seconds)
    return seconds.total() + (UNSAMPLED_SECONDS if request.error and request.kind != "connect" else 0)


def check_duration(request, faults, samples):
    uses_replica = request.is_replica and request.kind != "connect"
    stalls = [f for f in faults if request.proxy in f.stalled_proxies or uses_replica and f.stalls_replicas]
    seconds = request.end - request.start - get_overlap(request, stalls)
    if get_overlap(request, [fault for fault in faults if may_lack_pages(request, fault)]):
        seconds -= PAGESERVER_TIMEOUT_SECONDS
    wait_seconds = seconds - get_execution_seconds(request, samples)
    is_delivery_slow = get_overlap(request, [fault for fault in faults if request.proxy in fault.degraded_proxies])
    if wait_seconds > (MAX_SHORT_REQUEST_SECONDS if is_delivery_slow else WAIT_LIMIT_SECONDS + DELIVERY_SECONDS):
        yield Violation("P4.hang", f"{wait_seconds=:.1f} exceeds the wait limit: {request.describe()}")
    elif seconds > MAX_SHORT_REQUEST_SECONDS and request.kind not in SCAN_KINDS:
        yield Violation("P4.hang", f"a short statement took {seconds=:.1f}: {request.describe()}")
    elif request.error == CLIENT_TIMEOUT and request.kind not in SCAN_KINDS and not get_overlap(request, stalls):
        yield Violation("P4.hang", f"the client timed out: {request.describe()}")


def check_request_durations(history, transactions):
    """No request outlasts the wait limit, not counting the time in which its own proxy or replica is stalled."""
    reply_times, samples = {}, index_samples(history)
    for request in (request for request in history.requests if request.kind not in COMMAND_KINDS):
        if (previous_reply_time := reply_times.get(request.session, 0)) > request.start:
            request = dataclasses.replace(request, start=previous_reply_time)  # It was queued in a pipeline until then.
        reply_times[request.session] = request.end
        is_slow = request.end - request.start > WAIT_LIMIT_SECONDS or request.error == CLIENT_TIMEOUT
        if is_slow and request.session != "final":
            yield from check_duration(request, history.faults, samples[request.pid])
