"""The accounting and the verifier of the reference job that resizes in place."""

import zlib
from types import SimpleNamespace

import msgspec
import pytest

from benchmarks.harness.checks import WrongAnswerError
from benchmarks.reference_job import records
from benchmarks.reference_job.churn.logs import ChurnLog, verify_churn
from benchmarks.reference_job.churn.messages import ChangeEntry, ChurnSettings, EndEntry, StepEntry
from benchmarks.reference_job.churn.report import (
    compute_lost_seconds,
    compute_time_shares,
    list_intervals,
)
from benchmarks.reference_job.job import Job
from benchmarks.reference_job.logs import MachineSample
from benchmarks.reference_job.records import encode_record
from benchmarks.reference_job.worker import encode_batch

JOB = Job("test", "rows", 0, "jsonl", "index", 4, None, step_model="batch")
POOL = SimpleNamespace(checksums=[zlib.crc32(b"%d" % index) for index in range(100)])
# The group number, the step, whether it is kept, and the row IDs by rank.
FIRST_GROUP = [(1, 0, True, [[0, 1], [2, 3]]), (1, 1, False, [[4, 5], [6, 7]])]
SECOND_GROUP = [(2, 1, True, [[4, 5, 6, 7]]), (2, 2, True, [[8, 9, 10, 11]])]


def write_log(directory, attempts, error="", failed_worker_count=0) -> ChurnLog:
    """A join takes 0.5 s, and each later step waits 0.1 s and wakes up 0.01 s late."""
    entries, logs, group, time = [], {}, 0, 0.0
    for number, step, is_kept, rank_row_ids in attempts:
        if is_first := number != group:
            entries.append(ChangeEntry("kill", time))
            group, time = number, time + 1
        wait, delay = (0.5, 0.5) if is_first else (0.1, 0.11)
        phases = [[time] * 3] * 4 + [[time + wait] * 3] if is_first else []
        times = (time, time + delay, time := time + delay + 2)
        counts = (number, step, len(rank_row_ids))
        entries.append(StepEntry(*counts, *times, 2, 1.5, 1, wait, 0, wait, 0, phases, {}, is_kept))
        for rank, row_ids in enumerate(rank_row_ids):
            rows = [b"%d" % row_id for row_id in row_ids]
            batch = SimpleNamespace(
                step=step,
                epoch=0,
                rows=rows,
                row_ids=row_ids,
                global_row_count=4,
                is_last_in_epoch=False,
            )
            log = logs.setdefault(
                f"{number}-{rank}", [encode_record(records.GROUP_RECORD, 0, number)]
            )
            log.append(encode_batch(batch, JOB, [rows], [0]))
    for name, parts in logs.items():
        (directory / f"worker-{name}").write_bytes(b"".join(parts))
    encoder = msgspec.json.Encoder()
    (directory / "settings").write_bytes(encoder.encode(ChurnSettings(JOB, 2, [], 1, 1, 1, 1)))
    (directory / "quorum").write_bytes(encoder.encode_lines([*entries, EndEntry(False, error)]))
    sample = MachineSample(0, 0, 0, [], failed_worker_count, 0, [0] * 5)
    (directory / "machine-0").write_bytes(encoder.encode_lines([sample]))
    return ChurnLog(directory)


def test_aborted_compute_and_pauses_are_omitted_but_not_the_waits(tmp_path):
    log = write_log(tmp_path, FIRST_GROUP + SECOND_GROUP)
    assert "3 kept steps in 2 groups, 1 equal" in verify_churn(log, POOL, [])
    expected = {"Goodput": 4, "Idle ranks": 2, "Padding": 2, "Joins": 1.5, "Waits": 0.3}
    assert compute_time_shares(log.steps) == pytest.approx(expected | {"Harness": 0.03})
    first_seconds, waits = compute_lost_seconds(list_intervals(log.entries)[1])
    assert (first_seconds, *waits) == pytest.approx((0.5, 0.1))


@pytest.mark.parametrize(
    ("attempts", "message"),
    [
        ([(2, 1, True, [[4, 5, 6, 8]])], "the same rows in each attempt"),
        ([SECOND_GROUP[0], (2, 2, True, [[8, 9, 10, 0]])], "no repeated or skipped row"),
        ([SECOND_GROUP[0], (2, 2, True, [[8, 9, 10]])], "a full batch in step 2"),
        ([SECOND_GROUP[1]], "each step kept once"),
    ],
)
def test_verifier_rejects_a_wrong_history(tmp_path, attempts, message):
    with pytest.raises(WrongAnswerError, match=message):
        verify_churn(write_log(tmp_path, FIRST_GROUP + attempts), POOL, [])


@pytest.mark.parametrize(
    "failure", [{"error": "a survivor has exited"}, {"failed_worker_count": 1}]
)
def test_verifier_rejects_the_exit_of_a_survivor(tmp_path, failure):
    with pytest.raises(WrongAnswerError, match="exit"):
        verify_churn(write_log(tmp_path, FIRST_GROUP + SECOND_GROUP, **failure), POOL, [])
