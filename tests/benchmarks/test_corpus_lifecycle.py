"""The benchmark of a corpus's life, as two hosts on loopback."""

import json
import os
import subprocess
import sys

from benchmarks.harness.processes import REPOSITORY_DIRECTORY
from exactstream import build_index
from exactstream.cli import main
from tests.support.jsonl_files import encode_rows
from tests.support.minio import find_free_port

OPTIONS = (
    "--scale 0.00001 --files 30 --cores 1 --build-timeout 4 --world-sizes 2 3 --erased-rows 20 "
    "--global-batch-size 1200 --checkpoint-interval 4 --hosts 127.0.0.1 127.0.0.1"
)


def test_two_hosts_pass_every_phase(tmp_path):
    command = [sys.executable, "-m", "benchmarks.corpus_lifecycle", *OPTIONS.split()]
    command += [f"--location={tmp_path}/store", f"--port={find_free_port()}"]
    options = {"cwd": REPOSITORY_DIRECTORY, "stdout": subprocess.PIPE, "text": True}
    with (
        subprocess.Popen([*command, tmp_path / "0", "--host-index=0"], **options) as first,
        subprocess.Popen([*command, tmp_path / "1", "--host-index=1"], **options) as second,
    ):
        output = first.stdout.read()
    assert (first.returncode, second.returncode) == (0, 0)
    assert "rows delivered once" in output and output.endswith("PASSED\n")


def test_shared_verification_finds_a_repeated_row_in_the_log_of_another_host(tmp_path):
    (tmp_path / "data").mkdir()
    (tmp_path / "data/a.jsonl").write_bytes(encode_rows([{"id": i} for i in range(40)]))
    build_index(tmp_path / "data", tmp_path / "index")
    options = f"--workers 2 --global-batch-size 8 --log-directory {tmp_path}/0".split()
    assert (
        main(["run", f"{tmp_path}/index", f"--checkpoint-location={tmp_path}/job", *options]) == 0
    )
    path = max(tmp_path.glob("0/**/worker-*"))
    events = list(map(json.loads, path.read_text().splitlines()))
    row_ids = next(event["row_ids"] for event in events if event["type"] == "batch")
    row_ids[1] = row_ids[0]
    path.unlink()
    (tmp_path / "1").mkdir()
    (tmp_path / "1" / path.name).write_bytes(encode_rows(events))
    command = [sys.executable, "-m", "benchmarks.corpus_lifecycle.verifier"]
    command += [f"127.0.0.1:{find_free_port()}" for _ in range(3)]
    processes = [
        subprocess.Popen(
            [*command, "--", "verify", tmp_path / rank, "--data", tmp_path / "data"],
            cwd=REPOSITORY_DIRECTORY,
            env=os.environ | {"RANK": rank},
            stdout=subprocess.PIPE,
            text=True,
        )
        for rank in "01"
    ]
    for process in processes:
        assert f"rows delivered more than once: {row_ids[0]}" in process.communicate()[0]
        assert process.returncode == 1
