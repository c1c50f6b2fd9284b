"""Calls the user's transform. This also runs in child processes."""

import pickle
import sys
import traceback
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, field, replace
from typing import Any, NamedTuple

from exactstream.errors import TransformError
from exactstream.formats.images import has_decoded_images, load_images, pickle_rows
from exactstream.formats.row_table import BytesDecoder
from exactstream.transform.digests import compute_value_digest
from exactstream.transform.factory import TransformFactory
from exactstream.transform.failures import (
    FILTERED,
    Failure,
    FailureKind,
    classify_error,
    format_traceback,
)
from exactstream.transform.results import (
    IMMUTABLE_TYPES,
    PickledResult,
    ResultError,
    ResultPickler,
    unpickle_result,
)

LOADING_INDEX = -1  # The row index in `progress` while the transform is unpickled or created.
_MAX_TRACEBACK_COUNT = 256
_MAX_DESCRIBED_ROW_COUNT = 16
# The frames up to `transform_rows` in every thread and process. It decides which rows reach the
# recursion limit, so a change would give stored jobs other bad rows.
_STACK_DEPTH = 11


class RowContext(NamedTuple):
    """The transform's second argument under `TransformOptions(with_context=True)`.

    `seed` is a 64-bit function of the loader's seed and the other three fields.

    Attributes:
        row_id: The row's index in its source, as in `Batch.row_ids`.
        epoch: The source's zero-based epoch.
        source: The name of the row's source.

    Example:
        def choose_caption(row, context):
            return random.Random(context.seed).choice(row["captions"])
    """

    seed: int
    row_id: int
    epoch: int
    source: str


TransformResult = tuple[list[Any], dict[int, Failure]]
RowFunction = Callable[..., Any]
SourceRuns = Sequence[tuple[str, int]]  # The source and the count of consecutive rows.


class RowKeys(NamedTuple):
    """Identifies a task's rows to another process."""

    source_names: Sequence[str]
    source_indices: Any  # A list or an array, with an index into `source_names` for each row.
    row_ids: Any


class TransformTask(NamedTuple):
    rows: list[Any]
    contexts: list[RowContext] | None
    describe_row: Callable[[int], str]
    is_unbatched: bool = False  # Whether a batched transform gets one row per call.
    row_keys: RowKeys | None = None
    source_runs: SourceRuns = ()
    unfiltered_sources: Collection[str] = ()  # Their filters are not applied.
    checks_images: bool = True  # See `Phase.checks_images`.
    decode_rows: BytesDecoder | None = None  # If `rows` are bytes. An error is a `BATCH` failure.

    def __reduce__(self) -> tuple[Any, ...]:
        if self.decode_rows:
            return TransformTask, tuple(self)
        return _load_task, (pickle_rows(tuple(self)),)


def describe_call_rows(describe_row: Callable[[int], str], indices: range) -> str:
    """Name the first rows of one call. A batched call can have thousands."""
    text = " or ".join(map(describe_row, indices[:_MAX_DESCRIBED_ROW_COUNT]))
    other_count = len(indices) - _MAX_DESCRIBED_ROW_COUNT
    return f"{text} or one of {other_count} more rows of that call" if other_count > 0 else text


def _load_task(data: bytes) -> TransformTask:
    return TransformTask(*pickle.loads(data))


class _Call(NamedTuple):
    """The arguments of `transform_rows`, and its result so far."""

    rows: list[Any]
    contexts: list[RowContext] | None
    task: TransformTask
    progress: memoryview
    values: list[Any]
    failures: dict[int, Failure]
    copy_result: Callable[[Any], Any]


@dataclass
class TransformCaller:
    """Calls `function`, or a source's own filter and transform. None keeps the row as is.

    One thread uses a caller, because a factory's settings and clients can be bound to its thread.

    Attributes:
        returns_pickles: Whether a mutable result stays a `PickledResult`, for another process.
    """

    function: RowFunction | None
    batch_size: int | None
    convert_result: Callable[[Any], Any] | None
    source_functions: dict[str, tuple[RowFunction | None, RowFunction | None]] = field(
        default_factory=dict
    )
    returns_pickles: bool = False
    _tracebacks: dict[str, str] = field(default_factory=dict)  # By cause: formatting is slow.
    _created_functions: dict[TransformFactory, RowFunction] = field(default_factory=dict)

    def list_functions(self) -> list[RowFunction]:
        """Return every filter and transform, as the user has passed it."""
        functions = [self.function, *(f for pair in self.source_functions.values() for f in pair)]
        return [function for function in functions if function is not None]

    def copy_for_thread(self, *, returns_pickles: bool) -> "TransformCaller":
        """Return a caller that creates its own functions from the factories."""
        return replace(self, returns_pickles=returns_pickles, _created_functions={})

    def call_factories(self, progress: memoryview) -> None:
        """Create all functions now. Otherwise the first row that needs one creates it."""
        for function in self.list_functions():
            self._resolve_function(function, progress)

    def transform_rows(self, task: TransformTask, progress: memoryview) -> TransformResult:
        """Return a value per row, and the failures by index. `progress[0]` is the current index."""
        if sum(1 for _ in traceback.walk_stack(sys._getframe())) < _STACK_DEPTH:
            return self.transform_rows(task, progress)
        rows, errors = task.decode_rows(task.rows) if task.decode_rows else (task.rows, {})
        values, failures = [None] * len(rows), dict.fromkeys(errors, Failure(FailureKind.BATCH))
        call = _Call(
            rows, task.contexts, task, progress, values, failures, self._create_copier(task)
        )

        def select_indices(start: int, stop: int) -> Sequence[int]:
            indices = range(start, stop)
            return [index for index in indices if index not in errors] if errors else indices

        if not self.source_functions:
            self._call_transform(self.function, call, select_indices(0, len(rows)))
            return call.values, call.failures
        start = 0
        for source_name, row_count in task.source_runs:
            predicate, function = self._get_functions(source_name)
            indices = select_indices(start, start := start + row_count)
            has_filter = predicate is not None and source_name not in task.unfiltered_sources
            if predicate is not None and has_filter:
                predicate = self._resolve_function(predicate, progress)
                indices = self._call_filter(predicate, call, indices)
            self._call_transform(function, call, indices, has_filter=has_filter)
        return call.values, call.failures

    def _get_functions(self, source_name: str) -> tuple[RowFunction | None, RowFunction | None]:
        predicate, function = self.source_functions.get(source_name, (None, None))
        return predicate, self.function if function is None else function

    def _resolve_function(self, function: RowFunction, progress: memoryview) -> RowFunction:
        if not isinstance(function, TransformFactory):
            return function
        if function not in self._created_functions:
            progress[0] = LOADING_INDEX
            self._created_functions[function] = function.create_transform()
        return self._created_functions[function]

    def _call_filter(
        self, predicate: RowFunction, call: _Call, indices: Sequence[int]
    ) -> list[int]:
        """Return the indices of the rows that `predicate` keeps."""
        rows, _, _, progress, _, failures, _ = call
        kept_indices = []
        for index in indices:
            progress[0] = index
            try:
                if predicate(rows[index]):
                    kept_indices.append(index)
                else:
                    failures[index] = FILTERED
            except BaseException as error:
                failures[index] = self._describe_error(error)._replace(is_in_filter=True)
        return kept_indices

    def _call_transform(
        self,
        function: RowFunction | None,
        call: _Call,
        indices: Sequence[int],
        *,
        has_filter: bool = False,
    ) -> None:
        rows, contexts, task, progress, values, failures, copy_result = call
        if is_unchanged := function is None and not self.convert_result:
            loads_images = has_filter and task.checks_images and has_decoded_images()
            function = _load_row if loads_images else _get_row
        elif function is None:
            function = _get_token_ids
        elif self.batch_size:
            size = 1 if task.is_unbatched else self.batch_size
            self._call_batches(self._resolve_function(function, progress), call, indices, size)
            return
        function = self._resolve_function(function, progress)
        needs_copy = self.returns_pickles or not is_unchanged
        for index in indices:
            progress[0], row = index, rows[index]
            try:
                value = function(row, contexts[index]) if contexts else function(row)
                values[index] = copy_result(value) if needs_copy else row
            except ResultError:
                raise
            except BaseException as error:
                failures[index] = self._describe_error(error)
            value = None  # A remaining view would keep the next call from resizing its buffer.

    def _call_batches(
        self, function: RowFunction, call: _Call, indices: Sequence[int], size: int
    ) -> None:
        rows, contexts, _, progress, values, failures, copy_result = call
        columns = [rows, contexts] if contexts else [rows]
        for batch in (indices[start : start + size] for start in range(0, len(indices), size)):
            progress[0] = batch[0]
            try:
                results = function(*(list(map(column.__getitem__, batch)) for column in columns))
            except BaseException as error:
                is_row_known = len(batch) == 1
                failure = (
                    self._describe_error(error) if is_row_known else Failure(FailureKind.BATCH)
                )
                failures.update(dict.fromkeys(batch, failure))
                continue
            _check_results(results, len(batch))
            _check_results(results := list(results), len(batch))
            for offset, index in enumerate(batch):
                try:
                    values[index] = copy_result(results[offset])
                except ResultError:
                    raise
                except Exception as error:
                    failures[index] = self._describe_error(error)
            del results

    def _create_copier(self, task: TransformTask) -> Callable[[Any], Any]:
        """Return what copies or converts a result, before a call that could reuse its buffers."""
        pickle_result = ResultPickler(checks_images=task.checks_images).pickle_result
        returns_pickles, needs_digest = self.returns_pickles, task.is_unbatched

        def copy_result(value: Any) -> Any:
            if type(value) in IMMUTABLE_TYPES:
                return value
            if not returns_pickles:
                return unpickle_result(pickle_result(value))
            if needs_digest:
                return PickledResult(pickle_result(value), compute_value_digest(value))
            return PickledResult(pickle_result(value))

        return self.convert_result or copy_result

    def _describe_error(self, error: BaseException) -> Failure:
        failure = classify_error(error)
        text = self._tracebacks.get(failure.cause)
        if text is None or failure.kind is not FailureKind.BAD_ROW:
            text = format_traceback(error)
        if len(self._tracebacks) < _MAX_TRACEBACK_COUNT:
            self._tracebacks[failure.cause] = text
        return failure._replace(traceback=text)


def _get_row(row: Any, _context: object = None) -> Any:
    return row


def _load_row(row: Any, _context: object = None) -> Any:
    """Decode a row's images after its filter, which may reject the invalid ones."""
    load_images(row)
    return row


def _get_token_ids(row: Any, _context: object = None) -> Any:
    return row["token_ids"]


def _check_results(results: Any, row_count: int) -> None:
    # A table's length counts its rows, but it iterates over its columns.
    has_columns = hasattr(results, "keys") or hasattr(results, "columns")
    is_sequence = hasattr(results, "__len__") and not has_columns
    if not is_sequence or len(results) != row_count:
        actual = f"{len(results)} results" if is_sequence else type(results).__name__
        raise TransformError(
            f"a transform with batch_size must return a list with one result for each of its "
            f"{row_count} rows, got {actual}"
        )
