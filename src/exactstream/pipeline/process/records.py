"""Encodes a step, the end of the data or an error as a record of the step buffer."""

import pickle
from collections.abc import Mapping
from typing import Any, NamedTuple

from exactstream.errors import ExactStreamError, format_message
from exactstream.index import Index
from exactstream.order.steps import Step
from exactstream.pipeline.failures import format_traceback
from exactstream.pipeline.transform_calls import RowKeys, describe_task_row
from exactstream.pipeline.transform_results import pickle_results


class StepRecord(NamedTuple):
    """A decoded step. If `problem` is set, it says why the step's rows could not be transferred."""

    step: Step
    required_round: int
    problem: str = ""


def describe_error(error: BaseException) -> str:
    return f"{type(error).__name__}: {format_message(error)}"


def encode_step(step: Step, required_round: int) -> tuple[bytes, str]:
    """Return the record and its `problem`. The user's objects are pickled apart from the step."""
    rows, pickled_rows, problem = step.rows, b"", ""
    if isinstance(rows, list):
        step.rows = []
        try:
            pickled_rows = pickle_results(rows)
        except Exception as error:
            problem = f"a result cannot be pickled ({describe_error(error)})"
    record = pickle.dumps((step, required_round, pickled_rows, problem), protocol=5)
    step.rows = rows
    return record, problem


def describe_unpicklable_row(step: Step, indexes: Mapping[str, Index]) -> str:
    keys = RowKeys(step.source_names, range(len(step.rows)), step.row_ids)
    for row_index, row in enumerate(step.items):
        try:
            pickle_results(row)
        except Exception:
            return describe_task_row(indexes, keys, row_index)
    return f"step {step.step}"


def encode_end(error: BaseException | None) -> bytes:
    """Encode the last record. Without `error`, the data has ended."""
    if error is None:
        return pickle.dumps(None)
    try:
        copy = pickle.loads(pickle.dumps(error))
    except Exception:
        copy = RuntimeError(describe_error(error))
    if error.__cause__ or not isinstance(error, ExactStreamError):
        copy.add_note(f"In the pipeline process:\n{format_traceback(error)}")
    return pickle.dumps(copy)


def decode_record(record: memoryview) -> StepRecord | None:
    """Return a step, or None at the end of the data. Raise the error of `encode_end`."""
    value: Any = pickle.loads(record)
    if value is None:
        return None
    if isinstance(value, BaseException):
        raise value
    step, required_round, pickled_rows, problem = value
    if pickled_rows:
        try:
            step.rows = pickle.loads(pickled_rows)
        except Exception as error:
            problem = f"a result cannot be unpickled ({describe_error(error)})"
    return StepRecord(step, required_round, problem)
