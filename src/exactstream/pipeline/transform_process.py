"""Runs a transform in a child process, whose current row is known even after a crash."""

import mmap
import os
import signal
import tempfile
from typing import Any

import cloudpickle  # type: ignore[import-untyped]

from exactstream.errors import ConfigurationError, TransformError
from exactstream.pipeline import transform_child
from exactstream.pipeline.transform import RowContext, TransformCaller, TransformResult
from exactstream.processes import start_process

# Launchers send these to every process of a job. The parent decides when its children exit.
_BLOCKED_SIGNALS = {signal.SIGTERM, signal.SIGINT, signal.SIGUSR1, signal.SIGUSR2}
_CHILD_ENVIRONMENT = {"OMP_NUM_THREADS": "1", "TOKENIZERS_PARALLELISM": "false"}


def encode_caller(caller: TransformCaller) -> bytes:
    try:
        return bytes(cloudpickle.dumps(caller))
    except Exception as error:
        raise ConfigurationError(f"process_count needs a picklable transform: {error}") from error


class TransformProcess:
    """Create it in a thread that lives as long as the child should: Linux ends both together."""

    def __init__(self, encoded_caller: bytes) -> None:
        signal.pthread_sigmask(signal.SIG_BLOCK, _BLOCKED_SIGNALS)  # The child inherits the mask.
        with tempfile.TemporaryFile() as progress_file:
            progress_file.write(bytes(transform_child.PROGRESS_BYTES))
            progress_file.flush()
            self.progress = memoryview(mmap.mmap(progress_file.fileno(), 0)).cast("q")
            self._process, self._connection = start_process(
                transform_child.serve_parent, _CHILD_ENVIRONMENT, progress_file.fileno()
            )
        self._connection.send((os.getpid(), encoded_caller))

    def transform_rows(
        self, rows: list[Any], contexts: list[RowContext] | None, is_unbatched: bool
    ) -> TransformResult:
        try:
            self._connection.send((rows, contexts, is_unbatched))
            reply: TransformResult | str = self._connection.recv()
        except (EOFError, OSError):
            code = self._process.wait()
            cause = f"signal {-code} ({signal.strsignal(-code)})" if code < 0 else f"code {code}"
            raise TransformError(f"the transform's process exited with {cause}") from None
        if isinstance(reply, str):
            raise TransformError(f"the transform's process failed with {reply}")
        return reply

    def close(self) -> None:
        self._process.kill()
        self._process.wait()
