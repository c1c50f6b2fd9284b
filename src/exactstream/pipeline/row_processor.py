"""Decodes and transforms the rows of the scheduler's tasks, and decides which are bad."""

import time
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import Future
from dataclasses import dataclass, field
from functools import partial
from typing import Any

import numpy as np

from exactstream.index import Block, Index
from exactstream.order.buffers import SkippedRows
from exactstream.order.events import PhaseChange, PlannerEvent
from exactstream.order.ragged import encode_runs
from exactstream.order.shuffle import IntArray
from exactstream.order.state import DROPPED_STAGE, BadRow, JobSettings, JobState
from exactstream.pipeline.scheduler import RowTask, Scheduler, TaskResult
from exactstream.pipeline.token_reader import LocatedTokens, TokenReader
from exactstream.reading.block_cache import OPEN
from exactstream.reading.decoder import BlockReader
from exactstream.reading.memory import estimate_object_bytes
from exactstream.reading.planner import EXCLUDED_ROW_INDEX
from exactstream.reading.row_batch import NO_TOKENS, ObjectRows, TokenRows, create_object_array
from exactstream.reading.source_rows import SourceRow, describe_row
from exactstream.transform.bad_rows import BadRowRecorder, shorten_message
from exactstream.transform.caller import RowContext, TransformResult
from exactstream.transform.executor import RowKeys, TransformPool, TransformTask
from exactstream.transform.failure_classifier import VerdictResolver, create_row_context
from exactstream.transform.failures import FILTERED, Failure, FailureKind, describe_decode_error

_MAX_CALL_ROWS = 256
_CALLS_PER_EXECUTOR = 4  # More calls shorten the wait for the last one; fewer cost less to send.
_NEARBY_ROW_COUNT = 64
_SAMPLED_RESULT_COUNT = 4
_TOKEN_CHANGE = Failure(
    FailureKind.BAD_ROW, "TokensChanged", "the row was partly delivered with other token IDs"
)


@dataclass(slots=True)
class _StartedTask:
    task: RowTask
    row_sources: IntArray
    offsets: IntArray  # Of the rows that were decoded without an error.
    decode_errors: dict[int, Exception]
    excluded_offsets: IntArray
    seconds: float = 0.0
    located: LocatedTokens | None = None  # Rows of token files, not in `offsets`.
    # For consecutive parts of `offsets`.
    results: list[TransformResult | Future[TransformResult]] = field(default_factory=list)

    def count_running_calls(self) -> int:
        return sum(isinstance(result, Future) and not result.done() for result in self.results)


class RowProcessor:
    """Runs a scheduler's tasks in order. Only the prefetch thread calls it."""

    def __init__(
        self,
        scheduler: Scheduler,
        pool: TransformPool | None,
        settings: JobSettings,
        state: JobState,
        indexes: Mapping[str, Index],
        recorder: BadRowRecorder,
    ) -> None:
        self._source_names = names = scheduler.sequencer.source_names
        self._source_epochs = scheduler.sequencer.source_epochs
        self._indexes = {i: indexes[name] for i, name in enumerate(names) if name in indexes}
        self.reader = BlockReader(self._indexes, scheduler.cache)
        self.resolvers = {
            name: VerdictResolver(pool, settings, name, index, state.samples.get(name, ()))
            for name, index in indexes.items()
            if pool
        }
        self._copied_sources = {i for i, index in self._indexes.items() if index.copy_reader}
        phases = state.phase.sources
        self._has_functions = np.array(
            [s.settings.has_filter or s.settings.has_transform for s in phases]
        )
        self._has_filters = any(source.has_filter for source in settings.sources)
        self._unfiltered_sources = {s.name for s in settings.sources if not s.has_filter}
        self._scheduler = scheduler
        self._pool = pool
        self._settings = settings
        self._recorder = recorder
        self._token_reader: TokenReader | None = None
        if settings.packing and any(index.has_token_rows for index in self._indexes.values()):
            separator = settings.packing.separator_token_id
            self._token_reader = TokenReader(scheduler.cache, self._indexes, separator)
        self._started_tasks: deque[_StartedTask] = deque()
        self._source_row_counts = np.zeros(len(names), np.int64)
        # By source and row ID, the results of rows that a tail has divided among several queues.
        self._divided_rows: dict[tuple[int, int], Any] = {}

    @property
    def has_capacity(self) -> bool:
        """Whether the pool is about to run out of work."""
        running_count = sum(started.count_running_calls() for started in self._started_tasks)
        return running_count <= (2 * self._pool.size if self._pool else 0)

    def handle_event(self, event: PlannerEvent) -> None:
        """Pass an event to the scheduler, once no task holds positions that it could move."""
        if isinstance(event, PhaseChange):
            self.finish_tasks(should_wait=True)
            self._divided_rows.clear()
        self._scheduler.handle_event(event)

    def start_task(self, task: RowTask, notify: Callable[[Any], None] | None = None) -> None:
        """Decode the rows, and transform them or submit them to the pool, which calls `notify`."""
        start_time, pool = time.monotonic(), self._pool
        if len(task.unopened_ids):
            self.reader.open_blocks(task.unopened_ids)
        started, rows = self._decode_rows(task)
        if pool is None or not rows:
            started.results.append((rows, {}))
        elif not pool.size:
            started.results.append(pool.run_task(self._create_call(started, rows, started.offsets)))
        else:
            size = min(len(rows) // (pool.size * _CALLS_PER_EXECUTOR), _MAX_CALL_ROWS)
            size = max(size, pool.options.batch_size or 1)
            for part in (slice(start, start + size) for start in range(0, len(rows), size)):
                call = self._create_call(started, rows[part], started.offsets[part])
                started.results.append(future := pool.submit_task(call))
                if notify:
                    future.add_done_callback(notify)
        started.seconds = time.monotonic() - start_time
        self._started_tasks.append(started)

    def finish_tasks(self, *, should_wait: bool) -> None:
        """Pass the results of the oldest tasks to the scheduler; with `should_wait`, of all."""
        tasks = self._started_tasks
        while tasks and (should_wait or not tasks[0].count_running_calls()):
            started = tasks.popleft()
            result = self._collect_results(started)
            self._scheduler.finish_task(started.task, result)
            for entry_id, row_indices in self._scheduler.iterate_evictions(started.task):
                self.reader.extract_block(entry_id, row_indices)

    def _decode_rows(self, task: RowTask) -> tuple[_StartedTask, list[Any]]:
        """Return the rows that decode, except for excluded ones and repeats of a divided row."""
        sources, offsets = task.source_indices.repeat(task.counts), np.arange(len(task.row_ids))
        excluded_offsets = self._identify_rows(task, sources)
        entry_ids, row_indices, repeats = task.entry_ids, task.row_indices, []
        for offset in task.divided_offsets.tolist():
            if (key := (sources.item(offset), task.row_ids.item(offset))) in self._divided_rows:
                repeats.append(offset)
            self._divided_rows.setdefault(key, None)
        if omitted_offsets := repeats + excluded_offsets.tolist():
            offsets = np.delete(offsets, omitted_offsets)
        located = None
        if self._token_reader and self._pool is None:
            located, offsets = self._token_reader.locate_rows(task, offsets, sources)
        elif self._token_reader:
            plain_offsets = offsets[~self._has_functions[sources[offsets]]]
            located, _ = self._token_reader.locate_rows(task, plain_offsets, sources)
            offsets = np.setdiff1d(offsets, located.offsets, assume_unique=True)
            located = located if len(located.offsets) else None
        if len(offsets) < len(entry_ids):
            entry_ids, row_indices = entry_ids[offsets], row_indices[offsets]
        rows, errors = self.reader.decode_rows(entry_ids, row_indices) if len(offsets) else ([], {})
        decode_errors = {offsets.item(index): error for index, error in errors.items()}
        if errors:
            offsets = np.delete(offsets, list(errors))
            for index in sorted(errors, reverse=True):
                del rows[index]
        return _StartedTask(
            task, sources, offsets, decode_errors, excluded_offsets, located=located
        ), rows

    def _identify_rows(self, task: RowTask, sources: IntArray) -> IntArray:
        """Set the row IDs that the blocks of copies name. Return the offsets of excluded rows."""
        is_excluded = task.row_indices == EXCLUDED_ROW_INDEX
        for source in self._copied_sources.intersection(task.source_indices.tolist()):
            part = np.flatnonzero(sources == source)
            row_ids = self.reader.find_row_ids(source, task.entry_ids[part], task.row_indices[part])
            task.row_ids[part] = row_ids
            if excluded := self._indexes[source].selection.excluded:
                is_excluded[part] = excluded.contains_rows(row_ids, task.stored_positions[part])
        return np.flatnonzero(is_excluded)

    def _get_block(self, task: RowTask, offset: int) -> Block:
        return self.reader.get_block(task.entry_ids.item(offset))

    def _create_call(
        self, started: _StartedTask, rows: list[Any], offsets: IntArray
    ) -> TransformTask:
        contexts: list[RowContext] | None = None
        sources, row_ids = started.row_sources[offsets], started.task.row_ids[offsets]
        if self._pool and self._pool.options.with_context:
            names = map(self._source_names.__getitem__, sources.tolist())
            epochs = self._source_epochs[sources].tolist()
            create_context = partial(create_row_context, self._settings.seed)
            contexts = list(map(create_context, names, epochs, row_ids.tolist()))
        describe_row = partial(self._describe_row, started, offsets)
        row_keys = RowKeys(self._source_names, sources, row_ids)
        run_sources, run_lengths = (values.tolist() for values in encode_runs(sources))
        runs = list(zip(map(self._source_names.__getitem__, run_sources), run_lengths, strict=True))
        return TransformTask(
            rows,
            contexts,
            describe_row,
            row_keys=row_keys,
            source_runs=runs,
            unfiltered_sources=self._unfiltered_sources,
        )

    def _describe_row(self, started: _StartedTask, offsets: IntArray, index: int) -> str:
        task, offset = started.task, offsets.item(index)
        source_index = self._indexes[started.row_sources.item(offset)]
        return describe_row(source_index, task.row_ids.item(offset), self._get_block(task, offset))

    def _collect_results(self, started: _StartedTask) -> TaskResult:
        task, is_packed = started.task, self._settings.packing is not None
        results: list[Any] = []
        failures: dict[int, Failure] = {}
        for result in started.results:
            part, part_failures = result.result() if isinstance(result, Future) else result
            failures |= {
                started.offsets.item(len(results) + i): f for i, f in part_failures.items()
            }
            results = results + part if results else part
        sample = [value for value in results if value is not None] if self._has_filters else results
        sample = sample[:: len(sample) // _SAMPLED_RESULT_COUNT + 1]
        row_bytes = sum(map(estimate_object_bytes, sample)) / max(1, len(sample))
        values = create_object_array(results)
        if len(values) < len(task.row_ids):
            values, decoded_values = np.empty(len(task.row_ids), object), values
            values[started.offsets] = decoded_values
        if self._has_filters:
            self._suggest_controls(started, failures)
        bad_rows = {}
        if failures or started.decode_errors:
            bad_rows = self._resolve_failures(started, values, failures)
        np.add.at(self._source_row_counts, task.source_indices, task.counts)
        if bad_rows:
            self._recorder.check_bad_fraction(int(self._source_row_counts.sum()))
        filtered = [i for i, failure in failures.items() if failure.kind is FailureKind.FILTERED]
        skipped = SkippedRows(
            started.excluded_offsets,
            np.array(filtered, np.int64),
            partial(self._create_bad_row, started, DROPPED_STAGE, _TOKEN_CHANGE),
        )
        if not is_packed:
            return TaskResult(ObjectRows(values), bad_rows, row_bytes, started.seconds, skipped)
        for offset in (*bad_rows, *filtered, *started.excluded_offsets.tolist()):
            values[offset] = NO_TOKENS
        if self._token_reader:
            self._token_reader.convert_rows(values, started.offsets, started.row_sources)
        for offset in task.divided_offsets.tolist():
            key = (started.row_sources.item(offset), task.row_ids.item(offset))
            if values[offset] is None:
                values[offset] = self._divided_rows[key]
            self._divided_rows[key] = values[offset]
        if started.located:
            rows = started.located.merge_rows(values)
            row_bytes = NO_TOKENS.itemsize * int(rows.lengths.sum()) / max(1, len(values))
            return TaskResult(rows, bad_rows, row_bytes, started.seconds, skipped)
        return TaskResult(
            TokenRows.from_list(values.tolist()), bad_rows, row_bytes, started.seconds, skipped
        )

    def _suggest_controls(self, started: _StartedTask, failures: dict[int, Failure]) -> None:
        offsets = np.setdiff1d(started.offsets, list(failures), assume_unique=True)
        sources, run_lengths = encode_runs(started.row_sources[offsets])
        row_ids = started.task.row_ids[offsets[run_lengths.cumsum() - 1]]
        for source, row_id in zip(sources.tolist(), row_ids.tolist(), strict=True):
            self.resolvers[self._source_names[source]].suggest_control(row_id)

    def _resolve_failures(
        self, started: _StartedTask, values: Any, failures: dict[int, Failure]
    ) -> dict[int, BadRow]:
        """Update `values` and `failures` for the rows that succeed again. Return the bad ones."""
        task, bad_rows = started.task, {}
        offsets = {i for i, failure in failures.items() if failure.kind is not FailureKind.FILTERED}
        for offset in sorted(offsets.union(started.decode_errors)):
            if error := started.decode_errors.get(offset):
                failure = describe_decode_error(error)
                bad_rows[offset] = self._record_row(started, offset, "decode", failure)
                continue
            source, selection = started.row_sources.item(offset), slice(offset, offset + 1)
            # The failed call may have modified its row.
            rows, _ = self.reader.decode_rows(
                task.entry_ids[selection], task.row_indices[selection]
            )
            epoch = self._source_epochs.item(source)
            row = SourceRow(self._indexes[source], task.row_ids.item(offset), epoch, rows[0])
            nearby_rows = self._iterate_nearby_rows(source, task.entry_ids.item(offset))
            resolver = self.resolvers[self._source_names[source]]
            values[offset], cause = resolver.resolve_failure(row, failures[offset], nearby_rows)
            if cause == FILTERED:
                failures[offset] = FILTERED
            elif cause:
                bad_rows[offset] = self._record_row(started, offset, "transform", cause)
                self._recorder.report_cause(bad_rows[offset], cause, row)
        return bad_rows

    def _iterate_nearby_rows(self, source: int, entry_id: int) -> Iterator[SourceRow]:
        """Yield evenly spread rows of a block, if it is open."""
        block, epoch = self.reader.get_block(entry_id), self._source_epochs.item(source)
        row_count = block.row_count if self._scheduler.cache.states[entry_id] == OPEN else 0
        indices = np.arange(0, row_count, -(-row_count // _NEARBY_ROW_COUNT) | 1)
        row_ids = self.reader.find_row_ids(source, np.full(len(indices), entry_id), indices)
        for index, row_id in zip(indices.tolist(), row_ids.tolist(), strict=True):
            if not self._indexes[source].selection.filter_row_ids([row_id]):
                continue
            rows, errors = self.reader.decode_rows(np.array([entry_id]), np.array([index]))
            yield SourceRow(self._indexes[source], row_id, epoch, rows[0], errors.get(0))

    def _create_bad_row(
        self, started: _StartedTask, stage: str, failure: Failure, offset: int
    ) -> BadRow:
        source, row_id = started.row_sources.item(offset), started.task.row_ids.item(offset)
        block = self._get_block(started.task, offset)
        return BadRow(
            *self._indexes[source].locate_row(row_id, block),
            row_id,
            self._source_epochs.item(source),
            stage,
            failure.error_type,
            shorten_message(failure.message),
            self._source_names[source],
        )

    def _record_row(
        self, started: _StartedTask, offset: int, stage: str, failure: Failure
    ) -> BadRow:
        source = started.row_sources.item(offset)
        row = self._create_bad_row(started, stage, failure, offset)
        earlier_count = int(np.count_nonzero(started.row_sources[:offset] == source))
        self._recorder.record_row(
            row, failure, self._source_row_counts.item(source) + earlier_count
        )
        return row
