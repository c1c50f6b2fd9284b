"""Reads the logs of a job that resized in place, and checks them against the corpus."""

from pathlib import Path

import msgspec
import numpy as np

from benchmarks.harness.checks import check_answer
from benchmarks.reference_job import records
from benchmarks.reference_job.churn.messages import ChurnSettings, EndEntry, LogEntry, StepEntry
from benchmarks.reference_job.corpus import DocumentPool
from benchmarks.reference_job.logs import MachineSample, read_records
from benchmarks.reference_job.verification import (
    check_bad_rows,
    check_contents,
    check_epochs,
    list_batch_sizes,
)


class ChurnLog:
    """`machines` has the samples of each host, and `records` those of all workers."""

    def __init__(self, directory: Path) -> None:
        settings = msgspec.json.decode((directory / "settings").read_bytes(), type=ChurnSettings)
        self.job, self.settings = settings.job, settings
        self.entries = msgspec.json.Decoder(LogEntry).decode_lines(
            (directory / "quorum").read_bytes()
        )
        self.steps = [entry for entry in self.entries if isinstance(entry, StepEntry)]
        ends = [entry for entry in self.entries if isinstance(entry, EndEntry)]
        self.end = ends[-1] if ends else EndEntry(False, "the quorum service has failed")
        self.is_finished = self.end.is_finished
        decoder = msgspec.json.Decoder(MachineSample)
        paths = sorted(directory.glob("machine-*"))
        self.machines = [decoder.decode_lines(path.read_bytes()) for path in paths]
        workers = [
            values for values in map(read_records, directory.glob("worker-*")) if len(values)
        ]
        self.records = np.concatenate([np.empty((0, records.LOG_COLUMN_COUNT)), *workers])
        is_group = self.records[:, 0] == records.GROUP_RECORD  # Each worker's log starts with one.
        self._group_numbers = self.records[is_group, 2].astype(np.int64)[is_group.cumsum() - 1]

    def select_records(self, kind: int) -> tuple[np.ndarray, np.ndarray]:
        """Return each record's index in `steps`, or -1, and its step and values."""
        is_selected = self.records[:, 0] == kind
        values = self.records[is_selected, 1:].astype(np.int64)
        keys = self._group_numbers[is_selected] << 32 | values[:, 0]
        step_keys = np.array([entry.group_number << 32 | entry.step for entry in self.steps])
        indices = step_keys.searchsorted(keys).clip(max=len(step_keys) - 1)
        return np.where(step_keys[indices] == keys, indices, -1), values


def check_survivors(log: ChurnLog) -> None:
    check_answer(not log.end.error, f"no failure of the job, got: {log.end.error}")
    failure_count = sum(samples[-1].failed_worker_count for samples in log.machines)
    check_answer(not failure_count, "no worker that exits with an error")


def verify_churn(log: ChurnLog, pool: DocumentPool, bad_rows: list[list]) -> str:
    """Raise unless every good row is in exactly one kept step. Describe what was verified."""
    is_kept = np.array([*(entry.is_kept for entry in log.steps), False])
    kept_steps = [entry.step for entry in log.steps if entry.is_kept]
    check_answer(kept_steps and kept_steps == list(range(len(kept_steps))), "each step kept once")
    indices, fragments = log.select_records(records.FRAGMENT_RECORD)
    check_contents(log.job, pool, fragments)
    _check_step_sizes(log, indices, fragments)
    compared_count = _check_aborted_steps(log, indices, fragments)
    row_count, epoch_count = check_epochs(log, pool, fragments[is_kept[indices]])
    check_bad_rows(log, bad_rows)
    check_survivors(log)
    return (
        f"Exact: {len(kept_steps)} kept steps in {log.steps[-1].group_number} groups, "
        f"{compared_count} equal to their aborted attempts, {row_count} whole rows, {epoch_count} "
        f"whole source epochs, {len(bad_rows)} listed bad rows. No survivor exited. "
        f"The job is {'not ' * (not log.is_finished)}finished."
    )


def _check_step_sizes(log: ChurnLog, indices: np.ndarray, fragments: np.ndarray) -> None:
    job, (batch_indices, batches) = log.job, log.select_records(records.BATCH_RECORD)

    def sum_by_step(step_indices: np.ndarray, values=None) -> np.ndarray:
        return np.bincount(step_indices + 1, values, len(log.steps) + 1)[1:]

    item_length = job.sequence_length if job.variant == "packed" else 1
    sizes = sum_by_step(indices, fragments[:, 5]) + sum_by_step(batch_indices, batches[:, 5])
    columns = (sum_by_step(batch_indices), sum_by_step(batch_indices, batches[:, 3]), sizes)
    # With fragments, the padding at the end of a source's epoch is not delivered.
    tolerance = len(job.source_names) if job.setup.unit == "fragment" else 1e-9
    for entry, rank_count, last_count, size in zip(log.steps, *columns, strict=True):
        if entry.is_kept:
            check_answer(rank_count == entry.world_size, f"step {entry.step} on every rank")
            check_answer(last_count in (0, rank_count), "the same last step on all ranks")
            shortfalls = np.subtract(list_batch_sizes(job, entry.world_size), size / item_length)
            is_valid = (shortfalls >= 0) & ((shortfalls < tolerance) | (last_count > 0))
            check_answer(is_valid.any(), f"a full batch in step {entry.step}")


def _check_aborted_steps(log: ChurnLog, indices: np.ndarray, fragments: np.ndarray) -> int:
    """A step has the same rows in each attempt with the same batch size."""
    count = 0
    for index, (entry, following) in enumerate(zip(log.steps, log.steps[1:], strict=False)):
        sizes = {tuple(list_batch_sizes(log.job, e.world_size)) for e in (entry, following)}
        if not entry.is_kept and following.is_kept and len(sizes) == 1:
            aborted, kept = (set(map(tuple, fragments[indices == i])) for i in (index, index + 1))
            check_answer(aborted <= kept, f"the same rows in each attempt at step {entry.step}")
            count += aborted == kept
    return count
