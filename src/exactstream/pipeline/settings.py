"""What a rank's pipeline reads, and within which limits."""

from collections.abc import Mapping
from dataclasses import dataclass

from exactstream.index import Index
from exactstream.options import PrefetchOptions
from exactstream.order.state import JobSettings


@dataclass(frozen=True)
class PipelineSettings:
    job: JobSettings
    rank: int
    world_size: int
    indexes: Mapping[str, Index]
    prefetch_rows: int | None
    prefetch: PrefetchOptions
    has_transform: bool
    lists_as_numpy: bool = False
    replica_count: int = 1
