"""The exception types that a job of release 0.2 has listed stay accepted without a declaration."""

import json
from itertools import islice
from pathlib import Path

import pytest

from exactstream import Loader, LoaderOptions, TransformOptions, iterate_bad_rows
from exactstream.errors import TransformError
from tests.compatibility.generate_bad_row_job import SAVED_STEP, SKIPPED_STEPS, get_arguments
from tests.compatibility.jobs import extract_archive
from tests.support.loader_jobs import run_ranks


@pytest.fixture
def steps(tmp_path, monkeypatch):
    extract_archive("bad_row_job_4", tmp_path)
    monkeypatch.chdir(tmp_path)
    return json.loads(Path("steps.json").read_text())


def resume_job(location, world_size, step_count=None):
    def take_steps(loader):
        batches = list(islice(loader, step_count))
        loader.save_checkpoint(after_batch=batches[-1]).result()
        return [batch.row_ids for batch in batches]

    ranks = run_ranks(world_size, take_steps, **get_arguments(), checkpoint_location=location)
    return [
        sorted(row_id for part in parts for row_id in part) for parts in zip(*ranks, strict=True)
    ]


@pytest.mark.parametrize("world_size", [1, 2])
def test_a_stored_job_resumes_with_the_same_rows(steps, world_size):
    """The second resume finds the types in the first one's checkpoint."""
    assert resume_job("job", world_size, 2) + resume_job("job", 1) == steps[SAVED_STEP:]
    assert [row.row_id for row in iterate_bad_rows("job")] == [41, 120, 250, 270, 291]


def test_a_pending_skip_replays_a_type_that_only_abandoned_steps_have_listed(steps):
    assert resume_job("skipped", 2) == steps[10 : SKIPPED_STEPS.start] + steps[SKIPPED_STEPS.stop :]


def test_a_new_job_does_not_accept_those_types(steps):
    options = LoaderOptions(transform=TransformOptions(retry_count=0))
    with (
        pytest.raises(TransformError, match=r"row ID 41\).*CaptionError.*bad_row_errors"),
        Loader(**get_arguments(), checkpoint_location="new", options=options) as loader,
    ):
        list(loader)
