"""Maps a function over tasks in child processes."""

import selectors
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from contextlib import ExitStack, closing
from functools import partial
from types import SimpleNamespace
from typing import Any, TypeVar

from exactstream.errors import ExactStreamError
from exactstream.ipc.child_process import ChildProcess
from exactstream.ipc.descriptors import reserve_descriptors
from exactstream.ipc.rpc import Link, LinkClosedError

Task = TypeVar("Task")
Result = TypeVar("Result")
ReportProgress = Callable[[int], object]

# glibc keeps one heap for all threads, and reuses it for the next task without page faults.
_ENVIRONMENT = {
    "MALLOC_ARENA_MAX": "1",
    "MALLOC_MMAP_THRESHOLD_": str(16 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(128 << 20),
}


def map_in_processes(
    run_task: Callable[[Task, ReportProgress], Result],
    tasks: Sequence[Task],
    process_count: int,
    describe_crash: Callable[[Task], str],
    report_progress: ReportProgress = lambda _: None,
) -> list[Result]:
    """Start `tasks` in order, and return their results. The first error ends all processes.

    Args:
        run_task: Each process unpickles it once, and calls it with a task and a proxy of
            `report_progress`.
        tasks: They and their results must be picklable.
        process_count: The number of child processes.
        describe_crash: Returns the error message for a process that exits during that task.
        report_progress: Runs in the calling thread.
    """
    with ProcessPool() as pool:
        return pool.map_tasks(run_task, tasks, process_count, describe_crash, report_progress)


class ProcessPool(ExitStack):
    """Keeps its processes for later calls, until it is closed or a call fails."""

    def __init__(self) -> None:
        super().__init__()
        self._links: list[Link] = []

    def map_tasks(
        self,
        run_task: Callable[[Task, ReportProgress], Result],
        tasks: Sequence[Task],
        process_count: int,
        describe_crash: Callable[[Task], str],
        report_progress: ReportProgress,
    ) -> list[Result]:
        """See `map_in_processes`."""
        unstarted_tasks = deque(enumerate(tasks))
        running_calls: dict[Link, tuple[int, Future[Result]]] = {}
        results: dict[int, Result] = {}

        def start_next_task(link: Link) -> None:
            if unstarted_tasks:
                index, task = unstarted_tasks.popleft()
                running_calls[link] = (index, link.start_call("run_task", task))
            else:
                selector.unregister(link.socket)

        reserve_descriptors(2 * process_count)  # A link and an exit pipe for each.
        with selectors.DefaultSelector() as selector, ExitStack() as failure:
            failure.callback(self.close)
            for number in range(process_count):
                if number == len(self._links):
                    process = ChildProcess(f"{__name__}:serve_tasks", _ENVIRONMENT)
                    self._links.append(self.enter_context(closing(process)).link)
                    self.callback(self._links.pop)
                (link := self._links[number]).send_message("set_function", run_task)
                selector.register(link.socket, selectors.EVENT_READ, link)
                start_next_task(link)
            while len(results) < len(tasks):
                for key, _ in selector.select():
                    index, call = running_calls[link := key.data]
                    try:
                        link.handle_message(SimpleNamespace(report_progress=report_progress))
                    except LinkClosedError:
                        raise ExactStreamError(describe_crash(tasks[index])) from None
                    if call.done():
                        results[index] = call.result()
                        start_next_task(link)
            failure.pop_all()
        return [results[index] for index in range(len(tasks))]


def serve_tasks(link: Link) -> None:
    """The main function of a pool process."""
    link.handle_messages(_TaskRunner(partial(link.send_message, "report_progress")))


class _TaskRunner:
    def __init__(self, report_progress: ReportProgress) -> None:
        self._report_progress = report_progress

    def set_function(self, function: Callable[[Any, ReportProgress], object]) -> None:
        self._function = function

    def run_task(self, task: object) -> object:
        return self._function(task, self._report_progress)
