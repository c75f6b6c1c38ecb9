"""Joins the requests of each transaction with its rows in the final content."""

from dataclasses import dataclass, field

from faults.history import UNKNOWN_OUTCOME_ERRORS, Request


@dataclass(slots=True)
class Transaction:
    write: Request
    commit: Request = None  # The request that could commit or prepare it, if one was sent.
    final_versions: dict = field(default_factory=dict)
    final_entries: list = field(default_factory=list)
    is_committed: bool = None  # None for a transaction without rows whose id no client saw.

    def is_acknowledged(self):
        return self.commit is not None and self.commit.error is None

    def must_have_no_effect(self):
        return self.commit is None or self.commit.error not in {None, *UNKNOWN_OUTCOME_ERRORS}

    def get_term(self):
        """Returns the term in which the transaction ran, or None if that is unknown."""
        return min((entry[3] for entry in self.final_entries), default=self.write.term)

    def describe(self):
        commit = f", then {self.commit.describe()}" if self.commit and self.commit is not self.write else ""
        return f"{self.write.describe()}{commit}; final_versions={self.final_versions}"


def index_transactions(history):
    """Returns the transactions by token."""
    transactions = {}
    for request in history.requests:
        if request.kind == "write":
            transactions[request.token] = Transaction(request, request if request.is_autocommit else None)
        elif request.kind in ("commit", "prepare"):
            transactions[request.token].commit = request
    for entry in history.final["entries"]:
        key, version, token, _, _ = entry
        if token in transactions:
            transactions[token].final_entries.append(entry)
            transactions[token].final_versions[key] = version
    xact_statuses = dict(history.final["xact_statuses"])
    for transaction in transactions.values():
        if transaction.write.keys:
            transaction.is_committed = bool(transaction.final_versions)
        elif transaction.write.xid:
            transaction.is_committed = xact_statuses.get(transaction.write.xid) == "committed"
    return transactions


def get_committed_versions(request, transactions):
    """Returns the register versions that a successful request reported as committed."""
    if request.error:
        return {}
    if request.kind == "read" or (request.kind == "write" and request.is_autocommit):
        return request.get_versions()
    if request.kind == "wait_for_lsn":
        return dict(request.value)
    if request.kind in ("commit", "commit_prepared", "notification") or request.value == "committed":
        transaction = transactions[request.token]
        return transaction.write.get_versions() or transaction.final_versions
    return {}
