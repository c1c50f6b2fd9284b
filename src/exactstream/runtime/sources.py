"""Opens the indexes of a loader's sources, and describes them for its order."""

from collections.abc import Iterable, Mapping
from functools import partial
from itertools import islice

from exactstream.errors import ConfigurationError
from exactstream.formats import ReadOptions
from exactstream.index import Index, open_index
from exactstream.index.deletion.exclusions import ExclusionRequest
from exactstream.index.layout import get_file_table_name
from exactstream.index.reading.growing import follow_partitions
from exactstream.options import LoaderOptions, Source
from exactstream.order.settings import WHOLE_SUBSET, SourceSettings
from exactstream.runtime.configuration import Topology, convert_text
from exactstream.runtime.launch.replaced_indexes import set_first_partition
from exactstream.runtime.launch.shared_roots import read_shared_roots
from exactstream.storage import Store
from exactstream.threads import map_requests
from exactstream.validation import check_epoch_count, check_subset, check_weight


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


def check_token_sources(indexes: Iterable[Index]) -> None:
    """Raise `ConfigurationError` unless `indexes` can be packed without a transform."""
    for index in indexes:
        if not index.has_token_rows:
            raise ConfigurationError(
                "packing needs a transform that returns a row's token IDs, because the files of "
                f"{index.location} are neither Megatron files nor flat token arrays"
            )
