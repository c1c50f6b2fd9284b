"""Runs transform tasks in threads of this process, or in other processes."""

import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from contextlib import contextmanager

from exactstream.errors import TransformError
from exactstream.options import TransformOptions
from exactstream.threads import DaemonThreadPool
from exactstream.transform.call_monitor import CallRecord, CallTable
from exactstream.transform.caller import (
    LOADING_INDEX,
    RowKeys,
    TransformCaller,
    TransformResult,
    TransformTask,
    describe_call_rows,
)
from exactstream.transform.pool_growth import GrowthTrigger
from exactstream.transform.pool_process import TransformProcess
from exactstream.transform.results import load_result


class TransformPool:
    """Runs each task in a single thread or process, and records its calls in `calls`.

    Args:
        caller: The transform, or a function that returns a process for each thread of the pool.
        calls: The table to use instead of a new one.
        returns_pickles: Whether a result may be a `PickledResult`.

    Attributes:
        size: The number of tasks that can run at once. With 0, callers wait for each task.
    """

    def __init__(
        self,
        caller: TransformCaller | Callable[[], TransformProcess],
        options: TransformOptions,
        calls: CallTable | None = None,
        *,
        returns_pickles: bool = False,
    ) -> None:
        self.options = options
        self.size = options.pool_size
        self.calls = calls or CallTable(options)
        self._caller = caller
        self._returns_pickles = returns_pickles
        self._threads = DaemonThreadPool(max(1, self.size), "transform")
        self._unused_records = iter(self.calls.records)
        self._thread_records: dict[int, CallRecord] = {}
        self._processes: dict[CallRecord, TransformProcess] = {}
        self._thread_callers: dict[CallRecord, TransformCaller] = {}

    def call_factories(self) -> None:
        """Create the first thread's functions now, and not when a row needs them."""
        self._threads.submit_task(self._load_in_this_thread).result()

    def wait_until_loaded(self) -> None:
        """A pool that loads the transform in the background waits for that here."""

    def record_demand(self, trigger: GrowthTrigger, lead_count: int) -> None:
        """A pipeline starts a task, and has `lead_count` spare steps. A pool can then grow."""

    def submit_task(
        self, task: TransformTask, durations: list[float] | None = None
    ) -> Future[TransformResult]:
        """The task appends its seconds to `durations`."""

        def run_task() -> TransformResult:
            start_time, result = time.monotonic(), self._run_in_this_thread(task)
            if durations is not None:
                durations.append(time.monotonic() - start_time)
            return result

        return self._threads.submit_task(run_task)

    def run_task(
        self, task: TransformTask, durations: list[float] | None = None
    ) -> TransformResult:
        return self.submit_task(task, durations).result()

    def sum_process_nanoseconds(self) -> int:
        """Return the CPU time of the pool's processes."""
        return sum(process.cpu_nanoseconds for process in list(self._processes.values()))

    def close(self) -> None:
        self._threads.close()
        for process in list(self._processes.values()):
            process.close()
        self.calls.close()

    @contextmanager
    def _record_task(self, row_keys: RowKeys | None = None) -> Iterator[CallRecord]:
        if (record := self._thread_records.get(threading.get_ident())) is None:
            record = self._thread_records[threading.get_ident()] = next(self._unused_records)
        record.start_task(row_keys)
        try:
            yield record
        finally:
            record.finish_task()

    def _get_thread_caller(self, record: CallRecord) -> TransformCaller:
        if record not in self._thread_callers:
            assert isinstance(self._caller, TransformCaller)
            caller = self._caller.copy_for_thread(returns_pickles=self._returns_pickles)
            self._thread_callers[record] = caller
        return self._thread_callers[record]

    def _get_process(self, record: CallRecord) -> TransformProcess:
        if record not in self._processes:
            assert not isinstance(self._caller, TransformCaller)
            self._processes[record] = process = self._caller()
            process.set_progress(self.calls.memory, record.offset)
        return self._processes[record]

    def _load_in_this_thread(self) -> None:
        with self._record_task() as record:
            if isinstance(self._caller, TransformCaller):
                self._get_thread_caller(record).call_factories(record.progress)
            else:
                self._get_process(record).call_factories()

    def _run_in_this_thread(self, task: TransformTask) -> TransformResult:
        with self._record_task(task.row_keys) as record:
            try:
                if isinstance(self._caller, TransformCaller) and record not in self._processes:
                    return self._get_thread_caller(record).transform_rows(task, record.progress)
                values, failures = self._get_process(record).transform_rows(task)
            except TransformError as error:
                if record.progress[0] == LOADING_INDEX:
                    raise
                call_size = 1 if task.is_unbatched else self.options.batch_size or 1
                row_indices = range(record.progress[0], len(task.rows))[:call_size]
                rows = describe_call_rows(task.describe_row, row_indices)
                raise TransformError(f"{error}, at {rows}") from None
        return values if self._returns_pickles else list(map(load_result, values)), failures
