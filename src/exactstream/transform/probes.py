"""A worker's answers to `ProbeRequest`: read these rows, transform them, report the outcomes."""

from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np

from exactstream.formats.images import load_images
from exactstream.formats.row_table import map_values
from exactstream.index import Index
from exactstream.order.events import ProbeReport, ProbeRequest, RowContent
from exactstream.order.packing.payloads import PayloadTokens
from exactstream.order.packing.token_fields import TOKEN_FIELD
from exactstream.order.state import ProbeResult
from exactstream.reading.source_rows import SourceRow, decode_content, encode_content, read_rows
from exactstream.threads import map_requests
from exactstream.transform.caller import TransformResult
from exactstream.transform.confirmation import is_self_contained, load_failed_rows
from exactstream.transform.digests import compute_value_digest
from exactstream.transform.failure_classifier import FailureClassifier, TransformedRow
from exactstream.transform.failures import FILTERED, Failure, FailureKind, describe_decode_error

_MAX_CANDIDATE_COUNT = 256
_MAX_CANDIDATE_BLOCK_COUNT = 4
_MIN_SAMPLE_COUNT = 2
_MAX_SAMPLE_COUNT = 32
_MAX_SAMPLE_ROW_BYTES = 4 << 10
_MAX_SAMPLE_BYTES = 16 << 10  # Every worker receives and transforms this much per source.
# Of a sample whose rows exceed the limits above. A tokenizer takes about a second for this much.
_MAX_LONG_SAMPLE_BYTES = 1 << 20
_RATE_TEST_READ_COUNT = 16  # Concurrent reads of one worker.
_EXPENSIVE_ROW_SECONDS = 0.1
_MAX_EXAMPLE_LENGTH = 4000


def needs_read(request: ProbeRequest, index: Index, lists_as_numpy: bool) -> bool:
    if request.failed_rows:
        return not all(is_self_contained(row, index, lists_as_numpy) for row in request.failed_rows)
    return not request.content.is_usable(lists_as_numpy)


def load_probe_rows(request: ProbeRequest, index: Index, lists_as_numpy: bool) -> list[SourceRow]:
    """Return the rows of `request`. Any thread may call this, and it may wait for the store."""
    if request.failed_rows:
        return load_failed_rows(request.failed_rows, index, request.epoch, lists_as_numpy)
    if request.content.is_usable(lists_as_numpy):
        return decode_content(index, request.row_ids, request.epoch, request.content.data)
    row_ids = request.row_ids
    if not row_ids:
        return choose_sample(index, request.max_row_count)
    if not request.has_row_numbers:
        return list(read_rows(index, row_ids, request.epoch))
    # Each random row of a rate test needs its own block, and the next phase waits for all of them.
    parts = np.array_split(
        index.selection.rows.find_row_ids(np.array(row_ids)),
        min(len(row_ids), _RATE_TEST_READ_COUNT) if index.has_high_latency else 1,
    )
    results = map_requests(
        lambda part: list(read_rows(index, part.tolist(), request.epoch)),
        parts,
        is_concurrent=index.has_high_latency,
    )
    return [row for rows in results for row in rows]


def answer_probe(
    request: ProbeRequest,
    rows: list[SourceRow],
    classifier: FailureClassifier | None,
    lists_as_numpy: bool,
    compute_digest: Callable[[Any], int],
) -> ProbeReport:
    """Transform `rows`, on the prefetch thread. A row with an environment error has no outcome."""
    if request.is_sample and rows and not (rows := _drop_long_rows(rows)):
        return ProbeReport(request.request_id, [], has_only_long_rows=True)
    results = _classify_rows(rows, classifier, is_sample=request.is_sample)
    if request.is_sample and classifier:
        if not request.row_ids and all(v.failure not in (None, FILTERED) for v in results.values()):
            good_row = classifier.find_good_row(request.epoch, may_be_filtered=True)
            results |= _classify_rows([good_row], classifier)
        classifier.add_good_rows(row for row, result in results.items() if not result.failure)
    rows = sorted({row.row_id: row for row in results}.values(), key=lambda row: row.row_id)
    outcomes, example = [], ""
    for row in rows:
        value, failure = results[row]
        if failure == FILTERED:
            outcomes.append(ProbeResult(row.row_id, None, 0, is_filtered=True))
            continue
        digest = compute_digest(value) if request.needs_digests and not failure else 0
        error_type = failure.error_type if failure else None
        token_digest = _compute_token_digest(value) if digest else 0
        outcomes.append(ProbeResult(row.row_id, error_type, digest, token_digest=token_digest))
        if failure and not example:
            example = failure.traceback or f"{failure.error_type}: {failure.message}"
    content = RowContent(encode_content(rows) if request.needs_content else b"", lists_as_numpy)
    return ProbeReport(request.request_id, outcomes, example[-_MAX_EXAMPLE_LENGTH:], content)


def verify_failures(
    request: ProbeRequest,
    rows: list[SourceRow],
    classifier: FailureClassifier | None,
    loads_images: bool,
) -> ProbeReport:
    """Evaluate rows that have failed on another worker, which has already repeated its calls.

    `loads_images` says that the source's rows are delivered as decoded, with all their pixels.
    """
    error_types = {row: type(row.decode_error).__name__ for row in rows if row.decode_error}
    decoded_rows = [row for row in rows if not row.decode_error]
    if loads_images:
        _, errors = map_values(load_images, (row.copy_row() for row in decoded_rows))
        error_types |= {decoded_rows[i]: type(error).__name__ for i, error in errors.items()}
    elif classifier and decoded_rows:
        for offset, first_failure in classifier.transform_rows(decoded_rows)[1].items():
            row, failure = decoded_rows[offset], first_failure
            if failure.kind not in (FailureKind.BAD_ROW, FailureKind.FILTERED):
                failure = classifier.classify_failure(row, failure).failure or FILTERED
            if failure != FILTERED:
                error_types[row] = failure.error_type
    outcomes = [ProbeResult(row.row_id, error_types.get(row), 0) for row in rows]
    return ProbeReport(request.request_id, outcomes)


def choose_sample(index: Index, max_row_count: int = _MAX_SAMPLE_COUNT) -> list[SourceRow]:
    """Return small rows from the first blocks of the source."""
    selection = index.selection
    row_ids = selection.filter_row_ids(selection.list_stored_candidates(0, _MAX_CANDIDATE_COUNT))
    row_ids = row_ids[: _MAX_CANDIDATE_COUNT * max_row_count // _MAX_SAMPLE_COUNT]
    if not row_ids:  # Nearly all rows of a shuffled copy are excluded.
        ranges = selection.list_candidates()
        row_ids = ranges.find_row_ids(np.arange(min(ranges.row_count, _MAX_SAMPLE_COUNT))).tolist()
    count, positions = 0, np.sort(index.row_map.find_stored_positions(np.array(row_ids, np.int64)))
    for _ in range(_MAX_CANDIDATE_BLOCK_COUNT):
        if count < min(max_row_count, len(positions)):
            block = index.find_stored_block(positions.item(count))
            count = int(positions.searchsorted(block.stored_position + block.row_count))
    rows = read_rows(index, index.row_map.find_row_ids(positions[:count]).tolist(), 0)
    candidates = [row for row in rows if not row.decode_error]
    sample, free_bytes = [], _MAX_SAMPLE_BYTES
    for row in candidates:
        if row.byte_count <= min(free_bytes, _MAX_SAMPLE_ROW_BYTES):
            sample.append(row)
            free_bytes -= row.byte_count
    if len(sample) < _MIN_SAMPLE_COUNT:
        return sorted(candidates, key=lambda row: row.byte_count)[:_MIN_SAMPLE_COUNT]
    return sample[:max_row_count]


def _drop_long_rows(rows: list[SourceRow]) -> list[SourceRow]:
    kept = sorted(rows, key=lambda row: row.byte_count)
    while sum(row.byte_count for row in kept if not row.decode_error) > _MAX_LONG_SAMPLE_BYTES:
        kept.pop()
    return [row for row in rows if row in kept]


def _compute_token_digest(value: Any) -> int:
    if type(value) in (np.ndarray, PayloadTokens) and TOKEN_FIELD in (value.dtype.names or ()):
        return compute_value_digest(np.asarray(value)[TOKEN_FIELD])
    return compute_value_digest(np.asarray(value)) if type(value) is PayloadTokens else 0


def _transform_sample(classifier: FailureClassifier, rows: list[SourceRow]) -> TransformResult:
    """Stop after the first rows if the transform is expensive, and has accepted all of them."""
    values, failures, durations = list[Any](), dict[int, Failure](), list[float]()
    for part in filter(
        None, [*([row] for row in rows[:_MIN_SAMPLE_COUNT]), rows[_MIN_SAMPLE_COUNT:]]
    ):
        is_complete = len(values) == _MIN_SAMPLE_COUNT and not failures
        if is_complete and min(durations) >= _EXPENSIVE_ROW_SECONDS:
            break
        part_values, part_failures = classifier.transform_rows(part, durations)
        failures |= {len(values) + offset: failure for offset, failure in part_failures.items()}
        values += part_values
    return values, failures


def _classify_rows(
    rows: list[SourceRow], classifier: FailureClassifier | None, *, is_sample: bool = False
) -> dict[SourceRow, TransformedRow]:
    results = {
        row: TransformedRow(None, describe_decode_error(row.decode_error))
        for row in rows
        if row.decode_error
    }
    rows = [row for row in rows if not row.decode_error]
    if classifier is None:
        return results | {row: TransformedRow(row.copy_row()) for row in rows}
    transform = partial(_transform_sample, classifier) if is_sample else classifier.transform_rows
    values, failures = transform(rows)
    rows = rows[: len(values)]
    failure_count = sum(failure != FILTERED for failure in failures.values())
    good_rows = [row for offset, row in enumerate(rows) if offset not in failures]
    for offset, row in enumerate(rows):
        if failures.get(offset, FILTERED) == FILTERED:
            results[row] = TransformedRow(values[offset], failures.get(offset))
        elif failures[offset].kind is FailureKind.BAD_ROW or failure_count > len(good_rows):
            results[row] = classifier.classify_failure(row, failures[offset], good_rows or rows)
    return results
