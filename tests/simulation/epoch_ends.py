"""Runs the real `PrefetchScheduler` of each rank and the `Planner` through the ends of epochs.

    python -m tests.simulation.epoch_ends [CASE] [--world-size N] [--seed N] [--verbose]

Time is virtual. The mixture, its corpus, the store and the paced bandwidth are scaled with
`--world-size` from those of 1,024 workers, so that each rank has the same work.
"""

import argparse
import math
from collections import Counter, deque
from functools import partial
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np

from exactstream.formats.row_table import CODEC, ROW_ID, OpenBlocks, RowTable
from exactstream.index.reading.row_selection import RowSelection
from exactstream.options import PrefetchOptions
from exactstream.order.events import PhaseChange, SummaryRequest
from exactstream.order.packing.token_rows import TokenRows
from exactstream.order.phase_planner import Planner
from exactstream.order.resume import create_initial_state
from exactstream.order.settings import JobSettings, PackingSettings, SourceSettings
from exactstream.pipeline.scheduler import PrefetchScheduler, TaskResult
from exactstream.pipeline.settings import PipelineSettings
from exactstream.pipeline.step_queue import REFILL_SHARE, REQUIRED_STEP_COUNT
from exactstream.reading import read_policy
from tests.simulation.pipeline import SimulatedPage
from tests.simulation.read_load import STEP_SECONDS, LimitedStore, SimulatedRank
from tests.simulation.scheduler import Scheduler as Clock

_FULL_WORLD_SIZE = 1024
_SEQUENCE_LENGTH = 4096
_TOKEN_BYTES = 2.3  # Of text, as in the reference job.
_MAX_ROW_BYTES = 900_000
_TOKEN_IDS = np.zeros(int(_MAX_ROW_BYTES / _TOKEN_BYTES) + 1, np.int32)
_TRANSFORM_SECONDS_PER_BYTE = 1.1e-6
_COMPRESSION_RATIO = 3.7


class SizedCopy:
    """A `BlockSource` with log-normal row sizes, and the blocks and segments of a shuffled copy."""

    has_high_latency, copy_reader, root_byte_count = True, None, 0

    def __init__(self, row_count, row_bytes, scale, generator):
        """The blocks are those of a source with `row_count / scale` rows."""
        sizes = generator.lognormal(math.log(row_bytes) - 0.5, 1, row_count)
        self.row_sizes = sizes.clip(1, _MAX_ROW_BYTES).astype(np.int64)
        self.row_count, self.selection = row_count, RowSelection(row_count)
        self.decoded_byte_count = int(self.row_sizes.sum())
        self.stored_byte_count = int(self.decoded_byte_count / _COMPRESSION_RATIO)
        full_size = int(self.decoded_byte_count / scale)
        block_bytes = min(256 << 10, 1 << max(full_size // 2048, 1024).bit_length() - 1)
        offsets = np.append(0, self.row_sizes.cumsum())
        starts = np.unique(offsets[:-1] // block_bytes, return_index=True)[1]
        self.block_count = len(starts)
        self.blocks_per_segment = min(60, max(1, int(self.block_count / scale) // 1024))
        self.segments_per_page = -(-256 // self.blocks_per_segment)
        self.segment_row_offsets = np.append(starts[:: self.blocks_per_segment], row_count)
        self.segment_row_counts = np.diff(self.segment_row_offsets)
        self._starts, self._offsets = np.append(starts, row_count), offsets
        self._page_count = -(-len(self.segment_row_counts) // self.segments_per_page)
        self._table_bytes = 12 * self.block_count / scale
        self._pages = {}

    def merge_page_reads(self, max_byte_count):
        return 0

    def read_page(self, page_id):
        if page_id not in self._pages:
            count = self.blocks_per_segment * self.segments_per_page
            block_ids = range(self.block_count)[page_id * count :][:count]
            self._pages[page_id] = SimulatedPage(list(map(self._create_block, block_ids)))
        return self._pages[page_id]

    def _create_block(self, block_id):
        start, stop = self._starts[block_id : block_id + 2].tolist()
        byte_count = self._offsets.item(stop) - self._offsets.item(start)
        return SimpleNamespace(
            path="",
            stored_position=start,
            row_count=stop - start,
            stored_byte_count=int(byte_count / _COMPRESSION_RATIO) + 1,
            decoded_byte_count=byte_count,
        )

    def fetch_blocks(self, blocks):
        return [[b""]] * len(blocks)

    def open_blocks(self, blocks, payloads):
        assert all(payloads)
        row_ids = np.concatenate([b.stored_position + np.arange(b.row_count) for b in blocks])
        rows = RowTable({CODEC: np.empty(len(row_ids), object), ROW_ID: row_ids})
        yield OpenBlocks(rows, np.array([block.decoded_byte_count for block in blocks]))


class TransformingRank(SimulatedRank):
    """Handles no event during a task, and is woken by the consumer as `StepQueue` does."""

    def __init__(self, job, rank, state):
        self._inbox, self._is_busy, self._due_step_count = deque(), False, 0
        self._known_pages = set()
        super().__init__(job, rank, state)

    def create_scheduler(self, rank, state):
        job = self._job
        settings = PipelineSettings(
            job.settings, rank, job.world_size, job.sources, None, PrefetchOptions(), True
        )
        send_event = partial(
            job.clock.call_later, job.delay_seconds, job.planner.handle_event, rank
        )
        return PrefetchScheduler(settings, state, send_event)

    def handle_event(self, event):
        self._inbox.append(partial(self.scheduler.handle_event, event))
        self.advance_scheduler()

    def remove_step(self):
        super().remove_step()
        if self._job.step_count >= self._due_step_count:
            self.advance_scheduler()

    def advance_scheduler(self):
        job, scheduler, now = self._job, self.scheduler, self._job.clock.time
        while not self._is_busy:
            while self._inbox:
                self._inbox.popleft()()
            self.advance_rounds(now)
            task = scheduler.take_task()
            for request in scheduler.take_reads(now):
                self._start_read(request)
            if task:
                self._start_task(task)
            elif not (scheduler.can_advance or self._inbox):
                break
        if (time := scheduler.read_policy.next_time) not in (math.inf, self._timer_time):
            self._timer_time = time
            job.clock.call_at(time, self.advance_scheduler)
        spare_count = len(scheduler.sequencer.builder.steps) - REQUIRED_STEP_COUNT
        self._due_step_count = job.step_count + REFILL_SHARE * min(spare_count, job.step_count)
        if self.has_next_step() or scheduler.sequencer.is_finished:
            job.report_ready(self)

    def _start_read(self, request):
        """The first request for a page fetches all, as it does for tables of this size."""
        self._job.counts["blocks"] += len(request.blocks)
        if request.page_id is not None and request.source_index in self._known_pages:
            self._inbox.append(partial(self.scheduler.finish_read, request, request.read_source()))
        else:
            byte_count = request.byte_count or request.source._table_bytes
            self.send_request(byte_count, request.priority, partial(self._finish_read, request))

    def _finish_read(self, request, error):
        if request.page_id is not None:
            self._known_pages.add(request.source_index)
        self._inbox.append(partial(self.scheduler.finish_read, request, request.read_source()))
        self.advance_scheduler()

    def _start_task(self, task):
        job, sources = self._job, list(self._job.sources.values())
        pairs = zip(task.source_indices.tolist(), task.row_ids.tolist(), strict=True)
        sizes = [sources[index].row_sizes.item(row_id) for index, row_id in pairs]
        rows = np.empty(len(sizes), object)
        if job.settings.packing:
            rows = TokenRows.from_arrays([_TOKEN_IDS[: 1 + int(n / _TOKEN_BYTES)] for n in sizes])
        seconds = sum(sizes) * job.byte_seconds
        job.counts["rows"] += len(sizes)
        self._is_busy = True
        result = TaskResult(rows, {}, sum(sizes) / len(sizes), seconds)
        job.clock.call_later(seconds, self._finish_task, task, result)

    def _finish_task(self, task, result):
        self._is_busy = False
        self.scheduler.finish_task(task, result)
        self.advance_scheduler()


class MixtureJob:
    """Each of `shapes` is a source's weight, rows and mean row bytes. The first ends the job.

    Attributes:
        waits: The slowest rank's wait for each step.
        leads: After each step, the steps that the slowest rank has built.
        events: The time, consumed steps and planner event of each exchange.
    """

    def __init__(
        self, world_size, batch_size, shapes, scale, seed, is_packed=True, round_trip=0.002
    ):
        self.clock, self.world_size, self.delay_seconds = Clock(), world_size, round_trip / 2
        self.store = LimitedStore(self.clock, 2000 * scale, 600e6 * scale)
        self.byte_seconds = _TRANSFORM_SECONDS_PER_BYTE
        generator = np.random.default_rng(seed)
        self.sources = {
            f"s{index:02d}": SizedCopy(row_count, row_bytes, scale, generator)
            for index, (_, row_count, row_bytes) in enumerate(shapes)
        }
        sources = tuple(
            SourceSettings(
                name, "", copy.row_count, shape[0], None if i else 1, not i, has_shuffled_copy=True
            )
            for i, ((name, copy), shape) in enumerate(
                zip(self.sources.items(), shapes, strict=True)
            )
        )
        packing = PackingSettings(_SEQUENCE_LENGTH, None) if is_packed else None
        self.settings = JobSettings(
            sources, batch_size, batch_size, seed=seed, is_mixture=True, packing=packing
        )
        self.step_count, self.waits, self.leads, self.events = 0, [], [], []
        self.counts, self.has_ended = Counter(), False
        state = create_initial_state(self.settings)
        self.planner = Planner(self.settings, state, world_size, self._send_event)
        self.ranks = [
            TransformingRank(self, rank, state.select_rank(rank, world_size))
            for rank in range(world_size)
        ]
        self._scale = scale

    def run_steps(self, max_step_count=math.inf):
        rate = read_policy._MIN_FILL_BYTES_PER_SECOND * self._scale
        with patch.object(read_policy, "_MIN_FILL_BYTES_PER_SECOND", rate):
            self._await_step()
            for rank in self.ranks:
                rank.advance_scheduler()
            self.clock.run_until(lambda: self.has_ended or self.step_count >= max_step_count)
        assert self.has_ended or self.step_count >= max_step_count, "the job hangs"

    def report_ready(self, rank):
        if rank in self._awaited_ranks:
            self._awaited_ranks.remove(rank)
            if not self._awaited_ranks:
                self.clock.call_later(0, self._take_step)

    def _send_event(self, rank, event):
        if not rank and isinstance(event, PhaseChange | SummaryRequest):
            self.events.append((self.clock.time, self.step_count, event, dict(self.counts)))
        self.clock.call_later(self.delay_seconds, self.ranks[rank].handle_event, event)

    def _await_step(self):
        self._wait_start_time, self._awaited_ranks = self.clock.time, set(self.ranks)
        for rank in self.ranks:
            if rank.has_next_step() or rank.scheduler.sequencer.is_finished:
                self.report_ready(rank)

    def _take_step(self):
        if not self.ranks[0].has_next_step():
            self.has_ended = True
            return
        self.waits.append(self.clock.time - self._wait_start_time)
        self.step_count += 1
        for rank in self.ranks:
            rank.remove_step()
        self.leads.append(min(len(rank.scheduler.sequencer.builder.steps) for rank in self.ranks))
        self.clock.call_later(STEP_SECONDS, self._await_step)


def create_reference_job(gigabytes, world_size, seed):
    """The packed variant of benchmarks/reference_job."""
    scale, row_count = world_size / _FULL_WORLD_SIZE, gigabytes * 1e9 / 16_000
    pairs = zip((60, 20, 10, 5, 3, 2), (1, 4, 16, 64, 256, 1024), strict=True)
    shapes = [(w, int(scale * max(2750, row_count / divisor)), 16_000) for w, divisor in pairs]
    return MixtureJob(world_size, 2 * world_size, shapes, scale, seed)


def create_small_sources_job(is_packed, world_size, seed):
    """20 sources that each end an epoch every 3 to 7 steps, with a round trip of 50 ms."""
    row_bytes, batch_size = (4000, 512) if is_packed else (2000, 2048)
    main_shape = (160_000, 16_000) if is_packed else (1_000_000, 2000)
    shapes = [(80, *main_shape), *((1, 60 + 4 * i, row_bytes) for i in range(20))]
    job = MixtureJob(min(world_size, 12), batch_size, shapes, 1, seed, is_packed, 0.05)
    job.byte_seconds = 2e-9  # The transform only decodes.
    return job


CASES = {  # With the steps to run.
    "3-gb": (partial(create_reference_job, 3), math.inf),
    "12-gb": (partial(create_reference_job, 12), math.inf),
    "45-gb": (partial(create_reference_job, 45), 500),
    "small-sources": (partial(create_small_sources_job, False), 60),
    "small-packed-sources": (partial(create_small_sources_job, True), 60),
}


def print_figures(case, world_size, seed, verbose):
    create_job, step_count = CASES[case]
    (job := create_job(world_size, seed)).run_steps(step_count)
    for time, step, event, counts in job.events if verbose else ():
        description = event
        if isinstance(event, PhaseChange):
            sources = {i: (s.epoch, s.tail_item_count) for i, s in event.sources.items()}
            description = f"round {event.phase.first_round}: {sources} {counts}"
        print(f"{time:8.2f} s, step {step}: {description}")
    waits = {step: round(seconds, 1) for step, seconds in enumerate(job.waits) if seconds > 0.25}
    print(
        f"steps: {job.step_count}; first: {job.waits[0]:.2f} s; later: {sum(job.waits[1:]):.2f} s"
    )
    print(f"exchanges: {len(job.events)}; requests: {len(job.store.request_times)}; {job.counts}")
    print("waits by step:", waits)
    print("steps built ahead, every tenth step:", *job.leads[::10])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", nargs="?", choices=CASES, default="3-gb")
    parser.add_argument("--world-size", type=int, default=64)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--verbose", action="store_true", help="list the planner's exchanges")
    print_figures(**vars(parser.parse_args()))
