"""Runs transform tasks in the calling thread, in a thread pool or in child processes."""

import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from functools import partial
from typing import TYPE_CHECKING, Any, NamedTuple

from exactstream.errors import TransformError
from exactstream.options import TransformOptions
from exactstream.pipeline.transform import RowContext, TransformCaller, TransformResult
from exactstream.threads import DaemonThreadPool

if TYPE_CHECKING:
    from exactstream.pipeline.transform_process import TransformProcess


class RowKeys(NamedTuple):
    """Identifies a task's rows to another process, which names the row of a crash or a hang."""

    source_names: Sequence[str]
    source_indices: Any  # A list or an array, with an index into `source_names` for each row.
    row_ids: Any


class TransformTask(NamedTuple):
    rows: list[Any]
    contexts: list[RowContext] | None
    describe_row: Callable[[int], str]
    is_unbatched: bool = False  # Whether a batched transform gets one row per call.
    row_keys: RowKeys | None = None


class _Executor:
    """Runs one thread's tasks, and exposes the current row to the thread that checks timeouts."""

    def __init__(self, caller: TransformCaller, process: "TransformProcess | None") -> None:
        self.process = process
        self._caller = caller
        self._progress = process.progress if process else memoryview(bytearray(8)).cast("q")
        self._task: TransformTask | None = None
        self._task_count = 0
        self._observed_call = (0, 0)
        self._observe_time = 0.0

    def run_task(self, task: TransformTask) -> TransformResult:
        self._progress[0] = 0
        self._task_count += 1
        self._task = task
        try:
            if self.process:
                return self.process.transform_rows(task.rows, task.contexts, task.is_unbatched)
            return self._caller.transform_rows(
                task.rows, task.contexts, task.is_unbatched, self._progress
            )
        except TransformError as error:
            raise TransformError(f"{error}, at {self._describe_call(task)}") from None
        finally:
            self._task = None

    def check_timeout(self, now: float, timeout_seconds: float) -> None:
        task, call = self._task, (self._task_count, self._progress[0])
        if call != self._observed_call:
            self._observed_call, self._observe_time = call, now
        elif task and now - self._observe_time > timeout_seconds:
            raise TransformError(
                f"the transform did not return within timeout_seconds={timeout_seconds:g}, "
                f"at {self._describe_call(task)}"
            )

    def _describe_call(self, task: TransformTask) -> str:
        start = self._progress[0]
        stop = min(start + (self._caller.batch_size or 1), len(task.rows))
        return " or ".join(map(task.describe_row, range(start, stop)))


class TransformPool:
    def __init__(self, caller: TransformCaller, options: TransformOptions) -> None:
        self.options = options
        self.size = options.thread_count or options.process_count
        self._caller = caller
        self._threads = DaemonThreadPool(self.size, "transform")
        self._executors: dict[int, _Executor] = {}
        self._create_process: Callable[[], TransformProcess] | None = None
        if options.process_count:
            from exactstream.pipeline import transform_process

            encoded_caller = transform_process.encode_caller(caller)
            self._create_process = partial(transform_process.TransformProcess, encoded_caller)

    def submit_task(self, task: TransformTask) -> Future[TransformResult]:
        return self._threads.submit_task(partial(self._run_in_this_thread, task))

    def run_task(self, task: TransformTask) -> TransformResult:
        return self.submit_task(task).result() if self.size else self._run_in_this_thread(task)

    def check_timeouts(self, now: float) -> None:
        """Raise `TransformError` if a call hangs. Another thread calls this periodically."""
        for executor in list(self._executors.values()):
            executor.check_timeout(now, self.options.timeout_seconds)

    def close(self) -> None:
        self._threads.close()
        for executor in list(self._executors.values()):
            if executor.process:
                executor.process.close()

    def _run_in_this_thread(self, task: TransformTask) -> TransformResult:
        if (executor := self._executors.get(threading.get_ident())) is None:
            process = self._create_process() if self._create_process else None
            executor = self._executors[threading.get_ident()] = _Executor(self._caller, process)
        return executor.run_task(task)
