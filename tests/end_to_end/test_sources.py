"""Jobs on CSV, Lance, Delta Lake, Iceberg and the Hub are exact through a kill and resizes."""

import csv
import re
import subprocess
import sys

import lance
import pyarrow as pa
import pytest
from deltalake import write_deltalake
from pyiceberg.catalog.memory import InMemoryCatalog

from exactstream import iterate_bad_rows
from exactstream.cli import main
from tests.support.examples import run_example
from tests.support.hub_server import REPOSITORY_URL
from tests.support.jsonl_files import encode_rows

ROWS = [{"id": i, "text": f'row {i},\n"quoted"', "lang": "ab"[i % 2]} for i in range(900)]


def write_csv(directory):
    directory.mkdir()
    with (directory / "rows.csv").open("w", newline="", encoding="cp1252") as file:
        writer = csv.writer(file, delimiter=";")
        writer.writerows([["número", "text", "lang"], *(row.values() for row in ROWS[:400])])
        file.write('400;"cut\r\n')
        writer.writerows(row.values() for row in ROWS[401:])


def write_lance(directory):
    table = lance.write_dataset(pa.Table.from_pylist(ROWS), directory, max_rows_per_file=250)
    table.delete("id = 400")


def write_delta(directory):
    write_deltalake(directory, pa.Table.from_pylist(ROWS[1:]), partition_by=["lang"])


def write_iceberg(directory):
    rows = pa.Table.from_pylist(ROWS)
    with InMemoryCatalog("test", warehouse=str(directory)) as catalog:
        catalog.create_namespace("test")
        table = catalog.create_table("test.table", rows.schema, f"file://{directory}")
        table.update_spec().add_identity("lang").commit()
        table.append(rows)
        table.delete("id = 400")  # The replaced file stays in the directory.


@pytest.mark.parametrize(
    ("write_data", "is_on_hub"),
    [(write_csv, False), (write_lance, True), (write_delta, False), (write_iceberg, False)],
)
def test_job_is_exact(hub, tmp_path, monkeypatch, capsys, write_data, is_on_hub):
    monkeypatch.chdir(tmp_path)
    write_data(directory := tmp_path / "data")
    if is_on_hub:
        paths = [path for path in directory.rglob("*") if path.is_file()]
        hub.create_commit({str(path.relative_to(directory)): path.read_bytes() for path in paths})
    data = REPOSITORY_URL if is_on_hub else "data"
    options = ["--csv-encoding", "cp1252"] * (write_data is write_csv)
    assert main(["index", data, "index", "--processes", "1", *options]) == 0
    command = (
        "-m exactstream run index --global-batch-size 24 --checkpoint-location job --log-directory "
        "logs --checkpoint-interval 5 --wait-for-checkpoints --grace-period 0 --workers"
    )
    for arguments in ["3 --inject-fault kill:mid-step:13", "2 --elastic --resize 20:1"]:
        result = subprocess.run(
            [sys.executable, *command.split(), *arguments.split()], capture_output=True, text=True
        )
        assert result.returncode == ("kill" in arguments), result.stderr
    capsys.readouterr()
    exit_code = main(["verify", "logs", "--data", data, "--checkpoint-location", "job", *options])
    assert (exit_code, "899" in (output := capsys.readouterr().out)) == (0, True), output
    assert [row.row_id for row in iterate_bad_rows("job")] == [400] * (write_data is write_csv)


def parse_row_count_and_columns(output):
    row_count = sum(map(int, re.findall(r"(\d+) rows", output)))
    return row_count, set(re.findall(r"'(\w+)':", output))


def test_lance_example_omits_deleted_rows_and_other_columns(tmp_path):
    output = run_example("read_lance.py", tmp_path)
    assert parse_row_count_and_columns(output) == (990, {"id", "text"})


def test_partitioned_tables_example_has_the_partition_column(tmp_path):
    lines = run_example("read_partitioned_tables.py", tmp_path).splitlines()
    assert lines == [f"{name}: 300 rows in de, 600 rows in en" for name in ("delta", "iceberg")]


def test_hub_example_reads_its_revision(hub, tmp_path):
    commit = hub.create_commit({"train/a.jsonl": encode_rows(ROWS)})
    hub.create_commit({"train/a.jsonl": encode_rows(ROWS[:5])})
    url = f"{REPOSITORY_URL}@{commit}/train"
    output = run_example("read_hub.py", url, tmp_path / "index")
    assert parse_row_count_and_columns(output) == (900, {"id", "text", "lang"})
