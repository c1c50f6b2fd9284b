"""The coordinator's part of the exchange. It opens no socket, and sees an item only to relay it."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from exactstream.assignment.records import ITEM_RECORD
from exactstream.assignment.settings import BalanceSettings
from exactstream.assignment.steps import assign_step
from exactstream.exchange.messages import (
    ExchangeEvent,
    ExchangeRequest,
    ItemAck,
    ItemPlans,
    ItemReport,
    PeerAddress,
    PlanEnd,
    RelayedReply,
    RelayedRequest,
    StepDemand,
    StepPlan,
    StepReport,
)

_MAX_STEPS_PER_MESSAGE = 16


class ExchangePlanner:
    """Assigns a step once every worker has reported it, and tells each where its items are.

    A worker receives items from the workers with its own replica index.
    """

    def __init__(
        self,
        balance: BalanceSettings | None,
        split_count: int,
        world_size: int,
        replica_count: int,
        send_message: Callable[[int, ExchangeEvent], None],
    ) -> None:
        self._balance = balance
        self._split_count = split_count
        self._world_size = world_size
        self._worker_count = worker_count = world_size * replica_count
        self._send_message = send_message
        self._addresses: dict[int, PeerAddress] = {}
        self._reports: defaultdict[int, dict[int, StepReport]] = defaultdict(dict)  # By step.
        self._report_stop_steps = [0] * worker_count
        self._ack_steps = dict.fromkeys(range(worker_count), 0)  # Of those that still train.
        self._ack_step_counts = Counter({0: worker_count})
        self._planned_step_count = 0
        self._demanded_step = -1
        self._plan_end: PlanEnd | None = None
        self._joined_workers: set[int] = set()  # A `read_only` run starts without waiting for all.
        self._open_relays: set[tuple[int, int, int]] = set()  # Owner, consumer and request ID.

    @property
    def released_step(self) -> float:
        """No worker will ask for an item of an earlier step."""
        return min(self._ack_step_counts, default=math.inf)

    def add_worker(self, worker: int) -> None:
        """Call this for each worker that has joined, before or after the run's start."""
        if worker not in self._joined_workers:
            self._joined_workers.add(worker)
            if self._demanded_step >= 0:
                self._send_message(worker, StepDemand(self._demanded_step))
            if self._plan_end:
                self._send_message(worker, self._plan_end)

    def handle_message(self, worker: int, message: ExchangeRequest) -> None:
        if isinstance(message, ItemReport):
            self._add_report(worker, message)
        elif isinstance(message, ItemAck):
            if worker in self._ack_steps:
                self.close_consumer(worker)
                self._ack_steps[worker] = message.stop_step
                self._ack_step_counts[message.stop_step] += 1
        elif isinstance(message, StepDemand):
            if message.step > self._demanded_step:
                self._demanded_step = message.step
                for other in self._joined_workers:
                    if self._report_stop_steps[other] <= message.step:
                        self._send_message(other, message)
        else:
            if isinstance(message, RelayedRequest):
                self._open_relays.add((message.peer, worker, message.request_id))
            else:
                self._open_relays.discard((worker, message.peer, message.request_id))
            self._send_message(message.peer, replace(message, peer=worker))

    def close_consumer(self, worker: int) -> None:
        """Keep no item for `worker`. It still serves its own."""
        if (step := self._ack_steps.pop(worker, None)) is not None:
            self._ack_step_counts[step] -= 1
            if not self._ack_step_counts[step]:
                del self._ack_step_counts[step]

    def list_awaited_workers(self) -> list[int]:
        """Return the owners of relayed requests, or else those that delay the next plan."""
        if self._open_relays or not self._reports:
            return sorted({owner for owner, _, _ in self._open_relays})
        reports = self._reports[min(self._reports)]
        return [worker for worker in range(self._worker_count) if worker not in reports]

    def end_waits(self, departed: set[int], describe_departure: Callable[[list[int]], str]) -> None:
        """Answer everything that waits for one of the `departed` workers, which serve no more."""
        for relay in sorted(relay for relay in self._open_relays if relay[0] in departed):
            self._open_relays.remove(relay)
            owner, consumer, request_id = relay
            reply = RelayedReply(owner, request_id, b"", describe_departure([owner]))
            self._send_message(consumer, reply)
        if departed and self._reports:
            stop_step = min(self._report_stop_steps[worker] for worker in departed)
            is_new = not self._plan_end or stop_step < self._plan_end.stop_step
            if is_new and stop_step <= max(self._reports):
                workers = [w for w in sorted(departed) if self._report_stop_steps[w] == stop_step]
                self._plan_end = PlanEnd(stop_step, describe_departure(workers))
                for worker in self._joined_workers:
                    self._send_message(worker, self._plan_end)

    def _add_report(self, worker: int, report: ItemReport) -> None:
        self._addresses[worker] = report.address
        steps = []
        for step_report in report.steps:
            self._reports[step := step_report.step][worker] = step_report
            self._report_stop_steps[worker] = step + 1
            if len(self._reports[step]) == self._worker_count:
                steps.append(step)
        while steps:  # A run's first step does not wait for the plans of the next ones.
            count = min(max(1, self._planned_step_count), _MAX_STEPS_PER_MESSAGE)
            self._send_plans(steps[:count])
            del steps[:count]

    def _send_plans(self, steps: list[int]) -> None:
        planned_steps = [self._plan_step(step) for step in steps]
        self._planned_step_count += len(steps)
        released_step = int(min(self.released_step, steps[0]))
        for worker in range(self._worker_count):
            rank = worker % self._world_size
            plans, owners = [], set[int]()
            for plan, items, owner_ranks, offsets in planned_steps:
                selection = slice(offsets[rank], offsets[rank + 1])
                plans.append(StepPlan(plan.step, plan.summary, items[selection].tobytes()))
                owners.update(owner_ranks[selection])
            owners.discard(rank)
            addresses = {owner: self._addresses[worker - rank + owner] for owner in owners}
            self._send_message(worker, ItemPlans(plans, addresses, released_step))

    def _plan_step(self, step: int) -> tuple[StepPlan, np.ndarray, list[int], list[int]]:
        """Return the step's summary, all ranks' items and their owners, and each rank's offset."""
        reports = self._reports.pop(step)
        parts, field_types = [], dict[str, str]()
        for rank in range(self._world_size):
            parts.append(reports[rank].records)
            field_types |= reports[rank].field_types
        records = np.frombuffer(b"".join(parts), ITEM_RECORD)
        counts = [len(part) // ITEM_RECORD.itemsize for part in parts]
        indices, microbatches, offsets, summary = assign_step(
            records, self._split_count, self._world_size, self._balance
        )
        summary = replace(summary, field_types=field_types)
        owners = np.arange(self._world_size).repeat(counts)[indices]
        columns = (owners, records["slot"][indices], records["fragment"][indices], microbatches)
        items = np.stack(columns, axis=1, dtype="<i8")
        return StepPlan(step, summary, b""), items, owners.tolist(), offsets.tolist()
