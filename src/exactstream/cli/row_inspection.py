"""Reads one row, and decodes and transforms it as the loader would."""

from collections.abc import Collection
from dataclasses import dataclass
from typing import Any

from exactstream.cli.output import print_table
from exactstream.errors import ExactStreamError, TransformError, format_message
from exactstream.formats.images import load_images
from exactstream.index import Index
from exactstream.transform.caller import RowContext, TransformTask
from exactstream.transform.executor import TransformPool
from exactstream.transform.failures import FILTERED, Failure, FailureKind, describe_remedy

_MAX_TEXT_LENGTH = 2000


@dataclass(frozen=True)
class RowFailure:
    stage: str
    error_type: str
    message: str
    traceback: str = ""


@dataclass
class InspectedRow:
    """`line` is set only if a JSON Lines row cannot be decoded."""

    row_id: int
    path: str
    row_index: int
    is_transformed: bool = False
    is_filtered: bool = False
    failure: RowFailure | None = None
    row: dict[str, Any] | None = None
    line: str | None = None


def inspect_row(
    index: Index,
    context: RowContext,
    pool: TransformPool | None,
    accepted_errors: Collection[str] = (),
) -> InspectedRow:
    """Evaluate row `context.row_id`. An exception that makes no row bad raises."""
    row_id = context.row_id
    result = InspectedRow(row_id, *index.locate_row(row_id))
    try:
        row = index.read_row(row_id)
        if pool is None:
            load_images(row)
        result.row = row
    except ExactStreamError:
        raise
    except ValueError as error:
        result.failure = RowFailure("decode", type(error).__name__, format_message(error))
        line = index.read_row_bytes(row_id)
        result.line = None if line is None else line.decode(errors="backslashreplace")
        return result
    if pool is not None:
        failure = _transform_row(pool, index, context, accepted_errors)
        result.is_filtered = failure == FILTERED
        result.is_transformed = not result.is_filtered
        if failure and not result.is_filtered:
            result.failure = RowFailure(
                "transform", failure.error_type, failure.message, failure.traceback
            )
    return result


def _transform_row(
    pool: TransformPool, index: Index, context: RowContext, accepted_errors: Collection[str]
) -> Failure | None:
    row = index.read_row(context.row_id)  # The transform may modify its copy.
    contexts = [context] if pool.options.with_context else None
    _, failures = pool.run_task(
        TransformTask(
            [row], contexts, lambda _: f"row ID {context.row_id}", source_runs=[(context.source, 1)]
        )
    )
    if (failure := failures.get(0)) is None:
        return None
    failure = failure.apply_declarations(accepted_errors)
    if failure.kind not in (FailureKind.BAD_ROW, FailureKind.FILTERED):
        raise TransformError(
            f"the transform raised {failure.error_type}: {failure.message}. "
            f"{describe_remedy(failure)}"
        )
    return failure


def print_row(row: InspectedRow) -> None:
    """Print the row's location, its result and the start of each value."""
    result = "good" if row.is_transformed else "decodes; pass --transform to test the transform too"
    if row.is_filtered:
        result = "rejected by the filter"
    elif failure := row.failure:
        result = f"bad: {failure.stage} failed: {failure.error_type}: {failure.message}"
    lines = [
        ("Row ID", str(row.row_id)),
        ("File", f"{row.path}, row {row.row_index}"),
        ("Result", result),
    ]
    lines += [("Line", row.line)] if row.line is not None else []
    lines += [(f"[{name!r}]", repr(value)) for name, value in (row.row or {}).items()]
    print_table([], [(label, _shorten_text(text)) for label, text in lines])


def _shorten_text(text: str) -> str:
    if len(text) <= _MAX_TEXT_LENGTH:
        return text
    return f"{text[:_MAX_TEXT_LENGTH]}... ({len(text):,} characters; --json prints all)"
