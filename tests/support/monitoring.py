"""Reads the nodes' HTTP listeners and the tenants' events."""

import contextlib
import functools
import http.client
import json
import re
import ssl

from support.waiting import wait_until


def get_http_addresses(cluster):
    """Returns each node's host:port by id."""
    groups = json.loads(cluster.run("monitoring", "targets").stdout)
    return {group["labels"]["instance"]: group["targets"][0] for group in groups}


def make_monitoring_context(cluster):
    """Returns a TLS context that trusts only the cluster's HTTP listeners."""
    return ssl.create_default_context(cadata=cluster.run("monitoring", "authority").stdout)


def send_request(address, path, method="GET", headers=None, context=None):
    """Returns the response's status and text. With a TLS context it uses HTTPS."""
    connection_type = (
        functools.partial(http.client.HTTPSConnection, context=context) if context else http.client.HTTPConnection
    )
    with contextlib.closing(connection_type(address, timeout=20)) as connection:
        connection.request(method, path, headers=headers or {})
        response = connection.getresponse()
        return response.status, response.read().decode()


def send_authorized_request(cluster, address, path):
    headers = {"Authorization": f"Bearer {cluster.run('monitoring', 'token').stdout.strip()}"}
    return send_request(address, path, headers=headers, context=make_monitoring_context(cluster))


def scrape_metrics(address):
    """Returns each series's value by its name with labels."""
    status, text = send_request(address, "/metrics")
    assert status == 200, text
    return {series: float(value) for series, value in re.findall(r"^([^#].*) (\S+)$", text, re.MULTILINE)}


def list_metric_values(addresses, name, *label_texts):
    """Returns the values, from all addresses, of the series of a metric that contain every one of label_texts."""
    return [
        value
        for address in addresses
        for series, value in scrape_metrics(address).items()
        if series.split("{")[0] == name and all(text in series for text in label_texts)
    ]


def list_events(cluster, name="main"):
    return json.loads(cluster.run("tenant", "events", name, "--json").stdout)


def wait_for_event(cluster, kind, pattern, name="main"):
    """Returns the first event of a kind whose description matches the regular expression pattern."""

    def find_event():
        events = [event for event in list_events(cluster, name) if event["kind"] == kind]
        return next((event for event in events if re.search(pattern, event["description"])), None)

    return wait_until(find_event, f"a {kind} event that matches {pattern}", interval=0.2)


def read_flush_lsn(cluster, keeper_id, name):
    """Returns the end of a tenant's log on a keeper that listens beyond loopback."""
    text = send_authorized_request(cluster, get_http_addresses(cluster)[keeper_id], "/metrics")[1]
    return float(re.search(rf'^baton_keeper_log_flush_lsn_bytes{{.*"{name}".*}} (\S+)$', text, re.MULTILINE)[1])
