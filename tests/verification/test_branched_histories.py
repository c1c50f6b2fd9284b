"""`verify` models skips, forks and changed arguments, and still finds wrong rows in them."""

import json

import pytest

from exactstream import fork_checkpoint, list_checkpoints, roll_back_to_checkpoint
from exactstream.cli import main
from exactstream.errors import ConfigurationError
from tests.support.consume_job import ConsumeJob

PACKING = "--sequence-length 50 --separator-token-id 0"


@pytest.fixture
def job(tmp_path):
    return ConsumeJob(tmp_path).generate_source(row_count=300)


def get_checkpoint_id(job, step):
    checkpoints = list_checkpoints(job.checkpoint_location)
    return next(checkpoint.checkpoint_id for checkpoint in checkpoints if checkpoint.step == step)


def roll_back_job(job, step, **arguments):
    roll_back_to_checkpoint(job.checkpoint_location, get_checkpoint_id(job, step), **arguments)


def assert_only_intact_logs_pass(job):
    assert job.verify_logs().violations == []
    path, events = max(job.read_logs().items(), key=lambda item: item[1][0]["time"])
    first, *_, last = (event for event in events if event["type"] == "batch" and event["row_ids"])
    for name in first.keys() & {"row_ids", "token_offsets"}:
        last[name][0] = first[name][0]
    path.write_text("".join(f"{json.dumps(event)}\n" for event in events))
    assert job.verify_logs().violations


def test_partial_epoch_with_drop_last(job):
    job.run_threads(2, "--epoch-count 2.5 --drop-last --global-batch-size 59")
    assert_only_intact_logs_pass(job)


def test_further_epoch_after_a_skip(job):
    job.run_threads(1, "--global-batch-size 13 --stop-step 15")
    roll_back_job(job, 5, skip_steps=range(6, 8))
    job.run_threads(2, "--global-batch-size 13 --epoch-count 3")
    assert_only_intact_logs_pass(job)


@pytest.mark.parametrize("options", ["", PACKING])
def test_steps_that_are_skipped_on_two_branches(job, options):
    job.run_threads(1, f"{options} --stop-step 10")
    roll_back_job(job, 5)
    job.run_threads(1, f"{options.replace('50', '37')} --stop-step 9 --global-batch-size 11")
    roll_back_job(job, 5, skip_steps=range(6, 8))
    roll_back_job(job, 10)
    roll_back_job(job, 5, skip_steps=range(6, 9))
    job.run_threads(2, f"{options} --stop-step 12")
    job.run_threads(1, options)
    assert_only_intact_logs_pass(job)


@pytest.mark.parametrize("is_named", [False, True])
def test_skip_has_the_rows_of_the_run_that_reached_it_or_was_named(job, is_named):
    job.run_threads(1, "--stop-step 9 --no-final-checkpoint")
    job.run_threads(1, "--stop-step 9 --no-final-checkpoint --global-batch-size 4")
    job.run_threads(1, "--stop-step 6 --no-final-checkpoint --global-batch-size 40")
    roll_back_job(job, 5, skip_steps=range(7, 9), **({"run_number": 1} if is_named else {}))
    job.run_threads(1)
    report = job.verify_logs()
    assert (report.violations, report.omitted_checks) == ([], [])
    assert report.epochs[0].skipped_row_count == (32 if is_named else 8)


def test_fork_continues_the_logs_of_its_original(job, tmp_path):
    job.run_threads(1, "--stop-step 5")
    job.run_threads(2, "--stop-step 14")
    roll_back_job(job, 10, skip_steps=range(11, 13))
    fork_checkpoint(job.checkpoint_location, get_checkpoint_id(job, 10), tmp_path / "fork")
    job.run_threads(1, "--excluded-path shard-00001.jsonl")
    original_paths, job.checkpoint_location = job.read_logs(), tmp_path / "fork"
    job.run_threads(1, "--stop-step 15 --global-batch-size 9")
    job.run_threads(2)
    assert_only_intact_logs_pass(job)
    for path in original_paths:
        path.unlink()
    with pytest.raises(ConfigurationError, match="log directories of the original job"):
        job.verify_logs()


@pytest.mark.parametrize("options", ["--seed 3", "--split-count 4", PACKING])
def test_first_launch_without_a_checkpoint_fixes_no_setting(job, options):
    job.run_threads(1, f"--stop-step 4 --no-final-checkpoint {options}")
    job.run_threads(1)
    assert_only_intact_logs_pass(job)


def test_first_launch_of_an_earlier_release_fixes_no_order_version(job, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr("exactstream.order.resume.ORDER_VERSION", 1)
        job.run_threads(1, "--stop-step 4 --no-final-checkpoint")
    for path, events in job.read_logs().items():
        for event in events:
            event.pop("new_job_order_version", None)
        path.write_text("".join(f"{json.dumps(event)}\n" for event in events))
    job.run_threads(1)
    assert_only_intact_logs_pass(job)


def test_columns_of_the_index(tmp_path):
    job = ConsumeJob(tmp_path, transform=None).generate_source("whole")
    job.index_source(data := job.data_locations["whole"], columns=["id"]).run_threads(1)
    arguments = [job.log_directory, "--data", data, "--index", job.index_locations["default"]]
    assert main(["verify", *map(str, arguments)]) == 0


def test_damaged_manifest_is_a_lost_checkpoint(job):
    job.run_threads(1, "--retained-checkpoint-count 2")
    assert job.verify_logs().violations == []
    older, latest = sorted((job.checkpoint_location / "manifests").iterdir())
    older.write_bytes(older.read_bytes()[:-1])
    assert [violation.kind for violation in job.verify_logs().violations] == ["lost_checkpoint"]
    latest.unlink()
    assert main(["status", str(job.checkpoint_location)]) == 2


def test_mixture_with_a_partial_epoch_and_drop_last(tmp_path):
    job = ConsumeJob(tmp_path).generate_source("code", 90).generate_source("web", 110)
    options = "--source-epoch-count code 1.1 --drop-last --global-batch-size 70"
    job.run_threads(1, options, {"code": 3, "web": 1})
    assert_only_intact_logs_pass(job)


def test_abandoned_partial_epoch_has_another_order(job):
    job.run_threads(1, "--epoch-count 0.5")
    roll_back_job(job, 5)
    job.run_threads(1, "--epoch-count 1.5")
    assert_only_intact_logs_pass(job)


@pytest.mark.parametrize("seed", range(3))
def test_unlogged_skip_in_a_packed_partial_epoch(tmp_path, seed):
    job = ConsumeJob(tmp_path).generate_source(row_count=300, bad_row_fraction=0)
    options = f"{PACKING} --epoch-count 0.5 --seed {seed} --global-batch-size 8"
    job.run_threads(1, f"{options} --stop-step 5")
    roll_back_job(job, 5, skip_steps=range(5, 20))
    job.run_threads(1, options)
    assert_only_intact_logs_pass(job)
