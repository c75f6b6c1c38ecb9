"""A client of the HTTP API that has only a URL, a token and the certificate authority."""

import contextlib
import http.client
import json
import ssl
import uuid
from urllib.parse import urlsplit


class ApiClient:
    def __init__(self, cluster, actions=None, project=None, flags=()):
        """Creates a token with the comma-separated `actions`, or uses none."""
        self.url = cluster.run("api", "url").stdout.strip()
        self.context = ssl.create_default_context(cadata=cluster.run("monitoring", "authority").stdout)
        self.name = f"token_{uuid.uuid4().hex[:8]}"
        flags = [*flags, f"--allow={actions}", *(["--project", project] if project else [])]
        self.token = actions and cluster.run("token", "create", self.name, *flags).stdout.strip()

    def send_request(self, method, path, body=None, idempotency_key=None):
        """Returns the status, and the JSON document or else the bytes of the response."""
        headers = {"Authorization": self.token and f"Bearer {self.token}", "Idempotency-Key": idempotency_key}
        connection = http.client.HTTPSConnection(urlsplit(self.url).netloc, context=self.context, timeout=120)
        with contextlib.closing(connection):
            content = json.dumps(body) if isinstance(body, dict) else body
            connection.request(method, path, content, {name: value for name, value in headers.items() if value})
            response = connection.getresponse()
            is_json = response.getheader("content-type") == "application/json"
            return response.status, json.load(response) if is_json else response.read()

    def get_status(self, *arguments):
        return self.send_request(*arguments)[0]

    def fetch_result(self, *arguments, **options):
        """Returns the document of a successful request, or that of its operation once it has succeeded."""
        status, document = self.send_request(*arguments, **options)
        assert status in (200, 202), document
        while "kind" in document and document["state"] == "running":
            document = self.send_request("GET", f"/v1/operations/{document['id']}?wait=30")[1]
        assert not document.get("error"), document
        return document
