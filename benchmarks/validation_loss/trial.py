"""One training, in a process of its own."""

import argparse

from benchmarks.validation_loss import data
from benchmarks.validation_loss.model import train_model

PERMUTATION = "full permutation"


def measure_loss(arguments: argparse.Namespace, trial: tuple[str, str, int]) -> float:
    variant, order, seed = trial
    result_path = arguments.directory / "losses" / f"{variant}-{order}-{seed}".replace(" ", "-")
    if not result_path.exists():
        if order == PERMUTATION:
            batches = data.permute_batches(variant, seed, arguments.step_count)
        else:
            index_location = arguments.directory / f"{variant} {order}"
            batches = data.load_batches(variant, index_location, seed, arguments.step_count)
        loss = train_model(batches, data.create_validation_batches(variant), seed)
        result_path.write_text(str(loss))
    return float(result_path.read_text())
