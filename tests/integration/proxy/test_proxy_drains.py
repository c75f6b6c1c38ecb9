"""A proxy that drains fails its health check, and one proxy always remains."""

import threading
from concurrent.futures import ThreadPoolExecutor

from support.monitoring import get_http_addresses, send_request
from support.processes import freeze_tree, resume_processes
from support.waiting import wait_until


def test_draining_proxy_fails_its_health_check(new_cluster):
    new_cluster.start("--proxies", 2)
    address = get_http_addresses(new_cluster)["proxy-1"]
    new_cluster.run("node", "drain", "proxy-1")
    status, text = send_request(address, "/health")
    assert status == 503 and "draining" in text
    new_cluster.wait_until_up("proxy-1")
    new_cluster.run("node", "drain", "proxy-1", "--cancel")
    wait_until(lambda: send_request(address, "/health")[0] == 200, "a passing health check")


def test_concurrent_drains_leave_one_proxy(new_cluster):
    new_cluster.start("--proxies", 3)
    node_ids = ["proxy-1", "proxy-2", "proxy-3"]
    etcd_pid = new_cluster.get_node("etcd-1")["pid"]
    for _ in range(5):
        # The requests gather in the controller while it awaits etcd.
        threading.Timer(0.5, resume_processes, [freeze_tree(etcd_pid)]).start()
        with ThreadPoolExecutor(len(node_ids)) as pool:
            for node_id in node_ids:
                pool.submit(new_cluster.run, "node", "drain", node_id, check=False)
        assert not all(node["is_draining"] for node in new_cluster.list_nodes("proxy"))
        for node_id in node_ids:
            new_cluster.run("node", "drain", node_id, "--cancel")
