"""The output of a call."""

import json
import os
import threading
import weakref
from collections import deque
from collections.abc import Callable, Iterator
from itertools import islice
from queue import SimpleQueue
from typing import TYPE_CHECKING, Any, TypeVar

from meshvm._release import ReleaseThread
from meshvm._result import Result

if TYPE_CHECKING:
    import pandas
    import pyarrow

    from meshvm import _native

Item = TypeVar("Item")
Value = TypeVar("Value")

# Lines that are parsed together share the overhead of `json.loads`, and their keys.
_LOOKAHEAD_LINE_COUNT = 63


class _FrameToken:
    """Its deletion wakes a thread without a call, at which CPython could switch threads or run a signal handler."""


class CallReader:
    """Separates the events of a call into blocks of JSON Lines and a summary."""

    def __init__(self, call: "_native.Call", address: str) -> None:
        self.call = call
        self.summary: dict[str, Any] = {}
        self.lines: deque[bytes] = deque()
        self._address = address
        # While it is set, `call` belongs to a `ReleaseThread`.
        self._return_notifier: weakref.ref[_FrameToken] | None = None
        _READERS.add(self)

    def read_event(self) -> bool:
        """Add the next event to `lines` or `summary`. Return `False` if the call has succeeded instead."""
        if self._return_notifier or self.call.awaits_release():
            return False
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

    def record_delivery(self) -> None:
        """Make a repeat of the run fail instead of resuming it, unless the call is closed."""
        while "is_launch_complete" not in self.summary and self.read_event():
            pass
        self.call.record_delivery()

    def finish(self, create_value: Callable[[], Value]) -> Value:
        """Return `create_value()` once the call has succeeded, and release its run after this function has returned.

        Callers must pass the value to the user without any further call or loop. CPython runs signal handlers and
        switches threads only there, so neither an interruption nor the release can come between the two returns.
        """
        decisions: SimpleQueue[object] = SimpleQueue()
        # A local variable would live as long as any reference to this frame.
        self._token: _FrameToken | None = _FrameToken()
        try:
            value = create_value()
            self.read_summary()
            if not self._return_notifier and self.call.awaits_release():
                if threading.main_thread().is_alive():
                    ReleaseThread(self.call, self._address, decisions).start()
                    self._return_notifier = weakref.ref(self._token, decisions.put)
                else:
                    # An interpreter that is exiting may neither start a thread nor wait for it.
                    self.call.read_event()
        except BaseException:
            decisions.put(None)
            self.close()
            raise
        self._token = None
        return value

    def close(self) -> None:
        self.lines.clear()
        if not self._return_notifier:
            self.call.close()


_READERS: weakref.WeakSet[CallReader] = weakref.WeakSet()


def _drop_inherited_lines() -> None:
    """They are the parent's. Without them, a forked child's next read reaches the call, which refuses it."""
    for reader in _READERS:
        reader.lines.clear()


os.register_at_fork(after_in_child=_drop_inherited_lines)


class Stream(Iterator[Item]):
    """An iterator over records or results. Closing or dropping it stops the call, and so does Ctrl-C during `next`."""

    def __init__(self, reader: CallReader, convert_row: Callable[[Any], Item]) -> None:
        self._reader = reader
        self._convert_row = convert_row
        self._rows_by_line: dict[bytes, Any] = {}

    def __next__(self) -> Item:
        reader = self._begin_reading()
        try:
            while not reader.lines and reader.read_event():
                pass
            if reader.lines:
                return self._convert_row(self._parse_line(reader.lines.popleft()))
        except BaseException:
            # Reading on after a KeyboardInterrupt could skip this row.
            reader.close()
            raise
        raise reader.finish(StopIteration)

    def to_arrow(self) -> "pyarrow.Table":
        """Wait for the unread items, and return them with a column for each member of a record or result."""
        import pyarrow  # noqa: F401 (a missing library leaves the iterator usable)

        return self._begin_reading().finish(self._read_table)

    def to_pandas(self) -> "pandas.DataFrame":
        """Return `to_arrow()` as a DataFrame. Its Arrow dtypes keep ints exact in columns with missing values."""
        import pandas

        return self._begin_reading().finish(lambda: self._read_table().to_pandas(types_mapper=pandas.ArrowDtype))

    def wait(self) -> dict[str, Any]:
        """Discard the unread items, wait for the end of the call, and return its summary."""
        return self._begin_reading().finish(self._reader.read_summary)

    def close(self) -> None:
        """Stop the call. Programs that are launched continue, and their job can be resumed."""
        self._begin_reading().close()

    def _read_table(self) -> "pyarrow.Table":
        import pyarrow

        from meshvm._native import TableBuilder

        reader, builder = self._reader, TableBuilder(has_results=self._convert_row == Result.from_json)
        # A run stays resumable until the table exists.
        while reader.lines or ("result_count" not in reader.summary and reader.read_event()):
            builder.write_lines(b"\n".join([*reader.lines, b""]))
            reader.lines.clear()
        return pyarrow.RecordBatchReader.from_stream(builder).read_all()

    def _parse_line(self, line: bytes) -> Any:
        if (row := self._rows_by_line.pop(line, None)) is None:
            next_lines = list(islice(self._reader.lines, _LOOKAHEAD_LINE_COUNT))
            row, *next_rows = json.loads(b"[%b]" % b",".join([line, *next_lines]))
            self._rows_by_line = dict(zip(next_lines, next_rows, strict=True))
        return row

    def _begin_reading(self) -> CallReader:
        return self._reader
