"""Starts a coordinator process ahead of its run, so that it boots while rank 0 opens the index."""

import os
import subprocess
import threading
from concurrent.futures import Future
from contextlib import suppress
from multiprocessing.connection import Connection

from exactstream.ipc.child_process import start_process

# Larger jobs get a coordinator process. journal/coordinator-process.md has the measurements.
MAX_IN_PROCESS_WORKER_COUNT = 8
# A process that no run has taken by then, because `Loader` raised, is killed.
_UNUSED_SECONDS = 60.0

_Child = tuple[subprocess.Popen[bytes], Connection]

# Each with the ID and the environment that this process had when it started that child.
_unused_children: dict[Future[_Child], tuple[int, dict[str, str]]] = {}


def needs_coordinator_process(worker_count: int) -> bool:
    return worker_count > MAX_IN_PROCESS_WORKER_COUNT


def prepare_coordinator_process() -> None:
    """Start a process for a later `take_coordinator_process`, without waiting for it."""
    _unused_children[_start_child()] = (os.getpid(), dict(os.environ))


def take_coordinator_process() -> _Child:
    """Return a process that waits for its settings, and the link to it, or raise `OSError`."""
    for child, origin in _unused_children.copy().items():
        is_current = origin == (os.getpid(), dict(os.environ))
        if is_current and _unused_children.pop(child, None) is not None:
            return child.result()
    return _start_child().result()


def _start_child() -> Future[_Child]:
    child: Future[_Child] = Future()
    threading.Thread(target=_run_child, args=[child], name="exactstream-child", daemon=True).start()
    return child


def _run_child(child: Future[_Child]) -> None:
    """Stay until the process exits, since Linux kills it when the starting thread ends."""
    try:
        from exactstream.coordination.transport.coordinator_child import run_coordinator

        environment = {"OPENBLAS_NUM_THREADS": "1"}
        process, link = start_process(run_coordinator, environment, blocks_signals=True)
    except BaseException as error:
        child.set_exception(error)
        return
    child.set_result((process, link))
    timer = threading.Timer(_UNUSED_SECONDS, _kill_if_unused, [child])
    timer.daemon = True
    with suppress(RuntimeError):  # The interpreter is exiting.
        timer.start()
    process.wait()
    timer.cancel()
    _unused_children.pop(child, None)


def _kill_if_unused(child: Future[_Child]) -> None:
    if _unused_children.pop(child, None):
        child.result()[0].kill()
