import json
import signal
import subprocess
import sys
from pathlib import Path

EXAMPLE_PATH = Path(__file__).parents[2] / "examples/change_job.py"


def test_every_token_that_is_not_excluded_arrives_once(tmp_path):
    """The example compares each token with the data files, and fails if one differs."""
    command = [sys.executable, EXAMPLE_PATH, tmp_path]
    result = subprocess.run(command, capture_output=True, text=True, timeout=240)
    assert result.returncode == 0, result.stderr
    *killed, finished, summary = map(json.loads, result.stdout.splitlines())
    assert [launch["saved_step"] for launch in killed] == [4, 8, 12, 16, 20, 24]
    assert {code for launch in killed for code in launch["exit_codes"]} == {-signal.SIGKILL}
    assert finished["exit_codes"] == [0]
    assert summary["tokens_delivered_once"] > 400_000
