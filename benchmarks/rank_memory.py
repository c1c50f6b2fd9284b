"""The memory of one rank of a large job, beside `plan`. The other ranks are simulated.

Usage: python -m benchmarks.rank_memory WORLD_SIZE SOURCE_COUNT INDEX_LOCATION...

The sources take the indexes in turn; `benchmarks.memory` builds suitable ones. That benchmark's
single worker reads all rows of all sources, which overstates a rank's memory in a large mixture.
"""

import sys
from collections import deque
from itertools import cycle, islice

import psutil
from msgspec.structs import replace

from exactstream import PrefetchOptions, Source
from exactstream.estimation import PlanRequest, compute_plan
from exactstream.index import open_index
from exactstream.order.events import Confirmation, Progress
from exactstream.order.ownership import get_owned_splits
from exactstream.order.resume import create_initial_state
from exactstream.order.state import JobSettings, SourceCursors
from exactstream.pipeline.row_processor import RowProcessor
from exactstream.pipeline.scheduler import Scheduler
from exactstream.pipeline.settings import PipelineSettings
from exactstream.runtime.configuration import describe_source
from exactstream.transform.bad_rows import BadRowRecorder

_BATCH_SIZE = 2048
_STEP_COUNT = 600
_STEP_SECONDS = 0.5  # Of simulated time.


def measure_rank(world_size: int, locations: list[str]) -> None:
    process, events = psutil.Process(), deque()
    base_bytes = peak_bytes = process.memory_info().rss
    indexes = {str(number): open_index(location) for number, location in enumerate(locations)}
    sources = tuple(describe_source(name, Source(i.location), i) for name, i in indexes.items())
    job = JobSettings(sources, _BATCH_SIZE, _BATCH_SIZE, is_mixture=len(sources) > 1)
    state, split_ids = create_initial_state(job), get_owned_splits(_BATCH_SIZE, 0, world_size)
    state = replace(
        state,
        split_tables=[[table[i] for i in split_ids] for table in state.split_tables],
        cursors=[SourceCursors([0] * len(split_ids), [0] * len(split_ids))] * len(sources),
    )
    settings = PipelineSettings(job, 0, world_size, indexes, None, PrefetchOptions(), False)
    scheduler, recorder = (
        Scheduler(settings, state, events.append),
        BadRowRecorder(job, print, False),
    )
    processor = RowProcessor(scheduler, None, job, state, indexes, recorder)
    for step in range(_STEP_COUNT):
        is_busy, now = True, step * _STEP_SECONDS
        while is_busy:
            while events:
                if isinstance(event := events.popleft(), Progress):
                    processor.handle_event(Confirmation(event.ready_round))
            scheduler.advance_rounds(step, step * _BATCH_SIZE, now)
            if task := scheduler.take_task():
                processor.start_task(task)
                processor.finish_tasks(should_wait=True)
            is_busy = task or events or scheduler.can_advance
            for request in scheduler.take_reads(now):
                scheduler.finish_read(request, request.read_source())
                is_busy = True
        scheduler.sequencer.builder.steps.popleft()
        peak_bytes = max(peak_bytes, process.memory_info().rss)
    request = PlanRequest(
        global_batch_size=_BATCH_SIZE, world_sizes=[world_size], step_seconds=_STEP_SECONDS
    )
    (world,) = compute_plan(list(indexes.values()), request).worlds
    print(
        f"1 of {world_size} ranks, {len(sources)} sources: {peak_bytes - base_bytes >> 20} MiB, "
        f"planned {world.memory_bytes >> 20} MiB"
    )


if __name__ == "__main__":
    measure_rank(int(sys.argv[1]), list(islice(cycle(sys.argv[3:]), int(sys.argv[2]))))
