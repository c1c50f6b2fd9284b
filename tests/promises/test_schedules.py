"""Samples of `tests.promises.schedules`, and proof that its checks can fail."""

import copy

import pytest

from tests.promises import corpus
from tests.promises.schedules.job import Job, check_job


@pytest.fixture(autouse=True)
def use_loopback_host(monkeypatch):
    monkeypatch.setenv("EXACTSTREAM_HOST", "127.0.0.1")


@pytest.mark.parametrize(
    "seed", [*range(3), 18, 61, 178, 189, 277, 294, 368, 433, 455, 781, 977, 1089]
)
def test_job_keeps_the_promises(seed, tmp_path):
    counts = check_job(seed, tmp_path)
    assert counts["skipped_steps"] and counts["compared_steps"]


def alter_branch(branch, bad_rows, violation_name):
    step = branch.steps[0]
    match violation_name:
        case "gap" | "step_size" | "step_equality":
            step.items.pop()
        case "duplicate":
            step.items[1] = step.items[0]
        case "step_numbers" | "skipped_row_delivered":
            branch.skips[1] = step
        case "batch_order":
            branch.launch_batches[0][0].items.reverse()
        case "slot":
            step.items[-1].slot = branch.steps[1].items[-1].slot
        case "content":
            step.items[0].value.token_ids[0] += 1
        case "next_token":
            step.items[0].value.next_token_id = corpus.PADDING_TOKEN_ID
        case "labels":
            step.labels[0][-1] += 1
        case "batch_fields":
            branch.steps[0] = step._replace(is_last_in_epoch=True)
        case "drop_last":
            branch.dropped_rows.append((0, step.items[0].row_id))
        case "bad_row_list":
            bad_rows.append(bad_rows[0])
        case "bad_row_delivered":
            step.items[0].source = bad_rows[0].source
            step.items[0].value.row_ids[0] = bad_rows[0].row_id


@pytest.mark.parametrize(
    "violation_name",
    [
        *("gap", "duplicate", "step_size", "step_equality", "step_numbers", "content", "labels"),
        *("skipped_row_delivered", "next_token", "batch_fields", "drop_last", "bad_row_list"),
        *("bad_row_delivered", "batch_order", "slot"),
    ],
)
def test_altered_launch_violates_the_promises(tmp_path, violation_name):
    job = Job(3, tmp_path)
    branch, bad_rows = job.record_launch()
    job.branch = copy.deepcopy(branch)
    alter_branch(branch, bad_rows, violation_name)
    assert violation_name in dict(job.check_launch(branch, bad_rows))
