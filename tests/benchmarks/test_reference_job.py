"""The reference job's barrier, its accounting of time, and its verifier."""

import socket
import zlib
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from benchmarks.harness.checks import WrongAnswerError
from benchmarks.reference_job import records
from benchmarks.reference_job.goodput import (
    compute_job_budget,
    compute_least_microbatch_seconds,
    compute_time_budget,
)
from benchmarks.reference_job.job import Job
from benchmarks.reference_job.logs import LaunchLog, LaunchSettings, MachineSample
from benchmarks.reference_job.records import encode_record
from benchmarks.reference_job.schedule import Launch
from benchmarks.reference_job.step_barrier import StepBarrier, serve_barrier
from benchmarks.reference_job.step_model import ROW_SECONDS, compute_fragment_seconds
from benchmarks.reference_job.verification import verify_job
from benchmarks.reference_job.worker import encode_batch

JOB = Job("test", "rows", 0, "jsonl", "index", 3, None, step_model="batch")
POOL = SimpleNamespace(checksums=[zlib.crc32(b"%d" % index) for index in range(100)])
RESTART_SECONDS, WAKE_UP_SECONDS, WAIT_SECONDS = 2, 0.01, 0.1


def exchange_durations(rank_arguments: list[tuple]) -> list[float]:
    def run_rank(arguments: tuple) -> float:
        with closing(StepBarrier(listener.getsockname())) as barrier:
            return barrier.get_release_time(*arguments)

    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor(8) as executor:
        futures = [executor.submit(run_rank, arguments) for arguments in rank_arguments]
        serve_barrier(listener, len(futures))
        return [future.result() for future in futures]


def test_each_microbatch_ends_with_its_slowest_rank():
    assert exchange_durations([(10, [1, 5]), (12, [2, 1]), (10, [3, 0])]) == [19, 19, 19]


def test_barrier_refuses_different_microbatch_counts():
    with pytest.raises(ValueError, match=r"shorter|longer"):
        exchange_durations([(0, [1, 1]), (0, [1])])


@pytest.mark.parametrize(
    ("token_counts", "longest_counts"),
    [([8, 8, 8, 1], [8, 8]), ([5, 5, 5], [5, 5]), ([4, 4, 4, 4], [4]), ([4, 4, 4, 4, 2], [4, 2])],
)
def test_bound_of_two_ranks_with_microbatches_of_eight_tokens(token_counts, longest_counts):
    expected = compute_fragment_seconds(np.array(longest_counts)).sum()
    assert compute_least_microbatch_seconds(token_counts, 2, 8) == pytest.approx(expected)


def write_launch(directory, steps: list[list[list[int]]], first_step=0, job=JOB) -> LaunchLog:
    """`steps` has the row IDs by step and rank. Every rank is equally late at every step."""
    directory.mkdir()
    ranks = range(len(steps[0]))
    logs = [encode_record(records.START_RECORD, first_step, 1, 1, 3) for _ in ranks]
    arrival_time = release_time = RESTART_SECONDS
    for step, rank_row_ids in enumerate(steps, first_step):
        release_time = max(release_time, arrival_time) + ROW_SECONDS * max(map(len, rank_row_ids))
        for rank, row_ids in enumerate(rank_row_ids):
            batch = SimpleNamespace(
                step=step,
                epoch=0,
                rows=[b"%d" % row_id for row_id in row_ids],
                row_ids=row_ids,
                global_row_count=sum(map(len, rank_row_ids)),
                is_last_in_epoch=False,
            )
            logs[rank] += (
                encode_record(records.ARRIVAL_RECORD, step, arrival_time, WAIT_SECONDS)
                + encode_record(records.RELEASE_RECORD, step, release_time, *[ROW_SECONDS] * 2)
                + encode_batch(batch, job, [batch.rows], [ROW_SECONDS * len(row_ids)])
            )
        arrival_time = release_time - job.overlap_seconds + WAKE_UP_SECONDS + WAIT_SECONDS
    for rank in ranks:
        (directory / f"rank-{rank}").write_bytes(logs[rank])
    settings = LaunchSettings(job, Launch(len(ranks), release_time, []), None)
    (directory / "settings").write_bytes(msgspec.json.encode(settings))
    samples = [MachineSample(time, 0, 0, [], 0, 0, [0] * 5) for time in (0, release_time)]
    (directory / "machine-0").write_bytes(msgspec.json.Encoder().encode_lines(samples))
    return LaunchLog(directory)


def test_time_budget_accounts_for_the_whole_launch(tmp_path):
    log = write_launch(tmp_path / "0", [[[0, 1], [2]], [[3], [4, 5]]])
    budget = compute_time_budget(log)
    expected = (0.75, 0, 0.25, WAIT_SECONDS, 0, WAKE_UP_SECONDS, 0, RESTART_SECONDS, 1)
    assert budget == pytest.approx(expected)
    assert budget.total == pytest.approx(log.end_time - log.start_time)


def test_delay_within_the_overlap_costs_nothing(tmp_path):
    job = JOB._replace(overlap_seconds=0.2)
    budget = compute_time_budget(
        write_launch(tmp_path / "0", [[[0, 1], [2]], [[3], [4, 5]]], 0, job)
    )
    assert budget == pytest.approx((0.75, 0, 0.25, 0, 0, 0, 0, RESTART_SECONDS, 1))


def test_job_budget_omits_the_compute_of_discarded_steps_but_not_their_waits(tmp_path):
    first_log = write_launch(tmp_path / "0", [[[0, 1], [2]], [[3], [4, 5]]])
    second_log = write_launch(tmp_path / "1", [[[5], [3], [4]]], first_step=1)
    expected = (
        1.5,
        0,
        0.25,
        2 * WAIT_SECONDS,
        0,
        2 * WAKE_UP_SECONDS,
        0,
        5 * RESTART_SECONDS,
        1.75,
    )
    assert compute_job_budget([first_log, second_log]) == pytest.approx(expected)
    assert "1 repeated after a resume" in verify_job([first_log, second_log], POOL, [])


@pytest.mark.parametrize(
    ("resumed_steps", "message"),
    [
        ([[[3], [4], [6]]], "the same rows in step 1"),
        ([[[3], [4], [5]], [[6], [7], [0]]], "no repeated or skipped row"),
        ([[[3], [4], [5]], [[6], [7], []]], "full steps"),
    ],
)
def test_verifier_rejects_a_wrong_resume(tmp_path, resumed_steps, message):
    first_log = write_launch(tmp_path / "0", [[[0, 1], [2]], [[3], [4, 5]]])
    second_log = write_launch(tmp_path / "1", resumed_steps, first_step=1)
    with pytest.raises(WrongAnswerError, match=message):
        verify_job([first_log, second_log], POOL, [])


def test_verifier_requires_the_nearest_elastic_batch_size(tmp_path):
    job = JOB._replace(setup_name="elastic", global_batch_size=4)
    verify_job([write_launch(tmp_path / "0", [[[0], [1], [2]]], job=job)], POOL, [])
    with pytest.raises(WrongAnswerError, match="at most 3 items"):
        verify_job([write_launch(tmp_path / "1", [[[0, 3], [1], [2]]], job=job)], POOL, [])
