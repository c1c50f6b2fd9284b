"""One process feeds four devices an epoch, saves its loader with Orbax, and resumes it."""

import json
import resource
import sys
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

import grain
import jax
import numpy as np
import orbax.checkpoint as ocp
from absl import flags
from jax.sharding import Mesh, NamedSharding, PartitionSpec

from benchmarks.harness.checks import check_answer
from benchmarks.trainer_peers.corpus import BATCH_SIZE, ROW_LENGTH, check_epoch
from exactstream import Loader
from exactstream.integrations.jax import GlobalArrayBuilder
from exactstream.integrations.orbax import LoaderRestore, LoaderSave

SHARDING = NamedSharding(Mesh(np.array(jax.devices()), ("data",)), PartitionSpec("data"))


class MappedRows:
    def __init__(self, paths):
        self.shards = [np.asarray(np.load(path, mmap_mode="r")) for path in paths]

    def __len__(self):
        return sum(map(len, self.shards))

    def __getitem__(self, index):
        shard, row = divmod(index, len(self.shards[0]))
        return self.shards[shard][row]


@contextmanager
def open_exactstream(directory, job_directory):
    """Yield the steps, each with its Orbax item, and the item to restore."""
    location = job_directory / "data"
    with Loader(
        directory / "index", global_batch_size=BATCH_SIZE, checkpoint_location=location
    ) as loader:
        padding_row = {"token_ids": np.zeros(ROW_LENGTH, np.int32)}
        builder = GlobalArrayBuilder(loader, SHARDING, padding_row=padding_row)
        steps = (
            (builder.build_arrays(b).values["token_ids"], LoaderSave(loader, b)) for b in loader
        )
        yield steps, LoaderRestore(loader)


@contextmanager
def open_grain(directory, job_directory):
    """Read threads only slow it down on a page cache."""
    if "memory map" in sys.argv[1]:
        dataset = grain.MapDataset.source(MappedRows(sorted(directory.glob("npy/*"))))
        collate = np.stack
    else:
        paths = sorted(map(str, directory.glob("array_record/*")))
        dataset = grain.MapDataset.source(grain.sources.ArrayRecordDataSource(paths))

        def collate(records):
            return np.frombuffer(b"".join(records), np.int32).reshape(-1, ROW_LENGTH)

    options = grain.ReadOptions(num_threads=0, prefetch_buffer_size=0)
    iterator = iter(dataset.shuffle(0).batch(BATCH_SIZE, batch_fn=collate).to_iter_dataset(options))
    arrays = (jax.make_array_from_process_local_data(SHARDING, tokens) for tokens in iterator)
    steps = ((tokens, grain.checkpoint.CheckpointSave(iterator)) for tokens in arrays)
    yield steps, grain.checkpoint.CheckpointRestore(iterator)


def run_trial(open_loader, directory, job_directory):
    select_ends = jax.jit(lambda tokens: tokens[:, :: ROW_LENGTH - 1])
    select_ends(jax.device_put(np.zeros((BATCH_SIZE, ROW_LENGTH), np.int32), SHARDING))
    save_step = len(MappedRows(directory.glob("npy/*"))) // BATCH_SIZE * 9 // 10
    ends = []
    with ocp.CheckpointManager(job_directory / "model") as manager:
        start_cpu_seconds, times = get_cpu_seconds(), [time.perf_counter()]
        with open_loader(directory, job_directory) as (steps, _):
            for tokens, item in steps:
                ends.append(select_ends(tokens))
                times.append(time.perf_counter())
                if len(ends) == save_step:
                    manager.save(save_step, args=ocp.args.Composite(loader=item))
                    save_seconds = time.perf_counter() - times[-1]
            jax.block_until_ready(ends)
            epoch_seconds = time.perf_counter() - times[0] - save_seconds
        cpu_seconds = get_cpu_seconds() - start_cpu_seconds
        manager.wait_until_finished()
        start_time = time.perf_counter()
        with open_loader(directory, job_directory) as (steps, item):
            manager.restore(save_step, args=ocp.args.Composite(loader=item))
            resumed_ends = select_ends(next(steps)[0]).block_until_ready()
            resume_seconds = time.perf_counter() - start_time
    check_answer(np.array_equal(resumed_ends, ends[save_step]), "the step after the checkpoint")
    check_epoch(directory, np.concatenate(ends).tolist())
    return {
        "First batch, s": times[1] - times[0],
        "Epoch, s": epoch_seconds,
        "CPU, s": cpu_seconds,
        "Save, s": save_seconds,
        "Resume, s": resume_seconds,
    }


def get_cpu_seconds():
    return time.process_time() + sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])


if __name__ == "__main__":
    flags.FLAGS.mark_as_parsed()
    with tempfile.TemporaryDirectory() as job_directory:
        open_loader = open_exactstream if sys.argv[1] == "exactstream" else open_grain
        print(json.dumps(run_trial(open_loader, Path(sys.argv[2]), Path(job_directory))))
