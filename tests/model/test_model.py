"""Checks the models exhaustively with Spin, and that removing any safety rule breaks them."""

import pytest

from support.spin import check_model, is_exhaustive_without_errors


@pytest.mark.parametrize("definitions", ["MEMBERSHIP TERM_CHECK LOG_SIZE=1", "WRITERS=3", "RECOVERY TERM_CHECK"])
def test_promises_hold_in_every_state(definitions, tmp_path):
    assert is_exhaustive_without_errors(check_model(definitions, tmp_path))


@pytest.mark.parametrize(
    ("rule", "definitions"),
    [
        ("SINGLE_VOTE", ""),
        ("FENCING", ""),
        ("COMMIT_QUORUM", ""),
        ("DONOR_TERM", "WRITERS=3 PARTITIONED"),
        ("TRUNCATION", "WRITERS=3"),
        ("TERM_START_COMMIT", "WRITERS=4 PARTITIONED"),
        ("RECOVERY", "RECOVERY"),
        ("RECOVERY_TERM", "RECOVERY"),
        ("RECOVERY_LOG", "RECOVERY"),
        ("RECOVERY_QUORUM", "RECOVERY"),
        ("INCARNATIONS", "RECOVERY"),
        ("JOINT_QUORUM", "MEMBERSHIP LOG_SIZE=1 PARTITIONED"),
        ("GENERATION_CHECK", "MEMBERSHIP LOG_SIZE=1"),
        ("VOTE_GENERATION", "MEMBERSHIP LOG_SIZE=1 PARTITIONED"),
        ("SYNC_TERM", "MEMBERSHIP LOG_SIZE=1 PARTITIONED"),
        ("SYNC_POSITION", "MEMBERSHIP LOG_SIZE=1 PARTITIONED"),
        ("TERM_CHECK", "TERM_CHECK"),
        ("PING_AFTER_REQUEST", "TERM_CHECK"),
    ],
)
def test_removing_a_rule_gives_a_counterexample(rule, definitions, tmp_path):
    assert "assertion violated" in check_model(f"{definitions} WITHOUT_{rule}", tmp_path)


def test_witnesses_reveal_every_loss_before_the_last_marker_interval(tmp_path):
    output = check_model("", tmp_path, "witnesses.pml")
    assert is_exhaustive_without_errors(output)


@pytest.mark.parametrize(
    "rule", ["LOCAL_WITNESS", "ETCD_CHECK", "PEER_CHECK", "FIRST_MARKER", "WITNESS_LIST", "TORN_WRITE_PROOF"]
)
def test_removing_a_witness_rule_gives_a_counterexample(rule, tmp_path):
    assert "assertion violated" in check_model(f"WITHOUT_{rule}", tmp_path, "witnesses.pml")
