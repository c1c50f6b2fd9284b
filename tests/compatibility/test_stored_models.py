"""Model checkpoints that a release saved on 3 workers continue its uninterrupted run on 2."""

import json
from pathlib import Path

import pytest

from tests.compatibility.jobs import copy_fixtures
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
@pytest.mark.parametrize("version", ["version_1", "version_5"])
def test_model_checkpoint_resumes_at_another_world_size(version, trainer_name, tmp_path):
    directory = copy_fixtures(f"{version}_models", tmp_path / "copy") / trainer_name
    lines = (directory / "expected.jsonl").read_text().splitlines()
    expected_steps = merge_ranks(map(json.loads, lines))
    steps = merge_ranks(run_workers(2, DIRECTORY / "model_job.py", trainer_name, directory, 12))
    assert list_step_numbers(steps, 2) == list(range(6, 12))
    assert_same_training(expected_steps[:6] + steps, expected_steps)
