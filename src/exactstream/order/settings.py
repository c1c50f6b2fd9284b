"""The arguments of a job on which its order depends, in the form that checkpoints store."""

from bisect import bisect_right
from collections.abc import Sequence
from typing import TypeVar

from msgspec import Struct
from msgspec.structs import replace

from exactstream.order.shuffle import IntArray

DEFAULT_SOURCE_NAME = "default"
WHOLE_SUBSET = (0.0, 1.0)
T = TypeVar("T")
Changes = tuple[tuple[int, T], ...]  # Ascending steps above 0, each with the value from there on.


def get_scheduled_value(first_value: T, changes: Changes[T], step: int) -> T:
    """Return the value at `step` of a schedule that has `first_value` at step 0."""
    change_count = bisect_right(changes, step, key=lambda change: change[0])
    return changes[change_count - 1][1] if change_count else first_value


class Partition(Struct, frozen=True, array_like=True):
    """A part of an index that was published early. No pass of epoch 0 has rows of two."""

    stop: int  # The source's rows in it and in the earlier ones.
    fingerprint: str
    is_last: bool


class SourceSettings(Struct, frozen=True):
    name: str
    fingerprint: str
    row_count: int  # In the subset, including excluded rows.
    weight: float = 1.0
    epoch_count: int | float | None = 1
    ends_job: bool = False
    columns: tuple[str, ...] | None = None
    weight_changes: Changes[float] = ()  # Empty in a `SourcePhase`, whose `weight` is current.
    block_count: int = 1
    decoded_byte_count: int = 1
    allow_repeated_rows: bool = False
    subset: tuple[float, float] = WHOLE_SUBSET  # Disjoint ranges of one corpus share no row.
    has_filter: bool = False
    has_transform: bool = False  # Its own or the loader's.
    # Identifies the excluded rows: in a manifest all of them, and otherwise the loader's arguments.
    exclusion_key: str = ""
    has_shuffled_copy: bool = False  # A property of the index build, like `block_count`.
    added_after: str = ""  # The fingerprint of a build whose rows the source omits.
    # Those that `row_count` covers. A job's settings have the first, and each pass of epoch 0 adds
    # the next to the `SourcePhase` when it reaches its tail.
    partitions: tuple[Partition, ...] = ()

    def add_partitions(self, partitions: Sequence[Partition]) -> "SourceSettings":
        """Append those of `partitions`, which start with the first one, that this value lacks."""
        if not (added := partitions[len(self.partitions) :]):
            return self
        return replace(self, partitions=(*self.partitions, *added), row_count=added[-1].stop)

    @property
    def selection_key(self) -> tuple[tuple[float, float], str]:
        """With the fingerprint, it determines the rows that have positions."""
        return self.subset, self.added_after

    @property
    def block_bytes(self) -> float:
        """The mean decoded size of a block."""
        return max(1, self.decoded_byte_count / max(1, self.block_count))

    @property
    def is_used(self) -> bool:
        """Whether the source has a positive weight at some step."""
        return bool(self.weight or self.weight_changes)

    def get_weight(self, step: int) -> float:
        return get_scheduled_value(self.weight, self.weight_changes, step)


class PackingSettings(Struct, frozen=True):
    sequence_length: int
    separator_token_id: int | None
    padding_token_id: int = 0
    split_documents: bool = True
    overlong_rows: str = "split"
    payload_fields: tuple[str, ...] = ()

    def count_row_tokens(self, token_counts: IntArray) -> IntArray:
        """Return the tokens, with the separator, that rows of these lengths give the sequences."""
        lengths = token_counts + (self.separator_token_id is not None)
        return (
            lengths.clip(max=self.sequence_length) if self.overlong_rows == "truncate" else lengths
        )


class BatchSizeTarget(Struct, frozen=True, array_like=True):
    size: int
    multiple_of: int | None = None  # As in `ElasticBatchSize`. None for a fixed size.


class JobSettings(Struct, frozen=True):
    """The arguments that affect the order. All ranks of a run have the same."""

    sources: tuple[SourceSettings, ...]
    global_batch_size: int
    default_split_count: int
    split_count: int | None = None
    seed: int = 0
    is_mixture: bool = False
    drop_last: bool = False
    max_bad_row_fraction: float = 0.25
    packing: PackingSettings | None = None
    transform_version: str | None = None
    shuffle: bool = True
    batch_size_changes: Changes[int] = ()  # `global_batch_size` applies before the first.
    accepted_transform_versions: tuple[str | None, ...] = ()
    bad_row_errors: tuple[str, ...] = ()  # Sorted qualified names of exception classes.
    # If any size is elastic, the requested ones from step 0 on. `global_batch_size` and
    # `batch_size_changes` are always those that the run delivers. See `order.batch_sizes`.
    batch_size_targets: tuple[tuple[int, BatchSizeTarget], ...] = ()

    @property
    def is_elastic(self) -> bool:
        return bool(self.batch_size_targets)

    @property
    def batch_size_schedule(self) -> tuple[int, Changes[int]]:
        return self.global_batch_size, self.batch_size_changes

    @property
    def batch_sizes(self) -> list[int]:
        return [self.global_batch_size, *(size for _, size in self.batch_size_changes)]

    def get_batch_size(self, step: int) -> int:
        return get_scheduled_value(self.global_batch_size, self.batch_size_changes, step)

    def is_step_elastic(self, step: int) -> bool:
        target = get_scheduled_value(BatchSizeTarget(1), self.batch_size_targets, step)
        return target.multiple_of is not None

    def get_bad_row_limit(self, row_count: int) -> int:
        """Return the bad rows that an epoch may have. A tiny source gets 100 by default."""
        fraction = self.max_bad_row_fraction
        return int(max(min(100, 400 * fraction), fraction * row_count))


def list_plain_sources(settings: JobSettings) -> set[str]:
    """Return the names of the sources whose rows are delivered as they are decoded."""
    sources = () if settings.packing else settings.sources
    return {source.name for source in sources if not (source.has_transform or source.has_filter)}
