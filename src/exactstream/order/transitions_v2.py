"""Rebalances, tails, the ends of passes and changes of the mix from order version 2 on."""

import heapq
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Mapping
from functools import partial
from itertools import groupby

from msgspec.structs import replace

from exactstream.errors import ConfigurationError
from exactstream.order.batch_sizes import create_schedule_view
from exactstream.order.changes import (
    check_weights,
    count_built_items,
    find_weight_step,
    list_change_steps,
    set_column_layout,
    set_weights,
)
from exactstream.order.live_weights import (
    WeightChange,
    WeightQueue,
    add_entries,
    find_replaced_names,
    merge_live_weights,
    select_weights,
)
from exactstream.order.mixer import Mixer
from exactstream.order.row_changes import withhold_deferred_rows
from exactstream.order.schedule_base import Schedule, compute_shares
from exactstream.order.schedule_v2 import get_phase_mixer
from exactstream.order.settings import JobSettings
from exactstream.order.splits import Ranges, divide_proportionally, move_suffixes
from exactstream.order.state import JobState, Phase, SourcePhase, needs_lookahead, selects_rows
from exactstream.order.tails import Tail
from exactstream.order.transitions import (
    PhaseTables,
    SourceSummaries,
    Transition,
    count_movable_positions,
    equalize_splits,
    list_summaries,
)

# A tail starts when the movable positions would last this many rounds. Its rows are evaluated
# twice. Below 2, a rebalance could not grant every request. See journal/tails-and-mixtures.md.
_TAIL_ROUND_COUNT = 2


def reset_placement(phase: Phase) -> Phase:
    """Cancel the plans that depend on the previous mix or item size. No position moves yet."""
    return phase.replace_sources(
        {
            index: replace(
                source, tail_item_count=0 if source.tail_item_count == 0 else None, is_remixed=True
            )
            for index, source in enumerate(phase.sources)
            if source.stripes
        }
    )


def has_other_mix(phase: Phase, schedule: Schedule) -> bool:
    mix = (compute_shares(phase.sources), phase.column_layout)
    return mix != (schedule.shares, schedule.phase.column_layout)


def start_mix(phase: Phase, previous: Phase, split_count: int) -> Phase:
    """Apply `reset_placement`. From order version 4 on, carry the errors of the previous mix."""
    if phase.order_version >= 4:
        errors = get_phase_mixer(previous, split_count).compute_errors(phase.first_item)
        sources = (
            replace(source, share_error=source.share_error + errors.get(index, 0))
            for index, source in enumerate(phase.sources)
        )
        phase = replace(phase, sources=tuple(sources), mix_first_item=phase.first_item)
    return reset_placement(phase)


def start_passes(phase: Phase, split_count: int) -> Transition:
    """Give positions to each active source that is between two passes."""
    mixer, sources, tables = get_phase_mixer(phase, split_count), {}, {}
    for index in compute_shares(phase.sources):
        if (source := phase.sources[index]).stripes:
            continue
        split_ids, rates = mixer.compute_split_rates(index)
        position = source.first_position
        lengths = divide_proportionally(source.position_limit - position, rates.tolist())
        table: list[Ranges] = [()] * split_count
        for split_id, length in zip(split_ids.tolist(), lengths, strict=True):
            if length:
                table[split_id] = ((position, position + length),)
                position += length
        stripes = tuple((length, len(list(run))) for length, run in groupby(lengths) if length)
        sources[index], tables[index] = replace(source, stripes=stripes), table
    return Transition(phase.replace_sources(sources), tables, {})


class _SourceSplits:
    """The splits that have slots of a source, followed by those that only hold its positions."""

    def __init__(
        self,
        table: list[Ranges],
        mixer: Mixer,
        index: int,
        summaries: SourceSummaries,
        is_packed: bool,
    ) -> None:
        split_ids, rates = (values.tolist() for values in mixer.compute_split_rates(index))
        self._table = table
        self._rates: list[int] = rates
        self._split_ids: list[int] = split_ids + sorted(summaries.keys() - split_ids)
        self._ranges = [table[split_id] for split_id in self._split_ids]
        splits = list_summaries(summaries, self._split_ids, is_packed=is_packed)
        self._lengths = count_movable_positions(self._ranges, splits)
        del splits[len(rates) :]
        self._requests = [s.requested_count if is_packed else 1 for s in splits]
        round_length = sum(max(1, s.fixed_length - s.cursor) if is_packed else 1 for s in splits)
        self.is_near_end = sum(self._lengths) <= _TAIL_ROUND_COUNT * round_length

    def fill_empty_splits(self) -> list[Ranges] | None:
        """Give each split without movable positions some of the longest split's.

        After a change of the mix, this cuts far fewer ranges than `divide_positions` would.
        """
        lengths = list(self._lengths)
        donors = [(-length, i) for i, length in enumerate(lengths)]
        heapq.heapify(donors)
        for i, target in enumerate(divide_proportionally(sum(lengths), self._rates)):
            if not lengths[i]:
                donor = donors[0][1]
                lengths[i] = min(target, lengths[donor] // 2)
                lengths[donor] -= lengths[i]
                heapq.heapreplace(donors, (-lengths[donor], donor))
        return None if lengths == self._lengths else self._move_positions(lengths)

    def divide_positions(self) -> list[Ranges]:
        """Grant the requests, and divide the other movable positions by the splits' rates."""
        shares = divide_proportionally(sum(self._lengths) - sum(self._requests), self._rates)
        lengths = [request + share for request, share in zip(self._requests, shares, strict=True)]
        return self._move_positions(lengths + [0] * (len(self._lengths) - len(lengths)))

    def _move_positions(self, lengths: list[int]) -> list[Ranges]:
        changes = [new - old for new, old in zip(lengths, self._lengths, strict=True)]
        table, moved = list(self._table), move_suffixes(self._ranges, changes)
        for split_id, ranges in zip(self._split_ids, moved, strict=True):
            table[split_id] = ranges
        return table


class RulesV2:
    """Implements `TransitionRules` for a run that starts from `state` with item `first_item`.

    All of its step numbers are schedule steps.
    """

    def __init__(self, settings: JobSettings, state: JobState, first_item: int) -> None:
        self._arguments, state, consumed_count = create_schedule_view(settings, state)
        self._settings = merge_live_weights(self._arguments, state.phase.live_weights)
        self._split_count = state.split_count
        self._set_reference_step(state, first_item - consumed_count)
        # Otherwise a round takes one row from every split, and equal lengths end in one round.
        self._moves_tails = settings.is_mixture or settings.packing is not None

    def select_sources(self, exhausted_sources: Iterable[int]) -> tuple[int, ...]:
        return tuple(sorted(exhausted_sources))

    def needs_lengths(self, tables: PhaseTables, index: int, summaries: SourceSummaries) -> bool:
        if tables.phase.sources[index].is_in_tail:
            return True
        return self._moves_tails and self._describe_splits(tables, index, summaries).is_near_end

    def rebalance_sources(
        self, tables: PhaseTables, summaries: Mapping[int, SourceSummaries]
    ) -> Transition:
        if not self._moves_tails:
            return self._equalize_only_source(tables, summaries[0])
        phase, packing = tables.phase, self._settings.packing
        mixer = get_phase_mixer(phase, self._split_count)
        sources, new_tables, token_ranges = {}, {}, {}
        for index, source_summaries in summaries.items():
            source = phase.sources[index]
            if self.needs_lengths(tables, index, source_summaries):
                tail = Tail(
                    tables.split_tables[index],
                    tables.token_ranges.get(index, {}),
                    source_summaries,
                    packing.sequence_length if packing else 1,
                    splits_rows=packing is None or packing.split_documents,
                    selects_rows=selects_rows(self._settings, phase),
                )
                sources[index] = replace(source, is_in_tail=True, tail_item_count=tail.item_count)
                if tail.item_count:
                    items = mixer.list_items(index, phase.first_item, tail.item_count)
                    split_ids = (items % self._split_count).tolist()
                    new_tables[index], token_ranges[index] = tail.distribute_items(split_ids)
            else:
                splits = self._describe_splits(tables, index, source_summaries)
                filled_table = splits.fill_empty_splits() if source.is_remixed else None
                new_tables[index] = filled_table or splits.divide_positions()
                sources[index] = replace(source, is_remixed=False)
        return Transition(phase.replace_sources(sources), new_tables, token_ranges)

    def end_phase(self, schedule: Schedule, stop_slot: int) -> Transition:
        phase, split_count = schedule.create_next_phase(stop_slot), self._split_count
        ended: dict[int, SourcePhase] = {}
        if phase.first_item == phase.stop_item and not _ends_job_first(phase):
            # A pass that ends here too does so in the next phase, as it would after a resume.
            step = self._change_steps[phase.first_item]
            later_items = (item for item in self._change_steps if item > phase.first_item)
            phase = replace(self._apply_step(phase, step), stop_item=next(later_items, None))
            phase = set_column_layout(self._settings, phase, split_count, step)
        else:
            for index in schedule.shares:
                if phase.sources[index].tail_item_count == 0:
                    assert not phase.sources[index].needs_partition
                    ended[index] = _end_pass(phase.sources[index], phase.first_round)
            phase = phase.replace_sources(ended)
            if phase.stop_item is not None:  # The ended sources may have been the last active ones.
                step = self._change_steps[phase.stop_item] - 1
                for steps in reversed(self._state.omitted_steps):  # Their weights apply later.
                    step = steps.start - 1 if steps.start <= step < steps.stop else step
                phase = self._apply_step(phase, step)
            if not self._settings.is_mixture and not phase.sources[0].first_position:
                phase = self._start_job_epoch(phase)
        if has_other_mix(phase, schedule):
            phase = start_mix(phase, schedule.phase, split_count)
        phase, tables, _ = start_passes(phase, split_count)
        empty_table: list[Ranges] = [()] * split_count
        return Transition(phase, dict.fromkeys(ended, empty_table) | tables, {})

    def add_weights(self, phase: Phase, change: WeightChange, queue: WeightQueue) -> Phase:
        """Return `phase`, which has no item yet, with `change` at a step that starts later.

        A recorded change whose step this branch of the job has passed applies at the first such.

        Raises:
            ConfigurationError: The change is invalid, or its step has started.
        """
        state, item_count = self._state, phase.first_item - self._first_item
        count_items = partial(count_built_items, self._settings, state)
        last_step = max([state.step, *(steps.stop for steps in state.omitted_steps)]) + item_count
        steps = range(state.step, last_step + 1)
        next_step = steps.start + bisect_right(steps, item_count, key=count_items)
        # If later weights have applied early, an entry before theirs would have done so instead.
        settings = merge_live_weights(self._arguments, phase.live_weights)
        first_step = find_weight_step(settings, phase, next_step - 1) + 1
        first_step = max(first_step, queue.min_step * (change.argument_keys is None))
        weights = select_weights(self._arguments, change)
        if (step := change.step or first_step) < first_step:
            later = [other for other in queue.changes if other.number > change.number]
            replaced = find_replaced_names(self._arguments, phase, later, step, first_step)
            weights = {name: weight for name, weight in weights.items() if name not in replaced}
            if change.argument_keys is None or not weights:
                raise ConfigurationError(
                    f"step {step} is already planned; the first that can change is {first_step}"
                )
            step = first_step
        live = add_entries(phase.live_weights, change.number, step, weights, next_step - 1)
        sources = merge_live_weights(self._arguments, live).sources
        check_weights([(source.weight, source.weight_changes) for source in sources], step)
        stop_item = self._first_item + count_items(step)
        if phase.stop_item is not None:
            stop_item = min(stop_item, phase.stop_item)
        return replace(phase, live_weights=live, stop_item=stop_item)

    def follow_weights(self, phase: Phase) -> None:
        """Call this for each phase with other `live_weights` than the one before."""
        self._settings = merge_live_weights(self._arguments, phase.live_weights)
        self._set_reference_step(self._state, self._first_item)

    def _set_reference_step(self, state: JobState, first_item: int) -> None:
        """Record that `state.step` starts with `first_item`. Later steps are counted from there."""
        self._state, self._first_item = state, first_item
        self._change_steps = list_change_steps(self._settings, state, first_item)

    def _apply_step(self, phase: Phase, step: int) -> Phase:
        """Weights that apply early can reach a deferred skip's rows, so those are withheld too."""
        step = find_weight_step(self._settings, phase, step)
        return withhold_deferred_rows(set_weights(self._settings, phase, step), step)

    def _start_job_epoch(self, phase: Phase) -> Phase:
        """Continue a job that is no mixture with split 0, after a short or a dropped step."""
        first_item = -(-phase.first_item // self._split_count) * self._split_count
        if phase.stop_item is None:
            return replace(phase, first_item=first_item)
        steps = range(self._state.step, self._change_steps[phase.stop_item])
        item_count = phase.first_item - self._first_item
        count_items = partial(count_built_items, self._settings, self._state)
        if self._settings.drop_last:
            step = steps.start + bisect_right(steps, item_count, key=count_items) - 1
        else:
            step = steps.start + bisect_left(steps, item_count, key=count_items)
        self._set_reference_step(replace(self._state, step=step, phase=phase), first_item)
        return replace(
            phase, first_item=first_item, stop_item=min(self._change_steps, default=None)
        )

    def _describe_splits(
        self, tables: PhaseTables, index: int, summaries: SourceSummaries
    ) -> _SourceSplits:
        mixer = get_phase_mixer(tables.phase, self._split_count)
        settings = self._settings  # See `ResultBuffer.summarize_queues`.
        is_packed = settings.packing is not None or needs_lookahead(settings, tables.phase, index)
        return _SourceSplits(tables.split_tables[index], mixer, index, summaries, is_packed)

    def _equalize_only_source(self, tables: PhaseTables, summaries: SourceSummaries) -> Transition:
        phase, split_count = tables.phase, self._split_count
        splits = list_summaries(summaries, range(split_count), is_packed=False)
        split_order = ((phase.first_item + i) % split_count for i in range(split_count))
        if table := equalize_splits(tables.split_tables[0], splits, split_order):
            return Transition(phase, {0: table}, {})
        source = replace(phase.sources[0], tail_item_count=sum(s.tail_count for s in splits))
        return Transition(phase.replace_sources({0: source}), {}, {})


def _end_pass(source: SourcePhase, next_round: int) -> SourcePhase:
    epoch_count, position = divmod(source.stop_position, source.settings.row_count)
    return SourcePhase(
        source.settings,
        source.epoch + epoch_count,
        next_round,
        lane_count=source.lane_count,
        first_position=position,
        stripes=(),
        share_error=source.share_error,
    )


def _ends_job_first(phase: Phase) -> bool:
    """From order version 4 on, no scheduled weight applies after the last row of the job."""
    return phase.order_version >= 4 and any(
        source.settings.ends_job and _end_pass(source, 0).is_finished
        for source in phase.sources
        if source.settings.weight and source.tail_item_count == 0
    )
