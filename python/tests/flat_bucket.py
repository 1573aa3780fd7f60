"""A server on loopback with the flat keys of Amazon S3, where `a`, `a/` and `a/b` are independent objects."""

import hashlib
import os
import re
import threading
import urllib.parse
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from xml.etree import ElementTree
from xml.sax.saxutils import escape

HOST = "127.0.0.1"
# Small, so that most listings have several pages.
PAGE_LENGTH = 4


class FlatBucket(ThreadingHTTPServer):
    """`intercept_request(handler)` returns a status and a body with which to replace the response, or `None`."""

    request_queue_size = 128

    def __init__(self):
        super().__init__((HOST, 0), BucketHandler)
        self.objects, self.intercept_request = {}, lambda handler: None

    def __enter__(self):
        threading.Thread(target=self.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def handle_error(self, request, client_address):
        """A node may close its connection at any time."""

    def get_node_variables(self):
        return {
            "PATH": os.environ["PATH"],
            "AWS_ENDPOINT_URL": f"http://{HOST}:{self.server_address[1]}",
            "AWS_ALLOW_HTTP": "true",
            "AWS_ACCESS_KEY_ID": "test-access-key",
            "AWS_SECRET_ACCESS_KEY": "test-secret-key",
        }

    def read_directory(self, prefix):
        return {key.removeprefix(prefix): value for key, value in self.objects.copy().items() if key.startswith(prefix)}

    @contextmanager
    def intercept_requests(self, intercept_request):
        self.intercept_request = intercept_request
        try:
            yield
        finally:
            self.intercept_request = lambda handler: None


def compute_etag(content):
    return f'"{hashlib.sha256(content).hexdigest()[:32]}"'


class BucketHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_):
        pass

    def format_page(self):
        prefix, token = self.query.get("prefix", ""), self.query.get("continuation-token", "")
        objects = self.server.objects.copy()
        keys = sorted(key for key in objects if key.startswith(prefix) and key > token)
        elements = [f"<IsTruncated>{str(len(keys) > PAGE_LENGTH).lower()}</IsTruncated>"]
        elements += (
            f"<Contents><Key>{escape(key)}</Key><Size>{len(objects[key])}</Size><ETag>{compute_etag(objects[key])}</ETag>"
            "<LastModified>2020-01-01T00:00:00Z</LastModified></Contents>"
            for key in keys[:PAGE_LENGTH]
        )
        if len(keys) > PAGE_LENGTH:
            elements.append(f"<NextContinuationToken>{escape(keys[PAGE_LENGTH - 1])}</NextContinuationToken>")
        return f"<ListBucketResult>{''.join(elements)}</ListBucketResult>".encode()

    def create_response(self, body, headers):
        objects = self.server.objects
        if "list-type" in self.query:
            return 200, self.format_page()
        if "delete" in self.query:
            keys = [element.text for element in ElementTree.fromstring(body).iterfind(".//{*}Key")]
            for key in keys:
                objects.pop(key, None)
            elements = "".join(f"<Deleted><Key>{escape(key)}</Key></Deleted>" for key in keys)
            return 200, f"<DeleteResult>{elements}</DeleteResult>".encode()
        if self.command == "PUT":
            objects[self.key] = body
        content = objects.get(self.key)
        if content is None:
            return 404, b"<Error><Code>NoSuchKey</Code></Error>"
        headers |= {"ETag": compute_etag(content), "Last-Modified": "Wed, 01 Jan 2020 00:00:00 GMT"}
        if match := re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", "")):
            start, end = int(match[1]), min(int(match[2]) + 1, len(content))
            headers["Content-Range"] = f"bytes {start}-{end - 1}/{len(content)}"
            return 206, content[start:end]
        return 200, b"" if self.command == "PUT" else content

    def handle_request(self):
        url, headers = urllib.parse.urlsplit(self.path), {}
        self.key = urllib.parse.unquote(url.path).removeprefix("/").partition("/")[2]
        self.query = dict(urllib.parse.parse_qsl(url.query, keep_blank_values=True))
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status, content = self.server.intercept_request(self) or self.create_response(body, headers)
        self.send_response(status)
        for name, value in (headers | {"Content-Length": len(content)}).items():
            self.send_header(name, str(value))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(content)

    do_GET = do_HEAD = do_PUT = do_POST = handle_request
