"""The output of a call."""

import json
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import closing
from itertools import islice
from typing import TYPE_CHECKING, Any, TypeVar

from meshvm._result import Result

if TYPE_CHECKING:
    import pandas
    import pyarrow

    from meshvm import _native

Item = TypeVar("Item")

# Lines that are parsed together share the overhead of `json.loads`, and their keys.
_LOOKAHEAD_LINE_COUNT = 63


class CallReader:
    """Separates the events of a call into blocks of JSON Lines and a summary."""

    def __init__(self, call: "_native.Call") -> None:
        self.call = call
        self.summary: dict[str, Any] = {}
        self.lines: deque[bytes] = deque()

    def read_event(self) -> bool:
        """Add the next event to `lines` or `summary`. Return `False` if the call has succeeded instead."""
        try:
            event = self.call.read_event()
            if isinstance(event, bytes):
                self.lines += event.splitlines()
            elif event is not None:
                self.summary |= json.loads(event)
        except BaseException:
            # Reading on after a KeyboardInterrupt could skip this event.
            self.call.close()
            raise
        return event is not None

    def read_summary(self, last_member: str | None = None) -> dict[str, Any]:
        """Discard rows until the call has succeeded or its summary has `last_member`."""
        self.lines.clear()
        while last_member not in self.summary and self.read_event():
            self.lines.clear()
        return self.summary


class Stream(Iterator[Item]):
    """An iterator over records or results. Closing or dropping it stops the call, and so does Ctrl-C while it waits."""

    def __init__(self, reader: CallReader, convert_row: Callable[[Any], Item]) -> None:
        self._reader = reader
        self._convert_row = convert_row
        self._rows_by_line: dict[bytes, Any] = {}

    def __next__(self) -> Item:
        reader = self._begin_reading()
        while not reader.lines:
            if not reader.read_event():
                raise StopIteration
        return self._convert_row(self._parse_line(reader.lines.popleft()))

    def to_arrow(self) -> "pyarrow.Table":
        """Wait for the unread items, and return them with a column for each member of a record or result."""
        import pyarrow

        from meshvm._native import TableBuilder

        reader, builder = self._begin_reading(), TableBuilder(has_results=self._convert_row == Result.from_json)
        with closing(self):
            # A run stays resumable until the table exists.
            while reader.lines or ("result_count" not in reader.summary and reader.read_event()):
                builder.write_lines(b"\n".join([*reader.lines, b""]))
                reader.lines.clear()
            table = pyarrow.RecordBatchReader.from_stream(builder).read_all()
            self.wait()
        return table

    def to_pandas(self) -> "pandas.DataFrame":
        """Return `to_arrow()` as a DataFrame. Its Arrow dtypes keep ints exact in columns with missing values."""
        import pandas

        return self.to_arrow().to_pandas(types_mapper=pandas.ArrowDtype)

    def wait(self) -> dict[str, Any]:
        """Discard the unread items, wait for the end of the call, and return its summary."""
        return self._begin_reading().read_summary()

    def close(self) -> None:
        """Stop the call. Programs that are launched continue, and their job can be resumed."""
        reader = self._begin_reading()
        reader.lines.clear()
        reader.call.close()

    def _parse_line(self, line: bytes) -> Any:
        if (row := self._rows_by_line.pop(line, None)) is None:
            next_lines = list(islice(self._reader.lines, _LOOKAHEAD_LINE_COUNT))
            row, *next_rows = json.loads(b"[%b]" % b",".join([line, *next_lines]))
            self._rows_by_line = dict(zip(next_lines, next_rows, strict=True))
        return row

    def _begin_reading(self) -> CallReader:
        return self._reader
