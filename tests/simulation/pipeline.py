"""Drives the real `PrefetchScheduler` and `ConfirmationGate` with simulated reads and tasks.

Row IDs equal positions, as in the sequential model, because the layout does not shuffle.
"""

import math
from collections import deque
from types import SimpleNamespace

import numpy as np
from msgspec.structs import replace

from exactstream.formats.row_table import CODEC, ROW_ID, OpenBlocks, RowTable
from exactstream.index.reading.row_selection import ExcludedRows, RowSelection
from exactstream.options import PrefetchOptions
from exactstream.order.events import FailedRow
from exactstream.order.steps import compute_release_round
from exactstream.pipeline.confirmation_gate import ConfirmationGate
from exactstream.pipeline.scheduler import PrefetchScheduler, TaskResult
from exactstream.pipeline.settings import PipelineSettings
from tests.simulation.monitor import check_condition, check_equal
from tests.simulation.workload import get_exclusion_level, set_exclusion_levels
from tests.support.memory_job import create_probe_report, create_results
from tests.support.row_variants import RowVariant

_ROW_BYTES = 100
_HOST_FAILURE_RATE = 0.01


class SimulatedPage:
    def __init__(self, blocks):
        self.row_counts = [block.row_count for block in blocks]
        self.byte_count = 40 * len(blocks)
        self.get_block = blocks.__getitem__

    def select_blocks(self, start, stop):
        return SimulatedPage(self.get_block(slice(start, stop)))


class SimulatedSource:
    """A `BlockSource` with equal blocks. A block's payload is the range of its row IDs."""

    copy_reader = None

    def __init__(self, row_count, block_row_count, has_high_latency):
        self.row_count = row_count
        self.selection = RowSelection(row_count)
        self.has_high_latency = has_high_latency
        self.stored_byte_count = self.decoded_byte_count = _ROW_BYTES * row_count
        self.blocks_per_segment, self.segments_per_page = 3, 7
        self.root_byte_count = 0
        starts = range(0, row_count, block_row_count)
        self._blocks = [range(row_count)[start : start + block_row_count] for start in starts]
        self.block_count = len(starts)
        self.segment_row_offsets = np.array([*starts[:: self.blocks_per_segment], row_count])
        self.segment_row_counts = np.diff(self.segment_row_offsets)

    def merge_page_reads(self, max_byte_count):
        return 0

    def read_page(self, page_id):
        count = self.blocks_per_segment * self.segments_per_page
        blocks = [
            SimpleNamespace(
                path=row_ids[0] // 100,
                row_ids=row_ids,
                stored_position=row_ids[0],
                row_count=len(row_ids),
                stored_byte_count=_ROW_BYTES * len(row_ids),
                decoded_byte_count=_ROW_BYTES * len(row_ids),
            )
            for row_ids in self._blocks[page_id * count :][:count]
        ]
        return SimulatedPage(blocks)

    def fetch_blocks(self, blocks):
        return [block.row_ids for block in blocks]

    def open_blocks(self, blocks, payloads):
        for block, payload in zip(blocks, payloads, strict=True):
            check_condition(payload or not self.has_high_latency, "a task waits for a remote read")
            row_ids = np.array(payload or block.row_ids)
            rows = RowTable({CODEC: np.full(len(row_ids), self), ROW_ID: row_ids})
            yield OpenBlocks(rows, np.array([block.decoded_byte_count]))


class SimulatedPipeline:
    """Takes the role of `Pipeline` and `RowProcessor`. It is a `GateListener`."""

    def __init__(self, process, state, send_event, job=None):
        run, random = process.launch.settings, process.simulation.random
        run = replace(run, job=job or run.job)
        self._sources = {
            s.name: SimulatedSource(s.row_count, random.choice([2, 7, 40]), random.random() < 0.3)
            for s in run.job.sources
        }
        self.exclusion_levels = {n: get_exclusion_level(e) for n, e in state.exclusions.items()}
        for name in self._sources.keys() & state.exclusions:
            exclusions = replace(state.exclusions[name], compiled_lists=())
            self._sources[name].selection.excluded = ExcludedRows(exclusions, None)
        has_step_log = run.saves_checkpoints and process.simulation.has_step_log
        settings = PipelineSettings(
            replace(run.job, shuffle=False),
            process.worker % run.world_size,
            run.world_size,
            self._sources,
            random.choice([None, None, None, 0, 6, 100]),
            PrefetchOptions(max_bytes=random.choice([0, 3000, 1 << 16, 1 << 30, 1 << 30])),
            has_transform=True,
            first_item_number=0 if has_step_log else None,
        )
        settings, self._send_event = self._adapt_settings(settings), send_event
        self._scheduler = PrefetchScheduler(settings, state, self._send_event)
        self.sequencer = self._scheduler.sequencer
        self.boundary = self.sequencer.start
        self._job = set_exclusion_levels(run.job, self.exclusion_levels)
        self._omitted_steps = state.omitted_steps
        self._process = process
        self._tasks = deque()
        self._gate = ConfirmationGate(self, self._send_event)
        has_peers = settings.has_peers or run.worker_count > 1
        self._needs_confirmation = has_peers and process.simulation.confirms_failures
        self._withheld_tasks = []
        self._max_task_count = random.choice([0, 0, 3])  # Unfinished ones, as with a pool.
        self._step_count = self._item_count = 0
        self._is_scheduled = False
        self._timer_time = math.inf
        self._schedule_advance()

    @property
    def is_waiting_for_peers(self):
        is_waiting = self._scheduler.is_waiting_for_planner or self._gate.is_waiting_for_reply
        return not self._is_scheduled and is_waiting

    def get_required_round(self):
        stop_round = compute_release_round(
            self._job, self.sequencer.split_count, self._omitted_steps, self.boundary
        )
        return min(stop_round, self.sequencer.assembled_round)

    def answer_probe(self, request):
        lengths = self._get_lengths(request.source, request.epoch)
        if request.failed_rows:
            self._process.launch.check_verifier(self._process, request.failed_rows[0].stored_data)
        self._send_event(create_probe_report(request, lengths))

    def record_step(self, step):
        self.boundary = step.boundary
        self._step_count += 1
        self._item_count += step.global_item_count
        self._schedule_advance()

    def handle_event(self, event):
        self._gate.handle_event(event)
        self._schedule_advance()

    def finish_tasks(self, *, should_wait):
        while self._tasks:
            self._finish_task()

    def retry_rows(self, task, source, reply):
        accepted = {(source, row_id) for row_id in reply.accepted_row_ids}
        check_condition(accepted <= task.host_failures, "a reply accepts a bad row")
        task.host_failures -= accepted
        self._process.simulation.statistics["rows that only one host rejected"] += len(accepted)

    def release_task(self, task):
        check_equal(task.host_failures, set(), "the good rows that a task skips")
        self._withheld_tasks = [other for other in self._withheld_tasks if other is not task.task]
        self._scheduler.finish_task(task.task, task.result)

    def can_change_phase(self, change):
        return self.sequencer.can_change_phase(change)

    def list_changed_sources(self, change):
        return self.sequencer.list_changed_sources(change)

    def apply_event(self, event):
        self._scheduler.handle_event(event)

    def _adapt_settings(self, settings):
        return settings

    def _advance_rounds(self, now):
        self._scheduler.advance_rounds(self._step_count, self._item_count, now)

    def _pass_steps(self):
        self._process.consumer.poll_steps()

    def _get_lengths(self, source_name, epoch):
        variant = RowVariant().apply_settings(self._job, source_name)
        return self._process.simulation.workload.get_lengths(source_name, epoch, variant)

    def _call_after_read(self, function, *arguments):
        process = self._process
        seconds = max(0, process.reads_blocked_until - process.scheduler.time)
        process.call_later(seconds + process.simulation.draw_latency(), function, *arguments)

    def _schedule_advance(self):
        if not (self._is_scheduled or self.sequencer.is_finished):
            self._is_scheduled = True
            self._call_after_read(self._advance_scheduler)

    def _advance_scheduler(self):
        self._is_scheduled, scheduler, now = False, self._scheduler, self._process.scheduler.time
        if self._tasks:
            self._finish_task()
        is_busy = True
        while is_busy:
            self._advance_rounds(now)
            while self._gate.apply_events():
                self._advance_rounds(now)
            has_capacity = self._gate.has_capacity
            if task := has_capacity and scheduler.take_task():
                self._tasks.append((task, self._list_positions(task)))
            if len(self._tasks) > self._max_task_count:
                self._finish_task()
            is_busy = self._start_reads(now) or task or (has_capacity and scheduler.can_advance)
            is_busy = is_busy or self._gate.has_capacity > has_capacity
        if self._tasks:
            self._schedule_advance()
        elif scheduler.read_policy.next_time < self._timer_time:
            self._timer_time = scheduler.read_policy.next_time
            self._process.call_later(self._timer_time - now, self._handle_timer)
        self._pass_steps()

    def _handle_timer(self):
        self._timer_time = math.inf
        self._schedule_advance()

    def _start_reads(self, now):
        scheduler, has_finished = self._scheduler, False
        for request in scheduler.take_reads(now):
            result = request.read_source()
            if request.source.has_high_latency:
                self._call_after_read(self._finish_read, request, result)
            else:
                scheduler.finish_read(request, result)
                has_finished = True
        return has_finished

    def _finish_read(self, request, result):
        self._scheduler.finish_read(request, result)
        self._schedule_advance()

    def _list_positions(self, task):
        indices = self.sequencer.buffer.get_stop_indices()
        for earlier_task in (*self._withheld_tasks, *(task for task, _ in self._tasks)):
            indices[earlier_task.queue_ids] += earlier_task.counts
        queues = self.sequencer.queues
        return queues.list_positions(task.queue_ids, indices[task.queue_ids], task.counts)

    def _finish_task(self):
        task, row_ids = self._tasks.popleft()
        check_condition((row_ids == task.row_ids).all(), "a task's blocks hold other rows")
        arguments = (task.queue_ids, task.counts, row_ids, self._get_lengths)
        results = create_results(self.sequencer, self._job.packing, *arguments)
        unread = [offset for offset, codec in enumerate(task.rows[CODEC]) if codec is None]
        check_equal(unread, results.skipped.excluded_offsets.tolist(), "the rows without a block")
        result = TaskResult(*results[3:5], _ROW_BYTES, 0.0, results.skipped)
        evaluated = SimpleNamespace(task=task, result=result, host_failures=set())
        self._withheld_tasks.append(task)
        groups = self._draw_failures(evaluated) * self._needs_confirmation
        self._gate.add_task(evaluated, task.list_sources(), groups)

    def _draw_failures(self, evaluated):
        """Return the bad rows, and some others that fail until their reply, by source."""
        task, sequencer, groups = evaluated.task, self.sequencer, {}
        random = self._process.simulation.host_random
        for offset, row_id in enumerate(task.row_ids.tolist()):
            source = task.source_indices.item(offset)
            name, epoch = sequencer.source_names[source], sequencer.source_epochs.item(source)
            if offset not in evaluated.result.bad_rows:
                if not self._needs_confirmation or random.random() > _HOST_FAILURE_RATE:
                    continue
                evaluated.host_failures.add((name, row_id))
            row = FailedRow(row_id, f"{self._process.worker} {self._process.host_name}".encode())
            groups.setdefault((name, epoch), {})[row_id] = row
        return [(*key, list(rows.values())) for key, rows in groups.items()]
