"""The last commit of a run, after which the same call executes its programs again.

It begins only after the call has returned, so a call that is interrupted or killed earlier is resumed or refused.
"""

import threading
from queue import SimpleQueue
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from meshvm import _native


class ReleaseThread(threading.Thread):
    """Confirms the last event of `call`, unless the first item of `decisions` is `None`."""

    def __init__(self, call: "_native.Call", address: str, decisions: SimpleQueue[object]) -> None:
        # Both the interpreter and a child of `multiprocessing` wait for such a thread before they exit.
        super().__init__(name="meshvm-release", daemon=False)
        self.address = address
        self._call = call
        self._decisions = decisions

    def run(self) -> None:
        if self._decisions.get() is not None:
            self._call.read_event()


def wait_for_releases(address: str) -> None:
    """Wait until the cluster at `address` knows the end of every run of this process that has returned."""
    for thread in threading.enumerate():
        if isinstance(thread, ReleaseThread) and thread.address == address and thread.is_alive():
            thread.join()
