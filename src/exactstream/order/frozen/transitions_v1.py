"""Rebalances, tails and the ends of epochs in order version 1."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from msgspec.structs import replace

from exactstream.order.frozen.schedule_v1 import encode_tail_counts, spread_splits
from exactstream.order.schedule_base import Schedule
from exactstream.order.settings import JobSettings
from exactstream.order.shuffle import derive_key
from exactstream.order.splits import create_split_table
from exactstream.order.state import SourcePhase
from exactstream.order.transitions import (
    PhaseTables,
    SourceSummaries,
    Transition,
    equalize_splits,
    list_summaries,
)


@dataclass(frozen=True)
class RulesV1:
    """Implements `TransitionRules`. A source's tail starts once none of its positions can move."""

    settings: JobSettings
    split_count: int

    def select_sources(self, exhausted_sources: Iterable[int]) -> tuple[int, ...]:
        return (min(exhausted_sources),)

    def needs_lengths(self, tables: PhaseTables, index: int, summaries: SourceSummaries) -> bool:
        return False

    def rebalance_sources(
        self, tables: PhaseTables, summaries: Mapping[int, SourceSummaries]
    ) -> Transition:
        (index,), phase = summaries, tables.phase
        source, is_packed = phase.sources[index], self.settings.packing is not None
        splits = list_summaries(summaries[index], range(self.split_count), is_packed=is_packed)
        split_order = self._get_split_order(source)
        if table := equalize_splits(tables.split_tables[index], splits, split_order):
            return Transition(phase, {index: table}, {})
        source = replace(source, tail_counts=encode_tail_counts([s.tail_count for s in splits]))
        return Transition(phase.replace_sources({index: source}), {}, {})

    def end_phase(self, schedule: Schedule, stop_slot: int) -> Transition:
        phase, sources, tables = schedule.create_next_phase(stop_slot), {}, {}
        for index, counts in schedule.get_remaining_counts(stop_slot).items():
            if not counts.any():
                source = phase.sources[index]
                sources[index] = SourcePhase(source.settings, source.epoch + 1, phase.first_round)
                tables[index] = create_split_table(source.settings.row_count, self.split_count)
        return Transition(phase.replace_sources(sources), tables, {})

    def _get_split_order(self, source: SourcePhase) -> Iterable[int]:
        """A mixture spreads a source's last rows over the round, so that they fill no step."""
        if not self.settings.is_mixture:
            return range(self.split_count)
        key = derive_key(source.epoch, *source.settings.name.encode())
        return map(int, spread_splits(self.split_count, key))
