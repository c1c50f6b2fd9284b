"""Encodes a step, the end of the data or an error as a record of the step buffer."""

import pickle
from collections.abc import Mapping
from typing import Any, NamedTuple

from exactstream.errors import ExactStreamError, format_message
from exactstream.index import Index
from exactstream.order.steps import Step
from exactstream.transform.call_monitor import RowKeys, describe_task_row
from exactstream.transform.failures import format_traceback
from exactstream.transform.results import pickle_results

_LENGTH_BYTES = 8


class StepRecord(NamedTuple):
    """A decoded step. If `problem` is set, it says why the step's rows could not be transferred."""

    step: Step
    required_round: int
    problem: str = ""


def describe_error(error: BaseException) -> str:
    return f"{type(error).__name__}: {format_message(error)}"


def _encode_header(value: object) -> list[Any]:
    parts = pickle_results(value)
    return [sum(map(len, parts)).to_bytes(_LENGTH_BYTES), *parts]


def encode_step(step: Step, required_round: int) -> tuple[list[Any], str]:
    """Return a record's parts and its `problem`. The user's objects follow as a second pickle."""
    rows, row_parts, problem = step.rows, [], ""
    if isinstance(rows, list):
        step.rows = []
        try:
            row_parts = pickle_results(rows)
        except Exception as error:
            problem = f"a result cannot be pickled ({describe_error(error)})"
    parts = _encode_header((step, required_round, problem))
    step.rows = rows
    return parts + row_parts, problem


def describe_unpicklable_row(step: Step, indexes: Mapping[str, Index]) -> str:
    keys = RowKeys(step.source_names, range(len(step.rows)), step.row_ids)
    for row_index, row in enumerate(step.items):
        try:
            pickle_results(row)
        except Exception:
            return describe_task_row(indexes, keys, row_index)
    return f"step {step.step}"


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
    step, required_round, problem = value
    if rows_offset < len(record):
        try:
            step.rows = pickle.loads(record[rows_offset:])
        except Exception as error:
            problem = f"a result cannot be unpickled ({describe_error(error)})"
    return StepRecord(step, required_round, problem)
