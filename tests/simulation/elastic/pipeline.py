"""Takes the role of the owners' runtime for one ownership."""

from exactstream.coordination.messages import ErrorDescription
from exactstream.elastic.member.owned_steps import describe_owned_step
from exactstream.elastic.messages import OwnerFailure
from exactstream.errors import TransformError
from exactstream.order.events import ProbeReport, ProbeRequest, TransformNotice
from exactstream.order.state import ProbeResult
from exactstream.pipeline.settings import create_owner_settings
from tests.simulation.monitor import check_condition
from tests.simulation.pipeline import SimulatedPipeline
from tests.support.memory_job import create_probe_report
from tests.support.row_variants import EXCLUDED, FILTERED

_SAMPLE_ROW_IDS = (0, 1, 2)


class OwnerPipeline(SimulatedPipeline):
    """Implements `OwnedPipeline`.

    On a worker with another transform, it filters some good rows. That begins only once the log has
    all of its items, since the first owner to report an item defines it.
    """

    def __init__(self, process, grant, send_outputs):
        self._grant, self._send_outputs = grant, send_outputs
        self._outputs, self._window = [], None
        self._is_closed = self._has_failed = False
        self._report_groups = {}  # By the ID of an unanswered task, the worker's group back then.
        is_logged = process.simulation.monitor.has_complete_log(process.launch)
        self._is_divergent = process.has_other_transform and is_logged
        super().__init__(process, grant.state, self._add_output)
        process.pipelines.append(self)
        process.launch.has_divergent_owner |= self._is_divergent
        process.simulation.statistics["ownerships"] += 1
        process.simulation.statistics["ownerships: with another transform"] += self._is_divergent
        if process.launch.has_transform or grant.state.samples:
            self._add_output(TransformNotice())

    def handle_event(self, event):
        self._call_in_order(self._handle_event, event)

    def set_window(self, window):
        self._window = window
        self._schedule_advance()

    def close(self):
        self._is_closed = True
        self._process.pipelines.remove(self)

    def fail(self, error):
        if not self._has_failed:
            self._pass_steps()
            item_number, self._has_failed = self.sequencer.builder.boundary.item_number, True
            self._add_output(OwnerFailure(item_number, ErrorDescription.from_error(error)))

    def answer_probe(self, request):
        lengths = self._get_lengths(request.source, request.epoch, is_probe=True)
        if not request.is_sample:
            self._process.simulation.statistics["confirmation requests"] += 1
            return self._add_output(create_probe_report(request, lengths))
        row_ids = [i for i in request.row_ids or _SAMPLE_ROW_IDS if lengths[i] is not EXCLUDED]
        outcomes = [
            ProbeResult(i, "ValueError" if lengths[i] is None else None, 0, lengths[i] is FILTERED)
            for i in row_ids
        ]
        return self._add_output(ProbeReport(request.request_id, outcomes))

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

    def _call_pipeline(self, function, *arguments):
        """Only another transform may make a pipeline raise."""
        try:
            if not (self._is_closed or self._has_failed):
                function(*arguments)
        except TransformError as error:
            if not self._is_divergent:
                raise
            self.fail(error)

    def _handle_event(self, event):
        if isinstance(event, ProbeRequest):
            self.answer_probe(event)
        else:
            self._call_pipeline(super().handle_event, event)
        self._pass_steps()

    def _add_output(self, output):
        if not self._outputs:
            self._call_in_order(self._flush_outputs)
        self._outputs.append(output)

    def _flush_outputs(self):
        outputs = self._outputs.copy()
        self._outputs.clear()
        self._send_outputs(outputs)

    def _get_lengths(self, source_name, epoch, *, is_probe=False):
        lengths = super()._get_lengths(source_name, epoch)
        if is_probe or not self._is_divergent:
            return lengths
        return [FILTERED if n and index % 7 == 5 else n for index, n in enumerate(lengths)]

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
        if self.sequencer.is_finished or self._has_failed:
            self._call_in_order(self._pass_steps)

    def _advance_scheduler(self):
        self._call_pipeline(super()._advance_scheduler)

    def _advance_rounds(self, now):
        self._scheduler.follow_window(self._window, now)

    def _pass_steps(self):
        steps, window, run = (
            self.sequencer.builder.steps,
            self._window,
            self._process.launch.settings,
        )
        while steps and window.is_due(steps[0].boundary.item_number - steps[0].global_item_count):
            step = steps.popleft()
            if step.global_item_count and step.boundary.item_number > window.released_item:
                owned = describe_owned_step(step, run.balance, None, has_row_ids=run.job.drop_last)
                self._add_output(owned)
