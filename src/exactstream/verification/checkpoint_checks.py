"""Checks that no checkpoint is partial, and that no acknowledged checkpoint is lost."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import closing
from dataclasses import dataclass
from functools import partial
from itertools import compress

from exactstream.checkpoint.history import CheckpointHistory
from exactstream.checkpoint.log import read_records
from exactstream.checkpoint.records import CheckpointEntry, LogRecord, RollbackRecord
from exactstream.checkpoint.retained import RetainedCheckpoints, find_manifest
from exactstream.checkpoint.weight_requests import WeightRequest, read_weight_requests
from exactstream.errors import DamagedCheckpointError
from exactstream.storage import Location, StorageOptions, Store, open_store
from exactstream.testing.events import (
    CheckpointFinished,
    CheckpointReference,
    CheckpointReleased,
    CheckpointRequested,
    create_checkpoint_reference,
)
from exactstream.threads import map_requests
from exactstream.verification.report import Violation, ViolationKind, create_violations
from exactstream.verification.runs import LoggedRun


@dataclass(frozen=True)
class StoredCheckpoints:
    """What the checkpoint location holds.

    Attributes:
        checkpoints: Every checkpoint that was committed, including expired ones.
        latest: The one that a new run would resume.
        records: The commit log. Its numbers include the run numbers.
        damaged_ids: The retained checkpoints whose manifests are missing or damaged.
        filtered_row_counts: Those of `latest` by source name, if its manifest is intact.
    """

    checkpoints: list[CheckpointReference]
    latest: CheckpointReference | None
    records: list[LogRecord]
    damaged_ids: list[str]
    filtered_row_counts: dict[str, int] | None
    weight_requests: Sequence[WeightRequest] = ()


def read_stored_checkpoints(
    location: Location, options: StorageOptions | None
) -> StoredCheckpoints:
    """Read the commit log at `location`."""
    with closing(open_store(location, options)) as store:
        records = read_records(store)
        entries = RetainedCheckpoints(records).retained
        is_damaged = map_requests(
            partial(_is_damaged, store),
            list(entries.values()),
            is_concurrent=store.has_high_latency,
        )
        damaged_ids = list(compress(entries, is_damaged))
        latest, manifest = records[-1].latest if records else None, None
        if latest and latest.checkpoint_id not in damaged_ids:
            manifest = find_manifest(store, latest)
        weight_requests = read_weight_requests(store, 0)
    return StoredCheckpoints(
        [
            create_checkpoint_reference(e.to_checkpoint())
            for e in CheckpointHistory(records).entries.values()
        ],
        create_checkpoint_reference(latest.to_checkpoint()) if latest else None,
        records,
        damaged_ids,
        manifest.state.filtered_row_counts if manifest else None,
        weight_requests,
    )


def _is_damaged(store: Store, entry: CheckpointEntry) -> bool:
    try:
        find_manifest(store, entry)
    except DamagedCheckpointError:
        return True
    return False


def check_checkpoints(
    runs: Sequence[LoggedRun], stored: StoredCheckpoints | None
) -> Iterator[Violation]:
    """Check the runs that wrote to the checkpoint location, in start order."""
    for run in runs:
        if run.is_inherited:
            yield from _check_reports(run, set(run.acknowledged_checkpoints))
    runs = [run for run in runs if run.number and not run.is_inherited]
    committed_steps = {run.number: set(run.acknowledged_checkpoints) for run in runs}
    references = [run.resumed_checkpoint for run in runs if run.resumed_checkpoint]
    for reference in references + (stored.checkpoints if stored else []):
        committed_steps.setdefault(reference.run_number, set()).add(reference.step)
    for run in runs:
        yield from _check_reports(run, committed_steps[run.number])
    yield from _check_resumes(runs, stored)
    if stored is not None:
        description = "retained checkpoints whose manifests are missing or damaged"
        yield from create_violations(ViolationKind.LOST_CHECKPOINT, description, stored.damaged_ids)
        stored_ids = {checkpoint.checkpoint_id for checkpoint in stored.checkpoints}
        saved_ids = [i for run in runs for i in run.acknowledged_checkpoints.values()]
        yield from create_violations(
            ViolationKind.LOST_CHECKPOINT,
            "acknowledged checkpoints that the checkpoint location does not list",
            [checkpoint_id for checkpoint_id in saved_ids if checkpoint_id not in stored_ids],
        )


def _check_reports(run: LoggedRun, committed_steps: set[int]) -> Iterator[Violation]:
    unready_ranks: defaultdict[int, set[int]] = defaultdict(set)
    refused_steps = set()
    for rank, log in run.logs.items():
        ready_steps = set()
        for event in log.iterate_checkpoint_events():
            match event:
                case CheckpointRequested(is_deferred=False) | CheckpointReleased():
                    ready_steps.add(event.step)
                case CheckpointFinished(outcome="refused"):
                    refused_steps.add(event.step)
        for step in committed_steps - ready_steps:
            unready_ranks[step].add(rank)
    for step in sorted(committed_steps):
        yield from create_violations(
            ViolationKind.PARTIAL_CHECKPOINT,
            f"{run}: ranks that never reported the committed checkpoint of step {step}",
            sorted(unready_ranks[step].union(run.missing_ranks)),
        )
    yield from create_violations(
        ViolationKind.PARTIAL_CHECKPOINT,
        f"{run}: steps whose checkpoint was both refused and committed",
        sorted(refused_steps & committed_steps),
    )


def _check_resumes(
    runs: Sequence[LoggedRun], stored: StoredCheckpoints | None
) -> Iterator[Violation]:
    records = [r for r in stored.records if isinstance(r, RollbackRecord)] if stored else []
    rollbacks = {record.number: record.latest.checkpoint_id for record in records if record.latest}
    resumes = [(f"{run} resumed", float(run.number), run.resumed_checkpoint) for run in runs]
    if stored is not None:
        resumes.append(("a new run would resume", float("inf"), stored.latest))
    launch: list[LoggedRun] = []  # The previous run, after the earlier groups of its launch.
    for run, (subject, number, resumed) in zip([*runs, None], resumes, strict=False):
        previous = launch[-1] if launch else None
        if run and run.continues_launch(previous):
            launch.append(run)
            continue
        previous_number = previous.number if previous else 0
        rollback_numbers = [n for n in rollbacks if previous_number < n < number]
        if rollback_numbers:
            is_valid = _get_id(resumed) == rollbacks[max(rollback_numbers)]
        else:
            is_valid = _is_latest_checkpoint(resumed, launch)
        launch = [run] if run else []
        if not is_valid:
            hint = "" if stored else "; pass --checkpoint-location if the job was rolled back"
            yield Violation(
                ViolationKind.LOST_CHECKPOINT,
                f"{subject} at step {resumed.step if resumed else 0} (checkpoint "
                f"{_get_id(resumed)}), which is not the last one saved or rolled back to{hint}",
            )


def _get_id(checkpoint: CheckpointReference | None) -> str | None:
    return checkpoint.checkpoint_id if checkpoint else None


def _is_latest_checkpoint(checkpoint: CheckpointReference | None, launch: list[LoggedRun]) -> bool:
    """Return whether `checkpoint` can be the latest one after the runs of `launch`.

    It may be later than the last acknowledged checkpoint, because the workers can be killed between
    a commit and its acknowledgement.
    """
    for run in reversed(launch):
        if checkpoint is not None and checkpoint.run_number == run.number:
            return checkpoint.step >= max(run.acknowledged_checkpoints, default=0)
        if run.acknowledged_checkpoints:
            return False
    # `check_run` reports a first run that resumed a checkpoint.
    return not launch or checkpoint == launch[0].resumed_checkpoint
