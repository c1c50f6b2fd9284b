"""Decides when `collate` runs, so that no call overwrites a batch that is still in use.

Steps are collated ahead while each result is private. After one that may be shared, the next call
waits until `next()` requests its step. See journal/collate-reused-its-buffer.md.
"""

import copy
import logging
import math
import os
import threading
import time
import weakref
from bisect import bisect_left, bisect_right
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from types import MethodType
from typing import Any, NamedTuple

from exactstream.batch import MicrobatchCollator, SharedResult, collate_step
from exactstream.errors import TransformError
from exactstream.order.steps import Step
from exactstream.packed_collator import PackedCollator
from exactstream.pipeline.call_locks import CallLocks
from exactstream.transform.collate_check import (
    ResultSharing,
    collect_row_parts,
    compute_result_digest,
    get_memory_range,
    inspect_result,
)
from exactstream.transform.isolation import copy_tokenizers
from exactstream.transform.tokenizer_locks import install_tokenizer_locks

# So many steps with foreign arrays are collated on request and kept, to see if an address recurs.
_TRIAL_STEP_COUNT = 8
_TRIAL_CALL_SECONDS = 5.0
_LOCK_TIMEOUT_SECONDS = 5.0  # For another loader's call of the same function.
_FIRST_CALL_TIMEOUT_SECONDS = 60.0  # For another loader's first call.
_FOREIGN_SAMPLE_SIZE = 1024  # The elements of each foreign array that are hashed at every step.
_DISCARDED_STEP = -2  # Precedes every `delivered_step`.

logger = logging.getLogger(__name__)
_open_queues: weakref.WeakValueDictionary[int, "CollationQueue"] = weakref.WeakValueDictionary()


def _list_open_queues() -> list["CollationQueue"]:
    return list(filter(None, (reference() for reference in _open_queues.valuerefs())))


def _replace_inherited_locks() -> None:
    """No thread of a fork releases them. The queues stay, because it can read their batches."""
    for queue in _list_open_queues():
        queue.collator.lock = threading.Lock()


os.register_at_fork(after_in_child=_replace_inherited_locks)


def _create_overwrite_error(step: int, overwritten_result: str) -> TransformError:
    return TransformError(
        f"collate has overwritten an array or another part of {overwritten_result}, at step "
        f"{step}. Return a new object or a copy from each call"
    )


def _inspect_later_result(holder: list[Any], rows: dict[int, Any]) -> ResultSharing:
    """Start with the cheapest inspection. One that omits references can report false sharing."""
    if not (sharing := inspect_result(holder, rows, is_shallow=True)).shared_type_name:
        return sharing
    for is_shallow in (True, False):
        del sharing  # Its references would count.
        row_parts = rows | collect_row_parts(list(rows.values()), is_shallow=is_shallow)
        sharing = inspect_result(holder, row_parts, is_shallow=is_shallow)
        if not sharing.shared_type_name:
            break
    return sharing


class _ForeignRange(NamedTuple):
    start: int
    stop: int
    get_array: weakref.ref[Any]
    step: int
    digest: int


class Collator:
    """A loader's `collate`, and what its results have shown so far.

    Attributes:
        lock: Held during `collate_step`. The thread of a replaced pipeline can still be in a call.
        delivered_step: The last step that the consumer has received.
        error: Set if a queued or delivered result may be overwritten.
    """

    def __init__(self, collate: Callable[[list[Any]], Any]) -> None:
        install_tokenizer_locks()
        self.lock = threading.Lock()
        self.delivered_step = -1
        self.error: TransformError | None = None
        self._collate = copy_tokenizers(collate)
        function = collate.collate if type(collate) is MicrobatchCollator else collate
        self._is_trusted = type(function) is PackedCollator
        self._call_locks = CallLocks([] if self._is_trusted else [function], _LOCK_TIMEOUT_SECONDS)
        self._shares_data = self._has_result = False
        self._needs_full_inspection = True
        while isinstance(function, partial | MethodType):
            function = function.func if isinstance(function, partial) else function.__func__
        self.function = function
        self._call_start_time = math.inf
        self._trial_step_count = 0
        self._trial_arrays: list[list[Any]] = []  # By step. No allocator can reuse their addresses.
        self._foreign_ranges: list[_ForeignRange] = []  # Ascending and disjoint.
        self._max_range_count = 0

    def collate_step(self, step: Step) -> tuple[Any, bool]:
        """Return `Batch.collated`, and whether the next call may overwrite it."""
        install_tokenizer_locks()
        results: list[Any] = []  # One for each microbatch.
        digests: dict[int, int] = {}  # By index in `results`.
        foreign_arrays: list[Any] = []

        def call_collate(rows: list[Any]) -> Any:
            if results and self._shares_data:
                digests[len(results) - 1] = compute_result_digest(results[-1])
            if self._shares_data or self._is_trusted:
                results.append(self._collate(rows))
            else:
                result, sharing = self._inspect_call(rows)
                results.append(result)
                foreign_arrays.extend(sharing.foreign_arrays.values())
                self._record_sharing(sharing, step.step)
            return results[-1]

        with self._call_locks.hold_locks():
            collated = collate_step(self._collate, step, call_collate)
        if any(compute_result_digest(results[i]) != digest for i, digest in digests.items()):
            raise _create_overwrite_error(step.step, "an earlier microbatch of the same step")
        if self.error:
            raise self.error
        is_trial = bool(foreign_arrays) and self._trial_step_count < _TRIAL_STEP_COUNT
        if self._shares_data:
            self._trial_arrays.clear()
        elif is_trial:
            self._trial_step_count += 1
            self._trial_arrays.append(foreign_arrays)
        elif foreign_arrays:
            del self._trial_arrays[1:]  # A longer ring of buffers returns to its first one.
        return collated, self._shares_data or is_trial

    def discard_steps(self) -> None:
        """Permit overwriting the results so far, whose pipeline has been replaced."""
        self._foreign_ranges = [r._replace(step=_DISCARDED_STEP) for r in self._foreign_ranges]

    def end_blocked_trial(self) -> None:
        """Assume reuse if a call is slow: it may be waiting for an array that any loader keeps."""
        if time.monotonic() > self._call_start_time + _TRIAL_CALL_SECONDS:
            for queue in _list_open_queues():
                queue.collator._end_trial()

    def _end_trial(self) -> None:
        if 0 < self._trial_step_count == len(self._trial_arrays):
            self._shares_data = True
            self._trial_arrays.clear()
            logger.warning(
                "collate has not returned for %g s, and may be waiting for an earlier result to be "
                "freed. Each further step is collated only when next() requests it",
                _TRIAL_CALL_SECONDS,
            )

    def _inspect_call(self, rows: list[Any]) -> tuple[Any, ResultSharing]:
        # `collate` can store its buffer in a row or a long list. Later calls pay for finding it
        # only if the first or a trial step has put a foreign array there.
        is_full = self._needs_full_inspection or 0 < self._trial_step_count < _TRIAL_STEP_COUNT
        row_parts = collect_row_parts(rows) if is_full else {id(row): row for row in rows}
        row_parts[id(rows)] = rows
        self._call_start_time = time.monotonic()
        try:
            holder = [self._collate(rows)]
        finally:
            self._call_start_time = math.inf
        is_first, self._has_result = not self._has_result, True
        try:
            if not is_full:
                sharing = _inspect_later_result(holder, row_parts)
            elif is_first or not self._needs_full_inspection:
                found_ranges = set(
                    inspect_result(holder, row_parts, is_shallow=True).foreign_arrays
                )
                sharing = inspect_result(holder, row_parts, searches_rows=True)
                self._needs_full_inspection = not found_ranges.issuperset(sharing.foreign_arrays)
            else:
                sharing = inspect_result(holder, row_parts, searches_rows=True)
        except Exception:  # Raised by a subclass of a tensor or an array.
            sharing = ResultSharing(type(holder[0]).__name__, {})
        return holder[0], sharing

    def _record_sharing(self, sharing: ResultSharing, step: int) -> None:
        type_name, records = sharing.shared_type_name, self._foreign_ranges
        own_ranges: set[tuple[int, int]] = set()
        for (start, stop), array in sharing.foreign_arrays.items():
            first_index = bisect_right(records, start, key=lambda record: record.stop)
            overlap = slice(
                first_index, bisect_left(records, stop, key=lambda record: record.start)
            )
            for record in records[overlap]:
                earlier = record.get_array()
                if record[:2] not in own_ranges and get_memory_range(earlier) == record[:2]:
                    type_name = type(array).__name__
                    is_changed = (
                        compute_result_digest(earlier, _FOREIGN_SAMPLE_SIZE) != record.digest
                    )
                    if is_changed and record.step >= self.delivered_step:
                        self.error = _create_overwrite_error(
                            step, f"the batch of step {record.step}"
                        )
            if own_ranges.isdisjoint(record[:2] for record in records[overlap]):
                own_ranges.add((start, stop))
                digest = compute_result_digest(array, _FOREIGN_SAMPLE_SIZE)
                records[overlap] = [_ForeignRange(start, stop, weakref.ref(array), step, digest)]
        if len(records) > self._max_range_count:
            records[:] = [record for record in records if record.get_array() is not None]
            self._max_range_count = 2 * len(records)
        if type_name:
            self._shares_data = True
            logger.warning(
                "The result of collate has an object of type %s that a later call could "
                "overwrite, so each step after step %d is collated only when next() requests it. "
                "To have steps collated ahead, return only new objects, arrays and tensors",
                type_name,
                step,
            )


class PendingResult:
    """Replaces the `collated` of a queued step that could not be collated yet."""

    def __init__(self, step: Step) -> None:
        self.step = step
        self.is_done = False
        self.value: Any = None
        self.error: BaseException | None = None


class CollationQueue:
    """Collates one pipeline's steps in order, all in the thread that adds them."""

    def __init__(self, collator: Collator, wake_consumer: Callable[[], None]) -> None:
        self.collator = collator
        self._wake_consumer = wake_consumer
        self._pending: deque[weakref.ref[PendingResult]] = deque()  # Skipped steps are freed.
        self._shared_results: list[weakref.ref[SharedResult]] = []
        self._requested_step = -1
        self._is_blocked = self._has_started = self._is_closed = False
        _open_queues[id(self)] = self

    def add_step(self, step: Step) -> Any:
        """Return the step's result, a `SharedResult` or a `PendingResult`."""
        self.collate_pending_steps()
        # Another loader can have a batch in the same buffer, so even the first call must wait.
        self._is_blocked |= not self._has_started and len(_open_queues) > 1
        if self._is_blocked:
            self._pending.append(weakref.ref(pending := PendingResult(step)))
            return pending
        try:
            return self._collate_step(step)
        except TransformError as error:  # It is raised at delivery, since the step may be skipped.
            failed = PendingResult(step)
            failed.error, failed.is_done, self._is_blocked = error, True, True
            return failed

    def request_step(self, step: int) -> None:
        """Declare, in the consumer's thread, that it has finished all earlier batches."""
        self._requested_step = step

    def collate_pending_steps(self) -> None:
        while self._pending:
            pending, requested_step = self._pending[0](), self._requested_step
            if pending and pending.step.step >= requested_step:
                is_requested = pending.step.step == requested_step
                if self._is_blocked and not is_requested:
                    return
                try:
                    collate = self._collate_on_request if is_requested else self._collate_step
                    pending.value = collate(pending.step)
                except BaseException as error:
                    pending.error, self._is_blocked = error, True
                pending.is_done = not self._is_closed
                self._wake_consumer()
            self._pending.popleft()

    def close(self) -> None:
        self._is_closed = True
        _open_queues.pop(id(self), None)

    def _collate_step(self, step: Step) -> Any:
        with self.collator.lock:
            if self._is_closed:
                return PendingResult(step)
            if not self._has_started:
                self.collator.discard_steps()
            value, self._is_blocked = self.collator.collate_step(step)
            has_result = value is not None
            if self._is_blocked:
                self._shared_results.append(weakref.ref(value := SharedResult(value)))
            self._has_started |= has_result
        return value

    def _collate_on_request(self, step: Step) -> Any:
        """Also invalidate the unread batches that the call changes, as in a loop that reads ahead.

        The consumer is waiting, but another thread can read a batch and then modify it.
        """
        self._shared_results = list(map(weakref.ref, self._list_unread_results()))
        queues = _list_open_queues()
        for queue in queues:
            lock, may_be_in_first_call = queue.collator.lock, not queue._has_started
            if (
                may_be_in_first_call
                and queue._requested_step < 0
                and lock.acquire(timeout=_FIRST_CALL_TIMEOUT_SECONDS)
            ):
                lock.release()
            if queue is not self and queue.collator.function is self.collator.function:
                queue._back_up_first_result()
        groups = [results for queue in queues if (results := queue._list_unread_results())]
        # A reused buffer is in the newest result, and the next one of a ring in the oldest.
        compared = [(result, results) for results in groups for result in {results[0], results[-1]}]
        digests = [compute_result_digest(result.value) for result, _ in compared]
        value = self._collate_step(step)
        for (sample, results), digest in zip(compared, digests, strict=True):
            if compute_result_digest(sample.value) != digest and not sample.is_read:
                for result in results:
                    if result.backup is not None:
                        result.value = result.backup
                    else:
                        result.error = _create_overwrite_error(
                            step.step, "a batch that was read ahead"
                        )
        return value

    def _back_up_first_result(self) -> None:
        """Copy a result that was collated before the other loader existed, and is undelivered."""
        for result in self._list_unread_results() if self.collator.delivered_step < 0 else ():
            if result.backup is None:
                with suppress(Exception):  # It has a generator or a lock.
                    parts = collect_row_parts([result.value])
                    result.backup = copy.deepcopy(
                        result.value, {id(p): p for p in parts.values() if callable(p)}
                    )

    def _list_unread_results(self) -> list[SharedResult]:
        results = (reference() for reference in self._shared_results)
        return [result for result in results if result and not result.is_read]
