"""The client of a cluster."""

import json
import os
import tempfile
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any, Literal, TypedDict, Unpack

from meshvm._command import MeshvmError, format_options, stream_lines
from meshvm._result import Result

FilePath = str | os.PathLike[str]
Rows = FilePath | Iterable[Mapping[str, Any]]
Placement = Literal["auto", "move", "fetch"]
ColumnTypes = Mapping[str, Literal["str", "int", "float", "decimal", "bool", "json"]]
# Exit code 1 means that some programs did not complete, which their results report.
RESULT_EXIT_CODES = (0, 1)


class Record(TypedDict):
    """One line of `meshvm import` and `meshvm export`."""

    partition: str
    key: str
    value: Any


class DryRunOptions(TypedDict, total=False):
    """The keyword arguments of `Client.dry_run`: the options of `meshvm run` with these names. `None` omits one."""

    gas: int | None
    max_hops: int | None
    id_column: str | None
    column_types: ColumnTypes | None


class RunOptions(DryRunOptions, total=False):
    """The keyword arguments of `Client.run` and `Client.launch`."""

    job_id: str | None
    max_attempts: int | None
    rate: int | None
    placement: Placement | None
    retry_failed: str | None
    repeat_writes: bool


@dataclass(frozen=True)
class Partitions:
    """The inputs of a pass over stored data: `{"partition": name}`, with the id `name`, for each name with `prefix`."""

    prefix: str = ""


@contextmanager
def _open_as_file(rows: Rows) -> Iterator[str]:
    """Yield the path of `rows`, after writing an iterable to a temporary JSON Lines file."""
    if isinstance(rows, str | os.PathLike):
        yield os.path.abspath(rows)
        return
    with tempfile.NamedTemporaryFile("w", suffix=".jsonl") as file:
        file.writelines(json.dumps(dict(row)) + "\n" for row in rows)
        file.flush()
        yield file.name


@contextmanager
def _open_inputs(inputs: Rows | Partitions) -> Iterator[str]:
    """Yield the option of `meshvm run` that names `inputs`."""
    if isinstance(inputs, Partitions):
        yield f"--partitions={inputs.prefix}"
        return
    with _open_as_file(inputs) as path:
        yield f"--inputs={path}"


def _format_types(column_types: ColumnTypes | None) -> list[str]:
    return [f"--column-type={column}={type_name}" for column, type_name in (column_types or {}).items()]


def _format_run_options(options: Mapping[str, Any], accepted: type[DryRunOptions]) -> list[str]:
    if unknown_names := options.keys() - accepted.__annotations__.keys():
        raise TypeError(f"unexpected keyword argument {min(unknown_names)!r}")
    return format_options(**{**options, "column_types": None}) + _format_types(options.get("column_types"))


class Client:
    """A cluster, reached at `address` (`HOST:PORT[,...]`, by default `MESHVM_ADDRESS`).

    `environment` adds variables for the `meshvm` executable, such as its credentials. Every method raises
    `MeshvmError` for a compile error, a refused request or an unreachable cluster.
    """

    def __init__(self, address: str | None = None, *, environment: Mapping[str, str] | None = None) -> None:
        self._environment = dict(environment or {})
        if address is not None:
            self._environment["MESHVM_ADDRESS"] = address

    def check(self, program: FilePath) -> None:
        """Compile the file `program` without contacting the cluster."""
        self._execute("check", os.path.abspath(program))

    def import_records(
        self,
        records: Rows,
        *,
        partition_column: str | None = None,
        key_column: str | None = None,
        column_types: ColumnTypes | None = None,
    ) -> None:
        """Store `records`: `Record` dicts, a JSON Lines file, or a CSV file with the two named columns."""
        options = format_options(partition_column=partition_column, key_column=key_column) + _format_types(column_types)
        with _open_as_file(records) as path:
            self._execute("import", *options, path)

    def export_records(self) -> Iterator[Record]:
        """Stream every record of the cluster."""
        return self._stream_json("export")

    def get(self, partition: str, key: str) -> Any:
        """Return the value of a record, or `None` if there is none."""
        # A key sorts before every longer key that it is a prefix of.
        return dict(self.scan(partition, key, limit=1)).get(key)

    def scan(
        self, partition: str, prefix: str = "", *, start_after: str | None = None, limit: int | None = None
    ) -> Iterator[tuple[str, Any]]:
        """Stream `(key, value)` for the keys of `partition` that start with `prefix`, in key order."""
        options = format_options(prefix=prefix, start_after=start_after, limit=limit)
        return ((record["key"], record["value"]) for record in self._stream_json("scan", *options, "--", partition))

    def run(self, program: FilePath, inputs: Rows | Partitions, **options: Unpack[RunOptions]) -> Iterator[Result]:
        """Launch one program per `{"id", "input"}` row of `inputs`, and stream the results as they arrive.

        Nothing is launched until the iteration starts. After a crash, the same call launches only what is missing
        and yields every result. Without `job_id` it resumes an identical job that was interrupted, if there is one.
        """
        return self._stream_run(program, inputs, "--await-reader", *_format_run_options(options, RunOptions))

    def dry_run(
        self, program: FilePath, inputs: Rows | Partitions, **options: Unpack[DryRunOptions]
    ) -> Iterator[Result]:
        """Run each program against the current records, and stream its result with `writes`. No write is applied."""
        return self._stream_run(program, inputs, "--dry-run", *_format_run_options(options, DryRunOptions))

    def launch(self, program: FilePath, inputs: Rows | Partitions, **options: Unpack[RunOptions]) -> "Job":
        """Launch one program per `{"id", "input"}` row of `inputs`, and return once every launch is durable.

        A call with the same `job_id` launches only what is missing. Without `job_id`, the job is chosen as by `run`.
        """
        arguments = _format_run_options(options, RunOptions)
        with _open_inputs(inputs) as source:
            summary = self._execute("run", os.path.abspath(program), source, "--detach", "--json", *arguments)
        return Job(self, json.loads(summary)["job_id"])

    def get_job(self, job_id: str) -> "Job":
        """Return a handle for the job `job_id`, without checking that it exists."""
        return Job(self, job_id)

    def list_jobs(self) -> list[dict[str, Any]]:
        """Return the jobs that are not deleted, as `meshvm job list --json` describes them."""
        jobs: list[dict[str, Any]] = json.loads(self._execute("job", "list", "--json"))["jobs"]
        return jobs

    def _execute(self, *arguments: str) -> bytes:
        return b"".join(stream_lines(arguments, self._environment))

    def _stream_json(self, *arguments: str) -> Iterator[Any]:
        return (json.loads(line) for line in stream_lines(arguments, self._environment))

    def _stream_run(self, program: FilePath, inputs: Rows | Partitions, *arguments: str) -> Iterator[Result]:
        with _open_inputs(inputs) as source:
            yield from self._stream_results("run", os.path.abspath(program), source, *arguments)

    def _stream_results(self, *arguments: str) -> Iterator[Result]:
        lines = stream_lines(arguments, self._environment, RESULT_EXIT_CODES)
        return (Result.from_json(json.loads(line)) for line in lines)


@dataclass(frozen=True)
class Job:
    """A named set of programs on a cluster."""

    client: Client
    id: str

    def stream_results(self) -> Iterator[Result]:
        """Wait for the job's results and yield each once, in no particular order. Every call starts from the first.

        If the launch was interrupted, this raises `MeshvmError` after the results of the launched programs.
        """
        result_count = 0
        for result in self.client._stream_results("job", "results", "--", self.id):
            result_count += 1
            yield result
        status = self.get_status()
        if not status["is_launch_complete"] or status["launched_count"] != result_count:
            raise MeshvmError(f"the launch of job {self.id!r} was interrupted: repeat it to run every program")

    def get_status(self) -> dict[str, Any]:
        """Return the output of `meshvm job status --json`."""
        status: dict[str, Any] = json.loads(self.client._execute("job", "status", "--json", "--", self.id))
        return status

    def trace_program(self, program_id: str) -> dict[str, Any]:
        """Return the output of `meshvm program trace --json`."""
        trace: dict[str, Any] = json.loads(
            self.client._execute("program", "trace", "--json", "--", self.id, program_id)
        )
        return trace

    def cancel(self) -> None:
        """End each unfinished program at its next stop, with the status `cancelled`. Its earlier writes remain."""
        self.client._execute("job", "cancel", "--", self.id)

    def delete(self) -> None:
        """Cancel the job and remove its results. Its id cannot be used again."""
        self.client._execute("job", "delete", "--", self.id)
