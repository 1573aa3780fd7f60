"""The output of a read of a change feed."""

from collections.abc import Iterator
from typing import Any, NamedTuple

from meshvm._stream import Stream


class FeedBatch(NamedTuple):
    """Consecutive changes, and the cursor that covers them and all earlier ones."""

    changes: list[dict[str, Any]]
    cursor: str


class FeedReader(Iterator[dict[str, Any]]):
    """An iterator over the lines of `meshvm feed read`: changes, and after each batch of them `{"cursor": ...}`."""

    def __init__(self, lines: Stream[dict[str, Any]]) -> None:
        self._lines = lines

    def __next__(self) -> dict[str, Any]:
        try:
            return next(self._lines)
        except StopIteration:
            raise
        except BaseException:
            self.close()
            raise

    def iter_batches(self) -> Iterator[FeedBatch]:
        """Group the unread lines by their cursors. A batch may have no changes."""
        changes: list[dict[str, Any]] = []
        try:
            for line in self._lines:
                if "cursor" in line:
                    yield FeedBatch(changes, line["cursor"])
                    changes = []
                else:
                    changes.append(line)
        except GeneratorExit:
            raise
        except BaseException:
            # The next cursor would cover the lost `changes`.
            self.close()
            raise

    def close(self) -> None:
        """Stop the read."""
        self._lines.close()
