"""Skips in histories of formats 1 and 2, whose start records lack the run's settings."""

import json
from pathlib import Path

import pytest

from exactstream import Loader, fork_checkpoint, list_checkpoints, roll_back_to_checkpoint
from exactstream.checkpoint.log import append_record, read_last_record
from exactstream.checkpoint.manifest import read_manifest
from exactstream.checkpoint.records import StartRecord
from exactstream.checkpoint.skips.definition import upgrade_skips
from exactstream.checkpoint.skips.skipped_rows import SkipStore
from exactstream.errors import ConfigurationError, DamagedCheckpointError
from exactstream.storage import open_store
from tests.compatibility.generate_changed_jobs import ROW_COUNT, SKIPPED_STEPS, get_arguments
from tests.compatibility.jobs import extract_archive

JOBS = [(1, "size"), (1, "epochs"), (2, "size"), (2, "epochs"), (2, "exclusion")]


@pytest.fixture(autouse=True)
def extract_jobs(tmp_path, monkeypatch, version):
    extract_archive(f"changed_jobs_{version}", tmp_path)
    monkeypatch.chdir(tmp_path)


def roll_back_job(location, steps, **keywords):
    checkpoint_id = list_checkpoints(location)[0].checkpoint_id
    roll_back_to_checkpoint(location, checkpoint_id, skip_steps=steps, **keywords)


def check_remaining_rows(job_name, location, skipped_steps, **changes):
    with Loader(**get_arguments(job_name) | changes, checkpoint_location=location) as loader:
        rows = [(batch.epoch, row_id) for batch in loader for row_id in batch.row_ids]
    steps = json.loads(Path(f"{job_name}.json").read_text())
    omitted = {tuple(row) for step in (*range(4), *skipped_steps) for row in steps[step]}
    if job_name == "exclusion":
        omitted.update((0, row_id) for row_id in range(0, ROW_COUNT, 9))
    epochs = range(get_arguments(job_name).get("epoch_count", 1))
    assert sorted(rows) == sorted({(e, i) for e in epochs for i in range(ROW_COUNT)} - omitted)


@pytest.mark.parametrize("changes", [{}, {"global_batch_size": 3}])
@pytest.mark.parametrize(("version", "job_name"), JOBS)
def test_a_pending_skip_withholds_the_rows_that_its_steps_had(job_name, changes):
    check_remaining_rows(job_name, f"{job_name}-skipped", SKIPPED_STEPS, **changes)


@pytest.mark.parametrize(("version", "job_name"), JOBS)
def test_a_fork_keeps_the_rows_of_a_pending_skip(job_name):
    location = Path(f"{job_name}-skipped")
    paths = set(location.rglob("*"))
    fork_checkpoint(location, list_checkpoints(location)[0].checkpoint_id, "fork")
    assert set(location.rglob("*")) == paths
    check_remaining_rows(job_name, "fork", SKIPPED_STEPS)


@pytest.mark.parametrize("version", [2])
def test_a_fork_keeps_the_description_of_a_run_without_a_checkpoint(version):
    fork_checkpoint("unsaved-skipped", list_checkpoints("unsaved-skipped")[0].checkpoint_id, "fork")
    check_remaining_rows("unsaved", "fork", SKIPPED_STEPS)


@pytest.mark.parametrize(("version", "job_name"), JOBS)
def test_a_further_skip_keeps_the_rows_of_a_pending_one(job_name):
    roll_back_job(location := f"{job_name}-skipped", range(12, 13))
    check_remaining_rows(job_name, location, [*SKIPPED_STEPS, 12])


@pytest.mark.parametrize(("version", "job_name"), JOBS)
def test_a_skip_can_follow_a_plain_rollback(job_name):
    for steps in (None, SKIPPED_STEPS):
        roll_back_job(job_name, steps)
    check_remaining_rows(job_name, job_name, SKIPPED_STEPS)


@pytest.mark.parametrize("version", [1, 2])
def test_a_damaged_manifest_with_the_settings_raises(version):
    Path("epochs/manifests", list_checkpoints("epochs")[-1].checkpoint_id).write_text("damaged")
    with pytest.raises(DamagedCheckpointError):
        roll_back_job("epochs", SKIPPED_STEPS)


@pytest.mark.parametrize("version", [2])
def test_a_description_identifies_the_settings_of_a_run_without_a_checkpoint(version):
    check_remaining_rows("unsaved", "unsaved-skipped", SKIPPED_STEPS)


@pytest.mark.parametrize("version", [1])
def test_unknown_settings_are_refused_until_a_run_supplies_them(version):
    location = "unsaved-skipped"
    with pytest.raises(ConfigurationError, match="did not record the settings of run"):
        check_remaining_rows("unsaved", location, SKIPPED_STEPS)
    roll_back_job(location, range(0))
    with Loader(**get_arguments("unsaved"), checkpoint_location=location) as loader:
        run_number = loader.run_number
    roll_back_job(location, SKIPPED_STEPS, run_number=run_number)
    check_remaining_rows("unsaved", location, SKIPPED_STEPS)


@pytest.mark.parametrize("version", [1])
@pytest.mark.parametrize("location", ["unsaved", "unsaved-skipped"])
def test_a_new_skip_does_not_guess_the_settings_of_a_run_without_a_checkpoint(version, location):
    with pytest.raises(ConfigurationError, match="If it changed no setting, `--run-number 1`"):
        roll_back_job(location, SKIPPED_STEPS)
    roll_back_job(location, range(5, 6), run_number=1)
    with Loader(**get_arguments("unsaved", False), checkpoint_location=location) as loader:
        assert [batch.step for batch in loader] == [4, 6, 7]


@pytest.mark.parametrize(("version", "job_name"), JOBS)
def test_an_upgraded_run_does_not_redefine_the_skip_of_another_checkpoint(job_name):
    store = open_store(location := f"{job_name}-skipped")
    entry = read_last_record(store).latest  # A run converts only the entry that it resumes.

    def define_skips():
        manifest = read_manifest(store, entry)
        return upgrade_skips(SkipStore(store), entry, manifest, read_last_record(store)).skips

    expected = define_skips()
    check_remaining_rows(job_name, location, SKIPPED_STEPS, global_batch_size=3)
    assert define_skips() == expected


@pytest.mark.parametrize("version", [2])
def test_a_fork_keeps_no_description_that_omits_a_run_of_the_skipped_steps(version):
    last = read_last_record(store := open_store("unsaved-skipped"))
    description = last.latest.skip_settings | {"global_batch_size": "4"}
    start = StartRecord(last.number + 1, "killed", 0, last.latest, step_settings=description)
    append_record(store, start)
    with pytest.raises(ConfigurationError, match="did not record the settings of run"):
        fork_checkpoint("unsaved-skipped", last.latest.checkpoint_id, "fork")
