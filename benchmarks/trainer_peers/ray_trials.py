"""Trials inside `run_with_cluster`. Times start in the training function, after a barrier."""

import json
import tempfile
import time
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.trainer_peers.corpus import BATCH_SIZE, ROW_LENGTH, check_epoch
from exactstream import Loader

WORKER_COUNT = 4
LOADER_NAMES = ("exactstream", "Ray Data, shuffled files", "Ray Data, shuffled rows")
_CHECK_COUNT = 200


def run_workers(function, worker_count, **arguments):
    """Return the result of `function(directory)` on each worker."""
    from ray import train
    from ray.train.v2.api.data_parallel_trainer import DataParallelTrainer

    def save_result():
        result = function(directory)
        Path(directory, f"{train.get_context().get_world_rank()}.json").write_text(
            json.dumps(result)
        )

    with tempfile.TemporaryDirectory() as directory:
        scaling = train.ScalingConfig(num_workers=worker_count)
        run = train.RunConfig(storage_path=directory)
        DataParallelTrainer(save_result, scaling_config=scaling, run_config=run, **arguments).fit()
        return [json.loads(path.read_text()) for path in Path(directory).glob("*.json")]


def read_epoch(index_location, directory):
    from ray import train
    from ray.train.collective import barrier

    from exactstream.integrations.ray import RayCheckpointer

    def read_batches():
        if index_location is None:
            shard = train.get_dataset_shard("train")
            for batch in shard.iter_batches(batch_size=BATCH_SIZE // WORKER_COUNT):
                yield batch["token_ids"]
            return
        arguments = {"global_batch_size": BATCH_SIZE, "checkpoint_location": f"{directory}/data"}
        with Loader(index_location, **arguments) as loader:
            checkpointer = RayCheckpointer(loader)
            for batch in loader:
                yield np.array([row["token_ids"] for row in batch.rows])
                checkpointer.is_preempted(batch)

    barrier()
    start_time, ends, times = time.perf_counter(), [], []
    for tokens in read_batches():
        ends.append(tokens[:, :: ROW_LENGTH - 1].copy())
        times.append(time.perf_counter() - start_time)
    return times[0], times[-1], np.concatenate(ends).tolist()


def time_epochs(cluster, directory, repeat_count):
    """Ray Data gets twelve further cores for its tasks, whose processes start before the trial."""
    from ray import data

    cluster.add_node(WORKER_COUNT + 12, object_store_bytes=8 << 30)
    data.DataContext.get_current().enable_progress_bars = False
    trials = []
    for name in LOADER_NAMES * int(repeat_count):
        index_location, datasets = f"{directory}/index", {}
        if name != "exactstream":
            dataset = data.read_parquet(f"{directory}/parquet", shuffle="files")
            dataset = dataset.random_shuffle() if name.endswith("rows") else dataset
            dataset.materialize()
            index_location, datasets = None, {"train": dataset}
        results = run_workers(partial(read_epoch, index_location), WORKER_COUNT, datasets=datasets)
        first_times, last_times, ends = zip(*results, strict=True)
        check_epoch(Path(directory), [row for rows in ends for row in rows])
        trials.append((name, {"First batch, s": max(first_times), "Epoch, s": max(last_times)}))
    return trials


def check_notices(index_location, directory):
    from ray import train
    from ray.train.collective import barrier

    from exactstream.integrations.ray import RayCheckpointer

    arguments = {"global_batch_size": BATCH_SIZE, "checkpoint_location": f"{directory}/data"}
    with Loader(index_location, **arguments) as loader:
        checks = {
            "get_preemption_info, ms": train.get_preemption_info,
            "is_preempted, ms": partial(RayCheckpointer(loader).is_preempted, next(loader)),
        }
        figures = {}
        for label, check in checks.items():
            barrier()
            start_time = time.perf_counter()
            assert not any(check() for _ in range(_CHECK_COUNT))
            figures[label] = (time.perf_counter() - start_time) / _CHECK_COUNT * 1e3
        barrier()
    return figures


def time_notice_checks(cluster, directory, repeat_count, *worker_counts):
    cluster.add_node(max(map(int, worker_counts)))
    check = partial(check_notices, f"{directory}/index")
    return [
        (f"{count} workers", run_workers(check, int(count))[0])
        for count in worker_counts * int(repeat_count)
    ]
