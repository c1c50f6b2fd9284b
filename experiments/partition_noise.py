"""`experiments.order_noise` for an index that was published early, at several growth factors.

Run: python -m experiments.partition_noise

See journal/training-during-a-build.md.
"""

import tempfile
from pathlib import Path
from unittest.mock import patch

import numpy as np

from benchmarks.harness.report import print_table
from benchmarks.validation_loss import data
from experiments.order_noise import SEEDS, WINDOW_STEP_COUNTS, compute_variances


def main() -> None:
    baseline = np.mean([compute_variances(data.permute_batches("rows", s)) for s in SEEDS], 0)
    rows = []
    for factor in (None, 8, 2):
        with (
            tempfile.TemporaryDirectory() as directory,
            patch.object(data.early_publication, "GROWTH_FACTOR", factor),
        ):
            data.index_corpus("rows", Path(directory), is_copied=True, publish_early=bool(factor))
            orders = (data.load_batches("rows", Path(directory, "index"), seed) for seed in SEEDS)
            ratios = np.median(np.mean(list(map(compute_variances, orders)), 0) / baseline, 1)
        rows.append([factor or "No partitions", *(f"{ratio - 1:+.1%}" for ratio in ratios)])
    header = ["Growth factor", *(f"{count} steps" for count in WINDOW_STEP_COUNTS)]
    print_table("Variance above that of a full permutation", header, rows)


if __name__ == "__main__":
    main()
