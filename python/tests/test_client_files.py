"""Several files and directories, from Python and from the command line."""

import decimal
import json
import resource
import subprocess

import pandas
import polars
import pyarrow
import pyarrow.parquet
import pytest
from conftest import find_executable

from meshvm import MeshvmError

COUNTER_SOURCE = """from meshvm import add, get_parameters, hop


def main(row):
    hop(get_parameters())
    add("total", "count", 1)
    return row
"""


@pytest.fixture
def program(tmp_path):
    (tmp_path / "count.py").write_text(COUNTER_SOURCE)
    return tmp_path / "count.py"


@pytest.fixture
def run_command(address, tmp_path):
    def run(*arguments):
        def limit_descriptors():
            resource.setrlimit(resource.RLIMIT_NOFILE, (100, 100))

        command = [find_executable(), "--address", address, *map(str, arguments)]
        return subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, preexec_fn=limit_descriptors)

    return run


def test_last_file_in_name_order_wins(client, tmp_path, caplog):
    (tmp_path / "a.csv").write_text("key,x\n1,5\n2,6\n")
    (tmp_path / "b.csv").write_text("x;key\nnew;2\n")
    summary = client.import_records([tmp_path / "b.csv", str(tmp_path / "a.csv")], partition_template="ordered")
    assert (summary["record_count"], summary["replaced_row_count"]) == (3, 1)
    assert dict(client.scan("ordered")) == {"1": {"x": 5}, "2": {"x": "new"}}
    assert f"line 2 of {tmp_path}/b.csv" in caplog.text
    assert f'"x" has the type int in {tmp_path}/a.csv and str in' in caplog.text


@pytest.mark.parametrize(("text", "stored_keys"), [("key\n2\n,x\n", ["1", "2"]), ("other\n2\n", ["1"])])
def test_invalid_file_ends_the_import_after_the_rows_before_it(client, tmp_path, text, stored_keys):
    for name, content in {"a.csv": "key\n1\n", "b.csv": text, "c.csv": "key\n3\n"}.items():
        (tmp_path / name).write_text(content)
    with pytest.raises(MeshvmError, match=rf"(?s)b\.csv.*before this error \({len(stored_keys)}\)"):
        client.import_records(tmp_path, partition_template=tmp_path.name)
    assert [key for key, _ in client.scan(tmp_path.name)] == stored_keys


def test_dataset_of_pyarrow_has_its_partition_columns(client, tmp_path, program):
    rows = [{"id": "1", "day": "2027-01-10", "depot": "a/b c"}, {"id": "2", "day": "2027-01-11", "depot": None}]
    pyarrow.parquet.write_to_dataset(pyarrow.Table.from_pylist(rows), tmp_path / "lake", ["day", "depot"])
    results = client.run(program, sorted((tmp_path / "lake").iterdir()), parameters="lake")
    assert sorted((result.value for result in results), key=str) == rows
    with pytest.raises(MeshvmError, match="would become an input"):
        client.run(program, tmp_path / "lake", output=tmp_path / "lake/results.jsonl")


def test_run_takes_more_files_than_descriptors(client, tmp_path, program, run_command):
    (tmp_path / "rows").mkdir()
    for index in range(100):
        (tmp_path / f"rows/{index}.csv").write_text(f"id\ncsv-{index}\n")
        (tmp_path / f"rows/{index}.jsonl").write_text(json.dumps({"id": index, "input": index}))
    (tmp_path / "repeated.csv").write_text("id\nnew\ncsv-7\n")
    process = run_command("run", program, "--inputs", "rows", "repeated.csv", '--parameters="many"')
    assert 'rows/7.csv, line 2: the id "csv-7" is already used on line 3 of repeated.csv' in process.stderr
    # The program may follow the inputs.
    process = run_command("run", '--parameters="many"', "--inputs", "rows", program)
    assert process.returncode == 0, process.stderr
    values = {row["id"]: row["value"] for row in map(json.loads, process.stdout.splitlines())}
    assert (len(values), values["99"], values["csv-3"]) == (200, 99, {"id": "csv-3"})
    assert client.get("many", "total") == {"count": 200}


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_parameters_come_from_a_file(client, tmp_path, encoding):
    program, path = tmp_path / "measure.py", tmp_path / "parameters.json"
    program.write_text("from meshvm import get_parameters\ndef main(row):\n    return len(get_parameters())\n")
    path.write_text("7", encoding=encoding)
    run = client.run(program, input=None, parameters_file=path)
    assert [result.status for result in run] == ["failed"]
    path.write_text(json.dumps("é" * 200_000, ensure_ascii=False), encoding=encoding)
    assert [result.value for result in run.job.retry(parameters_file=path)] == [200_000]


@pytest.mark.parametrize("create_table", [pyarrow.table, polars.DataFrame])
def test_row_does_not_run_again_when_another_changes_the_scale_of_its_id(client, tmp_path, program, create_table):
    def run_amounts(*amounts, **options):
        table = create_table({"id": list(map(decimal.Decimal, amounts))})
        client.run(program, table, job_id=tmp_path.name, parameters=tmp_path.name, **options).wait()
        return client.get(tmp_path.name, "total")["count"]

    assert [run_amounts("12.50"), run_amounts("12.50", "1"), run_amounts("0.125")] == [1, 2, 3]
    with pytest.raises(MeshvmError, match="other trailing zeros"):
        run_amounts("12.50", "1", "0.125")
    assert run_amounts("12.500", add_programs=True) == 4


@pytest.mark.parametrize("template", ["{amount}{n}", "{amount}7"])
def test_row_does_not_run_again_when_a_digit_follows_its_decimal(client, tmp_path, program, template):
    def run_amounts(*amounts):
        table = pyarrow.table({"amount": list(map(decimal.Decimal, amounts)), "n": [7] * len(amounts)})
        client.run(program, table, job_id=tmp_path.name, parameters=tmp_path.name, id_template=template).wait()
        return client.get(tmp_path.name, "total")["count"]

    assert [run_amounts("12.50"), run_amounts("12.50", "1")] == [1, 2]
    with pytest.raises(MeshvmError, match="other trailing zeros"):
        run_amounts("12.50", "0.125")


def test_row_does_not_run_again_when_its_decimal_id_comes_from_another_library(client, tmp_path, program):
    columns = {"id": [decimal.Decimal("1.5"), decimal.Decimal("2.25")]}
    options = {"job_id": tmp_path.name, "parameters": tmp_path.name}
    client.run(program, pyarrow.table(columns), **options).wait()
    with pytest.raises(MeshvmError, match="other trailing zeros"):
        client.run(program, pandas.DataFrame(columns), **options).wait()
    assert client.get(tmp_path.name, "total")["count"] == 2


def test_call_notices_a_change_of_its_parameters_file(client, tmp_path):
    program, path = tmp_path / "rate.py", tmp_path / "rate.json"
    program.write_text("from meshvm import get_parameters\ndef main(amount):\n    return amount * get_parameters()\n")
    path.write_text("2")
    assert client.call("rates", program, id="first", input=100, parameters_file=path).value == 200
    path.write_text("3")
    with pytest.raises(MeshvmError, match="already exists"):
        client.call("rates", program, id="second", input=100, parameters_file=path)
