"""Named tokens through the Python client and HTTPS."""

import re
import socket
import subprocess
from collections.abc import Iterator
from concurrent import futures
from contextlib import ExitStack, closing
from http.client import IncompleteRead
from pathlib import Path

import pytest
from conftest import StartCluster, find_executable, mark_open_bug, wait_until
from test_http_schema import Api

from meshvm import Client, MeshvmError, Partitions

SOURCE = "from meshvm import hop\ndef main(request):\n    while request == 'endless':\n        hop('p')\n"
RECORD_LINE = '{"partition": "p", "key": "k", "value": 1}\n'


@pytest.fixture(scope="module")
def credentials(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("credentials")
    subprocess.check_output([find_executable(), "credentials", "create", directory])
    return directory


@pytest.fixture(scope="module")
def address(start_cluster: StartCluster, credentials: Path) -> str:
    return str(start_cluster(f"--credentials={credentials}")[0]["address"])


@pytest.fixture
def admin(address: str, credentials: Path) -> Client:
    return Client(address, credentials=credentials)


@pytest.fixture
def empty_founder_address(credentials: Path, tmp_path: Path) -> Iterator[str]:
    """Yield the address of a new node whose peers never answer."""
    with ExitStack() as probes:
        ports = [probes.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1] for _ in range(2)]
        with socket.create_server(("127.0.0.1", 0)) as probe:
            own_address = f"127.0.0.1:{probe.getsockname()[1]}"
        peers = ",".join([own_address, *(f"127.0.0.1:{port}" for port in ports)])
        arguments = [f"--data-dir={tmp_path}", f"--advertise={own_address}", f"--peers={peers}"]
        node = subprocess.Popen([find_executable(), "node", "start", f"--credentials={credentials}", *arguments])
        probes.callback(node.wait)
        probes.callback(node.kill)
        wait_until(lambda: get_http_status(own_address, credentials, {}) == 401)
        yield own_address


def get_http_status(address: str, credentials: Path, headers: dict[str, str]) -> int | None:
    with closing(Api(address, credentials).open_connection()) as connection:
        try:
            connection.request("GET", "/v1/jobs", headers=headers)
        except ConnectionRefusedError:
            return None
        return connection.getresponse().status


def test_empty_founder_does_not_call_a_valid_token_revoked(credentials: Path, empty_founder_address: str) -> None:
    headers = {"Authorization": "Bearer a-token-that-its-peers-may-know"}
    assert get_http_status(empty_founder_address, credentials, headers) == 503


@mark_open_bug("the handshake refuses the token")
def test_empty_founder_does_not_refuse_a_valid_token_in_a_handshake(
    credentials: Path, empty_founder_address: str
) -> None:
    token = "a-token-that-its-peers-may-know"
    with pytest.raises(MeshvmError) as error:
        Client(empty_founder_address, credentials=credentials, token=token).list_jobs()
    assert "not this cluster's token" not in str(error.value), "the handshake refuses the token"


def test_upgrade_needs_the_admin_role(admin: Client, address: str, credentials: Path) -> None:
    writer = Client(address, credentials=credentials, token=admin.create_token("no-upgrades", role="writer"))
    with pytest.raises(MeshvmError, match="needs the role admin"):
        writer.upgrade_cluster()
    report = admin.upgrade_cluster()
    assert report["previous_version"] == report["cluster_version"] >= 4


def test_python_client_has_its_role_until_revocation(admin: Client, address: str, credentials: Path) -> None:
    reader = Client(address, credentials=credentials, token=admin.create_token("notebook", role="reader"))
    assert ("notebook", "reader") in [(token["name"], token["role"]) for token in admin.list_tokens()]
    with pytest.raises(MeshvmError, match="needs the role writer"):
        reader.import_records([{"partition": "refused", "key": "k", "value": 1}])
    assert reader.get("refused", "k") is None
    assert admin.revoke_token("notebook") == []
    with pytest.raises(MeshvmError, match="revoked"):
        reader.get("refused", "k")
    assert "notebook" not in [token["name"] for token in admin.list_tokens()]


def test_each_http_operation_needs_its_role(admin: Client, address: str, credentials: Path) -> None:
    root = Api(address, credentials, admin.create_token("root", role="admin"))
    reader, writer = (
        Api(address, credentials, root.send_request("POST /v1/tokens", {"name": role, "role": role})["token"])
        for role in ("reader", "writer")
    )
    anonymous = Api(address, credentials)
    launch = {"job_id": "launch", "source": SOURCE, "inputs": [{"id": "a", "input": 1}]}
    for refused_api, api, request_line, body in [
        (anonymous, reader, "GET /metrics", None),
        (anonymous, reader, "POST /v1/check", {"source": SOURCE}),
        (reader, writer, "POST /v1/records", RECORD_LINE),
        (reader, writer, "POST /v1/jobs", launch),
        (anonymous, reader, "GET /v1/jobs/launch/results", None),
        (reader, writer, "POST /v1/jobs/launch/retry", {}),
        (anonymous, reader, "POST /v1/jobs/launch/undo?dry_run=true", None),
        (reader, writer, "POST /v1/jobs/launch/undo?dry_run=false", None),
        (reader, writer, "POST /v1/call", {"job_id": "call", "source": SOURCE, "id": "a", "input": 1}),
        (reader, writer, "PUT /v1/jobs/call/priority", {"priority": "high"}),
        (reader, writer, "POST /v1/jobs/call/pause", None),
        (reader, writer, "POST /v1/jobs/call/resume", None),
        (reader, writer, "POST /v1/jobs/call/cancel", None),
        (writer, root, "PUT /v1/retention", {"retention_seconds": None}),
        (writer, root, "DELETE /v1/jobs?older_than=30d", None),
        (writer, root, "POST /v1/feeds", {"name": "roles"}),
        (anonymous, reader, "GET /v1/feeds/roles/changes", None),
        (anonymous, reader, "POST /v1/feeds/roles/changes", {}),
        (writer, root, "POST /v1/feeds", {"name": "changes"}),
        (writer, root, "DELETE /v1/feeds/changes", None),
        (writer, root, "GET /v1/tokens", None),
        (writer, root, "POST /v1/tokens", {"name": "other", "role": "admin"}),
        (writer, root, "DELETE /v1/tokens/root", None),
    ]:
        refused_api.send_request(request_line, expected_status=401 if refused_api is anonymous else 403)
        api.send_request(request_line, body)
    assert {job["id"] for job in admin.list_jobs(submitter="writer")} == {"launch", "call"}
    root.send_request("GET /v1/jobs", expected_status=401)
    assert anonymous.send_request("GET /healthz") == "ok\n"
    with closing(anonymous.open_connection()) as connection:
        connection.request("GET", "/readyz")
        assert connection.getresponse().read() in (b"ok\n", b"not ready\n")


def test_revocation_ends_an_upload_and_a_download(admin: Client, address: str, credentials: Path) -> None:
    api = Api(address, credentials, admin.create_token("feed", role="writer"))
    api.launch_job("endless", SOURCE, ["short", "endless"], gas=10**15, max_hops=4 * 10**9)
    headers = {"Authorization": f"Bearer {api.token}"}
    with closing(api.open_connection()) as upload, closing(api.open_connection()) as download:
        download.request("GET", "/v1/jobs/endless/results", headers=headers)
        results = download.getresponse()
        upload.request("POST", "/v1/records", RECORD_LINE.replace('"k"', '"fed"'), headers | {"Content-Length": "9999"})
        wait_until(lambda: admin.get("p", "fed"))
        admin.revoke_token("feed")
        assert upload.getresponse().status == 401
        admin.get_job("endless").cancel()
        with pytest.raises(IncompleteRead) as error:
            results.read()
        assert b"cancelled" not in error.value.partial


def test_removed_node_refuses_named_tokens(start_cluster: StartCluster, credentials: Path) -> None:
    member, *_, removed = (node["address"] for node in start_cluster(f"--credentials={credentials}", node_count=4))
    named = Api(removed, credentials, Client(member, credentials=credentials).create_token("nightly", role="writer"))
    named.send_request("POST /v1/records", RECORD_LINE)
    options = [f"--address={member}", f"--credentials={credentials}"]
    subprocess.check_output([find_executable(), "node", "remove", "4", *options])
    operator = Api(removed, credentials, (credentials / "token").read_text().strip())
    wait_until(lambda: re.search(r"(?m)is_removed\S* 1$", operator.send_request("GET /metrics")) is not None)
    named.send_request("POST /v1/records", RECORD_LINE, expected_status=503)


def test_node_that_misses_its_removal_and_a_revocation_writes_nothing(
    start_cluster: StartCluster, credentials: Path, tmp_path: Path
) -> None:
    blocked_peers = tmp_path / "blocked-peers"
    nodes = start_cluster(
        f"--credentials={credentials}", node_count=4, node_settings=[f"--blocked-peers-file={blocked_peers}"]
    )
    admin = Client(nodes[0]["address"], credentials=credentials)
    former = Api(nodes[3]["address"], credentials, admin.create_token("former", role="admin"))
    blocked_peers.write_text("4")
    wait_until(lambda: re.search(r"(?m)unreachable_peers\S* 3$", former.send_request("GET /metrics")) is not None)
    options = [f"--address={nodes[0]['address']}", f"--credentials={credentials}"]
    subprocess.check_output([find_executable(), "node", "remove", "4", *options])
    admin.revoke_token("former")
    with futures.ThreadPoolExecutor() as executor:
        requests = [("POST /v1/records", RECORD_LINE), ("DELETE /v1/jobs/any", None)]
        responses = [executor.submit(former.send_request, *request, expected_status=401) for request in requests]
        # The requests wait until node 4 has the map.
        futures.wait(responses, timeout=3)
        blocked_peers.unlink()
        for response in responses:
            response.result()
    assert admin.get("p", "k") is None


def test_feeds_need_their_roles(admin: Client, address: str, credentials: Path) -> None:
    tokens = [admin.create_token(f"feed-{role}", role=role) for role in ("reader", "writer")]
    reader, writer = (Client(address, credentials=credentials, token=token) for token in tokens)
    admin.create_feed("python", partitions="feed/")
    for refused_call in (writer.create_feed, writer.delete_feed):
        with pytest.raises(MeshvmError, match="needs the role admin"):
            refused_call("python")
    writer.import_records([{"partition": "feed/", "key": "k", "value": 1}])
    assert next(reader.read_feed("python"))["value"] == 1
    assert "python" in [feed["name"] for feed in reader.list_feeds()]


def test_locations_and_exports_need_their_roles(admin: Client, address: str, credentials: Path, tmp_path: Path) -> None:
    url = tmp_path.as_uri()
    tokens = [admin.create_token("bulk-reader", role="reader"), admin.create_token("bulk-writer", role="writer")]
    reader, writer = (Client(address, credentials=credentials, token=token) for token in tokens)
    reader_api, writer_api = (Api(address, credentials, token) for token in tokens)
    admin.add_location("shared", url)
    assert writer.export_records(output=f"{url}/python", operation_id="roles").wait()["state"] == "succeeded"
    writer_api.send_request("POST /v1/exports", {"url": f"{url}/http"})
    assert reader.list_operations() == reader_api.send_request("GET /v1/operations")["operations"]
    for refused_call, role in [
        (lambda: writer.add_location("other", url), "admin"),
        (lambda: writer.remove_location("shared"), "admin"),
        (lambda: reader.export_records(output=f"{url}/refused"), "writer"),
        (lambda: reader.import_records(f"{url}/python"), "writer"),
        (lambda: reader.cancel_operation("roles"), "writer"),
    ]:
        with pytest.raises(MeshvmError, match=f"needs the role {role}"):
            refused_call()
    writer_api.send_request("POST /v1/locations", {"name": "other", "url": url}, 403)
    writer_api.send_request("DELETE /v1/locations/shared", expected_status=403)
    reader_api.send_request("POST /v1/exports", {"url": f"{url}/refused"}, 403)
    reader_api.send_request(f"POST /v1/imports?url={url}/python", expected_status=403)
    assert writer.import_records(f"{url}/python")["state"] == "succeeded"
    reader_api.send_request("POST /v1/operations/roles/cancel", expected_status=403)
    writer_api.send_request("POST /v1/operations/roles/cancel", expected_status=409)
    assert sorted(path.name for path in tmp_path.iterdir()) == ["http", "python"]


def test_nodes_launch_programs_only_for_a_writer(
    admin: Client, address: str, credentials: Path, tmp_path: Path
) -> None:
    reader, writer = (
        Client(address, credentials=credentials, token=admin.create_token(f"sweep-{role}", role=role))
        for role in ("reader", "writer")
    )
    admin.import_records([{"partition": "sweep/1", "key": "k", "value": 1}])
    admin.add_location("sweep", tmp_path.as_uri())
    (tmp_path / "inputs.csv").write_text("id,n\nsweep/1,1\n")
    (program := tmp_path / "program.py").write_text(SOURCE)
    for inputs in (Partitions("sweep/"), (tmp_path / "inputs.csv").as_uri()):
        with pytest.raises(MeshvmError, match="needs the role writer"):
            reader.run(program, inputs)
        assert [result.id for result in writer.run(program, inputs)] == ["sweep/1"]
