"""A group of the trainer, and the training loop of each member."""

import json
from collections import defaultdict, deque

from msgspec.structs import astuple, replace

from exactstream.coordination.messages import CursorReport, DependencyResult
from exactstream.coordination.stopping import StopParticipant
from exactstream.elastic.member.group import JoinRequest
from exactstream.elastic.messages import ModelPosition, Position
from tests.simulation.monitor import check_condition, check_equal

_OUTCOME_SECONDS = 4


class Group:
    """One call of `join_group` on each of `workers`.

    Attributes:
        models: The first is the one that the trainer passes, and each other follows a step.
        steps: The expected one after each model. None is the end of the job.
        reporters: By checkpoint key, the members whose reports permit a commit.
    """

    def __init__(self, launch, workers, model, deviating_field=None):
        simulation, random = launch.simulation, launch.simulation.random
        self.launch, self.number = launch, len(simulation.groups)
        simulation.groups.append(self)
        self.world_size = len(workers) // launch.settings.replica_count
        self.models, self.steps = [model], []
        self.create_time, self.run_number = simulation.scheduler.time, 0
        self.deviating_field = deviating_field
        self.has_survivor = any(worker.is_survivor for worker in workers)
        self.first_latest_index = len(simulation.monitor.latest_ids) - 1
        self.has_failed = self.is_abandoned = False
        self.reporters, self.entries, self.refused_keys = defaultdict(set), {}, set()
        self.save_times = defaultdict(list)  # By checkpoint key.
        self.batches, self.stop_answers = defaultdict(dict), {}
        self.members = [Member(self, worker, index) for index, worker in enumerate(workers)]
        names = [worker.name for worker in workers]
        description = f"GROUP {self.number} at step {model.step}, item {model.item_count}: {names}"
        simulation.record_event(launch, description)
        simulation.statistics["groups"] += 1
        spread_seconds = random.choice([0, 0.01, 0.1])
        for member in self.members:
            member.worker.member = member
            member.worker.members.append(member)
            member.worker.call_later(random.uniform(0, spread_seconds), member.join_group)

    def get_step(self, index):
        while len(self.steps) <= index:
            model, skipped_steps = self.models[-1], self.launch.skipped_steps
            step, following = model.order.cut_step(model, self.world_size, skipped_steps)
            self.steps.append(step)
            self.models.append(following._replace(position=None))
        return self.steps[index]

    def has_late_save(self, key):
        """Return whether ranks without a barrier have drifted apart by `checkpoint_seconds`."""
        times = [*self.save_times[key], self.launch.simulation.scheduler.time][: len(self.members)]
        # The first report can arrive up to a message's latency sooner than the last.
        is_late = times[-1] - times[0] > self.launch.timeouts.checkpoint_seconds - 0.1
        return is_late and self.launch.lag > 1

    def release_barrier(self):
        passed_count = min(member.finished_count for member in self.members) + self.launch.lag
        for member in self.members:
            if member.is_at_barrier and member.finished_count <= passed_count:
                member.is_at_barrier = False
                member.worker.call_later(0, member.commit_step)


class Member:
    """Implements `GroupListener`."""

    def __init__(self, group, worker, index):
        self.group, self.worker, self.index = group, worker, index
        self.replica_index, self.rank = divmod(index, group.world_size)
        self.stop_participant = StopParticipant()
        self.membership = self.position = None
        self.finished_count = self.received_count = 0
        self.is_at_barrier = self.has_ended = self.is_finished = False
        self.unresolved_keys = []
        self._launch, self._simulation = group.launch, group.launch.simulation
        self._monitor = self._simulation.monitor
        self._queue = deque()  # Of plans, and then the end's position or an error.
        self._is_waiting = False
        self._last_key = (-1, 0)
        self._after_outcomes = None

    @property
    def _is_active(self):
        return self.worker.member is self and not (self.has_ended or self.worker.is_leaving)

    def join_group(self):
        if not self._is_active:
            return
        group, worker, model = self.group, self.worker, self.group.models[0]
        needs_position = self._launch.settings.job.is_elastic or self._launch.passes_positions
        position = model.position if needs_position else None
        arguments = (self.rank, group.world_size, self.replica_index, model.step, position)
        request = JoinRequest(str(group.number), *arguments, self._launch.timeout_seconds)
        if (field := group.deviating_field) and self is group.members[-1]:
            other = (self.rank + 1) % group.world_size if field == "rank" else None
            request = request._replace(
                **{field: getattr(request, field) + 1 if other is None else other}
            )
        self.membership = worker.session.create_membership(request, self)
        worker.session.join_group(self.membership, worker.get_time())
        worker.schedule_timer()
        self._enter_state("join")

    def interrupt_join(self):
        if self.membership and not self.position and self._is_active:
            self.worker.session.cancel_join(self.membership)

    def request_stop(self):
        self.stop_participant.is_requested = True
        if self.membership:
            self.membership.request_stop()

    def commit_step(self):
        """All ranks have passed the barrier, so this worker's model has the step."""
        if not self._is_active:
            return
        index = self.finished_count
        self.worker.model = self.group.models[index]
        self._simulation.step_time = self._simulation.scheduler.time
        self._simulation.statistics["steps kept by a worker"] += 1
        if index % self._launch.checkpoint_interval == 0:
            self._save_checkpoint(index)
        self._await_outcomes(self._check_stop, self._launch.awaits_checkpoints)

    def _enter_state(self, state, operation=None):
        return self._simulation.faults.enter_state(f"trainer: {state}", self.worker, operation)

    def _check_stop(self):
        participant = self.stop_participant
        if participant.is_stopping and not participant._decision.done():  # It would block.
            self._enter_state("await stop decision")
            participant._decision.add_done_callback(
                lambda _: self.worker.call_later(0, self._check_stop)
            )
        elif self._is_active:
            step = self.group.steps[self.finished_count - 1].step
            if participant.should_stop(step):
                expected = self.group.stop_answers.setdefault("step", step)
                check_equal(step, expected, "promise 7: the step after which a member stops")
                self._finish_loop(self.finished_count)
            else:
                self._request_step()

    def _request_step(self):
        self._is_waiting = True
        self._poll_steps()

    def _poll_steps(self):
        if not (self._is_waiting and self._queue and self._is_active):
            return
        self._is_waiting, result = False, self._queue.popleft()
        if isinstance(result, Exception):
            self.end_group(result)
        elif isinstance(result, Position):
            self.position, self.is_finished = result, True
            self._finish_loop(self.finished_count + 1)
        else:
            self.position = Position(self.position.lineage_id, *result)
            self.membership.record_consumption(self.position, self.worker.get_time())
            self._enter_state("take step")
            seconds = self._launch.step_seconds * self._simulation.random.uniform(0.2, 1.8)
            self.worker.call_later(seconds, self._finish_step)

    def _finish_step(self):
        if self._is_active:
            self.finished_count += 1
            self.is_at_barrier = True
            self.group.release_barrier()

    def _finish_loop(self, model_index):
        if self._launch.saves_at_end:
            self._save_checkpoint(model_index)
        self._await_outcomes(self._leave, True)

    def _leave(self):
        if not self._is_active:
            return
        if self._launch.saves_at_end and self._last_key not in self.group.entries:
            self.has_ended = self.group.has_failed = True
        else:
            self._launch.is_finished |= self.is_finished
            self.worker.leave()

    def _await_outcomes(self, continuation, should_wait):
        self._after_outcomes = continuation if should_wait and self.unresolved_keys else None
        if not self._after_outcomes:
            self.worker.call_later(0, continuation)

    def _save_checkpoint(self, model_index):
        if (fault := self._enter_state("save checkpoint", "save")) == "skipped_save":
            self._last_key = (-1, 0)
            return
        step, item_number = self.position.step, self.position.item_number
        key = self._last_key = (step, self._last_key[1] + 1 if step == self._last_key[0] else 0)
        metadata = json.dumps([self.group.number, key[1], model_index])
        report = CursorReport(key, item_number, None, [], [], metadata, bool(fault))
        self.unresolved_keys.append(key)
        self.group.save_times[key].append(self._simulation.scheduler.time)
        self.worker.call_later(_OUTCOME_SECONDS, self._check_outcome_delay, key)
        if fault:
            seconds = self._simulation.draw_duration() * (fault == "slow_commit_after")
            self._simulation.disturb(seconds)
            refusal = f"injected {fault}" if fault == "failed_commit_after" else None
            self.worker.call_later(seconds, self._finish_dependency, DependencyResult(key, refusal))
        else:
            self.group.reporters[key].add(self.index)
        self.membership.report_checkpoint(report, self.worker.get_time())

    def _check_outcome_delay(self, key):
        """Once a group has been replaced, no fault-free wait can delay an outcome."""
        if key not in self.unresolved_keys:
            return
        simulation, group = self._simulation, self.worker.member.group
        quiet_seconds = simulation.scheduler.time - max(
            simulation.disturbed_until, group.create_time
        )
        # Until its next group has started, a worker cannot know that this one was replaced.
        membership = self.worker.member.membership
        is_replaced = group is not self.group and membership and membership.start
        is_overdue = is_replaced and quiet_seconds > _OUTCOME_SECONDS
        check_condition(not is_overdue, f"liveness: {self.worker.name} got no outcome for {key}")
        self.worker.call_later(_OUTCOME_SECONDS / 4, self._check_outcome_delay, key)

    def _finish_dependency(self, result):
        if result.refusal is None:
            self.group.reporters[result.key].add(self.index)
        self.membership.report_dependency(result, self.worker.get_time())

    def _record_position(self, index, position):
        model = self.group.models[index]
        position = ModelPosition(*astuple(position), self.group.run_number)
        if model.position and model.position.item_number >= 0 and index:
            check_equal(position, model.position, "next_position on two members")
        self.group.models[index] = model._replace(position=position)

    # The methods of `GroupListener`.

    def start_group(self, start):
        self.position, self._source_names = start.position, start.source_names
        self._monitor.check_start(self, start)
        self.worker.is_survivor = True
        if self._is_active:
            self.worker.model = self.group.models[0]
        self._enter_state("start group")
        self._request_step()

    def add_step(self, plan, items):
        self._monitor.check_step(self, self.received_count, plan, items, self._source_names)
        self.received_count += 1
        position = replace(self.position, step=plan.next_step, item_number=plan.next_item_number)
        self._record_position(self.received_count, position)
        self._queue.append((plan.next_step, plan.next_item_number))
        self.worker.call_later(0, self._poll_steps)

    def end_steps(self, result):
        if isinstance(result, Position):
            check_equal(self.group.get_step(self.received_count), None, "promise 11: the job's end")
            self._record_position(self.received_count + 1, result)
        self._queue.append(result)
        self.worker.call_later(0, self._poll_steps)

    def end_group(self, error):
        if self._is_active:
            self.has_ended = True
            self._launch.handle_error(self, error)
            self.group.has_failed = True

    def finish_checkpoint(self, key, result):
        check_condition(key in self.unresolved_keys, f"checkpoint {key} got a second outcome")
        self.unresolved_keys.remove(key)
        self._monitor.check_outcome(self, key, result)
        self._enter_state(f"learn of {'failure' if isinstance(result, Exception) else 'commit'}")
        if self._after_outcomes:
            self._await_outcomes(self._after_outcomes, True)
