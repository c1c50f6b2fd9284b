"""Both sides of one process of a transform pool."""

import pickle
from typing import cast

from exactstream.errors import TransformError, describe_error
from exactstream.ipc.child_process import ChildProcess
from exactstream.ipc.rpc import Link, LinkClosedError
from exactstream.ipc.shared_memory import SharedMemory
from exactstream.transform.caller import TransformCaller, TransformResult, TransformTask
from exactstream.transform.results import load_transform, pickle_results


class TransformProcess(ChildProcess):
    """The child writes the index of its current row to `memory` at `progress_offset`."""

    def __init__(self, pickled_caller: bytes, memory: SharedMemory, progress_offset: int) -> None:
        super().__init__(f"{__name__}:serve_transform", {"TOKENIZERS_PARALLELISM": "false"})
        self.link.send_message("set_transform", pickled_caller, progress_offset, files=[memory])

    def transform_rows(self, task: TransformTask) -> TransformResult:
        picklable_task = task._replace(describe_row=str, row_keys=None)
        call = self.link.start_call("transform_rows", picklable_task)
        try:
            while not call.done():
                self.link.handle_message(None)
        except LinkClosedError:
            cause = self.describe_exit()
            raise TransformError(f"the transform's process exited with {cause}") from None
        if error := call.exception():
            raise TransformError(f"the transform's process failed with {describe_error(error)}")
        return cast(TransformResult, pickle.loads(call.result()))


def serve_transform(link: Link) -> None:
    """The main function of the child."""
    link.handle_messages(_TransformService())


class _TransformService:
    def set_transform(self, pickled_caller: bytes, progress_offset: int, descriptor: int) -> None:
        self._caller: TransformCaller | bytes = pickled_caller
        self._progress = SharedMemory(descriptor).get_view(progress_offset, 8).cast("q")

    def transform_rows(self, task: TransformTask) -> bytes:
        """Return the pickled result, or raise with `progress[0]` at the responsible row."""
        if isinstance(self._caller, bytes):
            self._caller = load_transform(self._caller)
        result = self._caller.transform_rows(task, self._progress)
        try:
            return b"".join(pickle_results(result))
        except Exception:
            for index, value in enumerate(result[0]):
                self._progress[0] = index
                pickle_results(value)
            raise
