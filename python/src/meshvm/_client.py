"""The client of a cluster."""

import atexit
import dis
import logging
import multiprocessing.util
import os
import sys
import weakref
from collections import deque
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from datetime import timedelta
from types import FrameType
from typing import Any, Literal, TypedDict, Unpack, cast

from meshvm._error import MeshvmError
from meshvm._feed import FeedReader
from meshvm._options import (
    CallOptions,
    DryRunOptions,
    Duration,
    ExportOptions,
    ImportOptions,
    JobFilterOptions,
    LaunchOptions,
    ListOptions,
    OperationOptions,
    Priority,
    RestoreOptions,
    ResultsOptions,
    RetryOptions,
    RunOptions,
    format_duration,
    format_options,
    format_value,
)
from meshvm._release import wait_for_releases
from meshvm._result import CombinedResult, Result
from meshvm._rows import FilePath, Rows, unpack_series
from meshvm._stream import CallReader, Stream


class Record(TypedDict):
    """One line of `meshvm import` and `meshvm export`."""

    partition: str
    key: str
    value: Any


@dataclass(frozen=True)
class Partitions:
    """The inputs of a pass over stored data: `{"partition": name}`, with the id `name`, for each name with `prefix`."""

    prefix: str = ""


Inputs = Rows | Partitions | None
_VARIABLE_NAMES = ("MESHVM_ADDRESS", "MESHVM_CREDENTIALS", "MESHVM_TOKEN", "MESHVM_REQUEST_TIMEOUT", "MESHVM_GATEWAYS")


class Client:
    """A cluster, reached at `address` (`HOST:PORT[,...]`). Threads and forked processes may share a client.

    The defaults of the arguments are `MESHVM_ADDRESS`, `MESHVM_CREDENTIALS`, `MESHVM_TOKEN`, `MESHVM_REQUEST_TIMEOUT`
    (seconds) and `MESHVM_GATEWAYS`, from `environment` or else from that of the process. They are fixed once the client
    has an address. Every method raises `MeshvmError` for a compile error, a refused request or an unreachable cluster.
    `options` are those of the corresponding command.
    """

    def __init__(
        self,
        address: str | None = None,
        *,
        credentials: FilePath | None = None,
        token: str | None = None,
        request_timeout: int | None = None,
        gateways: int | None = None,
        environment: Mapping[str, str] | None = None,
    ) -> None:
        # Programs and `meshvm.testing` also work from a source tree in which the extension module is not built.
        from meshvm._native import ConnectionCache

        arguments = {
            "ADDRESS": address,
            "CREDENTIALS": credentials,
            "TOKEN": token,
            "REQUEST_TIMEOUT": request_timeout,
            "GATEWAYS": gateways,
        }
        self._environment = dict(environment or {})
        for name, value in arguments.items():
            if value is not None:
                self._environment[f"MESHVM_{name}"] = format_value(value)
        self._fix_settings()
        self._connections = ConnectionCache()

    def check(self, program: FilePath) -> None:
        """Compile the file `program` without contacting the cluster."""
        self._start_call("check", program).read_summary()

    def import_records(self, records: Rows, **options: Unpack[ImportOptions]) -> dict[str, Any]:
        """Store `records`, and return the counts of `meshvm import --json`, such as `record_count`.

        If `records` is a URL, the nodes read its files, and the result is the status of that operation.
        """
        paths, rows = _split_paths_and_rows(records)
        return self._start_call("import", *paths, options=options, rows=rows).read_summary()

    def export_records(self, **options: Unpack[ExportOptions]) -> Stream[Record]:
        """Stream the records of the cluster as of one instant.

        If `output` is a URL, the nodes write them there, and `wait()` returns the status of that operation.
        """
        return Stream(self._start_call("export", options=options), lambda row: cast(Record, row))

    def get(self, partition: str, key: str | int) -> Any:
        """Return the value of a record, or `None` if there is none."""
        key = format_value(key)
        # A key sorts before every longer key that it is a prefix of.
        return dict(self.scan(partition, key, limit=1)).get(key)

    def scan(
        self, partition: str, prefix: str = "", *, start_after: str | None = None, limit: int | None = None
    ) -> Stream[tuple[str, Any]]:
        """Stream `(key, value)` for the keys of `partition` that start with `prefix`, in key order."""
        options = {"prefix": prefix, "start_after": start_after, "limit": limit}
        return Stream(self._start_call("scan", partition, options=options), lambda row: (row["key"], row["value"]))

    def run(self, program: FilePath, inputs: Inputs = None, **options: Unpack[RunOptions]) -> "Run":
        """Launch one program per `{"id", "input"}` row of `inputs`, and stream the results as they arrive.

        After a crash, the same call launches only what is missing and yields every result. Without `job_id`, that
        holds until the iteration has ended. A call that is a statement by itself waits for every result, and raises
        `MeshvmError` unless all programs have completed.

        With `combine=True`, it yields the results of the unsuccessful programs or, without any, one `CombinedResult`.
        """
        return _create_run(self, self._start_run("run", program, inputs, options), sys._getframe().f_back)

    def dry_run(self, program: FilePath, inputs: Inputs = None, **options: Unpack[DryRunOptions]) -> Stream[Result]:
        """Run each program against the current records, and stream its result with `writes`. No write is applied."""
        return Stream(self._start_run("dry-run", program, inputs, options), Result.from_json)

    def launch(self, program: FilePath, inputs: Inputs = None, **options: Unpack[LaunchOptions]) -> "Job":
        """Launch one program per `{"id", "input"}` row of `inputs`, and return once every launch is durable.

        A call with the same `job_id` launches only what is missing. Without `job_id`, the job is chosen as by `run`.
        """
        reader = self._start_run("launch", program, inputs, options)
        return reader.finish(lambda: Job(self, reader.read_summary()["job_id"]))

    def get_job(self, job_id: str) -> "Job":
        """Return a handle for the job `job_id`, without checking that it exists."""
        return Job(self, job_id)

    def call(
        self, job_id: str, program: FilePath | None = None, *, id: str, input: Any, **options: Unpack[CallOptions]
    ) -> Result:
        """Launch one program in the job `job_id` and return its result. A call with the same `id` returns it again.

        `program` and its budgets and parameters are needed only to create the job. The call is repeated while the job
        is overloaded. Unless it starts within `start_timeout` seconds, its status is `expired`.
        """
        operands = [job_id] if program is None else [job_id, program]
        reader = self._start_call("call", *operands, options={"id": id, "input": input, **options})
        (result,) = Stream(reader, Result.from_json)
        return result

    def list_jobs(self, **options: Unpack[ListOptions]) -> list[dict[str, Any]]:
        """Return the matching jobs, oldest first, as `meshvm job list --json` describes them.

        `limit` selects the newest ones. For the next page, pass the id of the first as `before`.
        """
        return list(self._start_call("list-jobs", options=options).read_summary()["jobs"])

    def delete_jobs(self, *, dry_run: bool = False, **options: Unpack[JobFilterOptions]) -> list[str]:
        """Delete the finished jobs that match `options`, which must include `older_than`, and return their ids."""
        return list(self._start_call("delete-jobs", options={"dry_run": dry_run, **options}).read_summary()["deleted"])

    def get_retention(self) -> timedelta | None:
        """Return how long the cluster keeps a finished job, or `None` if it deletes none."""
        seconds = self._start_call("get-retention").read_summary()["retention_seconds"]
        return None if seconds is None else timedelta(seconds=seconds)

    def set_retention(self, retention: Duration | None) -> None:
        """Make the cluster delete each finished job `retention` after its last result, or never if it is `None`."""
        self._start_call("set-retention", "off" if retention is None else format_duration(retention)).read_summary()

    def create_token(self, name: str, *, role: Literal["reader", "writer", "admin"]) -> str:
        """Create a named token and return its secret, of which the cluster keeps only a hash."""
        return str(self._start_call("create-token", name, role).read_summary()["token"])

    def list_tokens(self) -> list[dict[str, Any]]:
        """Return the `name`, `role` and `created_at_ms` of each named token."""
        return list(self._start_call("list-tokens").read_summary()["tokens"])

    def revoke_token(self, name: str) -> list[int]:
        """Revoke a token, also for its open connections. Return the ids of the nodes that have not confirmed that."""
        return list(self._start_call("revoke-token", name).read_summary()["pending_nodes"])

    def upgrade_cluster(self) -> dict[str, Any]:
        """Activate the version that all nodes have installed. Return `previous_version` and `cluster_version`."""
        return self._start_call("upgrade-cluster").read_summary()

    def create_backup(self, url: str, **options: Unpack[OperationOptions]) -> dict[str, Any]:
        """Make the nodes add a restore point to `url`. Return the operation's status, with `restore_point`."""
        return self._start_call("create-backup", url, options=options).read_summary()

    def list_backups(self, url: str) -> list[dict[str, Any]]:
        """Return the restore points at `url`, the oldest first."""
        return list(self._start_call("list-backups", url).read_summary()["restore_points"])

    def prune_backups(self, url: str, *, keep: int, **options: Unpack[OperationOptions]) -> dict[str, Any]:
        """Delete all but the latest `keep` restore points at `url`. Return the operation's status."""
        return self._start_call("prune-backups", url, options={"keep": keep, **options}).read_summary()

    def restore_backup(self, url: str, **options: Unpack[RestoreOptions]) -> dict[str, Any]:
        """Make the nodes load the latest restore point at `url`, or the one `at`. Return the operation's status."""
        return self._start_call("restore-backup", url, options=options).read_summary()

    def create_feed(
        self, name: str, *, partitions: str = "", retention: Duration | None = None, snapshot: bool = False
    ) -> dict[str, Any]:
        """Start to keep the changes of the partitions with the prefix `partitions`, by default for 7 days.

        With `snapshot`, the feed begins with their records. A repeat with the same arguments succeeds.
        """
        options = {"partitions": partitions, "retention": retention, "snapshot": snapshot}
        return self._start_call("create-feed", name, options=options).read_summary()

    def list_feeds(self) -> list[dict[str, Any]]:
        """Return the definition, `retained_bytes` and `lag_seconds` of each feed."""
        return list(self._start_call("list-feeds").read_summary()["feeds"])

    def read_feed(
        self, name: str, *, after: str | None = None, follow: bool = False, part: str | tuple[int, int] | None = None
    ) -> FeedReader:
        """Stream the changes after the cursor `after`. `part` is `"I/N"` or `(I, N)`, where `I` counts from 0."""
        part_text = "/".join(map(format_value, part)) if isinstance(part, tuple) else part
        options = {"after": after, "follow": follow, "part": part_text}
        return FeedReader(Stream(self._start_call("read-feed", name, options=options), dict))

    def delete_feed(self, name: str) -> None:
        """Delete a feed, and free the space of its changes."""
        self._start_call("delete-feed", name).read_summary()

    def add_location(self, name: str, url: str) -> None:
        """Allow the nodes to read and write below `url`, which starts with s3://, gs://, az:// or file://."""
        self._start_call("add-location", name, url).read_summary()

    def list_locations(self) -> list[dict[str, Any]]:
        """Return the `name` and `url` of each location."""
        return list(self._start_call("list-locations").read_summary()["locations"])

    def remove_location(self, name: str) -> None:
        """Forbid a location again, and leave its files."""
        self._start_call("remove-location", name).read_summary()

    def list_operations(self, *, limit: int = 100) -> list[dict[str, Any]]:
        """Return the status of the latest `limit` operations, the latest first."""
        return list(self._start_call("list-operations", format_value(limit)).read_summary()["operations"])

    def get_operation_status(self, operation_id: str) -> dict[str, Any]:
        """Return the object of `meshvm operation status --json`, with `state`, `progress` and `error`."""
        return self._start_call("get-operation", operation_id).read_summary()

    def wait_for_operation(self, operation_id: str) -> dict[str, Any]:
        """Return the status of an operation once it has succeeded. Raise `MeshvmError` if it fails or is cancelled."""
        return self._start_call("wait-for-operation", operation_id).read_summary()

    def cancel_operation(self, operation_id: str) -> dict[str, Any]:
        """Stop an operation, and return its status once it has removed its files."""
        return self._start_call("cancel-operation", operation_id).read_summary()

    def _fix_settings(self) -> None:
        """Take the missing settings from the process once there is an address, so that the cluster never changes."""
        settings = {name: os.environ.get(name, "") for name in _VARIABLE_NAMES} | self._environment
        if settings["MESHVM_ADDRESS"]:
            self._environment = settings

    def _start_run(self, mode: str, program: FilePath, inputs: Inputs, options: Mapping[str, Any]) -> CallReader:
        modes, rows = {"detach": mode == "launch", "dry_run": mode == "dry-run"}, None
        if names := options.keys() & modes:
            raise TypeError(f"unexpected keyword argument {min(names)!r}")
        if isinstance(inputs, Partitions):
            options = dict(**options, partitions=inputs.prefix)
        elif inputs is not None:
            paths, rows = _split_paths_and_rows(inputs)
            options = dict(**options, inputs=paths)
        return self._start_call("run", program, options={**modes, **options}, rows=rows)

    def _start_call(
        self, command: str, *operands: FilePath, options: Mapping[str, Any] = {}, rows: object = None
    ) -> CallReader:
        self._fix_settings()

        def get_variable(name: str) -> str:
            return self._environment.get(name, "")

        settings = {
            "addresses": [address for address in get_variable("MESHVM_ADDRESS").split(",") if address],
            "credentials": get_variable("MESHVM_CREDENTIALS") or None,
            "token": get_variable("MESHVM_TOKEN") or None,
            "request_timeout": int(seconds) if (seconds := get_variable("MESHVM_REQUEST_TIMEOUT")) else None,
            "gateways": int(count) if (count := get_variable("MESHVM_GATEWAYS")) else None,
        }
        arguments = [command, *format_options(options), "--", *(os.fspath(operand) for operand in operands)]
        if command in ("run", "retry-job", "delete-jobs"):
            wait_for_releases(get_variable("MESHVM_ADDRESS"))
        reader = CallReader(self._connections.start_call(settings, arguments, rows), get_variable("MESHVM_ADDRESS"))
        if options.get("output") is not None:
            reader.read_summary("result_count")
        return reader


class Run(Stream[Result]):
    """The results of `Client.run`. The programs are launched in the background, whether or not it is iterated."""

    def __init__(self, client: Client, reader: CallReader) -> None:
        super().__init__(reader, Result.from_json)
        self.job = Job(client, reader.read_summary("job_id")["job_id"])
        self._unread_count: int = reader.summary.pop("expected_count", 0)
        self._has_discarded_results = False
        self._register_finalizer("job %s is launched, but its results were not read")

    def __iter__(self) -> Iterator[Result]:
        return _RunIterator(self)

    def __next__(self) -> Result:
        try:
            result = super().__next__()
            self._unread_count = 0 if isinstance(result, CombinedResult) else self._unread_count - 1
            if self._unread_count == 0:
                self._finish_reading()
            return result
        except StopIteration:
            raise
        except BaseException:
            # Reading on after a KeyboardInterrupt could skip this result.
            self._reader.close()
            raise

    def _finish_reading(self) -> None:
        # Its parent ends a daemon, such as a worker of a `Pool`, with SIGTERM, after which no finalizer runs.
        if multiprocessing.current_process().daemon:
            self._reader.record_delivery()
        self._register_finalizer("job %s is not released, because its iterator was neither exhausted nor closed")

    def _register_finalizer(self, warning: str) -> None:
        arguments = (self._reader, warning, os.getpid(), _get_exception_ids())
        self._finalizer = weakref.finalize(self, _complete_launch, *arguments)
        if multiprocessing.parent_process():
            # A forked child exits without calling the functions of `atexit`.
            multiprocessing.util.Finalize(self, self._finalizer, exitpriority=0)

    def _begin_reading(self) -> CallReader:
        if self._has_discarded_results:
            raise MeshvmError(f"job {self.job.id!r} ran as a statement, which has discarded its results")
        self._finalizer.detach()
        return self._reader


class _RunIterator(Iterator[Result]):
    """Separates `Run.close` from the `close` that `yield from` calls when its generator is dropped."""

    def __init__(self, run: Run) -> None:
        self._run = run

    def __next__(self) -> Result:
        return self._run.__next__()

    def __getattr__(self, name: str) -> Any:
        return getattr(object.__getattribute__(self, "_run"), name)

    def close(self) -> None:
        """Stop the run unless it has yielded every result, in which case its finalizer ends it."""
        if self._run._unread_count != 0:
            self._run.close()


@dataclass(frozen=True)
class Job:
    """A named set of programs on a cluster."""

    client: Client
    id: str

    def stream_results(self, **options: Unpack[ResultsOptions]) -> Stream[Result]:
        """Wait for the job's results and yield each once, in no particular order. Every call starts from the first.

        If the launch was interrupted or a recovery has abandoned programs, this raises `MeshvmError` after the results.
        """
        return Stream(self.client._start_call("read-results", self.id, options=options), Result.from_json)

    def get_status(self) -> dict[str, Any]:
        """Return the output of `meshvm job status --json`."""
        return self.client._start_call("get-status", self.id).read_summary()

    def retry(self, program: FilePath | None = None, **options: Unpack[RetryOptions]) -> Run:
        """Launch the unsuccessful programs again, optionally with new source, and stream the latest result of every id.

        It is resumed and ended like `Client.run`.
        """
        operands = [self.id] if program is None else [self.id, program]
        return _create_run(
            self.client, self.client._start_call("retry-job", *operands, options=options), sys._getframe().f_back
        )

    def get_source(self) -> dict[str, Any]:
        """Return the output of `meshvm job source --json`: `file_name`, `source`, `modules` and `parameters`."""
        return self.client._start_call("get-source", self.id).read_summary()

    def stream_changes(self) -> Iterator[dict[str, Any]]:
        """Yield the lines of `meshvm job changes`: `id`, `partition`, `key`, and `before` or `after` or both."""
        return Stream(self.client._start_call("read-changes", self.id), dict)

    def undo(self, *, dry_run: bool = False) -> dict[str, Any]:
        """Close the finished job and revert its changes. After a crash, the same call continues.

        Return `reverted_count`, `conflict_count`, and as `conflicts` the records that later writes have made it skip.
        """
        stream = Stream(self.client._start_call("undo-job", self.id, options={"dry_run": dry_run}), dict)
        return {"conflicts": list(stream), **stream.wait()}

    def get_profile(self) -> dict[str, Any]:
        """Return the output of `meshvm job profile --json`."""
        return self.client._start_call("get-profile", self.id).read_summary()

    def trace_program(self, program_id: str) -> dict[str, Any]:
        """Return the output of `meshvm program trace --json`."""
        return self.client._start_call("trace-program", self.id, program_id).read_summary()

    def pause(self) -> None:
        """Stop the job's programs between two stops, until `resume`. Atomic ones first end their attempts."""
        self.client._start_call("pause-job", self.id).read_summary()

    def resume(self) -> None:
        """Continue a paused job."""
        self.client._start_call("resume-job", self.id).read_summary()

    def set_priority(self, priority: Priority) -> None:
        """Set the share of a busy cluster that the job and its retries get."""
        self.client._start_call("set-priority", self.id, priority).read_summary()

    def cancel(self) -> None:
        """End each unfinished program at its next stop, with the status `cancelled`. Its earlier writes remain."""
        self.client._start_call("cancel-job", self.id).read_summary()

    def delete(self) -> None:
        """Cancel the job and remove its results. Its id cannot be used again."""
        self.client._start_call("delete-job", self.id).read_summary()


def _split_paths_and_rows(rows: Rows) -> tuple[list[str], object]:
    """Rows in memory take the role of the command line's standard input."""
    items: Any = [rows] if isinstance(rows, str | os.PathLike) else rows
    if isinstance(items, list | tuple | set) and items and all(isinstance(item, str | os.PathLike) for item in items):
        return [os.fspath(path) for path in items], None
    return ["-"], unpack_series(rows)


def _is_return_value_discarded(caller: FrameType) -> bool:
    following = (item.opname for item in dis.get_instructions(caller.f_code) if item.offset > caller.f_lasti)
    return next(following, None) == "POP_TOP"


def _is_direct_call(caller: FrameType) -> bool:
    """Whether the current expression of `caller` is `x.run(...)` or `x.retry(...)`, unlike `runs.extend(map(...))`."""
    *earlier, call = (item for item in dis.get_instructions(caller.f_code) if item.offset <= caller.f_lasti)
    start, end = _get_span(call)
    # From Python 3.13 on, the keyword names are a constant with the span of the callee.
    if call.opname == "CALL_KW":
        earlier.pop()
    # The operands of the callee begin with the call and end before it. The last of them is the callee itself.
    operands = [
        item
        for item in earlier
        if (span := _get_span(item))[0] == start and span[1] != end and item.opname not in ("PUSH_NULL", "KW_NAMES")
    ]
    if None in start or not operands:
        return False
    return operands[-1].opname in ("LOAD_ATTR", "LOAD_METHOD") and operands[-1].argval in ("run", "retry")


def _get_span(instruction: dis.Instruction) -> tuple[tuple[int | None, int | None], ...]:
    """Return the line and column of the start and of the end of the source of `instruction`."""
    positions = instruction.positions or dis.Positions(None, None, None, None)
    return (positions.lineno, positions.col_offset), (positions.end_lineno, positions.end_col_offset)


def _create_run(client: Client, reader: CallReader, caller: FrameType | None) -> Run:
    """Also end the run if its results are in a file, or if `caller` discards the value of its call."""
    run = Run(client, reader)
    if not caller or not _is_return_value_discarded(caller):
        return run._begin_reading().finish(lambda: run) if "result_count" in reader.summary else run
    # The discarded value may be that of a builtin, which has called the method and still uses `run`.
    keeps_results, lines = not _is_direct_call(caller), deque[bytes]()

    def read_failures() -> MeshvmError | None:
        while keeps_results and reader.read_event():
            pass
        lines.extend(reader.lines)
        return _find_failures(reader.read_summary())

    if error := run._begin_reading().finish(read_failures):
        raise error
    reader.lines, run._unread_count, run._has_discarded_results = lines, -1, not keeps_results
    return run


def _find_failures(summary: dict[str, Any]) -> MeshvmError | None:
    if error := summary.get("combine_error"):
        return MeshvmError(f"job {summary['job_id']!r} has no combined value: {error['type']}: {error['message']}")
    counts = {"unknown": summary["unknown_count"], **summary["status_counts"], "completed": 0}
    failures = ", ".join(f"{count} {status}" for status, count in counts.items() if count)
    return MeshvmError(f"programs of job {summary['job_id']!r} did not complete: {failures}") if failures else None


def _get_exception_ids() -> set[int]:
    """Identify the last uncaught exception, if there is one."""
    return {id(sys.last_value)} if hasattr(sys, "last_value") else set()


def _complete_launch(reader: CallReader, warning: str, process_id: int, earlier_exception_ids: set[int]) -> None:
    """Runs when a `Run` that has yielded none or all of its results is dropped, or when the interpreter exits."""
    if os.getpid() == process_id:
        job_id = reader.read_summary("is_launch_complete")["job_id"]
        logging.getLogger("meshvm").warning(warning, job_id)
        # After a crash, the same call is a repeat and resumes the job.
        if _get_exception_ids() <= earlier_exception_ids:
            reader.call.discard_results()
            # A finalizer cannot see an exception that is propagating, as from the body of a loop over the results.
            atexit.unregister(_close_after_crash)
            atexit.register(_close_after_crash, reader, process_id, earlier_exception_ids)


def _close_after_crash(reader: CallReader, process_id: int, earlier_exception_ids: set[int]) -> None:
    """Make the most recently dropped run resumable if an uncaught exception ends the interpreter."""
    if os.getpid() == process_id and not _get_exception_ids() <= earlier_exception_ids:
        reader.close()
