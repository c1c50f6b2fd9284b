"""Checks the logs of all launches against the documents from which the corpus was written."""

from itertools import pairwise

import numpy as np

from benchmarks.harness.bad_rows import is_bad_row
from benchmarks.harness.checks import check_answer
from benchmarks.reference_job.corpus import DocumentPool, get_document_index
from benchmarks.reference_job.job import MAIN_SOURCE_NAME, Job
from benchmarks.reference_job.logs import LaunchLog
from benchmarks.reference_job.worker import COMMIT_RECORD
from exactstream import iterate_bad_rows


def verify_job(job: Job, launches: list[LaunchLog], pool: DocumentPool) -> str:
    """Raise unless the job is exact. Return a description of what was verified."""
    launches = [launch for launch in launches if launch.steps]
    for launch in launches:
        _check_step_sizes(job, launch)
    steps, *columns = _join_launches(launches).T
    order = np.lexsort([columns[index] for index in (4, 2, 1, 0)])
    sources, epochs, row_ids, digests, offsets, counts = (column[order] for column in columns)
    documents = get_document_index(sources, row_ids)
    lengths, expected_digests = _compute_expected_values(job, pool, documents, offsets, counts)
    check_answer(not is_bad_row(row_ids).any(), "no bad row")
    check_answer(np.array_equal(digests, expected_digests), "the content of each fragment")
    continues_row = ~np.diff([sources, epochs, row_ids], prepend=-1).any(axis=0)
    expected_offsets = np.where(continues_row, np.roll(offsets + counts, 1), 0)
    check_answer(np.array_equal(offsets, expected_offsets), "no repeated or skipped row or token")
    is_finished = bool(launches[-1].step_values[0, -1, 4])
    ends_row, epoch_count = offsets + counts == lengths, 0
    for source_index, name in enumerate(job.source_names):
        good_row_ids = np.flatnonzero(~is_bad_row(np.arange(job.get_row_count(name))))
        is_selected = ends_row & (sources == source_index)
        last_epoch = epochs[sources == source_index].max()
        for epoch in range(last_epoch + (is_finished and name == MAIN_SOURCE_NAME)):
            is_complete = np.array_equal(row_ids[is_selected & (epochs == epoch)], good_row_ids)
            check_answer(is_complete, f"every good row of epoch {epoch} of {name}")
            epoch_count += 1
    bad_row_count = _check_bad_rows(job, is_finished)
    return (
        f"Exact: {steps.max() + 1} steps, {ends_row.sum()} whole rows, {epoch_count} whole source "
        f"epochs, {bad_row_count} listed bad rows. The job is {'not ' * (not is_finished)}finished."
    )


def _check_step_sizes(job: Job, launch: LaunchLog) -> None:
    item_counts, global_counts, is_last = launch.step_values[:, :, 2:5].transpose(2, 0, 1)
    check_answer((item_counts.sum(axis=0) == global_counts).all(), "the global row counts")
    is_full = global_counts == job.global_batch_size
    check_answer((is_full | (is_last > 0)).all(), "full steps before the last")


def _join_launches(launches: list[LaunchLog]) -> np.ndarray:
    """Return the fragments that the final model was trained on."""
    check_answer(launches[0].steps.start == 0, "a first launch at step 0")
    parts = []
    for launch, following in pairwise(launches):
        resume_step = following.steps.start
        saved_step = max(launch.find_slowest_values(COMMIT_RECORD), default=launch.steps.start)
        check_answer(saved_step <= resume_step <= launch.steps.stop, "the latest checkpoint")
        repeated_steps = range(resume_step, min(launch.steps.stop, following.steps.stop))
        first, second = (
            np.unique(log.fragments[np.isin(log.fragments[:, 0], repeated_steps)], axis=0)
            for log in (launch, following)
        )
        check_answer(np.array_equal(first, second), "the same rows in each repeated step")
        parts.append(launch.fragments[launch.fragments[:, 0] < resume_step])
    return np.concatenate([*parts, launches[-1].fragments])


def _compute_expected_values(job, pool, documents, offsets, counts):
    """Return the length of each fragment's row, and the fragment's digest."""
    if job.variant == "rows":
        return 1, pool.compute_checksums()[documents]
    token_ids, document_offsets = pool.read_tokens()
    values = token_ids.astype(np.int64) + 1
    sums = np.cumsum(np.append(0, values))
    weighted_sums = np.cumsum(np.append(0, values * np.arange(1, 2 * len(values), 2)))
    row_starts = document_offsets[documents]
    starts, stops = row_starts + offsets, row_starts + offsets + counts
    digests = weighted_sums[stops] - weighted_sums[starts]
    digests -= 2 * row_starts * (sums[stops] - sums[starts])
    return np.diff(document_offsets)[documents], digests & 0xFFFFFFFF


def _check_bad_rows(job: Job, is_finished: bool) -> int:
    keys = [(r.source, r.epoch, r.row_id) for r in iterate_bad_rows(job.checkpoint_location)]
    check_answer(len(set(keys)) == len(keys), "each bad row listed once per epoch")
    check_answer(all(is_bad_row(row_id) for _, _, row_id in keys), "no good row listed as bad")
    if is_finished:
        listed_count = sum(source not in job.source_names[1:] for source, _, _ in keys)
        expected_count = is_bad_row(np.arange(job.get_row_count(MAIN_SOURCE_NAME))).sum()
        check_answer(listed_count == expected_count, "every bad row of the main source listed")
    return len(keys)
