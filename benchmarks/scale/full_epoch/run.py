"""One run, from a resume to a preemption. Runs share nothing but the checkpoint location."""

import secrets
import time
from itertools import chain

import numpy as np

from benchmarks.scale.hosts import HostPool
from exactstream.checkpoint.records import CheckpointEntry
from exactstream.checkpoint.run_log import RunLog, RunLogSettings
from exactstream.coordination.coordinator.collector import CheckpointCollector
from exactstream.coordination.coordinator.validating_planner import ValidatingPlanner
from exactstream.coordination.messages import CheckpointOutcome, RunSettings
from exactstream.order.events import PlannerEvent, SummaryRequest
from exactstream.order.settings import JobSettings
from exactstream.storage import Store


def _raise_refusal(_: int, outcome: CheckpointOutcome) -> None:
    raise outcome.error.to_error()


class Run:
    def __init__(self, settings: JobSettings, world_size: int, store: Store, hosts: HostPool):
        log_settings = RunLogSettings(settings, world_size, secrets.token_hex(16), time.time())
        self._log = RunLog(store, log_settings)
        self.start = self._log.start_run(self._log.read_resume_point()).state
        self.step = self.start.step
        self.exhausted_rounds: set[int] = set()  # Each starts with a rebalance or the tail.
        self._hosts = hosts
        self._inboxes = [[] for _ in range(world_size)]
        self._planner = ValidatingPlanner(settings, self.start, world_size, self._queue_event)
        self._collector = CheckpointCollector(
            RunSettings(settings, world_size), self._planner, 1, _raise_refusal
        )
        hosts.call_all("start_ranks", self.start, world_size)

    def exchange_events(self, stop_step: int, *, is_lost: bool = False) -> bool:
        """Advance every rank by one window. Return whether all are at `stop_step` or the end."""
        host_count = self._hosts.host_count
        inboxes, self._inboxes = self._inboxes, [[] for _ in self._inboxes]
        arguments = [(inboxes[i::host_count], stop_step, is_lost) for i in range(host_count)]
        results = list(chain.from_iterable(self._hosts.call_each("advance_ranks", arguments)))
        for rank, events, _ in results:
            for event in events:
                self._planner.handle_event(rank, event)
        return all(is_done for _, _, is_done in results)

    def take_step_totals(self, stop_step: int) -> np.ndarray:
        """Return the row count and digest of each step consumed since the last call."""
        totals = sum(self._hosts.call_all("take_step_totals", self.step, stop_step))
        totals = totals[: np.count_nonzero(totals[:, 0])]
        self.step += len(totals)
        return totals

    def save_checkpoint(self, missing_rank: int | None = None) -> CheckpointEntry | None:
        """Commit what the collector merges from the reports of all ranks but `missing_rank`."""
        for rank, report in chain.from_iterable(self._hosts.call_all("create_reports")):
            if rank != missing_rank:
                self._collector.add_report(rank, report, 0)
        for merged in self._collector.take_merged():
            entry = self._log.commit_checkpoint(*merged[1:])
            self._log.maintain_location()
            return entry
        return None

    def _queue_event(self, rank: int, event: PlannerEvent) -> None:
        self._inboxes[rank].append(event)
        if isinstance(event, SummaryRequest):
            self.exhausted_rounds.add(event.round_index)
