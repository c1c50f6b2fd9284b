"""Decides whether a failed call of the transform is the fault of the row or of the host.

A known-good row is one that the transform has accepted. For an exception of a source's filter, it
is any row for which the filter has returned. See journal/bad-row-verdicts.md.
"""

import logging
import math
import time
from collections import Counter, deque
from collections.abc import Collection, Iterable, Iterator, Sequence
from concurrent.futures import Future
from itertools import chain, cycle, islice
from typing import Any, NamedTuple

import xxhash

from exactstream.errors import TooManyBadRowsError, TransformError
from exactstream.index import Index
from exactstream.order.settings import JobSettings
from exactstream.order.shuffle import derive_key
from exactstream.order.state import ProbeResult
from exactstream.reading.source_rows import SourceRow, read_rows
from exactstream.transform.caller import RowContext, RowKeys, TransformResult, TransformTask
from exactstream.transform.executor import TransformPool
from exactstream.transform.failure_rate import RANGE_LENGTH, RangeTest
from exactstream.transform.failures import FILTERED, Failure, FailureKind, describe_remedy

_FIRST_RETRY_SECONDS = 0.1
_MAX_RETRY_SECONDS = 30.0
# An attempt transforms a known-good row, the failed row 2 or 3 times, and another known-good row.
# A row is bad once only it has failed in this many attempts. A cause that has made an earlier row
# bad, and has never been transient, needs one attempt.
_NEW_CAUSE_ATTEMPT_COUNT = 4
_TRANSIENT_CAUSE_ATTEMPT_COUNT = 12
_MAX_ATTEMPT_COUNT = 64
_MAX_GOOD_ROW_COUNT = 32
# Some faults end after a number of calls instead of a time, as in a pool of stale connections.
_RECOVERY_CALL_COUNTS = [2**exponent for exponent in range(10)]
_MAX_RECOVERY_TASK_BYTES = 16 << 20
_MAX_RECOVERY_SECONDS = 1.0
_FIRST_WARNING_COUNT = 2048
_SEARCH_WARNING = (
    "Still searching source %r for a row that the transform accepts. %d rows have failed, which "
    "is within max_bad_row_fraction of the searched rows. The first was %s"
)

logger = logging.getLogger(__name__)


class TransformedRow(NamedTuple):
    """The transform's result for a good row, or the failure of a bad or filtered one."""

    value: Any
    failure: Failure | None = None


def create_row_context(seed: int, source: str, epoch: int, row_id: int) -> RowContext:
    source_key = xxhash.xxh3_64_intdigest(source.encode())
    return RowContext(derive_key(source_key, seed, epoch, row_id), row_id, epoch, source)


class FailureClassifier:
    """Repeats the failed calls of one source's transform. Only the prefetch thread calls it.

    Attributes:
        first_accepted_id: Resolves with the first argument of `suggest_good_row`.
    """

    def __init__(
        self,
        pool: TransformPool,
        settings: JobSettings,
        source_name: str,
        index: Index,
        saved_sample: Iterable[ProbeResult],
        *,
        checks_images: bool,
        accepted_errors: Collection[str] = (),
    ) -> None:
        """`saved_sample` provides a known-good row from before the resume."""
        self.first_accepted_id: Future[int] = Future()
        self.pool = pool
        self._settings = settings
        self._source_name = source_name
        self._index = index
        self._checks_images = checks_images
        self._accepted_errors = accepted_errors
        self._saved_good_row_ids = [
            o.row_id for o in saved_sample if not (o.error_type or o.is_filtered)
        ]
        self._saved_epoch = 0  # In which those rows were accepted. A sample has epoch 0.
        self._good_rows: deque[SourceRow] = deque(maxlen=_MAX_GOOD_ROW_COUNT)
        self._filter_good_rows: deque[SourceRow] = deque()  # Used while `_good_rows` is empty.
        self._attempt_counts: dict[str, int] = {}  # By cause.
        self._recovery_time = -math.inf

    def add_good_rows(self, rows: Iterable[SourceRow]) -> None:
        self._good_rows.extend(rows)

    def suggest_good_row(self, row_id: int, epoch: int) -> None:
        """Record a known-good row, which `find_good_row` could take long to find past a filter."""
        self._saved_good_row_ids, self._saved_epoch = [row_id], epoch
        if not self.first_accepted_id.done():
            self.first_accepted_id.set_result(row_id)

    def transform_rows(
        self, rows: Sequence[SourceRow], durations: list[float] | None = None
    ) -> TransformResult:
        """Call the transform once per row, in order, in a single thread or process."""
        values, failures = self.pool.run_task(self._create_task(rows), durations)
        return values, {i: f.apply_declarations(self._accepted_errors) for i, f in failures.items()}

    def _create_task(self, rows: Sequence[SourceRow]) -> TransformTask:
        contexts = None
        if self.pool.options.with_context:
            seed, name = self._settings.seed, self._source_name
            contexts = [create_row_context(seed, name, row.epoch, row.row_id) for row in rows]
        copies = [row.copy_row() for row in rows]
        keys = RowKeys([self._source_name], [0] * len(rows), [row.row_id for row in rows])
        runs = [(self._source_name, len(rows))]
        unfiltered_sources = [s.name for s in self._settings.sources if not s.has_filter]
        return TransformTask(
            copies,
            contexts,
            lambda i: rows[i].describe_location(),
            True,
            keys,
            runs,
            unfiltered_sources=unfiltered_sources,
            checks_images=self._checks_images,
        )

    def classify_failure(
        self, row: SourceRow, failure: Failure, nearby_rows: Iterable[SourceRow] = ()
    ) -> TransformedRow:
        """Transform `row` again until it succeeds, or fails between successful known-good rows.

        `nearby_rows` cost no read. They are tried first if there is no known-good row yet.

        Raises:
            TransformError: A failure that makes no row bad, or one of a known-good row, outlasts
                all retries.
            TooManyBadRowsError: The transform accepts no row of the source.
        """
        failure = failure.apply_declarations(self._accepted_errors)
        retry_count = attempt_count = confirmed_count = 0
        row_failures = [failure]
        # Skip the first delay: the fault may have ended while an earlier row was retried.
        has_just_recovered = time.monotonic() - self._recovery_time < _MAX_RECOVERY_SECONDS
        while confirmed_count < self._attempt_counts.get(failure.cause, _NEW_CAUSE_ATTEMPT_COUNT):
            calls, offsets = [row], range(1)
            if failure.kind is FailureKind.BAD_ROW:
                if (attempt_count := attempt_count + 1) > _MAX_ATTEMPT_COUNT:
                    raise _create_host_error(row, failure, "and intermittently on good rows")
                is_for_filter = failure.is_in_filter and not self._good_rows
                good_rows = self._filter_good_rows if is_for_filter else self._good_rows
                if not good_rows:
                    good_rows.append(self.find_good_row(row.epoch, is_for_filter, nearby_rows))
                good_rows.rotate(2)
                offsets = range(1, 4 - attempt_count % 2)
                calls = [good_rows[0], *[row] * len(offsets), good_rows[-1]]
            elif failure.kind is not FailureKind.BATCH:
                self._check_retryable(row, failure, retry_count)
                if not has_just_recovered:
                    _sleep_before_retry(retry_count)
                    retry_count += 1
                    self._poll_other_row(row, nearby_rows)
            has_just_recovered = False
            values, failures = self.transform_rows(calls)
            for offset in offsets:
                if failures.get(offset, FILTERED) == FILTERED:
                    self._record_recovery(failure)
                    return TransformedRow(values[offset], failures.get(offset))
            repeats = [failures.pop(offset) for offset in offsets]
            failures = {offset: f for offset, f in failures.items() if f != FILTERED}
            row_failures += repeats
            failure = next((f for f in repeats if f.kind is not FailureKind.BAD_ROW), repeats[0])
            for offset, good_row_failure in failures.items():
                self._wait_for_recovery(calls[offset], good_row_failure)
            if len(calls) > 1 and not failures and failure.kind is FailureKind.BAD_ROW:
                confirmed_count += 1
            elif failure.kind is not FailureKind.BAD_ROW:
                confirmed_count = 0
        failure = _select_main_failure(row_failures)
        self._attempt_counts.setdefault(failure.cause, 1)
        return TransformedRow(None, failure)

    def retry_accepted_rows(self, rows: Sequence[SourceRow]) -> dict[SourceRow, TransformedRow]:
        """Transform rows that another worker accepts. Return those that succeed in the retries."""
        results: dict[SourceRow, TransformedRow] = {}
        for retry_count in range(self.pool.options.retry_count + 1):
            if not (remaining_rows := [row for row in rows if row not in results]):
                break
            if retry_count:
                _sleep_before_retry(retry_count - 1)
            values, failures = self.transform_rows(remaining_rows)
            for offset, row in enumerate(remaining_rows):
                if failures.get(offset, FILTERED) == FILTERED:
                    results[row] = TransformedRow(values[offset], failures.get(offset))
        return results

    def find_good_row(
        self, epoch: int, may_be_filtered: bool, nearby_rows: Iterable[SourceRow] = ()
    ) -> SourceRow:
        """Return a row that the transform accepts, or accepted before the resume.

        With `may_be_filtered`, a row that the filter rejects also qualifies.
        """
        saved_rows = read_rows(self._index, self._saved_good_row_ids, self._saved_epoch)
        failed_rows: deque[SourceRow] = deque(maxlen=_MAX_GOOD_ROW_COUNT)
        selection, example, warning_count = self._index.selection, "", _FIRST_WARNING_COUNT
        undeclared: tuple[SourceRow, Failure] | None = None
        test = RangeTest(
            selection.stored_candidates.row_count,
            self._settings.get_bad_row_limit(selection.rows.row_count),
            f"{self._settings.seed} {self._source_name}",
        )
        ranges = (self._read_range(start, epoch) for start in test.iterate_starts())
        for rows in chain([nearby_rows], ranges):
            failure_count = 0
            for row in rows:
                if row.decode_error:
                    test.bad_row_count += rows is not nearby_rows
                    continue
                failure = self.transform_rows([row])[1].get(0)
                if failure is None or (failure == FILTERED and may_be_filtered):
                    return row
                if failure == FILTERED:
                    continue
                if failure.kind is FailureKind.UNDECLARED:  # Its remedy is more specific.
                    undeclared = undeclared or (row, failure)
                test.bad_row_count += rows is not nearby_rows
                example = example or f"{row.describe_location()}:\n{failure.traceback}"
                if (may_be_filtered or not failure.is_in_filter) and failure_count < 2:
                    failure_count += 1
                    failed_rows.append(row)
            if saved_row := next(saved_rows, None):
                return saved_row
            if test.bad_row_count >= warning_count:
                warning_count *= 2
                logger.warning(_SEARCH_WARNING, self._source_name, test.bad_row_count, example)
        for retry_count in range(self.pool.options.retry_count):
            _sleep_before_retry(retry_count)
            if failed_rows and (good_row := self._poll_rows(failed_rows)):
                return good_row
        if undeclared:
            self._check_retryable(*undeclared, self.pool.options.retry_count)
        raise TooManyBadRowsError(
            f"the transform failed on every row that was tried, across all of source "
            f"{self._source_name!r}. Fix the transform or its host. The first was {example}"
        )

    def _read_range(self, start: int, epoch: int) -> Iterator[SourceRow]:
        row_ids = self._index.selection.list_stored_candidates(start, start + RANGE_LENGTH)
        return read_rows(self._index, row_ids, epoch)

    def _record_recovery(self, failure: Failure) -> None:
        if failure.kind is not FailureKind.BATCH:
            self._attempt_counts[failure.cause] = _TRANSIENT_CAUSE_ATTEMPT_COUNT
            self._recovery_time = time.monotonic()

    def _wait_for_recovery(self, good_row: SourceRow, failure: Failure) -> None:
        """Return once the transform accepts `good_row` again, or raise after the retries."""
        for retry_count in range(self.pool.options.retry_count + 1):
            if retry_count:
                _sleep_before_retry(retry_count - 1)
            if self._poll_rows([good_row]):
                self._record_recovery(failure)
                return
        raise _create_host_error(good_row, failure, "which it accepted earlier")

    def _poll_other_row(self, row: SourceRow, nearby_rows: Iterable[SourceRow]) -> None:
        """Wait for a fault that affects all rows to end, without using up the retries of `row`."""
        first_rows = self._read_range(0, row.epoch)  # A task can have one row.
        for other in chain(self._good_rows, nearby_rows, first_rows):
            if other.row_id != row.row_id and not other.decode_error:
                self._poll_rows([other])
                return

    def _poll_rows(self, rows: Sequence[SourceRow]) -> SourceRow | None:
        """Return one of `rows` that the transform accepts within the call and time limits."""
        max_call_count = max(1, _MAX_RECOVERY_TASK_BYTES // max(row.byte_count for row in rows))
        deadline, repeated_rows = time.monotonic() + _MAX_RECOVERY_SECONDS, cycle(rows)
        for call_count in _RECOVERY_CALL_COUNTS:
            calls = list(islice(repeated_rows, min(call_count, max_call_count)))
            _, failures = self.transform_rows(calls)
            for offset, row in enumerate(calls):
                if failures.get(offset, FILTERED) == FILTERED:
                    return row
            if time.monotonic() > deadline:
                break
        return None

    def _check_retryable(self, row: SourceRow, failure: Failure, retry_count: int) -> None:
        is_final = failure.needs_main_thread or failure.kind is FailureKind.EXIT
        if is_final or retry_count >= self.pool.options.retry_count:
            raise TransformError(
                f"the transform raised {failure.error_type} at {row.describe_location()} on "
                f"attempt {retry_count + 1}. {describe_remedy(failure)}.\n{failure.traceback}"
            )


def _select_main_failure(failures: list[Failure]) -> Failure:
    """Return a bad row's most frequent failure. Any other came from a brief fault of the host."""
    candidates = [failure for failure in reversed(failures) if failure.kind is FailureKind.BAD_ROW]
    cause_counts = Counter(failure.cause for failure in candidates)
    return max(candidates, key=lambda failure: cause_counts[failure.cause])


def _sleep_before_retry(retry_count: int) -> None:
    time.sleep(min(_FIRST_RETRY_SECONDS * 4 ** min(retry_count, 8), _MAX_RETRY_SECONDS))


def _create_host_error(row: SourceRow, failure: Failure, evidence: str) -> TransformError:
    return TransformError(
        f"the transform keeps raising {failure.error_type} at {row.describe_location()}, "
        f"{evidence}. The host is faulty or the transform has changed, so the row is not skipped. "
        "Fix the cause and resume, or raise TransformOptions.retry_count to outlast a longer "
        f"fault.\n{failure.traceback}"
    )
