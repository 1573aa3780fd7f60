"""Requests to real nodes and their responses, validated against `openapi.json`."""

import json
import math
import re
import ssl
import time
from contextlib import closing
from http.client import HTTPConnection, HTTPSConnection
from pathlib import Path
from typing import Any

import pytest
from jsonschema import Draft202012Validator
from openapi_spec_validator import validate

HTTP_SOURCE_DIRECTORY = Path(__file__).parents[2] / "crates" / "meshvm-http" / "src"
METHODS = ("get", "post", "put", "patch", "delete")
TIMEOUT_SECONDS = 180

SOURCE = """
from meshvm import hop, put

def main(request):
    hop("schema")
    put(request, 1)
    print(request)
    while request == "gas_exhausted":
        pass
    while request == "hops_exhausted":
        hop("schema")
    assert request != "failed"
    return [float("nan"), float("-inf")]
"""

UNDONE_SOURCE = "from meshvm import hop, put\ndef main(key):\n    hop('undone')\n    put(key, 1)\n"
LOCK_HOLDER_SOURCE = """
from meshvm import atomic, get, hop, put

@atomic
def main(request):
    hop("locked")
    put("key", get("key"))
    while request == "holder":
        for index in range(50):
            hop(str(index))
"""


def forbid_undescribed_members(schema: dict[str, Any]) -> dict[str, Any]:
    """The published schemas are open, so that generated clients accept a later version's members."""
    return {"additionalProperties": False, **schema} if "properties" in schema else schema


def reject_constant(literal: str) -> None:
    pytest.fail(f"the response contains {literal}, which is not JSON")


class Api:
    """Validates each request and response, and records the operations that have succeeded."""

    def __init__(self, address: str, credentials: Path | None = None, token: str = "") -> None:
        self.address, self.token = address, token
        self.tls_context = ssl.create_default_context(cafile=credentials / "ca.pem") if credentials else None
        text = (HTTP_SOURCE_DIRECTORY / "openapi.json").read_text()
        self.description = json.loads(text, object_hook=forbid_undescribed_members)
        paths = self.description["paths"]
        self.operations = {
            (method, path): paths[path][method] for path in paths for method in METHODS if method in paths[path]
        }
        self.succeeded_operations: set[tuple[str, str]] = set()

    def open_connection(self) -> HTTPConnection:
        if self.tls_context:
            return HTTPSConnection(self.address, timeout=TIMEOUT_SECONDS, context=self.tls_context)
        return HTTPConnection(self.address, timeout=TIMEOUT_SECONDS)

    def check_value(self, value: Any, schema: dict[str, Any]) -> None:
        Draft202012Validator({**schema, "components": self.description["components"]}).validate(value)

    def send_request(self, request_line: str, body: Any = None, expected_status: int = 200, accept: str = "*/*") -> Any:
        method, target = request_line.split()
        path = target.partition("?")[0]
        templates = (name for name in self.description["paths"] if re.fullmatch(re.sub("{.*?}", "[^/]+", name), path))
        key = (method.lower(), next(templates, ""))
        with closing(self.open_connection()) as connection:
            headers = {"Accept": accept, "Authorization": f"Bearer {self.token}"}
            connection.request(method, target, json.dumps(body) if isinstance(body, dict) else body, headers)
            response = connection.getresponse()
            text = response.read().decode()
        assert response.status == expected_status, text

        described = self.description["components"]["responses"]["Error"]
        if response.status in (200, 202):
            self.succeeded_operations.add(key)
            described = self.operations[key]["responses"][str(response.status)]
            if isinstance(body, dict):
                self.check_value(body, self.operations[key]["requestBody"]["content"]["application/json"]["schema"])
        assert {name for name in response.headers if name.startswith("meshvm-")} == set(described.get("headers", ()))
        content_type = response.headers.get_content_type()
        is_stream = "ndjson" in content_type
        values: list[Any] = text.splitlines() if is_stream else [text]
        if "json" in content_type:
            parse_constant = float if content_type.endswith("json5") else reject_constant
            values = [json.loads(value, parse_constant=parse_constant) for value in values]
        assert values
        for value in values:
            self.check_value(value, described["content"][content_type]["schema"])
        return values if is_stream else values[0]

    def launch_job(self, job_id: str, source: str, ids: list[str], expected_status: int = 200, **options: Any) -> None:
        body = {"job_id": job_id, "source": source, "inputs": [{"id": id, "input": id} for id in ids], **options}
        self.send_request("POST /v1/jobs", body, expected_status)

    def wait_for_member(self, request_line: str, name: str, length_min: int) -> None:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while len(self.send_request(request_line)[name]) < length_min:
            assert time.monotonic() < deadline, f"{name} of {request_line} has fewer than {length_min} items"
            time.sleep(0.02)


@pytest.fixture
def api(address: str) -> Api:
    return Api(address)


def list_expected_names(error: dict[str, Any]) -> set[str]:
    """Return the alternatives that the error for an unknown field or variant lists."""
    return set(re.findall("`(.*?)`", error["error"]["message"].partition("expected")[2]))


def test_description_is_valid_and_has_every_route(api: Api) -> None:
    validate(api.send_request("GET /openapi.json"))
    source = "".join(path.read_text() for path in HTTP_SOURCE_DIRECTORY.rglob("*.rs"))
    assert set(re.findall(r'\.route\(\s*"(.*?)"', source)) == set(api.description["paths"])
    for path in filter(lambda path: path.startswith("/v1/"), api.description["paths"]):
        for method in METHODS:
            if (method, path) not in api.operations:
                api.send_request(f"{method.upper()} {re.sub('{.*?}', 'x', path)}", expected_status=405)


def test_description_has_every_request_member_and_status(api: Api) -> None:
    for (method, path), operation in api.operations.items():
        if content := operation.get("requestBody", {}).get("content", {}).get("application/json"):
            error = api.send_request(f"{method.upper()} {re.sub('{.*?}', 'x', path)}", {"unknown": 1}, 400)
            assert list_expected_names(error) == set(content["schema"]["properties"]), path
    error = api.send_request("GET /v1/jobs/x/results?status=x", expected_status=400)
    assert list_expected_names(error) == set(api.description["components"]["schemas"]["Status"]["enum"])


def test_every_operation_matches_its_schema(api: Api, tmp_path: Path) -> None:
    api.send_request("POST /v1/records", '{"partition": "p", "key": "k", "value": {"count": 1}}')
    api.send_request("POST /v1/records?partition_column=a&key_column=b", "a,b,c\nq,1,2\n")
    api.send_request("POST /v1/check", {"source": SOURCE})
    statuses = ["completed", "failed", "gas_exhausted", "hops_exhausted"]
    api.launch_job("all", SOURCE, statuses, gas=100_000, max_hops=3, placement="move", rate=1000)
    assert sorted(result["status"] for result in api.send_request("GET /v1/jobs/all/results")) == statuses
    for status in statuses:
        assert api.send_request(f"GET /v1/jobs/all/trace?program={status}")["status"] == status
    api.send_request("GET /v1/record?partition=p&key=k")
    assert api.send_request("POST /v1/jobs/all/retry", {"repeat_writes": True, "max_hops": 4})["new_count"] == 3
    call = {"job_id": "calls", "source": SOURCE, "id": "1", "input": "completed"}
    assert api.send_request("POST /v1/call", call)["value"] == ["NaN", "-Infinity"]
    api.send_request("PUT /v1/retention", {"retention_seconds": None})
    assert api.send_request("DELETE /v1/jobs?older_than=30d")["deleted"] == []
    api.launch_job("undone", UNDONE_SOURCE, ["a", "b"])
    api.send_request("GET /v1/jobs/undone/results")
    assert len(api.send_request("GET /v1/jobs/undone/changes")) == 2
    api.send_request("POST /v1/records", '{"partition": "undone", "key": "a", "value": 2}')
    api.send_request("POST /v1/jobs/undone/undo", {"dry_run": True}, 400)
    for is_dry_run in (True, False):
        assert api.send_request(f"POST /v1/jobs/undone/undo?dry_run={json.dumps(is_dry_run)}") == [
            {"partition": "undone", "key": "a", "status": "conflict"},
            {"reverted_count": 1, "conflict_count": 1, "is_dry_run": is_dry_run},
        ]
        api.send_request("GET /v1/record?partition=undone&key=b", expected_status=200 if is_dry_run else 404)
    api.launch_job("undone", UNDONE_SOURCE, ["c"], 410)
    api.send_request("POST /v1/locations", {"name": "shared", "url": tmp_path.as_uri()})
    export = {"url": f"{tmp_path.as_uri()}/all", "format": "jsonl", "partitions": "p", "operation_id": "all"}
    assert api.send_request("POST /v1/exports", export | {"detach": True}, 202)["state"] == "running"
    assert api.send_request("POST /v1/exports", export)["record_count"] == 1
    assert api.send_request(f"POST /v1/imports?url={export['url']}")["record_count"] == 1
    api.send_request("POST /v1/exports", export | {"operation_id": "occupied"}, 422)
    assert api.send_request("POST /v1/operations/occupied/cancel")["state"] == "failed"
    backups = f"{tmp_path.as_uri()}/backups"
    point = api.send_request("POST /v1/backups", {"url": backups})["restore_point"]
    assert api.send_request(f"GET /v1/backups?url={backups}")["restore_points"][0]["restore_point"] == point
    assert api.send_request(f"DELETE /v1/backups?url={backups}&keep=1")["kept_restore_points"] == [point]
    api.send_request("POST /v1/restores", {"url": backups}, 422)
    api.send_request("POST /v1/restores", {"url": backups, "at": point, "overwrite": True})
    api.send_request("DELETE /v1/locations/shared")
    api.send_request("POST /v1/feeds", {"name": "all", "snapshot": True})
    api.launch_job("fed", UNDONE_SOURCE, ["c"])
    api.send_request("POST /v1/jobs/fed/undo")
    lines = api.send_request("GET /v1/feeds/all/changes?part=0/1")
    assert api.send_request("POST /v1/feeds/all/changes", {"after": lines[-1]["cursor"]}) == lines[-1:]
    assert [feed["name"] for feed in api.send_request("GET /v1/feeds")["feeds"]] == ["all"]
    api.send_request("DELETE /v1/feeds/all")
    for method, path in sorted(api.operations.keys() - api.succeeded_operations):
        if method == "get":
            api.send_request(f"GET {path.replace('{id}', 'all')}")
    assert api.send_request("PUT /v1/jobs/all/priority", {"priority": "low"})["priority"] == "low"
    assert api.send_request("POST /v1/jobs/all/pause")["is_paused"]
    assert not api.send_request("POST /v1/jobs/all/resume")["is_paused"]
    api.send_request("POST /v1/jobs/all/cancel")
    api.send_request("DELETE /v1/jobs/all")
    upgrade = api.send_request("POST /v1/cluster/upgrade")
    assert upgrade["previous_version"] == upgrade["cluster_version"]
    shard_count = api.send_request("GET /v1/cluster")["data_shard_count"]
    assert api.send_request(f"POST /v1/cluster/reshard?shards={shard_count}")["kind"] == "reshard"
    api.send_request("POST /v1/tokens", {"name": "unchecked", "role": "reader"}, 400)
    # These need credentials; see test_tokens.py.
    assert set(api.operations) - api.succeeded_operations == {("post", "/v1/tokens"), ("delete", "/v1/tokens/{name}")}


def test_errors_match_the_schema(api: Api) -> None:
    api.send_request("POST /v1/records", '{"partition": "p", "key": "k", "value": 1}\n{', 400)
    api.send_request("GET /v1/record?partition=p&key=missing", expected_status=404)
    api.send_request("GET /v1/missing", expected_status=404)
    api.send_request("POST /v1/check", {"source": "import os"}, 422)
    api.launch_job("errors", SOURCE, ["completed"])
    api.launch_job("errors", SOURCE, ["completed"], 409, gas=5)
    api.send_request("DELETE /v1/jobs/errors")
    api.launch_job("errors", SOURCE, ["completed"], 410)


def test_unfinished_atomic_programs_match_the_schema(api: Api) -> None:
    api.launch_job("holder", LOCK_HOLDER_SOURCE, ["holder"], gas=10**15, max_hops=4 * 10**9)
    # Priorities are logical clocks, so the waiter is younger only once the holder has visited every node.
    api.wait_for_member("GET /v1/jobs/holder/trace?program=holder", "stops", 52)
    api.launch_job("waiter", LOCK_HOLDER_SOURCE, ["waiter"], max_attempts=1000)
    api.wait_for_member("GET /v1/jobs/waiter", "lock_waits", 1)
    assert api.send_request("GET /v1/jobs/waiter/trace?program=waiter")["position"]
    api.send_request("POST /v1/jobs/holder/cancel")
    assert api.send_request("GET /v1/jobs/holder/results")[0]["status"] == "cancelled"
    assert api.send_request("GET /v1/jobs/waiter/results")[0]["attempt_count"] >= 1


def test_non_finite_floats_are_strings_in_json_and_literals_in_json5(api: Api) -> None:
    texts = ['"NaN', "\\", "-Infinity, NaN", -1]
    record = {"partition": "floats", "key": "NaN", "value": [*texts, math.nan, math.inf, -math.inf]}
    api.send_request("POST /v1/records", json.dumps(record))
    expected = [*texts, "NaN", "Infinity", "-Infinity"]
    assert api.send_request("GET /v1/record?partition=floats&key=NaN") == expected
    mask = {"4": True, "5": True, "6": True}
    for target in ("/v1/records", "/v1/records?partition=floats"):
        assert {**record, "value": expected, "non_finite_floats": mask} in api.send_request(f"GET {target}")
        assert json.dumps(record) in map(json.dumps, api.send_request(f"GET {target}", accept="application/json5"))
    value = api.send_request("GET /v1/record?partition=floats&key=NaN", accept="application/json5")
    assert json.dumps(value) == json.dumps(record["value"])
    api.launch_job("floats", SOURCE, ["completed"])
    assert api.send_request("GET /v1/jobs/floats/results")[0]["value"] == ["NaN", "-Infinity"]
