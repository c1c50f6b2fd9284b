"""The memory of one rank of a job on 40 TB, beside `plan`. The other ranks are simulated.

`benchmarks.memory` measures real workers, but each of those reads all rows of all sources.
"""

import argparse
import os
from collections import deque
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from multiprocessing import get_context
from pathlib import Path
from typing import NamedTuple

import psutil
from msgspec.structs import replace

from benchmarks.harness.checks import check_answer
from benchmarks.harness.corpus import Corpus
from benchmarks.harness.report import print_table
from benchmarks.trials.memory import create_token_array
from benchmarks.virtual_index import VirtualIndex
from exactstream import PackingOptions, PrefetchOptions, Source, TransformOptions, build_index
from exactstream.estimation import PlanRequest, compute_plan
from exactstream.index import Index, open_index
from exactstream.order.events import Confirmation, Progress
from exactstream.order.ownership import get_owned_splits
from exactstream.order.resume import create_initial_state
from exactstream.order.settings import JobSettings, PackingSettings
from exactstream.order.state import SourceCursors
from exactstream.pipeline.row_processor import RowProcessor
from exactstream.pipeline.scheduler import PrefetchScheduler
from exactstream.pipeline.settings import PipelineSettings
from exactstream.reading.memory import release_free_memory
from exactstream.runtime.configuration import create_transform_caller
from exactstream.runtime.sources import describe_source
from exactstream.transform.bad_rows import BadRowRecorder
from exactstream.transform.executor import TransformPool

_FILE_COUNT = 60_000
_FILE_ROW_COUNT = 40_000
_ROW_BYTES = 16_000
_BATCH_SIZE = 2048
_SEQUENCE_LENGTH = 4096
_STEP_COUNT = 600
_STEP_SECONDS = 0.5  # Of simulated time.
_DISTINCT_SOURCE_COUNT = 9  # More than the indexes that share their unpacked arrays.
_STORAGE_NAMES = ["in-place", "local-copy", "remote-copy"]


class Case(NamedTuple):
    storage: str
    result: str
    source_count: int
    world_size: int


def build_template(directory: Path, storage: str) -> Path:
    is_copied = storage != "in-place"
    if not (location := directory / ("copy" if is_copied else "in-place")).exists():
        files = Corpus(directory, _FILE_ROW_COUNT, 1, _ROW_BYTES).write_files("jsonl")
        build_index(files, location, always_copy=is_copied)
    return location


def create_tokenizing_pool() -> TransformPool:
    packing, options = PackingOptions(_SEQUENCE_LENGTH, 0), TransformOptions()
    return TransformPool(create_transform_caller(create_token_array, packing, options, {}), options)


def iterate_steps(case: Case, indexes: dict[str, Index]):
    """Yield rank 0's scheduler after each step."""
    sources = tuple(describe_source(name, Source(i.location), i) for name, i in indexes.items())
    packing = PackingSettings(_SEQUENCE_LENGTH, 0) if case.result == "packed" else None
    job = JobSettings(
        sources, _BATCH_SIZE, _BATCH_SIZE, is_mixture=len(sources) > 1, packing=packing
    )
    state, split_ids = create_initial_state(job), get_owned_splits(_BATCH_SIZE, 0, case.world_size)
    state = replace(
        state,
        split_tables=[[table[i] for i in split_ids] for table in state.split_tables],
        cursors=[SourceCursors([0] * len(split_ids), [0] * len(split_ids))] * len(sources),
    )
    release_free_memory()  # Only the coordinator holds the state of all splits.
    events, options = deque(), PrefetchOptions()
    settings = PipelineSettings(job, 0, case.world_size, indexes, None, options, bool(packing))
    scheduler = PrefetchScheduler(settings, state, events.append)
    pool = create_tokenizing_pool() if packing else None
    recorder = BadRowRecorder(job, print)
    processor = RowProcessor(scheduler, pool, settings, state, recorder, print)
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
            if not is_busy and scheduler.read_policy.next_time < (step + 1) * _STEP_SECONDS:
                is_busy, now = True, scheduler.read_policy.next_time
        row_count = len(scheduler.sequencer.builder.steps.popleft().rows)
        check_answer(row_count == len(split_ids), "full steps")
        yield scheduler


def measure_case(directory: Path, case: Case) -> list:
    template, process = open_index(build_template(directory, case.storage)), psutil.Process()
    virtual_indexes = [
        VirtualIndex(template, _FILE_COUNT // case.source_count, seed)
        for seed in range(min(case.source_count, _DISTINCT_SOURCE_COUNT))
    ]
    next(iterate_steps(case._replace(world_size=_BATCH_SIZE), {"0": template}))  # Loads libraries.
    release_free_memory()
    base_bytes = peak_bytes = process.memory_info().rss
    indexes = {
        str(number): virtual_indexes[number % len(virtual_indexes)].open_index(
            is_remote=case.storage == "remote-copy"
        )
        for number in range(case.source_count)
    }
    for scheduler in iterate_steps(case, indexes):
        peak_bytes = max(peak_bytes, process.memory_info().rss)
        reread_bytes = scheduler.cache.reread_byte_count
    request = PlanRequest(
        global_batch_size=_BATCH_SIZE,
        world_sizes=[case.world_size],
        split_count=_BATCH_SIZE,
        stop_step=_STEP_COUNT,
        sequence_length=_SEQUENCE_LENGTH if case.result == "packed" else None,
        step_seconds=_STEP_SECONDS,
    )
    (world,) = compute_plan(list(indexes.values()), request).worlds
    used_bytes = peak_bytes - base_bytes
    error = f"{used_bytes / world.memory_bytes - 1:+.0%}"
    return [*case, used_bytes >> 20, world.memory_bytes >> 20, error, reread_bytes >> 20]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="keeps one file and its indexes, of 1 GB")
    parser.add_argument("--storage", nargs="+", choices=_STORAGE_NAMES, default=_STORAGE_NAMES)
    results = ["rows", "packed"]
    parser.add_argument("--results", nargs="+", choices=results, default=results)
    parser.add_argument("--sources", nargs="+", type=int, default=[1, 500])
    parser.add_argument("--workers", nargs="+", type=int, default=[8, 64, 1024])
    arguments = parser.parse_args()
    for storage in arguments.storage:
        build_template(arguments.directory, storage)
    cases = product(arguments.storage, arguments.results, arguments.sources, arguments.workers)
    process_count = len(os.sched_getaffinity(0))
    with ProcessPoolExecutor(process_count, get_context("spawn"), max_tasks_per_child=1) as pool:
        rows = list(pool.map(partial(measure_case, arguments.directory), map(Case._make, cases)))
    header = ["Storage", "Results", "Sources", "Ranks", "Used", "Planned", "Difference", "Reread"]
    print_table("MiB of rank 0, above the interpreter and its libraries", header, rows)


if __name__ == "__main__":
    main()
