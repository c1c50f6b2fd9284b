"""The run's side of the order: confirms rounds, rebalances splits and ends epochs."""

from collections import Counter
from collections.abc import Callable, Iterable

from msgspec.structs import replace

from exactstream.errors import ConfigurationError, TooManyBadRowsError, TransformError
from exactstream.order.epoch_steps import EpochSteps
from exactstream.order.events import (
    Confirmation,
    PlannerEvent,
    Progress,
    SequencerEvent,
    SplitSummary,
    SummaryReport,
    SummaryRequest,
)
from exactstream.order.frozen.transitions_v1 import RulesV1
from exactstream.order.live_weights import WeightQueue
from exactstream.order.ownership import get_owned_splits, get_owner
from exactstream.order.schedule import create_next_phase, create_schedule
from exactstream.order.settings import JobSettings, SourceSettings
from exactstream.order.state import NONDETERMINISM_MESSAGE, JobState, LiveWeights, Phase
from exactstream.order.transitions import PhaseTables, SourceSummaries, Transition, TransitionRules
from exactstream.order.transitions_v2 import RulesV2

_MAX_SMALL_SOURCE_BYTES = 4 << 20


def _create_rules(settings: JobSettings, state: JobState) -> TransitionRules:
    if state.phase.order_version == 1:
        return RulesV1(settings, state.split_count)
    return RulesV2(settings, state, create_next_phase(state).first_item)


def check_bad_row_count(
    settings: JobSettings, source: SourceSettings, epoch: int, bad_row_count: int
) -> None:
    """Raise `TooManyBadRowsError` if an epoch's known bad rows exceed the limit."""
    if bad_row_count == (row_count := source.row_count):
        raise TooManyBadRowsError(f"all {row_count} rows of source {source.name!r} are bad")
    if bad_row_count > (limit := settings.get_bad_row_limit(row_count)):
        raise TooManyBadRowsError(
            f"{bad_row_count} of the {row_count} rows of source {source.name!r} are bad in epoch "
            f"{epoch}; max_bad_row_fraction={settings.max_bad_row_fraction} allows {limit}"
        )


class Planner:
    """Decides each phase from the `Sequencer` events of all workers.

    Worker `replica_index * world_size + rank` is a replica of `rank`.

    Attributes:
        weight_queue: Call `check_weight_queue` after changing it.
        sends_early_changes: Whether a `PhaseChange` may precede `Sequencer.can_change_phase`.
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
        self.weight_queue = WeightQueue()
        self._awaits_answer = False
        self.sends_early_changes = False
        self._settings = settings
        self._world_size = world_size
        self._worker_count = world_size * replica_count
        self._send_event = send_event
        self._phases = {0: PhaseTables(state.phase, state.split_tables, state.token_ranges)}
        self._schedule = create_schedule(state.phase, state.split_count)
        self._rules = _create_rules(settings, state)
        self._epoch_steps = EpochSteps(settings, state)
        epochs = (*(s.epoch for s in state.phase.sources), *(r.epoch for r in state.withheld_rows))
        self._last_skip_epoch = max(epochs)  # Later epochs have no withheld rows.
        self._progress: dict[int, Progress] = {}
        # How many workers are at each (ready round, is exhausted), to find the minimum quickly.
        self._progress_counts: Counter[tuple[int, bool]] = Counter()
        self._request: SummaryRequest | None = None
        # The phase that an early change has ended, and the workers that have not reached its end.
        self._early_end, self._lagging_workers = (0, 0), set[int]()
        self._summaries: dict[int, dict[int, list[SplitSummary]]] = {}  # By worker.
        self._source_summaries: dict[int, SourceSummaries] = {}  # Of the completed requests.

    @property
    def is_finished(self) -> bool:
        return not self._schedule.shares

    @property
    def evaluated_round(self) -> int:
        """No worker needs another one, as for a `FailureReply`, to assemble the earlier rounds."""
        return self._early_end[1] - 1 if self._lagging_workers else self.confirmed_round

    @property
    def phase(self) -> Phase:
        return self._schedule.phase

    def handle_event(self, worker: int, event: SequencerEvent) -> None:
        """Process one event. An exception ends the run on every rank."""
        if isinstance(event, Progress):
            if (event.phase_index, event.ready_round) >= self._early_end:
                self._lagging_workers.discard(worker)
            if event.phase_index == self.phase_index and self._request is None:
                self._record_progress(worker, event)
        elif isinstance(event, SummaryReport):
            self._summaries[worker] = event.summaries
        if self._request and self._can_rebalance():
            self._rebalance_splits(self._request)

    def check_weight_queue(self) -> None:
        if self._awaits_answer or self.weight_queue.list_pending(self.phase):
            self._advance_round()

    def _advance_round(self) -> None:
        """Confirm the round for which all workers are ready, or end the phase."""
        self._awaits_answer = self.phase.live_weights.number == self.weight_queue.unanswered_number
        if self._awaits_answer or self._request or len(self._progress) < self._worker_count:
            return
        ready_round, is_exhausted = min(self._progress_counts)
        if self._change_weights(ready_round):
            return
        has_advanced, self.confirmed_round = ready_round > self.confirmed_round, ready_round
        if self._schedule.stale_tails:
            self._send_request(self._schedule.stale_tails, needs_lengths=True)
        elif ready_round == self._schedule.stop_round:
            self._end_phase(ready_round)
        elif is_exhausted:
            self._request_summaries()
        elif has_advanced:
            self._broadcast_event(Confirmation(ready_round))

    def list_awaited_workers(self) -> list[int]:
        """Return the workers whose events the next confirmation needs."""
        workers = range(self._worker_count)
        if self._lagging_workers:
            return sorted(self._lagging_workers)
        if self._request:
            return [worker for worker in workers if worker not in self._summaries]
        if len(self._progress) < self._worker_count:
            return [] if self.is_finished else [w for w in workers if w not in self._progress]
        slowest = Progress(self.phase_index, self.confirmed_round)
        return [worker for worker in workers if self._progress[worker] == slowest]

    def find_phase_index(self, slot: int, reported_index: int | None = None) -> int | None:
        """Return the phase of a `StepBoundary`, or None until its last round is confirmed."""
        if reported_index is not None:
            return reported_index
        split_count = self.start.split_count
        if slot > self.confirmed_round * split_count:
            return None
        return max(i for i, p in self._phases.items() if p.phase.first_round * split_count < slot)

    def get_phase(self, phase_index: int) -> PhaseTables:
        return self._phases[phase_index]

    def release_phases(self, phase_index: int) -> PhaseTables:
        """Return a phase and forget the earlier ones, which no later checkpoint can need."""
        self._phases = {i: tables for i, tables in self._phases.items() if i >= phase_index}
        return self._phases[phase_index]

    def _broadcast_event(self, event: PlannerEvent) -> None:
        for worker in range(self._worker_count):
            self._send_event(worker, event)

    def _record_progress(self, worker: int, progress: Progress) -> None:
        if previous := self._progress.get(worker):
            key = (previous.ready_round, previous.exhausted_sources != ())
            self._progress_counts[key] -= 1
            if not self._progress_counts[key]:
                del self._progress_counts[key]
        self._progress[worker] = progress
        self._progress_counts[progress.ready_round, progress.exhausted_sources != ()] += 1
        # Otherwise the minimum is unchanged, and finding it takes a pass over all rounds.
        if not (previous and (self.confirmed_round, False) in self._progress_counts):
            self._advance_round()

    def _find_free_round(self) -> int:
        """Return the first round in which a phase for new weights can start."""
        return max(self.confirmed_round, -(-self.start.slot // self.start.split_count))

    def _change_weights(self, ready_round: int) -> bool:
        """Start a phase that accepts or refuses the queue's changes. Return whether it did."""
        queue, rules, schedule = self.weight_queue, self._rules, self._schedule
        if not (changes := queue.list_pending(schedule.phase)) or schedule.stale_tails:
            return False
        if (first_round := self._find_free_round()) > ready_round:
            return False
        if first_round == schedule.stop_round:
            return False
        assert isinstance(rules, RulesV2)
        phase = schedule.create_next_phase(first_round * self.start.split_count)
        for change in changes:
            try:
                phase = rules.add_weights(phase, change, queue)
            except ConfigurationError as error:
                queue.reasons[change.number] = str(error)
                entries = phase.live_weights.entries
                phase = replace(phase, live_weights=LiveWeights(change.number, 0, entries))
        self.confirmed_round = first_round
        self._change_phase(Transition(phase, {}, {}))
        return True

    def _end_phase(self, stop_round: int) -> None:
        self.confirmed_round, stop_slot = stop_round, stop_round * self.start.split_count
        self._change_phase(self._rules.end_phase(self._schedule, stop_slot))

    def _request_summaries(self) -> None:
        if self.confirmed_round * self.start.split_count < self.start.slot:
            raise TransformError(NONDETERMINISM_MESSAGE)
        exhausted = {
            source_index
            for progress in self._progress.values()
            if progress.ready_round == self.confirmed_round
            for source_index in progress.exhausted_sources
        }
        indices = self._rules.select_sources(exhausted)
        self._send_request(indices, needs_lengths=all(map(self._is_small_source, indices)))

    def _is_small_source(self, index: int) -> bool:
        """Whether evaluating its remaining rows costs less than a second request for its tail."""
        phase = self._schedule.phase
        source = phase.sources[index].settings
        has_tails = self._settings.is_mixture and phase.order_version > 1
        is_small = source.decoded_byte_count <= _MAX_SMALL_SOURCE_BYTES
        return has_tails and is_small and source.row_count <= self.start.split_count

    def _send_request(self, source_indices: Iterable[int], *, needs_lengths: bool) -> None:
        self._summaries.clear()
        self._request = SummaryRequest(self.confirmed_round, tuple(source_indices), needs_lengths)
        self._broadcast_event(self._request)

    def _can_rebalance(self) -> bool:
        return self._request is not None and len(self._summaries) == self._worker_count

    def _rebalance_splits(self, request: SummaryRequest) -> None:
        """Move positions between splits or start tails. A tail can need a second request."""
        phase = self._schedule.create_next_phase(request.round_index * self.start.split_count)
        summaries = self._source_summaries
        for index in request.source_indices:
            summaries[index] = self._merge_summaries(index)
            self._check_bad_row_count(
                index, sum(s.bad_row_count for s in summaries[index].values())
            )
        for index, values in summaries.items():
            source = phase.sources[index]
            if partition := next((s.next_partition for s in values.values()), None):
                settings = source.settings.add_partitions((*source.settings.partitions, partition))
                phase = phase.replace_sources({index: replace(source, settings=settings)})
        tables = self._phases[self.phase_index]._replace(phase=phase)
        if not request.needs_lengths and (
            indices := [i for i in summaries if self._rules.needs_lengths(tables, i, summaries[i])]
        ):
            self._send_request(indices, needs_lengths=True)
            return
        transition = self._rules.rebalance_sources(tables, summaries)
        tail_counts = create_schedule(transition.phase, self.start.split_count).tail_counts
        for index in sorted(summaries.keys() & tail_counts):
            self._check_item_count(index, int(tail_counts[index].sum()))
        has_only_tails = summaries.keys() <= tail_counts.keys() and not self._schedule.stale_tails
        self._change_phase(transition)
        # Only these sources lacked an item in this round, and a tail has all of its items.
        is_ready = has_only_tails and self._settings.is_mixture and phase.order_version > 1
        is_ready &= not self.weight_queue.list_pending(self.phase)  # It may start in this round.
        if self.sends_early_changes and is_ready and not self._schedule.stale_tails:
            stop_round = self._schedule.stop_round
            if stop_round is not None and stop_round <= request.round_index + 1:
                self._early_end = (self.phase_index, stop_round)
                self._lagging_workers = set(range(self._worker_count))
                self._end_phase(stop_round)

    def _merge_summaries(self, source_index: int) -> SourceSummaries:
        """Take each split's summary from its owner. Raise `ValueError` unless each has one."""
        split_ids: list[list[int]] = [[] for _ in range(self._world_size)]
        for split_id, ranges in enumerate(
            self._phases[self.phase_index].split_tables[source_index]
        ):
            if ranges:
                split_ids[get_owner(split_id, self._world_size)].append(split_id)
        merged: dict[int, SplitSummary] = {}
        for rank, owned in enumerate(split_ids):
            reported = self._summaries[rank].get(source_index, [])
            if len(reported) != len(owned):
                raise ValueError(
                    f"rank {rank} owns {len(owned)} splits but reported {len(reported)}"
                )
            merged.update(zip(owned, reported, strict=True))
        return merged

    def _check_bad_row_count(self, source_index: int, bad_row_count: int) -> None:
        source = self._schedule.phase.sources[source_index]
        if source.epoch == self.start.phase.sources[source_index].epoch:
            bad_row_count += self.start.bad_row_counts[source_index]
        check_bad_row_count(self._settings, source.settings, source.epoch, bad_row_count)

    def _check_item_count(self, source_index: int, tail_count: int) -> None:
        source, settings = self._schedule.phase.sources[source_index], self._settings
        if source.position_count < source.settings.row_count:
            return  # A partial epoch may be shorter than a step.
        is_endless = source.settings.epoch_count is None
        if self.start.omitted_steps and not (is_endless and source.epoch > self._last_skip_epoch):
            return  # So may an epoch whose rows are withheld.
        if not is_endless and len(self._schedule.phase.sources) > 1:
            return  # The other sources fill in.
        item_count = tail_count
        if any(s.cursor or s.token_offset for s in self._source_summaries[source_index].values()):
            item_count += (self.confirmed_round - source.epoch_first_round) * self.start.split_count
        elif source.is_in_tail:
            return  # It was checked before its tail reset the token offsets.
        # A job with an end may drop its last epochs after a scheduled change of the batch size.
        step = self._epoch_steps.first_step if is_endless else self.start.step
        batch_size = settings.get_batch_size(step)
        if item_count < (batch_size if settings.drop_last and not settings.is_mixture else 1):
            raise ConfigurationError(
                f"epoch {source.epoch} of source {source.settings.name!r} yields no step: it has "
                f"{item_count} {'sequences' if settings.packing else 'good rows'}, with "
                f"global_batch_size={batch_size} and drop_last={settings.drop_last}. Change "
                "those, or the source's filter or exclusions"
            )

    def _change_phase(self, transition: Transition) -> None:
        phase = transition.phase
        old, split_count = self._phases[self.phase_index], self.start.split_count
        self.phase_index += 1
        self._phases[self.phase_index] = transition.apply_to(old)
        if isinstance(self._rules, RulesV2) and phase.live_weights != old.phase.live_weights:
            self._rules.follow_weights(phase)
        self._epoch_steps.end_phase(self._schedule, phase)
        self._schedule = create_schedule(phase, split_count)
        self._request = None
        self._summaries.clear()
        self._source_summaries.clear()
        self._progress.clear()
        self._progress_counts.clear()
        change, world_size = transition.describe_change(old.phase), self._world_size
        for worker in range(self._worker_count):
            split_ids = get_owned_splits(split_count, worker % world_size, world_size)
            self._send_event(worker, change.select_splits(split_ids))
