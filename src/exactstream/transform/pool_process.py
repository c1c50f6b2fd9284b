"""Both sides of one process of a transform pool."""

import pickle
from contextlib import suppress
from functools import partial
from typing import Any, cast

from exactstream.errors import TransformError, describe_error
from exactstream.formats.images import import_pillow, pillow_setup_hooks
from exactstream.ipc.child_process import ChildProcess
from exactstream.ipc.rpc import Link, LinkClosedError
from exactstream.ipc.shared_memory import SharedMemory
from exactstream.transform.caller import TransformCaller, TransformResult, TransformTask
from exactstream.transform.library_settings import (
    LibrarySettings,
    apply_settings,
    read_pillow_settings,
)
from exactstream.transform.results import load_transform, pickle_results


class TransformProcess(ChildProcess):
    """The child writes the index of its current row to `memory` at `progress_offset`."""

    def __init__(
        self,
        pickled_caller: bytes,
        settings: LibrarySettings,
        memory: SharedMemory,
        progress_offset: int,
    ) -> None:
        super().__init__(f"{__name__}:serve_transform", {"TOKENIZERS_PARALLELISM": "false"})
        arguments = (pickled_caller, settings, progress_offset)
        self.link.send_message("set_transform", *arguments, files=[memory])

    def transform_rows(self, task: TransformTask) -> TransformResult:
        picklable_task = task._replace(describe_row=str, row_keys=None)
        return cast(TransformResult, pickle.loads(self._call("transform_rows", picklable_task)))

    def read_pillow_settings(self) -> tuple[bytes, ...]:
        """Return the settings that the process has once it has called the factories."""
        return tuple(self._call("read_pillow_settings"))

    def _call(self, method_name: str, *arguments: object) -> Any:
        call = self.link.start_call(method_name, *arguments)
        try:
            while not call.done():
                self.link.handle_message(None)
        except LinkClosedError:
            cause = self.describe_exit()
            raise TransformError(f"the transform's process exited with {cause}") from None
        if error := call.exception():
            raise TransformError(f"the transform's process failed with {describe_error(error)}")
        return call.result()


def serve_transform(link: Link) -> None:
    """The main function of the child."""
    link.handle_messages(_TransformService())


class _TransformService:
    def set_transform(
        self,
        pickled_caller: bytes,
        settings: LibrarySettings,
        progress_offset: int,
        descriptor: int,
    ) -> None:
        self._caller: TransformCaller | bytes = pickled_caller
        self._progress = SharedMemory(descriptor).get_view(progress_offset, 8).cast("q")
        apply_settings(settings.at_start)
        pillow_setup_hooks.extend(
            [self._call_factories, partial(apply_settings, settings.for_images)]
        )

    def read_pillow_settings(self) -> tuple[bytes, ...]:
        self._load_caller().call_factories(self._progress)
        import_pillow()
        return read_pillow_settings()

    def transform_rows(self, task: TransformTask) -> bytes:
        """Return the pickled result, or raise with `progress[0]` at the responsible row."""
        result = self._load_caller().transform_rows(task, self._progress)
        try:
            return b"".join(pickle_results(result))
        except Exception:
            for index, value in enumerate(result[0]):
                self._progress[0] = index
                pickle_results(value)
            raise

    def _load_caller(self) -> TransformCaller:
        if isinstance(self._caller, bytes):
            self._caller = load_transform(self._caller)
        return self._caller

    def _call_factories(self) -> None:
        """A task's images are opened while it is unpickled, where no exception can be reported."""
        with suppress(Exception):  # The task's call raises it again.
            self._load_caller().call_factories(self._progress)
