"""Joins the requests of each transaction of the list workload with the final lists."""

import collections
from dataclasses import dataclass, field

from faults import lists
from faults.history import UNKNOWN_OUTCOME_ERRORS


@dataclass(slots=True)
class ListTransaction:
    token: str
    statements: list = field(default_factory=list)
    endings: list = field(default_factory=list)  # The requests that could commit or prepare it.
    final_lengths: dict = field(default_factory=dict)  # By key, the length of the final list up to its last item.

    def list_appends(self):
        """Returns (key, item) of each append that a commit must apply. An UPDATE of an absent list appends nothing."""
        appends = (request for request in self.statements if request.kind == "list_append")
        return [(r.keys[0], r.value) for r in appends if not r.is_rolled_back and (r.lists or r.error)]

    def is_acknowledged(self):
        return any(request.error is None for request in self.endings)

    def may_have_committed(self, time=float("inf")):
        """Returns whether a request that can have made it visible started before `time`."""
        if not self.endings or self.endings[0].error not in {None, *UNKNOWN_OUTCOME_ERRORS}:
            return False
        # The recorder commits the remaining prepared transactions after the last request.
        return time == float("inf") or any(r.kind != "list_prepare" and r.start < time for r in self.endings)

    def describe(self):
        endings = [request for request in self.endings if not request.is_autocommit]
        return ", then ".join(request.describe() for request in self.statements + endings)


@dataclass(slots=True)
class Observation:
    """One list in the result of a successful statement."""

    transaction: ListTransaction
    request: object
    key: int
    length: int  # Without the transaction's own items.
    is_final_prefix: bool  # The final list starts with those `length` items.
    has_own_items: bool  # The list ends with exactly the items that the transaction has appended so far.


class ListHistory:
    def __init__(self, history):
        self.final_lists = collections.defaultdict(list, {key: text.split() for key, text in history.final["lists"]})
        self.transactions, self.writers = {}, {}
        for request in history.requests:
            if request.kind.startswith("list_"):
                self.add_request(request)
        for key, items in self.final_lists.items():
            for length, item in enumerate(items, 1):
                if writer := self.writers.get((key, item)):
                    writer.final_lengths[key] = length
        self.observations = [o for t in self.transactions.values() for o in self.list_observations(t)]

    def add_request(self, request):
        transaction = self.transactions.setdefault(request.token, ListTransaction(request.token))
        if request.kind in lists.STATEMENT_KINDS:
            transaction.statements.append(request)
        if request.kind not in lists.STATEMENT_KINDS or request.is_autocommit:
            transaction.endings.append(request)
        if request.kind == "list_append":
            self.writers[request.keys[0], request.value] = transaction

    def list_observations(self, transaction):
        own_items = collections.defaultdict(list)
        for request in (request for request in transaction.statements if not request.error):
            texts = dict(request.lists)
            for key in request.keys:
                expected = own_items[key] + ([request.value] if request.kind == "list_append" and texts else [])
                if not request.is_rolled_back:
                    own_items[key] = expected
                items = texts.get(key, "").split()
                others = [item for item in items if self.writers.get((key, item)) is not transaction]
                is_final_prefix = others == self.final_lists[key][: len(others)]
                yield Observation(transaction, request, key, len(others), is_final_prefix, items == others + expected)

    def find_writer(self, key, length):
        """Returns the transaction whose append gave the final list `length` items, or None."""
        items = self.final_lists[key]
        return self.writers.get((key, items[length - 1])) if 0 < length <= len(items) else None
