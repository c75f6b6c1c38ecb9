"""Applies every rule to a recorded history."""

import collections
import functools
import gc
import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor

from faults import check_commands, check_content, check_liveness, check_order, check_partitions, check_sessions, slot
from faults.check_lists import check_lists
from faults.history import Violation, get_tenant, list_history_names, read_faults, read_history
from faults.transactions import index_transactions

CHECKS = [
    check_content.check_final_content,
    check_content.check_single_application,
    check_content.check_observations,
    check_content.check_write_results,
    check_content.check_read_results,
    check_content.check_outcomes,
    check_content.check_token_reuse,
    check_content.check_uniqueness,
    check_order.check_terms,
    check_order.check_primary_order,
    check_order.check_observation_order,
    check_order.check_sessions,
    check_lists,
    check_sessions.check_state,
    check_sessions.check_notifications,
    check_sessions.check_identity,
    check_sessions.check_connections,
    check_sessions.check_new_connections,
    check_liveness.check_errors,
    check_liveness.check_request_durations,
    check_liveness.check_availability,
    check_liveness.check_stable_terms,
    check_liveness.check_coverage,
    check_commands.check_status_durations,
    check_commands.check_copies,
    check_commands.check_operations,
    check_commands.check_sizes,
    slot.check_slot,
]
PRINTED_VIOLATIONS_PER_RULE = 3


def find_violations(history):
    if history.final is None:
        return [Violation("P4.not_repaired", "the final content could not be read")]
    transactions = index_transactions(history)
    return [violation for check in CHECKS for violation in check(history, transactions)]


def summarize_history(history):
    requests, terms = history.requests, check_order.index_terms(history)
    start, end = check_liveness.get_load_interval(history)
    commit_count = sum(map(check_liveness.is_acknowledged_write, requests))
    return {
        "requests": len(requests),
        "commits": commit_count,
        "commits_per_second": round(commit_count / max(end - start, 1)),
        "list_commits": sum(request.kind == "list_commit" and not request.error for request in requests),
        "replica_reads": sum(check_liveness.is_successful_read(request, is_replica=True) for request in requests),
        "terms": len(terms.values) - 1,
        "first_requests_after_swaps": sum(
            request.session_term < terms.get_before(request.start)[0] for request in requests if request.session_term
        ),
        "longest_write_gap_seconds": round(check_liveness.find_longest_write_gap(history)[0], 2),
        "errors": collections.Counter(request.error for request in requests if request.error),
    }


def merge_summaries(summaries):
    reducers = {"terms": max, "longest_write_gap_seconds": max}
    reducers["errors"] = lambda counters: dict(sum(counters, collections.Counter()))
    return {name: reducers.get(name, sum)(summary[name] for summary in summaries) for name in summaries[0]}


def check_history(directory, name):
    history = read_history(directory, name)
    return summarize_history(history), find_violations(history), check_partitions.make_digest(history)


def print_violations(scope, violations):
    counts = collections.Counter()
    for violation in violations:
        counts[violation.rule] += 1
        if counts[violation.rule] <= PRINTED_VIOLATIONS_PER_RULE:
            print(f"VIOLATION {violation.rule} ({scope}): {violation.message}")
    if counts:
        print(f"{scope}: violations={dict(counts)}")
    return len(violations)


def check_directory(directory):
    """Prints a report and returns the number of violations."""
    names, faults = list_history_names(directory), read_faults(directory)
    if not names:
        raise FileNotFoundError(f"directory={directory} has no *.requests.jsonl file")
    violation_count = print_violations("cluster", list(check_liveness.check_faults(faults)))
    names.sort(key=lambda name: name != get_tenant(name))  # Load partitions take the least time, so they come last.
    # The records have no reference cycles, and the collector would scan millions of them repeatedly.
    with ProcessPoolExecutor(min(len(names), os.cpu_count()), multiprocessing.get_context("spawn"), gc.disable) as pool:
        results = dict(zip(names, pool.map(functools.partial(check_history, directory), names)))
    for tenant in sorted(set(map(get_tenant, names))):
        summaries, violations, digests = zip(*(results[name] for name in names if get_tenant(name) == tenant))
        print(f"{tenant}: {merge_summaries(summaries)}")
        violation_count += print_violations(tenant, sum(violations, list(check_partitions.check_digests(digests))))
    print(f"{'FAILED' if violation_count else 'PASSED'}: {len(faults)} faults, {violation_count} violations")
    return violation_count
