"""Runs the transform in the pipeline process, or has the trainer run it if a copy does not work."""

import logging
import threading
from collections.abc import Callable
from concurrent.futures import Future, InvalidStateError
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

from exactstream.errors import TransformError, describe_error
from exactstream.ipc.rpc import Link
from exactstream.options import TransformOptions
from exactstream.transform.call_monitor import CallTable
from exactstream.transform.caller import TransformCaller, TransformResult, TransformTask
from exactstream.transform.consistency_check import (
    COMPARISON_COUNT,
    Outcome,
    find_difference,
    list_outcomes,
)
from exactstream.transform.executor import TransformPool
from exactstream.transform.failures import FILTERED, Failure, FailureKind
from exactstream.transform.library_settings import LibrarySettings, apply_settings
from exactstream.transform.results import load_transform

_REPLICA_DIFFERENCE_MESSAGE = (
    "the transform gives different results on the replicas of this rank. Run the same transform on "
    "each, and derive random values from RowContext.seed"
)
_REMEDY = (
    "Pass a TransformFactory that creates it in the child process, or select the training process "
    "with TransformOptions(process_count=0)"
)

logger = logging.getLogger(__name__)


def log_fallback(problem: str) -> None:
    logger.warning(
        "The transform runs in the training process, where it competes for the GIL, because %s. %s",
        problem,
        _REMEDY,
    )


@dataclass(eq=False)
class _TrainerCall:
    """A task that every trainer runs.

    Attributes:
        compared_indices: The rows of a sample whose outcomes must be equal in all replies.
        comparison_number: 1 plus the number of earlier calls in which those rows differed.
    """

    task: TransformTask
    compared_indices: set[int]
    comparison_number: int = 1
    first_reply: Future[TransformResult | BaseException] = field(default_factory=Future)
    outcomes: list[list[Outcome]] = field(default_factory=list)  # Of each reply to a sample.


class ChildPool(TransformPool):
    """The pool of the pipeline process. It loads the transform in the background at once.

    If the transform cannot be unpickled, or `check_sample` finds a difference, all tasks go to the
    trainers. A difference in a row that joins the sample after the first task raises instead.

    Args:
        list_trainers: Returns the link to each connected trainer.
    """

    def __init__(
        self,
        pickled_caller: bytes,
        has_plain_callable: bool,
        options: TransformOptions,
        calls: CallTable,
        library_settings: LibrarySettings,
        list_trainers: Callable[[], list[Link]],
    ) -> None:
        has_processes = (options.process_count or 0) > 1
        super().__init__(pickled_caller if has_processes else b"", options, calls, library_settings)
        self.needs_samples = has_plain_callable
        self._list_trainers = list_trainers
        self._trainer_calls: set[_TrainerCall] = set()  # Those without a reply.
        self._uses_trainers = self._has_used_copy = False
        self._lock = threading.Lock()
        self._copy_only_causes: set[str] = set()
        load = partial(self._load_caller, pickled_caller)
        self._loaded_caller = self._threads.submit_task(load)

    def wait_until_loaded(self) -> None:
        self._wait_for_caller()

    def load_pillow_settings(self) -> None:
        """Give this process, which opens the rows' images, the settings of the factories."""
        if self._wait_for_caller() and isinstance(self.caller, bytes):
            apply_settings(self._threads.submit_task(self._read_pillow_settings).result())

    def check_sample(self, source_name: str, create_task: Callable[[], TransformTask]) -> None:
        if (caller := self._wait_for_caller()) is None:
            return
        has_plain_filter, has_plain_transform = caller.find_plain_callables(source_name)
        if has_plain_filter or has_plain_transform:
            difference = find_difference(
                lambda: create_task()._replace(is_filter_only=not has_plain_transform),
                self.run_task,
                partial(self._run_in_trainers, is_sample=True),
            )
            if difference:
                self._select_trainers(difference)

    def check_failure(
        self, source_name: str, create_task: Callable[[], TransformTask], failure: Failure
    ) -> TransformResult | None:
        """Have the trainer confirm each failure of a plain callable.

        A process-wide setting that the sample does not exercise, such as Pillow's limit of image
        sizes, can make a row fail only here. If only some failures were confirmed, the bad rows
        would depend on the worker count.
        """
        if (caller := self._wait_for_caller()) is None:
            return None
        has_plain_filter, has_plain_transform = caller.find_plain_callables(source_name)
        if not (has_plain_filter if failure.is_in_filter else has_plain_transform):
            return None
        result = self._run_in_trainers(create_task())
        if (trainer_failure := result[1].get(0, FILTERED)) != FILTERED:
            return None if trainer_failure.kind is FailureKind.BAD_ROW else result
        if failure.cause not in self._copy_only_causes:
            self._copy_only_causes.add(failure.cause)
            logger.warning(
                "Rows that fail only in a child process (%s: %r) are transformed again in the "
                "training process. %s",
                failure.error_type,
                failure.message,
                _REMEDY,
            )
        return result

    def resend_tasks(self, link: Link) -> None:
        """Send the unanswered tasks to a replica that has just connected."""
        for call in list(self._trainer_calls):
            self._send_call(call, link)

    def _load_caller(self, pickled_caller: bytes) -> TransformCaller:
        with self._record_task():
            caller = load_transform(pickled_caller)
        if not self.caller:  # With a process pool, this process needs only the results' classes.
            self.caller = caller
            self._load_in_this_thread()
        return caller

    def _read_pillow_settings(self) -> tuple[bytes, ...]:
        with self._record_task() as record:
            return self._get_process(record).read_pillow_settings()

    def _wait_for_caller(self) -> TransformCaller | None:
        """Return None if the trainers run the transform."""
        if self._uses_trainers:
            return None
        if isinstance(error := self._loaded_caller.exception(), TransformError | None):
            return self._loaded_caller.result()
        self._select_trainers(f"a child process cannot unpickle it ({describe_error(error)})")
        return None

    def _select_trainers(self, problem: str) -> None:
        if process_count := self.options.process_count:
            raise TransformError(
                f"the transform cannot run with {process_count=}, because {problem}. {_REMEDY}"
            )
        with self._lock:
            if self._has_used_copy:
                raise TransformError(
                    f"the transform's results may be wrong, because {problem}. {_REMEDY}"
                )
            was_selected, self._uses_trainers = self._uses_trainers, True
        if not was_selected:
            log_fallback(problem)

    def _run_in_this_thread(self, task: TransformTask) -> TransformResult:
        self._wait_for_caller()
        with self._lock:
            uses_copy = not self._uses_trainers
            self._has_used_copy |= uses_copy and not task.is_unbatched  # Samples are unbatched.
        return super()._run_in_this_thread(task) if uses_copy else self._run_in_trainers(task)

    def _run_in_trainers(self, task: TransformTask, *, is_sample: bool = False) -> TransformResult:
        indices = set(range(len(task.rows)) if is_sample else ())
        self._trainer_calls.add(call := _TrainerCall(task._replace(describe_row=str), indices))
        try:
            for link in self._list_trainers():
                self._send_call(call, link)
            reply = call.first_reply.result()
        finally:
            self._trainer_calls.remove(call)
        if isinstance(reply, BaseException):
            raise (
                reply
                if isinstance(reply, TransformError)
                else TransformError(describe_error(reply))
            )
        return reply

    def _send_call(self, call: _TrainerCall, link: Link) -> None:
        link.start_call("run_task", call.task).add_done_callback(partial(self._handle_reply, call))

    def _handle_reply(self, call: _TrainerCall, reply: Future[TransformResult]) -> None:
        if not (error := reply.exception()) and call.compared_indices:
            self._compare_replicas(call, list_outcomes(reply.result()))
        with suppress(InvalidStateError):  # Another trainer has replied first.
            call.first_reply.set_result(error or reply.result())

    def _compare_replicas(self, call: _TrainerCall, outcomes: list[Outcome]) -> None:
        """Repeat a sample whose replies differ. Fail the run if the same row keeps differing."""
        with self._lock:
            call.outcomes.append(outcomes)
            differing_indices = {
                index
                for index in call.compared_indices
                if len({call.outcomes[0][index], outcomes[index]} - {FailureKind.ENVIRONMENT}) > 1
            }
            call.compared_indices -= differing_indices
        if not differing_indices:
            return
        next_call = _TrainerCall(call.task, differing_indices, call.comparison_number + 1)
        for link in self._list_trainers():
            if call.comparison_number < COMPARISON_COUNT:
                self._send_call(next_call, link)
            else:
                link.send_message("fail_run", TransformError(_REPLICA_DIFFERENCE_MESSAGE))
