"""Applies every rule to a recorded history."""

import collections

from faults import check_commands, check_content, check_liveness, check_order, check_sessions
from faults.history import Violation, list_tenants, read_faults, read_history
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
    check_order.check_sessions,
    check_sessions.check_state,
    check_sessions.check_notifications,
    check_sessions.check_connections,
    check_liveness.check_errors,
    check_liveness.check_request_durations,
    check_liveness.check_availability,
    check_liveness.check_stable_terms,
    check_liveness.check_coverage,
    check_commands.check_status_durations,
    check_commands.check_branches,
]
PRINTED_VIOLATIONS_PER_RULE = 3


def find_violations(history):
    if history.final is None:
        return [Violation("P4.not_repaired", "the final content could not be read")]
    transactions = index_transactions(history)
    return [violation for check in CHECKS for violation in check(history, transactions)]


def summarize_history(history):
    requests, terms = history.requests, check_order.index_terms(history)
    return {
        "requests": len(requests),
        "commits": sum(map(check_liveness.is_acknowledged_write, requests)),
        "replica_reads": sum(check_liveness.is_successful_read(request, is_replica=True) for request in requests),
        "terms": len(terms.values) - 1,
        "first_requests_after_swaps": sum(
            request.session_term < terms.get_before(request.start)[0] for request in requests if request.session_term
        ),
        "longest_write_gap_seconds": round(check_liveness.find_longest_write_gap(history)[0], 2),
        "errors": dict(collections.Counter(request.error for request in requests if request.error)),
    }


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
    tenants, faults = list_tenants(directory), read_faults(directory)
    if not tenants:
        raise FileNotFoundError(f"directory={directory} has no *.requests.jsonl file")
    violation_count = print_violations("cluster", list(check_liveness.check_faults(faults)))
    for tenant in tenants:
        history = read_history(directory, tenant)
        print(f"{tenant}: {summarize_history(history)}")
        violation_count += print_violations(tenant, find_violations(history))
    print(f"{'FAILED' if violation_count else 'PASSED'}: {len(faults)} faults, {violation_count} violations")
    return violation_count
