"""Applies a loader's exclusion arguments to its indexes.

With a checkpoint location, only rank 0 resolves them, against the index that the checkpoint names.
All workers then receive the job's exclusions with their assignment.
"""

from collections.abc import Mapping

from exactstream.errors import ConfigurationError
from exactstream.index import Index
from exactstream.index.exclusions import ExclusionRequest
from exactstream.options import Source
from exactstream.order.row_ranges import RowRanges
from exactstream.order.state import Exclusions, JobSettings, SourceSettings


def describe_exclusions(sources: Mapping[str, Source]) -> dict[str, ExclusionRequest]:
    """Return each source's request, or raise `ConfigurationError` if its row IDs are malformed."""
    return {
        name: ExclusionRequest.from_arguments(source.excluded_paths, source.excluded_row_ids)
        for name, source in sources.items()
    }


def extend_source_exclusions(
    latest_index: Index,
    request: ExclusionRequest,
    source: SourceSettings,
    recorded: Exclusions | None,
) -> Exclusions:
    """Return the union of `request` and `recorded`, in the index that `source` names.

    Raises:
        ConfigurationError: The request does not fit that index, or leaves a used source no row.
    """
    index = latest_index.find_build(source.fingerprint) or latest_index
    try:
        exclusions = request.extend_exclusions(index, recorded)
    except ConfigurationError as error:
        raise ConfigurationError(f"source {source.name!r}: {error}") from None
    remaining = index.selection.rows.subtract_rows(RowRanges.decode(exclusions.row_ranges))
    if not remaining.row_count and (source.weight or source.weight_changes):
        raise ConfigurationError(
            f"source {source.name!r}: excluded_paths and excluded_row_ids leave no row; omit the "
            "source from the mixture, or give it weight=0"
        )
    return exclusions


def apply_exclusions(
    job: JobSettings, indexes: Mapping[str, Index], requests: Mapping[str, ExclusionRequest]
) -> dict[str, Index]:
    """Return `indexes` with the exclusions of a job that has no checkpoint location."""
    selected = dict(indexes)
    for source in job.sources:
        if source.exclusion_key:
            index, request = indexes[source.name], requests[source.name]
            exclusions = extend_source_exclusions(index, request, source, None)
            selected[source.name] = index.exclude_rows(exclusions)
    return selected
