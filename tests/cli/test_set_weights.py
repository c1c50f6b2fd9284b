"""`set-weights`, and `verify` of a job that it has changed."""

import pytest

from exactstream import list_checkpoints, roll_back_to_checkpoint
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


def test_weight_without_a_name_is_refused(capsys):
    with pytest.raises(SystemExit):
        main(["set-weights", "checkpoints", "3"])
    assert "expected NAME=WEIGHT, got '3'" in capsys.readouterr().err
