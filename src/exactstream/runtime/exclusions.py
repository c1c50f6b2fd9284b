"""Applies a loader's exclusion arguments to its indexes.

With a checkpoint location, only rank 0 resolves them, against the index that the checkpoint names.
All workers then receive the job's exclusions with their assignment.
"""

from collections.abc import Mapping

from exactstream.checkpoint.exclusions import extend_exclusions
from exactstream.index import Index
from exactstream.index.exclusions import ExclusionRequest
from exactstream.options import Source
from exactstream.order.state import JobSettings
from exactstream.runtime.corpora import describe_corpora


def describe_exclusions(sources: Mapping[str, Source]) -> dict[str, ExclusionRequest]:
    """Return each source's request, or raise `ConfigurationError` if its row IDs are malformed."""
    return {
        name: ExclusionRequest.from_arguments(source.excluded_paths, source.excluded_row_ids)
        for name, source in sources.items()
    }


def apply_exclusions(
    job: JobSettings, indexes: Mapping[str, Index], requests: Mapping[str, ExclusionRequest]
) -> dict[str, Index]:
    """Return `indexes` with the exclusions of a job that has no checkpoint location."""
    _, exclusions = extend_exclusions(None, job, {}, describe_corpora(indexes, requests))
    return {name: index.exclude_rows(exclusions.get(name)) for name, index in indexes.items()}
