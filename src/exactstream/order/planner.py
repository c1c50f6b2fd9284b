"""The run's side of the order: confirms rounds, rebalances splits and ends epochs."""

from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from exactstream.errors import ConfigurationError, TransformError
from exactstream.order.auditor import TransformAuditor
from exactstream.order.events import (
    Confirmation,
    PhaseChange,
    PlannerEvent,
    Progress,
    SequencerEvent,
    SplitSummary,
    SummaryReport,
    SummaryRequest,
)
from exactstream.order.schedule import Schedule, encode_tail_counts, spread_splits
from exactstream.order.shuffle import derive_key
from exactstream.order.splits import (
    Ranges,
    count_positions,
    create_split_table,
    divide_evenly,
    move_suffixes,
)
from exactstream.order.state import NONDETERMINISM_MESSAGE, JobSettings, JobState, Phase

T = TypeVar("T")


class PhaseTables(NamedTuple):
    phase: Phase
    split_tables: list[list[Ranges]]


def merge_by_owner(rank_values: Sequence[Sequence[T]], split_count: int) -> list[T]:
    """Take each split's value from the rank that owns it. Raise unless each has exactly one."""
    world_size = len(rank_values)
    for rank, values in enumerate(rank_values):
        if len(values) != (owned_count := len(range(rank, split_count, world_size))):
            raise ValueError(f"rank {rank} owns {owned_count} splits but reported {len(values)}")
    return [rank_values[i % world_size][i // world_size] for i in range(split_count)]


def compute_length_changes(
    table: Sequence[Ranges], summaries: Sequence[SplitSummary], split_order: Iterable[int]
) -> list[int]:
    """Return how many positions each split gains when the movable ones are divided evenly.

    The remainder of that division goes to the first splits of `split_order`.
    """
    lengths = [count_positions(r) - s.fixed_length for r, s in zip(table, summaries, strict=True)]
    unassigned_count = sum(lengths)
    changes = []
    for length, summary in zip(lengths, summaries, strict=True):
        granted_count = min(summary.requested_count, unassigned_count)
        unassigned_count -= granted_count
        changes.append(granted_count - length)
    shares = divide_evenly(unassigned_count, len(table))
    for split_id, share in zip(split_order, shares, strict=True):
        changes[split_id] += share
    return changes


class Planner:
    """Decides each phase from the `Sequencer` events of all workers.

    Worker `replica_index * world_size + rank` is a replica of `rank`.
    """

    def __init__(
        self,
        settings: JobSettings,
        state: JobState,
        world_size: int,
        send_event: Callable[[int, PlannerEvent], None],
        replica_count: int = 1,
    ) -> None:
        self.start = state
        self.confirmed_round = state.slot // state.split_count
        self.phase_index = 0
        self._settings = settings
        self._world_size = world_size
        self._worker_count = world_size * replica_count
        self._send_event = send_event
        self._phases = {0: PhaseTables(state.phase, state.split_tables)}
        self._schedule = Schedule(state.phase, state.split_count)
        self._progress: dict[int, Progress] = {}
        # How many workers are at each (ready round, is exhausted), to find the minimum quickly.
        self._progress_counts: Counter[tuple[int, bool]] = Counter()
        self._request: SummaryRequest | None = None
        self._summaries: dict[int, list[SplitSummary]] = {}
        self.auditor = TransformAuditor(settings, state, world_size, self._worker_count, send_event)

    @property
    def is_finished(self) -> bool:
        return not self._schedule.shares

    def handle_event(self, worker: int, event: SequencerEvent) -> None:
        """Process one event. An exception ends the run on every rank."""
        self.auditor.add_worker(worker)
        if isinstance(event, Progress):
            if event.phase_index == self.phase_index and self._request is None:
                self._record_progress(worker, event)
        elif isinstance(event, SummaryReport):
            self._summaries[worker] = event.summaries
        else:
            self.auditor.handle_event(worker, event)
        if self._request and len(self._summaries) == self._worker_count and self.auditor.is_idle:
            self._rebalance_splits(self._request)

    def list_awaited_workers(self) -> list[int]:
        """Return the workers whose events the next confirmation needs."""
        workers = range(self._worker_count)
        if self._request:
            missing = [worker for worker in workers if worker not in self._summaries]
            return missing or self.auditor.list_awaited_workers()
        if len(self._progress) < self._worker_count:
            return [] if self.is_finished else [w for w in workers if w not in self._progress]
        slowest = Progress(self.phase_index, self.confirmed_round)
        return [worker for worker in workers if self._progress[worker] == slowest]

    def find_phase_index(self, slot: int) -> int | None:
        """Return the phase that includes `slot - 1`, or None until that round is confirmed."""
        split_count = self.start.split_count
        if slot > self.confirmed_round * split_count:
            return None
        return max(i for i, p in self._phases.items() if p.phase.first_round * split_count < slot)

    def release_phases(self, phase_index: int) -> PhaseTables:
        """Return a phase and forget the earlier ones, which no later checkpoint can need."""
        self._phases = {i: tables for i, tables in self._phases.items() if i >= phase_index}
        return self._phases[phase_index]

    def _broadcast_event(self, event: PlannerEvent) -> None:
        for worker in range(self._worker_count):
            self._send_event(worker, event)

    def _record_progress(self, worker: int, progress: Progress) -> None:
        if previous := self._progress.get(worker):
            key = (previous.ready_round, previous.exhausted_source is not None)
            self._progress_counts[key] -= 1
            if not self._progress_counts[key]:
                del self._progress_counts[key]
        self._progress[worker] = progress
        self._progress_counts[progress.ready_round, progress.exhausted_source is not None] += 1
        if len(self._progress) < self._worker_count:
            return
        if previous and (self.confirmed_round, False) in self._progress_counts:
            return  # The minimum is unchanged, and finding it takes a pass over all rounds.
        ready_round, is_exhausted = min(self._progress_counts)
        has_advanced, self.confirmed_round = ready_round > self.confirmed_round, ready_round
        if ready_round == self._schedule.stop_round:
            self._end_tail_phase()
        elif is_exhausted:
            self._request_summaries()
        elif has_advanced:
            self._broadcast_event(Confirmation(ready_round))

    def _request_summaries(self) -> None:
        if self.confirmed_round * self.start.split_count < self.start.slot:
            raise TransformError(NONDETERMINISM_MESSAGE)
        source_index = min(
            progress.exhausted_source
            for progress in self._progress.values()
            if progress.ready_round == self.confirmed_round
            and progress.exhausted_source is not None
        )
        self._request = SummaryRequest(self.confirmed_round, source_index)
        self._broadcast_event(self._request)

    def _rebalance_splits(self, request: SummaryRequest) -> None:
        """Move positions between a source's splits or, if none can move, start its tail."""
        index = request.source_index
        rank_summaries = [self._summaries[rank] for rank in range(self._world_size)]
        summaries = merge_by_owner(rank_summaries, self.start.split_count)
        self._check_bad_row_count(index, sum(summary.bad_row_count for summary in summaries))
        tables = self._phases[self.phase_index].split_tables
        slot = request.round_index * self.start.split_count
        phase = self._schedule.create_next_phase(slot, ends_epochs=False)
        changes = compute_length_changes(tables[index], summaries, self._get_split_order(index))
        if any(changes):
            self._change_phase(phase, {index: move_suffixes(tables[index], changes)})
            return
        tail_counts = [summary.tail_count for summary in summaries]
        self._check_item_count(index, sum(tail_counts))
        sources = list(phase.sources)
        sources[index] = replace(sources[index], tail_counts=encode_tail_counts(tail_counts))
        self._change_phase(Phase(request.round_index, tuple(sources)), {})

    def _get_split_order(self, source_index: int) -> Iterable[int]:
        """A mixture spreads a source's last rows over the round, so that they fill no step."""
        if not self._settings.is_mixture:
            return range(self.start.split_count)
        source = self._schedule.phase.sources[source_index]
        key = derive_key(source.epoch, *source.settings.name.encode())
        return map(int, spread_splits(self.start.split_count, key))

    def _check_bad_row_count(self, source_index: int, bad_row_count: int) -> None:
        source = self._schedule.phase.sources[source_index]
        if source.epoch == self.start.phase.sources[source_index].epoch:
            bad_row_count += self.start.bad_row_counts[source_index]
        self.auditor.check_bad_row_count(source.settings.name, source.epoch, bad_row_count)

    def _check_item_count(self, source_index: int, tail_count: int) -> None:
        source, settings = self._schedule.phase.sources[source_index], self._settings
        round_count = self.confirmed_round - source.epoch_first_round
        item_count = round_count * self.start.split_count + tail_count
        needs_full_step = settings.drop_last and not settings.is_mixture
        if item_count < (settings.global_batch_size if needs_full_step else 1):
            raise ConfigurationError(
                f"epoch {source.epoch} of source {source.settings.name!r} yields no step: it has "
                f"{item_count} {'sequences' if settings.packing else 'good rows'}, with "
                f"global_batch_size={settings.global_batch_size} and drop_last={settings.drop_last}"
            )

    def _end_tail_phase(self) -> None:
        split_count, old_sources = self.start.split_count, self._schedule.phase.sources
        slot = self.confirmed_round * split_count
        phase = self._schedule.create_next_phase(slot, ends_epochs=True)
        new_tables = {
            index: create_split_table(source.settings.row_count, split_count)
            for index, source in enumerate(phase.sources)
            if source.epoch != old_sources[index].epoch
        }
        self._change_phase(phase, new_tables)

    def _change_phase(self, phase: Phase, new_tables: dict[int, list[Ranges]]) -> None:
        old_tables = self._phases[self.phase_index].split_tables
        tables = [new_tables.get(index, table) for index, table in enumerate(old_tables)]
        self.phase_index += 1
        self._phases[self.phase_index] = PhaseTables(phase, tables)
        self._schedule = Schedule(phase, self.start.split_count)
        self._request = None
        self._summaries.clear()
        self._progress.clear()
        self._progress_counts.clear()
        for worker in range(self._worker_count):
            owned = slice(worker % self._world_size, None, self._world_size)
            ranges = {index: table[owned] for index, table in new_tables.items()}
            self._send_event(worker, PhaseChange(phase, ranges))
