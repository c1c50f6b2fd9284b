"""What a rank's pipeline reads, and within which limits."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from exactstream.index import Index
from exactstream.options import PrefetchOptions
from exactstream.order.ownership import get_owned_splits
from exactstream.order.state import JobSettings


@dataclass(frozen=True)
class PipelineSettings:
    """`split_ids` are those of an ownership of an elastic job, whose `world_size` is 1 here."""

    job: JobSettings
    rank: int
    world_size: int
    indexes: Mapping[str, Index]
    prefetch_rows: int | None
    prefetch: PrefetchOptions
    has_transform: bool
    lists_as_numpy: bool = False
    replica_count: int = 1
    split_ids: tuple[int, ...] | None = None
    first_item_number: int | None = None  # The position of its state, if it sends `SlotReport`s.

    @property
    def has_peers(self) -> bool:
        """Whether another worker may exist that can confirm a failed row."""
        return self.split_ids is not None or self.world_size * self.replica_count > 1

    def list_split_ids(self, split_count: int) -> Sequence[int]:
        if self.split_ids is None:
            return get_owned_splits(split_count, self.rank, self.world_size)
        return self.split_ids

    def estimate_pipeline_count(self, split_count: int) -> int:
        """Return how many pipelines of this size the job has."""
        return split_count // len(self.split_ids) if self.split_ids else self.world_size
