"""Open bugs of imports. Each test asserts the correct behavior, and is expected to fail."""

import gzip
import json
import os
import subprocess
import threading
import urllib.error
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import duckdb
import pytest
from conftest import find_executable, mark_open_bug
from import_cases import format_row
from test_s3 import OPENER

from meshvm import MeshvmError

VERIFIED_STREAM_BYTES_MAX = 64 << 20


@mark_open_bug("the records are from different versions")
def test_file_that_is_rewritten_in_place_is_not_imported_as_a_mix_of_versions(client, tmp_path):
    def format_version(key, version):
        return json.dumps({"partition": "rewritten", "key": key, "value": f"{version:012}"}).encode() + b"\n"

    path, padding, stop_event = tmp_path / "rows.jsonl", (b" " * 1023 + b"\n") * 8192, threading.Event()
    path.write_bytes(format_version("first", 0) + padding + format_version("last", 0))
    offsets = {"first": 0, "last": len(format_version("first", 0)) + len(padding)}

    def rewrite_rows():
        """In every state of the file, the first row has the version of the last one, or the next version."""
        with path.open("r+b") as file:
            version = 0
            while not stop_event.wait(0.0001):
                version += 1
                for key, offset in offsets.items():
                    os.pwrite(file.fileno(), format_version(key, version), offset)

    with ThreadPoolExecutor(1) as executor:
        writer = executor.submit(rewrite_rows)
        try:
            # Almost every import overlaps a write. The repetitions exclude a success by chance.
            for _ in range(100):
                try:
                    client.import_records(path)
                except MeshvmError as error:
                    assert "changed" in str(error)
                    continue
                difference = int(client.get("rewritten", "first")) - int(client.get("rewritten", "last"))
                assert difference in (0, 1), "the records are from different versions"
        finally:
            stop_event.set()
            writer.result()


def create_corrupt_stream(partition, padding_bytes):
    """Return gzip data whose first row has the amount 900 instead of 100, so that its checksum is wrong."""
    row = json.dumps({"partition": partition, "key": "amount", "value": 100}).encode() + b"\n"
    padding = (b" " * 65535 + b"\n") * (padding_bytes // 65536)
    return gzip.compress(row + padding, compresslevel=0).replace(b'"value": 100', b'"value": 900', 1)


@mark_open_bug("a corrupt row is stored")
def test_corrupt_compressed_pipe_stores_no_row(client, address):
    command = [find_executable(), f"--address={address}", "import", "-"]
    process = subprocess.run(command, input=create_corrupt_stream("pipe", 1 << 20), capture_output=True)
    assert process.returncode == 2 and b"checksum" in process.stderr, process.stderr
    assert client.get("pipe", "amount") is None, "a corrupt row is stored"


@mark_open_bug("a corrupt row is stored")
def test_large_corrupt_compressed_body_stores_no_row(client, address):
    with pytest.raises(urllib.error.HTTPError) as error:
        OPENER.open(f"http://{address}/v1/records", create_corrupt_stream("body", VERIFIED_STREAM_BYTES_MAX))
    assert "checksum" in json.load(error.value)["error"]["message"]
    assert client.get("body", "amount") is None, "a corrupt row is stored"


@mark_open_bug("the deleted row is stored")
def test_deleted_row_of_a_table_whose_root_is_outside_the_location_is_not_imported(client, tmp_path):
    partition_directory, log_directory = tmp_path / "day=1", tmp_path / "_delta_log"
    for directory in (partition_directory, log_directory):
        directory.mkdir()
    (partition_directory / "removed.jsonl").write_text(format_row("deleted"))
    (log_directory / f"{0:020}.json").write_text(json.dumps({"remove": {"path": "day=1/removed.jsonl"}}))
    client.add_location("partition", f"file://{partition_directory}")
    try:
        client.import_records(f"file://{partition_directory}", key_column="key")
    except MeshvmError as error:
        assert "deleted rows" in str(error)
    assert client.get("p", "deleted") is None, "the deleted row is stored"


@mark_open_bug("the geometry is stored")
def test_geometry_of_geoparquet_1_is_refused(client, tmp_path):
    path = tmp_path / "depots.parquet"
    query = "SELECT 'depots' AS partition, 'north' AS key, 'POINT(1 2)'::GEOMETRY AS location"
    duckdb.execute(f"COPY ({query}) TO '{path}' (FORMAT parquet, GEOPARQUET_VERSION 'V1')")
    with suppress(MeshvmError):
        client.import_records(path)
    assert client.get("depots", "north") is None, "the geometry is stored"


@mark_open_bug("ambiguous", MeshvmError)
@pytest.mark.parametrize("delimiter", ["\t", "|"])
def test_column_type_decides_three_decimals_between_other_delimiters(client, tmp_path, delimiter):
    path = tmp_path / "parcels.csv"
    path.write_text("partition,key,kilograms\nparcels,a,1.234\nparcels,b,12.500\n".replace(",", delimiter))
    client.import_records(path, column_types={"kilograms": "float"})
    assert dict(client.scan("parcels")) == {"a": {"kilograms": 1.234}, "b": {"kilograms": 12.5}}
