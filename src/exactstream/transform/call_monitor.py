"""Records each running transform call in shared memory, and detects slow and hanging calls.

The trainer's process reads the records, so they identify a row even if the process that transforms
it has crashed or never releases its GIL.
"""

import logging
import pickle
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from functools import partial

from exactstream.errors import ExactStreamError, TransformError
from exactstream.index import Index
from exactstream.ipc.deadlock import is_deadlocked
from exactstream.ipc.shared_memory import SharedMemory
from exactstream.options import TransformOptions
from exactstream.reading.source_rows import describe_row
from exactstream.threads import DaemonThreadPool
from exactstream.transform.caller import LOADING_INDEX, RowKeys, describe_call_rows
from exactstream.transform.pool_growth import MAX_GROWN_SIZE

_RECORD_BYTES = 1 << 20  # For 16 bytes per row of a task. Only written pages take memory.
_HEADER_BYTES = 40
_ROW_INDEX, _TASK_NUMBER, _KEY_BYTES, _TOTAL_NANOSECONDS, _THREAD_ID = range(5)
_SLOW_CALL_SECONDS = 1.0
_MIN_LOAD_TIMEOUT_SECONDS = 300.0
FORK_REMEDY = (
    "A plain callable runs in a fork of the trainer. It cannot use CUDA there, a connection or a "
    "subprocess that the trainer has opened, or the trainer's threads, such as those of JAX, "
    "Polars or obstore. If it needs one, pass a TransformFactory of an importable module, or set "
    "TransformOptions(process_count=0)"
)

logger = logging.getLogger(__name__)


def describe_task_row(indexes: Mapping[str, Index], keys: RowKeys | None, row_index: int) -> str:
    """Return the file and position of a task's row. This can read a page of its index."""
    if keys is None:
        return "an unknown row"
    name, row_id = keys.source_names[keys.source_indices[row_index]], int(keys.row_ids[row_index])
    if name in indexes:
        with suppress(ExactStreamError):
            return describe_row(indexes[name], row_id)
    return f"row ID {row_id} of source {name!r}"


class CallRecord:
    """The current call of one thread, which alone calls `start_task` and `finish_task`.

    Attributes:
        progress: `progress[0]` is the index of the task's row that is being transformed, or
            `LOADING_INDEX`.
    """

    def __init__(self, memory: SharedMemory, offset: int) -> None:
        self.offset = offset
        self.progress = memory.get_view(offset, _HEADER_BYTES).cast("q")
        self._keys = memory.get_view(offset + _HEADER_BYTES, _RECORD_BYTES - _HEADER_BYTES)
        self._task_count = self._start_time = 0

    def start_task(self, keys: RowKeys | None) -> None:
        data = pickle.dumps(keys, protocol=5)[: len(self._keys)]
        self._keys[: len(data)] = data
        self._task_count += 1
        self.progress[_THREAD_ID] = threading.get_native_id()
        self.progress[_ROW_INDEX], self.progress[_KEY_BYTES] = LOADING_INDEX, len(data)
        self.progress[_TASK_NUMBER] = self._task_count
        self._start_time = time.monotonic_ns()

    def finish_task(self) -> None:
        self.progress[_TASK_NUMBER] = 0
        if self.progress[_ROW_INDEX] != LOADING_INDEX:
            self.progress[_TOTAL_NANOSECONDS] += time.monotonic_ns() - self._start_time

    def close(self) -> None:
        """Replace the shared memory with a private copy of the counters."""
        self.progress = memoryview(bytearray(self.progress)).cast("q")
        self._keys = memoryview(bytearray())

    def get_call(self) -> tuple[int, int] | None:
        """Return the task's number and the row's index in it, or None between tasks."""
        task_number = self.progress[_TASK_NUMBER]
        return (task_number, self.progress[_ROW_INDEX]) if task_number else None

    def read_keys(self) -> RowKeys | None:
        """Return None if the keys did not fit in the record, or the task has just ended."""
        task_number = self.progress[_TASK_NUMBER]
        data = bytes(self._keys[: self.progress[_KEY_BYTES]])
        is_intact = 0 < task_number == self.progress[_TASK_NUMBER] and len(data) < len(self._keys)
        return pickle.loads(data) if is_intact else None


class CallTable:
    """A `CallRecord` for each thread of a pool. Pass `memory` to open another process's table."""

    def __init__(self, options: TransformOptions, memory: SharedMemory | None = None) -> None:
        record_count = MAX_GROWN_SIZE if options.is_pool_automatic else max(1, options.pool_size)
        self.memory = memory or SharedMemory.create(record_count * _RECORD_BYTES)
        offsets = range(0, self.memory.byte_count, _RECORD_BYTES)
        self.records = [CallRecord(self.memory, offset) for offset in offsets]

    def list_calling_threads(self) -> list[int]:
        """Return the native IDs of the threads that are in a task."""
        return [record.progress[_THREAD_ID] for record in self.records if record.get_call()]

    def sum_call_seconds(self) -> float:
        """Return the duration of all finished tasks."""
        return sum(record.progress[_TOTAL_NANOSECONDS] for record in self.records) / 1e9

    def close(self) -> None:
        for record in self.records:
            record.close()
        self.memory.close()


class CallMonitor:
    """Logs the 1st, 2nd, 4th, ... slow call, and passes the error of a timeout to `fail_run`.

    A deadlock in one of the processes `fork_ids` fails the run without a timeout.
    """

    def __init__(
        self,
        table: CallTable,
        options: TransformOptions,
        indexes: Mapping[str, Index],
        fail_run: Callable[[Exception], None],
        *,
        logs_slow_calls: bool = True,
        fork_ids: Sequence[int] = (),
    ) -> None:
        self.table = table
        self.slow_call_count = 0
        self._options = options
        self._load_timeout_seconds = max(options.timeout_seconds, _MIN_LOAD_TIMEOUT_SECONDS)
        self._indexes = indexes
        self._fail_run = fail_run
        self._fork_ids = fork_ids
        self._remedy = f". {FORK_REMEDY}" if fork_ids else ""
        self._logs_slow_calls = logs_slow_calls
        self._first_seen: dict[CallRecord, tuple[tuple[int, int], float]] = {}
        self._check_time = 0.0
        self._threads = DaemonThreadPool(None, "describe")

    def check_calls(self, now: float) -> None:
        """The network thread calls this periodically. It never blocks."""
        for record in self.table.records:
            if (call := record.get_call()) is None:
                continue
            seen_call, start_time = self._first_seen.get(record, (None, now))
            if call != seen_call:
                self._first_seen[record] = (call, now)
            elif now > start_time + _SLOW_CALL_SECONDS and any(map(is_deadlocked, self._fork_ids)):
                self._fork_ids = ()
                self._threads.submit_task(self._report_deadlock)
            elif call[1] == LOADING_INDEX:
                if self._check_time <= start_time + self._load_timeout_seconds < now:
                    self._threads.submit_task(self._report_load_timeout)
            elif self._check_time <= start_time + self._options.timeout_seconds < now:
                self._threads.submit_task(partial(self._report_timeout, self._capture_call(record)))
            elif self._check_time <= start_time + _SLOW_CALL_SECONDS < now:
                self.slow_call_count += 1
                if self._logs_slow_calls and self.slow_call_count.bit_count() == 1:
                    self._threads.submit_task(partial(self._log_call, self._capture_call(record)))
        self._check_time = now

    def describe_calls(self) -> str:
        """Return the rows of all unfinished calls, or an empty string. This can block on a read."""
        records = [r for r in self.table.records if r.get_call() and r.progress[_ROW_INDEX] >= 0]
        return " or ".join(self._capture_call(record)() for record in records)

    def _capture_call(self, record: CallRecord) -> Callable[[], str]:
        start, keys = record.progress[_ROW_INDEX], record.read_keys()
        row_count = len(keys.row_ids) if keys else start + 1
        row_indices = range(start, min(start + (self._options.batch_size or 1), row_count))
        return partial(
            describe_call_rows, partial(describe_task_row, self._indexes, keys), row_indices
        )

    def _report_timeout(self, describe_rows: Callable[[], str]) -> None:
        limit = f"timeout_seconds={self._options.timeout_seconds:g}"
        message = f"the transform did not return within {limit}, at {describe_rows()}"
        self._fail_run(TransformError(message + self._remedy))

    def _report_deadlock(self) -> None:
        location = self.describe_calls() or "its creation"
        message = f"the transform waits for a lock or thread that its process lacks, at {location}"
        self._fail_run(TransformError(message + self._remedy))

    def _report_load_timeout(self) -> None:
        self._fail_run(
            TransformError(
                f"unpickling or creating the transform takes over {self._load_timeout_seconds:g} "
                f"s. If that is expected, raise TransformOptions.timeout_seconds{self._remedy}"
            )
        )

    def _log_call(self, describe_rows: Callable[[], str]) -> None:
        needs_remedy = self._remedy and self.slow_call_count == 1  # It may poll until its timeout.
        logger.warning(
            "The transform takes over %g s at %s (slow call %d of this run)%s",
            _SLOW_CALL_SECONDS,
            describe_rows(),
            self.slow_call_count,
            self._remedy if needs_remedy else "",
        )
