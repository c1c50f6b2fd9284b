"""Runs transform tasks in the calling thread, in a thread pool or in child processes."""

import threading
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial

from exactstream.errors import TransformError
from exactstream.options import TransformOptions
from exactstream.threads import DaemonThreadPool
from exactstream.transform.call_monitor import CallRecord, CallTable
from exactstream.transform.caller import (
    TransformCaller,
    TransformResult,
    TransformTask,
)
from exactstream.transform.failures import Failure
from exactstream.transform.pool_process import TransformProcess


class TransformPool:
    """Runs each task in a single thread or process, and records its calls in `calls`.

    Args:
        caller: The transform; with `options.process_count`, the result of `pickle_transform`.
        calls: The table to use instead of a new one.

    Attributes:
        size: The number of tasks that can run at once. With 0, `run_task` uses the calling thread.
        needs_samples: Whether the first step must wait for `check_sample` of every source.
    """

    def __init__(
        self,
        caller: TransformCaller | bytes,
        options: TransformOptions,
        calls: CallTable | None = None,
    ) -> None:
        self.caller = caller
        self.options = options
        self.size = options.pool_size
        self.needs_samples = False
        self.calls = calls or CallTable(options)
        self._threads = DaemonThreadPool(self.size, "transform")
        self._unused_records = iter(self.calls.records)
        self._thread_records: dict[int, CallRecord] = {}
        self._processes: dict[CallRecord, TransformProcess] = {}

    def submit_task(self, task: TransformTask) -> Future[TransformResult]:
        return self._threads.submit_task(partial(self._run_in_this_thread, task))

    def run_task(self, task: TransformTask) -> TransformResult:
        return self.submit_task(task).result() if self.size else self._run_in_this_thread(task)

    def check_sample(self, source_name: str, create_task: Callable[[], TransformTask]) -> None:
        """A pool that runs a copy of the transform compares it with the original here."""

    def check_failure(
        self, source_name: str, create_task: Callable[[], TransformTask], failure: Failure
    ) -> TransformResult | None:
        """Return the original's result if the task's row fails only in a copy of the transform."""

    def close(self) -> None:
        self._threads.close()
        for process in list(self._processes.values()):
            process.close()
        self.calls.close()

    def _run_in_this_thread(self, task: TransformTask) -> TransformResult:
        thread_id = threading.get_ident() if self.size else 0
        if (record := self._thread_records.get(thread_id)) is None:
            record = self._thread_records[thread_id] = next(self._unused_records)
            if isinstance(self.caller, bytes):
                process = TransformProcess(self.caller, self.calls.memory, record.offset)
                self._processes[record] = process
        record.start_task(task.row_keys)
        try:
            if isinstance(self.caller, bytes):
                return self._processes[record].transform_rows(task)
            return self.caller.transform_rows(task, record.progress)
        except TransformError as error:
            call_size = 1 if task.is_unbatched else self.options.batch_size or 1
            row_indices = range(record.progress[0], len(task.rows))[:call_size]
            rows = " or ".join(map(task.describe_row, row_indices))
            raise TransformError(f"{error}, at {rows}") from None
        finally:
            record.finish_task()
