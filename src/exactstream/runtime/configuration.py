"""Validates the arguments of `Loader`."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

from msgspec import structs

from exactstream.errors import ConfigurationError
from exactstream.options import (
    MAX_BATCH_SIZE,
    BatchSizes,
    ElasticBatchSize,
    LoaderOptions,
    PackingOptions,
    Source,
    TransformOptions,
)
from exactstream.order.batch_sizes import apply_world_size
from exactstream.order.changes import check_weights
from exactstream.order.packing.payloads import convert_row
from exactstream.order.packing.token_rows import convert_token_ids
from exactstream.order.settings import (
    DEFAULT_SOURCE_NAME,
    BatchSizeTarget,
    JobSettings,
    PackingSettings,
)
from exactstream.runtime.launch.environment import detect_rank
from exactstream.storage import Location
from exactstream.transform.caller import TransformCaller
from exactstream.validation import (
    check_integer,
    check_rank,
    check_schedule,
    check_type,
    check_weight,
)

MAX_SPLIT_COUNT = 1 << 20
MAX_WORLD_SIZE = 1 << 20


@dataclass(frozen=True)
class Topology:
    rank: int
    world_size: int
    replica_index: int
    replica_count: int
    is_elastic: bool = False

    @property
    def worker(self) -> int:
        return self.replica_index * self.world_size + self.rank

    @property
    def worker_count(self) -> int:
        return self.replica_count * self.world_size


def resolve_topology(
    rank: int | None, world_size: int | None, replica_index: int, replica_count: int
) -> Topology:
    replica_count = check_integer("replica_count", replica_count, 1, MAX_WORLD_SIZE)
    if rank is None and world_size == 1:
        rank = 0
    if rank is None or world_size is None:
        if replica_count > 1:
            raise ConfigurationError(
                f"replica_count={replica_count} needs the data-parallel rank and world_size"
            )
        detected_rank, detected_size = detect_rank()
        if world_size not in (None, detected_size):
            raise ConfigurationError(
                f"world_size={world_size} needs the rank argument, because "
                f"the environment describes a world size of {detected_size}"
            )
        rank, world_size = detected_rank if rank is None else rank, detected_size
    world_size = check_integer("world_size", world_size, 1, MAX_WORLD_SIZE)
    return Topology(
        check_rank(rank, world_size),
        world_size,
        check_integer("replica_index", replica_index, 0, replica_count - 1),
        replica_count,
    )


def check_elastic_arguments(
    rank: int | None, world_size: int | None, *, saves_checkpoints: bool
) -> None:
    if rank is not None or world_size is not None:
        raise ConfigurationError(
            "with elastic=True, pass rank and world_size to join_group, not to Loader; got "
            f"rank={rank}, world_size={world_size}"
        )
    if not saves_checkpoints:
        raise ConfigurationError(
            "elastic=True needs a checkpoint_location and read_only=False, because the workers "
            "keep the step log there"
        )


def resolve_sources(
    index_location: Location | Source | Mapping[str, Source],
    epoch_count: float | None,
    columns: Sequence[str] | None,
    options: LoaderOptions,
) -> dict[str, Source]:
    """Return the sources sorted by name, each with its own columns."""
    if not isinstance(index_location, Mapping | Source):
        source = Source(
            index_location, epoch_count=epoch_count, data_location=options.data_location
        )
        index_location = {DEFAULT_SOURCE_NAME: source}
    elif epoch_count != 1 or options.data_location is not None:
        raise ConfigurationError("set epoch_count and data_location on each Source")
    elif isinstance(index_location, Source):
        index_location = {DEFAULT_SOURCE_NAME: index_location}
    for name, source in index_location.items():
        if not isinstance(name, str) or not isinstance(source, Source):
            raise ConfigurationError(
                f"a mixture maps names to Source objects, got {name!r}: {type(source).__name__}"
            )
    schedules = [check_weight(source.weight) for source in index_location.values()]
    # The resume checks the earlier steps, once it knows which of them the job has consumed.
    check_weights(schedules, max((s for _, changes in schedules for s, _ in changes), default=0))
    return {
        convert_text(name): replace(
            source, columns=columns if source.columns is None else source.columns
        )
        for name, source in sorted(index_location.items())
    }


def convert_text(text: str) -> str:
    """Return a plain `str`: msgspec encodes no subclass, such as `numpy.str_`."""
    return str.__str__(text)


def set_batch_sizes(
    job: JobSettings, global_batch_size: BatchSizes, world_size: int
) -> JobSettings:
    """Return `job` with the sizes that the argument `global_batch_size` has at `world_size`."""
    first, changes = check_schedule("global_batch_size", global_batch_size, _describe_batch_size)
    targets = ((0, first), *changes)
    job = choose_batch_sizes(structs.replace(job, batch_size_targets=targets), world_size)
    is_elastic = any(target.multiple_of for _, target in targets)
    return job if is_elastic else structs.replace(job, batch_size_targets=())


def choose_batch_sizes(job: JobSettings, world_size: int) -> JobSettings:
    """Return `job` with the sizes that its targets have at `world_size`, if they are valid."""
    job = apply_world_size(job, world_size)
    for step, target in job.batch_size_targets:
        if (size := job.get_batch_size(step)) > MAX_BATCH_SIZE:
            raise ConfigurationError(
                f"ElasticBatchSize({target.size}, multiple_of={target.multiple_of}) gives "
                f"global_batch_size={size} at world_size={world_size}, but the maximum is "
                f"{MAX_BATCH_SIZE}; lower target or multiple_of"
            )
    return job


def _describe_batch_size(name: str, value: object) -> BatchSizeTarget:
    if isinstance(value, ElasticBatchSize):
        return BatchSizeTarget(value.target, value.multiple_of)
    return BatchSizeTarget(check_integer(name, value, 1, MAX_BATCH_SIZE))


def describe_versions(versions: Iterable[object]) -> tuple[str | None, ...]:
    if isinstance(versions, str | bytes) or not isinstance(versions, Iterable):
        raise ConfigurationError(
            f"accepted_transform_versions must be a list, such as [{versions!r}], got {versions!r}"
        )
    return tuple(sorted({None if v is None else convert_text(str(v)) for v in versions}, key=repr))


def describe_packing(packing: PackingOptions | None) -> PackingSettings | None:
    if packing is None:
        return None
    check_type("packing", packing, PackingOptions)
    separator = None if packing.separator_token_id is None else int(packing.separator_token_id)
    return PackingSettings(
        int(packing.sequence_length),
        separator,
        int(packing.padding_token_id),
        packing.split_documents,
        packing.overlong_rows,
        tuple(sorted(set(packing.payload_fields))),
    )


def create_transform_caller(
    transform: Callable[..., Any] | None,
    packing: PackingOptions | PackingSettings | None,
    options: TransformOptions,
    sources: Mapping[str, Source] | None = None,
) -> TransformCaller | None:
    """Return the caller of `transform` and of the sources' own functions, if there is any."""
    functions = {name: (s.filter, s.transform) for name, s in (sources or {}).items()}
    functions = {name: pair for name, pair in functions.items() if pair != (None, None)}
    if transform is None and not functions:
        return None
    if not (transform is None or callable(transform)):
        raise ConfigurationError(f"transform must be callable, got {transform!r}")
    convert_result: Callable[[Any], Any] | None = convert_token_ids if packing else None
    if packing and packing.payload_fields:
        convert_result = partial(convert_row, sorted(packing.payload_fields))
    return TransformCaller(transform, options.batch_size, convert_result, functions)
