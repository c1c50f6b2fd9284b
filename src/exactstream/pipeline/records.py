"""Encodes a step, the end of the data or an error as a record in shared memory."""

import pickle
from itertools import accumulate, pairwise
from types import SimpleNamespace
from typing import Any

from exactstream.errors import TransformError
from exactstream.ipc.rpc import copy_error
from exactstream.order.steps import Step
from exactstream.pipeline.step_queue import PrefetchedStep
from exactstream.transform.results import (
    PickledResult,
    ResultError,
    pickle_result,
    split_pickles,
    unpickle_result,
)

_LENGTH_BYTES = 8
_MIN_SEPARATE_PART_BYTES = 4096  # Joining shorter parts takes less time than writing each.


def _encode_header(value: object, part_lengths: list[int]) -> list[Any]:
    """Large buffers are parts of their own, and are not copied."""
    parts: list[Any] = []
    pickle.Pickler(SimpleNamespace(write=parts.append), protocol=5).dump((value, part_lengths))
    parts = [part.raw() if type(part) is pickle.PickleBuffer else part for part in parts]
    return [sum(map(len, parts)).to_bytes(_LENGTH_BYTES), *parts]


def encode_step(entry: PrefetchedStep) -> list[Any]:
    """Return a record's parts: a header, a pickle of the plain rows, and each `PickledResult`."""
    step = entry.step
    rows = step.rows
    parts: list[bytes] = []
    if isinstance(rows, list):
        step.rows = []
        if PickledResult in map(type, rows):
            parts, plain_rows = split_pickles(rows)
            parts.insert(0, pickle_result(plain_rows, checks_images=False))
        else:
            parts = [pickle_result(rows, checks_images=False)]
    header = _encode_header(entry, lengths := list(map(len, parts)))
    step.rows = rows
    is_short = sum(lengths) < _MIN_SEPARATE_PART_BYTES * len(parts)
    return [*header, b"".join(parts)] if is_short else [*header, *parts]


def encode_end(error: BaseException | None) -> list[Any]:
    """Encode the last record. Without `error`, the data has ended."""
    return _encode_header(None if error is None else copy_error(error), [])


def decode_record(record: memoryview) -> PrefetchedStep | None:
    """Return a step, or None at the end of the data. Raise the error of `encode_end`."""
    stop = _LENGTH_BYTES + int.from_bytes(record[:_LENGTH_BYTES])
    value, part_lengths = pickle.loads(record[_LENGTH_BYTES:stop])
    entry: PrefetchedStep | BaseException | None = value
    if isinstance(entry, BaseException):
        raise entry
    if entry and part_lengths:
        bounds = pairwise(accumulate(part_lengths, initial=stop))
        plain_part, *parts = [record[start:stop] for start, stop in bounds]
        plain_rows = unpickle_result(plain_part)
        entry.step.rows = rows = _unpickle_rows(entry.step, parts) if parts else plain_rows
        for offset, row in plain_rows.items() if parts else ():
            rows[offset] = row
    return entry


def _unpickle_rows(step: Step, parts: list[memoryview]) -> list[Any]:
    rows: list[Any] = []
    try:
        rows.extend(map(unpickle_result, parts))  # It keeps the rows before an exception.
    except ResultError as error:
        row = f"row ID {step.row_ids[len(rows)]} of source {step.source_names[len(rows)]!r}"
        raise TransformError(f"{error}, at {row}") from None
    return rows
