"""The pool of the pipeline process, which runs factories or calls the trainer's forks."""

import logging
import threading
import time
from collections.abc import Callable
from functools import partial

from exactstream.errors import describe_error
from exactstream.ipc.shared_memory import SharedMemory
from exactstream.options import TransformOptions
from exactstream.threads import map_requests, start_daemon_thread
from exactstream.transform.call_monitor import CallRecord, CallTable
from exactstream.transform.caller import TransformCaller, TransformResult, TransformTask
from exactstream.transform.executor import TransformPool
from exactstream.transform.factory_pickle import load_factories
from exactstream.transform.pillow_settings import PillowSettings, apply_pillow_settings
from exactstream.transform.pool_growth import GrowthTrigger, choose_max_size, measure_process_bytes
from exactstream.transform.pool_process import TransformProcess

_UNLOADED_CALLER = TransformCaller(None, None, None)

logger = logging.getLogger(__name__)


class ChildPool(TransformPool):
    """Loads the transform in the background at once.

    Args:
        transform: The result of `pickle_factories`, to run in this process, or a function that
            returns a process for each thread of the pool.
        start_process: Lets the pool grow. The transform then moves to such processes.
    """

    def __init__(
        self,
        transform: bytes | Callable[[], TransformProcess],
        options: TransformOptions,
        calls: CallTable,
        start_process: Callable[[], TransformProcess] | None = None,
    ) -> None:
        caller = _UNLOADED_CALLER if isinstance(transform, bytes) else transform
        super().__init__(caller, options, calls, returns_pickles=True)
        self._start_process = start_process
        self._growth_lock = threading.Lock()  # Held during a growth, and after the last one.
        self._process_bytes = 0
        self._loading = self._threads.submit_task(partial(self._load_transform, transform))

    def wait_until_loaded(self) -> None:
        self._loading.result()

    def record_demand(self, trigger: GrowthTrigger, lead_count: int) -> None:
        if self._start_process:
            seconds = self.calls.sum_call_seconds()
            is_due = trigger.record_state(time.monotonic(), lead_count, seconds, max(1, self.size))
            if is_due and self._growth_lock.acquire(blocking=False):
                start_daemon_thread("growth", self._grow)

    def load_pillow_settings(self) -> None:
        """Give this process, which opens the rows' images, the settings of the factories."""
        self.wait_until_loaded()
        if not isinstance(self._caller, TransformCaller):
            apply_pillow_settings(self._threads.submit_task(self._read_pillow_settings).result())

    def _load_transform(self, transform: object) -> None:
        if isinstance(transform, bytes):
            with self._record_task():
                self._caller = load_factories(transform)
        if isinstance(transform, bytes) or self.size <= 1:  # A pool's processes load together.
            self._load_in_this_thread()
        if self._start_process:
            self._process_bytes = measure_process_bytes()

    def _grow(self) -> None:
        """Double the pool. Its processes take tasks only once all have loaded the transform."""
        old_size, started = self.size, dict[CallRecord, TransformProcess]()

        def load_process(record: CallRecord) -> None:
            assert self._start_process
            started[record] = process = self._start_process()
            process.set_progress(SharedMemory.create(8), 0)  # The record may be in use.
            process.call_factories()
            process.set_progress(self.calls.memory, record.offset)

        try:
            size = min(2 * max(1, old_size), choose_max_size(self._process_bytes))
            if size <= max(1, old_size):
                return
            map_requests(load_process, self.calls.records[old_size:size], is_concurrent=True)
        except Exception as error:
            logger.warning("Cannot add a process for the transform: %s", describe_error(error))
            for process in started.values():
                process.close()
            return
        logger.info(
            "The transform cannot keep up with the consumer, and now gets %d processes", size
        )
        self._processes |= started
        self._threads.add_threads(size - max(1, old_size))
        self.size = size
        self._growth_lock.release()

    def _read_pillow_settings(self) -> PillowSettings:
        with self._record_task() as record:
            return self._get_process(record).read_pillow_settings()

    def _run_in_this_thread(self, task: TransformTask) -> TransformResult:
        self.wait_until_loaded()
        return super()._run_in_this_thread(task)
