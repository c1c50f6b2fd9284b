"""The trainer's side of a `Prefetcher` that runs in a pipeline process."""

from collections.abc import Callable
from dataclasses import replace
from functools import partial
from typing import Any

from exactstream.errors import TransformError
from exactstream.ipc.child_process import handle_log_record
from exactstream.ipc.shared_queue import PipelineStatus
from exactstream.order.events import PlannerEvent, ProbeFailure, ProbeRequest, SequencerEvent
from exactstream.order.sequencer import Sequencer
from exactstream.order.state import JobState
from exactstream.order.steps import Step
from exactstream.pipeline.handle import PipelineHandle
from exactstream.pipeline.prefetcher import PipelineSettings, PrefetchedStep
from exactstream.pipeline.records import decode_record, describe_error
from exactstream.pipeline.step_queue import ReceivedStep, StepQueue
from exactstream.pipeline.trainer_pool import TrainerPool
from exactstream.reading.source_rows import SourceRow
from exactstream.storage import StorageOptions
from exactstream.threads import map_requests
from exactstream.transform.call_monitor import CallMonitor
from exactstream.transform.executor import TransformTask
from exactstream.transform.failure_classifier import VerdictResolver
from exactstream.transform.results import Definitions, MissingResult, thread_definitions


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
        pool: Has the original of the transform.
        definitions: Those of the pickled transform.
        monitor: That of `handle.calls`.
        fail_run: Receives the error if the process ends unexpectedly.
    """

    def __init__(
        self,
        handle: PipelineHandle,
        settings: PipelineSettings,
        state: JobState,
        pool: TrainerPool | None,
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
        self._pool = pool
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

    # The messages of the process, besides the callables that the constructor assigns.

    def wake_reader(self) -> None:
        self._queue.wake_reader()

    def set_main_cause(self, cause: str | None) -> None:
        self._main_cause = cause

    def run_task(self, task_id: int, task: TransformTask) -> None:
        assert self._pool
        send_reply = partial(self._handle.link.send_message, "handle_reply", task_id)
        self._pool.answer_task(task, self._settings.indexes, self._definitions, send_reply)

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

    def _decode_record(self, record: memoryview) -> ReceivedStep | None:
        thread_definitions.set(self._definitions)
        if (decoded := decode_record(record)) is None:
            return None
        step, required_round = decoded
        if isinstance(step.rows, list) and MissingResult in map(type, step.rows):
            self._recompute_rows(step, step.rows)
        item_count, collate_step = len(step.items), self._settings.collate_step
        collated = collate_step(step) if collate_step else None
        return ReceivedStep(PrefetchedStep(step, collated, len(record), item_count), required_round)

    def _recompute_rows(self, step: Step, results: list[Any]) -> None:
        """Replace each `MissingResult` by reading and transforming its row again."""
        offsets = [i for i, result in enumerate(results) if type(result) is MissingResult]
        names, epochs, row_ids = step.source_names, step.source_epochs, step.row_ids
        indexes = self._settings.indexes
        rows = map_requests(
            lambda offset: indexes[names[offset]].read_row(row_ids[offset]),
            offsets,
            is_concurrent=any(index.has_high_latency for index in indexes.values()),
        )
        for offset, row in zip(offsets, rows, strict=True):
            problem, results[offset] = results[offset].problem, row
            if self._pool:
                index = indexes[names[offset]]
                resolver = VerdictResolver(self._pool, self._settings.job, names[offset], index, ())
                source_row = SourceRow(index, row_ids[offset], epochs[offset], row)
                results[offset] = self._pool.recompute_result(resolver, source_row, problem)
