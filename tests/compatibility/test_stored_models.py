"""Model checkpoints that release 0.1 saved on 3 workers continue its uninterrupted run on 2."""

import json
import shutil
from pathlib import Path

import pytest

from tests.integrations.jobs import (
    assert_same_training,
    list_step_numbers,
    merge_ranks,
    run_workers,
)
from tests.support.packages import require_packages

DIRECTORY = Path(__file__).parent


@require_packages("torch")
@pytest.mark.parametrize("trainer_name", ["checkpointer", "lightning", "huggingface"])
def test_model_checkpoint_resumes_at_another_world_size(trainer_name, tmp_path):
    directory = shutil.copytree(DIRECTORY / "version_1_models" / trainer_name, tmp_path / "copy")
    lines = (directory / "expected.jsonl").read_text().splitlines()
    expected_steps = merge_ranks(map(json.loads, lines))
    steps = merge_ranks(run_workers(2, DIRECTORY / "model_job.py", trainer_name, directory, 12))
    assert list_step_numbers(steps, 2) == list(range(6, 12))
    assert_same_training(expected_steps[:6] + steps, expected_steps)
