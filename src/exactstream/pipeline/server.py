"""The pipeline process's side: runs one `Prefetcher` for a trainer and its local replicas."""

import logging
import os
import socket
import threading
import time
import traceback
from collections import deque
from collections.abc import Mapping
from dataclasses import replace
from logging.handlers import QueueHandler
from multiprocessing.connection import Connection
from queue import Empty
from types import SimpleNamespace

from exactstream.index.reader import IndexSnapshot
from exactstream.ipc.child_process import SharedMemory
from exactstream.ipc.link import Link
from exactstream.ipc.shared_queue import PipelineStatus, RecordWriter, StepBuffer
from exactstream.options import TransformOptions
from exactstream.order.events import (
    CauseReport,
    PlannerEvent,
    ProbeFailure,
    ProbeReport,
    ProbeRequest,
    SequencerEvent,
)
from exactstream.order.state import JobState, ResumeBlocks
from exactstream.order.steps import Step
from exactstream.pipeline.child_pool import ChildPool
from exactstream.pipeline.prefetcher import PipelineSettings, Prefetcher
from exactstream.pipeline.records import encode_end, encode_step
from exactstream.reading.statistics import sum_statistics
from exactstream.storage import StorageOptions
from exactstream.transform.call_monitor import CallTable
from exactstream.transform.caller import TransformResult

_MIN_POLL_SECONDS = 0.005
_WAITING_POLL_SECONDS = 0.02
_MAX_POLL_SECONDS = 0.1
_MAX_LAG_BYTES = 128 << 20  # Of the steps that one replica has consumed and another has not.
_MIN_LAG_STEP_COUNT = 2  # Allowed whatever their size.


class _Trainer:
    """One connected trainer. Its link's thread calls the public methods, one per message."""

    def __init__(self, server: "PipelineServer", link: Link, reader_index: int) -> None:
        self.link = link
        self.reader_index = reader_index
        self.awaited_record: int | None = None
        self.probe_ids: set[int] = set()
        self.load_transform = server.load_transform
        self.start_prefetch = server.start_prefetch
        self._server = server
        self._event_count = 0

    def handle_event(self, event: PlannerEvent) -> None:
        if isinstance(event, ProbeRequest):
            self.probe_ids.add(event.request_id)
            self._server.handle_event(event, None)
        else:
            self._server.handle_event(event, self._event_count)
            self._event_count += 1

    def wait_for_record(self, record_number: int) -> None:
        self._server.wait_for_record(self, record_number)

    def handle_reply(self, task_id: int, reply: TransformResult | Exception) -> None:
        if self._server.pool:
            self._server.pool.handle_reply(task_id, reply)


class PipelineServer:
    """Writes each step to shared memory as soon as it is complete.

    It takes a step from the `Prefetcher` only once a trainer has consumed it, so that the written
    steps count towards the prefetch limits.
    """

    def __init__(self, step_memory: SharedMemory, call_memory: SharedMemory) -> None:
        self.pool: ChildPool | None = None
        self._buffer = StepBuffer(step_memory)
        self._writer = RecordWriter(step_memory)
        self._call_memory = call_memory
        self._lock = threading.RLock()
        self._wakeup = threading.Event()
        self._trainers: tuple[_Trainer, ...] = ()
        self._accepts_replicas = True
        self._sent_events: list[SequencerEvent] = []  # For the replicas that may still connect.
        # From replicas, before the prefetch starts.
        self._early_events: list[PlannerEvent] = []
        self._settings: PipelineSettings | None = None
        self._prefetcher: Prefetcher | None = None
        self._item_counts: deque[int] = deque()  # Of the written steps that are not taken.
        self._event_count = self._taken_step_count = self._taken_item_count = 0
        self._main_cause: str | None = None
        self._has_ended = self._is_waiting_for_replica = False

    def serve_trainers(self, connection: Connection, replica_socket: socket.socket) -> None:
        """Run until the last trainer disconnects, which ends the process."""
        logging.getLogger().addHandler(QueueHandler(SimpleNamespace(put_nowait=self._send_log)))
        logging.getLogger().setLevel(logging.INFO)
        self._add_trainer(connection, 0)
        threading.Thread(target=self._accept_replicas, args=(replica_socket,), daemon=True).start()
        poll_seconds = _MIN_POLL_SECONDS
        while True:
            previous_count = self._taken_step_count
            self._wakeup.wait(poll_seconds)
            self._wakeup.clear()
            with self._lock:
                self._release_consumed_steps()
                self._write_status()
            # Poll about 8 times while the trainers consume the written steps.
            is_fast = 8 * (self._taken_step_count - previous_count) > len(self._item_counts)
            is_awaited = any(trainer.awaited_record is not None for trainer in self._trainers)
            max_seconds = _WAITING_POLL_SECONDS if is_awaited else _MAX_POLL_SECONDS
            poll_seconds *= 0.5 if is_fast else 1.5
            poll_seconds = min(max(poll_seconds, _MIN_POLL_SECONDS), max_seconds)

    def load_transform(
        self, pickled_caller: bytes, has_plain_callable: bool, options: TransformOptions
    ) -> None:
        calls = CallTable(options, self._call_memory)
        self.pool = ChildPool(
            pickled_caller, has_plain_callable, options, calls, self._send_to_trainers
        )

    def start_prefetch(
        self,
        settings: PipelineSettings,
        snapshots: Mapping[str, IndexSnapshot],
        storage_options: StorageOptions | None,
        state: JobState,
    ) -> None:
        with self._lock:
            try:
                indexes = {name: s.open_index(storage_options) for name, s in snapshots.items()}
                self._settings = replace(
                    settings,
                    indexes=indexes,
                    transform_pool=self.pool,
                    collate_step=self._write_step,
                )
                self._prefetcher = Prefetcher(self._settings, state, self._send_event)
            except Exception as error:
                self._write_end(error)
                return
            for event in self._early_events:
                self._prefetcher.handle_event(event)

    def handle_event(self, event: PlannerEvent, event_number: int | None) -> None:
        """Every replica receives the events with an `event_number`. The first copy counts."""
        with self._lock:
            if event_number in (None, self._event_count):
                self._event_count += event_number is not None
                if self._prefetcher:
                    self._prefetcher.handle_event(event)
                else:
                    self._early_events.append(event)

    def wait_for_record(self, trainer: _Trainer, record_number: int) -> None:
        """Send `wake_reader` to `trainer` once that record is written."""
        with self._lock:
            trainer.awaited_record = record_number
            self._wake_readers()
            self._release_consumed_steps()

    def _add_trainer(self, connection: Connection, reader_index: int) -> None:
        with self._lock:
            trainer = _Trainer(self, Link(connection), reader_index)
            for event in self._sent_events:
                trainer.link.send_message("send_event", event)
            trainer.link.send_message("set_main_cause", self._main_cause)
            self._trainers += (trainer,)
            for task_id, task in list(self.pool.unanswered_tasks.items()) if self.pool else ():
                trainer.link.send_message("run_task", task_id, task)
        trainer.link.start_receiving(trainer, lambda error: self._remove_trainer(trainer, error))

    def _remove_trainer(self, trainer: _Trainer, error: Exception) -> None:
        if not isinstance(error, EOFError | OSError):
            traceback.print_exception(error)
            os._exit(1)
        with self._lock:
            trainer.link.close()
            self._trainers = tuple(other for other in self._trainers if other is not trainer)
        self._wakeup.set()

    def _accept_replicas(self, replica_socket: socket.socket) -> None:
        while (message := socket.recv_fds(replica_socket, 1, 1))[1]:
            self._add_trainer(Connection(message[1][0]), message[0][0])
        with self._lock:
            self._accepts_replicas = False
            self._sent_events.clear()

    def _send_to_trainers(self, method_name: str, *arguments: object) -> None:
        for trainer in self._trainers:
            trainer.link.send_message(method_name, *arguments)

    def _send_log(self, record: logging.LogRecord) -> None:
        for trainer in self._trainers[:1]:
            trainer.link.send_message("handle_log_record", record)

    def _send_event(self, event: SequencerEvent | ResumeBlocks) -> None:
        with self._lock:
            self._send_main_cause()
            if isinstance(event, ProbeFailure):  # An earlier prefetch error must arrive first.
                self._release_consumed_steps()
            recipients = self._trainers
            if isinstance(event, ProbeReport):
                recipients = tuple(t for t in recipients if event.request_id in t.probe_ids)
            elif isinstance(event, CauseReport):
                recipients = recipients[:1]
            elif self._accepts_replicas and not isinstance(event, ResumeBlocks):
                self._sent_events.append(event)
            for trainer in recipients:
                trainer.link.send_message("send_event", event)

    def _send_main_cause(self) -> None:
        cause = self._prefetcher.describe_main_cause() if self._prefetcher else None
        if cause != self._main_cause:
            self._main_cause = cause
            self._send_to_trainers("set_main_cause", cause)

    def _write_step(self, step: Step) -> None:
        """The prefetch thread calls this for each step, in place of `collate`."""
        with self._lock:  # `start_prefetch` holds it until `_prefetcher` is set.
            assert self._prefetcher
            required_round = self._prefetcher.get_required_round(step.boundary)
        record, item_count = encode_step(step, required_round), len(step.rows)
        step.rows = []
        with self._lock:
            self._item_counts.append(item_count)
            try:
                if not self._writer.record_count or step.is_last_in_epoch:
                    self._write_status()
                self._writer.write_record(record)
            except BaseException:
                self._item_counts.pop()  # No trainer will consume it, and the error must follow.
                raise
            self._wake_readers()

    def _write_end(self, error: BaseException | None) -> None:
        self._has_ended = True
        self._write_status()
        try:
            self._writer.write_record(encode_end(error))
        except MemoryError as buffer_error:
            self._send_to_trainers("fail_run", buffer_error)
        self._wake_readers()

    def _wake_readers(self) -> None:
        for trainer in self._trainers:
            awaited_record = trainer.awaited_record
            if awaited_record is not None and awaited_record < self._writer.record_count:
                trainer.awaited_record = None
                trainer.link.send_message("wake_reader")

    def _release_consumed_steps(self) -> None:
        """Take the steps that the fastest trainer has consumed, and free those of the slowest."""
        counts = [self._buffer.taken_counts[trainer.reader_index] for trainer in self._trainers]
        if not counts and not self._accepts_replicas:
            os._exit(0)
        if not counts or (prefetcher := self._prefetcher) is None:
            return
        writer, min_count, max_count = self._writer, min(counts), max(counts)
        if not self._accepts_replicas:
            writer.release_records(min_count)
        self._is_waiting_for_replica = max_count > min_count + _MIN_LAG_STEP_COUNT and (
            writer.count_bytes_from(min_count) - writer.count_bytes_from(max_count) > _MAX_LAG_BYTES
        )
        stop_count = min_count if self._is_waiting_for_replica else max_count
        try:
            # After the last step, `take_step` reports the end or the error.
            while not self._has_ended and (
                self._taken_step_count < stop_count or not self._item_counts
            ):
                if prefetcher.take_step(0) is None:
                    self._write_end(None)
                else:
                    self._taken_step_count += 1
                    self._taken_item_count += self._item_counts.popleft()
        except Empty:
            pass
        except BaseException as error:
            self._write_end(error)

    def _write_status(self) -> None:
        if (prefetcher := self._prefetcher) and self._settings:
            self._send_main_cause()
            status = PipelineStatus(
                self._taken_step_count + len(self._item_counts),
                self._taken_item_count + prefetcher.item_count,
                int(prefetcher.byte_count),
                self._event_count + 1 if prefetcher.is_waiting_for_peers else 0,
                self._is_waiting_for_replica,
                time.process_time_ns(),
                prefetcher.reread_byte_count,
                *sum_statistics(self._settings.indexes.values()),
            )
            self._buffer.write_status(status)
