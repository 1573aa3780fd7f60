"""The final result of a program."""

from dataclasses import dataclass, fields
from typing import Any, Literal

Status = Literal[
    "completed", "gas_exhausted", "hops_exhausted", "failed", "cancelled", "conflict", "expired", "unknown"
]


@dataclass(frozen=True)
class Result:
    """One line of the output of `meshvm run`."""

    id: str
    status: Status
    aborted: bool
    """True if no write is applied: an `@atomic` program did not complete. Otherwise every executed write is."""
    value: Any
    """The return value of `main` if the program completed."""
    error: dict[str, Any] | None
    """The type, message, traceback, partition and hop of an uncaught exception or an exhausted budget."""
    gas_used: int
    hop_count: int
    write_count: int
    output: str = ""
    """What the program passed to `print`."""
    attempt_count: int | None = None
    """For an `@atomic` program, its attempts. The other counts are those of the last."""
    total_gas_used: int | None = None
    """For an `@atomic` program, the gas of all attempts."""
    writes: list[dict[str, Any]] | None = None
    """In a dry run, `partition`, `key` and either `value` or `deleted` for each record that the program wrote."""
    program_count: int = 1
    """The number of programs whose values `combine` has folded into `value`."""

    @classmethod
    def from_json(cls, row: dict[str, Any]) -> "Result":
        """Convert a parsed result line, ignoring members that this version does not know."""
        if "id" not in row:
            return CombinedResult.create(row.get("combined"), row.get("combine_error"), row.get("program_count", 0))
        return cls(**{field.name: row[field.name] for field in fields(cls) if field.name in row})


@dataclass(frozen=True)
class CombinedResult(Result):
    """The last result of a job with `combine=True`: its one `value`, or the `error` of `combine`. Its `id` is empty."""

    @property
    def combined(self) -> Any:
        """`value`, under its name in the output of `meshvm run --combine`."""
        return self.value

    @classmethod
    def create(cls, value: Any, error: dict[str, Any] | None, program_count: int) -> "CombinedResult":
        status: Status = "completed" if error is None else "failed"
        return cls("", status, False, value, error, gas_used=0, hop_count=0, write_count=0, program_count=program_count)
