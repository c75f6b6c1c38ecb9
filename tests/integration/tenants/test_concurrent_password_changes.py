"""A password change that is concurrent with a restore or a deletion either fails or stays in effect."""

import contextlib

import psycopg
import pytest
from psycopg.conninfo import make_conninfo
from psycopg.pq import ExecStatus

from support.final_passwords import CHANGE_PASSWORD, RestorableTenant
from support.items import list_items
from support.libpq_requests import has_result, read_result, send_query

# The held catalog write has a timeout of 2 s.
REPLY_TIMEOUT_SECONDS = 0.3


@pytest.mark.parametrize("command, is_in_transaction", [("restore", False), ("restore", True), ("delete", False)])
def test_acknowledged_password_change_is_not_reverted(new_cluster, command, is_in_transaction):
    tenant = RestorableTenant(new_cluster)
    with contextlib.closing(psycopg.connect(tenant.url, autocommit=True)) as session:
        if is_in_transaction:
            session.execute(f"BEGIN; {CHANGE_PASSWORD}")

        def try_change_password():
            with contextlib.suppress(psycopg.OperationalError):
                send_query(session, "COMMIT" if is_in_transaction else CHANGE_PASSWORD)
                return (
                    has_result(session, REPLY_TIMEOUT_SECONDS) and read_result(session).status == ExecStatus.COMMAND_OK
                )
            return False

        is_acknowledged = tenant.restore_initial_state(command, try_change_password)
    assert list_items(make_conninfo(tenant.url, password="changed") if is_acknowledged else tenant.url) == [1]
