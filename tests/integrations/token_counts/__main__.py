"""Runs torchtitan's and Megatron's training loops on CPUs through kills and resizes.

The model's checkpoint counts how often each token was trained on. Every count must end at 1, or at
0 for bad rows. With a fixed batch size, the weights must match those of an uninterrupted run with
whole sequences. No data-parallel size above 1 divides the split count.
CONTRIBUTING.md says how to install the trainers.
"""

import argparse
import os
import shutil
import tempfile
import time
from functools import partial
from importlib import import_module
from itertools import count, cycle
from pathlib import Path

import numpy as np
import torch

from exactstream import BalanceOptions, ElasticBatchSize
from tests.integrations.jobs import WORKER_ENVIRONMENT
from tests.integrations.row_counts.__main__ import call_in_child
from tests.integrations.token_counts.launch import (
    GLOBAL_BATCH_SIZE,
    MICROBATCH_SIZE,
    SEQUENCE_LENGTH,
    VOCABULARY_SIZE,
    PackedLaunch,
    create_token_corpus,
)


def use_fragments(token_count):
    return {
        "balance": BalanceOptions(
            unit="fragment", attention_cost=0.1, max_microbatch_tokens=token_count
        )
    }


_BY_COST = {"balance": BalanceOptions(attention_cost=0.1)}
_ELASTIC = _BY_COST | {"global_batch_size": ElasticBatchSize(GLOBAL_BATCH_SIZE, MICROBATCH_SIZE)}
_DATA_PARALLEL = {"tensor_parallel_size": 1}
_RESET_FLAGS = {"flags": ["--reset-position-ids", "--reset-attention-mask", "--eod-mask-loss"]}
# The module, the process counts of successive launches, and the arguments of `train_model` and of
# the loader.
JOBS = {
    "torchtitan": ("torchtitan", (4, 6, 2), {}, {}),
    "torchtitan-async": ("torchtitan", (4, 6, 2), {"async_mode": "async"}, {}),
    "torchtitan-padded": ("torchtitan", (2, 4, 3), _DATA_PARALLEL, _BY_COST),
    "torchtitan-elastic": ("torchtitan", (2, 4, 3), _DATA_PARALLEL, _ELASTIC),
    "torchtitan-fragments": (
        "torchtitan",
        (2, 4, 3),
        _DATA_PARALLEL,
        use_fragments(MICROBATCH_SIZE * SEQUENCE_LENGTH),
    ),
    "megatron-core": ("megatron_core", (2, 4), {}, {}),
    "megatron": ("megatron", (4, 6, 2), {}, {}),
    "megatron-pipeline": ("megatron", (8, 4), {"stage_count": 2}, _BY_COST),
    "megatron-elastic": ("megatron", (2, 5, 4), _DATA_PARALLEL, _ELASTIC),
    "megatron-fragments": (
        "megatron",
        (2, 5, 4),
        _DATA_PARALLEL | _RESET_FLAGS,
        use_fragments(SEQUENCE_LENGTH),
    ),
}
_SPLIT_COUNT = 7
_WEIGHT_TOLERANCE = 1e-4  # Ranks sum float32 gradients in an order that depends on their count.


class CountingJob:
    def __init__(self, name, directory, stage_interval):
        module_name, process_counts, arguments, loader_arguments = JOBS[name]
        module = import_module(f"{__package__}.{module_name}_job")
        index_location, self.good_tokens = call_in_child(create_token_corpus, directory / "corpus")
        self.directory, self.stage_interval = directory / "run", stage_interval
        self.loader_arguments = loader_arguments | {"split_count": _SPLIT_COUNT}
        self.create_launch = partial(
            PackedLaunch, index_location, self.directory, 0, loader_arguments=self.loader_arguments
        )
        sequence_count = call_in_child(self.create_launch(1).count_sequences)
        self.step_count = -(-sequence_count // GLOBAL_BATCH_SIZE)
        self.is_elastic = "global_batch_size" in loader_arguments
        self.train_model = partial(module.train_model, step_count=self.step_count, **arguments)
        if module_name == "megatron" and name.endswith(("elastic", "fragments")):
            sample_count = (
                sequence_count if self.is_elastic else self.step_count * GLOBAL_BATCH_SIZE
            )
            self.train_model = partial(self.train_model, sample_count=sample_count)
        elif self.is_elastic:  # The data ends the training.
            self.train_model = partial(self.train_model, step_count=2 * self.step_count)
        self.process_counts, self.first_process_count = cycle(process_counts), process_counts[0]

    def run_launch(self, process_count=None, **settings):
        self.directory.mkdir(exist_ok=True)
        launch = self.create_launch(process_count or next(self.process_counts), **settings)
        launch.faulty_rank %= launch.process_count
        exit_code, records = launch.run_workers(self.train_model)
        print(launch.process_count, "processes:", records.get("steps"), *records.get("kills", ()))
        if "kills" not in records and (exit_code or "errors" in records):
            print((self.directory / "log").read_text(errors="replace")[-6000:])
            raise AssertionError((exit_code, records.get("errors")))
        return records

    def kill_at_each_stage(self, process_count=None, faulty_rank=0, *, needs_first_save=False):
        """Return the number of kills within a save."""
        for kill_count, stage in enumerate(count(1, self.stage_interval)):
            settings = {"kill_stage": stage, "faulty_rank": faulty_rank, "step_count": 3}
            records = self.run_launch(process_count, **settings)
            if records["kills"][0] == "step_count" or (needs_first_save and records["steps"][0]):
                return kill_count

    def check_training(self):
        # The initial weights depend on the process count, so every start from step 0 has the same.
        reference = {"loader_arguments": self.loader_arguments | {"balance": None}}
        records = self.run_launch(self.first_process_count, save_interval=1000, **reference)
        expected = np.array(records["counts"])
        shutil.rmtree(self.directory)
        first_count = self.kill_at_each_stage(self.first_process_count, needs_first_save=True)
        later_count = self.kill_at_each_stage() + self.kill_at_each_stage(faulty_rank=-1)
        records = self.run_launch(save_interval=1000)
        assert 0 < records["steps"][0] < self.step_count
        results = [np.array(result) for result in records["counts"] if any(result)]
        expected_weights = next(filter(any, expected))[VOCABULARY_SIZE:]
        expected_counts = np.bincount(self.good_tokens, minlength=VOCABULARY_SIZE)
        for result in results:
            np.testing.assert_array_equal(result[1:VOCABULARY_SIZE], expected_counts[1:])
        difference = max(abs(r[VOCABULARY_SIZE:] - expected_weights).max() for r in results)
        assert self.is_elastic or difference < _WEIGHT_TOLERANCE, difference
        return (
            f"{len(self.good_tokens)} tokens trained once in {self.step_count} steps; "
            f"{first_count} kills within the first save and {later_count} within later ones; "
            f"largest weight difference {difference:.1e}"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job", choices=JOBS)
    parser.add_argument("--stage-interval", type=int, default=1, help="1 kills at every stage")
    arguments = parser.parse_args()
    os.environ.update(WORKER_ENVIRONMENT, HF_HUB_OFFLINE="1", TORCHDYNAMO_DISABLE="1")
    torch.set_num_threads(1)
    with tempfile.TemporaryDirectory() as directory:
        start_time = time.monotonic()
        job = CountingJob(arguments.job, Path(directory), arguments.stage_interval)
        print(f"{arguments.job}: {job.check_training()}; {time.monotonic() - start_time:.0f} s")


if __name__ == "__main__":
    main()
