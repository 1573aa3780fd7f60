"""Locations, operations and exports to a `file://` URL, through the command line, Python and HTTP."""

import json
import subprocess
from contextlib import suppress

import polars
import pyarrow.dataset
import pytest
from conftest import find_executable
from test_http_schema import Api

from meshvm import Client, MeshvmError

PARCEL_COUNT = 3000


def build_parcel(index):
    """Most shards see only some of the fields and number types."""
    value = {
        "weight": index + 0.5 if index == 7 else index,
        "tags": ["a"] * (index % 3),
        "sender": {"id": 2**60 + index},
    }
    return {
        "partition": f"parcel/{index % 97}",
        "key": str(index),
        "value": value | ({"note": "é\n"} if index == 9 else {}),
    }


PARCELS = [build_parcel(index) for index in range(PARCEL_COUNT)]
OTHER_RECORDS = [
    {"partition": "other", "key": str(index), "value": value} for index, value in enumerate([1, "a", [2.0]])
]
SCHEMA = {"weight": "float", "tags": ["str"], "sender": {"id": "int"}, "note": "str"}


def list_lines(records):
    """The text also shows the order of keys and the types of numbers."""
    return sorted(json.dumps(record) for record in records)


@pytest.fixture(scope="module")
def root(address, tmp_path_factory):
    directory, client = tmp_path_factory.mktemp("location"), Client(address)
    client.import_records(PARCELS + OTHER_RECORDS)
    client.add_location("shared", directory.as_uri())
    return directory


@pytest.fixture(scope="module")
def other_address(start_cluster):
    return start_cluster()[0]["address"]


def run_meshvm(address, *arguments):
    return subprocess.run([find_executable(), f"--address={address}", *arguments], capture_output=True, text=True)


def assert_error(process, expected):
    assert process.returncode == 2 and expected in process.stderr, process


def test_parquet_files_are_one_typed_table(client, root):
    status = client.export_records(output=f"{root.as_uri()}/typed/", partitions="parcel/").wait()
    manifest = json.loads((root / "typed" / "_manifest.json").read_text())
    assert (status["state"], status["record_count"], manifest["record_count"]) == (
        "succeeded",
        PARCEL_COUNT,
        PARCEL_COUNT,
    )
    assert manifest["schema"] == SCHEMA
    sizes = {path.name: path.stat().st_size for path in (root / "typed").glob("part-*")}
    assert sizes == {file["name"]: file["byte_count"] for file in manifest["files"]} and len(sizes) > 1

    dataset = pyarrow.dataset.dataset(root / "typed")
    assert all(fragment.physical_schema == dataset.schema for fragment in dataset.get_fragments())
    values = {row["key"]: row["value"] for row in dataset.to_table().to_pylist()}
    assert values == {parcel["key"]: {"note": None} | parcel["value"] for parcel in PARCELS}
    assert polars.read_parquet(root / "typed" / "*.parquet")["value"].struct["weight"].max() == PARCEL_COUNT - 1


@pytest.mark.parametrize("format", ["parquet", "jsonl"])
def test_duckdb_reads_the_files_as_one_table(client, root, format):
    duckdb = pytest.importorskip("duckdb")
    client.export_records(output=f"{root.as_uri()}/duckdb-{format}", partitions="parcel/", format=format).wait()
    connection = duckdb.connect(config={"autoinstall_known_extensions": False})
    query = f"SELECT count(*), sum(value.weight), max(value.sender.id) FROM '{root}/duckdb-{format}/*.{format}'"
    expected = (PARCEL_COUNT, sum(parcel["value"]["weight"] for parcel in PARCELS), 2**60 + PARCEL_COUNT - 1)
    assert connection.sql(query).fetchall() == [expected]


@pytest.mark.parametrize(
    ("name", "options", "expected"),
    [
        ("mixed", [], PARCELS + OTHER_RECORDS),
        ("inferred", ["--partitions=parcel/"], PARCELS),
        ("declared", ["--partitions=parcel/", "--schema={schema}"], PARCELS),
        ("lines", ["--format=jsonl"], PARCELS + OTHER_RECORDS),
    ],
)
def test_import_reads_the_directory_back_exactly(address, other_address, root, tmp_path, name, options, expected):
    (tmp_path / "schema.json").write_text(json.dumps(SCHEMA), encoding="utf-8-sig")
    options = [option.format(schema=tmp_path / "schema.json") for option in options]
    process = run_meshvm(address, "export", f"--output={root.as_uri()}/{name}", *options)
    assert process.stdout.startswith(f"Exported {len(expected)} records to "), process
    other = Client(other_address)
    other.import_records([record | {"value": "outdated"} for record in expected])
    assert other.import_records(root / name)["record_count"] == len(expected)
    assert list_lines(other.export_records(partitions="" if len(expected) > PARCEL_COUNT else "parcel/")) == list_lines(
        expected
    )


def test_export_without_records_is_an_empty_table(client, root):
    assert client.export_records(output=f"{root.as_uri()}/empty", partitions="missing").wait()["record_count"] == 0
    table = pyarrow.dataset.dataset(root / "empty").to_table()
    assert (table.column_names, table.num_rows) == (["partition", "key", "value"], 0)


@pytest.mark.parametrize("format", ["parquet", "jsonl"])
def test_value_outside_the_schema_fails_the_export_and_leaves_no_file(client, root, tmp_path, format):
    (tmp_path / "schema.json").write_text(json.dumps(SCHEMA | {"weight": "int"}))
    options = {"partitions": "parcel/", "format": format, "schema": tmp_path / "schema.json"}
    for _ in range(2):
        with pytest.raises(MeshvmError, match='"7" of partition "parcel/7" .* value.weight is a .*schema has "int"'):
            client.export_records(output=f"{root.as_uri()}/unfit", operation_id=f"unfit-{format}", **options)
    assert client.get_operation_status(f"unfit-{format}")["state"] == "failed"
    assert list(root.glob("unfit/*")) == []


def test_repeat_with_the_id_reports_the_same_operation(address, client, root):
    command = ["export", f"--output={root.as_uri()}/repeated", "--operation-id=nightly"]
    assert run_meshvm(address, *command, "--detach").stdout == "nightly\n"
    status = client.wait_for_operation("nightly")
    times = {path: path.stat().st_mtime_ns for path in (root / "repeated").iterdir()}
    assert json.loads(run_meshvm(address, *command, "--json").stdout) == status == client.list_operations(limit=1)[0]
    assert_error(run_meshvm(address, *command, "--format=jsonl"), "exists with another command, URL or options")
    assert_error(run_meshvm(address, *command[:2]), "an export needs an empty directory")
    assert_error(run_meshvm(address, "operation", "cancel", "nightly"), "has succeeded")
    assert times == {path: path.stat().st_mtime_ns for path in (root / "repeated").iterdir()}
    assert run_meshvm(address, "operation", "list").stdout.splitlines()[2].split()[:3] == [
        "nightly",
        "export",
        "succeeded",
    ]
    assert f"record count: {status['record_count']}" in run_meshvm(address, "operation", "status", "nightly").stdout


def test_no_url_leaves_the_locations(address, root, tmp_path):
    (root / "link").symlink_to(tmp_path)
    for url, expected in [
        (tmp_path.as_uri(), "is outside every location"),
        (f"{root.as_uri()}-sibling", "is outside every location"),
        ("s3://bucket/path", "is outside every location"),
        (f"{root.as_uri()}/../{tmp_path.name}", 'has the segment ".."'),
        (f"{root.as_uri()}/%2e%2e/{tmp_path.name}", 'has the segment ".."'),
        (f"{root.as_uri()}/link", "by a symbolic link"),
        (f"{root.as_uri()}/link/new/directory", "by a symbolic link"),
        ("ftp://127.0.0.1/path", "does not start with s3://"),
    ]:
        assert_error(run_meshvm(address, "export", f"--output={url}"), expected)
    assert list(tmp_path.iterdir()) == []


def test_location_must_exist_and_can_be_removed(address, client, root, tmp_path):
    url = f"{tmp_path.as_uri()}/unmounted"
    for _ in range(2):
        assert run_meshvm(address, "location", "add", "other", url).returncode == 0
    assert client.list_locations() == [{"name": "other", "url": url}, {"name": "shared", "url": root.as_uri()}]
    assert_error(run_meshvm(address, "location", "add", "other", root.as_uri()), "exists with the URL")
    assert_error(run_meshvm(address, "location", "add", "a b", url), "the name of a location")
    assert_error(run_meshvm(address, "export", f"--output={url}/export"), "which every node must mount")
    client.remove_location("other")
    assert_error(run_meshvm(address, "export", f"--output={url}/export"), "is outside every location")
    assert_error(run_meshvm(address, "location", "remove", "other"), "there is no location")
    assert list(tmp_path.iterdir()) == []


def test_options_that_do_not_apply_are_refused(address, root, tmp_path):
    (tmp_path / "schema.json").write_text('{"a": ["date"]}')
    local, url = f"--output={tmp_path}/records.jsonl", f"--output={root.as_uri()}/refused"
    for arguments, expected in [
        ([local, "--detach"], "need a URL"),
        ([local, "--format=parquet"], "need a URL"),
        ([url, "--allow-inconsistent"], "always consistent"),
        ([url, f"--schema={tmp_path}/schema.json"], 'the type of value.a[] is "date"'),
    ]:
        assert_error(run_meshvm(address, "export", *arguments), expected)
    assert not (tmp_path / "records.jsonl").exists() and not (root / "refused").exists()


def test_http_reports_refusals_and_failures(address, root):
    api, url = Api(address), f"{root.as_uri()}/http"
    body = {"url": url, "partitions": "other", "schema": "int", "operation_id": "http"}
    error = api.send_request("POST /v1/exports", body, 422)["error"]
    assert (error["code"], error["operation_id"]) == ("operation_failed", "http")
    api.send_request("POST /v1/exports", {"url": url, "operation_id": "http"}, 409)
    api.send_request("POST /v1/exports", {"url": "s3://bucket/path"}, 403)
    api.send_request("POST /v1/exports", {"url": f"{url}/.."}, 400)
    api.send_request("GET /v1/operations/missing", expected_status=404)


def test_export_survives_damaged_record_files_of_one_node(start_cluster, tmp_path, tmp_path_factory):
    earlier_directories = set(tmp_path_factory.getbasetemp().glob("cluster[0-9]*"))
    address = start_cluster()[0]["address"]
    (directory,) = set(tmp_path_factory.getbasetemp().glob("cluster[0-9]*")) - earlier_directories
    client = Client(address)
    client.import_records(PARCELS)
    client.add_location("shared", tmp_path.as_uri())
    assert run_meshvm(address, "cluster", "compact").returncode == 0
    paths = list(directory.glob("node-2/store/records/*"))
    assert paths
    for path in paths:
        with suppress(FileNotFoundError), path.open("r+b") as file:
            file.write(bytes(16))
    client.export_records(output=tmp_path.as_uri(), format="jsonl")
    lines = [line for path in tmp_path.glob("*.jsonl") for line in path.read_text().splitlines()]
    assert list_lines(map(json.loads, lines)) == list_lines(PARCELS)
