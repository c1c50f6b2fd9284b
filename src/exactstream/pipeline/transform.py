"""Calls the user's transform. This also runs in child processes."""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from exactstream.errors import TransformError
from exactstream.pipeline.failures import Failure, FailureKind, classify_error, format_traceback

_MAX_TRACEBACK_COUNT = 256


class RowContext(NamedTuple):
    """The transform's second argument under `TransformOptions(with_context=True)`.

    `seed` is a 64-bit function of the loader's seed and the other three fields.
    """

    seed: int
    row_id: int
    epoch: int
    source: str


TransformResult = tuple[list[Any], dict[int, Failure]]


@dataclass
class TransformCaller:
    function: Callable[..., Any]
    batch_size: int | None
    convert_result: Callable[[Any], Any] | None
    _tracebacks: dict[str, str] = field(default_factory=dict)  # By cause: formatting is slow.

    def transform_rows(
        self,
        rows: list[Any],
        contexts: list[RowContext] | None,
        is_unbatched: bool,
        progress: memoryview,
    ) -> TransformResult:
        """Return a value per row, and the failures by index. `progress[0]` is the current index."""
        if self.batch_size:
            size = 1 if is_unbatched else self.batch_size
            return self._transform_batches(rows, contexts, progress, size)
        function, convert_result, values, failures = self.function, self.convert_result, [], {}
        for index, row in enumerate(rows):
            progress[0] = index
            try:
                value = function(row, contexts[index]) if contexts else function(row)
                # The conversion copies, and must precede a call that could reuse the same array.
                values.append(convert_result(value) if convert_result else value)
            except BaseException as error:
                values.append(None)
                failures[index] = self._describe_error(error)
        return values, failures

    def _transform_batches(
        self, rows: list[Any], contexts: list[RowContext] | None, progress: memoryview, size: int
    ) -> TransformResult:
        values: list[Any] = []
        failures: dict[int, Failure] = {}
        for start in range(0, len(rows), size):
            progress[0] = start
            stop = min(start + size, len(rows))
            arguments = [rows[start:stop], contexts[start:stop]] if contexts else [rows[start:stop]]
            try:
                results = self.function(*arguments)
            except BaseException as error:
                results = [None] * (stop - start)
                failure = Failure(FailureKind.BATCH)
                if stop - start == 1:
                    failure = self._describe_error(error)
                failures.update(dict.fromkeys(range(start, stop), failure))
            _check_results(results, stop - start)
            for index, value in enumerate(results, start):
                try:
                    values.append(self.convert_result(value) if self.convert_result else value)
                except Exception as error:
                    values.append(None)
                    failures[index] = failures.get(index) or self._describe_error(error)
        return values, failures

    def _describe_error(self, error: BaseException) -> Failure:
        failure = classify_error(error)
        text = self._tracebacks.get(failure.cause)
        if text is None or failure.kind is not FailureKind.BAD_ROW:
            text = format_traceback(error)
        if len(self._tracebacks) < _MAX_TRACEBACK_COUNT:
            self._tracebacks[failure.cause] = text
        return failure._replace(traceback=text)


def _check_results(results: Any, row_count: int) -> None:
    is_sequence = hasattr(results, "__len__") and not hasattr(results, "keys")
    if not is_sequence or len(results) != row_count:
        actual = f"{len(results)} results" if is_sequence else type(results).__name__
        raise TransformError(
            f"a transform with batch_size must return a list with one result for each of its "
            f"{row_count} rows, got {actual}"
        )
