"""Runs the real `PrefetchScheduler` of each rank of a lock-step job against a store with limits.

    python -m tests.simulation.read_load [WORLD_SIZE [STEP_COUNT]] [--packed] [--unordered]

Time is virtual, and decoding takes none. The corpus is a shuffled copy of 40 TB.
"""

import argparse
import math
import random
from dataclasses import dataclass
from functools import partial
from types import SimpleNamespace

import numpy as np
from msgspec.structs import replace

from exactstream.formats.row_table import CODEC, ROW_ID, OpenBlocks, RowTable
from exactstream.index.reading.row_selection import RowSelection
from exactstream.options import PrefetchOptions
from exactstream.order.layout import create_layout
from exactstream.order.packing.token_rows import TokenRows
from exactstream.order.phase_planner import Planner
from exactstream.order.resume import create_initial_state
from exactstream.order.settings import JobSettings, PackingSettings, SourceSettings
from exactstream.pipeline.scheduler import PrefetchScheduler, TaskResult
from exactstream.pipeline.settings import PipelineSettings
from exactstream.reading.read_policy import FIRST_STEP_COUNT
from exactstream.storage import ReadPriority
from exactstream.storage.remote.hedging import POLL_INTERVAL_SECONDS, HedgePolicy
from tests.simulation.scheduler import Scheduler as Clock

STEP_SECONDS = 0.5
_BLOCK_BYTES = 100_000
_PAGE_BYTES = 4096
_BLOCK_ROW_COUNTS = np.random.default_rng(0).integers(1, 34, 4600)  # Of each segment.
_BLOCK_OFFSETS = _BLOCK_ROW_COUNTS.cumsum() - _BLOCK_ROW_COUNTS
_SEQUENCE_LENGTH = 4096
_TOKEN_IDS = np.zeros(1 << 17, np.int32)
_MEAN_ROW_SEQUENCE_COUNT = 1.7  # As in the reference job. Row lengths are log-normal.
_COMMIT_REQUEST_COUNT = 2  # In sequence: the manifest, then the log record.


class SimulatedCopy:
    """A `BlockSource`, and its own `copy_reader`. Each segment has a page."""

    has_high_latency = True
    blocks_per_segment, segments_per_page = len(_BLOCK_ROW_COUNTS), 1
    root_byte_count = 0

    def __init__(self, segment_count=30_700):
        self.copy_reader = self
        self.segment_row_counts = np.full(segment_count, _BLOCK_ROW_COUNTS.sum())
        self.segment_row_offsets = np.arange(segment_count + 1) * _BLOCK_ROW_COUNTS.sum()
        self.row_count = self.segment_row_offsets.item(-1)
        self.block_count = segment_count * self.blocks_per_segment
        self.stored_byte_count = _BLOCK_BYTES * self.block_count
        self.decoded_byte_count = 3 * self.stored_byte_count
        self.selection = RowSelection(self.row_count)

    def get_block(self, segment_id, index):
        return SimpleNamespace(
            path=segment_id,
            stored_position=self.segment_row_offsets.item(segment_id) + _BLOCK_OFFSETS.item(index),
            row_count=_BLOCK_ROW_COUNTS.item(index),
            stored_byte_count=_BLOCK_BYTES,
            decoded_byte_count=3 * _BLOCK_BYTES,
        )

    def merge_page_reads(self, max_byte_count):
        return 0

    def read_page(self, page_id, start=0, stop=None):
        return SimpleNamespace(
            row_counts=(row_counts := _BLOCK_ROW_COUNTS[start:stop]),
            byte_count=40 * len(row_counts),
            get_block=lambda index: self.get_block(page_id, start + index),
            select_blocks=partial(self.read_page, page_id),
        )

    def fetch_blocks(self, blocks):
        return [[b""]] * len(blocks)

    def open_blocks(self, blocks, payloads):
        assert all(payloads)
        row_count = sum(block.row_count for block in blocks)
        rows = RowTable({CODEC: np.empty(row_count, object), ROW_ID: np.zeros(row_count, int)})
        yield OpenBlocks(rows, np.array([block.decoded_byte_count for block in blocks]))

    def find_block_ids(self, segment_ids, offsets):
        indices = _BLOCK_OFFSETS.searchsorted(offsets, "right") - 1
        return np.unique(segment_ids * self.blocks_per_segment + indices).tolist()

    def decode_records(self, records):
        block_ids = [block_id for record in records for block_id in record]
        return {i: self.get_block(*divmod(i, self.blocks_per_segment)) for i in block_ids}


@dataclass
class LimitedStore:
    """Queues requests, then their bytes. Latency is log-normal, and one in 200 takes 5 s.

    Unless it `is_ordered`, it serves its queue in random order, as a distributed MinIO does.
    """

    clock: Clock
    requests_per_second: float
    bytes_per_second: float
    is_ordered: bool = True
    is_failing: bool = False

    def __post_init__(self):
        self.request_times, self._handlers = [], []
        self._random = random.Random(0)
        self.request_idle_time = self._byte_idle_time = 0.0

    def send_request(self, byte_count, handle_answer):
        """Call `handle_answer` with an error or None."""
        self.request_times.append(now := self.clock.time)
        if self.is_failing:
            self.clock.call_later(1, handle_answer, OSError("the store is unavailable"))
            return
        self.request_idle_time = max(self.request_idle_time, now) + 1 / self.requests_per_second
        self._byte_idle_time = max(self._byte_idle_time, self.request_idle_time)
        self._byte_idle_time += byte_count / self.bytes_per_second
        seconds = 0.03 * self._random.lognormvariate(0, 0.8) + 5 * (self._random.random() < 0.005)
        self._handlers.append(handle_answer)
        self.clock.call_at(self._byte_idle_time, self._serve_request, seconds)

    def _serve_request(self, latency_seconds):
        index = 0 if self.is_ordered else self._random.randrange(len(self._handlers))
        self.clock.call_later(latency_seconds, self._handlers.pop(index), None)


class SimulatedRank:
    """Takes the role of `Pipeline`, and of the store's client with its hedging."""

    def __init__(self, job, rank, state):
        self._job, self._hedges, self._timer_time = job, HedgePolicy(), math.inf
        self.scheduler = self.create_scheduler(rank, state)

    def create_scheduler(self, rank, state):
        job = self._job
        settings = PipelineSettings(
            job.settings,
            rank,
            job.world_size,
            {"web": job.source},
            None,
            job.options,
            job.is_packed,
        )
        send_event = partial(job.clock.call_later, 0, job.planner.handle_event, rank)
        return PrefetchScheduler(settings, state, send_event if job.is_packed else lambda _: None)

    def advance_rounds(self, now):
        item_count = self._job.step_count * self._job.settings.global_batch_size
        self.scheduler.advance_rounds(self._job.step_count, item_count, now)

    def has_next_step(self):
        return bool(self.scheduler.sequencer.builder.steps)

    def remove_step(self):
        self.scheduler.sequencer.builder.steps.popleft()

    def advance_scheduler(self):
        job, scheduler, now = self._job, self.scheduler, self._job.clock.time
        while True:
            self.advance_rounds(now)
            if task := scheduler.take_task():
                rows = job.transform_rows(len(task.row_ids))
                scheduler.finish_task(task, TaskResult(rows, {}, 16_000, 0.0))
            for request in scheduler.take_reads(now):
                byte_count = request.byte_count or _PAGE_BYTES
                self.send_request(byte_count, request.priority, partial(self._finish_read, request))
            if not (task or scheduler.can_advance):
                break
        if (time := scheduler.read_policy.next_time) not in (math.inf, self._timer_time):
            self._timer_time = time
            job.clock.call_at(time, self.advance_scheduler)
        if self.has_next_step():
            job.report_ready(self)

    def handle_event(self, event):
        self.scheduler.handle_event(event)
        self.advance_scheduler()

    def send_request(self, byte_count, priority, handle_answer, is_write=False):
        clock, answers = self._job.clock, []
        pending = self._hedges.add_request(clock.time, is_write=is_write)

        def receive_answer(start_time, error):
            self._hedges.record_answer(start_time, clock.time)
            answers.append(error)
            if len(answers) == 1:
                self._hedges.remove_request(pending)
                handle_answer(error)

        def poll_hedge():
            seconds = POLL_INTERVAL_SECONDS
            if not answers and priority.is_blocking:
                seconds = min(seconds, self._hedges.reserve_hedge(pending, byte_count, clock.time))
            if seconds < 1e-6:
                self._job.store.send_request(byte_count, partial(receive_answer, clock.time))
            elif not answers:
                clock.call_later(seconds, poll_hedge)

        self._job.store.send_request(byte_count, partial(receive_answer, clock.time))
        poll_hedge()

    def _finish_read(self, request, error):
        self.scheduler.finish_read(request, error or request.read_source())
        self.advance_scheduler()


class SimulatedJob:
    """`waits` has the slowest rank's wait for each step. The slow store is scaled with the job."""

    def __init__(
        self, world_size, batch_size=2048, *, is_resume=True, is_packed=False, max_bytes=640 << 20
    ):
        self.clock, self.source, self.world_size = Clock(), SimulatedCopy(), world_size
        self.store = LimitedStore(self.clock, 700 * batch_size / 2048, 450e6 * batch_size / 2048)
        self.options = PrefetchOptions(max_bytes=max_bytes)
        source = SourceSettings("web", "", self.source.row_count, has_shuffled_copy=True)
        packing = PackingSettings(_SEQUENCE_LENGTH, None) if is_packed else None
        self.settings = JobSettings((source,), batch_size, batch_size, packing=packing)
        self.is_packed, self._generator = is_packed, np.random.default_rng(0)
        self.step_count, self.waits, self.commit_seconds = 0, [], []
        state = create_initial_state(self.settings)
        self.planner = Planner(self.settings, state, world_size, self._send_event)
        if is_resume:
            state = replace(state, resume_blocks={"web": self._list_first_blocks(state)})
        self.ranks = [
            SimulatedRank(self, rank, state.select_rank(rank, world_size))
            for rank in range(world_size)
        ]
        self.clock.call_later(0, self._await_step)

    def run_until_step(self, step_count):
        self.clock.run_until(lambda: self.step_count == step_count)
        assert self.step_count == step_count, "the job hangs"

    def count_requests_per_second(self, seconds):
        return sum(time > self.clock.time - seconds for time in self.store.request_times) / seconds

    def report_ready(self, rank):
        if rank in self._awaited_ranks:
            self._awaited_ranks.remove(rank)
            if not self._awaited_ranks:
                self.clock.call_later(0, self._take_step)

    def transform_rows(self, row_count):
        if not self.is_packed:
            return np.empty(row_count, object)
        lengths = self._generator.lognormal(-0.5, 1, row_count) * _MEAN_ROW_SEQUENCE_COUNT
        return TokenRows.from_arrays([_TOKEN_IDS[: 1 + int(n * _SEQUENCE_LENGTH)] for n in lengths])

    def _send_event(self, rank, event):
        self.clock.call_later(0, lambda: self.ranks[rank].handle_event(event))

    def _list_first_blocks(self, state):
        layout = create_layout(self.settings, state.phase, 0, self.source)
        step_count = FIRST_STEP_COUNT - 4  # What remains of the oldest records.
        offsets = np.arange(math.ceil(step_count / _MEAN_ROW_SEQUENCE_COUNT**self.is_packed))
        return {
            split_id: self.source.find_block_ids(*layout.locate_positions(ranges[0][0] + offsets))
            for split_id, ranges in enumerate(state.split_tables[0])
        }

    def _await_step(self):
        self._wait_start_time, self._awaited_ranks = self.clock.time, set(self.ranks)
        for rank in self.ranks:
            rank.advance_scheduler()

    def _take_step(self):
        self.waits.append(self.clock.time - self._wait_start_time)
        self.step_count += 1
        for rank in self.ranks:
            rank.remove_step()
            rank.advance_scheduler()
        if self.step_count % 20 == 0:
            self._continue_commit(self.clock.time, _COMMIT_REQUEST_COUNT, None)
        self.clock.call_later(STEP_SECONDS, self._await_step)

    def _continue_commit(self, start_time, request_count, error):
        if request_count:
            handle_answer = partial(self._continue_commit, start_time, request_count - 1)
            self.ranks[0].send_request(
                100_000, ReadPriority(is_blocking=True), handle_answer, is_write=True
            )
        else:
            self.commit_seconds.append(self.clock.time - start_time)


def print_figures(world_size, step_count, packed, unordered):
    job = SimulatedJob(world_size, is_packed=packed)
    job.store.is_ordered = not unordered
    job.run_until_step(1)
    print(f"first step: {job.waits[0]:.2f} s, {len(job.store.request_times)} requests")
    job.run_until_step(step_count)
    print(
        f"later waits: {sum(job.waits[1:]):.3f} s; slowest commit: {max(job.commit_seconds):.2f} s"
    )
    print("requests by second:", *np.bincount(np.array(job.store.request_times, int))[:30])
    print(f"requests/s in the last minute: {job.count_requests_per_second(60):.1f}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("world_size", nargs="?", type=int, default=1024)
    parser.add_argument("step_count", nargs="?", type=int, default=240)
    parser.add_argument("--packed", action="store_true")
    parser.add_argument("--unordered", action="store_true", help="see LimitedStore")
    print_figures(**vars(parser.parse_args()))
