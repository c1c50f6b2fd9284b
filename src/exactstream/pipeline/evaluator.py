"""Decides whether each decoded row is good, and passes the results to its split's buffer."""

from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import Future
from functools import partial
from typing import Any

from exactstream.index import Index
from exactstream.order.events import AuditEvent
from exactstream.order.state import BadRow, JobSettings, JobState
from exactstream.pipeline.bad_rows import BadRowRecorder, shorten_message
from exactstream.pipeline.failures import Failure, describe_decode_error
from exactstream.pipeline.reader import Scan
from exactstream.pipeline.source_rows import SourceRow, decode_block_rows, describe_row
from exactstream.pipeline.transform import RowContext, TransformResult
from exactstream.pipeline.transform_pool import TransformPool, TransformTask
from exactstream.pipeline.verdicts import VerdictResolver, create_row_context

_MAX_TASK_ROWS = 256
_TASKS_PER_EXECUTOR = 8  # More tasks shorten the wait for the last one; fewer cost less to send.
_NEARBY_ROW_COUNT = 64

_RowOrigin = tuple[Scan, int]


def _list_origins(scans: Sequence[Scan]) -> list[_RowOrigin]:
    return [(s, i) for s in scans for i in range(len(s.rows)) if i not in s.decode_errors]


def _describe_row(scans: Sequence[Scan], task_index: int) -> str:
    scan, offset = _list_origins(scans)[task_index]
    return describe_row(scan.blocks[offset].block, int(scan.row_ids[offset]))


def _group_scans(scans: Iterable[Scan], min_row_count: int) -> Iterator[list[Scan]]:
    group, row_count = [], 0
    for scan in scans:
        group.append(scan)
        row_count += len(scan.rows)
        if row_count >= min_row_count:
            yield group
            group, row_count = [], 0
    if group:
        yield group


class Evaluator:
    """Transforms scans and adds the results to their buffers. Only one thread calls it."""

    def __init__(
        self,
        pool: TransformPool | None,
        settings: JobSettings,
        state: JobState,
        indexes: Mapping[str, Index],
        send_event: Callable[[AuditEvent], None] = lambda _: None,
        lists_as_numpy: bool = False,
    ) -> None:
        self.recorder = BadRowRecorder(settings, send_event, lists_as_numpy)
        self.resolvers = {
            name: VerdictResolver(pool, settings, name, index, state.samples.get(name, ()))
            for name, index in indexes.items()
            if pool
        }
        self.row_count = 0  # Added to the buffers so far.
        self._pending_tasks: deque[tuple[list[Scan], Future[TransformResult]]] = deque()
        self._pool = pool
        self._seed = settings.seed
        self._source_names = [source.settings.name for source in state.phase.sources]
        self._source_row_counts: Counter[int] = Counter()

    @property
    def pending_task_count(self) -> int:
        return len(self._pending_tasks)

    def evaluate_scans(self, scans: Iterable[Scan], expected_row_count: int) -> None:
        """Add the scans' rows to their buffers, in order."""
        self.submit_scans(scans, expected_row_count)
        self.collect_tasks(self.pending_task_count)

    def submit_scans(self, scans: Iterable[Scan], expected_row_count: int) -> None:
        """Like `evaluate_scans`, but the tasks of a pool stay pending until `collect_tasks`."""
        if (pool := self._pool) is None:
            for scan in scans:
                self._add_rows(scan, scan.rows, self._record_decode_errors(scan))
        else:
            task_rows = expected_row_count // (max(1, pool.size) * _TASKS_PER_EXECUTOR)
            task_rows = max(min(task_rows, _MAX_TASK_ROWS), pool.options.batch_size or 1)
            for group in _group_scans(scans, task_rows):
                task = self._create_task(pool, group)
                if pool.size:
                    for scan in group:
                        scan.buffer.pending_count += len(scan.rows)
                    self._pending_tasks.append((group, pool.submit_task(task)))
                else:
                    self._store_results(group, pool.run_task(task))

    def collect_tasks(self, task_count: int) -> None:
        """Wait for the oldest `task_count` tasks, and add their results to the buffers."""
        if self._pool:
            for _ in range(task_count):
                group, future = self._pending_tasks.popleft()
                self._store_results(group, future.result())
                for scan in group:
                    scan.buffer.pending_count -= len(scan.rows)
        self.recorder.check_bad_fraction(self.row_count)

    def _add_rows(self, scan: Scan, values: list[Any], bad_rows: dict[int, BadRow]) -> None:
        scan.buffer.add_rows(values, scan.row_ids, bad_rows)
        self.row_count += len(values)
        self._source_row_counts[scan.buffer.source_index] += len(values)

    def _create_task(self, pool: TransformPool, scans: list[Scan]) -> TransformTask:
        rows: list[Any] = []
        for scan in scans:
            if scan.decode_errors:
                rows += [row for i, row in enumerate(scan.rows) if i not in scan.decode_errors]
            else:
                rows += scan.rows
        contexts = None
        if pool.options.with_context:
            contexts = [self._create_context(origin) for origin in _list_origins(scans)]
        return TransformTask(rows, contexts, partial(_describe_row, scans))

    def _create_context(self, origin: _RowOrigin) -> RowContext:
        scan, offset = origin
        source = self._source_names[scan.buffer.source_index]
        return create_row_context(self._seed, source, scan.buffer.epoch, int(scan.row_ids[offset]))

    def _record_row(self, scan: Scan, offset: int, stage: str, failure: Failure) -> BadRow:
        source = self._source_names[scan.buffer.source_index]
        path, row_index, row_id = scan.locate_row(offset)
        epoch, message = scan.buffer.epoch, shorten_message(failure.message)
        row = BadRow(path, row_index, row_id, epoch, stage, failure.error_type, message, source)
        row_number = self._source_row_counts[scan.buffer.source_index] + offset
        self.recorder.record_row(row, failure, row_number)
        return row

    def _record_decode_errors(self, scan: Scan) -> dict[int, BadRow]:
        bad_rows = {}
        for offset, error in scan.decode_errors.items():
            bad_rows[offset] = self._record_row(
                scan, offset, "decode", describe_decode_error(error)
            )
        return bad_rows

    def _store_results(self, scans: list[Scan], result: TransformResult) -> None:
        task_values, failures = result
        start = 0
        for scan in scans:
            stop = start + len(scan.rows) - len(scan.decode_errors)
            values, bad_rows = task_values[start:stop], self._record_decode_errors(scan)
            for offset in sorted(bad_rows):
                values.insert(offset, None)
            if failed_indices := [index for index in failures if start <= index < stop]:
                origins = _list_origins([scan])
                scan_failures = {origins[i - start][1]: failures[i] for i in sorted(failed_indices)}
                bad_rows |= self._resolve_failures(scan, values, scan_failures)
            self._add_rows(scan, values, bad_rows)
            start = stop

    def _resolve_failures(
        self, scan: Scan, values: list[Any], failures: dict[int, Failure]
    ) -> dict[int, BadRow]:
        """Store the results of the rows that succeed again in `values`. Return the bad ones."""
        resolver = self.resolvers[self._source_names[scan.buffer.source_index]]
        index, epoch, bad_rows = scan.source, scan.buffer.epoch, {}
        for offset, first_failure in failures.items():
            block, payload = scan.blocks[offset].block, scan.blocks[offset].payload
            nearby_ids = range(block.first_row_id, block.first_row_id + block.row_count)
            nearby_ids = nearby_ids[:: -(-block.row_count // _NEARBY_ROW_COUNT) | 1]
            nearby_rows = decode_block_rows(index, block, payload, nearby_ids, epoch)
            row = SourceRow(index, int(scan.row_ids[offset]), epoch, scan.decode_again(offset))
            values[offset], failure = resolver.resolve_failure(row, first_failure, nearby_rows)
            if failure:
                bad_rows[offset] = self._record_row(scan, offset, "transform", failure)
                self.recorder.report_cause(bad_rows[offset], failure, row)
        return bad_rows
