"""Decodes and transforms the rows of the scheduler's tasks, and decides which are bad."""

import time
from collections import defaultdict, deque
from collections.abc import Callable, Collection, Iterator
from concurrent.futures import Future
from dataclasses import dataclass, field
from functools import partial
from typing import Any

import numpy as np

from exactstream.errors import TransformError
from exactstream.formats.images import has_decoded_images, load_images
from exactstream.formats.row_table import (
    CODEC,
    BytesDecoder,
    RowTable,
    create_object_array,
    map_values,
)
from exactstream.formats.token_blocks import TokenLayout, locate_tokens, remove_separator
from exactstream.order.buffers import SkippedRows
from exactstream.order.events import FailureReply, PhaseChange, PlannerEvent, ValidationReport
from exactstream.order.packing.token_rows import NO_TOKENS, TokenRows
from exactstream.order.ragged import encode_runs
from exactstream.order.settings import list_plain_sources
from exactstream.order.shuffle import IntArray
from exactstream.order.state import DROPPED_STAGE, BadRow, JobState, list_accepted_errors
from exactstream.pipeline.confirmation_gate import ConfirmationGate, FailureGroup
from exactstream.pipeline.scheduler import PrefetchScheduler, TaskResult
from exactstream.pipeline.settings import PipelineSettings
from exactstream.reading.memory import estimate_object_bytes
from exactstream.reading.source_rows import SourceRow, describe_row
from exactstream.reading.tasks import RowTask
from exactstream.transform.bad_rows import BadRowRecorder, describe_failure, shorten_message
from exactstream.transform.caller import RowContext, RowKeys, TransformResult, TransformTask
from exactstream.transform.confirmation import describe_failed_row, group_failed_rows
from exactstream.transform.executor import TransformPool
from exactstream.transform.failure_classifier import (
    FailureClassifier,
    TransformedRow,
    create_row_context,
)
from exactstream.transform.failures import Failure, FailureKind, describe_decode_error
from exactstream.transform.pool_growth import GrowthTrigger

_MAX_CALL_ROWS = 256
_MAX_CALL_BYTES = 4 << 20  # Such a call fits a `MessageBuffer`. See journal/plain-callables.md.
_CALLS_PER_EXECUTOR = 4  # More calls shorten the wait for the last one; fewer cost less to send.
_NEARBY_ROW_COUNT = 64
_SAMPLED_RESULT_COUNT = 4
_TOKEN_CHANGE = Failure(
    FailureKind.BAD_ROW, "TokensChanged", "the row was partly delivered with other token IDs"
)


@dataclass(slots=True)
class _StartedTask:
    task: RowTask
    offsets: IntArray  # Of the rows to transform, except for those of `decode_errors`.
    decode_rows: BytesDecoder | None = None  # See `TransformTask`.
    decode_errors: dict[int, Exception] = field(default_factory=dict)
    seconds: float = 0.0
    call_seconds: list[float] = field(default_factory=list)  # Of those that the pool runs.
    stored_tokens: TokenRows | None = None  # For the rows that are packed without decoding.
    saved_tokens: dict[int, Any] = field(default_factory=dict)  # By offset. See `LongRows`.
    # For consecutive parts of `offsets`.
    results: list[TransformResult | Future[TransformResult]] = field(default_factory=list)

    def add_decode_errors(self, offsets: IntArray, errors: dict[int, Exception]) -> None:
        """The keys of `errors` are indices into `offsets`."""
        self.decode_errors = {offsets.item(index): error for index, error in errors.items()}
        self.offsets = self.offsets[~np.isin(self.offsets, list(self.decode_errors))]

    def count_running_calls(self) -> int:
        return sum(isinstance(result, Future) and not result.done() for result in self.results)


@dataclass(slots=True)
class _EvaluatedTask:
    """A task whose calls have ended. The keys are offsets in the task."""

    started: _StartedTask
    values: Any
    row_bytes: float
    failures: dict[int, Failure]  # Of the rows that are filtered, or have failed repeatedly.

    def get_stage(self, offset: int) -> str:
        return "decode" if offset in self.started.decode_errors else "transform"

    def list_failed_offsets(self) -> list[int]:
        return sorted(i for i, f in self.failures.items() if f.kind is not FailureKind.FILTERED)

    def list_source_offsets(self) -> dict[int, dict[int, int]]:
        """Return the offsets of the failed rows, by source index and row ID."""
        task = self.started.task
        offsets: defaultdict[int, dict[int, int]] = defaultdict(dict)
        for offset in self.list_failed_offsets():
            offsets[task.source_indices.item(offset)][task.row_ids.item(offset)] = offset
        return offsets

    def set_result(self, offset: int, result: TransformedRow) -> None:
        self.values[offset] = result.value
        if result.failure:
            self.failures[offset] = result.failure
        else:
            del self.failures[offset]


@dataclass(slots=True)
class _DividedRow:
    """The outcome of a row that a tail has divided among queues. Only its first part is decoded."""

    value: Any
    bad_row: BadRow | None
    is_filtered: bool


class RowProcessor:
    """Runs a scheduler's tasks in order. Only the prefetch thread calls it.

    It is the `GateListener` of `gate`, which withholds the results of tasks with failed rows.
    """

    def __init__(
        self,
        scheduler: PrefetchScheduler,
        pool: TransformPool | None,
        pipeline: PipelineSettings,
        state: JobState,
        recorder: BadRowRecorder,
        send_event: Callable[[ValidationReport], None],
    ) -> None:
        settings, indexes = pipeline.job, pipeline.indexes
        self._source_names = names = scheduler.sequencer.source_names
        self._source_epochs = scheduler.sequencer.source_epochs
        self._indexes = {i: indexes[name] for i, name in enumerate(names) if name in indexes}
        self._checks_images = checks_images = state.phase.checks_images
        self.classifiers = {
            name: FailureClassifier(
                pool,
                settings,
                name,
                index,
                state.samples.get(name, ()),
                checks_images=checks_images,
                accepted_errors=list_accepted_errors(settings, state),
            )
            for name, index in indexes.items()
            if pool
        }
        self._packs_token_files = settings.packing and any(
            i.has_token_rows for i in indexes.values()
        )
        self._packs_stored_tokens = np.zeros(len(names), bool)  # By source.
        for i, index in self._indexes.items() if settings.packing else ():
            source = state.phase.sources[i].settings
            has_function = pool and (source.has_filter or source.has_transform)
            self._packs_stored_tokens[i] = index.has_token_rows and not has_function
        plain_names = list_plain_sources(settings)
        self._delivers_decoded_rows = np.array([name in plain_names for name in names])
        self._separator = settings.packing.separator_token_id if settings.packing else None
        self._has_filters = any(source.has_filter for source in settings.sources)
        self._unfiltered_sources = {s.name for s in settings.sources if not s.has_filter}
        self._scheduler = scheduler
        self._pool = pool
        self._settings = settings
        self._recorder = recorder
        self._growth_trigger = GrowthTrigger()
        self._started_tasks: deque[_StartedTask] = deque()
        has_context = pool and pool.options.with_context
        recurring = {s.name for s in settings.sources if s.row_count <= state.split_count}
        self.gate = ConfirmationGate[_EvaluatedTask](
            self, send_event, () if has_context else recurring
        )
        self.long_rows = None
        splits_rows = settings.packing and settings.packing.overlong_rows == "split"  # No payloads.
        if pool and splits_rows and pipeline.checkpoint_location:
            from exactstream.pipeline.long_rows import LongRows  # Only this needs checkpoints.

            self.long_rows = LongRows(pipeline, scheduler.sequencer)
        self._needs_confirmation = pipeline.has_peers
        self._lists_as_numpy = pipeline.lists_as_numpy
        self._source_row_counts = np.zeros(len(names), np.int64)
        # By source and row ID. The value is None until the first part's task has finished.
        self._divided_rows: dict[tuple[int, int], _DividedRow | None] = {}

    @property
    def has_capacity(self) -> bool:
        """Whether the pool is about to run out of work, and a task may start."""
        running_count = sum(started.count_running_calls() for started in self._started_tasks)
        return self.gate.has_capacity and running_count <= (
            2 * self._pool.size if self._pool else 0
        )

    def handle_event(self, event: PlannerEvent) -> None:
        """Pass an event to the scheduler, once no task holds positions that it could move."""
        self.gate.handle_event(event)

    def can_change_phase(self, change: PhaseChange) -> bool:
        return self._scheduler.sequencer.can_change_phase(change)

    def list_changed_sources(self, change: PhaseChange) -> Collection[int]:
        """Withheld tasks also need their entries of `_divided_rows`."""
        indices = self._scheduler.sequencer.list_changed_sources(change)
        return {*indices, *(source for source, _ in self._divided_rows)}

    def apply_event(self, event: PlannerEvent) -> None:
        if isinstance(event, PhaseChange):
            self._divided_rows.clear()
        self._scheduler.handle_event(event)

    def start_task(self, task: RowTask, notify: Callable[[Any], None] | None = None) -> None:
        """Decode the rows, and transform them or submit them to the pool, which calls `notify`."""
        if pool := self._pool:
            pool.wait_until_loaded()  # A factory can change how images are decoded.
            pool.record_demand(self._growth_trigger, self._scheduler.count_spare_steps())
        start_time = time.monotonic()
        started = self._select_rows(task)
        stored_rows = task.rows.take_rows(started.offsets)
        started.decode_rows = stored_rows.get_bytes_decoder() if pool else None
        rows = [] if started.decode_rows else self._decode_rows(started, stored_rows)
        if pool is None or not (row_count := len(started.offsets)):
            started.results.append((rows, {}))
        else:
            size = row_count // (pool.size * _CALLS_PER_EXECUTOR or 1)
            size = min(size, _MAX_CALL_ROWS) if pool.size else size
            if started.decode_rows:
                size = min(size, _MAX_CALL_BYTES * row_count // stored_rows.count_bytes())
            batch_size = pool.options.batch_size or 1
            size = size if size == row_count else max(1, size // batch_size) * batch_size
            for part in (slice(start, start + size) for start in range(0, row_count, size)):
                part_rows = stored_rows.list_bytes(part) if started.decode_rows else rows[part]
                call = self._create_call(started, part_rows, started.offsets[part])
                if not pool.size:
                    started.results.append(pool.run_task(call))
                    continue
                started.results.append(future := pool.submit_task(call, started.call_seconds))
                if notify:
                    future.add_done_callback(notify)
        started.seconds = time.monotonic() - start_time
        self._started_tasks.append(started)

    def finish_tasks(self, *, should_wait: bool) -> None:
        """Pass the results of the oldest tasks to `gate`; with `should_wait`, of all."""
        tasks = self._started_tasks
        while tasks and (should_wait or not tasks[0].count_running_calls()):
            evaluated = self._collect_results(tasks.popleft())
            needs_confirmation = self._needs_confirmation and evaluated.failures
            groups = self._group_failures(evaluated) if needs_confirmation else ()
            self.gate.add_task(evaluated, evaluated.started.task.list_sources(), groups)

    def release_task(self, task: _EvaluatedTask) -> None:
        self._scheduler.finish_task(task.started.task, self._create_result(task))

    def retry_rows(self, task: _EvaluatedTask, source: str, reply: FailureReply) -> None:
        """Transform the rows again that the other worker accepts, and raise unless they succeed."""
        started, offsets = (
            task.started,
            task.list_source_offsets()[self._source_names.index(source)],
        )
        accepted = [offsets[row_id] for row_id in reply.accepted_row_ids]
        if not (remaining := [offset for offset in accepted if offset in started.decode_errors]):
            rows = {offset: self._decode_source_row(started.task, offset) for offset in accepted}
            results = self.classifiers[source].retry_accepted_rows(list(rows.values()))
            if not (remaining := [offset for offset, row in rows.items() if row not in results]):
                for offset, row in rows.items():
                    self._recorder.record_recovery(reply, task.failures[offset])
                    task.set_result(offset, results[row])
                return
        stage, failure = task.get_stage(remaining[0]), task.failures[remaining[0]]
        bad_row = self._create_bad_row(started, stage, failure, remaining[0])
        raise TransformError(
            f"a row keeps failing on {reply.reporter_name}, but succeeds on "
            f"{reply.verifier_name}, so it is not skipped. Repair or replace the first host, "
            "give all workers the same transform, environment, files and lists_as_numpy, and "
            f"resume. In source {source!r}, {describe_failure(bad_row, failure)}"
        )

    def _select_rows(self, task: RowTask) -> _StartedTask:
        """Omit excluded rows, those with stored or saved tokens, and repeats of a divided row."""
        is_decoded, stored_tokens = np.ones(len(task.row_ids), bool), None
        is_decoded[task.excluded_offsets] = False
        if (is_stored := is_decoded & self._packs_stored_tokens[task.source_indices]).any():
            is_stored[task.divided_offsets] = False
            stored_tokens = locate_tokens(task.rows, is_stored, self._separator)
            is_decoded &= stored_tokens.is_array
        for offset in task.divided_offsets.tolist():
            key = (task.source_indices.item(offset), task.row_ids.item(offset))
            is_decoded[offset] &= key not in self._divided_rows
            self._divided_rows.setdefault(key, None)
        offsets = is_decoded.nonzero()[0]
        if not self._settings.packing and len(offsets) > len(task.counts):
            offsets = (order := task.list_delivery_order())[is_decoded[order]]
        started = _StartedTask(task, offsets, stored_tokens=stored_tokens)
        if self.long_rows and (saved_tokens := self.long_rows.load_rows(task, offsets)):
            started.saved_tokens = saved_tokens
            started.offsets = offsets[~np.isin(offsets, list(saved_tokens))]
        return started

    def _decode_rows(self, started: _StartedTask, stored_rows: RowTable) -> list[Any]:
        """Return the rows that decode, and remove the others from `started.offsets`."""
        task, offsets = started.task, started.offsets
        rows, errors = stored_rows.decode_rows()
        if self._checks_images and has_decoded_images():
            indices = np.flatnonzero(self._delivers_decoded_rows[task.source_indices[offsets]])
            _, image_errors = map_values(load_images, (rows[index] or {} for index in indices))
            errors |= {indices.item(index): error for index, error in image_errors.items()}
        if errors:
            started.add_decode_errors(offsets, errors)
            for index in sorted(errors, reverse=True):
                del rows[index]
        return rows

    def _create_call(
        self, started: _StartedTask, rows: list[Any], offsets: IntArray
    ) -> TransformTask:
        contexts: list[RowContext] | None = None
        sources, row_ids = started.task.source_indices[offsets], started.task.row_ids[offsets]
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
            checks_images=self._checks_images,
            decode_rows=started.decode_rows,
        )

    def _describe_row(self, started: _StartedTask, offsets: IntArray, index: int) -> str:
        task, offset = started.task, offsets.item(index)
        source_index = self._indexes[started.task.source_indices.item(offset)]
        return describe_row(source_index, task.row_ids.item(offset), task.blocks[offset])

    def _collect_results(self, started: _StartedTask) -> _EvaluatedTask:
        task = started.task
        results: list[Any] = []
        failures: dict[int, Failure] = {}
        for result in started.results:
            part, part_failures = result.result() if isinstance(result, Future) else result
            failures |= {
                started.offsets.item(len(results) + i): f for i, f in part_failures.items()
            }
            results += part
        if self._pool and self._pool.size:
            started.seconds = max(started.seconds, sum(started.call_seconds) / self._pool.size)
        sample = [value for value in results if value is not None] if self._has_filters else results
        sample = sample[:: len(sample) // _SAMPLED_RESULT_COUNT + 1]
        row_bytes = sum(map(estimate_object_bytes, sample)) / max(1, len(sample))
        values = np.empty(len(task.row_ids), object)
        values.put(started.offsets, create_object_array(results))
        if failures and started.decode_rows:
            self._separate_decode_errors(started, failures)
        if self._has_filters:
            self._suggest_good_rows(started, failures)
        evaluated = _EvaluatedTask(started, values, row_bytes, failures)
        if failures or started.decode_errors:
            self._classify_failures(evaluated)
        return evaluated

    def _separate_decode_errors(self, started: _StartedTask, failures: dict[int, Failure]) -> None:
        """Decode the rows again that the pool may have failed to decode."""
        if unknown := [i for i, failure in failures.items() if failure.kind is FailureKind.BATCH]:
            offsets = np.array(unknown)
            started.add_decode_errors(
                offsets, started.task.rows.take_rows(offsets).decode_rows()[1]
            )
            for offset in started.decode_errors:
                del failures[offset]

    def _create_result(self, evaluated: _EvaluatedTask) -> TaskResult:
        started, values, failures = evaluated.started, evaluated.values, evaluated.failures
        task, row_bytes = started.task, evaluated.row_bytes
        bad_rows = {
            offset: self._record_row(started, offset, evaluated.get_stage(offset), failures[offset])
            for offset in evaluated.list_failed_offsets()
        }
        filtered = [i for i, failure in failures.items() if failure.kind is FailureKind.FILTERED]
        if self._packs_token_files:
            for offset in started.offsets.tolist():
                if isinstance(task.rows[CODEC][offset], TokenLayout) and values[offset] is not None:
                    values[offset] = remove_separator(values[offset], self._separator)
        if self.long_rows:
            seconds = max(started.seconds, sum(started.call_seconds))
            self.long_rows.add_results(task, started.offsets, values, seconds)
        for offset, tokens in started.saved_tokens.items():
            values[offset] = tokens
        self._complete_later_parts(task, values, bad_rows, filtered)
        skipped = SkippedRows(
            task.excluded_offsets,
            np.array(sorted(filtered), np.int64),
            partial(self._create_bad_row, started, DROPPED_STAGE, _TOKEN_CHANGE),
        )
        if packing := self._settings.packing:
            for offset in (*bad_rows, *filtered, *task.excluded_offsets.tolist()):
                values[offset] = NO_TOKENS
            if rows := started.stored_tokens:
                rows.set_arrays(values)
                row_bytes = NO_TOKENS.itemsize * int(rows.lengths.sum()) / len(values)
            values = rows or TokenRows.from_arrays(values.tolist())
            if packing.overlong_rows == "reject":
                lengths = packing.count_row_tokens(values.lengths)
                bad_rows |= self._reject_rows(started, lengths, packing.sequence_length)
        np.add.at(self._source_row_counts, task.source_indices, 1)
        if bad_rows:
            self._recorder.check_bad_fraction(int(self._source_row_counts.sum()))
        return TaskResult(values, bad_rows, row_bytes, started.seconds, skipped)

    def _reject_rows(
        self, started: _StartedTask, lengths: IntArray, max_length: int
    ) -> dict[int, BadRow]:
        bad_rows = {}
        for offset in np.flatnonzero(lengths > max_length).tolist():
            message = f"the row has {lengths[offset]} tokens, but sequence_length={max_length}"
            failure = Failure(FailureKind.BAD_ROW, "OverlongRow", message)
            bad_rows[offset] = self._record_row(started, offset, "transform", failure)
        return bad_rows

    def _complete_later_parts(
        self, task: RowTask, values: Any, bad_rows: dict[int, BadRow], filtered: list[int]
    ) -> None:
        """Give the later parts of divided rows the outcome of their first part."""
        for offset in task.divided_offsets.tolist():
            key = (task.source_indices.item(offset), task.row_ids.item(offset))
            if (row := self._divided_rows[key]) is None:
                row = _DividedRow(values[offset], bad_rows.get(offset), offset in filtered)
                self._divided_rows[key] = row
            elif row.bad_row:
                bad_rows[offset] = row.bad_row
            elif row.is_filtered:
                filtered.append(offset)
            else:
                values[offset] = row.value

    def _suggest_good_rows(self, started: _StartedTask, failures: dict[int, Failure]) -> None:
        offsets = np.setdiff1d(started.offsets, list(failures), assume_unique=True)
        sources, run_lengths = encode_runs(started.task.source_indices[offsets])
        row_ids = started.task.row_ids[offsets[run_lengths.cumsum() - 1]]
        for source, row_id in zip(sources.tolist(), row_ids.tolist(), strict=True):
            classifier = self.classifiers[self._source_names[source]]
            classifier.suggest_good_row(row_id, self._source_epochs.item(source))

    def _classify_failures(self, evaluated: _EvaluatedTask) -> None:
        """Repeat the failed calls. Afterwards, `evaluated.failures` includes the decode errors."""
        started, task, failures = evaluated.started, evaluated.started.task, evaluated.failures
        for offset in evaluated.list_failed_offsets():
            row = self._decode_source_row(task, offset)  # The failed call may have modified it.
            source = task.source_indices.item(offset)
            nearby_rows = self._iterate_nearby_rows(started, source)
            classifier = self.classifiers[self._source_names[source]]
            result = classifier.classify_failure(row, failures[offset], nearby_rows)
            evaluated.set_result(offset, result)
        failures |= {i: describe_decode_error(error) for i, error in started.decode_errors.items()}

    def _group_failures(self, evaluated: _EvaluatedTask) -> Iterator[FailureGroup]:
        task = evaluated.started.task
        for source, offsets in evaluated.list_source_offsets().items():
            failed_rows = (
                describe_failed_row(
                    self._indexes[source],
                    task.blocks[offset],
                    task.rows.take_rows(np.array([offset])),
                    row_id,
                    self._lists_as_numpy,
                )
                for row_id, offset in offsets.items()
            )
            name, epoch = self._source_names[source], self._source_epochs.item(source)
            yield from ((name, epoch, rows) for rows in group_failed_rows(failed_rows))

    def _iterate_nearby_rows(self, started: _StartedTask, source: int) -> Iterator[SourceRow]:
        """Yield evenly spread rows that the task has of `source`."""
        offsets = started.offsets[started.task.source_indices[started.offsets] == source]
        for offset in offsets[:: -(-len(offsets) // _NEARBY_ROW_COUNT) | 1].tolist():
            yield self._decode_source_row(started.task, offset)

    def _decode_source_row(self, task: RowTask, offset: int) -> SourceRow:
        (row,), _ = task.rows.take_rows(np.array([offset])).decode_rows()
        source, row_id = task.source_indices.item(offset), task.row_ids.item(offset)
        return SourceRow(self._indexes[source], row_id, self._source_epochs.item(source), row)

    def _create_bad_row(
        self, started: _StartedTask, stage: str, failure: Failure, offset: int
    ) -> BadRow:
        source, row_id = started.task.source_indices.item(offset), started.task.row_ids.item(offset)
        block = started.task.blocks[offset]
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
        source = started.task.source_indices.item(offset)
        row = self._create_bad_row(started, stage, failure, offset)
        earlier_count = int(np.count_nonzero(started.task.source_indices[:offset] == source))
        self._recorder.record_row(
            row, failure, self._source_row_counts.item(source) + earlier_count
        )
        return row
