"""The console, in headless Chromium."""

import json
import re
import urllib.parse

import pytest
from selenium.webdriver.common.by import By

from support.browser import list_texts, open_browser, save_screenshot, wait_for_text
from support.load import WriteLoad
from support.monitoring import get_http_addresses, send_request
from support.processes import freeze_tree, resume_processes
from support.waiting import wait_until

# Shows 3,000 copies of a real tenant, then returns the milliseconds of a refresh and of a search, with layout.
LARGE_OVERVIEW_SCRIPT = """
const { showOverview } = await import("./overview.js");
const overview = await (await fetch("api/overview")).json();
overview.tenants = Array.from({ length: 3000 }, (_, index) => ({ ...overview.tenants[0], name: `depot-${index}` }));
overview.tenants[0].name = overview.nodes[0].zone = "<img src=x>";
const measureAction = (action) => {
  const startTime = performance.now();
  action();
  document.body.offsetHeight;
  return performance.now() - startTime;
};
const searchFor = (text) => {
  search.value = text;
  search.dispatchEvent(new Event("input"));
};
const readNames = () => [...document.querySelectorAll("#tenant-rows a")].map((link) => link.textContent);
const result = { refresh_ms: Math.min(...[1, 2, 3].map(() => measureAction(() => showOverview(overview)))) };
result.first_page = readNames();
result.image_count = document.querySelectorAll("main img").length;
document.getElementById("next-page").click();
result.second_page = readNames();
result.search_ms = Math.min(...["2", "29", "DEPOT-299"].map((text) => measureAction(() => searchFor(text))));
result.matches = readNames();
return result;
"""


@pytest.fixture(scope="module")
def browser():
    with open_browser() as opened_browser:
        yield opened_browser
        opened_browser.get("about:blank")


def test_console_follows_nodes_tenants_and_swaps(new_cluster, browser):
    result = new_cluster.run("up", "--host", new_cluster.host, "--base-port", new_cluster.base_port)
    assert re.fullmatch(r"postgresql://\S+\n", result.stdout)
    new_cluster.run("tenant", "set", "main", "--replicas", "1")
    new_cluster.create_tenant("depot-north")
    new_cluster.create_tenant("depot-south", "--no-start")
    browser.get(re.search(r"Console: (\S+)", result.stderr)[1])

    wait_for_text(browser, "#zones section", r"zone-2.*keeper-2.*:\d+\s*\d+\.\d+\.\d+")
    wait_for_text(browser, "#tenant-rows tr", r"depot-south\s+suspended")
    frozen_processes = freeze_tree(new_cluster.get_node("keeper-3")["pid"])
    wait_for_text(browser, "[data-node=keeper-3]", "down")
    save_screenshot(browser, "overview")
    resume_processes(frozen_processes)
    wait_for_text(browser, "[data-node=keeper-3]", "up")
    browser.find_element(By.ID, "search").send_keys("MAI")
    assert list_texts(browser, "#tenant-rows a") == ["main"]
    browser.execute_script("document.querySelector('#tenant-rows a').click()")

    with WriteLoad(result.stdout.strip()) as load:

        def wait_for_latency_lines(line_count):
            script = "return [...document.querySelectorAll('[data-key=commit_p99]')].map((l) => l.getAttribute('d'))"
            wait_until(
                lambda: sum(path.count("L") >= 5 for path in browser.execute_script(script)) >= line_count,
                f"{line_count} lines of commit latency",
            )

        wait_for_latency_lines(1)
        term = new_cluster.kill_primary()
        load.wait_for_progress()
        wait_for_latency_lines(2)
        wait_for_text(browser, "#tenant-figures section", rf"Term\s+{new_cluster.get_tenant()['term']}$")
        wait_for_text(browser, "#tenant-figures section", r"Commits/s\s+[1-9]")
        wait_for_text(browser, "#event-rows tr", rf"term end\s+{term}\s.*postmaster")
        wait_for_text(browser, "#event-rows tr", r"swap.*ready after.*longest: ")
        for name in ("agent-1", "agent-2", "keeper-1", "keeper-3", "pageserver-1", "pageserver-2", "WAL", "pages"):
            wait_for_text(browser, f"[data-position={name}]", r"0/[0-9A-F]+")
        new_cluster.query('SELECT pg_sleep(1.1) AS "<img src=x>"')
        wait_for_text(browser, "#query-rows tr", r'Timeout\s+SELECT pg_sleep\(\?\) AS "<img src=x>"')
        wait_for_text(browser, "#usage-figures section", r"WAL this hour\s+[1-9]")
        save_screenshot(browser, "tenant")

    assert [entry for entry in browser.get_log("browser") if entry["level"] == "SEVERE"] == []
    resources = browser.execute_script("return performance.getEntriesByType('resource').map((entry) => entry.name)")
    assert {urllib.parse.urlsplit(resource).hostname for resource in resources} == {new_cluster.host}
    new_cluster.stop_node("controller-1")
    wait_for_text(browser, "#connection", "no data")


def test_list_of_3000_tenants_is_fast_and_names_stay_text(shared_cluster, browser):
    address = get_http_addresses(shared_cluster)["controller-1"]
    token = shared_cluster.run("monitoring", "token").stdout.strip()
    browser.get(f"https://any:{token}@{address}/")
    wait_for_text(browser, "#tenant-rows a", "main")
    browser.get(f"http://{address}/")
    result = browser.execute_script(f"return (async () => {{{LARGE_OVERVIEW_SCRIPT}}})()")
    print(result["refresh_ms"], result["search_ms"])
    assert result["refresh_ms"] < 500 and result["search_ms"] < 500
    assert result["first_page"][0] == "<img src=x>" and result["image_count"] == 0
    assert result["second_page"] == [f"depot-{index}" for index in range(50, 100)]
    assert result["matches"] == ["depot-299"] + [f"depot-{index}" for index in range(2990, 3000)]

    browser.get(f"http://{address}/#<b>missing</b>")
    wait_for_text(browser, "#connection", "<b>missing</b>.* does not exist")


def test_documents_agree_with_status_and_hold_no_secret(shared_cluster):
    address = get_http_addresses(shared_cluster)["controller-1"]
    texts = [send_request(address, path)[1] for path in ("/api/overview", "/api/tenant?name=main", "/metrics")]
    secrets = [urllib.parse.urlsplit(shared_cluster.get_url(admin=admin)).password for admin in (False, True)]
    secrets.append((shared_cluster.directory / "secret").read_text().strip())
    assert not any(secret in text for secret in secrets for text in texts)
    expected = shared_cluster.get_tenant()
    for tenant in (json.loads(texts[0])["tenants"][0], json.loads(texts[1])):
        assert all(tenant[key] == expected[key] for key in ("state", "term", "primary", "keepers", "pageservers"))
    assert send_request(address, "/api/tenant?name=%ff")[0] == 404
