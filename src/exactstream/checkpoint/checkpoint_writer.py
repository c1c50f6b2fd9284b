"""Writes a started run's checkpoints: their bad rows, manifests and commit records."""

import time
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from exactstream.checkpoint.bad_rows import BadRowChunk
from exactstream.checkpoint.encoding import PendingObjects
from exactstream.checkpoint.log import run_requests
from exactstream.checkpoint.manifest import Manifest, SettingsChange, add_manifest
from exactstream.checkpoint.names import BAD_ROW_DIRECTORY, create_checkpoint_id
from exactstream.checkpoint.record_writer import RecordWriter
from exactstream.checkpoint.records import CheckpointEntry, StartRecord
from exactstream.checkpoint.resume.bad_row_check import SegmentSummary, check_segment_names
from exactstream.checkpoint.resume.reader import ResumeReader
from exactstream.errors import (
    CheckpointLocationLostError,
    CheckpointOutcomeUnknownError,
    DamagedCheckpointError,
    RunSupersededError,
)
from exactstream.order.batch_sizes import find_next_schedule_step
from exactstream.order.invariants import check_state
from exactstream.order.state import JobState, get_job_epoch
from exactstream.storage import Store

_SEGMENT_CHECK_SECONDS = 10.0


class CheckpointRequest(NamedTuple):
    """`chunks` has the bad rows since the previous request, or since `chunk_start_item`."""

    state: JobState
    metadata_json: str
    chunks: list[BadRowChunk]
    lineage_id: str | None = None
    item_number: int = 0
    chunk_start_item: int = 0  # Only of an elastic group.
    earlier_group: tuple[int, int] | None = None  # Its reporters' run number and world size.


class CheckpointWriter:
    """Commits the checkpoints of the run with the record `start`.

    Attributes:
        changes: Those of the next manifest. The last has the run's settings.
        segment_summary: That of all stored bad-row segments.
    """

    def __init__(
        self,
        store: Store,
        reader: ResumeReader,
        start: StartRecord,
        world_size: int,
        changes: list[SettingsChange],
        segment_summary: SegmentSummary,
    ) -> None:
        self.records = RecordWriter(store, start)
        self.changes = changes
        self.segment_summary = segment_summary
        self._store = store
        self._reader = reader
        self._start = start
        self._world_size = world_size
        self._attempt_count = 0
        self._segment_check_time = time.monotonic() + _SEGMENT_CHECK_SECONDS

    def prepare_commit(self) -> None:
        """Call this first. Afterwards `records.last.latest` is the latest checkpoint."""
        self.records.resolve_append()
        self._check_segments()
        if not self.records.has_written_hint:  # Otherwise a manifest indicates a partial copy.
            self.records.write_hint()

    def check_fence(self) -> None:
        """See `RecordWriter.check_fence`. After the first reads, also check the bad rows."""
        self.records.check_fence()
        if time.monotonic() > self._segment_check_time:
            self._check_segments()

    def commit_checkpoints(
        self, requests: list[CheckpointRequest], parent: CheckpointEntry | None
    ) -> list[CheckpointEntry]:
        """Save all or none. `parent` is the latest checkpoint, or one of its ancestors.

        After a `CheckpointOutcomeUnknownError`, the next `prepare_commit` repeats the append.
        """
        entries = self._write_objects(requests, parent)
        try:
            self.records.append_commit(entries)
        except (RunSupersededError, CheckpointLocationLostError):
            raise
        except Exception as error:  # Whatever failed, the append is retried and may succeed.
            steps = " to ".join(dict.fromkeys(str(entries[i].step) for i in (0, -1)))
            raise CheckpointOutcomeUnknownError(
                f"the checkpoint at step {steps} may or may not be saved: {error}"
            ) from error
        # The hint reveals the loss of a confirmed record. `maintain_location` retries a failure.
        with suppress(Exception):
            self.records.write_hint()
        return entries

    def _check_segments(self) -> None:
        if entry := self.segment_summary.unchecked_entry:
            try:
                self.segment_summary = check_segment_names(self._store, entry)
            except DamagedCheckpointError as error:  # This type ends the run on every rank.
                raise CheckpointLocationLostError(str(error)) from None

    def _write_objects(
        self, requests: list[CheckpointRequest], parent: CheckpointEntry | None
    ) -> list[CheckpointEntry]:
        records, objects, changes, entries = self.records, PendingObjects(), self.changes, []
        for index, request in enumerate(requests):
            check_state(request.state, requests[index - 1].state if index else None)
            if (
                index < len(requests) - 1
            ):  # They are most of a manifest, and only speed up a resume.
                request = request._replace(state=replace(request.state, resume_blocks={}))
            parent, change = self._add_objects(objects, request, parent, changes)
            entries.append(parent)
            changes = [change]
        write_objects = partial(objects.write_objects, self._store)
        try:
            run_requests(
                self._store, records.check_location, records.check_fence_request, write_objects
            )
        except Exception:
            records.may_have_unused_manifests = True
            raise
        names = [entry.bad_row_segment.name for entry in entries if entry.bad_row_segment]
        self.changes, self.segment_summary = changes, self.segment_summary.add_names(names)
        digest, count, _ = self.segment_summary
        return [replace(e, bad_row_name_digest=digest, bad_row_object_count=count) for e in entries]

    def _add_objects(
        self,
        objects: PendingObjects,
        request: CheckpointRequest,
        parent: CheckpointEntry | None,
        changes: list[SettingsChange],
    ) -> tuple[CheckpointEntry, SettingsChange]:
        """Return the checkpoint's entry, and the one change that later manifests repeat."""
        state = replace(request.state, exclusions=self._reader.exclusions)
        # No other run or attempt uses these names, so a delayed write cannot replace an object.
        self._attempt_count += 1
        last, chunks, segment = self.records.last, request.chunks, None
        settings, latest = changes[-1].settings, last.latest
        checkpoint_id = create_checkpoint_id(
            state.step, last.number, self._attempt_count, self._start.writer_id
        )
        if chunks:
            segment = objects.add_object(f"{BAD_ROW_DIRECTORY}/{checkpoint_id}", chunks)
        earlier_run_number, world_size = request.earlier_group or (0, self._world_size)
        manifest = Manifest(state.phase.order_version, world_size, changes, state)
        reference, last_change = add_manifest(objects, checkpoint_id, manifest)
        new_bad_row_count = sum(chunk.row_count + chunk.dropped_row_count for chunk in chunks)
        entry = CheckpointEntry(
            checkpoint_id=checkpoint_id,
            step=state.step,
            epoch=get_job_epoch(settings, state.phase),
            metadata_json=request.metadata_json,
            parent_id=parent.checkpoint_id if parent else None,
            commit_time=time.time(),
            bad_row_count=new_bad_row_count + (parent.bad_row_count if parent else 0),
            skipped_steps=latest.skipped_steps if latest else (),
            run_number=self._start.number,
            world_size=world_size,
            global_batch_size=settings.get_batch_size(state.step - 1),
            manifest=reference,
            bad_row_segment=segment,
            root_run_number=latest.root_run_number if latest else self._start.number,
            skips=self._reader.list_checkpoint_skips(state),
            has_ended=state.has_ended,
            earlier_bad_row_segment=parent.last_bad_row_segment if parent else None,
            lineage_id=request.lineage_id,
            item_number=request.item_number,
            schedule_step=find_next_schedule_step(settings, state),
            earlier_run_number=earlier_run_number,
            launch_run_number=self._start.group.launch_run_number if self._start.group else 0,
        )
        return entry, last_change
