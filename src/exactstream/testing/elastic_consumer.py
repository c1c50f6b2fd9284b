"""The training loop of `consume --elastic`."""

import os
import time
from collections.abc import Callable
from contextlib import closing

from exactstream.batch import Batch
from exactstream.errors import GroupError, format_message
from exactstream.loader import Loader
from exactstream.testing import events
from exactstream.testing.barrier import Barrier
from exactstream.testing.consumer import ConsumerOptions, ProcessLog, TrainingLoop
from exactstream.testing.consumer_events import create_join_event, create_start_event
from exactstream.testing.quorum import Decision, QuorumClient, Vote


def run_elastic_consumer(
    create_loader: Callable[[], Loader], settings: events.LoggedSettings, options: ConsumerOptions
) -> None:
    """Like `run_consumer`, in the groups of the quorum at `options.barrier_address`.

    Each group gets a log file of its own, which `verify` reads as that of a run.
    """
    assert options.barrier_address
    quorum = QuorumClient(options.barrier_address, options.barrier_timeout_seconds)
    with ProcessLog(options.log_directory) as log, closing(quorum), create_loader() as loader:
        log.loader, resumed = loader, loader.resumed_checkpoint
        reference = events.create_checkpoint_reference(resumed) if resumed else None
        decision = quorum.send_vote(Vote("new", reference, os.getpid()))
        faults = list(options.faults)
        loops: list[_GroupLoop] = []
        while group := decision.group:
            start_event = create_start_event()
            if loops:
                start_event.process_start_time = time.time()
            try:
                loader.join_group(
                    group_id=group.group_id,
                    rank=decision.rank,
                    world_size=group.world_size,
                    step=group.origin.step,
                    position=group.position,
                    timeout_seconds=options.group_timeout_seconds,
                )
            except GroupError as error:
                log.writer.write_event(events.GroupLeft(message=format_message(error)))
                decision = quorum.send_vote(Vote("failed"))
                continue
            log.start_file(start_event)
            for loop in loops:
                loop.close_idle_writer()
            join_event = create_join_event(loader, settings, read_only=False)
            join_event.resumed_checkpoint, join_event.group = group.checkpoint, group.origin
            log.writer.write_event(join_event)
            barrier = Barrier(None, 0, 1, 0)
            loop = _GroupLoop(
                options, settings, loader, barrier, log.writer, group.origin.step, faults
            )
            loops = [*(loop for loop in loops if not loop.is_closed), loop]
            decision = loop.run_group(quorum, decision)


class _GroupLoop(TrainingLoop):
    is_closed = False

    def run_group(self, quorum: QuorumClient, decision: Decision) -> Decision:
        """Return the first decision for another group."""
        group, interval = decision.group, self._options.checkpoint_interval
        self._requested_step = -1  # Earlier groups may have failed to save the first step.
        while decision.group == group:
            message = ""
            try:
                vote = self._train_step()
            except GroupError as error:
                vote, message = Vote("failed"), format_message(error)
            decision = quorum.send_vote(vote)
            if decision.is_kept and interval and self._step_count % interval == 0:
                self._save_checkpoint()
        if decision.group:
            self._write_event(events.GroupLeft(message=message))
        return decision

    def close_idle_writer(self) -> None:
        with self._outcome_logged:
            if not self._pending_steps:
                self._writer.close()
                self.is_closed = True

    def _train_step(self) -> Vote:
        stop_step = self._options.stop_step
        if (stop_step is None or self._step_count < stop_step) and self._run_step():
            assert self._last_batch
            position, run_number = self._last_batch.next_position, self._loader.run_number
            return Vote("trained", step=self._step_count, position=position, run_number=run_number)
        if self._options.with_final_checkpoint and self._step_count > self._requested_step:
            self._save_checkpoint()
        return Vote("failed" if self._last_save and self._last_save.exception() else "finished")

    def _log_dropped_rows(self, step: int, batch: Batch | None) -> None:
        """The loader's record of an epoch can come from an aborted step."""
        if batch and (row_ids := batch.dropped_row_ids):
            self._write_event(events.RowsDropped(step=step, epoch=batch.epoch, row_ids=row_ids))
