"""The pool of the pipeline process, which runs factories or calls the trainer's forks."""

from collections.abc import Callable
from functools import partial

from exactstream.options import TransformOptions
from exactstream.transform.call_monitor import CallTable
from exactstream.transform.caller import TransformCaller, TransformResult, TransformTask
from exactstream.transform.executor import TransformPool
from exactstream.transform.factory_pickle import load_factories
from exactstream.transform.pillow_settings import PillowSettings, apply_pillow_settings
from exactstream.transform.pool_process import TransformProcess

_UNLOADED_CALLER = TransformCaller(None, None, None)


class ChildPool(TransformPool):
    """Loads the transform in the background at once.

    Args:
        transform: The result of `pickle_factories`, to run in this process, or a function that
            returns a process for each thread of the pool.
    """

    def __init__(
        self,
        transform: bytes | Callable[[], TransformProcess],
        options: TransformOptions,
        calls: CallTable,
    ) -> None:
        caller = _UNLOADED_CALLER if isinstance(transform, bytes) else transform
        super().__init__(caller, options, calls, returns_pickles=True)
        self._loading = self._threads.submit_task(partial(self._load_transform, transform))

    def wait_until_loaded(self) -> None:
        self._loading.result()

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

    def _read_pillow_settings(self) -> PillowSettings:
        with self._record_task() as record:
            return self._get_process(record).read_pillow_settings()

    def _run_in_this_thread(self, task: TransformTask) -> TransformResult:
        self.wait_until_loaded()
        return super()._run_in_this_thread(task)
