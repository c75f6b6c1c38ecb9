"""Finds the dependency cycles that each isolation level forbids among the primary's committed list transactions.

An edge (a, b) means that a precedes b. In a dependency, b has read or extended a's append. In an anti-dependency,
a has read a list without b's append. Replicas may order concurrent commits differently, so their reads have no edges.
"""

import graphlib

from faults import lists
from faults.history import Violation

PRINTED_TRANSACTIONS_PER_CYCLE = 6


def list_edges(history, level, rules_level):
    """Returns the dependencies and the anti-dependencies on the keys of `level`, as pairs of tokens."""
    dependencies, anti_dependencies = [], []
    for key, items in history.final_lists.items():
        for length in range(1, len(items)) if lists.get_isolation_level(key) == level else ():
            dependencies.append((history.find_writer(key, length), history.find_writer(key, length + 1)))
    for observation in history.observations:
        reader, request, key = observation.transaction, observation.request, observation.key
        if lists.get_isolation_level(key) != level or request.is_replica or not observation.is_final_prefix:
            continue
        if reader.is_acknowledged() or reader.final_lengths:
            dependencies.append((history.find_writer(key, observation.length), reader))
            # PostgreSQL takes no predicate lock for the upsert of an absent row, and ROLLBACK TO removes that row.
            has_no_lock = request.is_upsert and request.is_rolled_back and observation.length == 0
            if not (rules_level == lists.SERIALIZABLE and has_no_lock):
                anti_dependencies.append((reader, history.find_writer(key, observation.length + 1)))
    return [
        [(source.token, target.token) for source, target in edges if source and target and source is not target]
        for edges in (dependencies, anti_dependencies)
    ]


def build_graph(history, level, rules_level):
    """Orders each transaction's snapshot and commit. A cycle means that no such order explains the results.

    It applies the rules of `rules_level` to the keys of `level`.
    """
    dependencies, anti_dependencies = list_edges(history, level, rules_level)
    graph = graphlib.TopologicalSorter()
    for source, target in dependencies:
        graph.add((target, "snapshot"), (source, "commit"))
        graph.add((target, "commit"), (target, "snapshot"))
    for source, target in anti_dependencies if rules_level != lists.READ_COMMITTED else ():
        # A statement outside a transaction block has one snapshot, but is not serializable.
        if rules_level == lists.SERIALIZABLE and not history.transactions[source].statements[0].is_autocommit:
            graph.add((target, "snapshot"), (source, "commit"))
            graph.add((target, "commit"), (target, "snapshot"))
        elif rules_level == lists.REPEATABLE_READ:
            graph.add((target, "commit"), (source, "snapshot"))
    return graph


def check_cycles(history):
    for level in lists.ISOLATION_LEVELS:
        try:
            build_graph(history, level, level).prepare()
            if level == lists.SERIALIZABLE:
                # What is not serializable still has snapshot isolation.
                build_graph(history, level, lists.REPEATABLE_READ).prepare()
        except graphlib.CycleError as error:
            tokens = list(dict.fromkeys(token for token, _ in error.args[1]))
            details = [history.transactions[token].describe() for token in tokens[:PRINTED_TRANSACTIONS_PER_CYCLE]]
            rule = "isolation." + level.lower().replace(" ", "_")
            yield Violation(rule, f"a cycle of {len(tokens)} transactions: {' precedes '.join(details)}")
