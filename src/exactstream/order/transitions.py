"""The interface through which the `Planner` derives a phase from the previous one."""

from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple, Protocol

from msgspec.structs import replace

from exactstream.order.events import PhaseChange, SplitSummary
from exactstream.order.schedule_base import Schedule
from exactstream.order.splits import Ranges, count_positions, divide_evenly, move_suffixes
from exactstream.order.state import Phase, TokenRanges

# One source's summaries by split ID. A split without ranges has none.
SourceSummaries = Mapping[int, SplitSummary]


class PhaseTables(NamedTuple):
    """The part of `JobState` that the planner holds."""

    phase: Phase
    split_tables: list[list[Ranges]]
    token_ranges: dict[int, TokenRanges]


class Transition(NamedTuple):
    """The next phase, with the tables that it changes by source index."""

    phase: Phase
    split_tables: dict[int, list[Ranges]]
    token_ranges: dict[int, TokenRanges]  # Has an entry for each tail that was redistributed.

    def apply_to(self, old: PhaseTables) -> PhaseTables:
        tables = [self.split_tables.get(i, table) for i, table in enumerate(old.split_tables)]
        token_ranges = {i: r for i, r in old.token_ranges.items() if i not in self.split_tables}
        return PhaseTables(self.phase, tables, token_ranges | self.token_ranges)

    def describe_change(self, previous: Phase) -> PhaseChange:
        """Return the event for all splits."""
        sources = {i: s for i, s in enumerate(self.phase.sources) if s != previous.sources[i]}
        header = replace(self.phase, sources=())
        return PhaseChange(header, sources, self.split_tables, self.token_ranges)


class TransitionRules(Protocol):
    """One order version's decisions. The planner calls `end_phase` at most once per phase."""

    def select_sources(self, exhausted_sources: Iterable[int]) -> tuple[int, ...]:
        """Return the sources to rebalance in one exchange."""

    def needs_lengths(self, tables: PhaseTables, index: int, summaries: SourceSummaries) -> bool:
        """Return whether `rebalance_sources` needs the `row_lengths` of source `index`."""

    def rebalance_sources(
        self, tables: PhaseTables, summaries: Mapping[int, SourceSummaries]
    ) -> Transition:
        """Move positions, or start tails, in the first round of `tables.phase`."""

    def end_phase(self, schedule: Schedule, stop_slot: int) -> Transition:
        """Continue after a phase that has reached its `stop_round`."""


def list_summaries(
    summaries: SourceSummaries, split_ids: Iterable[int], *, is_packed: bool
) -> list[SplitSummary]:
    """Return a summary for each of `split_ids`, including those without ranges."""
    empty_summary = SplitSummary(0, 0, 0, int(is_packed))
    return [summaries.get(split_id, empty_summary) for split_id in split_ids]


def equalize_splits(
    table: Sequence[Ranges], summaries: Sequence[SplitSummary], split_order: Iterable[int]
) -> list[Ranges] | None:
    """Divide the movable positions evenly. Return the new table, or None if none moves.

    The remainder of that division goes to the first splits of `split_order`.
    """
    lengths = count_movable_positions(table, summaries)
    unassigned_count = sum(lengths)
    changes = []
    for length, summary in zip(lengths, summaries, strict=True):
        granted_count = min(summary.requested_count, unassigned_count)
        unassigned_count -= granted_count
        changes.append(granted_count - length)
    shares = divide_evenly(unassigned_count, len(table))
    for split_id, share in zip(split_order, shares, strict=True):
        changes[split_id] += share
    return move_suffixes(table, changes) if any(changes) else None


def count_movable_positions(
    table: Sequence[Ranges], summaries: Sequence[SplitSummary]
) -> list[int]:
    return [count_positions(r) - s.fixed_length for r, s in zip(table, summaries, strict=True)]
