"""The HTTP API, its tokens, the audit log, and the guards against the destruction of history."""

import itertools
import json
import random
import re
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta

import jsonschema
import psutil
import pytest

from support.api import ApiClient
from support.cluster import BATON, CLIENT_ENVIRONMENT, REPOSITORY, run_program
from support.control_plane import list_etcd_keys, list_stored_timelines, make_s3_client, select_controller
from support.items import create_item_tenant, insert_item, list_items, run_sql
from support.restored_machines import copy_disks, restore_disks
from support.waiting import wait_until

REMOTE_ENVIRONMENT = {name: value for name, value in CLIENT_ENVIRONMENT.items() if name != "BATON_DIR"}

ACTIONS = ["read", "url", "create", "branch", "set", "restore", "delete", "admin"]
TENANT = "/v1/tenants/{name}"
# By the action that they need. This repeats the server's table, so that a change of either is noticed.
ROUTES = {
    "read": [
        "GET /v1/tenants",
        "GET /v1/deleted-tenants",
        f"GET {TENANT}",
        f"GET {TENANT}/status",
        f"GET {TENANT}/events",
        f"GET {TENANT}/queries",
        "GET /v1/usage",
    ],
    "url": [f"GET {TENANT}/url", f"GET {TENANT}/logs"],
    "create": [f"PUT {TENANT}"],
    "branch": [f"POST {TENANT}/branches"],
    "set": [f"PATCH {TENANT}", f"POST {TENANT}/split", f"POST {TENANT}/flush", f"POST {TENANT}/swap"],
    "restore": [f"POST {TENANT}/restore", f"POST {TENANT}/undelete"],
    "delete": [f"DELETE {TENANT}"],
    "admin": ["GET /v1/audit", "GET /v1/tokens", "PUT /v1/tokens/{name}", "DELETE /v1/tokens/{name}"],
    "": ["GET /v1/operations/{id}"],
}


def run_json(cluster, *arguments):
    return json.loads(cluster.run(*arguments, "--json").stdout)


def test_no_route_gives_any_token_access_beyond_its_scope(shared_cluster):
    admin = ApiClient(shared_cluster, "admin")
    operation = admin.fetch_result("PUT", "/v1/tenants/foreign", {"project": "other"})
    admin.fetch_result("PUT", "/v1/tokens/foreign", {"allow": ["read"], "project": "other"})
    admin.fetch_result("PUT", "/v1/tenants/gone", {"project": "other"})
    deleted_id = admin.fetch_result("DELETE", "/v1/tenants/gone")["tenant_id"]
    tenant = admin.fetch_result("GET", "/v1/tenants/foreign")
    description = ApiClient(shared_cluster).fetch_result("GET", "/v1/openapi.json")
    routes = {
        f"{method.upper()} {path}": route
        for path, item in description["paths"].items()
        for method, route in item.items()
    }
    expected_actions = {name: action for action, names in ROUTES.items() for name in names}
    assert {name: route["x-action"] for name, route in routes.items()} == expected_actions
    bodies = {
        f"POST {TENANT}/branches": {"name": "copy"},
        f"POST {TENANT}/restore": {"undo": True},
        "PUT /v1/tokens/{name}": {"allow": ["read"]},
    }

    for action in [None, *ACTIONS]:
        client = ApiClient(shared_cluster, action, "own")
        for name, route in routes.items():
            method, path = name.format(name="foreign", id=operation["id"]).split()
            status, document = client.send_request(method, path, bodies.get(name))
            if action is None:
                expected_status = 401
            elif action != "admin" and expected_actions[name] not in (action, ""):
                expected_status = 403
            elif "{" not in name:
                expected_status = 200
            else:
                expected_status = 409 if method == "PUT" or path.endswith("undelete") else 404
            assert status == expected_status, (action, name, document)
            assert tenant["id"] not in str(document) and deleted_id not in str(document)
            response = route["responses"].get(str(status), route["responses"]["default"])
            schema = response["content"]["application/json"]["schema"]
            jsonschema.validate(document, schema | {"components": description["components"]})

    assert client.get_status("POST", "/v1/tenants/gone/undelete?wait=60") == 404
    assert client.get_status("DELETE", f"/v1/tenants/gone?wait=60&purge=true&id={deleted_id}") == 404
    assert client.get_status("PUT", "/v1/tokens/wider", {"allow": ["read"], "project": "other"}) == 403
    assert admin.fetch_result("GET", "/v1/tenants/foreign") == tenant
    jsonschema.validate(operation, {"$ref": "#/components/schemas/Operation", "components": description["components"]})


def test_privileged_arguments_need_their_action(shared_cluster):
    shared_cluster.create_tenant("guarded", "--no-start", "--project=own", "--set=app.key=confidential")
    for actions, method, suffix, body in [
        ("url", "GET", "/url?admin=true", None),
        ("set", "PATCH", "", {"settings": {"session_preload_libraries": "auto_explain"}}),
        ("set", "PATCH", "", {"reset_settings": ["app.key"]}),
        ("set", "PATCH", "", {"log_quota_bytes": 1 << 40}),
        ("set,delete", "PATCH", "", {"is_protected": False}),
        ("set", "PATCH", "", {"expires_in_seconds": 1}),
        ("admin", "PATCH", "", {"project": "other"}),
        ("branch", "POST", "/branches", {"name": "copy", "keep_passwords": True}),
    ]:
        client = ApiClient(shared_cluster, actions, "own")
        assert client.get_status(method, f"/v1/tenants/guarded{suffix}", body) == 403, (suffix, body)
    assert "confidential" not in str(ApiClient(shared_cluster, "read").fetch_result("GET", "/v1/tenants"))
    assert "confidential" not in shared_cluster.run("audit", "--json").stdout


def test_malformed_requests_are_refused(shared_cluster):
    client = ApiClient(shared_cluster, "admin")
    for expected_status, method, path, body in [
        (400, "PUT", "/v1/tenants/bad", "{"),
        (400, "PUT", "/v1/tenants/bad", '{"settings":' + "[" * 30000 + "]" * 30000 + "}"),
        (400, "PUT", "/v1/tenants/bad", {"replicas": 1}),
        (400, "PUT", "/v1/tenants/bad", {"replica_count": -1}),
        (400, "PUT", "/v1/tenants/bad?wait=60", {"replica_count": 100}),
        (400, "PUT", "/v1/tenants/Bad%FF", None),
        (400, "POST", "/v1/tenants/main/restore", None),
        (400, "POST", "/v1/tenants/main/branches", {"name": "bad", "at": ""}),
        (400, "DELETE", "/v1/tenants/main?id=", None),
        (400, "GET", "/v1/tenants?limit=0", None),
        (400, "PUT", "/v1/tokens/bad", {"allow": ["read"], "project": ""}),
        (404, "GET", "/v1/tenant", None),
        (405, "POST", "/v1/tenants", None),
        (413, "PUT", "/v1/tenants/bad", " " * 70000),
    ]:
        status, document = client.send_request(method, path, body)
        assert status == expected_status and document["error"]["code"], (method, path)
    assert client.get_status("GET", "/v1/tenants/bad") == 404


def test_cli_needs_only_a_url_and_a_token(shared_cluster, tmp_path):
    client = ApiClient(shared_cluster, ",".join(ACTIONS[:-1]), "remote")
    environment = REMOTE_ENVIRONMENT | {"BATON_URL": client.url, "BATON_TOKEN": client.token}

    def run_command(*arguments):
        return run_program(BATON, "tenant", *arguments, env=environment, cwd=tmp_path).stdout.strip()

    run_command("create", "shop")
    url = run_command("url", "shop")
    run_sql(url, "CREATE TABLE item (id int)")
    time_text = insert_item(url, 1)
    insert_item(url, 2)
    for arguments in (
        ["set", "work_mem=9MB"],
        ["flush"],
        ["split"],
        ["swap"],
        ["restore", "--at", time_text],
        ["delete"],
        ["undelete"],
    ):
        run_command(arguments[0], "shop", *arguments[1:])
    run_command("branch", "shop", "shop2")

    assert list_items(run_command("url", "shop2")) == [1]
    assert json.loads(run_command("show", "shop2", "--json"))["parent"] == "shop"
    assert "ready to accept" in run_command("logs", "shop") and "restore" in run_command("events", "shop")
    assert client.fetch_result("GET", "/v1/tenants/shop2/status")["primary"]
    assert [tenant["name"] for tenant in json.loads(run_command("list", "--json"))] == ["shop", "shop2"]
    assert client.fetch_result("GET", "/v1/tenants?limit=1")["next"] == "shop"
    assert client.fetch_result("GET", "/v1/tenants?limit=1&after=shop")["next"] is None


def test_example_makes_a_branch_per_pull_request(shared_cluster):
    insert_item(create_item_tenant(shared_cluster, "staging", "--project=ci", "--protect"), 1)
    client = ApiClient(shared_cluster, "branch,url,delete", "ci")
    environment = REMOTE_ENVIRONMENT | {
        "BATON_URL": client.url,
        "BATON_TOKEN": client.token,
        "no_proxy": shared_cluster.host,
    }
    for action, _ in itertools.product(["open", "close"], range(2)):
        result = run_program(REPOSITORY / "examples/pull_request_branch.sh", action, "staging", 7, env=environment)
        assert action == "close" or list_items(result.stdout.strip()) == [1]
    assert "staging-pr-7" not in shared_cluster.run("tenant", "list").stdout


def test_protection_refuses_every_loss_of_history(shared_cluster):
    shared_cluster.create_tenant("vault", "--no-start", "--protect")
    for command, *flags in (
        ["delete"],
        ["delete", "--purge"],
        ["restore", "--undo"],
        ["set", "--retention=1h"],
        ["set", "--expires=1h"],
    ):
        assert "protected" in shared_cluster.run("tenant", command, "vault", *flags, check=False).stderr
    shared_cluster.run("tenant", "branch", "vault", "brief", "--no-start", "--expires=1s")
    wait_until(lambda: "brief" in shared_cluster.run("tenant", "list", "--deleted").stdout, "the branch's expiry")
    shared_cluster.run("tenant", "set", "vault", "--no-protect")
    shared_cluster.run("tenant", "delete", "vault")


def test_purge_and_shorter_retention_by_a_token_wait_and_can_be_canceled(shared_cluster):
    url = create_item_tenant(shared_cluster, "ledger")
    insert_item(url, 1)
    client = ApiClient(shared_cluster, "read,set,delete")
    for seconds, expected_values in [(60, (7 * 86400, 60)), (7 * 86400, (7 * 86400, None))]:
        client.fetch_result("PATCH", "/v1/tenants/ledger", {"retention_seconds": seconds})
        tenant = client.fetch_result("GET", "/v1/tenants/ledger")
        assert (tenant["retention_seconds"], tenant["pending_retention_seconds"]) == expected_values

    for _ in range(2):
        client.fetch_result("DELETE", "/v1/tenants/ledger?purge=true")
    [deleted] = [
        entry for entry in run_json(shared_cluster, "tenant", "list", "--deleted") if entry["name"] == "ledger"
    ]
    assert datetime.fromisoformat(deleted["expires_at"]) - datetime.fromisoformat(deleted["deleted_at"]) == timedelta(
        hours=72
    )
    shared_cluster.run("tenant", "undelete", "ledger")
    assert list_items(url) == [1]


def test_operation_survives_its_controller_and_runs_once(new_cluster):
    cluster = new_cluster
    url = cluster.start("--controllers=2")
    run_sql(url, "CREATE TABLE item (id int)")
    request = ["POST", "/v1/tenants/main/restore", {"at": insert_item(url, 1)}]
    insert_item(url, 2)
    client = ApiClient(cluster, "restore")
    cluster.run("blob", "fault", "--latency-ms=500")
    status, operation = client.send_request(*request, idempotency_key="first")
    assert status == 202
    cluster.kill_node("controller-1")
    cluster.run("blob", "fault", "--clear")

    client.url = cluster.run("api", "url").stdout.strip()
    assert client.fetch_result(*request, idempotency_key="first")["id"] == operation["id"]
    insert_item(url, 3)
    assert client.fetch_result(*request, idempotency_key="first")["id"] == operation["id"]
    assert client.send_request(*request[:2], {"undo": True}, idempotency_key="first")[0] == 400
    assert list_items(url) == [1, 3]
    wait_until(lambda: len(list_stored_timelines(cluster)) == 2, "the removal of the interrupted timeline")


def test_token_can_do_everything_while_controllers_are_killed(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.start("--controllers=3")
    client = ApiClient(cluster, "admin", "shop")
    environment = REMOTE_ENVIRONMENT | {"BATON_TOKEN": client.token}
    urls = cluster.run("api", "url", "--all").stdout.strip().split(",")
    generator = random.Random(0)

    def run_command(*arguments, max_kill_delay=0.1):
        """Kills the controller that BATON_URL lists first, before or during the command."""
        index = generator.randrange(len(urls))
        environment["BATON_URL"] = ",".join(urls[index:] + urls[:index])
        process = psutil.Process(cluster.get_node(f"controller-{index + 1}")["pid"])
        killer = threading.Timer(generator.uniform(0, max_kill_delay), process.kill)
        killer.start()
        if max_kill_delay == 0:
            wait_until(lambda: cluster.get_node(f"controller-{index + 1}")["state"] == "down", "the crash")
        output = run_program(BATON, *arguments, env=environment, cwd=tmp_path).stdout.strip()
        killer.join()
        wait_until(lambda: cluster.get_node(f"controller-{index + 1}")["state"] == "down", "the crash")
        cluster.start_node(f"controller-{index + 1}")
        return output

    run_command("tenant", "create", "shop", "--storage-quota=1GB", "--memory=64MB..1GB")
    url = run_command("tenant", "url", "shop")
    run_sql(url, "CREATE TABLE item (id int)")
    time_text = insert_item(url, 1)
    insert_item(url, 2)
    run_sql(url, "SELECT pg_sleep(1.5)")
    assert "pg_sleep" in run_command("tenant", "queries", "shop")
    run_command("tenant", "branch", "shop", "preview", "--expires=1h")
    changes = [["set", "work_mem=9MB"], ["split"], ["restore", "--at", time_text], ["delete"], ["undelete"]]
    for command, *arguments in [*changes, ["flush"], ["logs"], ["events"], ["show"]]:
        run_command("tenant", command, "shop", *arguments)
    # A client cannot repeat these, so they report an error if their controller is killed during the request.
    for arguments in (["tenant", "swap", "shop"], ["token", "create", "ci", "--allow=read"], ["token", "revoke", "ci"]):
        run_command(*arguments, max_kill_delay=0)

    assert list_items(url) == [1] and list_items(run_command("tenant", "url", "preview")) == [1, 2]
    assert [tenant["name"] for tenant in json.loads(run_command("tenant", "list", "--json"))] == ["preview", "shop"]
    assert json.loads(run_command("usage", "--tenant=shop", "--json"))[0]["wal_bytes"] > 0
    entries = json.loads(run_command("audit", "--tenant=shop", "--json"))
    operations = [(entry["action"], entry["result"]) for entry in entries if " " not in entry["action"]]
    assert operations == [(action, "ok") for action, *_ in [["create"], *changes]]


def test_audit_log_outlives_its_tenant_and_etcd(new_cluster):
    cluster = new_cluster
    cluster.start(node_options={"controller.audit_upload_interval": "1s"})
    client = ApiClient(cluster, "set,url")
    client.fetch_result("PATCH", "/v1/tenants/main", {"cpu_weight": 50, "rotate_passwords": True})
    password = re.search(":([^:]*)@", client.fetch_result("GET", "/v1/tenants/main/url")["url"])[1]
    assert client.get_status("DELETE", "/v1/tenants/main") == 403
    cluster.run("tenant", "url", "main", "--admin")
    assert cluster.run("tenant", "swap", "main", f"--agent={password}", check=False).returncode == 1
    cluster.run("psql", "main", "-c", f"SELECT '{password}'")
    cluster.run("node", "drain", "agent-1", "--cancel")
    cluster.run("tenant", "delete", "main", "--purge")

    entries = run_json(cluster, "audit", "--tenant=main", "--since=1h")
    assert [(entry["actor"], entry["action"], entry["result"]) for entry in entries] == [
        ("(cluster secret)", "create", "ok"),
        (client.name, "set", "ok"),
        (client.name, f"GET {TENANT}/url", "ok"),
        (client.name, f"DELETE {TENANT}", "permission_denied"),
        ("(cluster secret)", "baton tenant url --admin", "ok"),
        ("(cluster secret)", "baton tenant swap --agent", "invalid_argument"),
        ("(cluster secret)", "baton psql", "ok"),
        ("(cluster secret)", "purge", "ok"),
    ]
    assert len({entry["tenant_id"] for entry in entries}) == 1
    assert {"field": "cpu_weight", "old": 100, "new": 50} in entries[1]["changes"]
    assert entries[1]["address"].startswith("127.")
    text = cluster.run("audit", "--json").stdout
    assert password not in text and client.token not in text and "baton node drain agent-1 --cancel" in text
    wait_until(lambda: not list_etcd_keys(cluster, "/baton/audit/"), "the upload of the entries")
    cluster.wipe_nodes(["etcd-1"])
    wait_until(lambda: cluster.run("catalog", "restore", check=False).returncode == 0, "the restoration")
    assert run_json(cluster, "audit", "--tenant=main") == entries
    admin = ApiClient(cluster, "admin")
    cursor = admin.fetch_result("GET", "/v1/audit?tenant=main&limit=2")["next"]
    assert admin.fetch_result("GET", f"/v1/audit?tenant=main&after={cursor}")["entries"] == entries[2:]

    # A page reads at most 2,000 objects. These copies have the keys of earlier times.
    s3_client = make_s3_client(cluster)
    key = s3_client.list_objects_v2(Bucket="baton", Prefix="audit.")["Contents"][0]["Key"]
    content = s3_client.get_object(Bucket="baton", Key=key)["Body"].read()
    keys = [f"audit.{index:016x}-0.{index:016x}-0" for index in range(1, 2020)]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda key: s3_client.put_object(Bucket="baton", Key=key, Body=content), keys))
    page = admin.fetch_result("GET", "/v1/audit?tenant=main")
    assert page["entries"] == [] and page["next"]
    assert run_json(cluster, "audit", "--tenant=main") == entries


@pytest.mark.parametrize("cause", ["expiry", "revocation", "wrong secret"])
def test_invalid_token_is_refused(shared_cluster, cause):
    client = ApiClient(shared_cluster, "read", flags=["--expires=1s"] * (cause == "expiry"))
    if cause == "expiry":
        wait_until(lambda: client.get_status("GET", "/v1/tenants") != 200, "the token's expiry")
    elif cause == "revocation":
        shared_cluster.run("token", "revoke", client.name)
    else:
        client.token += "0"
    assert client.get_status("GET", "/v1/tenants") == 401
    assert (client.name in shared_cluster.run("token", "list").stdout) == (cause != "revocation")


def test_older_copy_of_etcd_revives_no_revoked_token(cluster, tmp_path):
    client = ApiClient(cluster, "read")
    cluster.stop_node("etcd-1")
    copy_disks(cluster, ["etcd-1"], tmp_path)
    cluster.start_node("etcd-1")
    wait_until(lambda: cluster.run("token", "revoke", client.name, check=False).returncode == 0, "the revocation")
    cluster.stop_node("etcd-1")
    restore_disks(cluster, ["etcd-1"], tmp_path)
    cluster.start_node("etcd-1")

    assert client.get_status("GET", "/v1/tenants/main") in (401, 503)
    wait_until(lambda: cluster.run("catalog", "restore", check=False).returncode == 0, "the restoration")
    select_controller(cluster, "controller-1")
    assert client.get_status("GET", "/v1/tenants/main") == 401
