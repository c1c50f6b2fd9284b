"""Train a small model on each order with each seed, and compare the validation losses.

Each training takes about ten minutes on one core. Results are kept in DIRECTORY, so several
machines can each take some seeds, and a last call on their merged results prints the table.
"""

import argparse
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from multiprocessing import get_context
from pathlib import Path

import numpy as np

from benchmarks.harness.report import print_table
from benchmarks.validation_loss import data
from benchmarks.validation_loss.trial import measure_loss

_VARIANTS = ("rows", "packed")
_PERMUTATION = "permutation"
_ORDERS = ("shuffled-copy", "in-place", "published-early")


def describe_losses(losses: np.ndarray, permutation_losses: np.ndarray) -> list[str]:
    """Trials with equal seeds share their initial weights, so the differences are paired."""
    differences = losses / permutation_losses - 1
    return [
        f"{losses.mean():.4f} ({losses.min():.4f}-{losses.max():.4f})",
        f"{differences.mean():+.2%}",
        f"{differences.std() / np.sqrt(max(1, len(losses) - 1)):.2%}",
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--seeds", type=int, nargs="+", default=range(8))
    parser.add_argument("--orders", nargs="*", choices=_ORDERS, default=_ORDERS)
    parser.add_argument("--variants", nargs="+", choices=_VARIANTS, default=_VARIANTS)
    parser.add_argument("--process-count", type=int, help="default: one per core")
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    futures = {}
    with (
        tempfile.TemporaryDirectory() as corpora_directory,
        ProcessPoolExecutor(arguments.process_count, get_context("spawn")) as executor,
    ):
        for variant, order in product(arguments.variants, [_PERMUTATION, *arguments.orders]):
            index_location = None
            if order != _PERMUTATION:
                directory = Path(corpora_directory, f"{variant}-{order}")
                description = data.index_corpus(
                    variant,
                    directory,
                    is_copied=order != "in-place",
                    publish_early=order == "published-early",
                )
                print(f"{variant}, {order}: {description}", flush=True)
                index_location = directory / "index"
            measure = partial(measure_loss, arguments.directory, variant, index_location)
            futures[variant, order] = [executor.submit(measure, seed) for seed in arguments.seeds]
    losses = {case: np.array([future.result() for future in futures[case]]) for case in futures}
    print_table(
        f"Validation loss over {len(arguments.seeds)} seeds",
        ["Variant", "Order", "Mean (range)", "Against a full permutation", "Standard error"],
        ([*case, *describe_losses(losses[case], losses[case[0], _PERMUTATION])] for case in losses),
    )


if __name__ == "__main__":
    main()
