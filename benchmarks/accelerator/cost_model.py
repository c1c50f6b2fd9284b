"""Whether a transformer's time on flat batches of fragments follows n + attention_cost * n * n.

Real loaders assign long-tailed documents to several ranks. One device then times the forward and
backward pass of each rank's batch. Without a GPU, pass small sizes and `--modes eager`.
"""

import argparse
import json
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import islice, product
from pathlib import Path

import numpy as np
import torch
from torch._dynamo.utils import counters

from benchmarks.accelerator.flat_model import FlatTransformer
from benchmarks.harness.checks import check_answer
from benchmarks.harness.report import print_table
from benchmarks.harness.text import generate_lengths
from exactstream import BalanceOptions, Loader, PackedCollator, PackingOptions, build_index

_REPEAT_COUNT = 3
_FIT_HEADER = [
    "Mode",
    "pad_to_multiple_of",
    "Mean pass, ms",
    "Constant, ms",
    "Fitted attention_cost x width",
    "RMS error",
    "Largest error",
    "RMS error with tokens only",
    "Graphs",
]


def tokenize_row(row):
    return np.random.default_rng(row["seed"]).integers(256, size=row["length"], dtype=np.int32)


def create_index(directory, sequence_length):
    lengths = generate_lengths(np.random.default_rng(0), 4000, sequence_length)
    rows = (json.dumps({"seed": seed, "length": length}) for seed, length in enumerate(lengths))
    (directory / "data").mkdir()
    (directory / "data/rows.jsonl").write_text("\n".join(rows))
    build_index(directory / "data", directory / "index")


def read_assignment(directory, arguments, balance):
    """Return the rows of each rank of each step, in that order."""
    rendezvous_directory = tempfile.mkdtemp(dir=directory)

    def read_rank(rank):
        with Loader(
            directory / "index",
            global_batch_size=arguments.global_batch_size,
            transform=tokenize_row,
            packing=PackingOptions(arguments.sequence_length, 256),
            balance=balance,
            rank=rank,
            world_size=arguments.world_size,
            checkpoint_location=rendezvous_directory,
        ) as loader:
            return [batch.rows for batch in islice(loader, arguments.step_count)]

    with ThreadPoolExecutor(arguments.world_size) as executor:
        ranks = list(executor.map(read_rank, range(arguments.world_size)))
    return [rows for step in zip(*ranks, strict=True) for rows in step]


def collate_batches(batches, multiple, device):
    collate = PackedCollator(shift_labels=True, flatten=True, pad_to_multiple_of=multiple)
    return [{name: tensor.to(device) for name, tensor in collate(b).items()} for b in batches]


def time_passes(model, batches):
    """Return each batch's median seconds and its loss. The first pass over them is a warm-up."""
    seconds, losses = np.empty((1 + _REPEAT_COUNT, len(batches))), np.empty(len(batches))
    for repeat, index in product(range(1 + _REPEAT_COUNT), range(len(batches))):
        model.zero_grad()
        start_time = time.perf_counter()
        (loss := model(batches[index])).backward()
        losses[index] = loss.item()  # Waits for the device.
        seconds[repeat, index] = time.perf_counter() - start_time
    return np.median(seconds[1:], axis=0), losses


def fit_times(batches, seconds, max_exponent):
    """Fit a constant and the segments' sums of powers. Return them, and the relative errors."""
    lengths = [batch["cu_seqlens"].diff().double() for batch in batches]
    terms = np.array([[1, *((n**e).sum().item() for e in (1, 2)[:max_exponent])] for n in lengths])
    scales = terms.mean(axis=0)
    weighted_terms = terms / scales / seconds[:, None]
    factors = np.linalg.lstsq(weighted_terms, np.ones(len(seconds)))[0] / scales
    return factors, terms @ factors / seconds - 1


def describe_fit(batches, seconds, width):
    (constant, linear, quadratic), errors = fit_times(batches, seconds, 2)
    linear_errors = fit_times(batches, seconds, 1)[1]
    return [
        f"{seconds.mean() * 1e3:.1f}",
        f"{constant * 1e3:.1f}",
        f"1 / {linear / quadratic / width:.1f}",
        f"{np.sqrt(np.mean(errors**2)):.1%}",
        f"{abs(errors).max():.1%}",
        f"{np.sqrt(np.mean(linear_errors**2)):.1%}",
    ]


def measure_width(directory, arguments, width, device):
    assignments = {"Whole sequences": read_assignment(directory, arguments, None)}
    for divisor in [0, *arguments.divisors]:
        balance = BalanceOptions(unit="fragment", attention_cost=divisor and 1 / (divisor * width))
        name = f"Fragments, 1 / ({divisor} x width)" if divisor else "Fragments, by tokens"
        assignments[name] = read_assignment(directory, arguments, balance)
    rows = [rows for assignment in assignments.values() for rows in assignment]
    shape = (len(assignments), arguments.step_count, arguments.world_size)
    fit_rows, step_rows, expected_losses = [], [], None
    for mode, multiple in product(arguments.modes, arguments.multiples):
        torch.compiler.reset()
        counters.clear()
        torch.manual_seed(0)
        with device:
            model = FlatTransformer(width, arguments.layer_count, arguments.sequence_length)
        model.to(torch.bfloat16 if device.type == "cuda" else torch.float32)
        for block in model.blocks if mode == "compiled" else ():
            block.compile(fullgraph=True)
        batches = collate_batches(rows, multiple, device)
        seconds, losses = time_passes(model, batches)
        step_losses = losses.reshape(shape).sum(axis=2)
        expected_losses = step_losses[0] if expected_losses is None else expected_losses
        check_answer(np.allclose(step_losses, expected_losses, 1e-4), "each step's loss")
        graph_count = counters["stats"]["unique_graphs"]
        fit_rows.append([mode, multiple, *describe_fit(batches, seconds, width), graph_count])
        slowest, mean = seconds.reshape(shape).max(axis=2), seconds.reshape(shape).mean(axis=2)
        cells = zip(slowest.mean(axis=1), mean.mean(axis=1), strict=True)
        step_rows.append([mode, multiple, *(f"{s * 1e3:.1f} ({m / s:.3f})" for s, m in cells)])
    print_table(f"Width {width}: a fit to {len(rows)} batches", _FIT_HEADER, fit_rows)
    title = f"Width {width}: the slowest rank's ms, and the ranks' busy share"
    print_table(title, [*_FIT_HEADER[:2], *assignments], step_rows)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--widths", type=int, nargs="+", default=[2048, 4096])
    parser.add_argument("--layer-count", type=int, default=4)
    parser.add_argument("--sequence-length", type=int, default=4096)
    parser.add_argument("--global-batch-size", type=int, default=16)
    parser.add_argument("--world-size", type=int, default=7)
    parser.add_argument("--step-count", type=int, default=3)
    parser.add_argument("--divisors", type=int, nargs="+", default=[12, 6], help="of the rules")
    parser.add_argument("--multiples", type=int, nargs="+", default=[1, 128])
    modes = ["eager", "compiled"]
    parser.add_argument("--modes", nargs="+", choices=modes, default=modes)
    arguments = parser.parse_args()
    has_gpu = torch.cuda.is_available()
    print(torch.cuda.get_device_name() if has_gpu else "CPU", "with torch", torch.__version__)
    torch.set_num_threads(1)  # As under torchrun.
    with tempfile.TemporaryDirectory() as directory:
        create_index(Path(directory), arguments.sequence_length)
        for width in arguments.widths:
            measure_width(
                Path(directory), arguments, width, torch.device("cuda" if has_gpu else "cpu")
            )


if __name__ == "__main__":
    main()
