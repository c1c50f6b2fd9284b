"""Transforms any rows of a source on request, outside the rank's steps."""

from typing import Any

from exactstream.errors import TransformError, describe_error
from exactstream.formats.images import load_images
from exactstream.order.state import JobState
from exactstream.pipeline.settings import PipelineSettings
from exactstream.reading.source_rows import SourceRow, read_rows
from exactstream.threads import map_requests
from exactstream.transform.executor import TransformPool
from exactstream.transform.failure_classifier import FailureClassifier
from exactstream.transform.failures import FILTERED


def transform_requested_rows(
    settings: PipelineSettings,
    state: JobState,
    pool: TransformPool | None,
    source_index: int,
    epoch: int,
    row_ids: list[int],
) -> list[Any]:
    """See `StepQueue.transform_rows`. A result of `pool` can be a `PickledResult`."""
    source = state.phase.sources[source_index].settings
    index, checks_images = settings.indexes[source.name], state.phase.checks_images

    def read_row(row_id: int) -> SourceRow:
        if (row := next(read_rows(index, [row_id], epoch), None)) is None:
            raise TransformError(f"row ID {row_id} of source {source.name!r} is excluded")
        if row.decode_error:
            cause = describe_error(row.decode_error)
            raise TransformError(f"cannot decode {row.describe_location()}: {cause}")
        return row

    rows = map_requests(read_row, row_ids, is_concurrent=index.has_high_latency)
    if pool is None:
        return [_copy_row(row, checks_images=checks_images) for row in rows]
    # The classifiers of the pipeline belong to its thread.
    samples = state.samples.get(source.name, ())
    classifier = FailureClassifier(
        pool, settings.job, source.name, index, samples, checks_images=checks_images
    )
    values, failures = classifier.transform_rows(rows)
    for offset, failure in failures.items():
        cause = failure
        if failure != FILTERED:
            values[offset], cause = classifier.classify_failure(rows[offset], failure, rows)  # type: ignore[assignment]
        if cause is not None:
            outcome = "its filter rejects it" if cause == FILTERED else f"\n{cause.traceback}"
            raise TransformError(f"cannot transform {rows[offset].describe_location()}: {outcome}")
    return values


def _copy_row(row: SourceRow, *, checks_images: bool) -> Any:
    value = row.copy_row()
    try:
        if checks_images:
            load_images(value)
    except ValueError as error:
        raise TransformError(f"cannot decode {row.describe_location()}: {error}") from None
    return value
