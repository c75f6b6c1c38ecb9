"""`status` and the console report failures. The browser connects over HTTPS with the monitoring token."""

import re
import threading
import time

import psycopg
import pytest
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By

from support.browser import list_texts, open_browser, save_screenshot, wait_for_text
from support.load import WriteLoad
from support.monitoring import get_http_addresses, wait_for_event
from support.processes import freeze_tree, resume_processes
from support.waiting import wait_until

OUTAGE_SECONDS = 6
# Searches 200 suspended tenants and three whose names contain "us".
SEARCH_SCRIPT = """
const { showOverview } = await import("./overview.js");
const overview = await (await fetch(`${location.origin}/api/overview`)).json();
const names = [...Array.from({ length: 200 }, (_, index) => `depot-${index}`), "austin", "us-east", "us"];
overview.tenants = names.map((name) => ({ ...overview.tenants[0], name, state: "suspended" }));
search.value = "us";
showOverview(overview);
return [...document.querySelectorAll("#tenant-rows a")].map((link) => link.textContent);
"""


@pytest.fixture
def browser(cluster):
    token = cluster.run("monitoring", "token").stdout.strip()
    with open_browser() as opened_browser:
        opened_browser.get(f"https://any:{token}@{get_http_addresses(cluster)['controller-1']}/")
        wait_for_text(opened_browser, "#tenant-rows tr", r"main\s+running\s+ok")
        yield opened_browser


def wait_for_unavailable_count(browser, expected_count):
    wait_for_text(browser, "#cluster-figures section", rf"Unavailable tenants\s+{expected_count}$")


def open_tenant_page(browser, name):
    browser.execute_script("location.hash = arguments[0]", name)


def test_failing_uploads_and_rejected_writes_are_shown_first(cluster, browser):
    cluster.create_tenant("small", "--log-quota=2MB")
    with cluster.connect("small") as connection:
        connection.execute("CREATE TABLE parcel AS SELECT 1 AS id")
        cluster.run("blob", "fault", "--outage")
        with pytest.raises(psycopg.errors.DiskFull):
            for _ in range(100):
                connection.execute("INSERT INTO parcel SELECT generate_series(1, 5000)")
    wait_for_text(browser, "#cluster-alerts .bad", r"writes are rejected.*small")
    wait_for_text(browser, "#cluster-alerts p", r"uploads to object storage fail.*small")
    wait_for_unavailable_count(browser, 1)
    assert list_texts(browser, "#tenant-rows a") == ["small", "main"]
    save_screenshot(browser, "failing-uploads")
    output = cluster.run("status").stdout
    assert "log quota is exhausted (small)" in output and "cannot upload" in output

    cluster.run("blob", "fault", "--clear")
    wait_until(lambda: not list_texts(browser, "#cluster-alerts p"), "the alerts to disappear")


@pytest.mark.parametrize(
    "role, problem", [("pageserver", "no page server"), ("proxy", "no proxy"), ("agent", "no agent")]
)
def test_running_and_suspended_tenants_are_unavailable_without_a_role(cluster, browser, role, problem):
    cluster.create_tenant("idle", "--no-start")
    for node in cluster.list_nodes(role):
        cluster.stop_node(node["id"])
    wait_for_text(browser, "#cluster-alerts .bad", rf"{problem}.*idle.*main")
    wait_for_unavailable_count(browser, 2)
    assert [tenant["health"] for tenant in cluster.get_status()["tenants"]] == ["unavailable"] * 2
    open_tenant_page(browser, "idle")
    wait_for_text(browser, "#tenant-alerts .bad", problem)


def test_stopped_keeper_and_etcd_are_shown(cluster, browser):
    wait_for_text(browser, "[data-node=etcd-1]", "up")
    cluster.stop_node("keeper-2")
    cluster.stop_node("etcd-1")
    wait_for_text(browser, "[data-node=etcd-1]", "down")
    wait_for_text(browser, "#cluster-alerts p", r"keeper-2 is down\s+main")
    wait_for_text(browser, "#tenant-rows tr", r"main\s+running\s+degraded")
    assert cluster.get_tenant()["problems"] == ["keeper-2 is down"]


def test_lag_of_a_paused_replica_is_shown(cluster, browser):
    cluster.create_tenant("replicated", "--replicas=1")
    with cluster.connect("replicated", admin=True, replica=True) as replica:
        replica.execute("SELECT pg_wal_replay_pause()")
        cluster.query("CREATE TABLE parcel AS SELECT generate_series(1, 50000) AS id", name="replicated")
        wait_for_text(browser, "#tenant-rows tr:first-child", r"replicated\s+running\s+degraded.*\s1\s+[\d.]+ MB")
        tenant = cluster.get_tenant("replicated")
        assert tenant["replica_lag_bytes"] > 1 << 20 and tenant["problems"] == ["a replica lags by more than 5 s"]
        open_tenant_page(browser, "replicated")
        wait_for_text(browser, "#tenant-figures section", r"Replica lag\s+[\d.]+ MB")


def test_commit_p99_includes_the_wait_for_the_quorum(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE parcel (id int); INSERT INTO parcel VALUES (1)")
        connection.execute("INSERT INTO parcel VALUES (2)")
        wait_until(lambda: cluster.get_tenant()["transactions_per_second"] is not None, "the first sample")
        processes = [process for keeper in cluster.list_nodes("keeper") for process in freeze_tree(keeper["pid"])]
        threading.Timer(0.5, resume_processes, [processes]).start()
        connection.execute("INSERT INTO parcel VALUES (3)")
    wait_until(lambda: (cluster.get_tenant()["commit_p99_seconds"] or 0) > 0.2, "a p99 above 0.2 s", timeout=10)


def test_list_sorts_by_traffic_and_keeps_links_across_refreshes(cluster, browser):
    def wait_for_refresh():
        rows = list_texts(browser, "#tenant-rows tr")
        wait_until(lambda: list_texts(browser, "#tenant-rows tr") != rows, "a change of the rows")

    def count_requests():
        return browser.execute_script("return performance.getEntriesByType('resource').length")

    cluster.create_tenant("writer")
    with WriteLoad(cluster.get_url("writer")):
        browser.find_element(By.XPATH, "//th/button[.='Transactions/s']").click()
        wait_until(lambda: list_texts(browser, "#tenant-rows a") == ["writer", "main"], "the order by traffic")
        browser.find_element(By.XPATH, "//th/button[.='Transactions/s']").click()
        assert list_texts(browser, "#tenant-rows a") == ["main", "writer"]
        link = browser.find_element(By.CSS_SELECTOR, "#tenant-rows a[data-id=writer]")
        p99_button = browser.find_element(By.XPATH, "//th/button[.='Commit p99']")
        browser.execute_script("arguments[0].focus(); arguments[1].click()", link, p99_button)
        wait_for_text(browser, "#tenant-rows tr:first-child", r"writer.*\d m?s")
        wait_for_refresh()
        assert browser.switch_to.active_element == link

        ActionChains(browser).click_and_hold(link).perform()
        request_count = count_requests()
        wait_until(lambda: count_requests() > request_count, "a refresh during the click")
        ActionChains(browser).release().perform()
        wait_for_text(browser, "#breadcrumb", "writer")
    assert browser.execute_script(f"return (async () => {{{SEARCH_SCRIPT}}})()") == ["us", "austin", "us-east"]


def test_search_finds_the_agent_of_a_replica(browser):
    script = """
    const { showOverview } = await import("./overview.js");
    const overview = await (await fetch(`${location.origin}/api/overview`)).json();
    overview.tenants.push({ ...overview.tenants[0], name: "shop", replicas: [{ agent: "agent-9" }] });
    search.value = "agent-9";
    showOverview(overview);
    return [...document.querySelectorAll("#tenant-rows a")].map((link) => link.textContent);
    """
    assert browser.execute_script(f"return (async () => {{{script}}})()") == ["shop"]


def test_outage_has_its_full_duration_and_plots_outlive_the_agents(cluster, browser):
    def count_plot_lines():
        script = "return [...document.querySelectorAll('[data-key=commits]')].map((line) => line.getAttribute('d'))"
        return sum(path.count("L") >= 3 for path in browser.execute_script(script))

    open_tenant_page(browser, "main")
    with WriteLoad(cluster.get_url()) as load:
        wait_until(count_plot_lines, "a line in the plot")
        load.wait_for_progress(row_count=2000)
        for node_id in ("agent-1", "agent-2"):
            start_time = time.monotonic()
            cluster.stop_node(node_id)
        wait_until(
            lambda: any(
                int(seconds) >= OUTAGE_SECONDS
                for seconds in re.findall(r"unavailable for (\d+) s", "".join(list_texts(browser, "#tenant-alerts")))
            ),
            "the alert to show the outage's duration",
        )
        for node_id in ("agent-1", "agent-2"):
            cluster.start_node(node_id)
        load.wait_for_progress()
        expected_seconds = time.monotonic() - start_time
        event = wait_for_event(cluster, "outage", "no agent can start a primary")
        assert event["steps"][0]["seconds"] == pytest.approx(expected_seconds, abs=3)
        wait_for_text(browser, "#event-rows tr", r"outage.*unavailable for \d+ s")
        wait_until(lambda: count_plot_lines() >= 2, "the lines from before and after the outage")
        assert len(list_texts(browser, "#plots .outage")) == 3
        save_screenshot(browser, "outage")
