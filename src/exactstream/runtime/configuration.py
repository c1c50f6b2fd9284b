"""Validates the arguments of `Loader`, and opens the indexes that they name."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import partial
from itertools import islice
from typing import Any

from msgspec import structs

from exactstream.errors import ConfigurationError
from exactstream.formats import ReadOptions
from exactstream.index import Index, open_index
from exactstream.index.deletion.exclusions import ExclusionRequest
from exactstream.index.layout import get_file_table_name
from exactstream.index.reading.growing import follow_partitions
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
from exactstream.order.state import (
    DEFAULT_SOURCE_NAME,
    WHOLE_SUBSET,
    BatchSizeTarget,
    JobSettings,
    PackingSettings,
    SourceSettings,
)
from exactstream.runtime.launch.environment import detect_rank
from exactstream.runtime.launch.replaced_indexes import set_first_partition
from exactstream.runtime.launch.shared_roots import read_shared_roots
from exactstream.storage import Location, Store
from exactstream.threads import map_requests
from exactstream.transform.caller import TransformCaller
from exactstream.validation import (
    check_epoch_count,
    check_integer,
    check_rank,
    check_schedule,
    check_subset,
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


def _open_source(options: LoaderOptions, source: Source, root_data: bytes | None) -> Index:
    index = open_index(
        source.index_location,
        data_location=source.data_location,
        storage_options=options.storage,
        read_options=ReadOptions(source.columns, options.lists_as_numpy),
        root_data=root_data,
    )
    if not index.row_count:
        raise ConfigurationError(f"the index at {index.location} has no rows")
    if isinstance(source.excluded_row_ids, str):
        index.list_url = source.excluded_row_ids
    return index


def _set_subset(source: Source, index: Index, file_tables: list[bytes | None]) -> None:
    index.set_subset(
        check_subset(source.subset), convert_text(source.added_after or ""), *file_tables
    )
    # A checkpoint can keep such a source on an earlier build, so `check_added_rows` decides.
    if not (index.selection.rows.row_count or source.added_after):
        raise ConfigurationError(
            f"subset={source.subset} selects none of the {index.row_count} rows of the index at "
            f"{index.location}; use a wider range"
        )


def open_sources(
    sources: Mapping[str, Source],
    options: LoaderOptions,
    topology: Topology | None = None,
    checkpoint_store: Store | None = None,
) -> dict[str, Index]:
    locations = [source.index_location for source in sources.values()]
    topology = topology or Topology(0, 1, 0, 1)
    worker, worker_count = topology.worker, None if topology.is_elastic else topology.worker_count
    read_objects = partial(read_shared_roots, checkpoint_store=checkpoint_store)
    roots = read_objects(locations, options.storage, worker, worker_count)
    pairs = list(zip(sources.values(), roots, strict=True))
    indexes = map_requests(lambda pair: _open_source(options, *pair), pairs, is_concurrent=True)
    opened = dict(zip(sources, indexes, strict=True))
    limited = [
        (source, opened[name])
        for name, source in sources.items()
        if tuple(source.subset) != WHOLE_SUBSET or source.added_after
    ]
    builds = [(s, key) for s, index in limited for key in (index.fingerprint, s.added_after) if key]
    locations = [source.index_location for source, _ in builds]
    names = [get_file_table_name(fingerprint) for _, fingerprint in builds]
    tables = iter(read_objects(locations, options.storage, worker, worker_count, names))
    calls = [(s, index, [*islice(tables, 2 if s.added_after else 1)]) for s, index in limited]
    map_requests(lambda arguments: _set_subset(*arguments), calls, is_concurrent=True)
    if any(index.is_unfinished for index in indexes):
        opened = {name: follow_partitions(index) for name, index in opened.items()}
        requests = (
            ExclusionRequest.from_arguments(s.excluded_paths, s.excluded_row_ids)
            for s in sources.values()
        )
        if any(request.compute_key() for request in requests):
            opened = {
                n: i.get_finished_build("exclusions need all of them") for n, i in opened.items()
            }
    return opened


def describe_source(
    name: str, source: Source, index: Index, exclusion_key: str = "", has_transform: bool = False
) -> SourceSettings:
    row_count = index.selection.rows.row_count
    weight, weight_changes = check_weight(source.weight)
    settings = SourceSettings(
        name,
        index.fingerprint,
        row_count,
        weight,
        check_epoch_count(source.epoch_count),
        bool(source.ends_job),
        tuple(sorted(map(convert_text, source.columns))) if source.columns else None,
        weight_changes,
        -(-index.block_count * row_count // index.row_count),
        index.decoded_byte_count * row_count // index.row_count,
        allow_repeated_rows=bool(source.allow_repeated_rows),
        subset=check_subset(source.subset),
        has_filter=source.filter is not None,
        has_transform=has_transform or source.transform is not None,
        exclusion_key=exclusion_key,
        has_shuffled_copy=index.row_map.is_shuffled,
        added_after=index.selection.added_after,
    )
    return set_first_partition(settings, index)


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


def check_token_sources(indexes: Iterable[Index]) -> None:
    """Raise `ConfigurationError` unless `indexes` can be packed without a transform."""
    for index in indexes:
        if not index.has_token_rows:
            raise ConfigurationError(
                "packing needs a transform that returns a row's token IDs, because the files of "
                f"{index.location} are neither Megatron files nor flat token arrays"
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
