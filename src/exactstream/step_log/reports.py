"""What owners and the planner contribute to the log.

An *item number* counts the items of all splits since the origin of the lineage.
"""

from collections.abc import Sequence

from msgspec import Struct

from exactstream.order.events import PhaseChange, SlotReport, SummaryRequest
from exactstream.order.splits import Ranges
from exactstream.order.state import Phase, TokenRanges
from exactstream.order.transitions import Transition

__all__ = ["LoggedPhase", "SlotReport", "select_phase_change"]


class LoggedPhase(Struct, frozen=True):
    """A `Transition`, with the requests that preceded it. Indices count the lineage's phases."""

    index: int
    requests: tuple[SummaryRequest, ...]
    phase: Phase
    split_tables: dict[int, list[Ranges]]
    token_ranges: dict[int, TokenRanges]


def select_phase_change(
    logged: LoggedPhase, previous: Phase, split_ids: Sequence[int]
) -> PhaseChange:
    """Return the event that takes a pipeline of `split_ids` from `previous` to `logged.phase`."""
    transition = Transition(logged.phase, logged.split_tables, logged.token_ranges)
    return transition.describe_change(previous).select_splits(split_ids)
