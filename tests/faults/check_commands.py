"""Rules about the commands of the CLI. check_order.py covers the terms that they report."""

from faults.check_order import index_versions
from faults.history import Violation

STATUS_LIMIT_SECONDS = 3


def check_status_durations(history, transactions):
    for request in history.requests:
        if request.kind == "status" and request.end - request.start > STATUS_LIMIT_SECONDS:
            yield Violation("status.slow", f"duration={request.end - request.start:.1f} s: {request.describe()}")


def check_branches(history, transactions):
    """A branch has every commit that was acknowledged before its point, none sent after it, and whole transactions."""
    if not (branches := [request for request in history.requests if request.kind == "branch"]):
        return
    acknowledged_versions = index_versions([r for r in history.requests if not r.is_replica], transactions)
    for branch in branches:
        versions, label = branch.get_versions(), f"the branch at time={branch.start:.3f}"
        for key, maximum in acknowledged_versions.items():
            minimum, witness = maximum.get_before(branch.start)
            if versions.get(key, 0) < minimum:
                yield Violation("branch.missing_commit", f"{label} lacks key={key} of {witness.describe()}")
        for key, version, token, is_intact in branch.rows:
            writer = transactions.get(token)
            if not is_intact or not writer or writer.final_versions.get(key) != version:
                yield Violation("branch.content", f"{label} has key={key} {version=} {token=} {is_intact=}")
            elif any(versions.get(other, 0) < expected for other, expected in writer.final_versions.items()):
                yield Violation("branch.content", f"{label} has part of {writer.describe()}")
            elif writer.commit is None or writer.commit.start > branch.end:
                yield Violation("branch.later_commit", f"{label} has {writer.describe()}")
