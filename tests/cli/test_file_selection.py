"""`verify` and `show` refer to the same files and the same index as the job."""

from exactstream import build_index
from tests.cli.test_show import read_delivered_steps, show_steps
from tests.support.consume_job import ConsumeJob
from tests.support.jsonl_files import (
    compress_gzip,
    compress_zstd,
    encode_rows,
    generate_rows,
    write_files,
)

TEXT = encode_rows(generate_rows(32))
CONTENTS = {
    "part-00000.json": TEXT,
    "b.jsonl.gz": compress_gzip(TEXT) + b"\n",
    "c.jsonl.zst": compress_zstd(TEXT) + b"\n",
    "test.jsonl": TEXT,
}


def run_job(directory):
    write_files(directory / "data", CONTENTS)
    job = ConsumeJob(directory, transform=None).index_source(directory / "data", exclude="test*")
    job.run_threads(2)
    return job


def test_verify_selects_files_as_index_does(tmp_path, cli):
    command = ["verify", run_job(tmp_path).log_directory, "--data", tmp_path / "data"]
    assert cli.get_json(*command, "--exclude", "test*")["violations"] == []
    assert "VIOLATION" in cli.get_text(*command, "--pattern", "*", exit_code=1)


def test_show_replays_steps_on_a_replaced_index(tmp_path, cli):
    job = run_job(tmp_path)
    build_index(tmp_path / "data", job.index_locations["default"], pattern="*")
    assert show_steps(cli, job, "0:6", "--read-data") == read_delivered_steps(job)
