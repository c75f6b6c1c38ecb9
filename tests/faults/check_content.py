"""Rules that compare results with the final content, whatever their order in time."""

import collections

from faults.history import Violation


def check_final_content(history, transactions):
    """P1: each register's entries are the versions 1 to n, written by whole transactions in nondecreasing terms."""
    entries_by_key = collections.defaultdict(list)
    for key, version, token, term, _ in history.final["entries"]:
        entries_by_key[key].append((version, term, token))
        if token not in transactions:
            yield Violation("P1.content", f"no client wrote the entry key={key} version={version} token={token}")
    registers = {row[0]: list(row[1:]) for row in history.final["registers"]}
    for key in entries_by_key.keys() | registers.keys():
        entries = sorted(entries_by_key[key])
        if [entry[0] for entry in entries] != list(range(1, len(entries) + 1)):
            yield Violation("P1.content", f"the versions of key={key} have a gap or a duplicate")
        elif not entries or registers.get(key) != [len(entries), entries[-1][2], True]:
            yield Violation("P1.content", f"key={key} has register={registers.get(key)}, last_entry={entries[-1:]}")
        if any(earlier[1] > later[1] for earlier, later in zip(entries, entries[1:])):
            yield Violation("P2.fenced_write", f"an earlier term overwrote a later term's version of key={key}")
    for transaction in transactions.values():
        if transaction.final_versions and sorted(transaction.final_versions) != transaction.write.keys:
            yield Violation("P1.content", f"a transaction is partly applied: {transaction.describe()}")


def check_single_application(history, transactions):
    """P5: a write that the proxy repeats is applied once. The clients never repeat one."""
    for transaction in transactions.values():
        if len(transaction.final_entries) > len(transaction.final_versions):
            yield Violation("P5.applied_twice", f"entries={transaction.final_entries} of {transaction.describe()}")


def check_observations(history, transactions):
    """P3: a commit that an absent row, a constraint violation or a notification has revealed is never lost."""
    for request in history.requests:
        is_observation = request.kind == "observe" and (request.value == "committed" or request.error == "23505")
        if is_observation or request.kind == "notification":
            writer = transactions[request.token]
            if not writer.is_committed or writer.commit is None or request.end < writer.commit.start:
                yield Violation("P3.uncommitted_observation", f"{request.describe()} for {writer.describe()}")


def check_write_results(history, transactions):
    """P1: an acknowledged write is present. P5: only 08007 and a lost connection leave the outcome open."""
    for transaction in transactions.values():
        if transaction.is_acknowledged():
            if not transaction.is_committed or transaction.final_versions != transaction.write.get_versions():
                yield Violation("P1.lost_commit", transaction.describe())
        elif transaction.must_have_no_effect() and transaction.is_committed:
            yield Violation("P5.failed_write_applied", transaction.describe())
        if transaction.write.violates_constraint and transaction.is_committed:
            yield Violation("P1.content", f"a write that violates a constraint is applied: {transaction.describe()}")


def check_read_results(history, transactions):
    """P3: a read on any compute returns intact, committed versions, and whole transactions."""
    tokens = {(key, version): token for key, version, token, _, _ in history.final["entries"]}
    for request in history.requests:
        if request.kind == "audit" and not request.error and request.value[0] != request.value[1]:
            yield Violation("P3.partial_transaction", f"versions and entries differ in count: {request.describe()}")
        if request.kind != "read" or request.error:
            continue
        versions = request.get_versions()
        if sorted(row[0] for row in request.rows or ()) != request.keys or not all(row[3] for row in request.rows):
            yield Violation("P3.corrupt_row", request.describe())
        for key, version, token, _ in request.rows or ():
            if version == 0 or token not in transactions and tokens.get((key, version)) == token:
                continue  # check_final_content reports an unknown token.
            if tokens.get((key, version)) != token:
                yield Violation("P3.uncommitted_read", f"key={key} version={version} in {request.describe()}")
                continue
            writer = transactions[token]
            if writer.commit is None or request.end < writer.commit.start:
                yield Violation("P3.uncommitted_read", f"{request.describe()} precedes {writer.describe()}")
            if any(versions.get(other, expected) < expected for other, expected in writer.final_versions.items()):
                yield Violation("P3.partial_transaction", f"{request.describe()} has part of {writer.describe()}")


def check_outcomes(history, transactions):
    """P5: every verdict equals the final content, which also makes it final."""
    for request in history.requests:
        if request.kind not in ("get_outcome", "xact_status", "commit_prepared") or request.error:
            continue
        transaction = transactions[request.token]
        if request.kind == "commit_prepared":
            is_correct = transaction.is_committed
        elif request.kind == "xact_status" and request.value == "in progress":
            is_prepared = transaction.commit is not None and transaction.commit.kind == "prepare"
            is_correct = is_prepared or request.term == transaction.write.term
        else:
            is_correct = request.value == ("committed" if transaction.is_committed else "aborted")
        if not is_correct:
            yield Violation("P5.wrong_outcome", f"{request.describe()} for {transaction.describe()}")
    xact_statuses = dict(history.final["xact_statuses"])
    for transaction in transactions.values():
        status = xact_statuses.get(transaction.write.xid)
        if transaction.write.xid and status != ("committed" if transaction.is_committed else "aborted"):
            yield Violation("P5.wrong_outcome", f"the final pg_xact_status={status} for {transaction.describe()}")


def check_token_reuse(history, transactions):
    """P5: no transaction can take a resolved token, and the error tells the outcome."""
    for request in history.requests:
        if request.kind == "reuse_token" and request.error in (None, "23505", "55000"):
            if request.error != ("23505" if transactions[request.token].is_committed else "55000"):
                yield Violation("P5.reused_token", f"{request.describe()} for {transactions[request.token].describe()}")


def find_duplicates(values):
    return [value for value, count in collections.Counter(values).items() if count > 1]


def check_uniqueness(history, transactions):
    """P2: a term has one postmaster. P5: ids are not reused. Sequence values that were returned do not recur."""
    requests = history.requests
    for term in find_duplicates(term for term, _ in {(r.term, r.postmaster) for r in requests if r.postmaster}):
        yield Violation("P2.two_computes", f"two postmasters answered in term={term}")
    for xid in find_duplicates(request.xid for request in requests if request.xid):
        yield Violation("P5.reused_xid", " and ".join(request.describe() for request in requests if request.xid == xid))
    fetched_values = [r.value for r in requests if r.kind in ("nextval", "cached_nextval") and r.value]
    for value in find_duplicates(fetched_values + [entry[4] for entry in history.final["entries"]]):
        yield Violation("sequence.reused_value", f"value={value} was returned or committed twice")
