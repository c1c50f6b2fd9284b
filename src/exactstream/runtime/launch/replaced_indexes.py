"""Keeps a resumed job on the indexes that its checkpoint names, after a build has replaced them.

Every worker opens the latest build. Rank 0 calls `pin_source` when it has read a checkpoint, and
every worker calls `select_indexes` with its assignment. Neither reads anything unless a fingerprint
differs, and then one object per source.
"""

import dataclasses

from msgspec.structs import asdict, replace

from exactstream.errors import DataError
from exactstream.index import Index
from exactstream.order.settings import SourceSettings
from exactstream.order.state import JobState
from exactstream.pipeline.settings import PipelineSettings


def pin_source(
    latest_index: Index, source: SourceSettings, saved: SourceSettings
) -> SourceSettings:
    """Return `source` with the index of `saved`, or unchanged if the location lacks that index."""
    if (index := latest_index.find_build(saved.fingerprint)) is None:
        return source
    # The settings that describe an index, such as row_count, have the names of its attributes.
    values = {name: value for name, value in asdict(saved).items() if hasattr(index, name)}
    source = replace(source, **values, has_shuffled_copy=saved.has_shuffled_copy, partitions=())
    return set_first_partition(source, index)


def set_first_partition(source: SourceSettings, index: Index) -> SourceSettings:
    """Describe a partitioned `index` by values that are the same during and after its build."""
    if not index.list_partitions():
        return source
    is_partial = source.epoch_count is not None and source.epoch_count < 1
    if is_partial:
        index = index.get_finished_build(f"epoch_count={source.epoch_count} needs all of them")
    partitions, first = (
        index.list_partitions()[: None if is_partial else 1],
        index.stored_partitions[0],
    )
    row_count = partitions[-1].stop
    return replace(
        source,
        partitions=partitions,
        row_count=row_count,
        block_count=-(-first.block_count * row_count // first.row_count),
        decoded_byte_count=first.decoded_byte_count * row_count // first.row_count,
    )


def select_indexes(pipeline: PipelineSettings, state: JobState) -> PipelineSettings:
    """Return `pipeline` with the indexes to which the cursors of `state` refer, and its exclusions.

    Raises:
        DataError: This worker's copy of an index location lacks a build that rank 0 found.
    """
    assigned_sources = {source.settings.name: source.settings for source in state.phase.sources}
    indexes, sources = {}, []
    for source in pipeline.job.sources:
        latest_index, assigned = pipeline.indexes[source.name], assigned_sources[source.name]
        if (index := latest_index.find_build(assigned.fingerprint)) is None:
            raise DataError(
                f"{latest_index.location} lacks the index with fingerprint {assigned.fingerprint}, "
                "which the checkpoint names; give this worker the same copy of it as rank 0"
            )
        index.load_partitions(assigned.partitions)
        indexes[source.name] = index.exclude_rows(state.exclusions.get(source.name))
        sources.append(pin_source(index, source, assigned))
    job = replace(pipeline.job, sources=tuple(sources))
    return dataclasses.replace(pipeline, job=job, indexes=indexes)
