"""Copies one checkpoint to a new location, where an independent job continues it."""

import secrets
import time
from collections.abc import Iterator
from contextlib import closing, suppress

from msgspec.structs import replace

from exactstream.checkpoint import names
from exactstream.checkpoint.bad_rows import iterate_chunks
from exactstream.checkpoint.encoding import PendingObjects
from exactstream.checkpoint.exclusions import (
    list_format_2_exclusions,
    read_exclusions,
    write_exclusions,
)
from exactstream.checkpoint.history import CheckpointHistory, read_checkpoint
from exactstream.checkpoint.log import (
    append_record,
    find_record,
    read_last_record,
    read_records,
    write_hint,
)
from exactstream.checkpoint.manifest import (
    Manifest,
    add_manifest,
    read_manifest,
    read_settings_changes,
)
from exactstream.checkpoint.records import (
    Checkpoint,
    CheckpointEntry,
    FenceRecord,
    ForkRecord,
    LogRecord,
    RollbackRecord,
    find_fork_record,
)
from exactstream.checkpoint.resume.bad_row_check import SegmentSummary
from exactstream.checkpoint.resume.row_id_check import read_later_builds
from exactstream.checkpoint.skips.branch_selection import BranchSelector
from exactstream.checkpoint.skips.definition import upgrade_skips
from exactstream.checkpoint.skips.past_runs import find_status
from exactstream.checkpoint.skips.skipped_rows import SkipStore, list_saved_skips
from exactstream.checkpoint.status import STATUS_SECONDS
from exactstream.checkpoint.step_log.lineages import copy_lineage
from exactstream.checkpoint.takedowns import copy_takedown_records
from exactstream.checkpoint.weight_requests import copy_weight_requests
from exactstream.errors import CheckpointError, ConfigurationError, StorageError
from exactstream.storage import Location, MissingLocationError, StorageOptions, Store, open_store


def fork_checkpoint(
    checkpoint_location: Location,
    checkpoint_id: str,
    new_location: Location,
    *,
    storage_options: StorageOptions | None = None,
) -> Checkpoint:
    """Start an independent job in `new_location` from a saved checkpoint.

    The copy has the checkpoint's ID, metadata, skipped steps and bad rows, so a model's
    `state_dict` loads in either location. `checkpoint_location` is only read, and a live job there
    continues. The fork also has all exclusions of the job, including those added after the
    checkpoint. A repeated call copies newer skips and exclusions until a run has started on the
    fork, and then changes nothing, so a launcher may call it at every restart.

    Args:
        checkpoint_location: That of the job to copy from.
        checkpoint_id: As `list_checkpoints` returns it.
        new_location: A location in which no other job has taken a step or saved a checkpoint.
        storage_options: For both locations.

    Raises:
        CheckpointError: The checkpoint is unknown, expired or damaged.
        ConfigurationError: `new_location` holds another job, or the rows of a pending skip of
            exactstream 0.1 are unknown, or a rollback on the fork precedes a change to copy.
        StorageError: A location is unreachable. The original may only be absent in a repeated call.

    Example:
        checkpoint = list_checkpoints("runs/base")[-1]
        fork_checkpoint("runs/base", checkpoint.checkpoint_id, "runs/annealing")
    """
    with (
        closing(open_store(checkpoint_location, storage_options)) as source,
        closing(open_store(new_location, storage_options)) as target,
    ):
        last = _find_last_setup_record(target)
        record = rollback = None
        if _is_unused(target, last):
            record = _copy_checkpoint(source, checkpoint_id, target, last)
        elif isinstance(last, ForkRecord):
            record = _update_fork(source, checkpoint_id, target, last)
        elif (rollback := _find_rollback_before_runs(target)) and (
            fork := find_fork_record(_iterate_records(target))
        ):
            _update_fork(source, checkpoint_id, target, fork, rollback.latest)
        if record and append_record(target, record):
            write_hint(target, record)
        fork = find_fork_record(_iterate_records(target))
        forked = fork.latest if fork else None
        if forked is None or forked.checkpoint_id != checkpoint_id:
            raise ConfigurationError(
                f"new_location {target.location} holds a job that is no fork of checkpoint "
                f"{checkpoint_id!r}; use an empty location"
            )
        return (rollback.latest if rollback and rollback.latest else forked).to_checkpoint()


def _iterate_records(store: Store) -> Iterator[LogRecord]:
    number = 1
    while record := find_record(store, number):
        yield record
        number += 1


def _find_last_setup_record(store: Store) -> LogRecord | None:
    """Return the first record of a run with a checkpoint, or else the last record.

    `read_last_record` would take the objects of an interrupted fork for a partial copy.
    """
    record = None
    for record in _iterate_records(store):
        if record.latest and not isinstance(record, ForkRecord):
            break
    return record


def _find_rollback_before_runs(store: Store) -> RollbackRecord | None:
    """Return the last rollback, unless any run has had a checkpoint."""
    rollback = None
    for record in _iterate_records(store):
        if isinstance(record, RollbackRecord):
            rollback = record
        elif record.latest and not isinstance(record, ForkRecord | FenceRecord):
            return None
    return rollback


def _is_unused(store: Store, last: LogRecord | None) -> bool:
    """Return whether at most launches without a step, or an interrupted fork, have used `store`."""
    last_number = last.number if last else 0
    if (last and last.latest) or len(store.list_objects(names.LOG_DIRECTORY)) > last_number:
        return False
    manifests = store.list_objects(names.MANIFEST_DIRECTORY)
    if any(names.parse_record_number(info.name) for info in manifests):  # A fork's have number 0.
        return False
    statuses = (find_status(store, number) for number in range(1, last_number + 1))
    has_steps = any(status and status.max_step for status in statuses)
    return not (has_steps or (last and _is_run_active(store, last)))


def _is_run_active(store: Store, start: LogRecord) -> bool:
    """Wait for the next snapshot of a run that may be live, and have taken steps since its last."""
    deadline = time.monotonic() + 2 * STATUS_SECONDS
    first = status = find_status(store, start.number)
    while not (status and (status.error or status.stop_step is not None)):
        if status != first or time.monotonic() > deadline:
            return status != first
        time.sleep(STATUS_SECONDS / 10)
        status = find_status(store, start.number)
    return status.max_step > 0


def _update_fork(
    source: Store,
    checkpoint_id: str,
    target: Store,
    fork: ForkRecord,
    rolled_back: CheckpointEntry | None = None,
) -> ForkRecord | None:
    """Return the record after `fork`, if its original now has other skips, exclusions or orders.

    `rolled_back` is the result of a rollback on the fork. No fork record can follow that, so this
    then raises if the original has further skips or exclusions.
    """
    if (forked := fork.latest) is None or forked.checkpoint_id != checkpoint_id:
        return None
    try:
        history = CheckpointHistory(read_records(source))
        exclusions = read_exclusions(source, history.last_record)
        copy_takedown_records(source, target)
    except MissingLocationError:  # A complete fork does not need its original.
        return None
    except (CheckpointError, StorageError) as error:
        raise type(error)(
            f"{error}. The original's newer skips and exclusions are unknown. Repeat the fork once "
            f"it is readable, or start the job on {target.location} without them"
        ) from error
    if (entry := history.entries.get(checkpoint_id)) is None:
        return None
    if rolled_back:
        new_steps = {*entry.skipped_steps} - {*forked.skipped_steps, *rolled_back.skipped_steps}
        if new_steps or exclusions != read_exclusions(target, fork):
            raise ConfigurationError(
                f"the original has newer skips or exclusions, which new_location {target.location} "
                "cannot receive after its own rollback. Fork into an empty location, and repeat "
                "that rollback there"
            )
        return None
    manifest = read_manifest(target, forked)  # The original's retention may have deleted it.
    changed_steps = fork.changed_steps
    with suppress(CheckpointError):
        assert history.last_record
        selector = BranchSelector(SkipStore(source), history.last_record, entry, manifest)
        changed_steps = selector.find_changed_steps()
    if entry.skipped_steps != forked.skipped_steps or not {*entry.skips} <= {*forked.skips}:
        entry = _define_skips(skip_store := SkipStore(source), entry, manifest, history.last_record)
        _copy_skips(skip_store, entry, manifest, target)
        forked = replace(
            forked,
            skipped_steps=entry.skipped_steps,
            skips=entry.skips,
            skip_settings=entry.skip_settings,
        )
    elif exclusions == read_exclusions(target, fork) and changed_steps == fork.changed_steps:
        return None
    _copy_file_tables(source, {excluded.fingerprint for excluded in exclusions.values()}, target)
    return ForkRecord(
        fork.number + 1,
        secrets.token_hex(16),
        time.time(),
        replace(forked, run_number=fork.number + 1),
        exclusions=write_exclusions(target, fork, exclusions),
        previous_writer_id=fork.writer_id,
        later_builds=read_later_builds(source, history.last_record, entry.run_number),
        changed_steps=changed_steps,
    )


def _define_skips(
    skip_store: SkipStore, entry: CheckpointEntry, manifest: Manifest, last: LogRecord | None
) -> CheckpointEntry:
    """The fork lacks the runs that give a pending skip of format 1 or 2 its rows."""
    try:
        return upgrade_skips(skip_store, entry, manifest, last)
    except ConfigurationError:
        if not (entry.skip_settings and last):
            raise
        # The fork's first run can have the described settings, but only from `entry` on.
        selector = BranchSelector(skip_store, last, entry, manifest)
        selector.ignore_upgraded_runs()
        steps = range(entry.step, max(stop for _, stop in entry.skipped_steps))
        if any(
            run.resumed.step > entry.step
            or getattr(run.record, "step_settings", None) != entry.skip_settings
            for run in selector.list_candidates(steps)
        ):
            raise
        return entry


def _copy_skips(
    skip_store: SkipStore, entry: CheckpointEntry, manifest: Manifest, target: Store
) -> None:
    skips = {*entry.skips, *list_saved_skips(entry, manifest.state)}
    for name in set(skip_store.iterate_object_names(skips)):
        target.write_object(name, skip_store.read_object(name))


def _copy_file_tables(source: Store, fingerprints: set[str], target: Store) -> None:
    for name in map(names.get_file_table_name, fingerprints):
        with suppress(FileNotFoundError):  # A killed run may have stored none. A resume decides.
            target.write_object(name, source.read_object(name))


def _copy_checkpoint(
    source: Store, checkpoint_id: str, target: Store, previous: LogRecord | None
) -> ForkRecord:
    """Write the checkpoint's objects to `target`, and return the record after `previous`."""
    number = previous.number + 1 if previous else 1
    last = read_last_record(source)
    entry, manifest = read_checkpoint(source, last, checkpoint_id)
    later_builds = read_later_builds(source, last, entry.run_number)
    skip_store = SkipStore(source)
    assert last
    changed_steps = BranchSelector(skip_store, last, entry, manifest).find_changed_steps()
    entry = _define_skips(skip_store, entry, manifest, last)
    writer_id = secrets.token_hex(16)
    object_id = names.create_checkpoint_id(entry.step, 0, 0, writer_id)
    objects, segment = PendingObjects(), None
    if entry.bad_row_count:
        chunks = list(
            iterate_chunks(source, CheckpointHistory(read_records(source)).list_lineage(entry))
        )
        segment = objects.add_object(f"{names.BAD_ROW_DIRECTORY}/{object_id}", chunks)
    manifest = replace(manifest, settings_changes=read_settings_changes(source, manifest))
    reference, _ = add_manifest(objects, object_id, manifest)
    objects.write_objects(target)
    fingerprints = {phase.settings.fingerprint for phase in manifest.state.phase.sources}
    exclusions = read_exclusions(source, last, manifest.state.exclusions)
    fingerprints.update(excluded.fingerprint for excluded in exclusions.values())
    _copy_skips(skip_store, entry, manifest, target)
    for name in list_format_2_exclusions(source):
        target.write_object(name, source.read_object(name))
    _copy_file_tables(source, fingerprints, target)
    copy_takedown_records(source, target)
    copy_weight_requests(source, target, manifest.state.phase.live_weights.number)
    lineage_id = f"{number}-{writer_id[:16]}"
    has_log = copy_lineage(source, entry, target, lineage_id)
    summary = SegmentSummary().add_names([segment.name] if segment else [])
    entry = replace(
        entry,
        parent_id=None,
        run_number=number,
        root_run_number=0,
        earlier_run_number=0,
        manifest=reference,
        bad_row_segment=segment,
        earlier_bad_row_segment=None,
        bad_row_name_digest=summary.digest,
        bad_row_object_count=summary.name_count,
        lineage_id=lineage_id if has_log else None,
    )
    exclusion_reference = write_exclusions(target, None, exclusions)
    return ForkRecord(
        number,
        writer_id,
        time.time(),
        entry,
        exclusions=exclusion_reference,
        previous_writer_id=previous.writer_id if previous else None,
        later_builds=later_builds,
        changed_steps=changed_steps,
    )
