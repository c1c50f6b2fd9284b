"""Moves a transform back to the trainer's process, at any point of a run.

That is needed if the pipeline process cannot unpickle the transform, if the transform works only in
the trainer, or if a result cannot be pickled. The pipeline process goes on reading and ordering
rows. It sends each task to the trainers, which keep the results, and its steps then hold a
`ResultReference` for each row.
"""

import itertools
import logging
import pickle
import threading
from collections import deque
from collections.abc import Callable, Mapping
from concurrent.futures import Future
from dataclasses import replace
from functools import partial
from typing import Any, NamedTuple

import numpy as np

from exactstream.errors import TransformError
from exactstream.index import Index
from exactstream.options import TransformOptions
from exactstream.order.state import JobSettings
from exactstream.order.steps import Step
from exactstream.pipeline.records import describe_error
from exactstream.reading.memory import estimate_object_bytes
from exactstream.reading.source_rows import SourceRow
from exactstream.threads import DaemonThreadPool
from exactstream.transform.call_monitor import CallTable, describe_task_row
from exactstream.transform.caller import TransformCaller, TransformResult
from exactstream.transform.digests import compute_value_digest
from exactstream.transform.executor import TransformPool, TransformTask
from exactstream.transform.failure_classifier import VerdictResolver
from exactstream.transform.failures import Failure, FailureKind
from exactstream.transform.results import load_transform

_LOAD_TIMEOUT_SECONDS = 300.0

logger = logging.getLogger(__name__)


def log_fallback(problem: str) -> None:
    logger.warning(
        "The transform runs in the training process, where it competes for the GIL, because %s. "
        "TransformOptions(process_count=0) selects this without a warning",
        problem,
    )


class TaskReply(NamedTuple):
    """A trainer's result. Unless packing, each value is replaced with its estimated size."""

    result: TransformResult
    has_values: bool
    digest: int | None


class ResultKey(NamedTuple):
    task_id: int
    row_index: int


class _TaskLease:
    """Appends the task's ID to `released_ids` once nothing refers to its results."""

    def __init__(self, task_id: int, released_ids: deque[int]) -> None:
        self.task_id = task_id
        self._released_ids = released_ids

    def __del__(self) -> None:
        self._released_ids.append(self.task_id)


class ResultReference:
    """Represents a result in the pipeline process and its memory budget. Unpickles as its key."""

    def __init__(self, lease: _TaskLease, row_index: int, byte_count: int) -> None:
        self._lease = lease
        self._row_index = row_index
        self._byte_count = byte_count

    def __sizeof__(self) -> int:
        return self._byte_count

    def __reduce__(self) -> tuple[Any, ...]:
        return ResultKey, (self._lease.task_id, self._row_index)


def _select_sources(task: TransformTask, failures: Mapping[int, Failure]) -> set[str]:
    """Return the sources that have a row in `task` on which no exception was raised."""
    if (keys := task.row_keys) is None:
        return set()
    failed = [i for i, f in failures.items() if f.error_type or f.kind is FailureKind.BATCH]
    source_indices = np.delete(keys.source_indices, failed) if failed else keys.source_indices
    return {keys.source_names[int(i)] for i in np.bincount(source_indices).nonzero()[0]}


class MovablePool(TransformPool):
    """The pool of the pipeline process. It unpickles the transform in the background.

    `send_to_trainers` sends a message to every connected trainer.
    """

    def __init__(
        self,
        pickled_caller: bytes,
        options: TransformOptions,
        calls: CallTable,
        send_to_trainers: Callable[..., None],
    ) -> None:
        super().__init__(pickled_caller, options, calls)
        self.is_moved = False
        self._send_to_trainers = send_to_trainers
        self._task_ids = itertools.count()
        self._failed_task_numbers = itertools.count(1)
        self._working_sources: set[str] = set()
        self._replies: dict[int, Future[TaskReply | Exception]] = {}
        self._reply_lock = threading.Lock()
        self._released_ids: deque[int] = deque()
        load = partial(load_transform, pickled_caller)
        self._loaded_caller = DaemonThreadPool(None, "load").submit_task(load)

    def move_to_trainers(self, problem: str) -> None:
        if not self.is_moved:
            self.is_moved = True
            log_fallback(problem)

    def handle_reply(self, task_id: int, reply: TaskReply | Exception) -> None:
        """Finish a task with the first trainer's reply, and compare those of its replicas."""
        with self._reply_lock:
            if (future := self._replies.get(task_id)) is None:
                return
            if not future.done():
                future.set_result(reply)
        if len({getattr(r, "digest", None) for r in (future.result(), reply)} - {None}) > 1:
            message = (
                "the transform gives different results on the replicas of this rank. Run the same "
                "transform on each, and derive random values from RowContext.seed"
            )
            self._send_to_trainers("fail_run", TransformError(message))

    def _run_in_this_thread(self, task: TransformTask) -> TransformResult:
        if not self.is_moved:
            self._wait_for_transform()
        if self.is_moved:
            return self._run_in_trainers(task)
        if self.options.process_count or _select_sources(task, {}) <= self._working_sources:
            return super()._run_in_this_thread(task)
        return self._run_first_rows(task)

    def _run_first_rows(self, task: TransformTask) -> TransformResult:
        """Move the transform if it fails here on all rows of a source, but not in the trainers.

        It can need a global of an installed package that only the trainer has initialized.
        """
        try:
            pickled_rows = pickle.dumps(task.rows, protocol=5)  # A call may modify its row.
        except RecursionError:
            return super()._run_in_this_thread(task)
        result = super()._run_in_this_thread(task)
        self._working_sources |= _select_sources(task, result[1])
        if not (failing_sources := _select_sources(task, {}) - self._working_sources):
            return result
        if next(self._failed_task_numbers).bit_count() > 1:
            return result
        trainer_result = self._run_in_trainers(task._replace(rows=pickle.loads(pickled_rows)))
        if sources := failing_sources & _select_sources(task, trainer_result[1]):
            # A fault of the host may have ended meanwhile.
            result = super()._run_in_this_thread(task._replace(rows=pickle.loads(pickled_rows)))
            if sources - _select_sources(task, result[1]):
                example = next(iter(result[1].values()))
                cause = f"{example.error_type}: {example.message}"
                self.move_to_trainers(f"it fails in a child process ({cause})")
                return trainer_result
        return result

    def _wait_for_transform(self) -> None:
        try:
            caller = self._loaded_caller.result(_LOAD_TIMEOUT_SECONDS)
        except BaseException as error:
            problem = f"a child process cannot unpickle it ({describe_error(error)})"
            if self.options.process_count:
                raise TransformError(f"process_count cannot run the transform: {problem}") from None
            self.move_to_trainers(problem)
        else:
            if self.options.process_count in (None, 1):  # A process pool needs only its classes.
                self.caller = caller

    def _run_in_trainers(self, task: TransformTask) -> TransformResult:
        lease = _TaskLease(next(self._task_ids), self._released_ids)
        with self._reply_lock:
            released_ids = [self._released_ids.popleft() for _ in range(len(self._released_ids))]
            for task_id in released_ids:
                del self._replies[task_id]
            future = self._replies[lease.task_id] = Future()
        sent_task = task._replace(describe_row=str)
        self._send_to_trainers("run_task", lease.task_id, sent_task, released_ids)
        if isinstance(reply := future.result(), Exception):
            raise reply
        values, failures = reply.result
        if not reply.has_values:
            values = [ResultReference(lease, index, size) for index, size in enumerate(values)]
        return values, failures


class TrainerTasks:
    """Runs the tasks of a `MovablePool` in the trainer's process, and keeps their results."""

    def __init__(
        self,
        caller: TransformCaller,
        local_pool: TransformPool,
        job: JobSettings,
        indexes: Mapping[str, Index],
        send_message: Callable[..., None],
    ) -> None:
        options = local_pool.options
        options = replace(options, thread_count=options.thread_count or 1, process_count=0)
        self.pool = TransformPool(caller, options, local_pool.calls)
        self._job = job
        self._indexes = indexes
        self._send_message = send_message
        self._results: dict[int, Future[TransformResult]] = {}

    def run_task(self, task_id: int, task: TransformTask, released_ids: list[int]) -> None:
        for released_id in released_ids:
            self._results.pop(released_id, None)
        task = task._replace(describe_row=partial(describe_task_row, self._indexes, task.row_keys))
        future = self._results[task_id] = self.pool.submit_task(task)
        future.add_done_callback(partial(self._send_reply, task_id, task.is_unbatched))

    def resolve_rows(self, step: Step, rows: list[Any]) -> list[Any]:
        """Replace each `ResultKey`. A result that this trainer lacks is computed again."""
        resolved = []
        keys = zip(rows, step.source_names, step.source_epochs, step.row_ids, strict=True)
        for row, source_name, epoch, row_id in keys:
            if type(row) is ResultKey:
                future = self._results.get(row.task_id)
                if future and row.row_index not in future.result()[1]:
                    values = future.result()[0]
                    resolved.append(values[row.row_index])
                    values[row.row_index] = None
                else:
                    resolved.append(self._recompute_row(source_name, epoch, row_id))
            else:
                resolved.append(row)
        return resolved

    def _recompute_row(self, source_name: str, epoch: int, row_id: int) -> Any:
        index = self._indexes[source_name]
        row = SourceRow(index, row_id, epoch, index.read_row(row_id))
        resolver = VerdictResolver(self.pool, self._job, source_name, index, ())
        values, failures = resolver.transform_rows([row])
        if failures:
            raise TransformError(
                f"the transform accepted {row.describe_location()} in another process, but fails "
                f"in this one; set TransformOptions(process_count=0)\n{failures[0].traceback}"
            )
        return values[0]

    def _send_reply(
        self, task_id: int, needs_digest: bool, future: Future[TransformResult]
    ) -> None:
        reply: TaskReply | Exception
        try:
            values, failures = future.result()
            digest = compute_value_digest(values) if needs_digest and not failures else None
            if not self._job.packing:
                values = [int(estimate_object_bytes(value)) for value in values]
            reply = TaskReply((values, failures), bool(self._job.packing), digest)
        except Exception as error:
            is_described = isinstance(error, TransformError)
            reply = error if is_described else TransformError(describe_error(error))
        self._send_message("handle_reply", task_id, reply)
