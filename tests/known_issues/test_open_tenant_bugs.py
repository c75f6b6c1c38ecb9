"""The open bugs of restores, deletions and `tenant set`."""

import subprocess

from support.known_issues import expect_bug, mark_open_bug

COMMAND_TIMEOUT_SECONDS = 10


def run_within_timeout(cluster, *arguments):
    try:
        cluster.run(*arguments, timeout=COMMAND_TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired as error:
        raise AssertionError(error) from error


@mark_open_bug()
def test_setting_needs_no_reply_of_an_idle_candidate(cluster):
    (idle_agent_id,) = {"agent-1", "agent-2"} - {cluster.wait_for_primary()["primary"]["agent"]}
    cluster.kill_node(idle_agent_id)
    with expect_bug():
        run_within_timeout(cluster, "tenant", "set", "main", "work_mem=9MB")
