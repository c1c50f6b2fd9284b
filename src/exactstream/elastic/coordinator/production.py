"""The leader's work with the owners: it covers every split, and logs their reports."""

import math
from operator import attrgetter

import numpy as np
from msgspec.structs import replace

from exactstream.checkpoint.resume.resumption import ResumePoint
from exactstream.coordination.coordinator.weight_changer import create_weight_queue
from exactstream.elastic.checkpoints import NextBlockTable
from exactstream.elastic.coordinator.assigner import SplitAssigner
from exactstream.elastic.coordinator.log_replica import LogReplica
from exactstream.elastic.coordinator.offers import OfferPool
from exactstream.elastic.coordinator.ownerships import (
    OpenMinimum,
    Ownership,
    OwnershipTable,
    SplitAssignment,
)
from exactstream.elastic.coordinator.phases import MergedPlanner
from exactstream.elastic.coordinator.workers import Worker, broadcast_message
from exactstream.elastic.messages import (
    Grant,
    ItemOffer,
    NextBlocks,
    OwnerFailure,
    OwnerReport,
    OwnershipUpdate,
    PhaseEnd,
    PhaseSummary,
    Position,
    Window,
)
from exactstream.elastic.validator import GroupValidator
from exactstream.errors import TooManyBadRowsError, TransformError
from exactstream.exchange.messages import PeerAddress
from exactstream.order.events import Progress, SlotReport, ValidatorEvent
from exactstream.order.phase_planner import check_bad_row_count
from exactstream.order.settings import JobSettings
from exactstream.order.state import JobState
from exactstream.step_log.builder import SegmentBuilder
from exactstream.step_log.reports import select_phase_change

_SEGMENT_SECONDS = 2.0  # Between two segments, while the log is ahead of the offers.
_PROGRESS_SECONDS = 2.0  # Likewise, between two confirmations that have a write of their own.
_RETRY_SECONDS = 0.5
_MAX_ADOPTED_LAG_STEPS = 64  # Beyond the log's lead. A new pipeline gets there sooner.


class LogProducer:
    """Lasts through all groups that one coordinator leads in a row."""

    def __init__(
        self, job: JobSettings, point: ResumePoint, replica: LogReplica, position: Position
    ) -> None:
        assert replica.log
        self.log = log = replica.log
        self.table = OwnershipTable(log.split_count, self._handle_limit)
        self.offers = OfferPool(log, self.table.by_number)
        self.validator = GroupValidator(job, point.state, self._send_validator_event)
        self.window = Window(0, 0, 0)
        self.addresses: dict[int, PeerAddress] = {}  # By worker ID.
        self.assigner = SplitAssigner(self.table, log)
        self.source_names = tuple(point.state.phase.settings_by_name)
        self.empty_state = point.state.select_splits([])
        self.omitted_steps = point.state.omitted_steps
        self.skipped_steps = [range(*s) for s in point.entry.skipped_steps] if point.entry else []
        self.weight_queue = create_weight_queue(point)
        self._job = job
        self._point = point
        self._replica = replica
        self._position = position  # Earlier items get no new owner.
        self._builder = SegmentBuilder(log)
        self._least_reported = OpenMinimum(self.table, attrgetter("reported_item"))
        self._planner = self._create_planner()
        self._sent_progress = self._planner.progress
        self._segment_number = log.next_segment_number
        self._empty_segment_key: object = None  # The arguments that last gave no segment.
        self._next_number = 0
        self._held_offers: list[tuple[Ownership, ItemOffer]] = []  # Until the samples are passed.
        self._known_phase_index = 0  # An owner may have it from an earlier leader's segment.
        self._segment_time = self._progress_time = 0.0
        self.next_blocks = NextBlockTable()
        self.next_blocks.add_blocks(NextBlocks(point.item_number, point.state.resume_blocks))

    def start_group(
        self, run_number: int, workers: list[Worker], position: Position, now: float
    ) -> None:
        self.assigner.start_group(workers, now)
        self._set_position(position)
        self._next_number = run_number << 32
        self.addresses = {
            w.worker_id: w.hello.exchange_address for w in (*workers, *self.assigner.servers)
        }

    def add_server(self, worker: Worker) -> None:
        self.assigner.add_server(worker)
        self.addresses[worker.worker_id] = worker.hello.exchange_address

    def adopt_ownerships(self, workers: list[Worker]) -> None:
        """Take over the pipelines of earlier leaders. Of two that overlap, the newer one stays."""
        log, position = self.log, self._position
        lag_count = _MAX_ADOPTED_LAG_STEPS * self._job.get_batch_size(position.step)
        min_item = max(log.start_item, 2 * position.item_number - log.head_item - lag_count)
        ownership_infos = [
            (info, w) for w in workers for info in w.describe_ownerships(log.lineage_id)
        ]
        for info, worker in sorted(ownership_infos, key=lambda pair: -pair[0].ownership_number):
            ownership = Ownership(
                info.ownership_number,
                worker,
                np.array(info.split_ids, np.int64),
                info.start_item,
                info.stop_item,
                info.phase_index,
                is_confirmed=False,
            )
            last_item = info.stop_item or info.start_item
            is_in_log = min_item <= info.start_item and last_item <= log.head_item
            is_needed = ownership.stop_bound > position.item_number
            if is_in_log and is_needed and not self.table.has_overlap(ownership):
                if info.has_passed_samples:
                    self.validator.checked_worker_ids.add(worker.worker_id)
                self._add_ownership(ownership)
                self._known_phase_index = max(self._known_phase_index, info.phase_index)

    def has_owners(self, item_number: int) -> bool:
        """Return whether all items from `item_number` on have owners, or are about to get them."""
        return item_number >= self._position.item_number

    def set_window(self, window: Window, position: Position) -> None:
        """`position` is a step boundary in the log, before which no plan is due."""
        self._set_position(position)
        if window != self.window:
            if window.released_item > self.window.released_item:
                self.table.release_items(window.released_item)
                self.offers.release_items(window.released_item)
            self.window = window
            has_passed = bool(self.validator.sampled_names) and self.validator.are_samples_checked
            message = replace(window, has_passed_samples=has_passed)
            broadcast_message(self.table.list_owners(), message)
            self._send_progress()  # It shares the window's write.
        self.next_blocks.advance_to_item(position.item_number)

    def send_phases(self) -> None:
        """Bring all owners up to date with the log's phases and the planner's progress."""
        for ownership in self.table.by_number.values():
            self._send_logged_phases(ownership)
        self._sent_progress = self._planner.progress
        broadcast_message(self.table.list_owners(), self._sent_progress)

    def handle_report(self, worker: Worker, report: OwnerReport) -> Exception | None:
        """Return an error that ends only this worker. Its ownerships are then revoked."""
        can_fail_alone = self.validator.can_fail_alone(worker.worker_id)
        try:
            self._apply_report(worker, report)
        except (TransformError, TooManyBadRowsError) as error:
            if not can_fail_alone:
                raise
            self.assigner.exclude_worker(worker)
            self.validator.reject_worker(worker.worker_id)
            return error
        return None

    def _apply_report(self, worker: Worker, report: OwnerReport) -> None:
        """A revoked ownership's reports have no effect."""
        for message in report.messages:
            ownership = self.table.by_number.get(report.ownership_number)
            if not ownership or ownership.worker is not worker:
                break
            if isinstance(message, OwnershipUpdate):
                self._confirm_ownership(ownership, message)
            elif not ownership.is_confirmed:
                continue
            elif isinstance(message, ItemOffer) and self.validator.is_unverified(worker.worker_id):
                self._held_offers.append((ownership, message))
            elif isinstance(message, ItemOffer):
                self.offers.add_offer(ownership, message)
            elif isinstance(message, SlotReport):
                if ownership.stop_item is None:
                    self._builder.add_report(ownership.number, message)
                    ownership.reported_item = message.stop_item
            elif isinstance(message, Progress):
                self._planner.check_progress(message)
                ownership.progress = message
                self._known_phase_index = max(self._known_phase_index, message.phase_index)
            elif isinstance(message, PhaseSummary):
                ownership.summary = message
            elif isinstance(message, NextBlocks):
                self.next_blocks.add_blocks(message)
            elif isinstance(message, OwnerFailure):
                self.assigner.add_failure(ownership, message)
            else:
                self.validator.handle_event(ownership.number, message)

    def move_splits_from(self, worker: Worker) -> None:
        """Have others supply the items that `worker` has not yet been asked to offer."""
        self.assigner.move_splits(worker, self.window.offer_stop_item)

    def measure_append_seconds(self, now: float) -> float:
        """Return the age of the step log's request, if the offers are waiting for it."""
        is_behind = self._replica.is_busy and self.log.head_item < self.window.offer_stop_item
        return now - self._segment_time if is_behind else 0.0

    def find_awaited_worker(self) -> Worker | None:
        """Return an owner that holds back the log."""
        ownership = self._planner.find_awaited_ownership() or self._least_reported.find_lowest()
        return ownership.worker if ownership else None

    def advance(self, now: float, *, is_awaited: bool) -> None:
        """`is_awaited` says that a consumer has asked for a step that cannot be planned yet."""
        if self._segment_number != self.log.next_segment_number:
            self._handle_segments()
        has_lead = self.log.head_item >= self.window.offer_stop_item
        self.assigner.rebalance_splits(now, has_lead=has_lead, is_awaited=is_awaited)
        if assignments := self.assigner.assign_gaps(
            self._position.item_number, now, is_awaited=is_awaited
        ):
            self._grant_assignments(assignments)
        self.validator.check_timers(now)
        self._release_offers()
        # An owner in a later phase would count as ready for every round of the log's last one.
        is_current = self.log.last_phase_index >= self._known_phase_index
        if is_current and not self.validator.has_unverified_owner:
            self._planner.advance()
        progress, sent = self._planner.progress, self._sent_progress
        if (
            (progress.phase_index, progress.request) != (sent.phase_index, sent.request)
            or not has_lead
            or now >= self._progress_time + _PROGRESS_SECONDS
        ):
            self._progress_time = now
            self._send_progress()
        if not self._replica.is_busy and self.validator.are_samples_checked:
            self._extend_log(now)

    def _release_offers(self) -> None:
        held, self._held_offers = self._held_offers, []
        for ownership, offer in held:
            if self.validator.is_unverified(ownership.worker.worker_id):
                self._held_offers.append((ownership, offer))
            elif self.table.by_number.get(ownership.number) is ownership:
                self.offers.add_offer(ownership, offer)

    def _set_position(self, position: Position) -> None:
        if position.item_number < self._position.item_number:  # Earlier items may lack an owner.
            self.table.unchecked_splits.update(range(self.log.split_count))
        self._position = position

    def _send_progress(self) -> None:
        if self._planner.progress != self._sent_progress:
            self._sent_progress = self._planner.progress
            broadcast_message(self.table.list_owners(), self._sent_progress)

    def _create_planner(self) -> MergedPlanner:
        planner = MergedPlanner(
            self._job, self.log, self._position, self.table, lambda: self.validator.is_idle
        )
        planner.weight_queue = self.weight_queue
        planner.handle_segment()
        self.validator.follow_phase(planner.phase)
        return planner

    def _handle_segments(self) -> None:
        log, planner = self.log, self._planner
        self._segment_number = log.next_segment_number
        last_index, own = log.last_phase_index, planner.unlogged_phase
        has_phases = last_index > planner.progress.phase_index
        if has_phases:
            is_overridden = own != log.get_phase(last_index)
        else:  # Only a phase for new weights can precede items of another coordinator.
            first_item = log.last_span.find_round_item(own.phase.first_round) if own else math.inf
            is_overridden = first_item < log.head_item
        if is_overridden:
            self._planner = self._create_planner()
        else:
            planner.handle_segment()
        for ownership in self.table.open.values():  # The log may now contradict its last report.
            self._planner.check_progress(ownership.progress)
        if has_phases:
            self.validator.follow_phase(log.get_phase(last_index).phase)
            self.send_phases()
        self._replica.release_items(self.window.released_item)

    def _send_logged_phases(self, ownership: Ownership) -> None:
        log = self.log
        while ownership.phase_index < log.last_phase_index:
            ownership.phase_index = index = ownership.phase_index + 1
            logged, previous = log.get_phase(index), log.get_phase_before(index)
            change = select_phase_change(logged, previous, ownership.split_ids.tolist())
            ownership.send_order(PhaseEnd(index, logged.requests, change))

    def _extend_log(self, now: float) -> None:
        log, planner, replica = self.log, self._planner, self._replica
        if replica.error and now < self._segment_time + _RETRY_SECONDS:
            return
        if log.last_phase_index < self._known_phase_index:
            self._segment_time = now
            replica.read_segments()
            return
        phase, least = planner.unlogged_phase, self._least_reported.find_lowest()
        is_urgent = phase or planner.is_finished or log.head_item < self.window.offer_stop_item
        if log.end_item is not None or not (
            is_urgent or now >= self._segment_time + _SEGMENT_SECONDS
        ):
            return
        stop_item = max(log.head_item, least.reported_item if least else 0)
        key = (stop_item, planner.confirmed_round, bool(phase), log.next_segment_number)
        if (phase or stop_item > log.head_item) and key != self._empty_segment_key:
            if segment := self._builder.create_segment(
                stop_item, planner.confirmed_round, [phase] if phase else []
            ):
                self._segment_time = now
                self._check_bad_row_counts()
                replica.append_segment(segment)
            else:
                self._empty_segment_key = key

    def _check_bad_row_counts(self) -> None:
        if self._planner.unlogged_phase:
            state = self._create_state(self.log.head_item)
            for source, count in zip(state.phase.sources, state.bad_row_counts, strict=True):
                check_bad_row_count(self._job, source.settings, source.epoch, count)

    def _grant_assignments(self, assignments: list[SplitAssignment]) -> None:
        log = self.log
        lagging = [o for o in self.table.open.values() if o.reported_item < log.head_item]
        starting_count = sum(len(o.split_ids) for o in lagging) + sum(
            len(d.split_ids) for d in assignments
        )
        states: dict[int, JobState] = {}
        for assignment in assignments:
            if assignment.start_item != log.end_item:
                if assignment.start_item not in states:
                    states[assignment.start_item] = self._create_state(assignment.start_item)
                state = states[assignment.start_item].select_splits(assignment.split_ids)
                self._grant_splits(assignment, state, min(starting_count, log.split_count))

    def _create_state(self, item_number: int) -> JobState:
        """The step number is an estimate. An owner's steps only carry its items."""
        step, item_count = self._position.step, item_number - self._position.item_number
        state = self.log.create_state(
            item_number, step + item_count // self._job.get_batch_size(step)
        )
        return replace(
            state,
            samples=self._point.state.samples,
            resume_blocks=self.next_blocks.copy_blocks()
            if item_number <= self.window.offer_stop_item
            else {},
            listed_error_types=self._point.state.listed_error_types,
            pending_skip_rows=(),
        )

    def _grant_splits(
        self, assignment: SplitAssignment, state: JobState, starting_count: int
    ) -> None:
        worker, start_item = assignment.worker, assignment.start_item
        if not self.table.list_ownerships(worker):
            worker.link.send_message(self.window)
            worker.link.send_message(self._sent_progress)
        self._next_number += 1
        split_ids, phase_index = (
            np.array(assignment.split_ids),
            self.log.find_phase_index(start_item),
        )
        ownership = Ownership(
            self._next_number, worker, split_ids, start_item, assignment.stop_item, phase_index
        )
        ownership.send_order(
            Grant(
                assignment.split_ids,
                state,
                start_item,
                assignment.stop_item,
                phase_index,
                starting_count,
            )
        )
        self._add_ownership(ownership)
        self._send_logged_phases(ownership)

    def _add_ownership(self, ownership: Ownership) -> None:
        hello = ownership.worker.hello
        self.table.add_ownership(ownership)
        self.validator.add_owner(ownership.number, hello.worker_id, hello.host_name)

    def _handle_limit(self, ownership: Ownership, has_ended: bool) -> None:
        self._builder.remove_owner(ownership.number)
        if has_ended:
            self.validator.remove_owner(ownership.number)

    def _confirm_ownership(self, ownership: Ownership, update: OwnershipUpdate) -> None:
        ownership.is_confirmed = True
        stop_bound = math.inf if update.stop_item is None else update.stop_item
        first_item = max(ownership.start_item, self._position.item_number)
        if stop_bound < ownership.stop_bound or update.start_item > first_item:
            self.table.limit_ownership(ownership, 0)
        ownership.start_item = max(ownership.start_item, update.start_item)

    def _send_validator_event(self, number: int, event: ValidatorEvent) -> None:
        if ownership := self.table.by_number.get(number):
            ownership.send_order(event)
