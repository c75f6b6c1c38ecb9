"""`tenant logs` prints the bounded log of one tenant's computes."""

import os
import re
import signal

from support.waiting import wait_until


def log_message(cluster, expression, name="main", count=1):
    cluster.query(f"DO $$ BEGIN FOR i IN 1..{count} LOOP RAISE LOG '%', {expression}; END LOOP; END $$", name=name)


def wait_for_message(cluster, text):
    return wait_until(lambda: text in (log := cluster.read_tenant_log()) and log, f"{text} in the log")


def test_log_spans_agents_and_restarts_and_omits_other_tenants(cluster):
    cluster.create_tenant("other")
    log_message(cluster, "'marker-other'", name="other")
    for index in range(3):
        tenant = cluster.wait_for_primary()
        agent_id = tenant["primary"]["agent"]
        log_message(cluster, f"'marker-{index}' || chr(27)")
        wait_for_message(cluster, f"marker-{index}?")
        assert "marker" not in cluster.read_log(agent_id)
        cluster.stop_node(agent_id)
        assert f"lines from {agent_id} are missing" in cluster.run("tenant", "logs", "main").stderr
        cluster.start_node(agent_id)
        cluster.wait_until_up(agent_id)
    assert re.findall(r"LOG:  marker-(\w+)", cluster.read_tenant_log()) == ["0", "1", "2"]
    assert len(cluster.run("tenant", "logs", "main", "--tail=2").stdout.splitlines()) == 2
    assert "does not exist" in cluster.run("tenant", "logs", "missing", check=False).stderr


def test_log_is_bounded_and_does_not_block_the_compute(cluster):
    agent = cluster.get_node(cluster.get_tenant()["primary"]["agent"])
    log_message(cluster, "'marker-first'")
    wait_for_message(cluster, "marker-first")
    for _ in range(150):
        log_message(cluster, "repeat('x', 100000)")
    wait_until(
        lambda: log_message(cluster, "'marker-last'") or "marker-last" in cluster.read_tenant_log(), "the marker"
    )
    log = cluster.read_tenant_log()
    assert 3 << 20 < len(log) < 9 << 20 and "marker-first" not in log

    os.kill(agent["pid"], signal.SIGSTOP)
    try:
        log_message(cluster, "repeat('x', 100000)", count=20)
    finally:
        os.kill(agent["pid"], signal.SIGCONT)
