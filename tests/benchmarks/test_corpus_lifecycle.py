"""The benchmark of a corpus's life, as two hosts on loopback."""

import subprocess
import sys

from benchmarks.harness.processes import REPOSITORY_DIRECTORY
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
