"""Writes a started run's checkpoints: their bad rows, manifests and commit records."""

import time
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from exactstream.checkpoint.bad_row_check import SegmentSummary
from exactstream.checkpoint.bad_rows import BadRowChunk
from exactstream.checkpoint.encoding import PendingObjects
from exactstream.checkpoint.log import run_requests
from exactstream.checkpoint.manifest import Manifest, SettingsChange, add_manifest
from exactstream.checkpoint.names import BAD_ROW_DIRECTORY, create_checkpoint_id
from exactstream.checkpoint.record_writer import RecordWriter
from exactstream.checkpoint.records import CheckpointEntry, Skip, StartRecord
from exactstream.errors import (
    CheckpointLocationLostError,
    CheckpointOutcomeUnknownError,
    RunSupersededError,
)
from exactstream.order.batch_sizes import find_next_schedule_step
from exactstream.order.invariants import check_state
from exactstream.order.state import JobState, get_job_epoch
from exactstream.storage import Store


class CheckpointWriter:
    """Commits the checkpoints of the run with the record `start`.

    Attributes:
        changes: Those of the next manifest. The last has the run's settings.
        segment_summary: That of all stored bad-row segments.
        uncommitted_chunks: The bad rows of the next checkpoint. They remain if it is not saved.
    """

    def __init__(
        self,
        store: Store,
        start: StartRecord,
        world_size: int,
        changes: list[SettingsChange],
        segment_summary: SegmentSummary,
    ) -> None:
        self.records = RecordWriter(store, start)
        self.changes = changes
        self.segment_summary = segment_summary
        self.uncommitted_chunks: list[BadRowChunk] = []
        self._store = store
        self._start = start
        self._world_size = world_size
        self._attempt_count = 0

    def prepare_commit(self, state: JobState) -> None:
        """Call this first. Afterwards `records.last.latest` is the latest checkpoint."""
        self.records.resolve_append()
        check_state(state)
        if not self.records.has_written_hint:  # Otherwise a manifest indicates a partial copy.
            self.records.write_hint()

    def commit_checkpoint(
        self,
        state: JobState,
        metadata_json: str,
        skips: tuple[Skip, ...],
        parent: CheckpointEntry | None,
        lineage_id: str | None = None,
        item_number: int = 0,
    ) -> CheckpointEntry:
        """`parent` is the latest checkpoint, or one of its ancestors."""
        entry = self._write_objects(state, metadata_json, skips, parent)
        entry = replace(entry, lineage_id=lineage_id, item_number=item_number)
        self.uncommitted_chunks = []
        try:
            self.records.append_commit(entry)
        except (RunSupersededError, CheckpointLocationLostError):
            raise
        except Exception as error:  # Whatever failed, the append is retried and may succeed.
            raise CheckpointOutcomeUnknownError(
                f"the checkpoint at step {state.step} may or may not be saved: {error}"
            ) from error
        # The hint reveals the loss of a confirmed record. `maintain_location` retries a failure.
        with suppress(Exception):
            self.records.write_hint()
        return entry

    def _write_objects(
        self,
        state: JobState,
        metadata_json: str,
        skips: tuple[Skip, ...],
        parent: CheckpointEntry | None,
    ) -> CheckpointEntry:
        # No other run or attempt uses these names, so a delayed write cannot replace an object.
        self._attempt_count += 1
        records, chunks, segment = self.records, self.uncommitted_chunks, None
        objects, settings, latest = PendingObjects(), self.changes[-1].settings, records.last.latest
        checkpoint_id = create_checkpoint_id(
            state.step, records.last.number, self._attempt_count, self._start.writer_id
        )
        if chunks:
            segment = objects.add_object(f"{BAD_ROW_DIRECTORY}/{checkpoint_id}", chunks)
        manifest = Manifest(state.phase.order_version, self._world_size, self.changes, state)
        reference, last_change = add_manifest(objects, checkpoint_id, manifest)
        write_objects = partial(objects.write_objects, self._store)
        try:
            run_requests(
                self._store, records.check_location, records.check_fence_request, write_objects
            )
        except Exception:
            records.may_have_unused_manifests = True
            raise
        self.changes = [last_change]
        self.segment_summary = self.segment_summary.add_names([segment.name] if segment else [])
        new_bad_row_count = sum(chunk.row_count + chunk.dropped_row_count for chunk in chunks)
        return CheckpointEntry(
            checkpoint_id=checkpoint_id,
            step=state.step,
            epoch=get_job_epoch(settings, state.phase),
            metadata_json=metadata_json,
            parent_id=parent.checkpoint_id if parent else None,
            commit_time=time.time(),
            bad_row_count=new_bad_row_count + (parent.bad_row_count if parent else 0),
            skipped_steps=latest.skipped_steps if latest else (),
            run_number=self._start.number,
            world_size=self._world_size,
            global_batch_size=settings.get_batch_size(state.step - 1),
            manifest=reference,
            bad_row_segment=segment,
            root_run_number=latest.root_run_number if latest else self._start.number,
            skips=skips,
            has_ended=state.has_ended,
            earlier_bad_row_segment=parent.last_bad_row_segment if parent else None,
            bad_row_name_digest=self.segment_summary.digest,
            bad_row_object_count=self.segment_summary.name_count,
            schedule_step=find_next_schedule_step(settings, state),
            launch_run_number=self._start.group.launch_run_number if self._start.group else 0,
        )
