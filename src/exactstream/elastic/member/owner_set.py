"""Applies the leader's orders to a worker's pipelines, reports for them and serves their items."""

import math
from collections import deque
from collections.abc import Callable, Iterator
from functools import partial
from itertools import count, repeat
from typing import Any, Protocol

import numpy as np
from msgspec.structs import replace

from exactstream.coordination.messages import ErrorDescription
from exactstream.elastic.member.owned_steps import OwnedStep, merge_offers
from exactstream.elastic.member.phase_follower import PhaseFollower
from exactstream.elastic.messages import (
    Grant,
    GroupStart,
    Limit,
    NextBlocks,
    OwnerCommand,
    OwnerFailure,
    OwnerReport,
    OwnershipInfo,
    OwnershipUpdate,
    PhaseEnd,
    PhaseProgress,
    Window,
)
from exactstream.errors import TransformError
from exactstream.exchange.items import ItemReply, create_reply
from exactstream.formats.row_table import create_object_array
from exactstream.order.events import (
    AcceptedRow,
    FailureReply,
    FailureReport,
    ListedErrorType,
    PlannerEvent,
    PrefetchFailure,
    ProbeReport,
    ProbeRequest,
    Progress,
    SequencerEvent,
    SlotReport,
    SummaryReport,
    TransformNotice,
    ValidatorEvent,
)
from exactstream.order.shuffle import IntArray
from exactstream.order.steps import SOURCE_EPOCH
from exactstream.pipeline.settings import OwnerWindow
from exactstream.transform.results import copy_results

PipelineOutput = SequencerEvent | NextBlocks | OwnerFailure | OwnedStep


class OwnedPipeline(Protocol):
    """It starts at its first window, and outputs the steps for which `OwnerWindow.is_due`.

    It never outputs anything during one of these calls.
    """

    def handle_event(self, event: PlannerEvent) -> None: ...

    def set_window(self, window: OwnerWindow) -> None: ...

    def close(self) -> None: ...


StartPipeline = Callable[[Grant, Callable[[list[PipelineOutput]], None]], OwnedPipeline]


class _Ownership:
    """One pipeline, its unreleased items, and the messages that a new leader needs again."""

    pipeline: OwnedPipeline

    def __init__(self, grant: Grant) -> None:
        self.split_ids = grant.split_ids
        self.start_item = self._offered_item = grant.start_item
        self.stop_item = grant.stop_item
        self.follower = PhaseFollower(grant, lambda event: self.pipeline.handle_event(event))
        self._steps: deque[OwnedStep] = deque()
        self._steps_by_slot: dict[int, OwnedStep] = {}
        self._slot_reports: deque[SlotReport] = deque()
        self._notices: list[TransformNotice | AcceptedRow | ListedErrorType] = []
        self._failure_reports: dict[int, FailureReport] = {}
        self._failure: OwnerFailure | None = None
        # The leader's request IDs by the pipeline's, because each leader counts from the start.
        self._probe_ids: dict[int, int] = {}
        self._probe_counter = count()

    @property
    def stop_bound(self) -> float:
        return math.inf if self.stop_item is None else self.stop_item

    def find_step(self, slot: int) -> OwnedStep | None:
        """A step can reach beyond the ownership. The leader has not checked those items."""
        step = self._steps_by_slot.get(slot)
        return step if step and step.item_numbers[slot] < self.stop_bound else None

    def release_items(self, item_number: int) -> None:
        self.start_item = max(self.start_item, item_number)
        while self._steps and self._steps[0].offer.stop_item <= item_number:
            for slot in self._steps.popleft().item_numbers:
                del self._steps_by_slot[slot]
        while self._slot_reports and self._slot_reports[0].stop_item <= item_number:
            self._slot_reports.popleft()

    def handle_validator_event(self, event: ValidatorEvent) -> None:
        if isinstance(event, FailureReply):
            self._failure_reports.pop(event.report_id, None)
        elif isinstance(event, ProbeRequest):
            self._probe_ids[request_id := next(self._probe_counter)] = event.request_id
            event = replace(event, request_id=request_id)
        self.pipeline.handle_event(event)

    def record_outputs(self, outputs: list[PipelineOutput]) -> list[Any]:
        """Return the messages for the leader."""
        steps = [output for output in outputs if isinstance(output, OwnedStep)]
        messages: list[Any] = []
        if steps := [step for step in steps if step.offer.stop_item > self.start_item]:
            self._steps += steps
            self._steps_by_slot |= {slot: step for step in steps for slot in step.item_numbers}
            self._offered_item = steps[-1].offer.stop_item
            messages.append(merge_offers(steps))
        events = (output for output in outputs if not isinstance(output, OwnedStep))
        return messages + list(filter(None, map(self._record_event, events)))

    def advance_phases(self) -> list[Any]:
        try:
            summary = self.follower.advance(answers_planner=self.stop_item is None)
        except TransformError as error:
            failure = OwnerFailure(self._offered_item, ErrorDescription.from_error(error))
            return self.record_outputs([failure])
        if self.follower.is_overridden and self.stop_item is None:  # A new pipeline replaces it.
            return [OwnershipUpdate(0, 0)]
        return [summary] if summary else []

    def repeat_messages(self, logged_item: int) -> Iterator[Any]:
        """Yield what a new leader needs, and forget the requests of the previous one."""
        self._probe_ids.clear()
        self.follower.set_planner_progress(PhaseProgress(-1, 0))
        yield OwnershipUpdate(self.start_item, self.stop_item)
        yield from self._notices
        yield from self._failure_reports.values()
        if self.stop_item is None:
            yield from filter(None, [self.follower.progress])
            yield from (report for report in self._slot_reports if report.stop_item > logged_item)
        if self._steps:
            yield merge_offers(self._steps)
        if self._failure:
            yield self._failure

    def _record_event(self, event: SequencerEvent | NextBlocks | OwnerFailure) -> object:
        if isinstance(event, Progress):
            return self.follower.record_progress(event)
        if isinstance(event, SummaryReport):
            self.follower.record_summaries(event)
        elif isinstance(event, SlotReport):
            self._slot_reports.append(event)
        elif isinstance(event, ProbeReport):
            request_id = self._probe_ids.pop(event.request_id, None)
            return None if request_id is None else replace(event, request_id=request_id)
        elif isinstance(event, FailureReport):
            self._failure_reports[event.report_id] = event
        elif isinstance(event, TransformNotice | AcceptedRow | ListedErrorType):
            self._notices.append(event)
        elif isinstance(event, OwnerFailure):
            if self._failure and self._failure.stop_item <= event.stop_item:
                return None
            self._failure = event
        return None if isinstance(event, SummaryReport | PrefetchFailure) else event


class OwnerSet:
    """It has no threads and does no I/O. Pipelines pass it their outputs in the caller's thread."""

    def __init__(
        self, start_pipeline: StartPipeline, send_message: Callable[[OwnerReport], None]
    ) -> None:
        self._start_pipeline = start_pipeline
        self._send_message = send_message
        self._ownerships: dict[int, _Ownership] = {}
        self._window = Window(0, 0, 0)
        self._has_passed_samples = False
        self._planner_progress = PhaseProgress(-1, 0)

    def describe_ownerships(self) -> list[OwnershipInfo]:
        return [
            OwnershipInfo(
                number,
                o.split_ids,
                o.start_item,
                o.stop_item,
                o.follower.last_phase_index,
                self._has_passed_samples,
            )
            for number, o in self._ownerships.items()
        ]

    def handle_group_start(self, message: GroupStart) -> None:
        for number in sorted(self._ownerships.keys() - message.kept_ownership_numbers):
            self._end_ownership(number)
        if message.logged_item is not None:
            self._planner_progress = PhaseProgress(-1, 0)
            for number in message.kept_ownership_numbers:
                ownership = self._ownerships.get(number)
                messages = ownership and ownership.repeat_messages(message.logged_item)
                self._send_report(number, list(messages or [OwnershipUpdate(0, 0)]))

    def handle_message(self, message: OwnerCommand | Window | PhaseProgress) -> None:
        if isinstance(message, OwnerCommand):
            self._handle_order(message.ownership_number, message.message)
        elif isinstance(message, Window):
            # A grant after a rewind precedes the items that the same window has released.
            has_released = message.released_item > self._window.released_item
            self._window = message
            self._has_passed_samples |= message.has_passed_samples
            for number, ownership in list(self._ownerships.items()):
                ownership.release_items(message.released_item if has_released else 0)
                self._apply_range(number, ownership)
        else:
            self._planner_progress = message
            for number, ownership in self._ownerships.items():
                ownership.follower.set_planner_progress(message)
                self._send_report(number, ownership.advance_phases())

    def answer_request(self, keys: IntArray) -> ItemReply:
        return create_reply(*self._find_items(keys))

    def copy_items(self, keys: IntArray) -> tuple[list[Any], IntArray] | None:
        """The trainer may modify the result. The same items can be requested after a rewind."""
        values, ids = self._find_items(keys)
        if len(values) < len(keys):
            return None
        return copy_results(values), ids

    def close(self) -> None:
        for number in list(self._ownerships):
            self._end_ownership(number)

    def _handle_order(self, number: int, order: Grant | Limit | PhaseEnd | ValidatorEvent) -> None:
        if isinstance(order, Grant) and number not in self._ownerships:
            self._ownerships[number] = granted = _Ownership(order)
            granted.pipeline = self._start_pipeline(order, partial(self._handle_outputs, number))
            granted.follower.set_planner_progress(self._planner_progress)
        if not (ownership := self._ownerships.get(number)):
            return
        if isinstance(order, Grant | Limit):
            if order.stop_item is not None and order.stop_item < ownership.stop_bound:
                ownership.stop_item = order.stop_item
            self._apply_range(number, ownership)
        elif isinstance(order, PhaseEnd):
            ownership.follower.add_phase_end(order)
        else:
            ownership.handle_validator_event(order)
        self._handle_outputs(number, [])

    def _handle_outputs(self, number: int, outputs: list[PipelineOutput]) -> None:
        if ownership := self._ownerships.get(number):
            self._send_report(
                number, ownership.record_outputs(outputs) + ownership.advance_phases()
            )

    def _apply_range(self, number: int, ownership: _Ownership) -> None:
        start_item, window = ownership.start_item, self._window
        if ownership.stop_bound <= start_item:
            self._end_ownership(number)
        else:
            window = window if window.offer_stop_item else Window(0, start_item, start_item)
            items = (start_item, window.consumed_item, window.offer_stop_item, ownership.stop_bound)
            ownership.pipeline.set_window(OwnerWindow(*items, window.step_item_count))

    def _end_ownership(self, number: int) -> None:
        self._ownerships.pop(number).pipeline.close()

    def _send_report(self, number: int, messages: list[Any]) -> None:
        if messages:
            self._send_message(OwnerReport(number, messages))

    def _find_items(self, keys: IntArray) -> tuple[list[Any], IntArray]:
        """Return the values and the IDs of `keys`, up to the first that is not held."""
        values, ids = np.empty(len(keys), object), np.empty((SOURCE_EPOCH + 1, len(keys)), np.int64)
        offsets, ownerships = np.arange(len(keys)), self._ownerships.values()
        while len(offsets):
            slot = keys.item(offsets[0], 0)
            steps = ((step, o.stop_bound) for o in ownerships if (step := o.find_step(slot)))
            if not (found := next(steps, None)):
                break
            step, stop_bound = found
            numbers = map(step.item_numbers.get, keys[offsets, 0].tolist(), repeat(math.inf))
            is_held = np.fromiter(numbers, float, len(offsets)) < stop_bound
            indices = step.items.find_indices(keys[held := offsets[is_held]])
            values[held] = create_object_array([step.items.values[i] for i in indices.tolist()])
            ids[:, held], offsets = step.items.ids[:, indices], offsets[~is_held]
        stop = offsets.item(0) if len(offsets) else len(keys)
        return values[:stop].tolist(), ids[:, :stop]
