"""An in-memory S3 server on loopback that checks no signature. Arguments: PORT and a file that names deviations."""
import collections
import hashlib
import http.server
import json
import pathlib
import random
import re
import sys
import threading
import time
import urllib.parse

objects, lock, request_counts = {}, threading.Lock(), collections.Counter()


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *arguments):
        pass

    def handle_request(self):
        modes = pathlib.Path(sys.argv[2]).read_text().split()
        if "expiring_tokens" in modes and float(self.headers.get("x-amz-security-token", "inf")) < time.time():
            # The reply precedes the request's body, which stays unread.
            request_counts["expired"] += 1
            self.close_connection = True
            return self.send_reply(*make_error(400, "ExpiredToken"))
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        if len(body) != int(self.headers.get("content-length", 0)):
            return
        url = urllib.parse.urlsplit(self.path)
        if url.path == "/counts":
            return self.send_reply(200, json.dumps(request_counts).encode())
        key, query = urllib.parse.unquote(url.path)[len("/baton/") :], dict(urllib.parse.parse_qsl(url.query, True))
        fault = random.choice(
            [(200, "InternalError"), (503, "SlowDown"), (500, "InternalError"), (409, "ConditionalRequestConflict")]
        )
        has_fault = "flaky" in modes and random.random() < 0.2 and (self.command != "GET" or fault[0] >= 500)
        with lock:
            request_counts[f"{self.command} {re.sub(r'[0-9a-f]{8,}|[0-9]+', 'N', key)}"] += 1
            reply = None if has_fault and random.random() < 0.5 else self.apply_request(modes, key, query, body)
        self.send_reply(*(make_error(*fault) if has_fault else reply))

    do_GET = do_PUT = do_POST = handle_request

    def apply_request(self, modes, key, query, body):
        if self.command == "POST":
            keys = re.findall("<Key>(.*?)</Key>", body.decode())
            failed_keys = [name for name in keys if "flaky" in modes and random.random() < 0.3]
            for name in set(keys) - set(failed_keys):
                objects.pop(name, None)
            errors = "".join(f"<Error><Key>{name}</Key><Code>InternalError</Code></Error>" for name in failed_keys)
            return 200, f"<DeleteResult>{errors}</DeleteResult>".encode()
        if not key:
            start = query["continuation-token"][2:] if "continuation-token" in query else query.get("start-after", "")
            keys = sorted(name for name in objects if name.startswith(query.get("prefix", "")) and name > start)
            page = keys[
                : min(int(query.get("max-keys", 1000)), random.choice([0, 3, 50]) if "flaky" in modes else 1000)
            ]
            token = f"<NextContinuationToken>+={(page or [start])[-1]}</NextContinuationToken>" if page != keys else ""
            entries = "".join(
                f"<Contents><Key>{name}</Key><Size>{len(objects[name][0])}</Size></Contents>" for name in page
            )
            return (
                200,
                f"<ListBucketResult><IsTruncated>{str(page != keys).lower()}</IsTruncated>"
                f"{token}{entries}</ListBucketResult>".encode(),
            )
        content, etag = objects.get(key, (None, None))
        if self.command == "PUT":
            if "object_lock" in modes and not any(
                name.lower().startswith(("content-md5", "x-amz-checksum-")) for name in self.headers
            ):
                return make_error(
                    400, "InvalidRequest", "a PUT with Object Lock needs Content-MD5 or a checksum header"
                )
            if "if-match" in self.headers and etag is None:
                return make_error(404, "NoSuchKey")
            expected_form = etag if "unquoted_etags" in modes else f'"{etag}"'
            if self.headers.get("if-match", expected_form) != expected_form or (
                "if-none-match" in self.headers and etag
            ):
                return make_error(412, "PreconditionFailed")
            # As with SSE-KMS, the ETag is not the content's MD5.
            objects[key] = body, hashlib.md5(random.randbytes(16)).hexdigest()
            return 200, b"", {"ETag": f'"{objects[key][1]}"'}
        if etag is None:
            return make_error(404, "NoSuchKey")
        if "range" not in self.headers:
            return 200, content, {"ETag": f'"{etag}"'}
        first, last = map(int, self.headers["range"][6:].split("-"))
        return (
            206,
            content[first : last + 1],
            {"ETag": f'"{etag}"', "Content-Range": f"bytes {first}-{last}/{len(content)}"},
        )

    def send_reply(self, status, body, headers={}):
        self.send_response(status)
        for name, value in {**headers, "Content-Length": len(body)}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)


def make_error(status, code, message=""):
    return status, f"<Error><Code>{code}</Code><Message>{message}</Message></Error>".encode()


http.server.ThreadingHTTPServer.request_queue_size = 256
server = http.server.ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), Handler)
server.handle_error = lambda *arguments: None
server.serve_forever()
