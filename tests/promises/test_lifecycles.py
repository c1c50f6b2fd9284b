"""One scripted job of `tests.promises.lifecycles`, and proof that its checks can fail."""

import copy
import os
from dataclasses import replace
from unittest.mock import patch

import pytest

import exactstream
from tests.promises import records
from tests.promises.lifecycles.faults import FaultRunner
from tests.promises.lifecycles.job import Job
from tests.support.fault_proxy import run_fault_proxy


@pytest.fixture(scope="module")
def recording(tmp_path_factory, minio_server):
    """Yield the finished job, and the job's state before and the logs of each launch."""
    bucket, launches, add_launch = minio_server.create_bucket(), [], Job.add_launch

    def record_launch(job, logs, replica_count):
        launches.append((copy.deepcopy(job), logs, replica_count))
        return add_launch(job, logs, replica_count)

    with (
        patch.dict(os.environ, bucket.environment, EXACTSTREAM_HOST="127.0.0.1"),
        run_fault_proxy(bucket) as proxy,
    ):
        with patch.object(Job, "add_launch", record_launch):
            job = Job(9, bucket.url)
            runner = FaultRunner(job, tmp_path_factory.mktemp("records"), proxy)
            runner.fail_read_ahead()
            while len(job.branch.checkpoint_ids) < 2:
                runner.take_steps()
            first_id = job.branch.checkpoint_ids[0]
            first_number = job.saved_steps[first_id]
            job.roll_back_to_checkpoint(first_id, range(first_number + 1, first_number + 3))
            runner.take_steps()
            job.exclude_file()
            job.add_rebuilt_source()
            job.fork_job()
            runner.change_index_under_run()
            runner.return_unpicklable_results()
            runner.run_job(round_count=0)
        yield job, launches


def test_job_keeps_the_promises(recording):
    job, _ = recording
    assert job.violations == []
    assert job.counts["skipped_steps"] and job.counts["takedowns"]
    assert job.counts["unpicklable_result_errors"]


def alter_launch(job, logs, violation_name):
    batches = records.select_records(logs[:1], records.Received)
    items = batches[0].items
    item, rows = items[0], job.dataset.rows[items[0].source]
    match violation_name:
        case "gap" | "step_size" | "step_equality":
            items.pop()
        case "duplicate":
            items[1] = item
        case "step_numbers":
            logs[0].remove(batches[1])
        case "batch_order":
            items.reverse()
        case "content":
            rows[item.row_id] = rows[item.row_id - 1]
        case "bad_row_delivered":
            rows[item.row_id] = replace(rows[item.row_id], failure_stage="decode")
        case "unselected_row_delivered":
            job.dataset.subset_row_ids[item.source].remove(item.row_id)
        case "excluded_row_delivered":
            job.add_excluded_keys([rows[item.row_id]])
        case "paused_source":
            job.settings.weights[item.source] = 0
        case "skipped_row_delivered":
            skipped_number = min(job.saved_branches[job.required_id].skips)
            items[0] = job.branch.steps[skipped_number].items[0]
        case "resume":
            records.select_records(logs, records.Joined)[0].resumed = None


@pytest.mark.parametrize(
    "violation_name",
    [
        *("gap", "duplicate", "step_size", "step_equality", "step_numbers", "content", "resume"),
        *("bad_row_delivered", "unselected_row_delivered", "excluded_row_delivered"),
        *("skipped_row_delivered", "paused_source", "batch_order"),
    ],
)
def test_altered_launch_violates_the_promises(recording, violation_name):
    _, launches = recording
    after_rollback = next(launch for launch in launches if launch[0].required_id)
    job, logs, replica_count = copy.deepcopy(
        launches[-1] if violation_name == "gap" else after_rollback
    )
    alter_launch(job, logs, violation_name)
    job.add_launch(logs, replica_count)
    assert violation_name in dict(job.violations)


def test_altered_corpus_violates_the_promises(recording):
    job = copy.deepcopy(recording[0])
    dataset, checker = job.dataset, job.checker
    bad_rows = list(exactstream.iterate_bad_rows(job.checkpoint_location))
    for altered_rows in ([], bad_rows + bad_rows[:1]):
        assert "bad_row_list" in dict(checker.check_bad_rows(altered_rows, job.settings))
    dataset.subset_row_ids["default"] = range(len(dataset.rows["default"]))
    assert "subset_leak" in dict(checker.check_subsets())
    dataset.rows["default"].reverse()
    dataset.erased_keys |= {row.first_token_id for row in dataset.rows["default"]}
    job.audit_locations()
    assert {"bad_row_entry", "erased_text_remains"} <= dict(job.violations).keys()
