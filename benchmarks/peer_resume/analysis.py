"""Computes a trial's lost time, its mixing and the faults in its rows."""

import numpy as np

from benchmarks.harness.bad_rows import is_bad_row
from benchmarks.peer_resume.launcher import Step
from benchmarks.reference_job.corpus import DocumentPool, get_document_index
from benchmarks.reference_job.job import CHECKPOINT_INTERVAL


def sum_waits(steps: list[Step], window_seconds: float) -> dict[str, float]:
    """Count only the part of a wait that lies within `window_seconds` of the first step."""
    times, waits = np.transpose([step[:2] for step in steps])
    waits = (waits - (times - times[0] - window_seconds).clip(0)).clip(0)
    return {
        "wait_seconds": waits[1:].sum(),
        "checkpoint_wait_seconds": waits[CHECKPOINT_INTERVAL::CHECKPOINT_INTERVAL].sum(),
    }


def measure_mixing(steps: list[np.ndarray], good_row_ids: np.ndarray, file_starts: list) -> dict:
    """Return the mean count of source files in a step, and two counts of excess rows.

    An excess is how many more rows of a row's own file are in its step, or in the next step, than
    a full permutation gives on average. Unlike the file count, it does not saturate in a corpus
    of few files.
    """

    def count_rows_by_file(row_ids: np.ndarray) -> np.ndarray:
        file_indices = np.searchsorted(file_starts, row_ids, "right") - 1
        return np.bincount(file_indices, minlength=len(file_starts))

    counts, sizes = np.array(list(map(count_rows_by_file, steps))), count_rows_by_file(good_row_ids)
    same_file_probability = sizes @ (sizes - 1) / (sizes.sum() * (sizes.sum() - 1))
    row_count = len(steps[0])
    same_step_count = (counts * (counts - 1)).sum(axis=1).mean() / row_count
    next_step_count = (counts[:-1] * counts[1:]).sum(axis=1).mean() / row_count
    return {
        "files_per_step": (counts > 0).sum(axis=1).mean(),
        "same_step_excess": same_step_count - (row_count - 1) * same_file_probability,
        "next_step_excess": next_step_count - row_count * same_file_probability,
    }


def count_row_faults(first_steps: list[Step], steps: list[Step], pool: DocumentPool) -> dict:
    """Compare the resumed `steps` with `first_steps`, which continued past the checkpoint.

    A missing row came after the checkpoint in the first launch, and never in the resume.
    """
    kept_steps, discarded_steps = (
        first_steps[:CHECKPOINT_INTERVAL],
        first_steps[CHECKPOINT_INTERVAL:],
    )
    row_ids, checksums = np.hstack([(s.row_ids, s.checksums) for s in [*kept_steps, *steps]])
    expected_checksums = np.array(pool.checksums)[get_document_index(0, row_ids)]
    pairs = list(zip(discarded_steps, steps, strict=False))
    return {
        "wrong_rows": int(((checksums != expected_checksums) | is_bad_row(row_ids)).sum()),
        "repeated_rows": len(row_ids) - len(np.unique(row_ids)),
        "missing_rows": len(np.setdiff1d(np.hstack([old.row_ids for old, _ in pairs]), row_ids)),
        "changed_steps": sum(set(old.row_ids) != set(new.row_ids) for old, new in pairs),
    }
