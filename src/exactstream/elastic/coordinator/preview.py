"""The leader's work for a complete group while its start record is being appended."""

from exactstream.coordination.messages import RunSettings
from exactstream.elastic.coordinator.plans import StepPlanner
from exactstream.elastic.coordinator.production import LogProducer
from exactstream.elastic.coordinator.steps import StepCutter
from exactstream.elastic.coordinator.workers import PendingGroup
from exactstream.elastic.messages import PlanPreview, Position
from exactstream.order.batch_sizes import apply_world_size


class GroupPreview:
    """Moves the splits of absent workers, and lets the members fetch the first step.

    Nothing is delivered before the record is durable, and neither depends on the fence.
    """

    def __init__(
        self,
        settings: RunSettings,
        group: PendingGroup,
        production: LogProducer,
        position: Position,
        now: float,
    ) -> None:
        world_size = group.first_join.world_size
        self.production = production
        self.planner = StepPlanner(production, world_size, settings.balance)
        self._group = group
        self._is_sent = False
        self._cutter = StepCutter(
            apply_world_size(settings.job, world_size),
            production.log,
            position,
            group.first_join.step,
            production.omitted_steps,
            production.skipped_steps,
        )
        production.assigner.expect_group([worker for worker, _ in group.joins.values()], now)

    def send_plans(self) -> None:
        """Call this after each change of the offers. It sends at most once."""
        if self._is_sent or not (extent := self._cutter.find_step()):
            return
        production = self.production
        if step := self.planner.plan_step(extent):
            self._is_sent = True
            for worker, join in self._group.joins.values():
                addresses = {i: production.addresses[i] for i in step.list_owner_ids(join.rank)}
                plan = step.create_plan(join.rank)
                worker.link.send_message(PlanPreview(join.join_number, plan, addresses))
