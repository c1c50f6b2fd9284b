"""A worker's training loop, as events."""

from collections import deque
from functools import partial

from exactstream.checkpoint.bad_rows import encode_bad_rows
from exactstream.coordination.messages import CursorReport, DependencyResult, Heartbeat
from exactstream.errors import CheckpointError, CheckpointOutcomeUnknownError
from exactstream.order.events import Confirmation, FailureReply, ProbeRequest, SummaryRequest
from exactstream.pipeline.step_queue import PrefetchedStep
from exactstream.runtime.static.skip_replay import SkipReplay
from tests.simulation.monitor import check_condition
from tests.simulation.pipeline import SimulatedPipeline


class SimulatedConsumer:
    """Takes steps and saves checkpoints as its launch prescribes. It is a `WorkerListener`."""

    def __init__(self, process):
        self.run = None
        self.unresolved_keys = []
        self._process = process
        self._launch = process.launch
        self._simulation = process.simulation
        self._pipeline = self._replay = None
        self._replayed_steps = deque()
        self._step_count = 0
        self._bad_rows = []
        self._last_key = (-1, 0)
        self._unknown_outcome_count = 0  # In a row.
        self._wait_start_time = None
        self._after_outcomes = None
        self._is_closed = False
        self._is_session_finished = False

    def poll_steps(self):
        """Take the next step if the consumer waits for one and it is ready."""
        pipeline = self._pipeline
        if self._replay:
            self._advance_replay()
            return
        steps = self._replayed_steps or pipeline.sequencer.builder.steps
        if self._wait_start_time is None or not (steps or pipeline.sequencer.is_finished):
            return
        self._wait_start_time = None
        step = steps.popleft() if steps else None
        self._simulation.monitor.check_step(self.run, self._process.worker, self._step_count, step)
        if step is None:
            self._finish_loop()
            return
        self._step_count += 1
        self._bad_rows += step.bad_rows
        self._boundary = step.boundary
        if steps is not self._replayed_steps:
            pipeline.record_step(step)
        confirmed_slot = pipeline.sequencer.confirmed_round * pipeline.sequencer.split_count
        kind = "unconfirmed" if step.boundary.slot > confirmed_slot else "confirmed"
        self._enter_state(f"take {'last' if step.is_last_in_epoch else kind} step")
        seconds = self._launch.step_seconds * self._simulation.random.uniform(0.2, 1.8)
        if step.global_item_count:
            self._process.call_later(seconds, self._check_stop, step.step)
        else:
            self._finish_step()

    def close(self, error):
        if not self._is_closed:
            self._is_closed, self._wait_start_time, self._replay = True, None, None
            self._await_outcomes(partial(self._leave_run, error))

    def _enter_state(self, state, operation=None):
        return self._simulation.faults.enter_state(f"worker: {state}", self._process, operation)

    def _advance_replay(self):
        replay, sequencer = self._replay, self._pipeline.sequencer
        while replay.needs_step and sequencer.builder.steps:
            self._replayed_steps.append(step := sequencer.builder.steps.popleft())
            self._pipeline.record_step(step)
            self._wait_start_time = self._simulation.scheduler.time
            replay.add_step(PrefetchedStep(step, None, 1))
        if sequencer.is_finished or not replay.needs_step:
            self._replay = self._wait_start_time = None
            self._enter_state("report replay")
            self._process.session.report_replay(replay.create_report())

    def _request_step(self):
        if self._is_closed:
            return
        if self._unknown_outcome_count >= 3:  # As in `CheckpointSaver.check_failures`.
            self.close(CheckpointError("3 checkpoints in a row failed"))
        elif self._step_count == self._launch.max_step_count:
            self._finish_loop()
        else:
            self._wait_start_time = self._simulation.scheduler.time
            self.poll_steps()

    def _check_stop(self, step):
        if self._is_closed:
            return
        process, participant = self._process, self._process.session.stop_participant
        if participant._has_proposed and not participant._decision.done():  # It would block.
            self._enter_state("await stop decision")
            participant._decision.add_done_callback(
                lambda _: process.call_later(0, self._check_stop, step)
            )
            return
        should_stop = participant.should_stop(step)
        self._simulation.monitor.check_stop(self.run, step, should_stop)
        if should_stop:
            self._finish_loop()
        else:
            self._finish_step()

    def _finish_step(self):
        if self._step_count % self._launch.checkpoint_interval == 0:
            self._save_checkpoint()
        if self._launch.awaits_checkpoints:
            self._await_outcomes(self._request_step)
        else:
            self._request_step()

    def _finish_loop(self):
        if self._launch.saves_at_end:
            self._save_checkpoint()
        self._launch.finished_worker_count += 1
        self.close(None)

    def _await_outcomes(self, continuation):
        self._after_outcomes = continuation
        if not self.unresolved_keys:
            self._after_outcomes = None
            self._process.call_later(0, continuation)

    def _leave_run(self, error):
        self._enter_state("leave")
        self._process.leave_run(self._pipeline.get_required_round() if self.run else 0, error)

    def _save_checkpoint(self):
        if not self._launch.settings.saves_checkpoints:
            return
        if (fault := self._enter_state("save checkpoint", "save")) == "skipped_save":
            return
        step, _, slot, snapshot, phase_index, filtered_counts, *_ = self._boundary
        key = self._last_key = (step, self._last_key[1] + 1 if step == self._last_key[0] else 0)
        refusal = f"injected {fault}" if fault == "failed_commit_after" else None
        cursors, chunks = snapshot.list_cursors(), encode_bad_rows(self._bad_rows)
        report = CursorReport(
            key,
            slot,
            phase_index,
            cursors,
            chunks,
            str(key[1]),
            bool(fault),
            filtered_counts,
            item_count=self._boundary.item_number,
        )
        self._bad_rows = []
        self.unresolved_keys.append(key)
        scheduler = self._simulation.scheduler
        call_at = partial(scheduler.call_at, process=self._process)
        call_at(scheduler.time, self._send_report, report, self._step_count)
        if fault:
            seconds = self._simulation.draw_duration() if fault == "slow_commit_after" else 0
            result = DependencyResult(key, refusal)
            call_at(scheduler.time + seconds, self._finish_dependency, result, self._step_count)

    def _send_report(self, report, step_count):
        if not report.has_dependency:
            self.run.step_counts[report.key][self._process.worker] = step_count
        self._process.session.report_cursors(report)

    def _finish_dependency(self, result, step_count):
        if result.refusal is None:
            self.run.step_counts[result.key][self._process.worker] = step_count
        self._process.session.report_dependency(result)

    # The methods of `WorkerListener`.

    def start_prefetch(self, state, generation, job):
        self._enter_state("restart prefetch" if self._pipeline else "start prefetch")
        send_event = partial(self._process.session.send_event, generation)
        self._pipeline = SimulatedPipeline(self._process, state, send_event, job)
        self.exclusion_levels = self._pipeline.exclusion_levels
        self.withheld_steps = {k: 0 for s in state.omitted_steps for k in range(s.start, s.stop)}
        for skip in state.phase.deferred_skips:
            self.withheld_steps |= dict.fromkeys(range(skip.start, skip.stop), skip.withheld_step)
        self._boundary = self._pipeline.boundary
        self._replayed_steps.clear()

    def start_replay(self, task):
        self._enter_state("start replay")
        max_step_count = self._simulation.random.choice([0, 9, 9, 9])
        self._replay = SkipReplay(task, self._boundary, max_step_count)
        self._wait_start_time = self._simulation.scheduler.time
        self._process.call_later(0, self.poll_steps)

    def start_run(self, checkpoint, run_number):
        check_condition(self.run is None, "a worker started two runs")
        self.run = self._process.target_host.run
        self._simulation.monitor.check_start(self.run, self._process, checkpoint, run_number)
        self._enter_state("start run")
        self._process.call_later(0, self._request_step)

    def handle_event(self, event):
        if isinstance(event, ProbeRequest):
            self._pipeline.answer_probe(event)
            return
        if isinstance(event, Confirmation | SummaryRequest | FailureReply):
            self._enter_state(f"receive {type(event).__name__}")
        elif any(
            s.epoch_first_round == event.phase.first_round > 0 for s in event.sources.values()
        ):
            self._enter_state("start epoch")
        else:
            is_rebalance = event.ranges and not event.token_ranges
            self._enter_state("apply rebalance" if is_rebalance else "start tail")
        self._pipeline.handle_event(event)
        self.poll_steps()

    def finish_checkpoint(self, key, result):
        check_condition(key in self.unresolved_keys, f"checkpoint {key} got a second outcome")
        self.unresolved_keys.remove(key)
        self._simulation.monitor.check_outcome(self.run, key, result)
        if isinstance(result, Exception):
            self._launch.check_error(self._process, result)
        self._enter_state(f"learn of {'failure' if isinstance(result, Exception) else 'commit'}")
        is_unknown = isinstance(result, CheckpointOutcomeUnknownError)
        self._unknown_outcome_count = (self._unknown_outcome_count + 1) * is_unknown
        if self._after_outcomes:
            self._await_outcomes(self._after_outcomes)

    def finish_session(self, error):
        check_condition(not self._is_session_finished, "a session finished twice")
        self._is_session_finished = True
        # `Loader.close` does not raise the session's error.
        if error and not self._is_closed:
            self._simulation.statistics[f"worker errors: {type(error).__name__}"] += 1
            self._launch.check_error(self._process, error)
        check_condition(error or self._is_closed, "a session finished early without an error")
        self.close(error)
        self._process.call_later(0, self._process.exit_if_finished)

    def check_timers(self, now):
        """A simulated transform has no timeout."""

    def get_heartbeat(self):
        if self._pipeline is None:
            return Heartbeat()
        pipeline = self._pipeline
        if self._wait_start_time is None:
            return Heartbeat(pipeline.boundary.step)
        wait_seconds = self._simulation.scheduler.time - self._wait_start_time
        return Heartbeat(pipeline.boundary.step, wait_seconds, pipeline.is_waiting_for_peers)
