"""A token changes only its project's tenants, only while it is valid, and neither destroys history nor fills etcd."""

import base64
import json
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta

from support.api import ApiClient
from support.control_plane import call_etcd, encode_base64
from support.items import create_item_tenant, insert_item, list_items
from support.waiting import wait_until


def find_deleted_tenant(cluster, name):
    tenants = json.loads(cluster.run("tenant", "list", "--deleted", "--json").stdout)
    return next((tenant for tenant in tenants if tenant["name"] == name), None)


def get_stored_bytes(cluster, prefix):
    reply = call_etcd(cluster, "kv/range", {"key": encode_base64(prefix), "range_end": encode_base64(prefix + "\x7f")})
    return sum(len(base64.b64decode(entry["value"])) for entry in reply.get("kvs", []))


def test_former_project_cannot_purge_a_tenant(shared_cluster):
    url = create_item_tenant(shared_cluster, "moved", "--project=alpha")
    for command, *flags in (["delete"], ["undelete"], ["set", "--project=beta"]):
        shared_cluster.run("tenant", command, "moved", *flags)
    insert_item(url, 1)
    shared_cluster.run("tenant", "delete", "moved")

    client = ApiClient(shared_cluster, "admin", "alpha")
    for query in ("", f"&id={find_deleted_tenant(shared_cluster, 'moved')['id']}"):
        assert client.get_status("DELETE", f"/v1/tenants/moved?purge=true&wait=60{query}") == 404
    shared_cluster.run("tenant", "undelete", "moved")
    assert list_items(url) == [1]


def test_repeated_purge_spares_an_earlier_tenant_of_another_project(shared_cluster):
    shared_cluster.create_tenant("reused", "--no-start", "--project=alpha")
    shared_cluster.run("tenant", "delete", "reused")
    client = ApiClient(shared_cluster, "admin", "beta")
    client.fetch_result("PUT", "/v1/tenants/reused")
    client.fetch_result("DELETE", "/v1/tenants/reused?purge=true")

    assert "--id" in shared_cluster.run("tenant", "delete", "reused", "--purge", check=False).stderr
    assert find_deleted_tenant(shared_cluster, "reused")["project"] == "alpha"


def test_purge_of_a_moved_tenant_spares_an_earlier_one(shared_cluster):
    client = ApiClient(shared_cluster, "admin", "alpha")
    for method in ("PUT", "DELETE", "PUT"):
        client.fetch_result(method, "/v1/tenants/leaving")
    shared_cluster.run("tenant", "set", "leaving", "--project=beta")

    assert client.get_status("DELETE", "/v1/tenants/leaving?purge=true&wait=60") == 409
    tenant_id = find_deleted_tenant(shared_cluster, "leaving")["id"]
    client.fetch_result("DELETE", f"/v1/tenants/leaving?purge=true&id={tenant_id}")


def test_purge_beside_a_namesake_of_another_project_does_not_pass_for_a_repetition(shared_cluster):
    client = ApiClient(shared_cluster, "admin", "alpha")
    for method in ("PUT", "DELETE"):
        client.fetch_result(method, "/v1/tenants/namesake")
    tenant_id = find_deleted_tenant(shared_cluster, "namesake")["id"]
    for command, *flags in (["create", "--no-start", "--project=beta"], ["delete"], ["delete", "--purge", "--id"]):
        if "--id" in flags:
            tenants = json.loads(shared_cluster.run("tenant", "list", "--deleted", "--json").stdout)
            flags += [tenant["id"] for tenant in tenants if (tenant["name"], tenant["project"]) == ("namesake", "beta")]
        shared_cluster.run("tenant", command, "namesake", *flags)
        status, document = client.send_request("DELETE", "/v1/tenants/namesake?purge=true&wait=60")
        assert status == 409 and f"--id {tenant_id}" in str(document)


def test_refusal_is_audited_in_the_project_of_its_token(shared_cluster):
    shared_cluster.create_tenant("audited", "--no-start", "--project=alpha")
    owner, stranger = (ApiClient(shared_cluster, "admin", project) for project in ("alpha", "beta"))
    for query in ("wait=60", "wait=60&purge=true"):
        assert stranger.get_status("DELETE", f"/v1/tenants/audited?{query}") == 404

    entries = stranger.fetch_result("GET", "/v1/audit?tenant=audited")["entries"]
    assert [(entry["result"], entry["tenant_id"]) for entry in entries] == [("not_found", None)] * 2
    assert stranger.name not in str(owner.fetch_result("GET", "/v1/audit?tenant=audited"))


def test_name_of_another_project_is_no_repeated_creation(shared_cluster):
    shared_cluster.create_tenant("taken", "--no-start", "--project=alpha")
    for project, expected_code in [("alpha", "already_exists"), ("beta", "failed_precondition")]:
        status, document = ApiClient(shared_cluster, "create", project).send_request("PUT", "/v1/tenants/taken")
        assert (status, document["error"]["code"]) == (409, expected_code)


def test_audit_log_omits_a_rejected_custom_value(shared_cluster):
    shared_cluster.create_tenant("explained", "--no-start", "--set=shared_preload_libraries=auto_explain")
    shared_cluster.run("tenant", "set", "explained", "auto_explain.log_level=undisclosed", check=False)
    text = shared_cluster.run("audit", "--tenant=explained", "--json").stdout
    assert "invalid_argument" in text and "undisclosed" not in text


def test_log_shows_a_custom_value_only_to_an_administrator(shared_cluster):
    def read_log(actions):
        return "\n".join(clients[actions].fetch_result("GET", "/v1/tenants/logged/logs")["lines"])

    clients = {actions: ApiClient(shared_cluster, actions) for actions in ("admin", "url")}
    shared_cluster.create_tenant("logged")
    shared_cluster.run("tenant", "set", "logged", "app.api_key=undisclosed", "work_mem=7MB")
    wait_until(lambda: all(value in read_log("admin") for value in ("undisclosed", "7MB")), "the logged changes")
    text = read_log("url")
    assert "app.api_key" in text and "7MB" in text and "undisclosed" not in text


def test_history_that_a_token_ends_outlasts_a_short_retention(shared_cluster):
    cluster = shared_cluster
    client = ApiClient(cluster, "set,delete,restore")
    urls = {name: create_item_tenant(cluster, name) for name in ("deleted", "expired", "restored")}
    for url in urls.values():
        insert_item(url, 1)
    time_text = insert_item(urls["restored"], 2)
    insert_item(urls["restored"], 3)
    client.fetch_result("POST", "/v1/tenants/restored/restore", {"at": time_text})
    for name in urls:
        cluster.run("tenant", "set", name, "--retention=1s")
    client.fetch_result("DELETE", "/v1/tenants/deleted")
    client.fetch_result("PATCH", "/v1/tenants/expired", {"expires_in_seconds": 1})
    wait_until(lambda: client.get_status("POST", "/v1/tenants/expired/flush") == 404, "the expiry")
    # The history of an operator's expiry ends with the retention, and later than the others would.
    cluster.create_tenant("temporary", "--no-start", "--retention=1s", "--expires=1s")
    wait_until(lambda: "temporary" not in cluster.run("tenant", "list").stdout, "the operator's expiry")
    wait_until(lambda: not find_deleted_tenant(cluster, "temporary"), "the end of the retention")

    for name in ("deleted", "expired"):
        tenant = find_deleted_tenant(cluster, name)
        retention = datetime.fromisoformat(tenant["expires_at"]) - datetime.fromisoformat(tenant["deleted_at"])
        assert retention == timedelta(hours=72)
        cluster.run("tenant", "undelete", name)
        assert list_items(urls[name]) == [1]
    cluster.run("tenant", "restore", "restored", "--undo")
    assert list_items(urls["restored"]) == [1, 2, 3]


def test_revocation_ends_an_uncommitted_operation(cluster):
    client, observer = ApiClient(cluster, "create"), ApiClient(cluster, "read")
    cluster.run("blob", "fault", "--outage")
    status, operation = client.send_request("PUT", "/v1/tenants/late")
    assert status == 202
    cluster.run("token", "revoke", client.name)
    cluster.run("blob", "fault", "--clear")

    assert observer.send_request("GET", f"/v1/operations/{operation['id']}?wait=60")[1]["state"] == "failed"
    assert observer.get_status("GET", "/v1/tenants/late") == 404


def test_ended_operations_do_not_store_their_requests(shared_cluster):
    shared_cluster.create_tenant("flooded", "--no-start")
    client = ApiClient(shared_cluster, "set")
    initial_bytes = get_stored_bytes(shared_cluster, "/baton/operations/all/")
    requests = [
        (400, {"settings": {"work_mem": "x" * 60000}}),
        (400, {"settings": {"work_mem": "x" * 4000, "timezone": "x" * 4000}}),
        (200, {"reset_settings": ["work_mem"] * 5000}),
        (200, {"settings": {"datestyle": "iso," * 1000 + "iso"}}),
    ]
    for expected_status, body in requests:
        assert client.get_status("PATCH", "/v1/tenants/flooded?wait=60", body) == expected_status
    assert get_stored_bytes(shared_cluster, "/baton/operations/all/") - initial_bytes < 4000


def test_token_has_a_budget_of_changes_and_can_still_be_revoked(shared_cluster):
    client = ApiClient(shared_cluster, "set")
    request = ["PATCH", "/v1/tenants/main", {"settings": {"work_mem": "x" * 60000}}]
    with ThreadPoolExecutor(4) as pool:
        assert set(pool.map(lambda _: client.get_status(*request), range(600))) == {400, 503}
    assert "budget" in client.send_request(*request)[1]["error"]["message"]

    assert ApiClient(shared_cluster, "set").get_status(*request) == 400
    ApiClient(shared_cluster, "admin").fetch_result("DELETE", f"/v1/tokens/{client.name}")


def test_tenant_with_the_largest_settings_can_be_deleted(shared_cluster):
    shared_cluster.create_tenant("large", "--no-start")
    assignments = [f"app.key_{index}={'x' * 4000}" for index in range(17)]
    shared_cluster.run("tenant", "set", "large", *assignments[:8])
    shared_cluster.run("tenant", "set", "large", *assignments[8:16])
    assert "settings_bytes" in shared_cluster.run("tenant", "set", "large", assignments[16], check=False).stderr
    shared_cluster.run("tenant", "delete", "large")


def test_record_grows_linearly_with_undeletions(shared_cluster):
    client = ApiClient(shared_cluster, "create,delete,restore")
    client.fetch_result("PUT", "/v1/tenants/cycled")
    for _ in range(5):
        client.fetch_result("DELETE", "/v1/tenants/cycled")
        client.fetch_result("POST", "/v1/tenants/cycled/undelete")
    initial_bytes = get_stored_bytes(shared_cluster, "/baton/v1/catalog/tenants/cycled")
    for _ in range(10):
        client.fetch_result("DELETE", "/v1/tenants/cycled")
        client.fetch_result("POST", "/v1/tenants/cycled/undelete")
    # An undeletion adds its timeline to three lists and a map.
    assert get_stored_bytes(shared_cluster, "/baton/v1/catalog/tenants/cycled") - initial_bytes < 10 * 80
