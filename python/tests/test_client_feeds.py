"""Imports of sources that cannot be read again."""

import asyncio
import os
import signal
import threading

import pytest
from conftest import wait_until


@pytest.mark.parametrize("error_type", [SystemExit, KeyboardInterrupt, asyncio.CancelledError])
def test_rows_before_an_interruption_of_a_generator_are_stored(client, error_type):
    partition = error_type.__name__

    def generate_rows():
        yield from ({"partition": partition, "key": str(index), "value": index} for index in range(500))
        raise error_type

    with pytest.raises(error_type, match=r"rows before this error \(500\) were imported"):
        client.import_records(generate_rows())
    assert len(list(client.scan(partition))) == 500


def test_row_of_a_slow_generator_is_stored_before_the_next_one_arrives(client):
    def generate_rows():
        yield {"partition": "slow", "key": "a", "value": 1}
        wait_until(lambda: client.get("slow", "a"))

    assert client.import_records(generate_rows())["record_count"] == 1


def test_row_that_a_signal_to_the_pipeline_has_truncated_is_not_stored(client, tmp_path):
    def write_rows():
        with open(tmp_path / "pipe", "wb", buffering=0) as pipe:
            pipe.write(b"partition,key,cents\npipeline,a,12345\npipeline,b,12")
            wait_until(lambda: client.get("pipeline", "a"))
            signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)

    os.mkfifo(tmp_path / "pipe")
    previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    threading.Thread(target=write_rows).start()
    with pytest.raises(KeyboardInterrupt):
        client.import_records(tmp_path / "pipe", format="csv")
    signal.signal(signal.SIGUSR1, previous_handler)
    assert [key for key, _ in client.scan("pipeline")] == ["a"]
