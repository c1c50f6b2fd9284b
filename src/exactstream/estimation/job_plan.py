"""Estimates what a job will need from its indexes, without running it."""

import math
import sys
from collections.abc import Mapping, Sequence
from dataclasses import asdict, dataclass
from statistics import fmean

from exactstream.errors import ConfigurationError
from exactstream.estimation.forecast import JobForecast, count_steps, forecast_epochs, forecast_job
from exactstream.estimation.store_limits import StoreLimits, sample_blocks
from exactstream.estimation.store_load import SourceReads, StoreLoad, predict_store_load
from exactstream.formats.token_blocks import load_token_layout
from exactstream.index import Index
from exactstream.index.layout import ROOT_NAME
from exactstream.index.reader import read_root
from exactstream.index.shuffled.blocks import TABLE_BYTES_PER_ROW
from exactstream.options import PrefetchOptions, Source
from exactstream.order.balance import MIN_UTILIZATION, compute_balance
from exactstream.order.changes import check_weights
from exactstream.order.defaults import choose_lane_counts, choose_split_count
from exactstream.order.state import JobSettings, PackingSettings
from exactstream.reading.memory import PAGE_SHARE, WorkerLoad, divide_budget, predict_memory
from exactstream.reading.planner import TOKEN_BYTES
from exactstream.reading.read_policy import count_read_ahead_steps
from exactstream.reading.row_store import OPEN_ROW_OVERHEAD_BYTES
from exactstream.runtime.configuration import describe_batch_sizes, describe_source
from exactstream.validation import check_integer

_BYTES_PER_SEGMENT = 12  # In the layout, for the worker's own segments.
_BYTES_PER_PAGE_BLOCK = 40  # Besides its record.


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
        result_bytes: The memory of one transformed row, or None without a transform.
        step_seconds: The duration of a training step, which sets the default prefetch depth.
        startup_seconds: What a worker takes to start Python and import its libraries.
        store_limits: Without them, the plan has no lost time.
    """

    global_batch_size: int | Mapping[int, int]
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
    result_bytes: int | None = None
    step_seconds: float = 0.5
    startup_seconds: float = 0.0
    store_limits: StoreLimits | None = None
    prefetch_rows: int | None = None
    prefetch_max_bytes: int = PrefetchOptions.max_bytes

    @property
    def max_batch_size(self) -> int:
        """Balance and memory are planned for this size."""
        sizes = self.global_batch_size
        return max(sizes.values()) if isinstance(sizes, Mapping) else sizes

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


@dataclass(frozen=True)
class WorldPlan(StoreLoad):
    """One worker count. Row counts are exact for full steps, and byte counts are estimates.

    Attributes:
        utilization: The mean rows per rank, over the mean rows of each step's largest batch.
        memory_bytes: The index, open blocks and full prefetch queue of the rank with most splits.
        read_amplification: The reads per block. Above 1, open blocks exceed the memory budget.
    """

    world_size: int
    idle_rank_count: int
    min_rank_row_count: int
    max_rank_row_count: int
    utilization: float
    memory_bytes: int
    read_amplification: float


@dataclass(frozen=True)
class JobPlan:
    """The result of `compute_plan`. `forecast` is None for a job without an end."""

    row_count: int
    file_count: int
    stored_bytes: int
    mean_row_bytes: int
    split_count: int
    steps_per_epoch: int
    forecast: JobForecast | None
    startup_seconds: float
    store_limits: StoreLimits | None
    worlds: list[WorldPlan]
    warnings: list[str]


@dataclass(frozen=True)
class _SourceSizes:
    """What the plan knows of one source. Block sizes are those at a random row."""

    index: Index
    share: float  # Of the job's items.
    lane_count: int
    item_count: float
    root_bytes: int
    page_count: int
    stored_page_bytes: float
    loaded_page_bytes: float
    open_block_bytes: float


def compute_plan(index: Index | Sequence[Index], request: PlanRequest) -> JobPlan:
    """Plan a job with one source, or a mixture.

    Raises:
        ConfigurationError: A list of `request` does not have one value per index.
    """
    indexes = [index] if isinstance(index, Index) else list(index)
    sources, job = _measure_sources(indexes, request)
    split_count, forecast = job.default_split_count, _forecast_job(job, sources, request)
    item_count = sum(source.item_count for source in sources) * (1 - request.bad_row_fraction)
    step_count = count_steps(job, round(item_count))
    worlds = [
        _plan_world(sources, request, split_count, step_count, w) for w in request.world_sizes
    ]
    warnings = [] if step_count else ["an epoch yields no step, so the loader raises"]
    last_change = max((step for s in job.sources for step, _ in s.weight_changes), default=0)
    if forecast and request.stop_step is None and 0 < forecast.step_count <= last_change:
        warnings.append(
            f"the job ends after {forecast.step_count} steps, before the weight change at step "
            f"{last_change}"
        )
    for world in worlds:
        if world.idle_rank_count:
            warnings.append(
                f"{world.idle_rank_count} of {world.world_size} ranks never get a row, because "
                f"split_count={split_count}; only the first run can choose split_count"
            )
        elif world.utilization < MIN_UTILIZATION:
            warnings.append(
                f"batches are uneven with {world.world_size} workers; they are even if "
                "global_batch_size and split_count are multiples of the worker count"
            )
        if world.read_amplification > 1:
            warnings.append(
                f"with {world.world_size} workers, blocks are read {world.read_amplification:.1f} "
                f"times, because they exceed max_bytes={request.prefetch_max_bytes}"
            )
        if (limits := request.store_limits) and (
            world.requests_per_second > limits.requests_per_second
            or world.bytes_per_second > limits.bytes_per_second
        ):
            warnings.append(
                f"with {world.world_size} workers, the store cannot sustain "
                f"step_seconds={request.step_seconds:g}"
            )
    row_count = sum(index.row_count for index in indexes)
    return JobPlan(
        row_count=row_count,
        file_count=sum(index.file_count for index in indexes),
        stored_bytes=sum(index.stored_byte_count for index in indexes),
        mean_row_bytes=sum(index.decoded_byte_count for index in indexes) // row_count,
        split_count=split_count,
        steps_per_epoch=step_count,
        forecast=forecast,
        startup_seconds=request.startup_seconds,
        store_limits=request.store_limits,
        worlds=worlds,
        warnings=warnings,
    )


def _forecast_job(
    job: JobSettings, sources: list[_SourceSizes], request: PlanRequest
) -> JobForecast | None:
    counts = [max(1e-9, source.item_count * (1 - request.bad_row_fraction)) for source in sources]
    if job.is_mixture:
        return forecast_job(job, counts, request.stop_step)
    return forecast_epochs(job, counts[0], request.stop_step)


def _plan_world(
    sources: list[_SourceSizes],
    request: PlanRequest,
    split_count: int,
    step_count: int,
    world_size: int,
) -> WorldPlan:
    batch_size = request.max_batch_size
    min_row_count, max_row_count, utilization = compute_balance(batch_size, split_count, world_size)
    load = _describe_load(sources, request, split_count, math.ceil(split_count / world_size))
    memory = predict_memory(load, request.prefetch_max_bytes, request.prefetch_rows)
    budget = divide_budget(request.prefetch_max_bytes, load.lane_bytes, load.lane_row_count)
    free_bytes = request.prefetch_max_bytes - budget.result_bytes
    free_bytes -= min(load.lane_bytes, budget.block_bytes)
    lane_count = load.round_item_count * sum(s.share * s.lane_count for s in sources)
    store_load = predict_store_load(
        [
            _describe_reads(source, request, split_count, world_size, free_bytes / lane_count / 2)
            for source in sources
        ],
        world_size=world_size,
        read_amplification=memory.read_amplification,
        epoch_step_count=step_count,
        step_seconds=request.step_seconds,
        startup_seconds=request.startup_seconds,
        limits=request.store_limits,
    )
    return WorldPlan(
        world_size=world_size,
        idle_rank_count=max(0, world_size - split_count),
        min_rank_row_count=min_row_count,
        max_rank_row_count=max_row_count,
        utilization=utilization,
        memory_bytes=round(memory.byte_count),
        read_amplification=memory.read_amplification,
        **asdict(store_load),
    )


def _describe_reads(
    source: _SourceSizes,
    request: PlanRequest,
    split_count: int,
    world_size: int,
    max_request_bytes: float,
) -> SourceReads:
    index, table_bytes = source.index, source.page_count * source.loaded_page_bytes
    item_row_count = index.selection.rows.row_count / source.item_count
    # See `BlockTable.evict_slices`. The pages of a small index are in its root.
    keeps_pages = table_bytes <= source.share * request.prefetch_max_bytes * PAGE_SHARE / 4
    max_page_read_count = world_size * source.page_count if keeps_pages else math.inf
    step_count = count_read_ahead_steps(sys.maxsize, 1 / request.step_seconds)
    if request.prefetch_rows is not None:
        step_count = request.prefetch_rows * world_size / request.max_batch_size
    return SourceReads(
        queue_count=source.share * split_count,
        lane_count=source.lane_count,
        step_row_count=source.share * request.max_batch_size * item_row_count,
        first_row_count=math.ceil(request.max_batch_size / split_count) * item_row_count,
        read_ahead_step_count=step_count,
        block_row_count=index.row_count / index.block_count,
        block_bytes=index.stored_byte_count / index.block_count,
        segment_block_count=index.blocks_per_segment,
        max_request_bytes=max_request_bytes,
        root_bytes=source.root_bytes,
        page_count=source.page_count,
        page_bytes=source.stored_page_bytes,
        max_page_read_count=max_page_read_count if source.stored_page_bytes else 0,
        has_cursor_blocks=index.copy_reader is not None,
    )


def _describe_load(
    sources: list[_SourceSizes], request: PlanRequest, split_count: int, owned_split_count: int
) -> WorkerLoad:
    rank_share = owned_split_count / split_count
    lane_row_count = segment_bytes = 0.0
    lane_bytes = page_bytes = stored_bytes = decoded_bytes = 0.0
    for source in sources:
        index = source.index
        # In a mixture, a source shares its first and last split with others.
        queue_count = source.share * split_count + (len(sources) > 1)
        lane_count = queue_count * rank_share * source.lane_count
        block_count = min(lane_count, index.block_count)
        lane_bytes += block_count * source.open_block_bytes
        lane_row_count += block_count * index.row_count / index.block_count
        page_bytes += min(2 * lane_count, source.page_count) * source.loaded_page_bytes
        segment_count = index.block_count / index.blocks_per_segment
        segment_bytes += _BYTES_PER_SEGMENT * segment_count * rank_share
        item_count = source.item_count * index.row_count / index.selection.rows.row_count
        stored_bytes += source.share * index.stored_byte_count / item_count
        decoded_bytes += source.share * index.decoded_byte_count / item_count
    return WorkerLoad(
        lane_bytes,
        lane_row_count,
        min(page_bytes, PAGE_SHARE / 2 * request.prefetch_max_bytes) + segment_bytes,
        step_item_count=request.max_batch_size * rank_share,
        round_item_count=owned_split_count,
        max_item_count=sum(source.item_count for source in sources) * rank_share,
        stored_item_bytes=stored_bytes,
        result_item_bytes=(not request.sequence_length and request.result_bytes) or decoded_bytes,
        steps_per_second=1 / request.step_seconds,
        has_transform=bool(request.result_bytes or request.sequence_length),
        has_high_latency=any(source.index.has_high_latency for source in sources),
    )


def _measure_sources(
    indexes: list[Index], request: PlanRequest
) -> tuple[list[_SourceSizes], JobSettings]:
    """Return each source's sizes, with the share of its largest weight, and the job's settings."""
    sources = request.create_sources([index.location for index in indexes])
    settings = tuple(
        describe_source(str(i), source, indexes[i]) for i, source in enumerate(sources)
    )
    check_weights([(source.weight, source.weight_changes) for source in settings])
    batch_size, batch_size_changes = describe_batch_sizes(request.global_batch_size)
    packing = PackingSettings(request.sequence_length, None) if request.sequence_length else None
    split_count = request.split_count or choose_split_count(
        request.max_batch_size, settings, packing
    )
    job = JobSettings(
        settings,
        batch_size,
        split_count,
        is_mixture=len(indexes) > 1,
        drop_last=request.drop_last,
        packing=packing,
        batch_size_changes=batch_size_changes,
    )
    lane_counts, sizes = choose_lane_counts(job, split_count), []
    weights = [max([s.weight, *dict(s.weight_changes).values()]) for s in settings]
    for number, (index, source) in enumerate(zip(indexes, settings, strict=True)):
        item_count = float(source.row_count)
        if packing:
            counts = request.tokens_per_row
            item_count *= counts[number] if counts else _estimate_row_tokens(index)
            item_count /= packing.sequence_length
        share = weights[number] / sum(weights)
        sizes.append(_measure_source(index, share, lane_counts[source.name], item_count))
    return sizes, job


def _estimate_row_tokens(index: Index) -> float:
    """Return a row's mean tokens. Token files are assumed to have the first one's dtype."""
    token_bytes, copy = TOKEN_BYTES, index.copy_reader
    if index.has_token_rows:
        file = copy.locate_row(0)[0] if copy else index.find_block(0).file
        token_bytes = load_token_layout(file.context).dtype.itemsize
    row_bytes = index.decoded_byte_count / index.row_count - (TABLE_BYTES_PER_ROW if copy else 0)
    return row_bytes / token_bytes


def _measure_source(index: Index, share: float, lane_count: int, item_count: float) -> _SourceSizes:
    blocks = sample_blocks(index)
    root = read_root(index.index_store)
    page_count = math.ceil(len(index.segment_row_counts) / root.segments_per_page)
    table_bytes = root.table_byte_count + _BYTES_PER_PAGE_BLOCK * index.block_count
    return _SourceSizes(
        index,
        share,
        lane_count,
        item_count,
        root_bytes=index.index_store.get_object_size(ROOT_NAME),
        page_count=page_count,
        stored_page_bytes=0 if root.inline_table else root.table_byte_count / page_count,
        loaded_page_bytes=table_bytes / page_count,
        open_block_bytes=fmean(
            block.decoded_byte_count + OPEN_ROW_OVERHEAD_BYTES * block.row_count for block in blocks
        ),
    )
