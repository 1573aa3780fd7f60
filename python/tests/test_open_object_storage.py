"""Open bugs of operations on a bucket. Each test asserts the correct behavior, and is expected to fail."""

import threading
from collections import Counter

from conftest import TIMEOUT_SECONDS, mark_open_bug
from flat_bucket import FlatBucket
from import_cases import format_row
from test_import_routes import DENIAL, start_nodes
from test_s3 import RECORDS

from meshvm import MeshvmError


class ShortTimeoutBucket(FlatBucket):
    def get_node_variables(self):
        """The request timeout equals the retry timeout, as with the defaults of 30 s."""
        return super().get_node_variables() | {"AWS_TIMEOUT": "1s", "MESHVM_STORAGE_RETRY_SECONDS": "1"}


@mark_open_bug(r"backups/files/.*\.records", MeshvmError)
def test_restore_that_cannot_write_its_pin_survives_a_prune(tmp_path):
    url, read_counts, is_loading, may_load = "s3://data/backups", Counter[str](), threading.Event(), threading.Event()

    def deny_pin_and_hold_load(request):
        if request.command == "PUT" and request.key.endswith(".pin"):
            return DENIAL
        is_obsolete = request.key.endswith(".records") and request.key.rpartition("/")[2] not in new_manifest
        if request.command == "GET" and is_obsolete:
            read_counts[request.key] += 1
            # The first read of a file verifies it, and the second one loads it.
            if read_counts[request.key] > 1:
                is_loading.set()
                may_load.wait(TIMEOUT_SECONDS)
        return None

    with (
        FlatBucket() as bucket,
        start_nodes(bucket, tmp_path / "source") as source,
        start_nodes(bucket, tmp_path / "target") as target,
    ):
        source.client.import_records({**record, "value": "changed"} for record in RECORDS)
        old_point = source.client.create_backup(url)["restore_point"]
        new_point = target.client.create_backup(url)["restore_point"]
        new_manifest = bucket.objects[f"backups/points/{new_point}.json"].decode()
        with bucket.intercept_requests(deny_pin_and_hold_load):
            target.client.restore_backup(url, at=old_point, overwrite=True, operation_id="restore", detach=True)
            assert is_loading.wait(TIMEOUT_SECONDS)
            source.client.prune_backups(url, keep=1)
            may_load.set()
            assert target.client.wait_for_operation("restore")["record_count"] == len(RECORDS)


@mark_open_bug("timed out", MeshvmError)
def test_request_that_times_out_once_is_repeated(tmp_path):
    # Many more files than the three attempts of a task, because a new coordinator counts those again.
    file_count, requested_keys, has_ended = 100, set(), threading.Event()

    def hold_first_request(request):
        if request.command == "GET" and request.key.endswith(".jsonl") and request.key not in requested_keys:
            requested_keys.add(request.key)
            has_ended.wait(TIMEOUT_SECONDS)

    with ShortTimeoutBucket() as bucket, start_nodes(bucket, tmp_path) as cluster:
        bucket.objects |= {f"rows/{index}.jsonl": format_row(str(index)).encode() for index in range(file_count)}
        try:
            with bucket.intercept_requests(hold_first_request):
                summary = cluster.client.import_records("s3://data/rows/", key_column="key")
            assert summary["record_count"] == file_count
        finally:
            has_ended.set()


@mark_open_bug("OperationAborted", MeshvmError)
def test_upload_that_is_aborted_once_is_repeated(tmp_path):
    requested_keys = set()

    def abort_first_upload(request):
        if request.command != "PUT" or request.key in requested_keys:
            return None
        requested_keys.add(request.key)
        return 409, b"<Error><Code>OperationAborted</Code></Error>"

    with (
        FlatBucket() as bucket,
        start_nodes(bucket, tmp_path) as cluster,
        bucket.intercept_requests(abort_first_upload),
    ):
        assert cluster.client.export_records(output="s3://data/export").wait()["record_count"] == len(RECORDS)
