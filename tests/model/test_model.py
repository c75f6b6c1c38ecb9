"""Checks the models exhaustively with Spin, and that removing any safety rule breaks them."""

import re
import subprocess
from pathlib import Path

import pytest

MODEL_PATH = Path(__file__).resolve().parents[2] / "spec/log.pml"
WITNESS_MODEL_PATH = MODEL_PATH.with_name("witnesses.pml")


def check_model(definitions, output_directory, model_path=MODEL_PATH):
    """Returns the verifier's output for the model with the given preprocessor definitions."""
    commands = [
        ["spin", *(f"-D{definition}" for definition in definitions.split()), "-a", model_path],
        ["gcc", "-O2", "-w", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c"],
        ["./pan", "-E", "-n", "-w25"],  # Processes wait forever for further requests, which -E allows.
    ]
    for command in commands:
        output = subprocess.run(command, cwd=output_directory, check=True, stdout=subprocess.PIPE, text=True).stdout
    return output


@pytest.mark.parametrize("definitions", ["MEMBERSHIP TERM_CHECK LOG_SIZE=1", "WRITERS=3", "RECOVERY TERM_CHECK"])
def test_promises_hold_in_every_state(definitions, tmp_path):
    output = check_model(definitions, tmp_path)
    assert "errors: 0" in output
    assert not re.search("Search not completed|depth too small|out of memory", output)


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
    output = check_model("", tmp_path, WITNESS_MODEL_PATH)
    assert "errors: 0" in output
    assert not re.search("Search not completed|depth too small|out of memory", output)


@pytest.mark.parametrize(
    "rule", ["LOCAL_WITNESS", "ETCD_CHECK", "PEER_CHECK", "FIRST_MARKER", "WITNESS_LIST", "TORN_WRITE_PROOF"]
)
def test_removing_a_witness_rule_gives_a_counterexample(rule, tmp_path):
    assert "assertion violated" in check_model(f"WITHOUT_{rule}", tmp_path, WITNESS_MODEL_PATH)
