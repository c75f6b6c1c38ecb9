"""The open bugs of passwords across a restore."""

from psycopg.conninfo import make_conninfo

from support.final_passwords import CHANGE_PASSWORD, RestorableTenant
from support.items import list_items, run_sql
from support.known_issues import expect_bug, mark_open_bug
from support.processes import kill_trees


@mark_open_bug()
def test_password_change_after_a_swap_within_a_restore_is_not_reverted(new_cluster):
    tenant = RestorableTenant(new_cluster)
    primary_pid = new_cluster.wait_for_primary("depot")["primary"]["pid"]

    def change_password_after_swap():
        kill_trees([primary_pid])
        run_sql(tenant.url, CHANGE_PASSWORD)

    # A slow swap can also make the held catalog write time out.
    with expect_bug():
        tenant.restore_initial_state("restore", change_password_after_swap)
        assert list_items(make_conninfo(tenant.url, password="changed")) == [1]
