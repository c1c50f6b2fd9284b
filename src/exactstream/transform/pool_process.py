"""One process of a transform pool. `pool_child` is its main module."""

import os

from exactstream.errors import TransformError
from exactstream.ipc.child_process import SharedMemory, describe_exit, start_process
from exactstream.transform import pool_child
from exactstream.transform.caller import TransformResult

_CHILD_ENVIRONMENT = {"OMP_NUM_THREADS": "1", "TOKENIZERS_PARALLELISM": "false"}


class TransformProcess:
    """Create it in a thread that lives as long as the child should: Linux ends both together.

    The child writes the index of its current row to `memory` at `progress_offset`.
    """

    def __init__(self, pickled_caller: bytes, memory: SharedMemory, progress_offset: int) -> None:
        self._process, self._connection = start_process(
            pool_child.serve_parent, _CHILD_ENVIRONMENT, memory.fileno(), blocks_signals=True
        )
        self._connection.send((os.getpid(), pickled_caller, progress_offset))

    def transform_rows(self, *arguments: object) -> TransformResult:
        """Takes the arguments of `TransformCaller.transform_rows`, except `progress`."""
        try:
            self._connection.send(arguments)
            reply: TransformResult | str = self._connection.recv()
        except (EOFError, OSError):
            cause = describe_exit(self._process.wait())
            raise TransformError(f"the transform's process exited with {cause}") from None
        if isinstance(reply, str):
            raise TransformError(f"the transform's process failed with {reply}")
        return reply

    def close(self) -> None:
        self._process.kill()
        self._process.wait()
