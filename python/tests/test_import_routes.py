"""Each of `CASES` gives the same records, warnings and error through the client and by URL, from every interface."""

import itertools
import json
import re
import subprocess
import threading
import urllib.error
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from conftest import TIMEOUT_SECONDS, find_executable, wait_until
from flat_bucket import FlatBucket
from import_cases import CASES, NO_FILES, ONLY_A, A, B, Case
from test_node_faults import kill_process
from test_s3 import OPENER, RECORDS, Cluster

from meshvm import MeshvmError

NAMES = (f"case{index}" for index in itertools.count(1000))
DENIAL = 403, b"<Error><Code>AccessDenied</Code></Error>"


@pytest.fixture(scope="module")
def bucket():
    with FlatBucket() as bucket:
        yield bucket


@contextmanager
def start_nodes(bucket, directory):
    try:
        yield Cluster(directory, bucket.get_node_variables(), 3)
    finally:
        subprocess.check_output([find_executable(), "cluster", "down", f"--data-dir={directory}"])


@pytest.fixture(scope="module")
def cluster(bucket, tmp_path_factory):
    with start_nodes(bucket, tmp_path_factory.mktemp("cluster")) as cluster:
        cluster.location = tmp_path_factory.mktemp("location")
        cluster.client.add_location("files", cluster.location.as_uri())
        yield cluster


def run_command(cluster, *arguments, **options):
    """Return the error, the warnings and the output."""
    words = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
    command = [find_executable(), f"--address={cluster.nodes[0]['address']}", *arguments, *words]
    process = subprocess.run(command, capture_output=True, text=True)
    assert process.returncode in (0, 2), process
    warnings = re.findall("^warning: (.*)", process.stderr, re.MULTILINE)
    return process.stderr[process.stderr.index("error") :] if process.returncode else "", warnings, process.stdout


def import_by_command(cluster, source, options):
    return run_command(cluster, "import", source, **options)[:2]


def import_by_http(cluster, source, options):
    is_url = "://" in source
    target, parameters = ("imports", options | {"url": source}) if is_url else ("records", options)
    url = f"http://{cluster.nodes[0]['address']}/v1/{target}?{urllib.parse.urlencode(parameters)}"
    try:
        with OPENER.open(url, b"" if is_url else cluster.location.joinpath(source).read_bytes()) as response:
            return "", json.load(response).get("warnings", [])
    except urllib.error.HTTPError as error:
        return json.load(error)["error"]["message"], []


def import_by_python(cluster, source, options, caplog):
    caplog.clear()
    column_types = dict([options["column_type"].split("=")]) if "column_type" in options else None
    options = {name: value for name, value in options.items() if name != "column_type"}
    try:
        summary = cluster.client.import_records(source, column_types=column_types, **options)
    except MeshvmError as error:
        return str(error), []
    warnings = [record.getMessage() for record in caplog.records if record.levelname == "WARNING"]
    assert summary.get("warnings", []) == [warning for warning in warnings if "replaced an earlier row" not in warning]
    return "", warnings


def check_outcome(case, route, error, warnings, values):
    assert case.expected_error in error and bool(error) == bool(case.expected_error), (route, error)
    assert values == case.expected_values, route
    warnings = [warning for warning in warnings if "replaced an earlier row" not in warning]
    assert len(warnings) == len(case.expected_warnings), (route, warnings)
    assert all(expected in text for expected, text in zip(case.expected_warnings, warnings, strict=True)), route


def check_import(cluster, case, import_source, source, *arguments):
    prefix = next(NAMES)
    options = case.options | {"partition_template": prefix + "/{partition}"}
    error, warnings = import_source(cluster, source, options, *arguments)
    values = dict(cluster.client.scan(f"{prefix}/p"))
    check_outcome(case, (import_source.__name__, source), error, warnings, values)


def check_run(cluster, case, program, source):
    options = case.options | {"inputs": source, "job_id": next(NAMES), "id_template": "{key}"}
    error, warnings, output = run_command(cluster, "run", program, **options)
    values = {result["id"]: result["value"] for result in map(json.loads, output.splitlines())}
    check_outcome(case, ("run", source), error, warnings, values)


@pytest.mark.parametrize("case", CASES.values(), ids=CASES)
def test_every_route_has_the_expected_outcome(cluster, bucket, case, caplog, tmp_path):
    name, program = next(NAMES), tmp_path / "echo.py"
    program.write_text("def main(row):\n    return {n: row[n] for n in row if n not in ('partition', 'key')}\n")
    for file_name, content in case.files.items():
        path, bucket.objects[f"{name}/{file_name}"] = cluster.location / name / file_name, content.encode()
        (path if file_name.endswith("/") else path.parent).mkdir(parents=True, exist_ok=True)
        if not file_name.endswith("/"):
            path.write_text(content)
    path = cluster.location / name / case.source
    urls = [f"file://{path}", f"s3://data/{name}/{case.source}"]
    bodies = [str(path)] if list(case.files) == [case.source] else []
    with ThreadPoolExecutor(4) as executor:
        routes = [*itertools.product([import_by_command], [str(path), *urls])]
        routes += itertools.product([import_by_http], [*bodies, *urls])
        checks = [executor.submit(check_import, cluster, case, *route) for route in routes]
        # A run refuses the repeated id of this case.
        if "a-fix.jsonl" not in case.files:
            checks += [executor.submit(check_run, cluster, case, program, source) for source in (path, urls[1])]
        for source in [str(path), *urls]:
            check_import(cluster, case, import_by_python, source, caplog)
        for check in checks:
            check.result()


def store_objects(bucket, objects):
    """Return the URL of the directory of `objects`."""
    name = next(NAMES)
    bucket.objects |= {f"{name}/{key}": content.encode() for key, content in objects.items()}
    return f"s3://data/{name}"


@pytest.mark.parametrize(
    ("objects", "source", "expected_error"),
    [
        ({"x": "", "x/a.jsonl": A}, "x/", ""),
        ({"x.jsonl": "", "x.jsonl/": "", "x.jsonl/a.jsonl": A}, "x.jsonl", ""),
        ({"x.jsonl": A, "x.jsonl/": ""}, "x.jsonl", ""),
        ({"x": ""}, "x/", NO_FILES),
        ({"x": "", "x/day=1": ""}, "x/", NO_FILES),
        ({"x": B, "x/a.jsonl": A}, "x/", "both an object with content and a directory"),
        ({"x//a.jsonl": A, "x/a.jsonl": B}, "x//a.jsonl", "empty segment"),
    ],
)
def test_key_that_no_file_system_has_hides_no_rows(cluster, bucket, objects, source, expected_error):
    case = Case(objects, {} if expected_error else ONLY_A, expected_error)
    check_import(cluster, case, import_by_command, f"{store_objects(bucket, objects)}/{source}")


@pytest.mark.parametrize("source", ["x/", "x/a.jsonl"])
def test_import_needs_no_permission_outside_its_url(cluster, bucket, source):
    url = f"{store_objects(bucket, {'x/a.jsonl': A})}/{source}"
    prefix = url.removeprefix("s3://data/")
    with bucket.intercept_requests(
        lambda request: None if (request.key or request.query["prefix"]).startswith(prefix) else DENIAL
    ):
        assert cluster.client.import_records(url, key_column="key")["record_count"] == 1


@pytest.mark.parametrize(
    ("change_page", "expected_error"),
    [
        (lambda page: re.sub(b"<NextContinuationToken>.*</NextContinuationToken>", b"", page), "no continuation token"),
        (lambda page: b"<Error><Code>InternalError</Code></Error>", "no listing of a bucket"),
    ],
)
def test_listing_that_ends_early_fails_the_import(cluster, bucket, change_page, expected_error):
    url = store_objects(bucket, {f"{index}.jsonl": A for index in range(10)})
    with (
        bucket.intercept_requests(
            lambda request: (200, change_page(request.format_page())) if "continuation-token" in request.query else None
        ),
        pytest.raises(MeshvmError, match=expected_error),
    ):
        cluster.client.import_records(url, key_column="key")


def test_files_of_a_failed_export_are_refused(cluster, bucket):
    upload_indexes, url = itertools.count(), f"s3://data/{next(NAMES)}"

    def deny_changes(request):
        return DENIAL if request.command == "POST" or request.command == "PUT" and next(upload_indexes) >= 2 else None

    with bucket.intercept_requests(deny_changes), pytest.raises(MeshvmError, match="may remain"):
        cluster.client.export_records(output=url)
    with pytest.raises(MeshvmError, match="_manifest.json: the file is missing"):
        cluster.client.import_records(url)


def test_only_one_of_two_clusters_exports_to_a_directory(cluster, bucket, tmp_path):
    name, has_upload, may_upload = next(NAMES), threading.Event(), threading.Event()

    def hold_uploads(request):
        """Hold all uploads of the export that sends the first."""
        if request.command == "PUT":
            nonces.append(request.key.split("-")[1:2])
            if nonces[-1] == nonces[0]:
                has_upload.set()
                may_upload.wait(TIMEOUT_SECONDS)

    nonces = []
    with start_nodes(bucket, tmp_path) as other, bucket.intercept_requests(hold_uploads):
        other.client.export_records(output=f"s3://data/{name}", operation_id="first", detach=True)
        assert has_upload.wait(TIMEOUT_SECONDS)
        cluster.client.export_records(output=f"s3://data/{name}", partitions="p1").wait()
        expected_files = bucket.read_directory(f"{name}/")
        may_upload.set()
        with pytest.raises(MeshvmError, match="another export has written"):
            other.client.wait_for_operation("first")
    assert bucket.read_directory(f"{name}/") == expected_files
    expected_count = sum(record["partition"].startswith("p1") for record in RECORDS)
    assert cluster.client.import_records(f"s3://data/{name}")["record_count"] == expected_count


def test_restarted_node_deletes_its_upload_that_arrived_after_the_export_had_failed(bucket, tmp_path):
    name, held_keys, may_upload = next(NAMES), [], threading.Event()

    def hold_first_upload(request):
        """Also deny its repetition by another node."""
        if request.command == "PUT":
            held_keys.append((request.key, request))
            if held_keys[0][1] is request and not may_upload.is_set():
                may_upload.wait(TIMEOUT_SECONDS)
            elif held_keys[0][0] == request.key:
                return DENIAL
        return None

    def list_notes():
        return list(tmp_path.glob("*/uploads/*"))

    with start_nodes(bucket, tmp_path) as cluster, bucket.intercept_requests(hold_first_upload):
        cluster.client.export_records(output=f"s3://data/{name}", operation_id=name, detach=True)
        wait_until(lambda: held_keys)
        part_name = held_keys[0][0].removeprefix(f"{name}/")
        search_command = ["grep", "--recursive", "--files-with-matches", part_name, *tmp_path.glob("*/uploads")]
        note_path = subprocess.run(search_command, capture_output=True, text=True).stdout
        kill_process(next(node["pid"] for node in cluster.nodes if note_path.startswith(f"{node['data_dir']}/")))
        with pytest.raises(MeshvmError, match="AccessDenied"):
            cluster.client.wait_for_operation(name)
        may_upload.set()
        wait_until(lambda: part_name in bucket.read_directory(f"{name}/"))
        cluster.start_nodes()
        wait_until(lambda: not list_notes())
        assert bucket.read_directory(f"{name}/") == {}


def test_export_to_directory_markers_has_the_format_of_its_extension(cluster, bucket):
    url = store_objects(bucket, {"x.jsonl/": "", "x.jsonl/day=1/": "", "y": ""})
    cluster.client.export_records(output=f"{url}/x.jsonl", partitions="p1").wait()
    body = json.dumps({"url": f"{url}/y/z.jsonl", "partitions": "p1"}).encode()
    OPENER.open(f"http://{cluster.nodes[0]['address']}/v1/exports", body).close()
    names = [name for name in bucket.read_directory(url.removeprefix("s3://data/")) if "/part-" in name]
    assert {re.sub("part-[^.]*", "*", name) for name in names} == {"/x.jsonl/*.jsonl", "/y/z.jsonl/*.jsonl"}
    for name in ["x.csv", "x.jsonl.gz"]:
        with pytest.raises(MeshvmError, match="names a format that the nodes do not write"):
            cluster.client.export_records(output=f"{url}/{name}")
