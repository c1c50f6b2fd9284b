"""Keeps the next few steps of a pipeline process unpickled and collated in the trainer."""

import threading
import time
from collections.abc import Callable
from contextlib import suppress
from queue import Empty, SimpleQueue
from typing import NamedTuple

from exactstream.errors import ConfigurationError
from exactstream.pipeline.handle import PipelineHandle
from exactstream.pipeline.prefetcher import PrefetchedStep

_POLL_SECONDS = 2.0  # A refill costs about 0.4 ms in cache misses, however few its steps.
_MIN_DEPTH = 10
_MAX_DEPTH = 256
_MAX_BYTES = 4 << 20  # Pickled. A list of token IDs takes about 13 times as much in memory.
_REQUIRED_STEP_COUNT = 2  # Queued whatever their size.


class ReceivedStep(NamedTuple):
    prefetched: PrefetchedStep
    required_round: int


class StepQueue:
    """A thread refills the queue once per `_POLL_SECONDS`, with twice the steps of that interval.

    `take_step` wakes it earlier only if half of the queue is consumed, because a wake-up costs the
    trainer more than the rest of `next()`.

    Args:
        decode_record: Returns a record's step or None after the last step, or raises.
    """

    def __init__(
        self, handle: PipelineHandle, decode_record: Callable[[memoryview], ReceivedStep | None]
    ) -> None:
        self.taken_step_count = self.taken_item_count = self.queued_step_count = 0
        self._handle = handle
        self._decode_record = decode_record
        self._entries: SimpleQueue[ReceivedStep | BaseException | None] = SimpleQueue()
        self._wakeups: SimpleQueue[None] = SimpleQueue()
        self._queued_byte_count = self._taken_byte_count = self._wakeup_step_count = 0
        self._is_closed = self._is_waiting = False

    def start_thread(self) -> None:
        threading.Thread(target=self._run, name="exactstream-prefetch", daemon=True).start()

    def take_step(self, timeout_seconds: float) -> ReceivedStep | None:
        """Return the next step, or None after the last. Raise `queue.Empty` on a timeout."""
        entry = self._entries.get(timeout=timeout_seconds)
        if isinstance(entry, ReceivedStep):
            self.taken_step_count += 1
            self._handle.buffer.taken_counts[self._handle.reader_index] = self.taken_step_count
            self.taken_item_count += entry.prefetched.item_count
            self._taken_byte_count += entry.prefetched.byte_count
            if self.taken_step_count >= self._wakeup_step_count and self._wakeups.empty():
                self._wakeups.put(None)
            return entry
        self._entries.put(entry)  # For all later calls.
        if entry:
            raise entry
        return None

    def wake_reader(self) -> None:
        """The process answers `wait_for_record` with this call."""
        self._is_waiting = False
        self._wakeups.put(None)

    def close(self) -> None:
        self._is_closed = True
        self._entries = SimpleQueue()  # Frees the queued steps.
        self._wakeups.put(None)

    def _run(self) -> None:
        try:
            self._receive_steps()
            self._entries.put(None)
        except BaseException as error:
            self._entries.put(error)
        while not self._is_closed:  # `ThreadTimer` can read only a live thread's CPU time.
            self._wakeups.get()

    def _receive_steps(self) -> None:
        interval_time, interval_start_count, previous_count = time.monotonic(), 0, 0
        while not self._is_closed:
            count = self.taken_step_count - interval_start_count
            if (now := time.monotonic()) >= interval_time + _POLL_SECONDS:
                interval_time, previous_count = now, count
                interval_start_count += count
            if not self._fill_queue(min(_MIN_DEPTH + 2 * max(count, previous_count), _MAX_DEPTH)):
                return
            if self._is_waiting or self.taken_step_count < self._wakeup_step_count:
                with suppress(Empty):
                    self._wakeups.get(timeout=_POLL_SECONDS)
        raise ConfigurationError("the loader is closed")

    def _fill_queue(self, depth: int) -> bool:
        """Return False after the last step."""
        buffer = self._handle.buffer
        while (step_count := self.queued_step_count - self.taken_step_count) < depth:
            is_full = self._queued_byte_count - self._taken_byte_count > _MAX_BYTES
            if self._is_closed or (is_full and step_count >= _REQUIRED_STEP_COUNT):
                break
            if (record := buffer.read_record()) is None:
                if step_count < _REQUIRED_STEP_COUNT and not self._is_waiting:
                    self._is_waiting = True
                    self._handle.link.send_message("wait_for_record", buffer.read_count)
                break
            if (entry := self._decode_record(record)) is None:
                return False
            self._queued_byte_count += entry.prefetched.byte_count
            self.queued_step_count += 1
            self._entries.put(entry)
        self._wakeup_step_count = self.queued_step_count - step_count // 2
        return True
