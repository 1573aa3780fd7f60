"""Change feeds on real nodes. The simulator and `meshvm chaos` cover node faults."""

import json
import os
import signal
import sqlite3
import subprocess
import sys
from contextlib import closing
from datetime import timedelta

import pytest
from conftest import find_executable, wait_until
from test_http_schema import Api
from test_manual import REPOSITORY, list_code_blocks

from meshvm import Client, MeshvmError

TREE_SOURCE = """
from meshvm import hop, map_parallel, put

def write_child(partition):
    hop(partition)
    put("child", True)

def main(partitions):
    map_parallel(write_child, partitions)
"""
ATOMIC_SOURCE = """
from meshvm import add, atomic, delete, get, hop, put

@atomic
def main(request):
    hop(request["partition"])
    add("totals", "count", 1)
    put("unchanged", get("unchanged"))
    delete("obsolete")
    assert "fails" not in request
"""


@pytest.fixture
def run_job(client, tmp_path):
    def run(job_id, *inputs, source=ATOMIC_SOURCE):
        (tmp_path / "program.py").write_text(source)
        rows = [{"id": str(index), "input": request} for index, request in enumerate(inputs)]
        return [result.status for result in client.run(tmp_path / "program.py", rows, job_id=job_id)]

    return run


def read_changes(client, name, **options):
    batches = list(client.read_feed(name, **options).iter_batches())
    return [change for batch in batches for change in batch.changes], batches[-1].cursor


def summarize_changes(changes):
    return [(change["key"], change.get("value", "deleted"), *change["source"].values()) for change in changes]


def build_records(prefix, count, value=0):
    return [{"partition": f"{prefix}{index}", "key": "k", "value": value} for index in range(count)]


def sort_records(records):
    return sorted((record["partition"], record["key"], json.dumps(record["value"])) for record in records)


def get_feed(client, name):
    return next(feed for feed in client.list_feeds() if feed["name"] == name)


def test_feed_has_each_kind_of_change_once_also_after_its_jobs_are_deleted(client, run_job):
    initial = {"totals": {"count": 5}, "unchanged": 1, "obsolete": 2}
    client.import_records([{"partition": "kinds/a", "key": key, "value": value} for key, value in initial.items()])
    client.create_feed("kinds", partitions="kinds/")
    changes, first_cursor = read_changes(client, "kinds")
    assert changes == []

    assert run_job("aborted", {"partition": "kinds/a", "fails": True}) == ["failed"]
    run_job("atomic", {"partition": "kinds/a"}, {"partition": "excluded"})
    run_job("tree", ["kinds/a", "excluded"], source=TREE_SOURCE)
    client.import_records([{"partition": "kinds/a", "key": "obsolete", "value": {"a": 1}}, *build_records("other/", 9)])
    client.import_records([{"partition": "kinds/a", "key": "obsolete", "value": {"b": 2}}], merge=True)
    client.get_job("tree").undo()
    changes, cursor = read_changes(client, "kinds", after=first_cursor)
    assert summarize_changes(changes) == [
        ("obsolete", "deleted", "job", "atomic"),
        ("totals", {"count": 6}, "job", "atomic"),
        ("child", True, "job", "tree"),
        ("obsolete", {"a": 1}, "import"),
        ("obsolete", {"a": 1, "b": 2}, "import"),
        ("child", "deleted", "undo", "tree"),
    ]
    assert len({change["change_id"] for change in changes}) == len(changes)
    for job_id in ("aborted", "atomic", "tree"):
        client.get_job(job_id).delete()
    assert read_changes(client, "kinds")[0] == changes
    assert read_changes(client, "kinds", after=cursor)[0] == []
    client.delete_feed("kinds")


@pytest.mark.parametrize("value_bytes", [1000, 100_000], ids=["record files", "declined record files"])
def test_feed_has_the_values_of_an_import_of_a_url(client, tmp_path, value_bytes):
    name = f"url{value_bytes}"
    records = [{"partition": name, "key": str(index), "value": "x" * value_bytes} for index in range(600)]
    (tmp_path / "records.jsonl").write_text("".join(json.dumps(record) + "\n" for record in records))
    client.add_location(name, tmp_path.as_uri())
    client.create_feed(name, partitions=name)
    client.import_records((tmp_path / "records.jsonl").as_uri())
    assert sort_records(read_changes(client, name)[0]) == sort_records(records)
    client.delete_feed(name)


def test_parts_divide_the_partitions_and_continue_after_a_wider_cursor(client):
    client.import_records(build_records("parts/", 500))
    client.create_feed("parts", partitions="parts/", snapshot=True)
    snapshot, cursor = read_changes(client, "parts")
    assert sort_records(snapshot) == sort_records(build_records("parts/", 500))
    client.import_records(build_records("parts/", 500, 1))
    # More parts than shards.
    parts = [read_changes(client, "parts", after=cursor, part=(index, 37)) for index in range(37)]
    assert all(changes for changes, _ in parts)
    assert sort_records(sum((changes for changes, _ in parts), [])) == sort_records(build_records("parts/", 500, 1))
    with pytest.raises(MeshvmError, match="belongs to part 0/37 of the feed, which does not contain part 0/1"):
        read_changes(client, "parts", after=parts[0][1])
    with pytest.raises(MeshvmError, match="I counts from 0"):
        read_changes(client, "parts", part="2/2")
    client.delete_feed("parts")


def test_invalid_cursors_and_definitions_are_errors(client, address):
    for name in ("first", "second", "first"):
        assert client.create_feed(name, retention=timedelta(hours=1))["retention_seconds"] == 3600
    _, cursor = read_changes(client, "first")
    client.delete_feed("first")
    client.create_feed("first")
    for call, message in [
        (lambda: read_changes(client, "first", after=cursor[:-3]), "cursor is malformed"),
        (lambda: read_changes(client, "first", after=""), "cursor is malformed"),
        (lambda: read_changes(client, "second", after=cursor), 'another feed than "second"'),
        (lambda: read_changes(client, "first", after=cursor), "another cluster, or is from before"),
        (lambda: read_changes(client, "third"), 'no feed "third"'),
        (lambda: client.delete_feed("third"), 'no feed "third"'),
        (lambda: client.create_feed("first", snapshot=True), "exists with"),
        (lambda: client.create_feed("a/b"), "name of a feed"),
        (lambda: client.create_feed("third", retention="0s"), "minimum is 1s"),
    ]:
        with pytest.raises(MeshvmError, match=message):
            call()
    error = Api(address).send_request(f"GET /v1/feeds/first/changes?after={cursor}", expected_status=410)["error"]
    assert error["code"] == "cursor_expired"
    for name in ("first", "second"):
        client.delete_feed(name)


def test_retention_expires_only_the_cursors_that_miss_a_change(client):
    client.create_feed("short", partitions="short/", retention="5s", snapshot=True)
    _, old_cursor = read_changes(client, "short")
    client.import_records(build_records("short/", 20))
    wait_until(lambda: get_feed(client, "short")["lag_seconds"] > 0)
    changes, current_cursor = read_changes(client, "short", after=old_cursor)
    assert (len(changes), get_feed(client, "short")["lag_seconds"]) == (20, 0)
    wait_until(lambda: get_feed(client, "short")["retained_bytes"] == 0)
    assert read_changes(client, "short", after=current_cursor)[0] == []
    for cursor, message in [(old_cursor, "cursor has expired"), (None, 'snapshot of feed "short" has expired')]:
        with pytest.raises(MeshvmError, match=message):
            read_changes(client, "short", after=cursor)
    client.delete_feed("short")


@pytest.mark.parametrize("uses_url", [False, True])
def test_restore_restarts_the_feeds_of_the_backup_and_of_the_cluster(start_cluster, tmp_path, uses_url):
    addresses = [start_cluster()[0]["address"] for _ in range(2)]
    source, target = map(Client, addresses)
    backup = f"{tmp_path.as_uri()}/backup" if uses_url else tmp_path / "backup"

    def run_command(address, *arguments):
        subprocess.run([find_executable(), *arguments], env=os.environ | {"MESHVM_ADDRESS": address}, check=True)

    for cluster in (source, target):
        cluster.add_location("shared", tmp_path.as_uri())
    source.create_feed("replica", snapshot=True)
    source.import_records(build_records("p", 20))
    target.create_feed("events")
    run_command(addresses[0], "backup", backup)
    source.import_records(build_records("p", 20, 1))
    cursors = {"replica": read_changes(source, "replica")[1], "events": read_changes(target, "events")[1]}
    for options in ([], ["--overwrite"]):
        run_command(addresses[1], "restore", backup, *options)
        target.import_records(build_records("later", 1))
        for name, cursor in cursors.items():
            with pytest.raises(MeshvmError, match="before a restore"):
                read_changes(target, name, after=cursor)
        changes, cursors["events"] = read_changes(target, "events")
        assert summarize_changes(changes) == [("k", 0, "import")]
        changes, cursors["replica"] = read_changes(target, "replica")
        assert set(sort_records(changes)) == set(sort_records(target.export_records()))


def test_recipe_keeps_a_table_current_while_it_is_killed(client, address, run_job, tmp_path):
    (script,) = (text for _, file_name, text in list_code_blocks("feeds.md") if file_name == "sync.py")
    command = [sys.executable, "-c", script, "recipe", tmp_path / "copy.db"]
    environment = os.environ | {"MESHVM_ADDRESS": address, "PYTHONPATH": str(REPOSITORY / "python" / "src")}

    def read_table():
        with closing(sqlite3.connect(tmp_path / "copy.db", timeout=60)) as database:
            return sorted(database.execute("SELECT * FROM records"))

    client.import_records([record | {"key": "obsolete"} for record in build_records("recipe/", 300)])
    client.create_feed("recipe", partitions="recipe/", snapshot=True)
    subprocess.run(command, env=environment, check=True)
    for round_index in range(3):
        table = read_table()
        with subprocess.Popen([*command, "--follow"], env=environment) as consumer:
            run_job(f"recipe{round_index}", *({"partition": f"recipe/{index}"} for index in range(200)))
            wait_until(lambda table=table: read_table() != table)
            consumer.send_signal(signal.SIGKILL)
    subprocess.run(command, env=environment, check=True)
    assert read_table() == sort_records(client.export_records(partitions="recipe/"))
    client.delete_feed("recipe")


def test_http_follower_gets_a_later_change_and_metrics_have_the_feed(client, address):
    api = Api(address)
    api.send_request("POST /v1/feeds", {"name": "http", "partitions": "http/", "retention": "1h"})
    # The third download of a node reads its pages only on demand.
    connections = [api.open_connection() for _ in range(4)]
    responses = []
    for connection in connections:
        connection.request("GET", "/v1/feeds/http/changes?follow=true")
        responses.append(connection.getresponse())
        assert "cursor" in json.loads(responses[-1].readline())
    client.import_records(build_records("http/", 30))
    for connection, response in zip(connections, responses, strict=True):
        lines = (line for line in map(json.loads, response) if "cursor" not in line)
        assert sort_records(next(lines) for _ in range(30)) == sort_records(build_records("http/", 30))
        connection.close()
    wait_until(lambda: any(feed["retained_bytes"] for feed in api.send_request("GET /v1/overview")["feeds"]))
    assert 'meshvm_feed_retention_seconds{feed="http"} 3600' in api.send_request("GET /metrics")
    api.send_request("DELETE /v1/feeds/http")
    wait_until(lambda: "meshvm_feed_shards 0" in api.send_request("GET /metrics"))


def test_restore_of_many_snapshots_stays_below_the_limit_on_open_cuts(start_cluster, tmp_path):
    address = start_cluster()[0]["address"]
    cluster, environment = Client(address), os.environ | {"MESHVM_ADDRESS": address}
    cluster.import_records(build_records("p", 20))
    names = [f"feed{index}" for index in range(20)]
    for name in names:
        cluster.create_feed(name, snapshot=True)
    subprocess.run([find_executable(), "backup", tmp_path / "backup"], env=environment, check=True)
    command = [find_executable(), "restore", tmp_path / "backup", "--overwrite"]
    restore = subprocess.run(command, env=environment, check=True, capture_output=True, text=True)
    assert "exports or backups are in progress" not in restore.stderr
    for name in names:
        assert sort_records(read_changes(cluster, name)[0]) == sort_records(build_records("p", 20))


def test_writes_that_change_nothing_are_omitted_beyond_the_limit_of_old_values(client, run_job):
    large = [{"partition": "limit/a", "key": f"large{index:02}", "value": "x" * 1_000_000} for index in range(18)]
    client.import_records([*large, {"partition": "limit/a", "key": "unchanged", "value": 1}])
    client.create_feed("limit", partitions="limit/")
    source = """
from meshvm import delete, hop, put

def main(keys):
    hop("limit/a")
    put("unchanged", 1)
    for key in [*keys, "never-stored"]:
        delete(key)
"""
    keys = [record["key"] for record in large]
    assert run_job("limit", keys, source=source) == ["completed"]
    assert [change["key"] for change in read_changes(client, "limit")[0]] == keys
    client.delete_feed("limit")


def test_undo_gives_no_change_for_a_record_that_keeps_its_value(client, run_job):
    client.import_records([{"partition": "idle/a", "key": key, "value": 1} for key in ("equal", "returned")])
    source = """
from meshvm import delete, hop, put

def main(request):
    for value in (2, 1):
        hop("idle/a")
        put("returned", value)
        hop("elsewhere")
    hop("idle/a")
    put("equal", 1)
    delete("absent")
    put("new", 1)
"""
    assert run_job("idle", None, source=source) == ["completed"]
    client.create_feed("idle", partitions="idle/")
    client.get_job("idle").undo()
    assert summarize_changes(read_changes(client, "idle")[0]) == [("new", "deleted", "undo", "idle")]
    client.delete_feed("idle")
