"""Directories and files, and what every way of importing them must give."""

import json
from collections.abc import Mapping
from dataclasses import dataclass, field

PART_NAMES = [f"part-0123456789abcdef-0-0000{shard}-00000.jsonl" for shard in (1, 2)]
# The checksums are those of `format_row("a")` and `format_row("b")`.
PART_CHECKSUMS = ["606a142d6b432589", "67a29b53ce9dc973"]


@dataclass
class Case:
    """A name that ends with a slash is a directory. `source` is relative to the root of `files`."""

    files: dict[str, str]
    expected_values: Mapping[str, object] = field(default_factory=dict)
    expected_error: str = ""
    expected_warnings: tuple[str, ...] = ()
    source: str = ""
    options: dict[str, str] = field(default_factory=dict)


def format_row(key, value=1):
    return json.dumps({"partition": "p", "key": key, "n": value}) + "\n"


def create_export(**changes):
    """Return the files of an export. A change replaces the manifest or a part, or removes it with `None`."""
    rows = [format_row("a"), format_row("b")]
    entries = [
        {"name": name, "record_count": 1, "byte_count": len(row), "xxh3": checksum}
        for name, row, checksum in zip(PART_NAMES, rows, PART_CHECKSUMS, strict=True)
    ]
    totals = {"record_count": 2, "byte_count": sum(map(len, rows))}
    manifest = json.dumps(totals | {"files": entries[: changes.pop("entry_count", 2)]})
    contents = {"first": rows[0], "second": rows[1], "manifest": changes.pop("prefix", "") + manifest} | changes
    names = [*PART_NAMES, "_manifest.json"]
    return {name: content for name, content in zip(names, contents.values(), strict=True) if content is not None}


def move_files(directory, files):
    return {f"{directory}/{name}": content for name, content in files.items()}


def format_stream_log(*names):
    return "\n".join(["v1", *(json.dumps({"path": f"s3a://origin/table/{name}", "action": "add"}) for name in names)])


def format_commit(added, removed=()):
    return json.dumps({"added": added, "removed": list(removed)})


A, B = format_row("a"), format_row("b")
ONLY_A, BOTH = {"a": {"n": 1}}, {"a": {"n": 1}, "b": {"n": 1}}
DELETED_ROWS, NO_FILES = "may include deleted rows", "the directory has no files"
DELTA_TABLE = {"_delta_log/0.json": "{}", "day=1/hour=2/a.jsonl": A}
STREAM = {"x/a.jsonl": A, "y/b.jsonl": B, "_spark_metadata/0": format_stream_log("x/a.jsonl")}
FIRST_PART, SECOND_PART = "part-0-tid-1-x.jsonl", "part-0-tid-2.jsonl"
TRANSACTION = {FIRST_PART: A, "_started_1": "", "_committed_1": format_commit([FIRST_PART])}
UNFINISHED_TABLE = {"day=1/hour=2/a.jsonl": A, "_temporary/0/day=1/hour=2/b.jsonl": B}
HEADER = "partition,key,n\n"

CASES = {
    "directory markers": Case({"a/": "", "a/a.jsonl": A, "b.parquet/": "", "c/": "", "_SUCCESS": ""}, ONLY_A),
    "only directory markers": Case({"day=1/": "", "day=2.csv/": "", "day=3.parquet/": ""}, {}, NO_FILES),
    "only empty parts": Case({"part-0.jsonl": "", "_SUCCESS": ""}),
    "only an empty part of JSON": Case({"part-0.json": "", "_SUCCESS": ""}),
    "directory precedes a longer name": Case({"a/b.jsonl": format_row("a", 0), "a-fix.jsonl": A}, ONLY_A),
    "export": Case(create_export(), BOTH),
    "manifest with a byte order mark": Case(create_export(prefix="\ufeff", second=None), {}, "is missing or empty"),
    "manifest of zeros": Case(create_export(manifest="\0" * 99, second=None), {}, "json: the file is damaged"),
    "manifest of another tool": Case(create_export(manifest="{}"), {}, "json: the file is damaged"),
    "manifest without an entry": Case(create_export(entry_count=1, second=None), {}, "do not add up"),
    "only a damaged manifest": Case({"a.jsonl": A, "x/_manifest.json": "\0"}, {}, "json: the file is damaged"),
    "absent manifest": Case(create_export(manifest=None), {}, "_manifest.json: the file is missing"),
    "absent nested manifest": Case(
        move_files("x", create_export()) | move_files("y", create_export(manifest=None, first=None, second="")),
        expected_error="y/_manifest.json: the file is missing",
    ),
    "edited export": Case(create_export(second=None) | {"_manifest.ignored": ""}, ONLY_A),
    "other files with a manifest": Case(
        {"part-00000-c000.jsonl": A, "_manifest.json": '{"files": ["part-00000-c000.jsonl"]}'}, ONLY_A
    ),
    "Delta table": Case(DELTA_TABLE, {}, DELETED_ROWS),
    "Delta partition": Case(DELTA_TABLE, {}, DELETED_ROWS, source="day=1/hour=2"),
    "Delta file": Case(DELTA_TABLE, {}, DELETED_ROWS, source="day=1/hour=2/a.jsonl"),
    "below a marker of a Delta table": Case(DELTA_TABLE | {"_other/x/a.jsonl": A}, ONLY_A, source="_other/x"),
    "Hudi partition": Case(
        {".hoodie/hoodie.properties": "x", "2027/01/a.jsonl": A}, {}, DELETED_ROWS, source="2027/01"
    ),
    "Iceberg partition": Case(
        {"metadata/v1.metadata.json": "{}", "data/x/a.jsonl": A}, {}, DELETED_ROWS, source="data/x"
    ),
    "Iceberg table of a catalog": Case(
        {"metadata/00001-2dd664f9-d2c4-4ffe-878f-c6c70c1fb0cb.gz.metadata.json": "{}", "data/a.jsonl": A},
        expected_error=DELETED_ROWS,
        source="data",
    ),
    "metadata of another tool": Case({"metadata/a.metadata.json": "{}", "data/a.jsonl": A}, ONLY_A, source="data"),
    "committed stream": Case(
        STREAM
        | {"_spark_metadata/0": "?", "_spark_metadata/9.compact": format_stream_log("x/a.jsonl")}
        | {"_spark_metadata/10": format_stream_log("y/b.jsonl")},
        BOTH,
    ),
    "uncommitted stream": Case(STREAM, {}, "does not list this file"),
    "uncommitted partition of a stream": Case(STREAM, {}, "does not list this file", source="y"),
    "committed partition of a stream": Case(STREAM, ONLY_A, source="x"),
    "incomplete stream": Case(
        STREAM | {"_spark_metadata/1": format_stream_log("y/b.jsonl", "c.jsonl")}, {}, '"c.jsonl", which is missing'
    ),
    "incomplete partition of a stream": Case(
        STREAM | {"_spark_metadata/1": format_stream_log("x/c.jsonl")}, {}, '"c.jsonl", which is missing', source="x"
    ),
    "stream that lacks a file of another partition": Case(
        {"table/a.jsonl": A, "_spark_metadata/0": format_stream_log("table/a.jsonl", "y/c.jsonl")},
        ONLY_A,
        source="table",
    ),
    "file without a transaction id": Case(TRANSACTION | {"b.jsonl": B}, BOTH),
    "markers of another tool": Case({"a.jsonl": A, "_started_at": "x", "_committed_offsets": "x"}, ONLY_A),
    "committed and vacuumed transactions": Case(TRANSACTION | {SECOND_PART: B}, BOTH),
    "uncommitted transaction": Case(TRANSACTION | {SECOND_PART: B, "_started_2": ""}, {}, "has not committed it"),
    "overwritten transaction": Case(
        TRANSACTION | {SECOND_PART: B, "_committed_2": format_commit([SECOND_PART], [FIRST_PART])},
        expected_error="has removed this file",
    ),
    "incomplete transaction": Case(
        TRANSACTION | {"_committed_2": format_commit([SECOND_PART])}, {}, "which is missing"
    ),
    "unfinished job": Case({"a.jsonl": A, "_temporary/0/b.jsonl": B}, {}, "there is no _SUCCESS"),
    "partition of an unfinished job": Case(UNFINISHED_TABLE, {}, "there is no _SUCCESS", source="day=1/hour=2"),
    "partition of a finished job": Case(
        UNFINISHED_TABLE | {"_SUCCESS": ""}, {"a": {"n": 1, "day": "1", "hour": "2"}}, source="day=1"
    ),
    "directory beside an unfinished job": Case({"x/a.jsonl": A, "_temporary/0/b.jsonl": B}, ONLY_A, source="x"),
    "unfinished upload of Hadoop": Case({"a.jsonl": A, "b.jsonl._COPYING_": B}, {}, "an unfinished upload"),
    "unfinished download": Case({"a.jsonl": A, "b.jsonl.part": B}, {}, "an unfinished upload"),
    "options": Case(
        {"a.csv": "partition,key,n,m\np,a,01,NA\n"},
        {"a": {"n": 1, "m": None}},
        source="a.csv",
        options={"column_type": "n=int", "null": "NA"},
    ),
    "text among numbers": Case(
        {"a.csv": HEADER + "p,a,1\np,b,n/a\n"},
        {"a": {"n": "1"}, "b": {"n": "n/a"}},
        expected_warnings=('line 3: "n/a" is not a number',),
        source="a.csv",
    ),
    "column that is empty in some files": Case(
        {
            "a.csv": "partition,key,n,text,none\np,a,,,\n",
            "b.csv": "partition,key,n,text,none\np,b,1,x,\n",
            "c.csv": "partition,key,n,text,none\np,c,,,\n",
        },
        {key: {"n": n, "text": text, "none": ""} for key, n, text in [("a", None, ""), ("b", 1, "x"), ("c", None, "")]},
    ),
    "declared column that no row has": Case(
        {"a.jsonl": A},
        ONLY_A,
        expected_warnings=('the column "m", which no row has',),
        source="a.jsonl",
        options={"column_type": "m=str"},
    ),
    "declared column that one file has": Case(
        {"a.jsonl": A, "b.jsonl": '{"partition": "p", "key": "b"}'},
        {"a": {"n": "1"}, "b": {}},
        options={"column_type": "n=str"},
    ),
    "skipped file and different types": Case(
        {"a.csv": HEADER + "p,a,1\n", "b.csv": HEADER + "p,b,x\n", "_c.csv": HEADER},
        {"a": {"n": 1}, "b": {"n": "x"}},
        expected_warnings=("_c.csv is skipped", '"n" has the type int in'),
    ),
}
