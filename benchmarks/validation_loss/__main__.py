"""Train a small model on each order with each seed, and compare the validation losses.

Each training takes about ten minutes on one core. Results are kept in DIRECTORY/losses, so several
machines can each take some seeds, and a last call on their merged results prints the table.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from multiprocessing import get_context
from pathlib import Path

import numpy as np

from benchmarks.harness.report import print_table
from benchmarks.validation_loss import data
from benchmarks.validation_loss.trial import PERMUTATION, measure_loss
from exactstream import build_index

_VARIANTS = ("rows", "packed")
_ORDERS = (PERMUTATION, "default blocks", "blocks of 40 TB")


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
    parser.add_argument("--seeds", type=int, nargs="+", default=range(10))
    parser.add_argument("--orders", nargs="+", choices=_ORDERS[1:], default=_ORDERS[1:])
    parser.add_argument("--step-count", type=int, default=1200)
    parser.add_argument("--block-bytes", type=int, default=64 << 10, help="the default for 40 TB")
    arguments = parser.parse_args()
    (arguments.directory / "losses").mkdir(parents=True, exist_ok=True)
    for variant, order in product(_VARIANTS, arguments.orders):
        build_index(
            data.write_corpus(variant, arguments.directory),
            arguments.directory / f"{variant} {order}",
            block_bytes=None if order == "default blocks" else arguments.block_bytes,
        )
    cases = list(product(_VARIANTS, [PERMUTATION, *arguments.orders]))
    trials = [(*case, seed) for case in cases for seed in arguments.seeds]
    with ProcessPoolExecutor(mp_context=get_context("spawn")) as executor:
        results = list(executor.map(partial(measure_loss, arguments), trials))
    losses = dict(zip(cases, np.reshape(results, (len(cases), -1)), strict=True))
    print_table(
        f"Validation loss over {len(arguments.seeds)} seeds",
        ["Variant", "Order", "Mean (range)", "Against a full permutation", "Standard error"],
        ([*case, *describe_losses(losses[case], losses[case[0], PERMUTATION])] for case in cases),
    )


if __name__ == "__main__":
    main()
