"""The drain of a node whose peers are all down."""

from support.waiting import wait_until


def test_last_live_agent_or_page_server_is_not_drained(cluster):
    for role in ("agent", "pageserver"):
        cluster.kill_node(f"{role}-2")
        wait_until(lambda: f"{role}-2 is unreachable" in cluster.read_log("controller-1"), "the controller's probe")
        assert "0 would remain" in cluster.run("node", "drain", f"{role}-1", check=False, timeout=20).stderr
