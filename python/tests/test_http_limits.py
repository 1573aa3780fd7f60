"""HTTP transfers are whole, a node keeps its memory budget under them, and no client blocks another."""

import gzip
import io
import json
import math
import os
import random
import re
import resource
import selectors
import signal
import socket
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, closing, suppress
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

import pyarrow.parquet
import pytest
from conftest import TIMEOUT_SECONDS, StartCluster, wait_until

BUDGET_MIB = 512
ECHO_SOURCE = "def main(value): return value"
ENDLESS_JOB = {
    "source": "from meshvm import hop\ndef main(_):\n    while True:\n        hop('a')\n        hop('b')\n",
    "gas": 10**15,
    "max_hops": 10**9,
    "placement": "move",
}
ROW = b'{"partition": "feeds", "key": "%d", "value": 1}\n'
SO_MAX_PACING_RATE = 47
JSON5 = {"Accept": "application/json5"}


class Node:
    def __init__(self, description: dict[str, Any], cleanup: ExitStack) -> None:
        self.address, self.pid, self.cleanup = description["address"], description["pid"], cleanup
        self.peers: list[Node] = []

    def begin_request(self, line: str, body: Any = None, headers: dict[str, str] | None = None) -> HTTPConnection:
        connection = self.cleanup.enter_context(closing(HTTPConnection(self.address, timeout=TIMEOUT_SECONDS)))
        method, path = line.split()
        connection.request(method, path, json.dumps(body) if isinstance(body, dict) else body, headers or {})
        return connection

    def send_request(
        self, line: str, body: Any = None, headers: dict[str, str] | None = None, expected_status: int = 200
    ) -> bytes:
        with closing(self.begin_request(line, body, headers)) as connection:
            response = connection.getresponse()
            content = response.read()
        assert response.status == expected_status, content[:500]
        return content

    def begin_feed(self, rows: bytes) -> HTTPConnection:
        feed = self.begin_request("POST /v1/records", headers={"Transfer-Encoding": "chunked"})
        if rows:
            send_chunk(feed, rows)
        return feed

    def measure_peak_mib(self, function: Callable[[int], object], thread_count: int) -> int:
        """Call `function` on `thread_count` threads, and return the most anonymous memory of the node meanwhile."""
        peak_kib = 0
        with ThreadPoolExecutor(thread_count) as executor:
            futures = [executor.submit(function, index) for index in range(thread_count)]
            while peak_kib == 0 or not all(future.done() for future in futures):
                status = Path(f"/proc/{self.pid}/status").read_text()
                peak_kib = max(peak_kib, *map(int, re.findall(r"RssAnon:\s+(\d+)", status)))
                time.sleep(0.01)
            for future in futures:
                future.result()
        print(f"the node had {peak_kib >> 10} MiB")
        return peak_kib >> 10


def send_chunk(feed: HTTPConnection, content: bytes) -> None:
    feed.send(b"%x\r\n%s\r\n" % (len(content), content))


@pytest.fixture
def node(start_cluster: StartCluster) -> Iterator[Node]:
    _, descriptor_count_max = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_count_max, descriptor_count_max))
    with ExitStack() as cleanup:
        nodes = start_cluster()
        node = Node(nodes[0], cleanup)
        node.peers = [Node(description, cleanup) for description in nodes[1:]]
        yield node
    for description in nodes:
        os.kill(description["pid"], signal.SIGKILL)


@pytest.fixture(scope="module", autouse=True)
def idle_requests(start_cluster: StartCluster) -> Iterator[list[HTTPConnection]]:
    """Yield a feed and a later, incomplete JSON request. They are idle while the other tests run."""
    with ExitStack() as cleanup:
        node = Node(start_cluster()[0], cleanup)
        feed = node.begin_feed(ROW % 1)
        wait_until(lambda: node.send_request("GET /v1/records"))
        yield [feed, node.begin_request("POST /v1/check", b"{", {"Content-Length": "2"})]


def test_export_with_non_finite_floats_imports_unchanged(node: Node) -> None:
    values = [math.nan, "NaN", {"high": math.inf, "text": "NaN", "list": ["Infinity", [], {"": -math.inf}, math.nan]}]
    rows = [json.dumps({"partition": "p", "key": str(key), "value": value}) for key, value in enumerate(values)]
    node.send_request("POST /v1/records", "\n".join(rows))
    expected = node.send_request("GET /v1/records", headers=JSON5)
    for path in ["/v1/records", "/v1/records?partition=p"]:
        export = node.send_request(f"GET {path}")
        assert json.loads(export.splitlines()[0])["value"] == "NaN"
        node.send_request("POST /v1/records", export)
        assert node.send_request("GET /v1/records", headers=JSON5) == expected


def test_http_1_0_gets_only_responses_whose_truncation_it_can_detect(node: Node) -> None:
    node.send_request("POST /v1/call", {"job_id": "a", "source": ECHO_SOURCE, "id": "a", "input": 1})
    host, port = node.address.split(":")
    streams = ["GET /v1/records", "GET /v1/jobs/a/results", "GET /v1/jobs/a/changes", "POST /v1/jobs/a/undo"]
    for line in [*streams, "GET /v1/jobs/a", "GET /v1/jobs/a/result-groups", "GET /metrics", "GET /readyz"]:
        with socket.create_connection((host, int(port)), TIMEOUT_SECONDS) as connection:
            connection.sendall(f"{line} HTTP/1.0\r\nHost: localhost\r\n\r\n".encode())
            response = connection.makefile("rb").read()
        assert response.split()[1] == (b"505" if line in streams else b"200")
        assert b"content-length" in response


def test_bodies_that_curl_has_altered_are_refused(node: Node) -> None:
    multipart = b'--edge\r\nContent-Disposition: form-data; name="file"\r\n\r\nid\r\n7\r\n\r\n--edge--\r\n'
    line, headers = "POST /v1/records?partition_column=id&key_column=id", {"Content-Type": "Multipart/form-data; a=b"}
    assert b"--data-binary" in node.send_request(line, multipart, headers, 400)
    for content_type in ["text/csv", "application/x-www-form-urlencoded"]:
        line, headers = "POST /v1/records?format=csv", {"Content-Type": content_type}
        assert b"--data-binary" in node.send_request(line, b"partition,key,gramsp,a,1p,b,2", headers, 400)
        assert json.loads(node.send_request(line, b"partition,key,grams\n", headers))["record_count"] == 0
    assert node.send_request("GET /v1/records") == b""


def test_slow_feeds_block_no_import(node: Node) -> None:
    feeds = [node.begin_feed(ROW % index) for index in range(256)]
    wait_until(lambda: node.send_request("GET /v1/records").count(b"\n") == len(feeds))
    long_row = json.dumps({"partition": "long", "key": "k", "value": "x" * 1_000_000}).encode()
    for feed in feeds[:8]:
        send_chunk(feed, long_row[:-1])
    feeds.append(node.begin_feed(ROW % 0))
    with selectors.DefaultSelector() as selector:
        for feed in feeds:
            selector.register(feed.sock, selectors.EVENT_READ, feed)
        [(refused, _)] = selector.select(TIMEOUT_SECONDS)
    assert refused.data.getresponse().status == 503
    feeds.remove(refused.data)
    node.send_request("POST /v1/records", ROW % 1000)
    node.send_request("POST /v1/records", long_row)
    send_chunk(feeds[0], b"}")
    send_chunk(feeds[0], b"")
    assert json.loads(feeds[0].getresponse().read())["record_count"] == 2
    assert json.loads(node.send_request("GET /v1/records?partition=long")) == json.loads(long_row)


def encode_rows(partition: str, row_count: int, value_bytes: int) -> bytes:
    rows = ({"partition": partition, "key": f"{index:05}", "value": "x" * value_bytes} for index in range(row_count))
    return "".join(json.dumps(row, separators=(",", ":")) + "\n" for row in rows).encode()


def test_feeds_that_pause_within_large_blocks_block_no_import(node: Node) -> None:
    feeds = [node.begin_feed(b"") for _ in range(80)]
    with ThreadPoolExecutor(1) as executor:
        response = None
        for _ in range(12):
            for feed in feeds:
                send_chunk(feed, encode_rows("feeds", 3, 50_000))
            response = response or executor.submit(node.send_request, "POST /v1/records", encode_rows("p", 400, 50_000))
            if wait([response], timeout=4).done:
                break
        assert response and response.done(), "the import did not finish while the feeds were active"
        assert json.loads(response.result())["record_count"] == 400


def begin_blocked_imports(node: Node, bodies: list[bytes]) -> list[HTTPConnection]:
    """Import `bodies` while the job "lock" locks the first row of `encode_rows("locked", ...)`."""
    source = ENDLESS_JOB["source"].replace(  # type: ignore[attr-defined]
        "def main(_):", "from meshvm import atomic, put\n@atomic\ndef main(_):\n    hop('locked')\n    put('00000', 1)"
    )
    job = {**ENDLESS_JOB, "job_id": "lock", "source": source, "inputs": [{"id": "a", "input": 1}]}
    node.send_request("POST /v1/jobs", job)
    time.sleep(1)
    imports = [node.begin_request("POST /v1/records", gzip.compress(body)) for body in bodies]
    # No response shows that the imports have filled the window.
    time.sleep(4)
    return imports


@pytest.mark.parametrize(("import_count", "row_count", "value_bytes"), [(5, 10, 3_500_000), (40, 300, 10_000)])
def test_imports_that_wait_for_a_lock_block_no_import(
    node: Node, import_count: int, row_count: int, value_bytes: int
) -> None:
    rows = encode_rows("locked", row_count, value_bytes)
    imports = begin_blocked_imports(node, import_count * [rows])
    node.send_request("POST /v1/records", encode_rows("free", 200, 1000))
    node.send_request("POST /v1/records", encode_rows("free", 1, 3_500_000))
    node.send_request("POST /v1/jobs/lock/cancel")
    assert [json.load(request.getresponse())["record_count"] for request in imports] == import_count * [row_count]
    assert node.send_request("GET /v1/records?partition=locked") == rows


def test_parquet_imports_that_wait_for_a_lock_block_no_parquet_import(node: Node) -> None:
    def encode_table(partition: str, row_count: int) -> bytes:
        keys, output = [f"{index:05}" for index in range(row_count)], io.BytesIO()
        values = [{"items": [key] * (int(key) % 3), "text": key * 200} for key in keys]
        table = pyarrow.table({"partition": [partition] * row_count, "key": keys, "value": values})
        pyarrow.parquet.write_table(table, output, row_group_size=7000)
        return output.getvalue()

    begin_blocked_imports(node, [])
    body = encode_table("locked", 25_000)
    imports = [node.begin_request("POST /v1/records", body) for _ in range(4)]
    # No response shows that the imports have filled the window.
    time.sleep(4)
    node.send_request("POST /v1/records", encode_table("free", 2000))
    node.send_request("POST /v1/jobs/lock/cancel")
    for request in imports:
        summary = json.load(request.getresponse())
        assert (summary.get("record_count"), summary.get("replaced_row_count")) == (25_000, 0), summary
    records = map(json.loads, node.send_request("GET /v1/records?partition=locked").splitlines())
    assert [record["value"] for record in records] == pyarrow.parquet.read_table(io.BytesIO(body))["value"].to_pylist()


def test_many_long_rows_that_wait_for_a_lock_block_no_long_row(node: Node) -> None:
    begin_blocked_imports(node, 12 * [encode_rows("locked", 10, 3_500_000)])
    for _ in range(30):
        request = node.begin_request("POST /v1/records", gzip.compress(encode_rows("free", 1, 3_500_000)))
        request.sock.settimeout(5)
        assert request.getresponse().status == 200


@pytest.mark.parametrize(("row_count", "key"), [(3, "00001"), (10_000, "00001"), (10_000, "00300")])
def test_disconnected_import_overwrites_no_later_write(node: Node, row_count: int, key: str) -> None:
    """The connection ends after `row_count` rows, or behind unread ones. Key "00300" is in a later batch."""
    begin_blocked_imports(node, [])
    feed = node.begin_feed(b"")
    feed.sock.settimeout(3)
    with suppress(TimeoutError):
        send_chunk(feed, encode_rows("locked", row_count, 10_000))
        time.sleep(1)
    feed.close()
    row = b'{"partition":"locked","key":"%s","value":"later"}\n' % key.encode()
    node.send_request("POST /v1/records", row)
    node.send_request("POST /v1/jobs/lock/cancel")
    for _ in range(50):
        assert node.send_request(f"GET /v1/records?partition=locked&prefix={key}")[:100] == row
        time.sleep(0.1)


@pytest.mark.parametrize("row_count", [3, 100, 2000])
def test_import_that_ended_before_its_node_read_it_overwrites_no_later_write(node: Node, row_count: int) -> None:
    """The connection waits in the paused node's accept queue, and its end follows `row_count` rows."""
    node.send_request("POST /v1/records", ROW % 0)
    later_row = b'{"partition":"paused","key":"00001","value":"later"}\n'
    os.kill(node.pid, signal.SIGSTOP)
    feed = node.begin_feed(b"")
    feed.sock.settimeout(2)
    # The rows that exceed the receive buffer arrive gradually, as over a network.
    feed.sock.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, 10_000_000)
    with suppress(TimeoutError):
        send_chunk(feed, encode_rows("paused", row_count, 1000))
    feed.close()
    node.peers[0].send_request("POST /v1/records", later_row)
    os.kill(node.pid, signal.SIGCONT)
    for _ in range(30):
        assert node.send_request("GET /v1/records?partition=paused&prefix=00001") == later_row
        time.sleep(0.1)


def test_disconnected_import_of_tiny_chunks_overwrites_no_later_write(node: Node) -> None:
    """The node needs seconds to decode the chunks that precede the end of the connection."""
    node.send_request("POST /v1/records", ROW % 0)
    later_row = b'{"partition":"paused","key":"00001","value":"later"}\n'
    os.kill(node.pid, signal.SIGSTOP)
    feed = node.begin_feed(b"")
    feed.sock.settimeout(2)
    with suppress(TimeoutError):
        feed.send(b"".join(b"1\r\n%c\r\n" % byte for byte in encode_rows("paused", 1000, 1000)))
    feed.close()
    node.peers[0].send_request("POST /v1/records", later_row)
    os.kill(node.pid, signal.SIGCONT)
    for _ in range(60):
        assert node.send_request("GET /v1/records?partition=paused&prefix=00001") == later_row
        time.sleep(0.1)


def test_csv_of_known_length_is_typed_by_its_whole_sample(node: Node) -> None:
    def generate_parts() -> Iterator[bytes]:
        yield parts[0]
        time.sleep(1.5)
        yield parts[1]

    parts = [b"partition,key,grams,price,postcode\np,a,,12,10115\n", b"p,b,5,1.5,01234\n"]
    node.send_request("POST /v1/records?format=csv", generate_parts(), {"Content-Length": str(sum(map(len, parts)))})
    assert node.send_request("GET /v1/record?partition=p&key=a") == b'{"grams":null,"price":12.0,"postcode":"10115"}'


class LostWriteError(Exception):
    pass


def begin_paced_feed(node: Node, query: str, bytes_per_second: int, row_count: int) -> HTTPConnection:
    """Return a feed whose `row_count` rows of 1 KB are mostly still in its socket buffer."""
    feed = node.begin_request(f"POST /v1/records{query}", headers={"Transfer-Encoding": "chunked"})
    feed.sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
    feed.sock.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, bytes_per_second)
    feed.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    # The kernel does not pace the first segments.
    for _ in range(20):
        send_chunk(feed, ROW % 0)
        time.sleep(0.05)
    send_chunk(feed, encode_rows("slow", row_count, 1000))
    return feed


def test_rows_in_transit_without_a_token_can_follow_a_later_write(node: Node) -> None:
    node.send_request("POST /v1/records", ROW % 0)
    begin_paced_feed(node, "", 20_000, 300).close()
    node.send_request("POST /v1/records", b'{"partition":"slow","key":"00200","value":"later"}')
    wait_until(lambda: node.send_request("GET /v1/records?partition=slow&prefix=00201"))
    assert node.send_request("GET /v1/record?partition=slow&key=00200") != b'"later"'


@pytest.mark.parametrize(
    ("is_paused", "bytes_per_second", "row_count", "key"), [(False, 20_000, 300, 200), (True, 100_000, 1000, 1)]
)
def test_rows_in_transit_of_a_lower_epoch_overwrite_no_later_write(
    node: Node, is_paused: bool, bytes_per_second: int, row_count: int, key: int
) -> None:
    node.send_request("POST /v1/records", ROW % 0)
    if is_paused:
        os.kill(node.pid, signal.SIGSTOP)
    begin_paced_feed(node, "?writer=feed&epoch=1", bytes_per_second, row_count).close()
    node.peers[0].send_request("POST /v1/records?writer=feed&epoch=2", b"")
    node.peers[0].send_request("POST /v1/records", b'{"partition":"slow","key":"%05d","value":"later"}' % key)
    os.kill(node.pid, signal.SIGCONT)
    for _ in range(150):
        assert node.send_request(f"GET /v1/record?partition=slow&key={key:05}") == b'"later"'
        time.sleep(0.1)


def test_lower_epoch_gets_a_conflict(node: Node) -> None:
    feed = node.begin_request("POST /v1/records?writer=feed&epoch=1", headers={"Transfer-Encoding": "chunked"})
    send_chunk(feed, ROW % 0)
    wait_until(lambda: node.send_request("GET /v1/records?partition=feeds"))
    node.send_request("POST /v1/records?writer=feed&epoch=2", b"")
    send_chunk(feed, ROW % 1)
    response = feed.getresponse()
    assert (response.status, json.load(response)["error"]["code"]) == (409, "conflict")
    node.send_request("POST /v1/records?writer=feed&epoch=1", ROW % 1, expected_status=409)
    assert b"epoch" in node.send_request("POST /v1/records?writer=feed", ROW % 1, expected_status=400)
    node.send_request("GET /v1/record?partition=feeds&key=1", expected_status=404)


@pytest.mark.parametrize("suffix", [b"\r\n", b"x" * 1_000_000], ids=["line_break", "megabyte"])
def test_disconnect_after_trailing_bytes_overwrites_no_later_write(node: Node, suffix: bytes) -> None:
    begin_blocked_imports(node, [])
    rows = encode_rows("locked", 3, 10)
    request = node.begin_request("POST /v1/records", rows + suffix, {"Content-Length": str(len(rows))})
    time.sleep(1)
    request.close()
    node.send_request("POST /v1/records", b'{"partition":"locked","key":"00001","value":"later"}')
    node.send_request("POST /v1/jobs/lock/cancel")
    for _ in range(300):
        if node.send_request("GET /v1/record?partition=locked&key=00001") != b'"later"':
            raise LostWriteError
        time.sleep(0.1)


@pytest.mark.parametrize(("padding_bytes", "response_count_min"), [(0, 20), (5000, 20), (100_000, 1)])
def test_pipelined_requests_are_served_whole_or_not_at_all(
    node: Node, padding_bytes: int, response_count_min: int
) -> None:
    requests = b""
    for index in range(20):
        body = b" " * padding_bytes + ROW % index
        requests += b"POST /v1/records HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n" % len(body)
        requests += (b"Connection: close\r\n" if index == 19 else b"") + b"\r\n" + body
    host, port = node.address.rsplit(":", 1)
    responses = b""
    with socket.create_connection((host, int(port)), TIMEOUT_SECONDS) as connection:
        with suppress(ConnectionError):
            connection.sendall(requests)
        with suppress(ConnectionResetError):
            while data := connection.recv(1 << 16):
                responses += data
    stored_count = len(node.send_request("GET /v1/records?partition=feeds").splitlines())
    assert responses.count(b"HTTP/1.1 ") == responses.count(b"HTTP/1.1 200") == stored_count >= response_count_min
    assert responses.count(b"connection: close") == 1


def test_charset_that_utf_8_would_misread_is_the_encoding(node: Node) -> None:
    for charset, encoding in [('"ISO-2022-JP"', "iso-2022-jp"), ("utf-16le", "utf-16le"), ("iso-8859-1", "utf-8")]:
        body = "partition,key,city\ncities,a,東京\n".encode(encoding)
        node.send_request("POST /v1/records", body, {"Content-Type": f"text/csv; header=present; charset={charset}"})
        assert json.loads(node.send_request("GET /v1/record?partition=cities&key=a")) == {"city": "東京"}
    for charset in ["utf-7", "iso-2022-kr"]:
        node.send_request("POST /v1/records", b"partition,key\n", {"Content-Type": f"text/csv;charset={charset}"}, 400)


def test_import_that_has_read_ahead_stores_every_row(node: Node) -> None:
    begin_blocked_imports(node, [])
    rows = encode_rows("locked", 15_000, 10_000)
    with ThreadPoolExecutor(1) as executor:
        response = executor.submit(node.send_request, "POST /v1/records", rows)
        time.sleep(3)
        node.send_request("POST /v1/jobs/lock/cancel")
        assert json.loads(response.result())["record_count"] == 15_000
    assert node.send_request("GET /v1/records?partition=locked") == rows


def test_csv_sample_with_short_and_long_lines_imports_unchanged(node: Node) -> None:
    notes = [f"n{index}" * (100_000 if index % 100 == 99 else 500) for index in range(500)]
    rows = "".join(f"p,k{index:03},{note}\n" for index, note in enumerate(notes))
    node.send_request("POST /v1/records?format=csv", f"partition,key,note\n{rows}")
    records = node.send_request("GET /v1/records?partition=p").splitlines()
    assert [json.loads(record)["value"]["note"] for record in records] == notes


def test_waiting_compressed_downloads_block_no_request(node: Node) -> None:
    inputs = [{"id": "a", "input": 1}]
    node.send_request("POST /v1/jobs", {**ENDLESS_JOB, "job_id": "endless", "inputs": inputs})
    formats = ["jsonl.gz", "jsonl.zst", "parquet"] * 175
    downloads = [node.begin_request(f"GET /v1/jobs/endless/results?format={name}").getresponse() for name in formats]
    node.send_request("POST /v1/jobs", {"job_id": "short", "source": ECHO_SOURCE, "inputs": inputs})
    numbers = [{"id": str(index), "input": index} for index in range(40)]
    source = "def main(number): return 1 // (number % 2)"
    node.send_request("POST /v1/jobs", {"job_id": "retried", "source": source, "inputs": numbers})
    assert node.send_request("GET /v1/jobs/retried/results?status=failed").count(b"\n") == 20
    node.send_request("POST /v1/jobs/retried/retry", {"source": ECHO_SOURCE})
    results = map(json.loads, node.send_request("GET /v1/jobs/retried/results").splitlines())
    assert sorted(result["value"] for result in results) == sorted(index % 2 or index for index in range(40))
    assert json.loads(node.send_request("GET /v1/jobs/retried/result-groups"))["groups"][0]["program_count"] == 40
    rows = b"".join(ROW % index for index in range(100_000, 130_000))
    node.send_request("POST /v1/records", rows)
    for name in formats[:3]:
        export = node.send_request(f"GET /v1/records?format={name}")
        assert json.loads(node.send_request("POST /v1/records", export))["record_count"] == 30_000
    assert node.send_request("GET /v1/records?partition=feeds") == rows.replace(b" ", b"")
    node.send_request("POST /v1/jobs/endless/cancel")
    assert json.loads(gzip.decompress(downloads[-3].read()))["status"] == "cancelled"


def test_waiting_calls_with_large_inputs_block_no_call(node: Node) -> None:
    call = {**ENDLESS_JOB, "job_id": "endless", "input": random.Random(1).randbytes(3_500_000).hex()}
    short_call = {"job_id": "short", "source": ECHO_SOURCE, "id": "a", "input": call["input"]}
    node.send_request("POST /v1/jobs", {**ENDLESS_JOB, "job_id": "endless", "inputs": [{"id": "a", "input": 1}]})
    calls = [node.begin_request("POST /v1/call", {**call, "id": str(index)}) for index in range(5)]
    wait_until(lambda: json.loads(node.send_request("GET /v1/jobs/endless"))["launched_count"] == 1 + len(calls))
    assert json.loads(node.send_request("POST /v1/call", short_call))["value"] == call["input"]
    node.send_request("POST /v1/call", {**short_call, "input": [call["input"]]}, expected_status=409)
    node.send_request("POST /v1/jobs/endless/cancel")
    assert [json.load(call.getresponse())["status"] for call in calls] == ["cancelled"] * len(calls)


def test_compressed_imports_stay_within_the_memory_budget(node: Node) -> None:
    rows = "".join(f"p{index % 50},k{index % 1000},{'text ' * 40},{index}\n" for index in range(40_000))
    body = gzip.compress(f"partition,key,note,grams\n{rows}".encode())

    def import_body(_: int) -> None:
        assert json.loads(node.send_request("POST /v1/records?format=csv", body))["record_count"] == 40_000

    assert node.measure_peak_mib(import_body, 24) < BUDGET_MIB


def test_imports_with_large_zstandard_windows_stay_within_the_memory_budget(node: Node) -> None:
    def encode_block(block_type: int, length: int, content: bytes) -> bytes:
        return (length << 3 | block_type << 1).to_bytes(3, "little") + content

    # RFC 8878: a frame with the window of `zstd --long`, which blank lines fill, and then a row.
    blank_line, row = encode_block(1, 65_535, b" ") + encode_block(0, 1, b"\n"), ROW % 1
    for index in range(5):
        node.begin_feed(
            b"\x28\xb5\x2f\xfd\x00\x88" + 2048 * blank_line + encode_block(0, len(row), ROW % index) + blank_line
        )
    wait_until(lambda: node.send_request("GET /v1/records").count(b"\n") == 5)
    assert node.measure_peak_mib(lambda _: None, 1) < BUDGET_MIB


def test_launches_of_many_small_inputs_stay_within_the_memory_budget(node: Node) -> None:
    inputs = b",".join(b'{"id":"%d","input":1}' % index for index in range(1_200_000))
    body = b'{"job_id": "large", "source": "def main(_): return undefined", "inputs": [%s]}' % inputs
    assert node.measure_peak_mib(lambda _: node.send_request("POST /v1/jobs", body, None, 422), 4) < BUDGET_MIB


def test_calls_that_compile_stay_within_the_memory_budget(node: Node) -> None:
    call = {"job_id": "taken", "source": ECHO_SOURCE, "id": "a", "input": 1}
    node.send_request("POST /v1/call", call)

    def call_program(index: int) -> None:
        source = f"TABLE = {{key: str(key) for key in range({index}, 300000)}}\ndef main(key): return TABLE[key]"
        node.send_request("POST /v1/call", {**call, "source": source}, expected_status=409)

    assert node.measure_peak_mib(call_program, 40) < BUDGET_MIB


def test_stalled_downloads_of_large_rows_stay_within_the_memory_budget(node: Node) -> None:
    source = "from meshvm import hop, put\ndef main(n):\n    hop('p')\n    put(n, n * 2000000)\n    return n * 2000000"
    inputs = [{"id": str(index), "input": str(index)} for index in range(10)]
    node.send_request("POST /v1/jobs", {"job_id": "large", "source": source, "inputs": inputs})
    for path in ["/v1/jobs/large/results", "/v1/jobs/large/changes", "/v1/records?partition=p"]:

        def download_rows(_: int, line: str = f"GET {path}") -> None:
            expected = sorted(node.send_request(line).splitlines())
            downloads = [node.begin_request(line) for _ in range(150)]
            responses = [download.getresponse() for download in downloads]
            # The others fill their buffers meanwhile.
            assert sorted(node.send_request(line).splitlines()) == expected and len(expected) == len(inputs)
            assert {response.status for response in responses} == {200}
            for download in downloads:
                download.close()

        assert node.measure_peak_mib(download_rows, 1) < BUDGET_MIB


def test_stalled_responses_with_one_large_value_stay_within_the_memory_budget(node: Node) -> None:
    # Its JSON is larger than the buffers of a socket.
    value = "\n" * 4_000_000
    node.send_request("POST /v1/records", {"partition": "p", "key": "k", "value": value})
    responses = [node.begin_request("GET /v1/record?partition=p&key=k").getresponse() for _ in range(64)]
    assert node.measure_peak_mib(lambda _: None, 1) < BUDGET_MIB // 2
    assert json.load(responses[0]) == value


def test_idle_timeout_ends_a_json_request_but_no_feed(idle_requests: list[HTTPConnection]) -> None:
    feed, json_request = idle_requests
    assert json_request.getresponse().status == 400
    send_chunk(feed, ROW % 2)
    send_chunk(feed, b"")
    assert json.load(feed.getresponse())["record_count"] == 2
