"""Encodes a step, the end of the data or an error as a record in shared memory."""

import pickle
from typing import Any

from exactstream.ipc.rpc import copy_error
from exactstream.pipeline.step_queue import PrefetchedStep
from exactstream.transform.results import (
    PickledResult,
    describe_missing_result,
    pickle_result,
    pickle_results,
)

_LENGTH_BYTES = 8


def _encode_header(value: object) -> list[Any]:
    parts = pickle_results(value)
    return [sum(map(len, parts)).to_bytes(_LENGTH_BYTES), *parts]


def encode_step(entry: PrefetchedStep) -> list[Any]:
    """Return a record's parts. The user's objects follow the step as a second pickle."""
    step = entry.step
    rows, row_parts = step.rows, []
    if isinstance(rows, list):
        step.rows = []
        try:
            row_parts = pickle_results(rows)
        except Exception:
            row_parts = pickle_results(
                [r if type(r) is PickledResult else PickledResult(pickle_result(r)) for r in rows]
            )
    parts = _encode_header(entry)
    step.rows = rows
    return parts + row_parts


def encode_end(error: BaseException | None) -> list[Any]:
    """Encode the last record. Without `error`, the data has ended."""
    return _encode_header(None if error is None else copy_error(error))


def decode_record(record: memoryview) -> PrefetchedStep | None:
    """Return a step, or None at the end of the data. Raise the error of `encode_end`.

    A row whose result could not be transferred is a `MissingResult`.
    """
    rows_offset = _LENGTH_BYTES + int.from_bytes(record[:_LENGTH_BYTES])
    entry: PrefetchedStep | BaseException | None = pickle.loads(record[_LENGTH_BYTES:rows_offset])
    if isinstance(entry, BaseException):
        raise entry
    if entry and rows_offset < len(record):
        try:
            rows = pickle.loads(record[rows_offset:])
        except Exception as error:
            rows = [describe_missing_result("unpickled", error)] * len(entry.step.row_ids)
        if PickledResult in map(type, rows):
            rows = [row.load_value() if type(row) is PickledResult else row for row in rows]
        entry.step.rows = rows
    return entry
