"""An idempotency key has one answer, or is refused."""

import pytest

from support.api import ApiClient


@pytest.mark.parametrize(
    "name, method, suffix, body",
    [
        ("deletion", "DELETE", "", None),
        ("update", "PATCH", "", {"cpu_weight": 7}),
        ("branching", "POST", "/branches", {"name": "copy"}),
    ],
)
def test_refused_request_stays_refused(shared_cluster, name, method, suffix, body):
    client = ApiClient(shared_cluster, "admin")
    request = [method, f"/v1/tenants/{name}{suffix}?wait=60", body]
    refusal = client.send_request(*request, idempotency_key="first")
    assert refusal[0] == 404
    shared_cluster.create_tenant(name, "--no-start")
    tenants = client.fetch_result("GET", "/v1/tenants")

    assert client.send_request(*request, idempotency_key="first") == refusal
    assert client.fetch_result("GET", "/v1/tenants") == tenants
    client.fetch_result(*request, idempotency_key="second")


def test_refused_creation_does_not_follow_a_deletion(shared_cluster):
    client = ApiClient(shared_cluster, "admin")
    shared_cluster.create_tenant("existing", "--no-start")
    assert client.get_status("PUT", "/v1/tenants/existing", None, "first") == 409
    shared_cluster.run("tenant", "delete", "existing")
    assert client.get_status("PUT", "/v1/tenants/existing", None, "first") == 409


def test_change_without_an_operation_refuses_the_key(shared_cluster):
    client = ApiClient(shared_cluster, "admin")
    term, tokens = shared_cluster.wait_for_primary()["term"], client.fetch_result("GET", "/v1/tokens")
    for request in [
        ("POST", "/v1/tenants/main/swap", None),
        ("PUT", "/v1/tokens/ci", {"allow": ["read"]}),
        ("DELETE", f"/v1/tokens/{client.name}", None),
    ]:
        status, document = client.send_request(*request, idempotency_key="first")
        assert status == 400 and "Idempotency-Key" in document["error"]["message"]
    assert (shared_cluster.wait_for_primary()["term"], client.fetch_result("GET", "/v1/tokens")) == (term, tokens)
