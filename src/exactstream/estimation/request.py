"""The input of `compute_plan`."""

import sys
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from exactstream.errors import ConfigurationError
from exactstream.estimation.store_limits import StoreLimits
from exactstream.options import (
    BalanceOptions,
    BatchSizes,
    ElasticBatchSize,
    PrefetchOptions,
    Source,
)
from exactstream.reading.read_policy import count_read_ahead_steps
from exactstream.validation import check_integer


@dataclass(frozen=True, kw_only=True)
class PlanRequest:
    """The arguments of `Loader` that a plan depends on, and what to expect of the job.

    Attributes:
        weights: One for each index of a mixture. By default they are equal.
        epoch_counts: One for each index. The default is 1.
        subsets: One for each index, as it was opened. The default is all rows.
        ending_sources: The numbers of the indexes whose sources have `ends_job`.
        tokens_per_row: One mean for each index, with the separator. The default is an estimate.
        stop_step: Where training stops, if that is before the end of the data.
        sequence_length: That of `PackingOptions`, or None without packing.
        balance: Without packing, a row's token count stands in for `row_cost`.
        result_bytes: The memory of one transformed row, or None without a transform.
        step_seconds: The duration of a training step, which sets the default prefetch depth.
        startup_seconds: What a worker takes to start Python and import its libraries.
        store_limits: Without them, the plan has no lost time.
    """

    global_batch_size: BatchSizes
    world_sizes: Sequence[int]
    split_count: int | None = None
    bad_row_fraction: float = 0.0
    drop_last: bool = False
    weights: Sequence[float | Mapping[int, float]] | None = None
    epoch_counts: Sequence[float | None] | None = None
    subsets: Sequence[tuple[float, float]] | None = None
    ending_sources: Sequence[int] = ()
    tokens_per_row: Sequence[float] | None = None
    stop_step: int | None = None
    sequence_length: int | None = None
    balance: BalanceOptions | None = None
    result_bytes: int | None = None
    step_seconds: float = 0.5
    startup_seconds: float = 0.0
    store_limits: StoreLimits | None = None
    prefetch_rows: int | None = None
    prefetch_max_bytes: int = PrefetchOptions.max_bytes

    @property
    def max_batch_size(self) -> int:
        """Memory is planned for this size. An elastic one counts with its target."""
        sizes = self.global_batch_size
        values = sizes.values() if isinstance(sizes, Mapping) else [sizes]
        return max(size.target if isinstance(size, ElasticBatchSize) else size for size in values)

    @property
    def has_transform(self) -> bool:
        return bool(self.result_bytes or self.sequence_length)

    @property
    def read_ahead_step_count(self) -> float:
        """The steps that a worker reads ahead on an object store, without `prefetch_rows`."""
        return count_read_ahead_steps(sys.maxsize, 1 / self.step_seconds)

    def create_sources(self, locations: Sequence[str]) -> list[Source]:
        """Return a source per index, or raise `ConfigurationError` if a list does not fit them."""
        for name in ("weights", "epoch_counts", "subsets", "tokens_per_row"):
            if (values := getattr(self, name)) and (len(values) != len(locations) or 0 in values):
                raise ConfigurationError(
                    f"{name} must be {len(locations)} values above 0, one per index, got {values}"
                )
        for number in self.ending_sources:
            check_integer("ends_job", number, 0, len(locations) - 1)
        return [
            Source(
                location,
                self.weights[number] if self.weights else 1.0,
                epoch_count=self.epoch_counts[number] if self.epoch_counts else 1,
                ends_job=number in self.ending_sources,
                subset=self.subsets[number] if self.subsets else Source.subset,
            )
            for number, location in enumerate(locations)
        ]
