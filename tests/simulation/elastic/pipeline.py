"""Takes the role of the owners' runtime for one ownership."""

from exactstream.elastic.owned_steps import describe_owned_step
from exactstream.order.events import ProbeRequest
from exactstream.pipeline.settings import create_owner_settings
from tests.simulation.monitor import check_condition
from tests.simulation.pipeline import SimulatedPipeline


class OwnerPipeline(SimulatedPipeline):
    """Implements `OwnedPipeline`."""

    def __init__(self, process, grant, send_outputs):
        self._grant, self._send_outputs = grant, send_outputs
        self._outputs, self._window, self._is_closed = [], None, False
        self._report_groups = {}  # By the ID of an unanswered task, the worker's group back then.
        super().__init__(process, grant.state, self._add_output)
        process.simulation.statistics["ownerships"] += 1

    def handle_event(self, event):
        self._call_in_order(self._handle_event, event)

    def set_window(self, window):
        self._window = window
        self._schedule_advance()

    def close(self):
        self._is_closed = True

    def release_task(self, task):
        """Without a second host, nothing can show that the row is good. The results have it."""
        launch, group = self._process.launch, self._report_groups.pop(id(task))
        if task.host_failures and group and launch.is_undisturbed(group):
            host_names = {member.worker.host_name for member in group.members}
            is_alone = len(host_names) == 1 or self.sequencer.split_count == 1
            check_condition(is_alone, "promise 8: a row that failed on only one host became bad")
        task.host_failures.clear()
        super().release_task(task)

    def _call_in_order(self, function, *arguments):
        self._process.call_later(0, lambda: self._is_closed or function(*arguments))

    def _handle_event(self, event):
        if isinstance(event, ProbeRequest):
            self.answer_probe(event)
        else:
            super().handle_event(event)
        self._pass_steps()

    def _add_output(self, output):
        if not self._outputs:
            self._call_in_order(self._flush_outputs)
        self._outputs.append(output)

    def _flush_outputs(self):
        outputs = self._outputs.copy()
        self._outputs.clear()
        self._send_outputs(outputs)

    def _draw_failures(self, evaluated):
        self._report_groups[id(evaluated)] = self._process.member and self._process.member.group
        return super()._draw_failures(evaluated)

    def _adapt_settings(self, settings):
        return create_owner_settings(
            settings,
            self._grant.split_ids,
            self._grant.start_item,
            self._grant.starting_split_count,
        )

    def _schedule_advance(self):
        super()._schedule_advance()
        if self.sequencer.is_finished:
            self._call_in_order(self._pass_steps)

    def _advance_scheduler(self):
        if not self._is_closed:
            super()._advance_scheduler()

    def _advance_rounds(self, now):
        self._scheduler.follow_window(self._window, now)

    def _pass_steps(self):
        steps, window, settings = (
            self.sequencer.builder.steps,
            self._window,
            self._process.launch.settings,
        )
        while steps and window.is_due(steps[0].boundary.item_number - steps[0].global_item_count):
            step = steps.popleft()
            if step.global_item_count and step.boundary.item_number > window.released_item:
                has_row_ids = settings.job.drop_last
                self._add_output(
                    describe_owned_step(step, settings.balance, None, has_row_ids=has_row_ids)
                )
