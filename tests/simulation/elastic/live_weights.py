"""Elastic mixtures whose weights change live, through the faults that keep one lineage.

The oracle takes a change's step from the first segment that has it. From then on, the order must
be that of the sequential model with that entry in its schedule.
"""

from msgspec.structs import replace

from exactstream.checkpoint.encoding import encode_object, read_object
from exactstream.checkpoint.weight_requests import WeightAnswer
from exactstream.order.live_weights import WeightChange
from exactstream.step_log.segments import Segment
from tests.simulation.elastic.expected_order import ExpectedOrder
from tests.simulation.elastic.faults import ElasticFaultInjector
from tests.simulation.elastic.monitor import Monitor
from tests.simulation.elastic.simulation import ElasticSimulation
from tests.simulation.expected_run import ExpectedState
from tests.simulation.monitor import check_condition, check_equal


class WeightMonitor(Monitor):
    def __init__(self, simulation):
        super().__init__(simulation)
        self.requests, self._steps, self._job = {}, {}, None

    def store_object(self, name, data, creator=None):
        super().store_object(name, data, creator)
        if name.startswith("step-log/") and name[-1].isdigit():
            segment = read_object(self, name, Segment)
            for live in (logged.phase.live_weights for logged in segment.phases):
                if live.step and live.number not in self._steps:
                    self._add_entries(self.requests[live.number], live.step, segment.start_item)
        elif name.endswith("-answer"):
            answer, number = read_object(self, name, WeightAnswer), int(name[8:20])
            step = None if answer.refusal else answer.step
            check_equal(step, self._steps.get(number), f"the answer to weight change {number}")
            self._simulation.statistics["weight changes: refused"] += step is None

    def _add_entries(self, change, step, logged_count):
        simulation, self._steps[change.number] = self._simulation, step
        check_equal(step, change.step or step, "the step of a weight change")
        check_condition(f"weights/{change.number:012d}-answer" not in self.objects, "it is refused")
        order = next(launch.order for launch in simulation.launches if launch.order)
        job = self._job or order.job
        sources = list(job.sources)
        for index, source in enumerate(sources):
            if source.name in change.weights:
                schedule = dict(source.weight_changes) | {step: change.weights[source.name]}
                sources[index] = replace(source, weight_changes=tuple(sorted(schedule.items())))
        self._job = replace(job, sources=tuple(sources))
        changed = ExpectedOrder(ExpectedState(simulation.workload.model), self._job, {}, {})
        check_equal(changed.items[:logged_count], order.items[:logged_count], "the logged items")
        simulation.statistics["weight changes: with another order"] += changed.items != order.items
        vars(order).update(vars(changed), job=order.job)


class WeightFaultInjector(ElasticFaultInjector):
    def _is_allowed(self, fault, process):
        is_excluded = fault in ("rollback", "jump_ahead", "newer_launch")
        return not is_excluded and super()._is_allowed(fault, process)


class WeightSimulation(ElasticSimulation):
    command_flag = "--weights "
    order_versions = (3, 4, 4, 4)
    mixture_share = 1.0
    fault_injector_type = WeightFaultInjector
    constants = ElasticSimulation.constants | {
        "exactstream.coordination.coordinator.weight_changer.POLL_SECONDS": [0.01],
    }

    def __init__(self, seed):
        super().__init__(seed)
        self.monitor = WeightMonitor(self)
        for _ in range(self.random.randint(1, 4)):
            self.scheduler.call_later(self.random.uniform(0, 3) ** 2 / 3, self._request_weights)

    def _draw_job(self):
        return getattr(self, "_job", None) or super()._draw_job()

    def _request_weights(self):
        random, number = self.random, len(self.monitor.requests) + 1
        sources = random.sample(self._job.sources, random.randint(1, 2))
        weights = {source.name: random.choice([0.0, 0.25, 1.0, 5.0]) for source in sources}
        change = WeightChange(number, weights, random.choice([None, None, random.randint(1, 12)]))
        self.monitor.requests[number] = change
        self.monitor.objects[f"weights/{number:012d}-request"] = encode_object(change)
