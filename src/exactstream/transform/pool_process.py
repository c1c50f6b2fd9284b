"""Both sides of a process that runs the transform for a `TransformPool` of another process."""

import time
from collections.abc import Callable
from contextlib import closing, suppress
from functools import partial
from typing import Any

from exactstream.errors import TransformError, describe_error
from exactstream.formats.images import import_pillow, pillow_setup_hooks
from exactstream.ipc.child_process import ChildProcess
from exactstream.ipc.rpc import Link, LinkClosedError
from exactstream.ipc.shared_memory import MessageBuffer, SharedMemory
from exactstream.transform.caller import TransformCaller, TransformResult, TransformTask
from exactstream.transform.factory_pickle import load_factories
from exactstream.transform.failures import FailureKind
from exactstream.transform.pillow_settings import (
    PillowSettings,
    apply_pillow_settings,
    read_pillow_settings,
)
from exactstream.transform.results import PickledResult, split_pickles

_BUFFER_BYTES = 8 << 20  # Twice a usual call of long rows. Only the used pages take memory.


class TransformProcess:
    """Calls the `TransformService` at the other end of `link`.

    Args:
        describe_exit: See `ChildHandle.describe_exit`.
        close: Ends the process, or the link if it is another's.

    Attributes:
        cpu_nanoseconds: That of the process, as of its last task.
    """

    def __init__(
        self, link: Link, describe_exit: Callable[[], str], close: Callable[[], None]
    ) -> None:
        self.close = close
        self.cpu_nanoseconds = 0
        self._link = link
        self._describe_exit = describe_exit
        with closing(SharedMemory.create(_BUFFER_BYTES)) as memory:
            self._buffer = MessageBuffer(memory)
            link.send_message("set_buffer", files=[memory])

    def set_progress(self, memory: SharedMemory, offset: int) -> None:
        """Have the process write the index of its current row to `memory` at `offset`."""
        self._link.send_message("set_progress", offset, files=[memory])

    def transform_rows(self, task: TransformTask) -> TransformResult:
        rows = self._buffer.write_values(task.rows) if task.decode_rows else task.rows
        task = task._replace(rows=rows, describe_row=str, row_keys=None)
        reply = self._call("transform_rows", task)
        pickles, other_values, failures, self.cpu_nanoseconds = reply
        values = list(map(PickledResult, self._buffer.read_values(pickles)))
        for index, value in other_values.items():
            values[index] = value
        return values, failures

    def call_factories(self) -> None:
        self._call("call_factories")

    def read_pillow_settings(self) -> PillowSettings:
        """Return the settings that the process has once it has called the factories."""
        return tuple(self._call("read_pillow_settings"))

    def _call(self, method_name: str, *arguments: object) -> Any:
        call = self._link.start_call(method_name, *arguments)
        try:
            while not call.done():
                self._link.handle_message(None)
        except LinkClosedError:
            cause = self._describe_exit()
            raise TransformError(f"a child process exited with {cause} in the transform") from None
        if isinstance(error := call.exception(), TransformError):
            raise error
        if error:
            raise TransformError(f"the transform's process failed with {describe_error(error)}")
        return call.result()


def start_factory_process(pickled_caller: bytes, settings: PillowSettings) -> TransformProcess:
    """Start a new interpreter for the result of `pickle_factories`."""
    process = ChildProcess(f"{__name__}:serve_factories", {"TOKENIZERS_PARALLELISM": "false"})
    process.link.send_message("set_factories", pickled_caller, settings)
    return TransformProcess(process.link, process.describe_exit, process.close)


def serve_factories(link: Link) -> None:
    """The main function of that interpreter."""
    link.handle_messages(TransformService(None))


class TransformService:
    """The target of a `TransformProcess`. Without a `caller`, it needs `set_factories` first.

    `remedy` is appended to the traceback of each failure that can stop the job.
    """

    def __init__(self, caller: TransformCaller | None, remedy: str = "") -> None:
        self._remedy = remedy
        self._caller = caller and caller.copy_for_thread(returns_pickles=True)

    def set_factories(self, pickled_caller: bytes, settings: PillowSettings) -> None:
        self._pickled_caller = pickled_caller
        pillow_setup_hooks.extend([self._try_factories, partial(apply_pillow_settings, settings)])

    def set_buffer(self, descriptor: int) -> None:
        with closing(SharedMemory(descriptor)) as memory:
            self._buffer = MessageBuffer(memory)

    def set_progress(self, offset: int, descriptor: int) -> None:
        self._progress = SharedMemory(descriptor).get_view(offset, 8).cast("q")

    def call_factories(self) -> None:
        self._get_caller().call_factories(self._progress)

    def read_pillow_settings(self) -> PillowSettings:
        self.call_factories()
        import_pillow()
        return read_pillow_settings()

    def transform_rows(self, task: TransformTask) -> tuple[Any, ...]:
        """Raise with `progress[0]` at the responsible row."""
        if task.decode_rows:
            task = task._replace(rows=self._buffer.read_values(task.rows))
        values, failures = self._get_caller().transform_rows(task, self._progress)
        for index, failure in failures.items():
            if self._remedy and failure.traceback and failure.kind is not FailureKind.BAD_ROW:
                failures[index] = failure._replace(traceback=f"{failure.traceback}\n{self._remedy}")
        # A list of bytes is far quicker to send, but lacks the digests of a probe.
        pickles, other_values = (
            ([b""] * len(values), dict(enumerate(values)))
            if task.is_unbatched
            else split_pickles(values)
        )
        return self._buffer.write_values(pickles), other_values, failures, time.process_time_ns()

    def _get_caller(self) -> TransformCaller:
        if self._caller is None:
            caller = load_factories(self._pickled_caller)
            self._caller = caller.copy_for_thread(returns_pickles=True)
        return self._caller

    def _try_factories(self) -> None:
        """A task's images are opened while it is unpickled, where no exception can be reported."""
        with suppress(Exception):  # The task's call raises it again.
            self.call_factories()
