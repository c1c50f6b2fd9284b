"""Models of release 0.2 get the scheduler step that their save preceded, exactly once."""

from pathlib import Path

import pytest

from tests.compatibility.generate_scheduler_models import JOBS, open_job
from tests.compatibility.jobs import extract_archive

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


@pytest.mark.parametrize("name", JOBS)
def test_stored_scheduler_resumes_after_its_saved_step(tmp_path, monkeypatch, name):
    extract_archive("scheduler_models_4", tmp_path)
    monkeypatch.chdir(tmp_path)
    job, is_marked = JOBS[name], name.endswith("marked")
    assert any(Path(name).glob("model/*/scheduler-0-*")) == is_marked
    # With this option, only the marker tells that the periodic scheduler has no pending step.
    options = {"check_optimizer_step": False} if is_marked else {}
    options["check_scheduler_step"] = job.scheduler_interval == 1
    for step in (job.saved_step + 1, job.saved_step + 2):  # The second model is this release's.
        with open_job(name, **options) as (loader, checkpointer, scheduler):
            epoch = step // job.scheduler_interval
            assert scheduler.last_epoch == epoch
            assert scheduler.optimizer.param_groups[0]["lr"] == 0.5**epoch
            batch = next(loader)
            assert batch.step == step
            scheduler.optimizer.step()
            if (step + 1) % job.scheduler_interval == 0:
                scheduler.step()
            checkpointer.save_checkpoint(batch).result()
