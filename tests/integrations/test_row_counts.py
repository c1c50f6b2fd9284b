"""A sample of `python -m tests.integrations.row_counts`, which kills at every stage of a save."""

import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.packages import require_packages


@pytest.mark.parametrize(
    ("job_names", "stage_interval"),
    [(["ddp", "pipeline-equal-names", "lightning"], 11), (["huggingface", "deepspeed"], 31)],
)
@require_packages("torch")
def test_each_row_is_trained_once(job_names, stage_interval):
    command = [sys.executable, "-m", "tests.integrations.row_counts", "--row-count=500"]
    command += [f"--stage-interval={stage_interval}", "--jobs", *job_names]
    subprocess.run(command, cwd=Path(__file__).parents[2], check=True)
