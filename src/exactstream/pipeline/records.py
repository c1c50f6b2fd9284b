"""Encodes a step, the end of the data or an error as a record of the step buffer."""

import pickle
from typing import Any, NamedTuple

from exactstream.errors import ExactStreamError, format_message
from exactstream.order.steps import Step
from exactstream.transform.failures import format_traceback
from exactstream.transform.results import (
    PickledResult,
    describe_missing_result,
    pickle_result,
    pickle_results,
)

_LENGTH_BYTES = 8


class StepRecord(NamedTuple):
    step: Step  # A row whose result could not be transferred is a `MissingResult`.
    required_round: int


def describe_error(error: BaseException) -> str:
    return f"{type(error).__name__}: {format_message(error)}"


def _encode_header(value: object) -> list[Any]:
    parts = pickle_results(value)
    return [sum(map(len, parts)).to_bytes(_LENGTH_BYTES), *parts]


def encode_step(step: Step, required_round: int) -> list[Any]:
    """Return a record's parts. The user's objects follow the step as a second pickle."""
    rows, row_parts = step.rows, []
    if isinstance(rows, list):
        step.rows = []
        try:
            row_parts = pickle_results(rows)
        except Exception:
            row_parts = pickle_results(
                [r if type(r) is PickledResult else PickledResult(pickle_result(r)) for r in rows]
            )
    parts = _encode_header((step, required_round))
    step.rows = rows
    return parts + row_parts


def encode_end(error: BaseException | None) -> list[Any]:
    """Encode the last record. Without `error`, the data has ended."""
    if error is None:
        return _encode_header(None)
    try:
        copy = pickle.loads(pickle.dumps(error))
    except Exception:
        copy = RuntimeError(describe_error(error))
    if error.__cause__ or not isinstance(error, ExactStreamError):
        copy.add_note(f"In the pipeline process:\n{format_traceback(error)}")
    return _encode_header(copy)


def decode_record(record: memoryview) -> StepRecord | None:
    """Return a step, or None at the end of the data. Raise the error of `encode_end`."""
    rows_offset = _LENGTH_BYTES + int.from_bytes(record[:_LENGTH_BYTES])
    value: Any = pickle.loads(record[_LENGTH_BYTES:rows_offset])
    if value is None:
        return None
    if isinstance(value, BaseException):
        raise value
    step, required_round = value
    if rows_offset < len(record):
        try:
            rows = pickle.loads(record[rows_offset:])
        except Exception as error:
            rows = [describe_missing_result("unpickled", error)] * len(step.row_ids)
        if PickledResult in map(type, rows):
            rows = [row.load_value() if type(row) is PickledResult else row for row in rows]
        step.rows = rows
    return StepRecord(step, required_round)
