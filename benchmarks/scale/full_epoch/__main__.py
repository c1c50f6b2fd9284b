"""Run a whole epoch of row IDs through resizes, and check that each good row arrives once."""

import argparse
import mmap
import os
import random
import resource
import tempfile
import time
from collections import Counter
from functools import partial

import numpy as np
import xxhash

from benchmarks.scale.full_epoch.corpus import SyntheticCorpus
from benchmarks.scale.full_epoch.ranks import RankHost
from benchmarks.scale.full_epoch.run import Run
from benchmarks.scale.hosts import HostPool
from exactstream import iterate_bad_rows, list_checkpoints
from exactstream.checkpoint.manifest import read_manifest
from exactstream.checkpoint.records import CheckpointEntry
from exactstream.order.defaults import choose_split_count
from exactstream.order.settings import DEFAULT_SOURCE_NAME, JobSettings, SourceSettings
from exactstream.storage import Store, open_store

_CHECKPOINT_STEPS = 5000
_MAX_LOST_STEPS = 500
_CHECK_ROW_COUNT = 1 << 24


def check_equal(name: str, actual: object, expected: object) -> None:
    if not np.array_equal(actual, expected):
        raise SystemExit(f"FAILED: {name}: got {actual}, expected {expected}")


class Job:
    """Resizes at `resize_steps`, and at the three steps around the start of each rebalance."""

    def __init__(self, settings: JobSettings, store: Store, resize_count: int, resize_seed: int):
        self.counts = Counter()
        self.exhausted_rounds: set[int] = set()
        self._settings = settings
        self._store = store
        self._random = random.Random(resize_seed)
        max_step_count = settings.sources[0].row_count // settings.global_batch_size + 1
        self._resize_steps = self._random.sample(range(1, max_step_count * 99 // 100), resize_count)
        self.step_totals = np.zeros((max_step_count, 2), np.uint64)

    def run_epoch(self, hosts: HostPool, max_world_size: int) -> CheckpointEntry:
        while True:
            sizes = (
                max_world_size,
                max_world_size * 3 // 8,
                max_world_size,
                self._random.randrange(max_world_size // 8, max_world_size) | 1,
            )
            world_size = sizes[self.counts["resizes"] % len(sizes)]
            run = Run(self._settings, world_size, self._store, hosts)
            print(f"step {run.step}: {world_size} ranks", flush=True)
            start = run.start
            self.counts["resizes inside a round"] += start.slot % start.split_count > 0
            self.counts["resizes after a rebalance"] += start.phase.first_round > 0
            if (entry := self._run_until_resize(run)).epoch:
                self.exhausted_rounds |= run.exhausted_rounds
                return entry
            self._preempt_run(run, world_size)

    def _find_resize_step(self, run: Run) -> float:
        self.exhausted_rounds |= run.exhausted_rounds
        slots = (round_index * run.start.split_count for round_index in self.exhausted_rounds)
        batch_size = self._settings.global_batch_size
        steps = [(slot - 1) // batch_size + offset for slot in slots for offset in range(3)]
        return min((s for s in steps + self._resize_steps if s > run.start.step), default=np.inf)

    def _run_until_resize(self, run: Run) -> CheckpointEntry:
        while True:
            stop_step = run.step + _CHECKPOINT_STEPS
            while not run.exchange_events(stop_step := min(stop_step, self._find_resize_step(run))):
                pass
            self._record_steps(run, stop_step)
            entry = run.save_checkpoint()
            check_equal("checkpoint step", entry and entry.step, run.step)
            if entry.epoch:
                return entry
            position_count = sum(read_manifest(self._store, entry).state.cursors[0].cursors)
            row_count = entry.step * self._settings.global_batch_size + entry.bad_row_count
            check_equal(f"sum of the cursors at step {entry.step}", position_count, row_count)
            if run.step >= self._find_resize_step(run):
                return entry

    def _preempt_run(self, run: Run, world_size: int) -> None:
        """Consume further steps, and end during a checkpoint that one rank has not reported."""
        stop_step = run.step + self._random.randint(1, _MAX_LOST_STEPS)
        while not run.exchange_events(stop_step, is_lost=True):
            pass
        self._record_steps(run, stop_step)
        entry = run.save_checkpoint(missing_rank=self._random.randrange(world_size))
        check_equal("checkpoint without one rank's report", entry, None)
        self.counts["resizes"] += 1

    def _record_steps(self, run: Run, stop_step: int) -> None:
        start_step, totals = run.step, run.take_step_totals(stop_step)
        earlier_totals = self.step_totals[start_step : run.step]
        is_replayed = earlier_totals[:, 0] > 0
        name = f"replayed steps from {start_step}"
        check_equal(name, totals[is_replayed], earlier_totals[is_replayed])
        self.counts["replayed steps"] += int(is_replayed.sum())
        earlier_totals[:] = totals


def check_deliveries(corpus: SyntheticCorpus, is_delivered: np.ndarray, delivery_count: int):
    """All good rows are marked and the deliveries are no more than those, so none is repeated."""
    for start in range(0, corpus.row_count, _CHECK_ROW_COUNT):
        rows = slice(start, start + _CHECK_ROW_COUNT)
        wrong_row_ids = start + np.flatnonzero(is_delivered[rows] == corpus.is_bad[rows])
        check_equal("missing good rows and delivered bad rows", wrong_row_ids, [])
    check_equal("deliveries", delivery_count, np.count_nonzero(is_delivered))


def check_bad_rows(corpus: SyntheticCorpus, location: str) -> int:
    row_ids = []
    for bad_row in iterate_bad_rows(location):
        if bad_row != (expected := corpus.describe_bad_row(bad_row.row_id)):
            check_equal("listed bad row", bad_row, expected)
        row_ids.append(bad_row.row_id)
    check_equal("listed bad row IDs", np.sort(row_ids), np.flatnonzero(corpus.is_bad))
    return len(row_ids)


def run_benchmark(arguments: argparse.Namespace, store: Store) -> dict[str, object]:
    corpus = SyntheticCorpus(arguments.rows, arguments.shards, arguments.seed)
    batch_size = arguments.global_batch_size
    source = SourceSettings(
        DEFAULT_SOURCE_NAME,
        "synthetic",
        corpus.row_count,
        block_count=corpus.block_count,
        decoded_byte_count=corpus.row_count * 16_384,
    )
    split_count = choose_split_count(batch_size, [source])
    settings = JobSettings((source,), batch_size, split_count, seed=arguments.seed)
    is_delivered = np.frombuffer(mmap.mmap(-1, corpus.row_count), bool)
    job = Job(settings, store, arguments.resizes, arguments.resize_seed)
    create_host = partial(RankHost, settings, corpus, is_delivered)
    with HostPool(create_host, arguments.processes, "fork") as hosts:
        entry = job.run_epoch(hosts, arguments.world_size)
    row_counts = job.step_totals[: entry.step, 0]
    check_equal("steps of another size", np.flatnonzero(row_counts[:-1] != batch_size), [])
    check_deliveries(corpus, is_delivered, row_counts.sum())
    check_equal("bad_row_count", entry.bad_row_count, check_bad_rows(corpus, store.location))
    return {
        "shard rows (min, median, max)": np.percentile(corpus.shard_row_counts, [0, 50, 100])
        .astype(int)
        .tolist(),
        "blocks": corpus.block_count,
        "splits": split_count,
        "steps": entry.step,
        "good rows, each delivered once": row_counts.sum(),
        "bad rows, each listed once": entry.bad_row_count,
        **job.counts,
        "rounds with an exhausted split": sorted(job.exhausted_rounds),
        "checkpoints": len(list_checkpoints(store.location)),
        "largest manifest, bytes": max(info.size for info in store.list_objects("manifests")),
        "bad-row segments, bytes": sum(info.size for info in store.list_objects("bad-rows")),
        "digest of all steps": xxhash.xxh3_64_hexdigest(job.step_totals.tobytes()),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=2_400_000_000)
    parser.add_argument("--shards", type=int, default=60_000)
    parser.add_argument("--global-batch-size", type=int, default=2048)
    parser.add_argument("--world-size", type=int, default=1024, help="the largest, at least 8")
    parser.add_argument("--resizes", type=int, default=20, help="besides those at rebalances")
    parser.add_argument("--seed", type=int, default=7, help="of the corpus and the shuffle")
    parser.add_argument("--resize-seed", type=int, default=0, help="must not change the digest")
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    arguments, start_time = parser.parse_args(), time.monotonic()
    with tempfile.TemporaryDirectory(prefix="exactstream-epoch-") as directory:
        for name, value in run_benchmark(arguments, open_store(directory, None)).items():
            print(f"{name}: {value}")
    usages = map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
    cpu_seconds = sum(usage.ru_utime + usage.ru_stime for usage in usages)
    print(f"PASSED in {time.monotonic() - start_time:.0f} s and {cpu_seconds:.0f} CPU seconds")


if __name__ == "__main__":
    main()
