"""Checks the logs of all launches against the documents from which the corpus was written."""

import zlib

import numpy as np

from benchmarks.harness.bad_rows import is_bad_row
from benchmarks.harness.checks import check_answer
from benchmarks.reference_job.corpus import DocumentPool, compute_exclusion_mask, get_document_index
from benchmarks.reference_job.job import MAIN_SOURCE_NAME, Job
from benchmarks.reference_job.logs import LaunchLog
from benchmarks.reference_job.records import COMMIT_RECORD


def verify_job(logs: list[LaunchLog], pool: DocumentPool, bad_rows: list[list]) -> str:
    """Raise unless the job is exact. Return a description of what was verified.

    `bad_rows` has the source name, the epoch and the ID of each row that the job lists as bad.
    """
    check_exit_codes(logs)
    logs = [log for log in logs if log.steps]
    check_answer(logs, "at least one complete step")
    for log in logs:
        _check_step_sizes(log)
        check_contents(log.job, pool, log.fragments)
    repeated_step_count = _check_resumes(logs)
    fragments = logs[0].fragments
    for log in logs[1:]:
        # Keep what the final model was trained on, and the skipped rows, which must not return.
        skipped_steps = [step for step in log.job.skipped_steps if step in log.steps]
        check_answer(np.isin(skipped_steps, fragments[:, 0]).all(), "a log of each skipped step")
        is_kept = (fragments[:, 0] < log.steps.start) | np.isin(fragments[:, 0], skipped_steps)
        fragments = np.concatenate([fragments[is_kept], log.fragments])
    row_count, epoch_count = check_epochs(logs[-1], pool, fragments)
    check_bad_rows(logs[-1], bad_rows)
    return (
        f"Exact: {logs[-1].steps.stop} steps, {repeated_step_count} repeated after a resume, "
        f"{len(logs[-1].job.skipped_steps)} skipped, "
        f"{row_count} whole rows, {epoch_count} whole source epochs, {len(bad_rows)} listed bad "
        f"rows. The job is {'not ' * (not logs[-1].is_finished)}finished."
    )


def check_exit_codes(logs: list[LaunchLog]) -> None:
    for log in logs:
        failure_count = sum(samples[-1].failed_worker_count for samples in log.machines)
        check_answer(not failure_count, "no failure before SIGKILL")


def _count_items(log: LaunchLog) -> np.ndarray:
    """Return the rows or sequences of each step, from its tokens and its padding."""
    token_counts = np.array([counts.sum() for counts in log.list_token_counts()])
    item_length = log.job.sequence_length if log.job.variant == "packed" else 1
    return (token_counts + log.batches[:, :, 4].sum(axis=0)) / item_length


def list_batch_sizes(job: Job, world_size: int) -> list[int]:
    """Return the valid counts of rows or sequences in a step. A tie gives two."""
    target = job.global_batch_size
    if not job.setup.is_elastic:
        return [target]
    sizes = {max(1, n) * world_size for n in (target // world_size, -(-target // world_size))}
    distance = min(abs(size - target) for size in sizes)
    return sorted(size for size in sizes if abs(size - target) == distance)


def _get_batch_size(log: LaunchLog) -> int:
    sizes = list_batch_sizes(log.job, log.launch.world_size)
    return min(sizes, key=lambda size: size != _count_items(log)[0])


def _check_step_sizes(log: LaunchLog) -> None:
    job, batch_size = log.job, _get_batch_size(log)
    item_counts, global_counts, is_last = log.batches.transpose(2, 0, 1)[:3]
    check_answer((is_last == is_last[0]).all(), "the same last step on all ranks")
    sizes = _count_items(log)
    is_full = sizes == batch_size
    check_answer((sizes <= batch_size).all(), f"at most {batch_size} items' tokens in a step")
    if job.setup.unit == "fragment":
        # The padding is not delivered. Only the last sequence of a source's epoch has any.
        is_full = batch_size - sizes < len(job.source_names)
    elif job.setup.loader_name == "exactstream":
        check_answer((item_counts.sum(axis=0) == global_counts).all(), "the global row counts")
        check_answer((sizes == global_counts).all(), "the sequence length in each item")
    check_answer((is_full | (is_last > 0)).all(), "full steps before the last of an epoch")
    if max_tokens := job.max_microbatch_tokens:
        most_tokens = max(values[:, :, 1].max() for values in log.list_microbatches())
        check_answer(most_tokens <= max_tokens, f"at most {max_tokens} tokens in a microbatch")


def check_contents(job: Job, pool: DocumentPool, fragments: np.ndarray) -> None:
    """Check the content of every step, including those that a resume discards."""
    _, sources, _, row_ids, offsets, counts, digests = fragments.T
    check_answer(not is_bad_row(row_ids).any(), "no bad row")
    check_answer(not compute_exclusion_mask(job)[row_ids[sources == 0]].any(), "no excluded row")
    documents = get_document_index(sources, row_ids)
    expected_digests = _compute_digests(job, pool, documents, offsets, counts)
    check_answer(np.array_equal(digests, expected_digests), "the content of each fragment")


def _compute_digests(job: Job, pool: DocumentPool, documents, offsets, counts) -> np.ndarray:
    if job.variant == "rows":
        suffix = b"\n" * job.transform_number
        return np.array([zlib.crc32(suffix, checksum) for checksum in pool.checksums])[documents]
    sums, weighted_sums = pool.token_sums
    row_starts = pool.tokens[1][documents]
    starts, stops = row_starts + offsets, row_starts + offsets + counts
    digests = weighted_sums[stops] - weighted_sums[starts]
    return (digests - 2 * row_starts * (sums[stops] - sums[starts])) & 0xFFFFFFFF


def _check_resumes(logs: list[LaunchLog]) -> int:
    """Check each launch's first step, and return the count of repeated steps, which must agree."""
    valid_steps, step_rows, repeated_step_count = range(1), {}, 0
    for log, previous_log in zip(logs, [logs[0], *logs], strict=False):
        if log.rollback_step is not None:
            valid_steps = range(log.rollback_step, log.rollback_step + 1)
        check_answer(
            log.steps.start in valid_steps, f"a first step in {valid_steps}, got {log.steps}"
        )
        commits = log.select_records(COMMIT_RECORD)
        saved_step = int(commits[commits[:, 2] > 0, 0].max(initial=log.steps.start))
        valid_steps = range(saved_step, log.steps.stop + 1)
        if (compute_exclusion_mask(log.job) != compute_exclusion_mask(previous_log.job)).any():
            step_rows.clear()  # An exclusion moves later rows to earlier steps.
        has_other_size = _get_batch_size(log) != _get_batch_size(previous_log)
        if has_other_size or log.job.setup_name == "zephon-even":
            step_rows.clear()
        rows = log.fragments[np.lexsort(log.fragments.T[::-1]), :-1]
        for part in np.split(rows, rows[:, 0].searchsorted(log.delivered_steps[1:])):
            repeated_step_count += (step := part[0, 0]) in step_rows
            is_equal = np.array_equal(step_rows.setdefault(step, part), part)
            check_answer(is_equal, f"the same rows in step {step} of every launch")
    return repeated_step_count


def check_epochs(last_log: LaunchLog, pool: DocumentPool, fragments: np.ndarray) -> tuple[int, int]:
    """Return the counts of whole rows and of whole source epochs."""
    job, keys = last_log.job, fragments[:, 1:5].T
    _, sources, epochs, row_ids, offsets, counts, _ = fragments[np.lexsort(keys[::-1])].T
    continues_row = ~np.diff([sources, epochs, row_ids], prepend=-1).any(axis=0)
    expected_offsets = np.where(continues_row, np.roll(offsets + counts, 1), 0)
    check_answer(np.array_equal(offsets, expected_offsets), "no repeated or skipped row or token")
    documents = get_document_index(sources, row_ids)
    lengths = 1 if job.variant == "rows" else np.diff(pool.tokens[1])[documents]
    ends_row, epoch_count = offsets + counts == lengths, 0
    if job.setup.loader_name == "zephon":  # Its lanes do not agree on the end of a source's epoch.
        return ends_row.sum(), 0
    for source_index, name in enumerate(job.source_names):
        is_optional = is_bad_row(np.arange(job.get_row_count(name)))
        if name == MAIN_SOURCE_NAME:
            is_optional |= compute_exclusion_mask(job)
        last_epoch = epochs[sources == source_index].max()
        for epoch in range(last_epoch + (last_log.is_finished and name == MAIN_SOURCE_NAME)):
            is_missing = ~is_optional
            is_missing[row_ids[ends_row & (sources == source_index) & (epochs == epoch)]] = False
            check_answer(not is_missing.any(), f"every good row of epoch {epoch} of {name}")
            epoch_count += 1
    return ends_row.sum(), epoch_count


def check_bad_rows(last_log: LaunchLog, bad_rows: list[list]) -> None:
    job = last_log.job
    check_answer(
        len(set(map(tuple, bad_rows))) == len(bad_rows), "no bad row listed twice an epoch"
    )
    check_answer(all(is_bad_row(row_id) for _, _, row_id in bad_rows), "no good row listed as bad")
    if last_log.is_finished:
        is_included = ~compute_exclusion_mask(job)
        row_ids = np.flatnonzero(is_bad_row(np.arange(len(is_included))) & is_included)
        expected = {(epoch, row_id) for epoch in range(job.epoch_count) for row_id in row_ids}
        listed = {tuple(key) for source, *key in bad_rows if source not in job.source_names[1:]}
        check_answer(expected <= listed, "every bad row of the main source listed")
