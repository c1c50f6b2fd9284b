"""Starts a function of this package in a new interpreter.

`multiprocessing` does not fit: `fork` hangs obstore, `spawn` runs the caller's script again, and
its pools leave named semaphores behind after SIGKILL.
"""

import ctypes
import os
import resource
import signal
import subprocess
import sys
from collections.abc import Callable, Mapping
from multiprocessing.connection import Connection, Pipe

_PR_SET_PDEATHSIG = 1
# With -P, no file in the working directory can replace a module before the path is set.
_PROGRAM = (
    "import signal, sys; signal.signal(signal.SIGINT, signal.SIG_IGN); "
    "from multiprocessing.connection import Connection; sys.path[:] = sys.argv[1:]; "
    "from {module} import {name}; {name}(Connection({descriptor}), *{descriptors})"
)


def start_process(
    function: Callable[..., None], default_environment: Mapping[str, str], *descriptors: int
) -> tuple[subprocess.Popen[bytes], Connection]:
    """Run `function(connection, *descriptors)`. Return the process and the connection's peer."""
    connection, child_connection = Pipe()
    with child_connection:
        program = _PROGRAM.format(
            module=function.__module__,
            name=function.__name__,
            descriptor=child_connection.fileno(),
            descriptors=descriptors,
        )
        process = subprocess.Popen(
            [sys.executable, "-P", "-c", program, *sys.path],
            stdin=subprocess.DEVNULL,
            pass_fds=[child_connection.fileno(), *descriptors],
            env={**default_environment, **os.environ},
        )
    return process, connection


def raise_descriptor_limit(descriptor_count: int) -> None:
    """Raise the soft limit of open files to `descriptor_count`, or to the hard limit if lower."""
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if hard_limit != resource.RLIM_INFINITY:
        descriptor_count = min(descriptor_count, hard_limit)
    if soft_limit != resource.RLIM_INFINITY and soft_limit < descriptor_count:
        resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_count, hard_limit))


def exit_with_parent() -> None:
    """Have Linux kill this process, even if it hangs, when the thread that started it ends."""
    if sys.platform == "linux":
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
