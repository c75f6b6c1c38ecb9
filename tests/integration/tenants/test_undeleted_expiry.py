"""An undeletion keeps an expiry that has not passed."""

import json

from support.waiting import wait_until


def get_expiry(cluster, name):
    return json.loads(cluster.run("tenant", "show", name, "--json").stdout)["expires_at"]


def test_undeletion_keeps_a_future_expiry_and_a_branch_has_none(shared_cluster):
    shared_cluster.create_tenant("preview", "--expires=30d", "--no-start")
    expected_expiry = get_expiry(shared_cluster, "preview")
    shared_cluster.run("tenant", "delete", "preview")
    shared_cluster.run("tenant", "undelete", "preview")
    shared_cluster.run("tenant", "branch", "preview", "copy", "--no-start")

    assert get_expiry(shared_cluster, "preview") == expected_expiry is not None
    assert get_expiry(shared_cluster, "copy") is None


def test_undeletion_drops_a_past_expiry(shared_cluster):
    shared_cluster.create_tenant("expired", "--no-start")
    shared_cluster.run("tenant", "set", "expired", "--expires=1s", check=False)
    wait_until(lambda: shared_cluster.run("tenant", "show", "expired", check=False).returncode, "the expiry")
    wait_until(
        lambda: not shared_cluster.run("tenant", "undelete", "expired", check=False).returncode, "the undeletion"
    )

    assert get_expiry(shared_cluster, "expired") is None
