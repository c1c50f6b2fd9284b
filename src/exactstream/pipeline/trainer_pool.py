"""Runs the transform in threads of the trainer, as `process_count=0` requires."""

import sys
import threading
from contextvars import copy_context

from exactstream.ipc.child_process import ChildProcess
from exactstream.options import TransformOptions
from exactstream.threads import set_context_variables
from exactstream.transform.call_monitor import CallRecord
from exactstream.transform.caller import TransformCaller, TransformResult, TransformTask
from exactstream.transform.executor import TransformPool
from exactstream.transform.watchdog import start_watchdog


class TrainerPool(TransformPool):
    """On Linux, the first row of a step starts a watchdog."""

    def __init__(self, caller: TransformCaller, options: TransformOptions) -> None:
        super().__init__(caller, options)
        self._context = copy_context()
        self._watchdog: ChildProcess | None = None
        self._needs_watchdog = sys.platform == "linux"
        self._watchdog_lock = threading.RLock()

    def close(self) -> None:
        with self._watchdog_lock:
            self._needs_watchdog = False
        if self._watchdog:
            self._watchdog.close()
        super().close()

    def _get_thread_caller(self, record: CallRecord) -> TransformCaller:
        if record not in self._thread_callers:
            set_context_variables(self._context)
        return super()._get_thread_caller(record)

    def _run_in_this_thread(self, task: TransformTask) -> TransformResult:
        with self._watchdog_lock:
            if self._needs_watchdog and not task.is_unbatched:
                self._watchdog = start_watchdog(self.calls, self.options)
                self._needs_watchdog = False
        return super()._run_in_this_thread(task)
