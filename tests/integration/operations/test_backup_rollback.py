"""`baton backup roll-back` against a mock of a versioned bucket."""

import threading
from http.server import BaseHTTPRequestHandler, HTTPServer
from urllib.parse import parse_qsl, urlsplit

from support.cluster import BATON, run_program

# The kind, key and hour of each version, in the order of a listing.
VERSIONS = [
    ("DeleteMarker", "deleted-after", 13),
    ("Version", "deleted-after", 10),
    ("DeleteMarker", "deleted-before", 11),
    ("Version", "deleted-before", 10),
    ("Version", "index", 13),
    ("Version", "index", 11),
    ("Version", "index", 10),
    ("Version", "new", 13),
    ("Version", "unchanged", 10),
]


def format_listing_page(index):
    kind, key, hour = VERSIONS[index]
    return f"""<ListVersionsResult><IsTruncated>{index + 1 < len(VERSIONS)}</IsTruncated>
        <NextKeyMarker>{key}</NextKeyMarker><NextVersionIdMarker>{index + 1}</NextVersionIdMarker>
        <{kind}><Key>baton-backup/{key}</Key><VersionId>{hour}</VersionId>
        <IsLatest>{key != VERSIONS[index - 1][1]}</IsLatest><LastModified>2027-01-09T{hour}:00:00.000Z</LastModified>
        </{kind}></ListVersionsResult>"""


class VersionedBucket(BaseHTTPRequestHandler):
    def send_body(self, text):
        self.send_response(200)
        self.send_header("ETag", "1")
        self.end_headers()
        self.wfile.write(text.encode())

    def do_GET(self):
        query = dict(parse_qsl(urlsplit(self.path).query))
        self.send_body(query.get("versionId") or format_listing_page(int(query.get("version-id-marker", 0))))

    def do_PUT(self):
        self.server.written_objects[self.path] = self.rfile.read(int(self.headers["Content-Length"]))
        self.send_body("")


def test_roll_back_rewrites_only_what_was_deleted_or_replaced_later(tmp_path):
    with HTTPServer(("127.0.0.1", 0), VersionedBucket) as server:
        server.written_objects = {}
        threading.Thread(target=server.serve_forever, daemon=True).start()
        settings = {"endpoint": f"http://127.0.0.1:{server.server_port}", "bucket": "copy"}
        settings |= {"access_key": "a", "secret_key": "b"}
        path = tmp_path / "backup.toml"
        path.write_text("".join(f'object_store.{key} = "{value}"\n' for key, value in settings.items()))
        run_program(BATON, "backup", "roll-back", "--from", path, "--to", "2027-01-09T12:00:00Z")
        server.shutdown()
    assert server.written_objects == {"/copy/baton-backup/deleted-after": b"10", "/copy/baton-backup/index": b"11"}
