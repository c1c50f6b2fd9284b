"""Estimates what a job will need from its indexes, without running it."""

from collections.abc import Sequence
from dataclasses import asdict, dataclass, replace

from exactstream.estimation.forecast import JobForecast, count_steps, forecast_epochs, forecast_job
from exactstream.estimation.goodput import GoodputModel
from exactstream.estimation.request import PlanRequest
from exactstream.estimation.source_sizes import SourceSizes, measure_sources
from exactstream.estimation.store_limits import StoreLimits
from exactstream.estimation.store_load import StoreLoad, predict_store_load
from exactstream.estimation.worker_memory import predict_memory
from exactstream.index import Index
from exactstream.order.balance import MIN_UTILIZATION, compute_balance
from exactstream.order.settings import JobSettings
from exactstream.runtime.balance import describe_balance
from exactstream.runtime.configuration import set_batch_sizes


@dataclass(frozen=True)
class WorldPlan(StoreLoad):
    """One worker count. Row counts are exact for full steps, and byte counts are estimates.

    Attributes:
        global_batch_size: With a schedule, the largest.
        min_rank_row_count, max_rank_row_count: They assume equal counts.
        utilization: The expected goodput without faults: the mean cost of a rank's batch, over that
            of the costliest. With a schedule, that of the least even batch size.
        memory_bytes: The index, open blocks and full prefetch queue of the rank with most splits.
        read_amplification: The reads per block. Above 1, open blocks exceed the memory budget.
    """

    world_size: int
    global_batch_size: int
    min_rank_row_count: int
    max_rank_row_count: int
    utilization: float
    memory_bytes: int
    read_amplification: float


@dataclass(frozen=True)
class JobPlan:
    """The result of `compute_plan`. `forecast` is None for a job without an end.

    With an `ElasticBatchSize`, its step counts assume the target.
    """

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


def compute_plan(index: Index | Sequence[Index], request: PlanRequest) -> JobPlan:
    """Plan a job with one source, or a mixture.

    Raises:
        ConfigurationError: A list of `request` does not have one value per index.
    """
    indexes = [index] if isinstance(index, Index) else list(index)
    sources, job = measure_sources(indexes, request)
    split_count, forecast = job.default_split_count, _forecast_job(job, sources, request)
    item_count = sum(source.item_count for source in sources) * (1 - request.bad_row_fraction)
    step_count = count_steps(job, round(item_count))
    stop_step = forecast.step_count if forecast else request.stop_step
    options = request.balance
    if options and not job.packing:
        options = replace(options, row_cost=len)
    balance = describe_balance(options, job.packing)
    model = GoodputModel(sources, balance, request.sequence_length) if balance else None
    worlds = [
        _plan_world(sources, request, job, model, step_count, stop_step, world_size)
        for world_size in request.world_sizes
    ]
    warnings = [] if step_count else ["an epoch yields no step, so the loader raises"]
    last_change = max((step for s in job.sources for step, _ in s.weight_changes), default=0)
    if forecast and request.stop_step is None and 0 < forecast.step_count <= last_change:
        warnings.append(
            f"the job ends after {forecast.step_count} steps, before the weight change at step "
            f"{last_change}"
        )
    for world in worlds:
        if world.utilization < MIN_UTILIZATION:
            warnings.append(
                f"batches are uneven with {world.world_size} workers; try --elastic-batch-size, "
                "or with packing --balance fragment"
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
    job: JobSettings, sources: list[SourceSizes], request: PlanRequest
) -> JobForecast | None:
    counts = [max(1e-9, source.item_count * (1 - request.bad_row_fraction)) for source in sources]
    if job.is_mixture:
        return forecast_job(job, counts, request.stop_step)
    return forecast_epochs(job, counts[0], request.stop_step)


def _plan_world(
    sources: list[SourceSizes],
    request: PlanRequest,
    job: JobSettings,
    model: GoodputModel | None,
    step_count: int,
    stop_step: int | None,
    world_size: int,
) -> WorldPlan:
    job, split_count = (
        set_batch_sizes(job, request.global_batch_size, world_size),
        job.default_split_count,
    )
    request = replace(request, global_batch_size=max(job.batch_sizes))
    later_sizes = (n for step, n in job.batch_size_changes if stop_step is None or step < stop_step)
    batch_sizes = {job.global_batch_size, *later_sizes}
    balances = (compute_balance(size, world_size) for size in batch_sizes)
    min_row_counts, max_row_counts, utilizations = zip(*balances, strict=True)
    if model:
        utilizations = tuple(model.predict_goodput(n, split_count, world_size) for n in batch_sizes)
    memory = predict_memory(sources, request, split_count, world_size)
    store_load = predict_store_load(sources, request, split_count, world_size, step_count, memory)
    return WorldPlan(
        world_size=world_size,
        global_batch_size=max(batch_sizes),
        min_rank_row_count=min(min_row_counts),
        max_rank_row_count=max(max_row_counts),
        utilization=min(utilizations),
        memory_bytes=round(memory.byte_count),
        read_amplification=memory.read_amplification,
        **asdict(store_load),
    )
