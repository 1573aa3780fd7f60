"""The extension module, which `crates/meshvm-python` implements."""

from collections.abc import Mapping, Sequence

class ConnectionCache:
    def start_call(self, settings: Mapping[str, object], arguments: Sequence[str], rows: object) -> Call: ...

class Call:
    def read_event(self) -> bytes | str | None: ...
    def close(self) -> None: ...
