"""The main function of a transform process."""

import os
import pickle
from contextlib import suppress
from multiprocessing.connection import Connection
from typing import Any

from exactstream.errors import format_message
from exactstream.ipc.child_process import SharedMemory, discard_signals, exit_with_parent
from exactstream.transform.caller import TransformCaller, TransformResult
from exactstream.transform.results import load_transform, pickle_results


def _encode_result(result: TransformResult, progress: memoryview) -> bytes:
    """Pickle `result`, or raise with `progress[0]` at the row whose value is unpicklable."""
    try:
        return b"".join(pickle_results(result))
    except Exception:
        for index, value in enumerate(result[0]):
            progress[0] = index
            pickle_results(value)
        raise


def _serve_requests(connection: Connection, encoded_caller: bytes, progress: memoryview) -> None:
    """Answer each request with a `TransformResult`, or with the text of an error."""
    caller: TransformCaller | None = None
    while True:
        arguments: list[Any] = [*connection.recv(), progress]
        try:
            caller = caller or load_transform(encoded_caller)
            reply = _encode_result(caller.transform_rows(*arguments), progress)
        except Exception as error:
            reply = pickle.dumps(f"{type(error).__name__}: {format_message(error)}")
        connection.send_bytes(reply)


def serve_parent(connection: Connection, progress_descriptor: int) -> None:
    exit_with_parent()
    discard_signals()
    with suppress(EOFError, ConnectionError):
        parent_id, encoded_caller, progress_offset = connection.recv()
        progress = SharedMemory(progress_descriptor).get_view(progress_offset, 8).cast("q")
        if os.getppid() == parent_id:
            _serve_requests(connection, encoded_caller, progress)
