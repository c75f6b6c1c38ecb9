"""Clients that never reconnect or retry see no error through swaps and crashes, and each write is applied once.

BATON_TEST_FAULT_COUNT sets the number of faults; see tests/clients/README.md.
"""

import itertools
import os

import pytest

from support.continuous_clients import AUTOCOMMIT_SCRIPT, TRANSACTION_SCRIPT, check_clients_through_faults
from support.processes import freeze_tree

FAULT_COUNT = int(os.environ.get("BATON_TEST_FAULT_COUNT", 4))


def swap_primary(cluster):
    cluster.swap()


def kill_primary(cluster):
    cluster.kill_primary()


def freeze_primary(cluster):
    freeze_tree(cluster.wait_for_primary()["primary"]["pid"])


@pytest.mark.timeout(120 + 20 * FAULT_COUNT)
@pytest.mark.parametrize(
    "faults, script",
    [([swap_primary], TRANSACTION_SCRIPT), ([kill_primary] * 3 + [freeze_primary], AUTOCOMMIT_SCRIPT)],
    ids=["planned", "crashes"],
)
def test_clients_see_no_error_and_rows_equal_acknowledged_writes(cluster, tmp_path, faults, script):
    check_clients_through_faults(cluster, tmp_path, [*itertools.islice(itertools.cycle(faults), FAULT_COUNT)], script)
