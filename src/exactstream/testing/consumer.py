"""The training loop of `consume`."""

import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Self

from exactstream.batch import Batch
from exactstream.checkpoint.records import Checkpoint
from exactstream.errors import CheckpointError, CheckpointOutcomeUnknownError, format_message
from exactstream.loader import Loader
from exactstream.testing import consumer_events, events
from exactstream.testing.barrier import Barrier, BarrierError
from exactstream.testing.faults import Fault


@dataclass(frozen=True, kw_only=True)
class ConsumerOptions:
    """How a worker steps, saves and fails. Each field is an option of `exactstream consume`."""

    log_directory: Path
    step_seconds: float
    stop_step: int | None
    read_only: bool
    has_checkpoint_location: bool
    checkpoint_interval: int | None
    wait_for_checkpoints: bool
    with_final_checkpoint: bool
    with_digests: bool
    barrier_address: tuple[str, int] | None
    barrier_timeout_seconds: float
    group_timeout_seconds: float
    faults: Sequence[Fault]


class ProcessLog:
    """Logs the start and the end of a worker, with the exception that leaves the `with` block."""

    def __init__(self, log_directory: Path) -> None:
        self.loader: Loader | None = None
        self._log_directory = log_directory
        self._writers: list[events.EventWriter] = []
        self.start_file(consumer_events.create_start_event())

    def start_file(self, event: events.ProcessStarted) -> None:
        self.writer = events.EventWriter(self._log_directory)
        self._writers.append(self.writer)
        self.writer.write_event(event)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type: object, error: BaseException | None, traceback: object) -> None:
        if error:
            name, message = type(error).__name__, format_message(error)
            self.writer.write_event(events.ErrorRaised(error_type=name, message=message))
        self.writer.write_event(consumer_events.create_exit_event(self.loader))
        for writer in self._writers:
            writer.close()


def run_consumer(
    create_loader: Callable[[], Loader], settings: events.LoggedSettings, options: ConsumerOptions
) -> None:
    """Consume batches until the data ends or `options.stop_step`, and log every event.

    Args:
        create_loader: Called once the log is open, so that its duration and errors are logged.
        settings: The loader's arguments, as `verify` needs them.
        options: The behavior of the loop.

    Raises:
        BarrierError: Another rank disconnected or did not finish its step in time.
        ExactStreamError: The loader failed. Every exception is logged before it propagates.
    """
    with ProcessLog(options.log_directory) as log:
        log.loader = loader = create_loader()
        address, timeout_seconds = options.barrier_address, options.barrier_timeout_seconds
        with loader, Barrier(address, loader.rank, loader.world_size, timeout_seconds) as barrier:
            step = loader.resumed_checkpoint.step if loader.resumed_checkpoint else 0
            faults = list(options.faults)
            loop = TrainingLoop(options, settings, loader, barrier, log.writer, step, faults)
            loop.run_steps()
        loop.check_run_error()


class TrainingLoop:
    """Uses an open loader as a training script does, with a sleep in place of the model.

    It removes each of `faults` at its point, on any rank, so a repeated step does not inject it.
    """

    def __init__(
        self,
        options: ConsumerOptions,
        settings: events.LoggedSettings,
        loader: Loader,
        barrier: Barrier,
        writer: events.EventWriter,
        start_step: int,
        faults: list[Fault],
    ) -> None:
        self._options = options
        self._settings = settings
        self._loader = loader
        self._barrier = barrier
        self._writer, self._write_event = writer, writer.write_event
        self._last_batch: Batch | None = None
        self._step_count = self._requested_step = start_step
        self._dropped_epoch_count = 0
        self._pending_steps: set[int] = set()  # Checkpoints whose outcome is not logged yet.
        self._last_save: Future[Checkpoint] | None = None
        self._outcome_logged = threading.Condition()
        self._faults = faults

    def run_steps(self) -> None:
        options = self._options
        self._write_event(
            consumer_events.create_join_event(
                self._loader, self._settings, read_only=options.read_only
            )
        )
        stop_step, interval = options.stop_step, options.checkpoint_interval
        try:
            while (stop_step is None or self._step_count < stop_step) and self._run_step():
                if interval and self._step_count % interval == 0:
                    self._save_checkpoint()
            if options.with_final_checkpoint and self._step_count > self._requested_step:
                self._save_checkpoint()
        except BarrierError:
            self._wait_for_outcomes()
            raise

    def check_run_error(self) -> None:
        """After the loader has closed, raise the last checkpoint's error.

        `Loader.close` does not raise an error that `_log_outcome` has already read.
        """
        if self._last_save and (error := self._last_save.exception()):
            raise error

    def _run_step(self) -> bool:
        """Take and log a batch, then wait for the other ranks. Return False if the data ended."""
        start_time = time.perf_counter()
        batch = next(self._loader, None)
        wait_seconds = time.perf_counter() - start_time
        if batch is None or batch.is_last_in_epoch:  # The loader may have consumed skipped steps.
            self._step_count = self._loader.get_metrics().step
        else:
            self._step_count = batch.step + 1
        self._log_dropped_rows(self._step_count if batch is None else batch.step + 1, batch)
        if batch is None:
            self._write_event(events.DataEnded())
            return False
        self._last_batch = batch
        self._write_event(
            consumer_events.create_batch_event(
                batch, wait_seconds, self._settings, with_digests=self._options.with_digests
            )
        )
        self._inject_fault("mid-step", batch.step)
        if self._options.step_seconds:
            time.sleep(self._options.step_seconds)
        self._barrier.wait()
        return True

    def _log_dropped_rows(self, step: int, batch: Batch | None) -> None:
        dropped = self._loader.dropped_row_ids
        for epoch in list(dropped)[self._dropped_epoch_count :]:
            self._write_event(events.RowsDropped(step=step, epoch=epoch, row_ids=dropped[epoch]))
        self._dropped_epoch_count = len(dropped)

    def _save_checkpoint(self) -> None:
        if self._options.read_only or not self._options.has_checkpoint_location:
            return
        step = self._requested_step = self._step_count
        self._inject_fault("before-checkpoint", step)
        # An unfinished model save holds back this rank's report while the others send theirs.
        is_deferred = self._find_fault("mid-checkpoint", step) is not None
        model_save: Future[None] | None = Future() if is_deferred else None
        self._write_event(events.CheckpointRequested(step=step, is_deferred=is_deferred))
        start_time = time.perf_counter()
        future = self._loader.save_checkpoint(
            {"step": step}, after_batch=self._last_batch, commit_after=model_save
        )
        self._last_save = future
        self._pending_steps.add(step)
        future.add_done_callback(partial(self._log_outcome, step, time.perf_counter() - start_time))
        self._barrier.wait()
        self._inject_fault("mid-checkpoint", step)
        if model_save is not None:
            self._write_event(events.CheckpointReleased(step=step))
            model_save.set_result(None)
        self._wait_for_outcomes()
        self._inject_fault("after-checkpoint", step)

    def _wait_for_outcomes(self) -> None:
        """With `wait_for_checkpoints`, block until each checkpoint is saved or has failed."""
        if self._options.wait_for_checkpoints:
            with self._outcome_logged:
                self._outcome_logged.wait_for(lambda: not self._pending_steps)

    def _log_outcome(self, step: int, call_seconds: float, future: Future[Checkpoint]) -> None:
        event = events.CheckpointFinished(step=step, outcome="unknown", call_seconds=call_seconds)
        if (error := future.exception()) is None:
            event.outcome, event.checkpoint_id = "saved", future.result().checkpoint_id
        else:
            event.message = f"{type(error).__name__}: {format_message(error)}"
            is_unknown = isinstance(error, CheckpointOutcomeUnknownError)
            if isinstance(error, CheckpointError) and not is_unknown:
                event.outcome = "refused"
        with self._outcome_logged:
            self._pending_steps.discard(step)
            self._outcome_logged.notify()
            self._write_event(event)

    def _find_fault(self, point: str, step: int) -> Fault | None:
        keys = ((point, step, None), (point, step, self._loader.rank))
        return next((fault for fault in reversed(self._faults) if fault[1:] in keys), None)

    def _inject_fault(self, point: str, step: int) -> None:
        fault = self._find_fault(point, step)
        self._faults[:] = [other for other in self._faults if other[1:3] != (point, step)]
        if fault:
            self._write_event(events.FaultInjected(point=point, step=step, action=fault.action))
            fault.execute_action()
