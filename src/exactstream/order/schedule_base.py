"""The interface of a phase's schedule, and the sources' shares in it."""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from fractions import Fraction
from functools import lru_cache

from exactstream.order.shuffle import IntArray
from exactstream.order.state import Phase, SourcePhase

EMPTY_SLOT = -1
_SHARE_SCALE = 1 << 30


def compute_shares(sources: Sequence[SourcePhase]) -> dict[int, int]:
    """Return an integer weight for each source that delivers items; none once the job has ended."""
    enabled = {i: source for i, source in enumerate(sources) if source.settings.weight > 0}
    if any(source.settings.ends_job and source.is_finished for source in enabled.values()):
        return {}
    weights = {i: s.settings.weight for i, s in enabled.items() if not s.is_finished}
    return dict(zip(weights, _scale_weights(tuple(weights.values())), strict=True))


@lru_cache(maxsize=8)
def _scale_weights(weights: tuple[float, ...]) -> tuple[int, ...]:
    total = sum(map(Fraction, weights))
    return tuple(max(1, Fraction(weight) * _SHARE_SCALE // total) for weight in weights)


class Schedule(ABC):
    """Says which source fills each slot. It is a pure function of a phase and the split count.

    Attributes:
        shares: The result of `compute_shares`.
        stop_round: Where the phase ends, unless a split is exhausted earlier. None if unlimited.
        tail_counts: For each source in its tail, the items of each split at the phase's start.
        stale_tails: The sources whose tails must be distributed again before any item is taken.
    """

    def __init__(self, phase: Phase, split_count: int) -> None:
        self.phase = phase
        self.shares = compute_shares(phase.sources)
        self.stop_round: int | None = None
        self.tail_counts: dict[int, IntArray] = {}
        self.stale_tails: list[int] = []
        self._split_count = split_count

    @abstractmethod
    def get_sources(self, start_round: int, stop_round: int, split_ids: IntArray) -> IntArray:
        """Return a new matrix of source indices, with a row per round and a column per split.

        Each names the source that must have an item before the round is confirmed. In the phase's
        last round, that includes slots after those of `get_occupied_slots`.
        """

    @abstractmethod
    def get_occupied_slots(self, start_slot: int, stop_round: int) -> range | IntArray:
        """Return the slots of all ranks that hold an item."""

    @abstractmethod
    def get_remaining_counts(self, slot: int) -> dict[int, IntArray]:
        """Return each tail's items per split once every slot before `slot` is consumed."""

    @abstractmethod
    def get_split_ids(self, source_index: int) -> IntArray:
        """Return the splits in which a source of `shares` can have slots, in any order."""

    @abstractmethod
    def create_next_phase(self, slot: int) -> Phase:
        """Return the phase that continues this one from the first round at or after `slot`."""
