"""Spares a resume, and a split's next owner, the transform of a long row at a cursor."""

import logging
import random
import time
import weakref
from collections.abc import Callable
from contextlib import closing
from dataclasses import replace
from functools import partial
from typing import Any, TypeVar

import numpy as np

from exactstream.checkpoint import long_rows
from exactstream.checkpoint.long_rows import LongRow
from exactstream.errors import ExactStreamError
from exactstream.order.packing.token_rows import TokenArray, compute_token_checksum
from exactstream.order.queues import TOKEN_CHECKSUM
from exactstream.order.sequencer import Sequencer
from exactstream.order.steps import StepBoundary
from exactstream.pipeline.settings import PipelineSettings
from exactstream.reading.memory import estimate_object_bytes
from exactstream.reading.tasks import RowTask
from exactstream.storage import Store, open_store
from exactstream.threads import DaemonThreadPool

T = TypeVar("T")

_MIN_ROW_BYTES = 1 << 20  # A lookup waits behind the first reads, which can take seconds.
_MIN_TOKEN_COUNT = 200_000
_MIN_TRANSFORM_SECONDS = 0.3  # A cheaper transform is about as fast as a read.
_RETRY_SECONDS = 2.0  # During an outage, the row is transformed instead.
_DELETION_SECONDS = 60.0
_DELETING_PIPELINE_COUNT = 16  # About this many of a job delete within that interval.

logger = logging.getLogger(__name__)


class LongRows:
    """Saves and loads tokens in the checkpoint location. Only the prefetch thread calls it."""

    def __init__(self, settings: PipelineSettings, sequencer: Sequencer) -> None:
        self._settings, self._sequencer = settings, sequencer
        # By checksum. The buffer holds the tokens until the row is delivered.
        self._unsaved: dict[int, tuple[LongRow, weakref.ref[TokenArray]]] = {}
        self._thread = DaemonThreadPool(1, "long-rows", shrinks=True)
        self._deletion_time = 0.0

    def load_rows(self, task: RowTask, offsets: Any) -> dict[int, TokenArray]:
        """Return the saved tokens of the task's rows at `offsets`, by offset."""
        buffer, checksums = (
            self._sequencer.buffer,
            self._sequencer.queues.cursors[:, TOKEN_CHECKSUM],
        )
        is_resumed = (checksums[task.queue_ids] > 0) & (buffer.row_counts[task.queue_ids] == 0)
        if not (is_resumed.any() or len(task.divided_offsets)):
            return {}
        first_offsets = (task.counts.cumsum() - task.counts)[is_resumed]
        loaded = {}
        offsets = offsets[np.isin(offsets, [*first_offsets, *task.divided_offsets])]
        rows, _ = task.rows.take_rows(offsets).decode_rows()
        for offset, row in zip(offsets.tolist(), rows, strict=True):
            if estimate_object_bytes(row) >= _MIN_ROW_BYTES:
                ranges = buffer.token_ranges.list_ranges()
                read = partial(
                    long_rows.read_long_row,
                    row=self._get_row(task, offset),
                    checksums={*checksums.tolist(), *ranges[:, -1].tolist()},
                )
                if (tokens := self._use_store(read)) is not None:
                    loaded[offset] = tokens
        return loaded

    def add_results(self, task: RowTask, offsets: Any, values: Any, seconds: float) -> None:
        """Note the long results among `values[offsets]`, if their calls were slow."""
        for offset in offsets.tolist() if seconds >= _MIN_TRANSFORM_SECONDS else ():
            if (tokens := values[offset]) is None or len(tokens) < _MIN_TOKEN_COUNT:
                continue
            row = self._get_row(task, offset)
            checksum = compute_token_checksum(row.row_id, tokens)
            ranges = self._sequencer.buffer.token_ranges.list_ranges()
            if offset not in task.divided_offsets:
                self._unsaved[checksum] = row, weakref.ref(tokens)
            elif ((ranges[:, -1] == checksum) & (ranges[:, 1] == ranges[:, 2])).any():
                # Of the workers that have its parts, the one with the last saves it.
                self._save_row(row, tokens, checksum, self._sequencer.builder.boundary.step + 2)

    def save_started_rows(self, boundary: StepBoundary) -> None:
        """Call this for each built step."""
        for checksum, (row, reference) in list(self._unsaved.items()):
            if (tokens := reference()) is None:
                del self._unsaved[checksum]
            elif checksum in boundary.cursors.values[:, TOKEN_CHECKSUM]:
                del self._unsaved[checksum]
                self._save_row(row, tokens, checksum, boundary.step)

    def _save_row(self, row: LongRow, tokens: TokenArray, checksum: int, step: int) -> None:
        reference = weakref.ref(tokens)  # A slow store must not keep delivered rows in memory.

        def write_row(store: Store) -> None:
            if (held := reference()) is not None:
                long_rows.write_long_row(store, row, held, checksum, step)
            if (now := time.monotonic()) >= self._deletion_time:
                self._deletion_time = now + _DELETION_SECONDS
                count = self._settings.estimate_pipeline_count(self._sequencer.split_count)
                if random.SystemRandom().randrange(count) < _DELETING_PIPELINE_COUNT:
                    long_rows.delete_delivered_rows(store)

        self._thread.submit_task(partial(self._use_store, write_row))

    def _get_row(self, task: RowTask, offset: int) -> LongRow:
        job, source_index = self._settings.job, task.source_indices.item(offset)
        source = self._sequencer.schedule.phase.sources[source_index].settings
        return LongRow(source, job.transform_version, task.row_ids.item(offset))

    def _use_store(self, function: Callable[[Store], T]) -> T | None:
        options = next(iter(self._settings.indexes.values())).storage_options
        try:
            options = replace(options, retry_timeout_seconds=_RETRY_SECONDS)
            with closing(open_store(self._settings.checkpoint_location, options)) as store:
                return function(store)
        except (ExactStreamError, OSError) as error:  # For example, only rank 0 may write.
            logger.info("Cannot use the saved tokens of long rows: %s", error)
            return None
