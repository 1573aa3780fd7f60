"""Operations on an S3-compatible server on loopback. `scripts/test-s3.sh` installs it, and runs these tests."""

import io
import json
import os
import signal
import socket
import socketserver
import subprocess
import threading
import time
import urllib.error
import urllib.parse
import urllib.request
from contextlib import ExitStack, suppress
from pathlib import Path

import pyarrow.parquet
import pytest
from conftest import find_executable, wait_until
from import_cases import CASES
from test_client import write_program
from test_node_faults import kill_process

from meshvm import Client, MeshvmError

WEED_EXECUTABLE = os.environ.get("MESHVM_WEED_EXECUTABLE", "")
pytestmark = pytest.mark.skipif(not WEED_EXECUTABLE, reason="run scripts/test-s3.sh")

HOST = "127.0.0.1"
ACCESS_KEY, SECRET_KEY = "test-access-key", "test-secret-key"
# S3 lists at most 1,000 objects per response.
FOREIGN_OBJECT_COUNT = 1100
CUT_TIMEOUT_SECONDS = 60
LEASE_SECONDS = 6
RECORDS = [{"partition": f"p{index % 50}", "key": str(index), "value": {"n": index}} for index in range(5000)]
# No proxy may carry a request elsewhere.
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Server:
    """SeaweedFS. The tests reach its objects through its file API, and so not through the code under test."""

    def __init__(self, directory):
        with ExitStack() as stack:
            listeners = [stack.enter_context(socket.create_server((HOST, 0))) for _ in range(8)]
            names = [f"{part}.port{suffix}" for part in ("master", "volume", "filer", "s3") for suffix in ("", ".grpc")]
            self.ports = {name: listener.getsockname()[1] for name, listener in zip(names, listeners, strict=True)}
        identity = {
            "name": "meshvm",
            "credentials": [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}],
            "actions": ["Read", "List", "Write:data"],
        }
        (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        self.directory = directory

    def start(self):
        options = [f"-{name}={port}" for name, port in self.ports.items()]
        options += [
            f"-ip={HOST}",
            "-dir=.",
            "-s3",
            "-s3.config=s3.json",
            "-s3.port.iceberg=0",
            "-master.telemetry=false",
        ]
        options += ["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock", "-master.electionTimeout=1s"]
        options += ["-master.volumeSizeLimitMB=64", "-volume.max=64", "-volume.minFreeSpace=0"]
        with (self.directory / "log").open("a") as log:
            command = [WEED_EXECUTABLE, "server", *options]
            self.process = subprocess.Popen(command, cwd=self.directory, env={}, stdout=log, stderr=log)
        wait_until(self.is_ready)

    def is_ready(self):
        assert self.process.poll() is None, (self.directory / "log").read_text()
        with suppress(OSError):
            socket.create_connection((HOST, self.ports["s3.port"])).close()
            return [self.send_request("PUT", f"{bucket}/probe", b"x") for bucket in ("data", "read-only")]

    def kill(self):
        self.process.kill()
        self.process.wait()
        # The server also listens on these, whatever its options say.
        for name, port in self.ports.items():
            Path(f"/tmp/seaweedfs-{name.partition('.')[0]}-grpc-{port}.sock").unlink(missing_ok=True)

    def send_request(self, method, path, body=None):
        url = f"http://{HOST}:{self.ports['filer.port']}/buckets/{path}"
        with OPENER.open(urllib.request.Request(url, body, {"Accept": "application/json"}, method=method)) as response:
            return response.read()

    def create_directory_marker(self, name):
        """Store an empty object whose name ends with a slash, as Hadoop and the console of S3 do."""
        options = [
            "--fail",
            "--noproxy",
            "*",
            "--aws-sigv4",
            "aws:amz:us-east-1:s3",
            "--user",
            f"{ACCESS_KEY}:{SECRET_KEY}",
        ]
        url = f"http://{HOST}:{self.ports['s3.port']}/data/{urllib.parse.quote(name)}/"
        subprocess.check_output(["curl", "--silent", *options, "--request", "PUT", "--data-binary", "", url])

    def list_names(self, directory):
        try:
            entries = json.loads(self.send_request("GET", f"data/{directory}/?limit=10000"))["Entries"]
        except urllib.error.HTTPError as error:
            assert error.code == 404
            return []
        return [entry["FullPath"].rpartition("/")[2] for entry in entries or []]


class Relay(socketserver.ThreadingTCPServer):
    """Passes connections to the server. While `is_open` is clear, it holds uploads after their first bytes."""

    daemon_threads = True
    request_queue_size = 128

    def __init__(self, server_port):
        super().__init__((HOST, 0), socketserver.BaseRequestHandler)
        self.server_port, self.is_open, self.held_uploads = server_port, threading.Event(), []
        self.continuation_count, self.deleted_paths, self.held_path_part = 0, [], b""
        self.is_open.set()

    def hold_uploads(self, path_part=b""):
        self.held_path_part = path_part
        self.held_uploads.clear()
        self.is_open.clear()

    def finish_request(self, request, client_address):
        with suppress(OSError), socket.create_connection((HOST, self.server_port)) as server:
            threading.Thread(target=self.copy_bytes, args=(server, request), daemon=True).start()
            self.copy_bytes(request, server)

    def copy_bytes(self, source, target):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                self.continuation_count += data.startswith(b"GET ") and b"continuation-token=" in data
                if data.startswith(b"DELETE ") or data.startswith(b"POST ") and b"?delete" in data:
                    self.deleted_paths.append(data.split()[1])
                if data.startswith(b"PUT ") and not self.is_open.is_set() and self.held_path_part in data.split()[1]:
                    length = data.index(b"\r\n\r\n") + 10
                    target.sendall(data[:length])
                    self.held_uploads.append(data.split()[1])
                    self.is_open.wait()
                    # The sender has given up, so the rest of its request is lost.
                    with suppress(BlockingIOError):
                        if source.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT) == b"":
                            break
                    data = data[length:]
                target.sendall(data)
        with suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


class Cluster:
    def __init__(self, directory, variables, node_count):
        self.directory, self.variables, self.node_count = directory, variables, node_count
        self.start_nodes()
        self.client = Client(",".join(node["address"] for node in self.nodes))
        self.client.import_records(RECORDS)
        for bucket in ("data", "read-only", "missing"):
            self.client.add_location(bucket, f"s3://{bucket}")

    def run_command(self, *arguments):
        command = [find_executable(), "cluster", *arguments, f"--data-dir={self.directory}"]
        return subprocess.check_output(command, env=self.variables)

    def start_nodes(self):
        self.run_command("up", f"--nodes={self.node_count}")
        self.nodes = json.loads(self.run_command("status", "--json"))["nodes"]

    def find_node(self, leads_metadata_shard):
        leader = json.loads(self.run_command("status", "--json"))["shards"][0]["leader"]
        return next(node for node in self.nodes if (node["id"] == leader) == leads_metadata_shard)


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    server = Server(tmp_path_factory.mktemp("seaweedfs"))
    try:
        server.start()
        yield server
    finally:
        server.kill()


@pytest.fixture
def relay(server):
    with Relay(server.ports["s3.port"]) as relay:
        threading.Thread(target=relay.serve_forever, daemon=True).start()
        yield relay
        relay.is_open.set()
        relay.shutdown()


@pytest.fixture
def start_cluster(relay, tmp_path):
    """Yield a function that starts nodes whose environment has only the relay's endpoint, and static credentials."""
    variables = {
        "PATH": os.environ["PATH"],
        "AWS_ENDPOINT_URL": f"http://{HOST}:{relay.server_address[1]}",
        "AWS_ALLOW_HTTP": "true",
        "AWS_ACCESS_KEY_ID": ACCESS_KEY,
        "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
    }
    yield lambda node_count=3, **changes: Cluster(tmp_path / "cluster", variables | changes, node_count)
    subprocess.check_output([find_executable(), "cluster", "down", f"--data-dir={tmp_path}/cluster"])


def start_held_export(cluster, relay, name):
    relay.hold_uploads()
    cluster.client.export_records(output=f"s3://data/{name}/", operation_id=name, detach=True)
    wait_until(lambda: relay.held_uploads)


def check_export(cluster, server, name, foreign_names=()):
    assert cluster.client.wait_for_operation(name)["record_count"] == len(RECORDS)
    names = [file["name"] for file in json.loads(server.send_request("GET", f"data/{name}/_manifest.json"))["files"]]
    assert set(server.list_names(name)) == {"_manifest.json", *names, *foreign_names}
    tables = [
        pyarrow.parquet.read_table(io.BytesIO(server.send_request("GET", f"data/{name}/{part}"))) for part in names
    ]
    assert sorted(pyarrow.concat_tables(tables).to_pylist(), key=lambda record: int(record["key"])) == RECORDS


def test_export_is_written_to_and_read_from_a_directory_with_a_marker(start_cluster, server):
    cluster, name = start_cluster(), "lake/table.parquet"
    server.create_directory_marker(name)
    cluster.client.export_records(output=f"s3://data/{name}/", operation_id=name).wait()
    check_export(cluster, server, name)
    cluster.client.import_records([record | {"value": 0} for record in RECORDS])
    assert cluster.client.import_records("s3://data/lake/")["record_count"] == len(RECORDS)
    assert sorted(cluster.client.export_records(), key=lambda record: int(record["key"])) == RECORDS


def test_late_upload_of_an_abandoned_cut_deletes_no_file_of_the_restore_point(start_cluster, server, relay, tmp_path):
    cluster, url = start_cluster(node_count=5), "s3://data/late-upload/"
    # Without a job, the catalog has no file, and the first upload comes from any node.
    cluster.client.run(write_program(tmp_path, "def main(request):\n    return 0\n"), input=0)
    client, uploader = cluster.client, cluster.find_node(leads_metadata_shard=True)
    follower = next(node for node in cluster.nodes[:3] if node != uploader)
    relay.hold_uploads()
    client.create_backup(url, operation_id="late", detach=True)
    # The leader of the metadata shard uploads the catalog before any other task starts.
    wait_until(lambda: relay.held_uploads)
    directory, _, file_name = relay.held_uploads[0].decode().removeprefix("/data/").rpartition("/")
    assert file_name.endswith(".jobs")
    with ExitStack() as resumptions:
        for node in (uploader, follower):
            os.kill(node["pid"], signal.SIGSTOP)
            resumptions.callback(os.kill, node["pid"], signal.SIGCONT)
        relay.is_open.set()
        # The metadata shard has no quorum, so no coordinator renews the cut on the shards that have one.
        time.sleep(CUT_TIMEOUT_SECONDS + 5)
        os.kill(follower["pid"], signal.SIGCONT)
        restore_point = client.wait_for_operation("late")["restore_point"]
    # The catalog has the same content, and so the same file name, in each cut.
    assert file_name.encode() in server.send_request("GET", f"data/late-upload/points/{restore_point}.json")
    wait_until(lambda: relay.deleted_paths and file_name not in server.list_names(directory))
    assert client.restore_backup(url, overwrite=True)["record_count"] == len(RECORDS)


def test_backup_ends_after_a_replaced_coordinator_has_written_its_manifest_late(start_cluster, relay):
    cluster, url = start_cluster(), "s3://data/late-manifest/"
    client, coordinator = cluster.client, cluster.find_node(leads_metadata_shard=True)
    relay.hold_uploads(b"/points/")
    client.create_backup(url, operation_id="late", detach=True)
    wait_until(lambda: relay.held_uploads)
    os.kill(coordinator["pid"], signal.SIGSTOP)
    try:
        # This needs another leader of the metadata shard.
        client.get_operation_status("late")
    finally:
        os.kill(coordinator["pid"], signal.SIGCONT)
    time.sleep(LEASE_SECONDS + 1)
    relay.is_open.set()
    wait_until(lambda: client.get_operation_status("late")["state"] == "succeeded")
    assert client.restore_backup(url, overwrite=True)["record_count"] == len(RECORDS)


def test_listing_has_several_pages(start_cluster, server, relay):
    cluster = start_cluster()
    start_held_export(cluster, relay, "paged")
    # They precede the parts, which the coordinator must find before it writes the manifest.
    foreign_names = [f"a-{index}" for index in range(FOREIGN_OBJECT_COUNT)]
    for name in foreign_names:
        server.send_request("PUT", f"data/paged/{name}", b"x")
    relay.is_open.set()
    check_export(cluster, server, "paged", foreign_names)
    assert relay.continuation_count > 0


def test_server_restarts_during_uploads(start_cluster, server, relay):
    cluster = start_cluster()
    start_held_export(cluster, relay, "restart")
    server.kill()
    relay.is_open.set()
    server.start()
    check_export(cluster, server, "restart")


def test_upload_that_times_out_is_repeated(start_cluster, server, relay):
    cluster = start_cluster(AWS_TIMEOUT="2s")
    start_held_export(cluster, relay, "timeout")
    wait_until(lambda: len(set(relay.held_uploads)) < len(relay.held_uploads))
    relay.is_open.set()
    check_export(cluster, server, "timeout")


def test_server_that_never_answers_fails_the_operation(start_cluster, server):
    cluster = start_cluster(AWS_TIMEOUT="1s", MESHVM_STORAGE_RETRY_SECONDS="1")
    server.process.send_signal(signal.SIGSTOP)
    try:
        with pytest.raises(MeshvmError, match="cannot list s3://data/silent: .* timed out"):
            cluster.client.export_records(output="s3://data/silent")
    finally:
        server.process.send_signal(signal.SIGCONT)


@pytest.mark.parametrize(
    ("variables", "url", "expected"),
    [
        ({}, "s3://read-only/export", "cannot write s3://read-only/export/part-.*AccessDenied"),
        ({}, "s3://missing/export", "cannot list s3://missing/export: .*NoSuchBucket"),
        ({"AWS_SECRET_ACCESS_KEY": "wrong"}, "s3://data/export", "cannot list .*SignatureDoesNotMatch"),
    ],
)
def test_refusal_of_the_server_fails_the_operation(start_cluster, variables, url, expected):
    with pytest.raises(MeshvmError, match=f"(?s){expected}") as error:
        start_cluster(**variables).client.export_records(output=url)
    assert SECRET_KEY not in str(error.value) and "may remain" not in str(error.value)


@pytest.mark.parametrize("leads_metadata_shard", [True, False])
def test_export_outlasts_a_node(start_cluster, server, relay, leads_metadata_shard):
    cluster, name = start_cluster(), f"without-node-{leads_metadata_shard}"
    start_held_export(cluster, relay, name)
    kill_process(cluster.find_node(leads_metadata_shard)["pid"])
    relay.is_open.set()
    check_export(cluster, server, name)


def test_export_outlasts_a_restart_of_all_nodes(start_cluster, server, relay):
    cluster = start_cluster()
    start_held_export(cluster, relay, "power")
    for node in cluster.nodes:
        kill_process(node["pid"])
    relay.is_open.set()
    cluster.start_nodes()
    check_export(cluster, server, "power")


def test_export_has_the_records_of_its_cut(start_cluster, server, relay):
    cluster = start_cluster()
    start_held_export(cluster, relay, "cut")
    cluster.client.import_records(record | {"key": str(2 * int(record["key"])), "value": "later"} for record in RECORDS)
    # After a restart, the nodes pin new files, which have the later records.
    cluster.run_command("down")
    relay.is_open.set()
    cluster.start_nodes()
    check_export(cluster, server, "cut")


def test_cancellation_waits_for_uploads_and_leaves_no_object(start_cluster, server, relay):
    cluster = start_cluster()
    start_held_export(cluster, relay, "cancelled")
    with pytest.raises(MeshvmError, match='the export "cancelled" is using s3://data/cancelled'):
        cluster.client.export_records(output="s3://data/cancelled/inner")
    with pytest.raises(MeshvmError, match='operation "cancelled" uses location "data"'):
        cluster.client.remove_location("data")
    cancellation = threading.Thread(target=cluster.client.cancel_operation, args=["cancelled"])
    cancellation.start()
    wait_until(lambda: cluster.client.get_operation_status("cancelled")["state"] != "running")
    # A coordinator that does not wait for the uploads ends within this time.
    cancellation.join(timeout=2)
    assert cluster.client.get_operation_status("cancelled")["state"] == "aborting"
    relay.is_open.set()
    cancellation.join()
    assert server.list_names("cancelled") == []
    with pytest.raises(MeshvmError, match="was cancelled"):
        cluster.client.wait_for_operation("cancelled")


def test_nodes_launch_the_inputs_of_objects(start_cluster, server, tmp_path):
    client, ids = start_cluster().client, [str(index) for index in range(300)]
    server.send_request("PUT", "data/inputs/a.csv", ("id,n\n" + "".join(f"{id},{id}\n" for id in ids[:150])).encode())
    lines = [json.dumps({"id": id, "input": {"n": int(id)}}) for id in ids[150:]]
    server.send_request("PUT", "data/inputs/b.jsonl", "\n".join(lines).encode())
    (program := tmp_path / "double.py").write_text("def main(row):\n    return 2 * row['n']\n")
    results = client.run(program, "s3://data/inputs/", job_id="inputs")
    assert {result.id: result.value for result in results} == {id: 2 * int(id) for id in ids}
    assert client.run(program, "s3://data/inputs/", job_id="inputs").wait()["new_count"] == 0


def test_directories_have_their_expected_outcomes(start_cluster, server):
    cluster = start_cluster()
    for index, (case_name, case) in enumerate(CASES.items()):
        for name, content in case.files.items():
            if name.endswith("/"):
                server.create_directory_marker(f"cases/{index}/{name.removesuffix('/')}")
            else:
                server.send_request("PUT", f"data/cases/{index}/{name}", content.encode())
        arguments = [f"--{name.replace('_', '-')}={value}" for name, value in case.options.items()]
        arguments += [f"s3://data/cases/{index}/{case.source}", f"--partition-template=case{index}/{{partition}}"]
        command = [find_executable(), "import", f"--address={cluster.nodes[0]['address']}", *arguments]
        process = subprocess.run(command, capture_output=True, text=True)
        assert process.returncode == (2 if case.expected_error else 0), (case_name, process.stderr)
        assert all(text in process.stderr for text in (case.expected_error, *case.expected_warnings)), case_name
        assert dict(cluster.client.scan(f"case{index}/p")) == case.expected_values, case_name
