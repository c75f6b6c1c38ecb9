"""Checks the release of replies and the resolution of requests, and that removing any safety rule breaks them."""

import pytest

from support.spin import check_model, is_exhaustive_without_errors


@pytest.mark.parametrize("definitions", ["WRITERS=3", "WRITERS=3 REPLY_WRITER=2", "RECOVERY", "MEMBERSHIP PARTITIONED"])
def test_later_terms_agree_with_the_proxy(definitions, tmp_path):
    assert is_exhaustive_without_errors(check_model(f"COMMIT_REPORTS LOG_SIZE=1 {definitions}", tmp_path))


@pytest.mark.parametrize(
    ("rule", "definitions"),
    [
        ("REPORT_LOG_TERM", "WRITERS=3 REPLY_WRITER=2"),
        ("REPORT_INCARNATIONS", "RECOVERY"),
        ("COMMITTED_HISTORY", "WRITERS=3 PARTITIONED"),
        ("OWN_TERM_END", "WRITERS=3 PARTITIONED"),
    ],
)
def test_removing_a_commit_rule_gives_a_counterexample(rule, definitions, tmp_path):
    assert "assertion violated" in check_model(f"COMMIT_REPORTS LOG_SIZE=1 {definitions} WITHOUT_{rule}", tmp_path)


def test_requests_keep_the_promises_in_every_state(tmp_path):
    assert is_exhaustive_without_errors(check_model("", tmp_path, "requests.pml"))


@pytest.mark.parametrize(
    "rule",
    [
        "COMMIT_WAIT",
        "READ_DEPENDENCY",
        "CLEANUP_DEPENDENCY",
        "PUBLISH_BEFORE_VISIBLE",
        "LATEST_COMMIT_POSITION",
        "SURVIVAL_CHECK",
        "CONFIRMED_TICKET",
        "REQUEST_RECORDS",
        "REMAINING_WORK_FLAG",
        "NO_REPEAT_FLUSH",
        "FAILED_TRANSACTION",
    ],
)
def test_removing_a_request_rule_gives_a_counterexample(rule, tmp_path):
    output = check_model(f"WITHOUT_{rule}", tmp_path, "requests.pml")
    assert "assertion violated" in output and "invalid array index" not in output
