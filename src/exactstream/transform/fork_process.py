"""A fork of the trainer that runs plain callables. See journal/plain-callables.md.

It only transforms. The pipeline process reads the rows, because obstore does not work in a fork.

It has the trainer's context variables, but no thread-local state. The global generators of
`random`, NumPy and PyTorch are seeded afresh, while any other generator continues from the same
state in every fork. A file that is open for reading has its own offset, and a connection or a pipe
appears closed. A call that deadlocks on a missing thread raises `TransformError`.
"""

import contextvars
import os
import socket
import sys
import threading
from collections.abc import Callable
from contextlib import closing, suppress
from functools import partial
from types import SimpleNamespace
from typing import Any

from exactstream.formats.images import pillow_setup_hooks
from exactstream.ipc.fork import ForkedProcess
from exactstream.ipc.rpc import Link, LinkClosedError
from exactstream.options import TransformOptions
from exactstream.threads import set_context_variables
from exactstream.transform.call_monitor import FORK_REMEDY
from exactstream.transform.caller import TransformCaller
from exactstream.transform.pool_process import TransformService

# With these frames up to `_serve_pipelines`, `TransformCaller.transform_rows` has its usual depth.
_OUTER_FRAME_COUNT = 6


class TransformFork(ForkedProcess):
    """Has the trainer's state as of now, and serves a loader's pipelines one after another."""

    def __init__(self, caller: TransformCaller, options: TransformOptions) -> None:
        super().__init__(partial(_run_fork, caller, options))

    def open_connection(self) -> socket.socket:
        """Return a socket for a `TransformProcess`. It is served once the earlier ones close."""
        own_end, fork_end = socket.socketpair()
        with fork_end:
            self.link.send_message("add_connection", files=[fork_end])
        return own_end


def _run_fork(caller: TransformCaller, options: TransformOptions, link: Link) -> None:
    _prepare_libraries(options)
    pillow_setup_hooks.clear()
    service, context = TransformService(caller, FORK_REMEDY), contextvars.copy_context()
    serve = partial(_serve_pipelines, service, link, context)
    if (options.process_count or 0) > 1:
        context.run(_call_without_outer_frames, serve)
    else:
        # A new thread has none of the trainer's thread-local state, such as its OpenMP threads,
        # which no longer exist, or PyTorch's default device.
        (thread := threading.Thread(target=serve, name="exactstream-transform")).start()
        thread.join()


def _serve_pipelines(
    service: TransformService, trainer_link: Link, context: contextvars.Context
) -> None:
    set_context_variables(context)
    descriptors: list[int] = []
    with suppress(LinkClosedError):
        while True:
            trainer_link.handle_message(SimpleNamespace(add_connection=descriptors.append))
            link = Link(socket.socket(fileno=descriptors.pop()))
            with closing(link), suppress(LinkClosedError):
                link.handle_messages(service)


def _prepare_libraries(options: TransformOptions) -> None:
    """Avoid the trainer's thread pools and random streams, as a `DataLoader` worker does."""
    if options.pool_size > 1 or "TOKENIZERS_PARALLELISM" in os.environ:
        # Without the variable, `tokenizers` stays parallel unless the trainer has used its pool.
        os.environ["TOKENIZERS_PARALLELISM"] = "false"
    if numpy_random := sys.modules.get("numpy.random"):
        numpy_random.seed()
    torch: Any = sys.modules.get("torch")
    if hasattr(torch, "default_generator"):
        torch.set_num_threads(1)
        torch.default_generator.seed()


def _call_without_outer_frames(function: Callable[[], None]) -> None:
    """Keep the trainer's frames from deciding which rows reach the recursion limit."""
    used_depth = sys.getrecursionlimit() - _measure_free_depth()
    sys.setrecursionlimit(sys.getrecursionlimit() + used_depth - _OUTER_FRAME_COUNT)
    function()


def _measure_free_depth() -> int:
    """Return how many more calls can be nested. On Python 3.11, C functions count too."""
    try:
        return _measure_free_depth() + 1
    except RecursionError:
        return 0
