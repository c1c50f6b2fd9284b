"""Sends each step from the process that reads it to the others of its data-parallel rank."""

import threading
from datetime import timedelta
from typing import Any

from torch import distributed

from exactstream.errors import ConfigurationError, CoordinationError
from exactstream.integrations.trainers.fixed_microbatches import Microbatches
from exactstream.threads import start_daemon_thread

# The receiving thread waits through evaluations and saves. `receive_step` detects a hang.
_GROUP_TIMEOUT = timedelta(days=7)
# It bounds the memory of a process that reads no batches, such as a middle pipeline stage.
_MAX_QUEUED_STEP_COUNT = 16


class StepBroadcast:
    """A gloo group per data-parallel rank. Every process of the job creates one at the same time.

    Receivers listen in a thread, because the last pipeline stage asks for a step only after the
    first stage has processed it, and some processes never ask.
    """

    def __init__(self, data_parallel_rank: int, *, is_sender: bool) -> None:
        members: list[Any] = [None] * distributed.get_world_size()
        distributed.all_gather_object(members, (data_parallel_rank, is_sender))
        groups: dict[int, list[int]] = {}
        for process_index, (rank, _) in enumerate(members):
            groups.setdefault(rank, []).append(process_index)
        if (sender_count := members.count((data_parallel_rank, True))) != 1:
            raise ConfigurationError(
                f"data-parallel rank {data_parallel_rank} must have one process with tensor, "
                f"pipeline and context rank 0, got {sender_count}"
            )
        self._sender_index = members.index((data_parallel_rank, True))
        timeout = _get_default_timeout() if is_sender else _GROUP_TIMEOUT
        self._group, _ = distributed.new_subgroups_by_enumeration(  # type: ignore[no-untyped-call]
            list(groups.values()), timeout, "gloo"
        )
        self._steps: dict[int, Microbatches] = {}  # The last ones received, numbered from 1.
        self._received_count = 0
        self._error: Exception | None = None
        self._condition = threading.Condition()
        self._has_ended = False
        self._receiver = None if is_sender else start_daemon_thread("steps", self._receive_steps)

    def send_step(self, step: Microbatches) -> None:
        """Send a step. An empty one ends the stream."""
        if not self._has_ended:
            self._has_ended = not step
            distributed.broadcast_object_list([step], self._sender_index, self._group)

    def receive_step(self, number: int) -> Microbatches:
        """Wait for the step with this number, counted from 1. It is empty after the stream's end.

        Raises:
            CoordinationError: The sender has failed, is too many steps ahead, or has sent nothing
                within the default process group's timeout.
        """
        seconds = _get_default_timeout().total_seconds()
        with self._condition:
            if not self._condition.wait_for(
                lambda: self._has_ended or self._received_count >= number,
                seconds,
            ):
                raise CoordinationError(
                    f"process {self._sender_index} has sent no step within the process group's "
                    f"timeout of {seconds:g} s"
                )
            if number in self._steps:
                return self._steps.pop(number)
            if number <= self._received_count:
                raise CoordinationError(
                    f"this process is over {_MAX_QUEUED_STEP_COUNT} steps behind process "
                    f"{self._sender_index}. A process must read the batches of every step, or of "
                    "none"
                )
        if error := self._error:
            raise CoordinationError(
                f"process {self._sender_index} stopped sending steps"
            ) from error
        return []

    def close(self) -> None:
        """End the stream, or wait until the sender has."""
        if self._receiver:
            self._receiver.join()
        else:
            self.send_step([])

    def _receive_steps(self) -> None:
        message: list[Any] = [None]
        try:
            while message != [[]]:
                distributed.broadcast_object_list(message, self._sender_index, self._group)
                with self._condition:
                    self._received_count += 1
                    self._steps[self._received_count] = message[0]
                    self._steps.pop(self._received_count - _MAX_QUEUED_STEP_COUNT - 1, None)
                    self._condition.notify_all()
        except Exception as error:
            self._error = error
        with self._condition:
            self._has_ended = True
            self._condition.notify_all()


def _get_default_timeout() -> timedelta:
    world: Any = distributed.group.WORLD
    timeout: timedelta = world._get_backend(world._device_types[0]).options._timeout
    return timeout
