"""`set-weights`, and `verify` of a job that it has changed."""

import pytest

from exactstream import fork_checkpoint, list_checkpoints, roll_back_to_checkpoint
from exactstream.cli import main
from tests.support.consume_job import ConsumeJob

WEIGHTS = {"web": 1, "code": 1}


@pytest.mark.parametrize("skip_steps", [None, range(14, 16)])
def test_verify_accepts_a_source_that_a_change_has_paused(tmp_path, capsys, skip_steps):
    job = ConsumeJob(tmp_path).generate_source("web").generate_source("code", seed=1)
    location, options = job.checkpoint_location, "--transform-processes 0"
    job.run_threads(2, f"{options} --stop-step 10", WEIGHTS)
    assert main(["set-weights", str(location), "code=0", "--step=12", "--timeout-seconds=0"]) == 2
    assert "no run has applied weight change 1 yet" in capsys.readouterr().err
    job.run_threads(3, f"{options} --stop-step 20", WEIGHTS)
    checkpoint = next(c for c in list_checkpoints(location) if c.step == 10)
    roll_back_to_checkpoint(location, checkpoint.checkpoint_id, skip_steps=skip_steps)
    job.run_threads(1, options, WEIGHTS)
    assert job.verify_logs().violations == []
    assert not job.verify_logs(checkpoint_location=None).is_exact


@pytest.mark.parametrize("has_original", [False, True])
def test_verify_reads_the_changes_of_a_fork_and_of_its_original(tmp_path, has_original):
    job = ConsumeJob(tmp_path).generate_source("web").generate_source("code", seed=1)
    original, options = job.checkpoint_location, "--transform-processes 0"

    def run_with_change(change, step, more_options):
        main(["set-weights", str(job.checkpoint_location), change, step, "--timeout-seconds=0"])
        job.run_threads(2, f"{options} {more_options}", WEIGHTS)

    job.run_threads(2, f"{options} --stop-step 10", WEIGHTS)
    run_with_change("code=0", "--step=12", "--stop-step 20")
    job.checkpoint_location = tmp_path / "fork"
    fork_checkpoint(original, list_checkpoints(original)[-1].checkpoint_id, job.checkpoint_location)
    run_with_change("code=1", "--step=25", "--stop-step 30")
    run_with_change("code=0", "--step=35", "")
    assert job.verify_logs(original_locations=[original] * has_original).violations == []


def test_weight_without_a_name_is_refused(capsys):
    with pytest.raises(SystemExit):
        main(["set-weights", "checkpoints", "3"])
    assert "expected NAME=WEIGHT, got '3'" in capsys.readouterr().err
