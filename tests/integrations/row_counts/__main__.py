"""Trains models whose weights count their rows through kills, SIGTERM, a rollback and resizes.

Each count must end at 1, or at 0 for bad rows and those of skipped steps. This process imports the
trainer once and forks the workers of every launch.
"""

import argparse
import os
import re
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from importlib import import_module
from itertools import count, cycle
from multiprocessing import get_context
from pathlib import Path

import numpy as np
import torch._dynamo  # Each worker would import it with its first optimizer.

from exactstream import list_checkpoints, roll_back_to_checkpoint
from tests.integrations.jobs import WORKER_ENVIRONMENT, create_corpus
from tests.integrations.row_counts.launch import Launch

# The module, the process counts of successive launches, and the arguments of `train_model`.
# ZeRO cannot load a checkpoint at another process count.
JOBS = {
    "ddp": ("pytorch", (2, 3, 1), {}),
    "fsdp": ("pytorch", (2, 3, 1), {"uses_fsdp": True}),
    "pipeline": ("pytorch", (4, 2), {"stage_count": 2}),
    "pipeline-equal-names": ("pytorch", (4, 2), {"stage_count": 2, "has_unique_names": False}),
    "pipeline-fsdp": (
        "pytorch",
        (4, 2),
        {"stage_count": 2, "has_unique_names": False, "uses_fsdp": True},
    ),
    "lightning": ("lightning", (2, 3, 1), {}),
    "huggingface": ("huggingface", (2, 3, 1), {}),
    "deepspeed": ("deepspeed", (2, 3, 1), {"zero_stage": 0}),
    **{f"zero-{stage}": ("deepspeed", (3,), {"zero_stage": stage}) for stage in (1, 2, 3)},
}


def call_in_child(function, *arguments):
    """Keep this process free of threads, because it forks."""
    with ProcessPoolExecutor(1, get_context("fork")) as executor:
        return executor.submit(function, *arguments).result()


def roll_back_job(launch, step, skipped_steps):
    """Return the row IDs of `skipped_steps`."""
    location = launch.directory / "data"
    target = [checkpoint for checkpoint in list_checkpoints(location) if checkpoint.step == step][
        -1
    ]
    roll_back_to_checkpoint(location, target.checkpoint_id, skip_steps=skipped_steps)
    with launch.create_loader(checkpoint_location=None) as loader:
        return [row for batch in loader if batch.step in skipped_steps for row in batch.row_ids]


class CountingJob:
    def __init__(self, name, directory, row_count, stage_interval):
        module_name, process_counts, arguments = JOBS[name]
        module = import_module(f"{__package__}.{module_name}_jobs")
        self.train_model = partial(module.train_model, **arguments)
        self.corpus = call_in_child(create_corpus, directory / "corpus", row_count)
        self.create_launch = partial(Launch, self.corpus.index_location, directory, row_count)
        self.process_counts, self.max_process_count = cycle(process_counts), max(process_counts)
        self.name, self.row_count, self.stage_interval = name, row_count, stage_interval
        self.launch_count = 0
        self.kill_stages = []

    def run_launch(self, process_count=None, expects_error=False, **settings):
        launch = self.create_launch(process_count or next(self.process_counts), **settings)
        launch.faulty_rank %= launch.process_count
        exit_code, records = launch.run_workers(self.train_model)
        self.launch_count += 1
        has_failed = exit_code or "errors" in records
        assert expects_error or "kills" in records or not has_failed, (launch, exit_code, records)
        return records

    def kill_at_each_stage(self):
        for rank in (0, -1):
            for stage in count(1, self.stage_interval):
                # The stages of the last rank are those of rank 0 if it is the only one.
                process_count = self.max_process_count if rank else None
                settings = {"kill_stage": stage, "faulty_rank": rank, "step_count": 2}
                reason = self.run_launch(process_count, **settings)["kills"][0]
                if reason == "step_count":  # The save has fewer stages.
                    break
                self.kill_stages.append(reason)

    def terminate_job(self):
        steps = self.run_launch(
            self.max_process_count, sends_sigterm=True, faulty_rank=-1, save_interval=1000
        )["steps"]
        next_step = self.run_launch(step_count=4)["steps"][0]
        assert next_step == steps[-1] + 1, f"stopped after {steps}, resumed at {next_step}"

    def roll_back_job(self, distance):
        """Discard `distance` steps, whose directories later saves overwrite. Return the skips."""
        target_step = self.run_launch(step_count=distance)["steps"][0] + 2
        skipped_steps = range(target_step + 3, target_step + 7)
        row_ids = call_in_child(roll_back_job, self.create_launch(1), target_step, skipped_steps)
        path = "last"
        if self.name == "lightning":
            error = self.run_launch(expects_error=True)["errors"][0]
            match = re.search("ckpt_path='(.*?)'", error)
            assert match, error
            path = match[1]
        assert self.run_launch(step_count=2, resume_path=path)["steps"][0] == target_step
        return row_ids

    def check_counts(self):
        self.kill_at_each_stage()
        self.terminate_job()
        skipped_row_ids = self.roll_back_job(distance=2 * len(self.kill_stages) + 10)
        self.kill_at_each_stage()
        self.terminate_job()
        expected_counts = np.zeros(self.row_count)
        expected_counts[self.corpus.good_row_ids] = 1
        expected_counts[skipped_row_ids] = 0
        counts = self.run_launch(self.max_process_count, save_interval=1000)["counts"]
        # Averaging float32 gradients over three ranks rounds.
        np.testing.assert_allclose(counts, [expected_counts] * self.max_process_count, atol=1e-5)
        return int(expected_counts.sum()), len(skipped_row_ids)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", nargs="+", choices=JOBS, default=list(JOBS))
    parser.add_argument("--stage-interval", type=int, default=1, help="1 kills at every stage")
    parser.add_argument("--row-count", type=int, default=5000)
    parser.add_argument("--verbose", action="store_true", help="list the stage of each kill")
    arguments = parser.parse_args()
    os.environ.update(WORKER_ENVIRONMENT, DS_ACCELERATOR="cpu", HF_HUB_OFFLINE="1")
    torch.set_num_threads(1)
    for name in arguments.jobs:
        with tempfile.TemporaryDirectory() as directory:
            start_time, tempfile.tempdir = time.monotonic(), directory
            job = CountingJob(name, Path(directory), arguments.row_count, arguments.stage_interval)
            try:
                trained_count, skipped_count = job.check_counts()
            except BaseException:
                print(Path(directory, "log").read_text(errors="replace")[-6000:])
                raise
            tempfile.tempdir = None
        if arguments.verbose:
            print(*job.kill_stages, sep="\n")
        print(
            f"{name}: {trained_count} rows trained once, {skipped_count} skipped; "
            f"{job.launch_count} launches, {len(job.kill_stages)} kills within a save, "
            f"{time.monotonic() - start_time:.0f} s",
            flush=True,
        )


if __name__ == "__main__":
    main()
