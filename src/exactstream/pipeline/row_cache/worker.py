"""Connects the row cache's reader, recorder and writer to one worker's pipeline."""

import logging
import pickle
from collections import Counter
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import partial
from typing import Any

import numpy as np
import zstandard

from exactstream.checkpoint.row_cache import MAX_ROUND_COUNT, CheckRow
from exactstream.index import Index
from exactstream.order.sequencer import Sequencer
from exactstream.order.shuffle import IntArray
from exactstream.order.steps import StepBoundary
from exactstream.pipeline.row_cache.reader import CachedRows
from exactstream.pipeline.row_cache.recorder import RowRecorder
from exactstream.pipeline.row_cache.writer import CacheEncoder, CacheEvent, CacheWriter
from exactstream.pipeline.scheduler import RowTask, TaskResult
from exactstream.reading.row_encoding import decode_value, encode_value
from exactstream.reading.source_rows import SourceRow
from exactstream.transform.digests import compute_value_digest
from exactstream.transform.failure_classifier import VerdictResolver

# A check row delays the first step, so the search for a smaller one ends only below this size.
_CHECK_ROW_BYTES = 4 << 10
_MAX_CANDIDATE_COUNT = 256  # Per source.
_CHECKED_ROW_COUNT = 2  # Per source and worker.

# Pickled rows or, when packing, the encoded candidates for check rows and the encoded rows of
# sources with a filter, by offset in the task.
RowCopies = bytes | dict[int, bytes]

logger = logging.getLogger(__name__)


class WorkerRowCache:
    """Decides what is cached: rows before the transform, or their tokens when packing.

    A source with a filter has its rows cached also when packing, so that each run's filter decides.
    Bad rows are left out, so that every run reaches its own verdict. Only the prefetch thread calls
    the methods of this class; any thread may use `writer`.
    """

    def __init__(
        self,
        cached_rows: CachedRows,
        sequencer: Sequencer,
        indexes: Mapping[str, Index],
        send_event: Callable[[CacheEvent], None],
        *,
        rank: int,
        is_packed: bool,
        has_transform: bool,
    ) -> None:
        self._cached_rows = cached_rows
        self._sequencer = sequencer
        self._indexes = indexes
        self._is_packed = is_packed
        self._needs_check_rows = is_packed and has_transform
        sources = sequencer.schedule.phase.sources
        self.has_filter = np.array([source.settings.has_filter for source in sources])
        self._recorder = RowRecorder(sequencer, cached_rows.keys, cached_rows.max_bytes)
        self._candidate_counts: Counter[int] = Counter()  # By source index.
        self._has_high_latency = False
        self._released_step = -1
        create_encoder = partial(CacheEncoder, rank=rank, split_ids=sequencer.split_ids.tolist())
        self.writer = CacheWriter(
            cached_rows.settings, self._recorder, create_encoder, self._needs_check_rows, send_event
        )

    @property
    def byte_count(self) -> int:
        return self._recorder.byte_count + self._cached_rows.byte_count

    def check_transform(self, resolvers: Mapping[str, VerdictResolver]) -> None:
        """Discard all cached tokens unless the transform still gives those of the check rows."""
        checked_counts: Counter[str] = Counter()
        for check in sorted(set(self._cached_rows.check_rows), key=lambda row: len(row.data)):
            checked_counts[check.source] += 1
            if checked_counts[check.source] > _CHECKED_ROW_COUNT:
                continue
            if not self._is_reproduced(check, resolvers.get(check.source)):
                logger.warning(
                    "The row cache is ignored: row ID %d of source %r now gives other token IDs",
                    check.row_id,
                    check.source,
                )
                self._cached_rows.discard_rows()
                return
            self._recorder.check_rows.setdefault(
                self._sequencer.source_names.index(check.source), check
            )

    def copy_rows(
        self, rows: list[Any], offsets: IntArray, row_sources: IntArray
    ) -> RowCopies | None:
        """Copy the decoded `rows` at `offsets` of a task. Return None if nothing is cached now."""
        is_saved = self._cached_rows.settings.is_saved
        if self._recorder.is_paused or not (
            self._has_high_latency if is_saved is None else is_saved
        ):
            return None
        if not self._is_packed:
            with suppress(RecursionError):
                return pickle.dumps(rows, protocol=5)
            return None
        candidates = {}
        for row, offset in zip(rows, offsets[:_MAX_CANDIDATE_COUNT].tolist(), strict=False):
            source = row_sources.item(offset)
            if self._needs_check_rows and self._candidate_counts[source] < _MAX_CANDIDATE_COUNT:
                self._candidate_counts[source] += 1
                if data := encode_value(row):
                    candidates[offset] = data
        for index in self.has_filter[row_sources[offsets]].nonzero()[0].tolist():
            if data := encode_value(rows[index]):
                candidates[offsets.item(index)] = data
        return candidates

    def record_task(
        self, task: RowTask, offsets: IntArray, copies: RowCopies, result: TaskResult
    ) -> None:
        """Keep the result of `copy_rows`, or the tokens. Call this before `finish_task`."""
        row_count = len(task.row_ids)
        value_indices, lengths = np.full(row_count, -1), np.ones(row_count, np.int64)
        if isinstance(copies, bytes):
            value_indices[offsets] = np.arange(len(offsets))
        else:
            value_indices = np.arange(row_count)
            tokens = result.values.list_rows(value_indices)
            lengths = np.fromiter(map(len, tokens), np.int64, row_count)
            self._update_check_rows(task, {i: d for i, d in copies.items() if lengths[i]}, tokens)
            has_filter = self.has_filter[task.source_indices].repeat(task.counts)
            for offset in has_filter.nonzero()[0].tolist():
                if offset in copies:
                    tokens[offset] = decode_value(copies[offset])
                else:
                    value_indices[offset] = -1
            copies = pickle.dumps(tokens, protocol=5)
        value_indices[list(result.bad_rows)] = -1
        value_indices[result.skipped.excluded_offsets] = -1
        fields = (task.row_ids, lengths, value_indices)
        self._recorder.record_rows(self._sequencer, task.queue_ids, task.counts, fields, copies)

    def replace_queues(self, queue_ids: IntArray) -> None:
        """Take the result of `Sequencer.handle_event`."""
        self._recorder.replace_queues(queue_ids, self._sequencer.assembled_slot)

    def release_rows(self, boundary: StepBoundary) -> None:
        """Free the rows that the consumer, which has reached `boundary`, no longer needs."""
        if boundary.step != self._released_step:
            self._released_step, sequencer = boundary.step, self._sequencer
            self._has_high_latency = any(index.has_high_latency for index in self._indexes.values())
            self._recorder.release_rows(boundary)
            if sequencer.builder.assembled_item_count > 2 * MAX_ROUND_COUNT * sequencer.split_count:
                self._cached_rows.discard_rows()

    def close(self) -> None:
        """Release the rows that were read. The writer goes on serving checkpoints."""
        self._cached_rows.discard_rows()

    def _is_reproduced(self, check: CheckRow, resolver: VerdictResolver | None) -> bool:
        if resolver is None:
            return False
        value = decode_value(zstandard.decompress(check.data))
        row = SourceRow(self._indexes[check.source], check.row_id, check.epoch, value)
        results, failures = resolver.transform_rows([row])
        return not failures and compute_value_digest(results[0]) == check.digest

    def _update_check_rows(
        self, task: RowTask, candidates: Mapping[int, bytes], tokens: list[Any]
    ) -> None:
        check_rows, sources = self._recorder.check_rows, task.source_indices.repeat(task.counts)
        for offset, data in candidates.items():
            source, current = sources.item(offset), check_rows.get(sources.item(offset))
            if current is None or len(data) < zstandard.frame_content_size(current.data):
                check_rows[source] = CheckRow(
                    self._sequencer.source_names[source],
                    self._sequencer.source_epochs.item(source),
                    task.row_ids.item(offset),
                    compute_value_digest(tokens[offset]),
                    zstandard.compress(data),
                )
            if len(data) <= _CHECK_ROW_BYTES:
                self._candidate_counts[source] = _MAX_CANDIDATE_COUNT
