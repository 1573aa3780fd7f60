"""An iterator that outlives an interruption or a fork skips and repeats no row."""

import itertools
import os
import sys
from contextlib import contextmanager, suppress

import pytest

import meshvm
from meshvm import MeshvmError

KEYS = ["a", "b", "c"]


@pytest.fixture(scope="module", autouse=True)
def records(address):
    client = meshvm.Client(address)
    client.import_records([{"partition": "interrupted", "key": key, "value": 1} for key in KEYS])
    client.create_feed("interrupted", partitions="interrupted", snapshot=True)
    yield
    client.delete_feed("interrupted")


@contextmanager
def interrupt_at_line(line_index):
    """Raises KeyboardInterrupt before that line of the package. Yields a list that has an item if it was reached."""
    indexes, interruptions = itertools.count(), []

    def trace(frame, event, _):
        if not frame.f_code.co_filename.startswith(os.path.dirname(meshvm.__file__)):
            return None
        if event == "line" and next(indexes) == line_index:
            interruptions.append(frame.f_lineno)
            raise KeyboardInterrupt
        return trace

    sys.settrace(trace)
    try:
        with suppress(KeyboardInterrupt):
            yield interruptions
    finally:
        sys.settrace(None)


def read_batches(reader):
    return (change["key"] for batch in reader.iter_batches() for change in batch.changes)


def read_rows(reader):
    return (row["key"] for row in reader if "key" in row)


def read_results(run):
    return (result.value for result in run)


@pytest.mark.parametrize("read_keys", [read_batches, read_rows, read_results])
def test_iterator_is_complete_or_closed_after_an_interruption_at_any_line(client, tmp_path, read_keys):
    program = tmp_path / "program.py"
    program.write_text("def main(key):\n    return key\n")
    inputs = [{"id": key, "input": key} for key in KEYS]
    for line_index in itertools.count():
        if read_keys is read_results:
            reader = client.run(program, inputs, job_id="interrupted")
        else:
            reader = client.read_feed("interrupted")
        keys, first_keys = [], read_keys(reader)
        with interrupt_at_line(line_index) as interruptions:
            for key in itertools.islice(first_keys, len(KEYS) - 1):
                keys.append(key)
        if not interruptions:
            break
        with suppress(MeshvmError):
            assert sorted([*keys, *read_keys(reader)]) == KEYS, f"interrupted at the lines {interruptions}"
    reader.close()
    assert line_index > 10


def test_forked_child_gets_no_row_that_its_parent_has_buffered(client):
    reader = client.read_feed("interrupted")
    while "key" not in next(reader):
        pass
    if (process_id := os.fork()) == 0:
        try:
            next(reader)
        except MeshvmError:
            os._exit(0)
        finally:
            os._exit(1)
    assert os.waitpid(process_id, 0)[1] == 0
    assert list(read_rows(reader)) == KEYS[1:]
