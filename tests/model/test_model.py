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


@pytest.mark.parametrize("definitions", ["MAX_BATCH=4", "MAX_BATCH=5 HAS_SPARES=0", "ETCD_RESTORE HAS_SPARES=0"])
def test_witnesses_confirm_no_disk_that_has_lost_data(definitions, tmp_path):
    assert is_exhaustive_without_errors(check_model(definitions, tmp_path, "witnesses.pml"))


@pytest.mark.parametrize(
    "rule",
    [
        "LOCAL_CHECK",
        "ETCD_CHECK",
        "PEER_CHECK",
        "FIRST_MARKER",
        "CLEAN_SHUTDOWN_PROOF",
        "ETCD_SESSION ETCD_RESTORE HAS_SPARES=0",
        "INTERRUPTION",
        "DURABLE_INTERRUPTION",
        "CLAIM_OF_STALE_LOG",
        "CLAIM_WITHOUT_ETCD MAX_BATCH=5",
        "REMOVAL_OF_OTHER_DISKS",
    ],
)
def test_removing_a_witness_rule_gives_a_counterexample(rule, tmp_path):
    assert "assertion violated" in check_model(f"WITHOUT_{rule}", tmp_path, "witnesses.pml")


@pytest.mark.parametrize(
    "definitions",
    [
        "REBOOTS=2",
        "ATOMIC_QUORUMS REBOOTS=4",
        "ATOMIC_QUORUMS EXCLUSIONS=2",
        "MEMBERSHIP REBOOTS=1",
        "ETCD_RESTORE WARM_BY_CERTIFICATE REBOOTS=1",
        "ETCD_RESTORE WARM_BY_CERTIFICATE ATOMIC_QUORUMS",
        "ETCD_RESTORE BUCKET_RESTORE WARM_BY_CERTIFICATE ATOMIC_QUORUMS",
    ],
)
def test_recovery_by_pairs_loses_nothing_with_an_undetected_old_disk(definitions, tmp_path):
    assert is_exhaustive_without_errors(check_model(definitions, tmp_path, "exclusions.pml"))


@pytest.mark.parametrize(
    "definitions",
    [
        "WITH_TIMEOUT ATOMIC_QUORUMS",
        "WITH_TRUST_IN_UNPROVEN_PEERS ATOMIC_QUORUMS",
        "WITHOUT_EXCLUSION_IN_QUORUMS ATOMIC_QUORUMS",
        "WITHOUT_COPY ATOMIC_QUORUMS",
        "WITHOUT_ETCD_READ ATOMIC_QUORUMS",
        "WITHOUT_BUCKET ETCD_RESTORE ATOMIC_QUORUMS",
        "WITHOUT_LISTS_FOR_WARMTH ETCD_RESTORE WARM_BY_CERTIFICATE ATOMIC_QUORUMS",
        "WITHOUT_BUCKET_WATCH ETCD_RESTORE BUCKET_RESTORE WARM_BY_CERTIFICATE ATOMIC_QUORUMS",
        "WITHOUT_REVOCATION ATOMIC_QUORUMS",
        "WITHOUT_CONFIRMATION ATOMIC_QUORUMS",
        "WITHOUT_RELEASING_PHASE ATOMIC_QUORUMS",
        "WITHOUT_RESTORE_FROM_CERTIFICATE ATOMIC_QUORUMS",
        "WITHOUT_RESTORE_FROM_ETCD ATOMIC_QUORUMS EXCLUSIONS=2",
        "WITHOUT_POLL_AT_RELEASE REBOOTS=1",
        "WITHOUT_INCARNATION_OF_MARKER REBOOTS=1",
        "WITHOUT_RECOVERY_IN_NEW_MEMBERS MEMBERSHIP REBOOTS=1",
    ],
)
def test_changing_a_rule_of_recovery_by_pairs_gives_a_counterexample(definitions, tmp_path):
    assert "assertion violated" in check_model(definitions, tmp_path, "exclusions.pml")
