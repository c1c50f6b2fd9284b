"""Encodes a step, the end of the data or an error as a record in shared memory."""

import pickle
from types import SimpleNamespace
from typing import Any

from exactstream.errors import TransformError
from exactstream.ipc.rpc import copy_error
from exactstream.pipeline.step_queue import PrefetchedStep
from exactstream.transform.results import (
    PickledResult,
    ResultError,
    pickle_result,
    unpickle_result,
)

_LENGTH_BYTES = 8


def _encode_header(value: object, part_lengths: dict[int | None, int]) -> list[Any]:
    """Large buffers are parts of their own, and are not copied."""
    parts: list[Any] = []
    pickle.Pickler(SimpleNamespace(write=parts.append), protocol=5).dump((value, part_lengths))
    parts = [part.raw() if type(part) is pickle.PickleBuffer else part for part in parts]
    return [sum(map(len, parts)).to_bytes(_LENGTH_BYTES), *parts]


def encode_step(entry: PrefetchedStep) -> list[Any]:
    """Return a record's parts: a header, a pickle of the rows, and each `PickledResult`."""
    step = entry.step
    rows = step.rows
    parts: dict[int | None, bytes] = {}  # By the offset of the row.
    if isinstance(rows, list):
        step.rows = []
        other_rows = [None if type(row) is PickledResult else row for row in rows]
        parts[None] = pickle_result(other_rows, checks_images=False)
        parts |= {i: row.data for i, row in enumerate(rows) if type(row) is PickledResult}
    header = _encode_header(entry, {offset: len(part) for offset, part in parts.items()})
    step.rows = rows
    return [*header, *parts.values()]


def encode_end(error: BaseException | None) -> list[Any]:
    """Encode the last record. Without `error`, the data has ended."""
    return _encode_header(None if error is None else copy_error(error), {})


def decode_record(record: memoryview) -> PrefetchedStep | None:
    """Return a step, or None at the end of the data. Raise the error of `encode_end`."""
    stop = _LENGTH_BYTES + int.from_bytes(record[:_LENGTH_BYTES])
    value, part_lengths = pickle.loads(record[_LENGTH_BYTES:stop])
    entry: PrefetchedStep | BaseException | None = value
    if isinstance(entry, BaseException):
        raise entry
    if entry and part_lengths:
        step = entry.step
        step.rows = rows = unpickle_result(record[stop : (stop := stop + part_lengths.pop(None))])
        for offset, length in part_lengths.items():
            try:
                rows[offset] = unpickle_result(record[stop : (stop := stop + length)])
            except ResultError as error:
                row = f"row ID {step.row_ids[offset]} of source {step.source_names[offset]!r}"
                raise TransformError(f"{error}, at {row}") from None
    return entry
