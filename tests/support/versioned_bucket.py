"""A mock of a versioned S3 bucket whose listings have whole seconds, like those of Amazon S3."""

import contextlib
import threading
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit

PAGE_SIZE = 1


@dataclass
class Version:
    key: str
    # Of the minute 2027-01-09T12:00.
    second: int
    # None in a delete marker.
    content: bytes | None


class Handler(BaseHTTPRequestHandler):
    def log_message(self, *arguments):
        pass

    def send_body(self, body, status=200):
        self.send_response(status)
        self.send_header("ETag", "1")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def parse_path(self):
        url = urlsplit(self.path)
        bucket_name, _, key = unquote(url.path).removeprefix("/").partition("/")
        assert bucket_name == "copy", self.path
        return key, dict(parse_qsl(url.query, keep_blank_values=True))

    def do_GET(self):
        key, query = self.parse_path()
        if "versions" in query:
            self.send_body(self.server.format_versions(int(query.get("version-id-marker", 0))).encode())
        elif not key:
            self.send_body(self.server.format_objects(query.get("prefix", ""), query.get("start-after", "")).encode())
        elif "versionId" in query:
            self.send_body(self.server.versions[int(query["versionId"])].content)
        elif (content := self.server.get_objects().get(key)) is not None:
            self.send_body(content)
        else:
            self.send_body(b"<Error><Code>NoSuchKey</Code></Error>", 404)

    def do_PUT(self):
        key, _ = self.parse_path()
        self.server.versions.append(Version(key, 59, self.rfile.read(int(self.headers["Content-Length"]))))
        self.send_body(b"")


class VersionedBucket(ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Handler)
        # The oldest comes first, and the index is a version's id.
        self.versions = []

    def get_objects(self):
        contents = {version.key: version.content for version in self.versions}
        return {key: content for key, content in sorted(contents.items()) if content is not None}

    def set_objects(self, second, objects):
        """Adds the versions and delete markers that make `objects` the current ones."""
        current = self.get_objects()
        for key in sorted(current.keys() | objects.keys()):
            if current.get(key) != objects.get(key):
                self.versions.append(Version(key, second, objects.get(key)))

    def format_objects(self, prefix, start_after):
        entries = "".join(
            f"<Contents><Key>{key}</Key><Size>{len(content)}</Size></Contents>"
            for key, content in self.get_objects().items()
            if key.startswith(prefix) and key > start_after
        )
        return f"<ListBucketResult><IsTruncated>false</IsTruncated>{entries}</ListBucketResult>"

    def format_versions(self, offset):
        latest_ids = {version.key: index for index, version in enumerate(self.versions)}
        ids = sorted(range(len(self.versions)), key=lambda index: (self.versions[index].key, -index))
        entries = ""
        for index in ids[offset : offset + PAGE_SIZE]:
            version = self.versions[index]
            kind = "DeleteMarker" if version.content is None else "Version"
            entries += f"""<{kind}><Key>{version.key}</Key><VersionId>{index}</VersionId>
                <IsLatest>{latest_ids[version.key] == index}</IsLatest>
                <LastModified>2027-01-09T12:00:{version.second:02}.000Z</LastModified></{kind}>"""
        return f"""<ListVersionsResult><IsTruncated>{offset + PAGE_SIZE < len(ids)}</IsTruncated>
            <NextKeyMarker>next</NextKeyMarker><NextVersionIdMarker>{offset + PAGE_SIZE}</NextVersionIdMarker>
            {entries}</ListVersionsResult>"""


@contextlib.contextmanager
def serve_versioned_bucket(settings_path):
    with VersionedBucket() as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        settings = {"endpoint": f"http://127.0.0.1:{server.server_port}", "bucket": "copy"}
        settings |= {"access_key": "a", "secret_key": "b"}
        settings_path.write_text("".join(f'object_store.{key} = "{value}"\n' for key, value in settings.items()))
        server.settings_path = settings_path
        try:
            yield server
        finally:
            server.shutdown()
