"""Runs a function of this package in a new interpreter, and has the parts that a fork shares.

`multiprocessing` does not fit: `fork` hangs obstore, `spawn` runs the caller's script again, and
its pools leave named semaphores behind after SIGKILL.
"""

import fcntl
import gc
import os
import signal
import socket
import subprocess
import sys
import threading
import traceback
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from importlib import import_module
from io import FileIO
from typing import NamedTuple, NoReturn, Protocol

from exactstream.ipc.descriptors import close_in_forks
from exactstream.ipc.resource_tracker import detach_resource_tracker
from exactstream.ipc.rpc import Link, LinkClosedError

# These cannot be caught, report a crash, or do not end a Python process.
_UNHANDLED_SIGNAL_NAMES = {
    *("KILL", "STOP", "ABRT", "BUS", "FPE", "ILL", "SEGV", "SYS", "TRAP"),
    *("CHLD", "CONT", "PIPE", "TTIN", "TTOU", "URG", "WINCH", "XFSZ"),
}
# With -P, no file in the working directory can replace a module before the path is set.
_PROGRAM = (
    "import sys; sys.path[:] = sys.argv[4:]; "
    f"from {__name__} import run_child; run_child(*sys.argv[1:4])"
)
# A child ends by SIGKILL, which would discard what a transform has printed to a buffer.
DEFAULT_ENVIRONMENT = {"OMP_NUM_THREADS": "1", "PYTHONUNBUFFERED": "1"}

# Another thread's fork would inherit the child's descriptors. `Popen` waits until one is closed.
_fork_lock = threading.RLock()
os.register_at_fork(
    before=_fork_lock.acquire, after_in_parent=_fork_lock.release, after_in_child=_fork_lock.release
)


class ProcessContext(NamedTuple):
    """What a child inherits. `directory` is empty if the working directory has been deleted."""

    environment: dict[str, str]
    directory: str
    import_paths: list[str]


def read_process_context() -> ProcessContext:
    directory = ""
    with suppress(OSError):
        directory = os.getcwd()  # noqa: PTH109
    paths = [path for path in sys.path if isinstance(path, str)]  # Imports ignore the others.
    return ProcessContext(dict(os.environ), directory, paths)


class ChildEnds(NamedTuple):
    """The parent's ends of a new child's link and exit pipe, and the descriptors of the child's.

    Attributes:
        keep_child_ends: Keeps `open_child_ends` from closing `descriptors`, in a fork.
    """

    link: Link
    exit_pipe: FileIO
    descriptors: tuple[int, int]
    keep_child_ends: Callable[[], object]


@contextmanager
def open_child_ends() -> Iterator[ChildEnds]:
    """Start the child in this block. It inherits a mask that blocks all signals."""
    with _fork_lock, ExitStack() as parent_ends, ExitStack() as child_ends:
        parent_socket, child_socket = socket.socketpair()
        link = Link(parent_ends.enter_context(parent_socket))
        child_ends.callback(os.close, link_descriptor := child_socket.detach())
        read_descriptor, write_descriptor = os.pipe()
        child_ends.callback(os.close, read_descriptor)
        exit_pipe = parent_ends.enter_context(FileIO(write_descriptor, "w"))
        close_in_forks(exit_pipe)
        previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        child_ends.callback(signal.pthread_sigmask, signal.SIG_SETMASK, previous_mask)
        yield ChildEnds(link, exit_pipe, (link_descriptor, read_descriptor), child_ends.pop_all)
        parent_ends.pop_all()


class _Process(Protocol):
    pid: int

    def wait(self) -> int: ...

    def kill(self) -> None: ...


class ChildHandle:
    """A started child process.

    Only SIGKILL ends it: a preemption signal reaches every process of a job, and the last
    checkpoint follows that signal.

    Attributes:
        link: The other end of the child's link.
        exit_pipe: Linux kills the child, even if it hangs, once no process has this pipe open.
    """

    def __init__(self, ends: ChildEnds, process: _Process, *, leads_group: bool) -> None:
        self.link, self.exit_pipe = ends.link, ends.exit_pipe
        self._process = process
        self._leads_group, self._parent_id = leads_group, os.getpid()

    def describe_exit(self) -> str:
        """Wait for the process, whose link has closed, and return text such as "code 3"."""
        return_code = self._process.wait()
        self._kill_group()
        if return_code < 0:
            return f"signal {-return_code} ({signal.strsignal(-return_code)})"
        return f"code {return_code}"

    def detach(self) -> None:
        """Leave the child to the other processes that have its `exit_pipe`."""
        self.link.close()
        self.exit_pipe.close()
        with suppress(RuntimeError):  # The interpreter is exiting.
            threading.Thread(
                target=self._process.wait, name="exactstream-wait", daemon=True
            ).start()

    def close(self) -> None:
        """Kill the process and wait for it."""
        self._kill_group()
        self._process.kill()
        self._process.wait()
        self.link.close()
        self.exit_pipe.close()

    def _kill_group(self) -> None:
        """Signal the group only once, because its ID can be reused, and never from a fork."""
        if self._leads_group and os.getpid() == self._parent_id:
            self._leads_group = False
            with suppress(ProcessLookupError, PermissionError):
                os.killpg(self._process.pid, signal.SIGKILL)


class ChildProcess(ChildHandle):
    """Starts an interpreter that calls a function with a `Link`, and does not wait for it.

    Args:
        target: The function, as "module:function". This process does not import the module.
        default_environment: Variables that apply unless this process has them.
        leads_group: Whether the child starts a process group, all of which is killed with it.
        context: An earlier result of `read_process_context`. The default is the current one.

    Raises:
        OSError: The process could not be started.
    """

    def __init__(
        self,
        target: str,
        default_environment: Mapping[str, str] | None = None,
        *,
        leads_group: bool = False,
        context: ProcessContext | None = None,
    ) -> None:
        current_context = read_process_context()
        environment, directory, paths = context or current_context
        changes_directory = directory != current_context.directory and os.access(directory, os.X_OK)
        with open_child_ends() as ends:
            process = subprocess.Popen(
                [*_list_interpreter_arguments(), target, *map(str, ends.descriptors), *paths],
                stdin=subprocess.DEVNULL,
                pass_fds=ends.descriptors,
                process_group=0 if leads_group else None,
                env={**DEFAULT_ENVIRONMENT, **(default_environment or {}), **environment},
                cwd=directory if changes_directory else None,
            )
        super().__init__(ends, process, leads_group=leads_group)


def _list_interpreter_arguments() -> list[str]:
    """Repeat the flags of this interpreter that can change what a transform returns or raises.

    `-W error` is omitted, because the child lacks the filters with which a program overrides it.
    """
    flags = ["-O"] * sys.flags.optimize
    for name in sys._xoptions.keys() & {"utf8", "int_max_str_digits"}:
        flags.append(
            f"-X{name}" if sys._xoptions[name] is True else f"-X{name}={sys._xoptions[name]}"
        )
    return [sys.executable, *flags, "-P", "-c", _PROGRAM]


def run_child(target: str, link_descriptor: str, pipe_descriptor: str) -> NoReturn:
    """The main function of a `ChildProcess`."""

    def import_function() -> Callable[[Link], None]:
        module_name, function_name = target.split(":")
        gc.disable()
        function: Callable[[Link], None] = getattr(import_module(module_name), function_name)
        gc.freeze()
        return function

    run_child_function(import_function, int(link_descriptor), int(pipe_descriptor))


def run_child_function(
    get_function: Callable[[], Callable[[Link], None]], link_descriptor: int, pipe_descriptor: int
) -> NoReturn:
    """Prepare a new child, call its function, and exit without waiting for other threads."""
    try:
        for descriptor in (link_descriptor, pipe_descriptor):
            os.set_inheritable(descriptor, False)
        if sys.platform == "linux":
            _exit_with_pipe(pipe_descriptor)
        _discard_signals()
        detach_resource_tracker()
        function = get_function()
        gc.enable()
        with suppress(LinkClosedError):
            function(Link(socket.socket(fileno=link_descriptor)))
    except BaseException:
        traceback.print_exc()
        os._exit(1)
    os._exit(0)


def _exit_with_pipe(descriptor: int) -> None:
    """Unlike `PR_SET_PDEATHSIG`, this ties the child neither to a thread nor to one process."""
    process_id = os.getpid()
    fcntl.fcntl(
        descriptor, fcntl.F_SETOWN, -process_id if os.getpgrp() == process_id else process_id
    )
    fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal.SIGKILL)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_ASYNC | os.O_NONBLOCK)
    with suppress(BlockingIOError):
        os.read(descriptor, 1)
        os._exit(0)  # The pipe is closed already.


def _discard_signals() -> None:
    """Replace the inherited signal mask with empty handlers. Call it before starting a thread.

    A transform's subprocesses would inherit the mask, or `SIG_IGN`, whereas `exec` resets a
    handler. A fork gets the default handlers too.
    """
    numbers = {
        number
        for number in signal.valid_signals()
        if getattr(number, "name", "").removeprefix("SIG") not in _UNHANDLED_SIGNAL_NAMES
    }
    for number in numbers:
        signal.signal(number, lambda *_: None)
        signal.siginterrupt(number, False)
    signal.pthread_sigmask(signal.SIG_SETMASK, ())

    def unblock_signals() -> None:
        signal.pthread_sigmask(signal.SIG_UNBLOCK, numbers)

    def reset_handlers() -> None:
        for number in numbers:
            signal.signal(number, signal.SIG_DFL)
        unblock_signals()
        numbers.clear()  # The fork's own forks keep the handlers that it installs.

    os.register_at_fork(  # A signal that precedes `reset_handlers` must stay pending.
        before=lambda: signal.pthread_sigmask(signal.SIG_BLOCK, numbers),
        after_in_parent=unblock_signals,
        after_in_child=reset_handlers,
    )
