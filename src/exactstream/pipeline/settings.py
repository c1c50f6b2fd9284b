"""What a rank's pipeline reads, and within which limits."""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import NamedTuple, Self

from msgspec import structs

from exactstream.index import Index
from exactstream.index.reading.reader import IndexSnapshot
from exactstream.options import PrefetchOptions
from exactstream.order.batch_sizes import apply_targets
from exactstream.order.ownership import get_owned_splits
from exactstream.order.settings import JobSettings
from exactstream.storage import StorageOptions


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
    starting_split_count: int = 0  # As in `Grant`.
    first_item_number: int | None = None  # The position of its state, if it sends `SlotReport`s.
    checkpoint_location: str = field(default="", repr=False)  # If it may write. See `LongRows`.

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


class SettingsSnapshot(NamedTuple):
    """`PipelineSettings` for another process, which opens the indexes again."""

    settings: PipelineSettings  # Without `indexes`.
    indexes: Mapping[str, IndexSnapshot]
    storage_options: StorageOptions | None

    @classmethod
    def from_settings(cls, settings: PipelineSettings, options: StorageOptions | None) -> Self:
        snapshots = {name: index.create_snapshot() for name, index in settings.indexes.items()}
        return cls(replace(settings, indexes={}), snapshots, options)


class OwnerWindow(NamedTuple):
    """The `Window` of an ownership that ends at `stop_item`."""

    released_item: int
    consumed_item: int
    offer_stop_item: int
    stop_item: float = math.inf
    step_item_count: int = 0

    def is_due(self, start_item: int) -> bool:
        """Return whether the step that starts at `start_item` is offered."""
        return start_item < min(self.offer_stop_item, self.stop_item)


def create_owner_settings(
    settings: PipelineSettings,
    split_ids: Sequence[int],
    start_item: int,
    starting_split_count: int = 0,
) -> PipelineSettings:
    """An ownership's steps only carry its items, so they depend on no group and drop nothing."""
    job = structs.replace(apply_targets(settings.job), drop_last=False)
    return replace(
        settings,
        job=job,
        rank=0,
        world_size=1,
        split_ids=tuple(split_ids),
        starting_split_count=starting_split_count,
        first_item_number=start_item,
    )
