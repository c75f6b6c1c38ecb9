"""The open bugs of wrong clocks."""

from support.clocks import restore_commits_beside_wrong_clock
from support.known_issues import expect_bug, mark_open_bug
from support.namespaces import needs_namespaces


@needs_namespaces
@mark_open_bug()
def test_wrong_clock_dates_no_commit_if_another_machine_failed_before_the_agent_started(new_cluster):
    new_cluster.start("--pageservers=3", "--agents=3")
    items = restore_commits_beside_wrong_clock(new_cluster, is_failure_first=True)
    with expect_bug():
        assert items == [1, 2]
