"""The trainer's side of a `Prefetcher` that runs in a pipeline process."""

import threading
from collections.abc import Callable
from dataclasses import replace

from exactstream.errors import TransformError
from exactstream.ipc.child_process import handle_log_record
from exactstream.ipc.shared_queue import PipelineStatus
from exactstream.order.events import PlannerEvent, ProbeFailure, ProbeRequest, SequencerEvent
from exactstream.order.sequencer import Sequencer
from exactstream.order.state import JobState
from exactstream.order.steps import Step
from exactstream.pipeline.fallback import ResultKey, TrainerTasks
from exactstream.pipeline.handle import PipelineHandle
from exactstream.pipeline.prefetcher import PipelineSettings, PrefetchedStep
from exactstream.pipeline.records import decode_record, describe_error
from exactstream.pipeline.step_queue import ReceivedStep, StepQueue
from exactstream.storage import StorageOptions
from exactstream.transform.call_monitor import CallMonitor
from exactstream.transform.caller import TransformCaller
from exactstream.transform.executor import TransformTask
from exactstream.transform.isolation import isolate_tokenizers
from exactstream.transform.results import Definitions, thread_definitions

_MISSING_RESULT = ResultKey(-1, 0)


def send_start_message(
    handle: PipelineHandle,
    settings: PipelineSettings,
    storage_options: StorageOptions | None,
    state: JobState,
) -> None:
    snapshots = {name: index.create_snapshot() for name, index in settings.indexes.items()}
    sent_settings = replace(settings, indexes={}, transform_pool=None, collate_step=None)
    handle.link.send_message("start_prefetch", sent_settings, snapshots, storage_options, state)


class PipelineClient:
    """The trainer's proxy for a `Prefetcher` that runs in the pipeline process.

    Has the public methods of `Prefetcher`. The link's thread calls the second group.

    Args:
        definitions: Those of the pickled transform.
        monitor: That of `handle.calls`.
        fail_run: Receives the error if the process ends unexpectedly.
    """

    def __init__(
        self,
        handle: PipelineHandle,
        settings: PipelineSettings,
        state: JobState,
        definitions: Definitions,
        monitor: CallMonitor,
        send_event: Callable[[SequencerEvent], None],
        fail_run: Callable[[Exception], None],
    ) -> None:
        job, rank, world_size = settings.job, settings.rank, settings.world_size
        self.boundary = Sequencer(job, state, rank, world_size, lambda _: None).start
        self.send_event = send_event
        self.fail_run = fail_run
        self.handle_log_record = handle_log_record
        self._handle = handle
        self._settings = settings
        self._definitions = definitions
        self._monitor = monitor
        self._tasks: TrainerTasks | None = None
        self._tasks_lock = threading.Lock()
        self._main_cause: str | None = None
        self._required_round = self._event_count = 0
        self._is_closed = False
        self._queue = StepQueue(handle, self._decode_record)
        self._queue.start_thread()
        handle.link.start_receiving(self, self._handle_link_error)

    @property
    def is_waiting_for_peers(self) -> bool:
        status = self.read_status()
        return status.waiting_event_count > self._event_count or bool(status.is_waiting_for_replica)

    @property
    def step_count(self) -> int:
        queue = self._queue
        return max(self.read_status().step_count, queue.queued_step_count) - queue.taken_step_count

    @property
    def item_count(self) -> int:
        return max(0, self.read_status().item_count - self._queue.taken_item_count)

    @property
    def byte_count(self) -> int:
        return self.read_status().byte_count

    @property
    def reread_byte_count(self) -> int:
        return self.read_status().reread_byte_count

    def read_status(self) -> PipelineStatus:
        return self._handle.buffer.read_status()

    def take_step(self, timeout_seconds: float) -> PrefetchedStep | None:
        if (received := self._queue.take_step(timeout_seconds)) is None:
            return None
        entry, self._required_round = received
        self.boundary = entry.step.boundary
        return entry

    def get_required_round(self) -> int:
        return self._required_round

    def describe_main_cause(self) -> str | None:
        return self._main_cause

    def handle_event(self, event: PlannerEvent) -> None:
        self._event_count += not isinstance(event, ProbeRequest)
        self._handle.link.send_message("handle_event", event)

    def close(self) -> None:
        self._is_closed = True
        self._queue.close()
        self._handle.close()
        if self._tasks:
            self._tasks.pool.close()
            self._tasks = None

    # The messages of the process, besides the callables that the constructor assigns.

    def wake_reader(self) -> None:
        self._queue.wake_reader()

    def set_main_cause(self, cause: str | None) -> None:
        self._main_cause = cause

    def run_task(self, task_id: int, task: TransformTask, released_ids: list[int]) -> None:
        self._get_tasks().run_task(task_id, task, released_ids)

    def _handle_link_error(self, error: Exception) -> None:
        if self._is_closed:
            return
        if isinstance(error, EOFError | OSError):
            message = self._handle.describe_exit()
            if rows := self._monitor.describe_calls():
                message += f" in the transform, at {rows}"
        else:
            message = f"a message of the pipeline process caused {describe_error(error)}"
        self.fail_run(TransformError(message))
        # Otherwise, checkpoints would wait for this rank's probes and progress until their timeout.
        self.send_event(ProbeFailure(TransformError.__name__, message))

    def _get_tasks(self) -> TrainerTasks:
        with self._tasks_lock:
            if self._tasks is None:
                settings, pool = self._settings, self._settings.transform_pool
                assert pool
                assert isinstance(pool.caller, TransformCaller)
                caller, send = isolate_tokenizers(pool.caller), self._handle.link.send_message
                self._tasks = TrainerTasks(caller, pool, settings.job, settings.indexes, send)
            return self._tasks

    def _decode_record(self, record: memoryview) -> ReceivedStep | None:
        thread_definitions.set(self._definitions)
        if (decoded := decode_record(record)) is None:
            return None
        step, required_round, problem = decoded
        if problem:
            self._recompute_rows(step, problem)
        elif isinstance(step.rows, list) and ResultKey in map(type, step.rows):
            step.rows = self._get_tasks().resolve_rows(step, step.rows)
        item_count, collate_step = len(step.items), self._settings.collate_step
        collated = collate_step(step) if collate_step else None
        return ReceivedStep(PrefetchedStep(step, collated, len(record), item_count), required_round)

    def _recompute_rows(self, step: Step, problem: str) -> None:
        """Read and transform the rows of a step whose results did not arrive."""
        if self._settings.transform_pool:
            self._handle.link.send_message("move_transform", problem)
            step.rows = self._get_tasks().resolve_rows(step, [_MISSING_RESULT] * len(step.row_ids))
        else:
            keys = zip(step.source_names, step.row_ids, strict=True)
            step.rows = [self._settings.indexes[name].read_row(row_id) for name, row_id in keys]
