"""The main module of a pipeline process, which runs one `Pipeline` for a rank's local replicas.

For an elastic worker, it runs a `PipelineGroup` instead.
"""

import gc
import logging
import math
import os
import socket
import threading
import time
import traceback
from collections import deque
from collections.abc import Callable, Mapping
from concurrent.futures import Future
from dataclasses import replace
from functools import partial
from typing import Any

from exactstream.errors import TransformError
from exactstream.formats.images import pillow_setup_hooks
from exactstream.index.reading.reader import Index
from exactstream.ipc.rpc import Link, LinkClosedError, copy_error, forward_log_records
from exactstream.ipc.shared_memory import RecordWriter, SharedMemory
from exactstream.options import TransformOptions
from exactstream.order.events import (
    PlannerEvent,
    ProbeReport,
    ProbeRequest,
    RangeEvent,
    SequencerEvent,
    ValidatorEvent,
)
from exactstream.order.state import JobState
from exactstream.pipeline.child_pool import ChildPool
from exactstream.pipeline.group import PipelineGroup
from exactstream.pipeline.pipeline import Pipeline
from exactstream.pipeline.records import encode_end, encode_step
from exactstream.pipeline.settings import PipelineSettings, SettingsSnapshot
from exactstream.pipeline.step_queue import PipelineStatus, PrefetchedStep, ResumeBlocks
from exactstream.reading.statistics import StatisticsCache
from exactstream.storage.locations import import_store_client
from exactstream.threads import DaemonThreadPool
from exactstream.transform.call_monitor import CallTable
from exactstream.transform.pillow_settings import PillowSettings, apply_pillow_settings
from exactstream.transform.pool_process import TransformProcess, start_factory_process
from exactstream.transform.results import PickledResult, pickle_result

_MAX_LAG_BYTES = 128 << 20  # Of the steps that one replica has consumed and another has not.
_MIN_LAG_STEP_COUNT = 2  # Allowed whatever their size.


def run_pipeline(link: Link) -> None:
    """The main function of the process. It returns when the last trainer has disconnected."""
    gc.set_threshold(50_000)  # Queued rows are containers that live long, and in no cycle.
    server = _PipelineServer()
    forward_log_records(server.send_log_record)
    server.serve_trainer(server.add_trainer(link))
    server.stop_accepting_replicas()
    for thread in server.replica_threads:
        thread.join()


class _Trainer:
    """One connected trainer, and the target of its messages. Most go to `_PipelineServer`."""

    def __init__(self, server: "_PipelineServer", link: Link) -> None:
        self.link = link
        self.taken_step_count = self.event_count = 0
        self.awaited_record: int | None = None
        self.probe_ids: set[int] = set()
        self.handle_event = partial(server.handle_event, self)
        self.release_steps = partial(server.release_steps, self)
        self._server = server

    def __getattr__(self, method_name: str) -> Any:
        return getattr(self._server, method_name)


class _PipelineServer:
    """Writes each step to shared memory as soon as it is complete."""

    _writer: RecordWriter
    _call_memory: SharedMemory
    _pillow_settings: PillowSettings

    def __init__(self) -> None:
        self.replica_threads: list[threading.Thread] = []
        self._lock = threading.RLock()
        self._trainers: tuple[_Trainer, ...] = ()
        self._accepts_replicas = True
        self._sent_events: list[SequencerEvent] = []  # For the replicas that may still connect.
        self._pool: ChildPool | None = None
        self._unused_forks: deque[TransformProcess] = deque()
        self._request_threads = DaemonThreadPool(None, "request")
        self._pipeline: Pipeline | None = None
        self._group: PipelineGroup | None = None
        self._indexes: Mapping[str, Index] = {}
        self._status = PipelineStatus()
        self._statistics = StatisticsCache()
        self._event_count = 0
        self._main_cause: str | None = None
        self._is_waiting_for_replica = False

    def add_trainer(self, link: Link) -> _Trainer:
        with self._lock:
            for event in self._sent_events:
                link.send_message("send_event", event)
            link.send_message("set_main_cause", self._main_cause)
            self._trainers += (trainer := _Trainer(self, link),)
        return trainer

    def serve_trainer(self, trainer: _Trainer) -> None:
        """Return when `trainer` has disconnected."""
        try:
            trainer.link.handle_messages(trainer)
        except LinkClosedError:
            trainer.link.close()
        except BaseException:
            traceback.print_exc()
            os._exit(1)
        with self._lock:
            self._trainers = tuple(other for other in self._trainers if other is not trainer)
            self._release_consumed_steps()

    def send_log_record(self, record: logging.LogRecord) -> None:
        for trainer in self._trainers[:1]:
            trainer.link.send_log_record(record)

    # The messages of the trainer that started the process, in their order.

    def open_memory(self, step_descriptor: int, call_descriptor: int) -> None:
        self._writer = RecordWriter(SharedMemory(step_descriptor))
        self._call_memory = SharedMemory(call_descriptor)

    def set_pillow_settings(self, settings: PillowSettings) -> None:
        self._pillow_settings = settings
        pillow_setup_hooks.append(partial(apply_pillow_settings, settings))

    def prepare_remote_reads(self) -> None:
        """Precedes `load_transform`, whose thread may also import the stores' client."""
        import_store_client()

    def add_fork(self, descriptor: int) -> None:
        link, trainer_link = Link(socket.socket(fileno=descriptor)), self._trainers[0].link
        fork_index = len(self._unused_forks)

        def describe_exit() -> str:
            return str(trainer_link.start_call("report_fork_exit", fork_index).result())

        self._unused_forks.append(TransformProcess(link, describe_exit, link.close))

    def load_transform(
        self, pickled_caller: bytes, options: TransformOptions, can_grow: bool
    ) -> None:
        """Without `pickled_caller`, the forks run the transform."""
        transform: bytes | Callable[[], TransformProcess] = pickled_caller
        start_process = partial(start_factory_process, pickled_caller, self._pillow_settings)
        if not pickled_caller:
            transform = self._unused_forks.popleft
        elif (options.process_count or 0) > 1:
            transform = start_process
        calls = CallTable(options, self._call_memory)
        self._pool = ChildPool(transform, options, calls, start_process if can_grow else None)
        pillow_setup_hooks.insert(0, self._pool.load_pillow_settings)

    def start_pipeline(self, snapshot: SettingsSnapshot, state: JobState) -> None:
        try:
            settings = self._open_indexes(snapshot)
            self._pipeline = Pipeline(settings, state, self._pool, self._send_event)
            self._pipeline.start(self)
        except Exception as error:
            self.end_steps(error)

    def open_group(self, request_count: int) -> None:
        self._group = group = PipelineGroup(
            self._pool,
            request_count,
            partial(self._trainers[0].link.send_message, "send_output"),
            lambda: self.set_status(group.measure_status()),
            encodes_steps=True,
        )

    def set_group_sources(self, snapshot: SettingsSnapshot, state: JobState) -> None:
        assert self._group
        try:
            self._group.set_sources(self._open_indexes(snapshot), state)
        except Exception as error:
            self._trainers[0].link.send_message("fail_run", copy_error(error))

    def call_group(self, method_name: str, *arguments: object) -> None:
        getattr(self._group, method_name)(*arguments)

    def add_replica(self, descriptor: int) -> None:
        trainer = self.add_trainer(Link(socket.socket(fileno=descriptor)))
        self.replica_threads.append(threading.Thread(target=self.serve_trainer, args=[trainer]))
        self.replica_threads[-1].start()

    def stop_accepting_replicas(self) -> None:
        with self._lock:
            self._accepts_replicas = False
            self._sent_events.clear()

    # The messages of every trainer.

    def handle_event(self, trainer: _Trainer, event: PlannerEvent) -> None:
        """Every replica receives all events but the validator's, so only the first copy counts."""
        with self._lock:
            if isinstance(event, ProbeRequest):
                trainer.probe_ids.add(event.request_id)
            elif not isinstance(event, ValidatorEvent):
                trainer.event_count += 1
                if trainer.event_count <= self._event_count:
                    return
                self._event_count += 1
            if self._pipeline:
                self._pipeline.handle_event(event)

    def release_steps(
        self, trainer: _Trainer, taken_step_count: int, awaited_record: int | None
    ) -> None:
        """Also wake `trainer` once record number `awaited_record` is written."""
        with self._lock:
            trainer.taken_step_count, trainer.awaited_record = taken_step_count, awaited_record
            self._wake_readers()
            self._release_consumed_steps()

    def demand_steps(self, step_count: int) -> None:
        if pipeline := self._pipeline:
            pipeline.demanded_step_count = max(pipeline.demanded_step_count, step_count)
            pipeline.wake_thread()

    def find_blocking_read(self) -> tuple[float, str] | None:
        pipeline = self._pipeline or self._group
        return pipeline.find_blocking_read() if pipeline else None

    def transform_rows(
        self, source_index: int, epoch: int, row_ids: list[int]
    ) -> Future[list[bytes]]:
        def pickle_results() -> list[bytes]:
            if (pipeline := self._pipeline or self._group) is None:
                raise TransformError("the pipeline process has failed to start its pipeline")
            return [
                r.data if type(r) is PickledResult else pickle_result(r, checks_images=False)
                for r in pipeline.transform_rows(source_index, epoch, row_ids)
            ]

        return self._request_threads.submit_task(pickle_results)

    # The methods of `PipelineOutput`.

    def add_step(self, entry: PrefetchedStep) -> None:
        record = encode_step(entry)
        with self._lock:
            self._writer.write_record(record)
            self._wake_readers()

    def end_steps(self, error: BaseException | None) -> None:
        with self._lock:
            try:
                self._writer.write_record(encode_end(error))
            except MemoryError as buffer_error:
                for link in self._list_links():
                    link.send_message("fail_run", buffer_error)
            self._wake_readers()

    def set_status(self, status: PipelineStatus) -> None:
        pool_nanoseconds = self._pool.sum_process_nanoseconds() if self._pool else 0
        with self._lock:
            self._send_main_cause()
            self._status = status._replace(
                is_waiting_for_replica=self._is_waiting_for_replica,
                cpu_nanoseconds=time.process_time_ns() + pool_nanoseconds,
                **self._statistics.get_statistics(
                    self._indexes.values(), time.monotonic()
                )._asdict(),
            )
            self._writer.write_counters(self._status)

    def check_consumer(self) -> float:
        return math.inf  # The trainers send `release_steps`.

    def report_read_timeout(self, error: Exception, start_time: float) -> None:
        for link in self._list_links():  # The processes of a machine share `time.monotonic`.
            link.send_message("report_read_timeout", error, start_time)

    def _open_indexes(self, snapshot: SettingsSnapshot) -> PipelineSettings:
        settings, snapshots, storage_options = snapshot
        self._indexes = {name: s.open_index(storage_options) for name, s in snapshots.items()}
        return replace(settings, indexes=self._indexes)

    def _list_links(self) -> list[Link]:
        return [trainer.link for trainer in self._trainers]

    def _send_event(self, event: SequencerEvent | ResumeBlocks) -> None:
        with self._lock:
            self._send_main_cause()
            recipients = self._trainers
            if isinstance(event, ProbeReport):
                recipients = tuple(t for t in recipients if event.request_id in t.probe_ids)
            elif isinstance(event, RangeEvent):
                recipients = recipients[:1]
            elif self._accepts_replicas and not isinstance(event, ResumeBlocks):
                self._sent_events.append(event)
            for trainer in recipients:
                trainer.link.send_message("send_event", event)

    def _send_main_cause(self) -> None:
        cause = self._pipeline.describe_main_cause() if self._pipeline else None
        if cause != self._main_cause:
            self._main_cause = cause
            for link in self._list_links():
                link.send_message("set_main_cause", cause)

    def _wake_readers(self) -> None:
        for trainer in self._trainers:
            awaited_record = trainer.awaited_record
            if awaited_record is not None and awaited_record < self._writer.record_count:
                trainer.awaited_record = None
                trainer.link.send_message("wake_refill_thread")

    def _release_consumed_steps(self) -> None:
        """Prefetch for the fastest trainer, and free the steps that all trainers have taken."""
        counts = [trainer.taken_step_count for trainer in self._trainers]
        if not counts or self._pipeline is None:
            return
        writer, min_count, max_count = self._writer, min(counts), max(counts)
        if not self._accepts_replicas:
            writer.release_records(min_count)
        self._is_waiting_for_replica = max_count > min_count + _MIN_LAG_STEP_COUNT and (
            writer.count_bytes_from(min_count) - writer.count_bytes_from(max_count) > _MAX_LAG_BYTES
        )
        self.set_status(self._status)  # The pipeline's thread may be blocked in a read.
        self._pipeline.consumed_step_count = (
            min_count if self._is_waiting_for_replica else max_count
        )
        self._pipeline.wake_thread()
