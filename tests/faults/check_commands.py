"""Rules about the commands of the CLI and the API. check_order.py covers the terms that they report."""

import itertools

from faults.check_order import index_versions
from faults.history import Violation

STATUS_LIMIT_SECONDS = 3


def check_status_durations(history, transactions):
    for request in history.requests:
        if request.kind == "status" and request.end - request.start > STATUS_LIMIT_SECONDS:
            yield Violation("status.slow", f"duration={request.end - request.start:.1f} s: {request.describe()}")


def check_copies(history, transactions):
    """A branch, or a tenant that is recovered from the second bucket, is a prefix of the source's commits.

    It has every commit acknowledged before the record's start, none sent after its end, and whole transactions.
    """
    if not (copies := [request for request in history.requests if request.kind in ("branch", "backup")]):
        return
    acknowledged_versions = index_versions([r for r in history.requests if not r.is_replica], transactions)
    for copy in copies:
        versions, label, kind = copy.get_versions(), f"the {copy.kind} at time={copy.start:.3f}", copy.kind
        last_commit_start = copy.start
        for key, version, token, is_intact in copy.rows or ():
            writer = transactions.get(token)
            if not is_intact or not writer or writer.final_versions.get(key) != version:
                yield Violation(f"{kind}.content", f"{label} has key={key} {version=} {token=} {is_intact=}")
            elif any(versions.get(other, 0) < expected for other, expected in writer.final_versions.items()):
                yield Violation(f"{kind}.content", f"{label} has part of {writer.describe()}")
            elif writer.commit is None or writer.commit.start > copy.end:
                yield Violation(f"{kind}.later_commit", f"{label} has {writer.describe()}")
            else:
                last_commit_start = max(last_commit_start, writer.commit.start)
        for key, maximum in acknowledged_versions.items():
            for rule, time in (("missing_commit", copy.start), ("gap", last_commit_start)):
                minimum, witness = maximum.get_before(time)
                if versions.get(key, 0) < minimum:
                    yield Violation(f"{kind}.{rule}", f"{label} lacks key={key} of {witness.describe()}")
                    break


def check_operations(history, transactions):
    """The requests with one idempotency key get one operation, whose last state is final and tells its effect."""
    for request in history.requests:
        if request.kind == "operation":
            replies, has_effect = request.value["replies"], request.value["has_effect"]
            if len({reply["id"] for reply in replies}) > 1:
                yield Violation("api.repeated_operation", request.describe())
            ended_replies = itertools.dropwhile(lambda reply: reply["state"] == "running", replies)
            results = {(reply["state"], reply["is_committed"]) for reply in ended_replies}
            allowed_results = {("succeeded", True), ("failed", True)} if has_effect else {("failed", False)}
            if len(results) != 1 or not results <= allowed_results:
                yield Violation("api.wrong_state", request.describe())


def check_sizes(history, transactions):
    """Once `tenant set` has returned, a new connection gets a primary of the requested size."""
    for request in history.requests:
        if request.kind == "resize" and request.value["actual"] != request.value["expected"]:
            yield Violation("resize.wrong_size", request.describe())
