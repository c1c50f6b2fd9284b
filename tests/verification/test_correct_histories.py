"""`verify` accepts what a correct loader does, however the job was interrupted."""

import json
import random

import pytest

from exactstream import list_checkpoints, roll_back_to_checkpoint
from exactstream.verification import parallel
from tests.support.consume_job import ConsumeJob


def sample_tokens(rows, contexts):
    return [
        random.Random(context.seed).sample(range(1000), len(row["text"]) % 50)
        for row, context in zip(rows, contexts, strict=True)
    ]


@pytest.mark.parametrize("seed", range(24))
def test_random_history(tmp_path, seed):
    job = ConsumeJob(tmp_path)
    job.run_random_history(random.Random(seed))
    report = job.verify_logs()
    assert report.violations == []
    assert any(epoch.is_finished and epoch.delivered_row_count for epoch in report.epochs)


def test_skipped_steps_are_listed_as_intended(tmp_path):
    job = ConsumeJob(tmp_path).generate_source()
    job.run_threads(2, "--stop-step 8")
    checkpoint_id = list_checkpoints(job.checkpoint_location)[0].checkpoint_id
    roll_back_to_checkpoint(job.checkpoint_location, checkpoint_id, skip_steps=range(6, 10))
    job.run_threads(3)
    report = job.verify_logs()
    assert (report.violations, report.skipped_steps) == ([], [(6, 10)])
    assert (report.epochs[0].skipped_row_count, report.epochs[0].delivered_row_count) == (64, 421)


@pytest.mark.parametrize("is_undone", [False, True])
@pytest.mark.parametrize("batch_size", [8, 16])
def test_skipped_steps_of_the_branch_that_a_rollback_restored(tmp_path, is_undone, batch_size):
    job = ConsumeJob(tmp_path).generate_source()
    job.run_threads(2, "--stop-step 16")
    first, *_, last = (c.checkpoint_id for c in list_checkpoints(job.checkpoint_location))
    roll_back_to_checkpoint(job.checkpoint_location, first)
    job.run_threads(2, "--stop-step 16 --global-batch-size 8")
    if is_undone:
        roll_back_to_checkpoint(job.checkpoint_location, last)
    roll_back_to_checkpoint(job.checkpoint_location, first, skip_steps=range(6, 10))
    job.run_threads(3, f"--global-batch-size {batch_size}")
    report = job.verify_logs()
    assert (report.violations, report.epochs[0].skipped_row_count) == ([], 64 if is_undone else 32)


@pytest.mark.parametrize("options", ["", "--drop-last"])
@pytest.mark.parametrize("batch_size", [8, 16])
@pytest.mark.parametrize("stop_step", [31, 34])
def test_resume_after_skipped_steps_that_end_an_epoch(tmp_path, options, batch_size, stop_step):
    job, options = ConsumeJob(tmp_path).generate_source(), f"--epoch-count 2 {options}"
    job.run_threads(2, options)
    checkpoint_id = list_checkpoints(job.checkpoint_location)[0].checkpoint_id
    roll_back_to_checkpoint(job.checkpoint_location, checkpoint_id, skip_steps=range(27, stop_step))
    job.run_threads(3, f"{options} --stop-step 27")
    assert list_checkpoints(job.checkpoint_location)[-1].epoch == 1
    assert [violation.kind.name for violation in job.verify_logs().violations] == ["INCOMPLETE"]
    job.run_threads(2, f"{options} --global-batch-size {batch_size}")
    assert job.verify_logs().violations == []


def test_larger_batch_size_that_leaves_no_full_step(tmp_path):
    job = ConsumeJob(tmp_path).generate_source()
    job.run_threads(1, "--drop-last --stop-step 29")
    job.run_threads(2, "--drop-last --global-batch-size 32")
    report = job.verify_logs()
    assert (report.violations, report.epochs[0].dropped_row_count) == ([], 485 - 29 * 16)


def test_batched_random_transform_with_packing(tmp_path):
    job = ConsumeJob(tmp_path, f"{__name__}:sample_tokens").generate_source()
    job.run_threads(2, "--transform-batch-size 8 --transform-with-context --sequence-length 32")
    report = job.verify_logs()
    assert (report.violations, report.omitted_checks) == ([], [])


def test_processes_give_the_same_report(tmp_path, monkeypatch):
    job = ConsumeJob(tmp_path).generate_source()
    job.run_threads(2)
    monkeypatch.setattr(parallel, "_MIN_BYTES_PER_PROCESS", 1)
    assert job.verify_logs(process_count=2) == job.verify_logs(task_size=10_000)


def test_timing_summary(tmp_path):
    job = ConsumeJob(tmp_path).generate_source()
    job.run_threads(2, "--stop-step 5")
    for path, events in job.read_logs().items():
        rank = events[1]["rank"]
        events[0]["process_start_time"] = 100 + rank
        for event in events:
            if event["type"] == "batch":
                event["time"] = 103 + 2 * event["step"] - rank / 2
                event["wait_seconds"] = 0.5 * (event["step"] in (0, 1 + rank))
            elif event["type"].startswith("checkpoint"):
                event["time"] = 120 + rank + 1.25 * (event["type"] == "checkpoint_finished")
        path.write_text("".join(json.dumps(event) + "\n" for event in events))
    timing = job.verify_logs().runs[0].timing
    assert (timing.resume_seconds, timing.first_batch_seconds.max) == (2, 3)
    assert (timing.stall_fraction, timing.rows_per_second) == (1 / 8, 8)
    assert timing.checkpoint_commit_seconds.max == 0.25
