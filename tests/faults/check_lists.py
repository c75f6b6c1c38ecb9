"""The rules of P1, P3 and P5 for the list workload."""

import collections
import itertools

from faults import check_isolation, lists
from faults.check_content import find_duplicates
from faults.check_order import RunningMaximum
from faults.history import Violation
from faults.list_transactions import ListHistory


def check_final_lists(history):
    """P1, P5: the final lists have every acknowledged append once, whole transactions only, and no failed append."""
    for key, items in history.final_lists.items():
        for item in find_duplicates(items):
            yield Violation("P5.applied_twice", f"the final list of {key=} repeats {item=}")
        for item in items:
            if (writer := history.writers.get((key, item))) is None:
                yield Violation("P1.content", f"no client appended {item=} to {key=}")
            elif not writer.may_have_committed() or (key, item) not in writer.list_appends():
                yield Violation("P5.failed_write_applied", f"{item=} of {writer.describe()}")
    for transaction in history.transactions.values():
        missing_items = [item for key, item in transaction.list_appends() if item not in history.final_lists[key]]
        if missing_items and (transaction.is_acknowledged() or transaction.final_lengths):
            rule = "P1.lost_commit" if transaction.is_acknowledged() else "P1.content"
            yield Violation(rule, f"{missing_items=} of {transaction.describe()}")


def check_results(history):
    """P3: every result has only its own and committed items, even if its transaction later fails."""
    for observation in history.observations:
        key, request = observation.key, observation.request
        writer = history.find_writer(key, observation.length)
        if not observation.is_final_prefix or writer and not writer.may_have_committed(request.end):
            message = f"{key=} with final_items={history.final_lists[key]} in {request.describe()}"
            yield Violation("P3.uncommitted_read", message)
        if not observation.has_own_items:
            yield Violation("isolation.own_writes", f"{key=} in {observation.transaction.describe()}")


def get_snapshot_request(observation):
    """Returns the statement that took the snapshot of `observation`."""
    is_read_committed = lists.get_isolation_level(observation.key) == lists.READ_COMMITTED
    has_own_snapshot = is_read_committed and not observation.request.is_replica
    return observation.request if has_own_snapshot else observation.transaction.statements[0]


def check_snapshots(history):
    """P3: a snapshot on any compute has one version of each list, and all or none of a transaction's items."""
    observations = (observation for observation in history.observations if observation.is_final_prefix)
    for request, group in itertools.groupby(observations, get_snapshot_request):
        transaction, lengths = history.transactions[request.token], {}
        for observation in group:
            if lengths.setdefault(observation.key, observation.length) != observation.length:
                yield Violation("P3.snapshot_changed", f"key={observation.key} in {transaction.describe()}")
        for key, length in lengths.items():
            writer = history.find_writer(key, length + 1)
            if writer and any(lengths.get(other, 0) >= end for other, end in writer.final_lengths.items()):
                yield Violation("P3.partial_transaction", f"{transaction.describe()} has part of {writer.describe()}")
            elif writer and writer is history.find_writer(key, length):
                yield Violation("P3.partial_transaction", f"{key=} is intermediate in {transaction.describe()}")


def index_lengths(history):
    """Returns, by key, the greatest length that a reply of the primary has shown to be committed."""
    reports = [
        (request, transaction)
        for transaction in history.transactions.values()
        for request in transaction.endings
        if not request.error and request.kind != "list_prepare"
    ]
    for observation in history.observations:
        writer = history.find_writer(observation.key, observation.length)
        if writer and observation.is_final_prefix and not observation.request.is_replica:
            reports.append((observation.request, writer))
    lengths = collections.defaultdict(RunningMaximum)
    for request, writer in sorted(reports, key=lambda report: report[0].end):
        for key, length in writer.final_lengths.items():
            lengths[key].add(length, request)
    return lengths


def check_read_order(history):
    """P3: a snapshot on the primary has every commit that was acknowledged or observed before its statement."""
    lengths = index_lengths(history)
    for observation in history.observations:
        key, request = observation.key, observation.request
        minimum, witness = lengths[key].get_before(get_snapshot_request(observation).start)
        if observation.length < minimum and not request.is_replica:
            yield Violation("P3.stale_read", f"{key=} in {request.describe()} follows {witness.describe()}")


def check_lists(history, transactions):
    list_history = ListHistory(history)
    for check in (check_final_lists, check_results, check_snapshots, check_read_order, check_isolation.check_cycles):
        yield from check(list_history)
