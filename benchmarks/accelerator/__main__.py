"""Step time on one GPU with a resident batch, this loader and PyTorch's DataLoader.

It also checks pinned memory, CUDA graph capture beside the loader, and a resume from an
asynchronous save under NCCL. Without a GPU, it runs the eager cases on the CPU with gloo.
"""

import argparse
import tempfile
import time
from collections import defaultdict
from functools import partial
from pathlib import Path

import numpy as np
import torch
from torch import distributed
from torch.nn.parallel import DistributedDataParallel
from torch.nn.utils import parameters_to_vector

from benchmarks.accelerator.inputs import Inputs
from benchmarks.accelerator.training import Trainer
from benchmarks.harness.checks import check_answer
from benchmarks.harness.report import divide_medians, format_range, print_table
from exactstream.integrations.distributed_checkpoint import DistributedCheckpointer

_WARMUP_STEP_COUNT = 5


def time_steps(trainer, open_batches, expected_sums):
    token_sums, times = [], []
    with open_batches() as batches:
        for _ in expected_sums:
            token_sums.append(trainer.train_step(next(batches)))
            times.append(time.perf_counter())
    check_answer(token_sums == expected_sums, "the same tokens on the device")
    return np.diff(times[_WARMUP_STEP_COUNT - 1 :])


def compare_inputs(title, trainer, inputs, step_count):
    cases = {
        "Resident batch": inputs.open_resident_batch,
        "exactstream, pinned": inputs.open_loader,
        "exactstream, pageable": partial(inputs.open_loader, is_pinned=False),
        "DataLoader, 4 workers, pinned": inputs.open_data_loader,
    }
    step_count += _WARMUP_STEP_COUNT
    sums = {name: inputs.list_token_sums(case, step_count) for name, case in cases.items()}
    means, maxima = defaultdict(list), defaultdict(list)
    for name in [*cases] * 3:
        seconds = time_steps(trainer, cases[name], sums[name])
        means[name].append(seconds.mean())
        maxima[name].append(seconds.max())
    rows = [
        (
            name,
            format_range(means[name], 1e-3),
            f"{divide_medians(means[name], means['Resident batch']) - 1:+.1%}",
            format_range(maxima[name], 1e-3),
        )
        for name in cases
    ]
    print_table(title, ["Input", "Mean step, ms", "Against resident", "Slowest step, ms"], rows)


def check_pinning(inputs):
    """Start a loader, whose thread allocates pinned memory while the caller captures a graph."""
    with inputs.open_loader() as batches:
        tensors = [next(batches)["input_ids"] for _ in range(50)]
    check_answer(all(tensor.is_pinned() for tensor in tensors), "pinned batches")


def check_asynchronous_save(create_trainer, inputs):
    """Train during three uploads, resume from the last, and compare the weights and next batch."""
    create_loader = partial(inputs.create_loader, checkpoint_location=inputs.directory / "loader")
    location, trainer, rows = inputs.directory / "model", create_trainer(), []
    with create_loader() as loader:
        checkpointer = DistributedCheckpointer(loader, trainer.model, trainer.optimizer, location)
        for save_index in range(3):
            trainer.train_step((batch := next(loader)).collated)
            weights = parameters_to_vector(trainer.model.parameters()).detach()
            start_time = time.perf_counter()
            future = checkpointer.save_checkpoint(batch)
            blocked_seconds, token_sums = time.perf_counter() - start_time, []
            while not (token_sums and future.done()):
                token_sums.append(trainer.train_step(next(loader).collated))
            future.result()
            seconds = time.perf_counter() - start_time
            rows.append((save_index, f"{blocked_seconds:.2f}", f"{seconds:.2f}", len(token_sums)))
    trainer = create_trainer()
    with create_loader() as loader:
        DistributedCheckpointer(loader, trainer.model, trainer.optimizer, location)
        loaded_weights = parameters_to_vector(trainer.model.parameters())
        check_answer(torch.equal(weights, loaded_weights), "the saved weights")
        token_sum = trainer.train_step(next(loader).collated)
        check_answer(token_sum == token_sums[0], "the batch after the checkpoint")
    header = ["Save", "Blocked, s", "Committed after, s", "Steps meanwhile"]
    print_table(f"Asynchronous saves of {len(weights):,} parameters with AdamW", header, rows)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--batch-shape", type=int, nargs=2, default=(8, 4096))
    parser.add_argument("--width", type=int, default=1024)
    parser.add_argument("--layer-count", type=int, default=12)
    parser.add_argument("--step-count", type=int, default=40)
    arguments = parser.parse_args()
    has_gpu = torch.cuda.is_available()
    device, backend = torch.device("cuda:0" if has_gpu else "cpu"), "nccl" if has_gpu else "gloo"
    print(torch.cuda.get_device_name() if has_gpu else "CPU", "with torch", torch.__version__)
    torch.set_num_threads(1)  # As under torchrun.
    distributed.init_process_group(backend, store=distributed.HashStore(), rank=0, world_size=1)
    sizes = (arguments.batch_shape, arguments.width, arguments.layer_count)

    def create_parallel_trainer():
        trainer = Trainer(device, *sizes)
        trainer.model = DistributedDataParallel(trainer.model)
        return trainer

    with tempfile.TemporaryDirectory() as directory:
        inputs = Inputs(Path(directory), device, arguments.batch_shape)
        if has_gpu:
            trainer = Trainer(device, *sizes)
            trainer.capture_graph(partial(check_pinning, inputs))
            compare_inputs("CUDA graph", trainer, inputs, arguments.step_count)
        title = f"Eager, DDP with {backend}"
        compare_inputs(title, create_parallel_trainer(), inputs, arguments.step_count)
        check_asynchronous_save(create_parallel_trainer, inputs)
    distributed.destroy_process_group()


if __name__ == "__main__":
    main()
