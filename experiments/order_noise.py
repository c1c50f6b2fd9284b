"""How much an order raises the gradient noise of `benchmarks.validation_loss`, without training.

Run: python -m experiments.order_noise

A row's hashed byte trigrams stand in for its gradient. The figure is the variance of their sum over
a window of steps, relative to that of a full permutation. See journal/validation-loss.md.
"""

import tempfile
from pathlib import Path
from unittest.mock import patch

import numpy as np

from benchmarks.harness.report import print_table
from benchmarks.validation_loss import data

FEATURE_BITS = 10
WINDOW_STEP_COUNTS = (16, 128, 1024)
SEEDS = range(3)


def compute_variances(batches: np.ndarray) -> np.ndarray:
    codes = batches.astype(np.uint32)
    trigrams = codes[..., :-2] << 16 | codes[..., 1:-1] << 8 | codes[..., 2:]
    features = trigrams * np.uint32(0x9E3779B1) >> 32 - FEATURE_BITS
    counts = np.stack([np.bincount(step.ravel(), minlength=1 << FEATURE_BITS) for step in features])
    counts = counts / counts.mean(0) ** 0.5
    windows = (counts.reshape(-1, length, counts.shape[1]) for length in WINDOW_STEP_COUNTS)
    return np.array([window.sum(1).var(0) for window in windows])


def imitate_batches(rows: np.ndarray, group_size: int, lane_count: int, seed: int) -> np.ndarray:
    """Permute all rows of each group of files, or none for a `group_size` of 0."""
    generator = np.random.default_rng(seed)
    row_ids = np.arange(data._STEP_COUNT * data._BATCH_SIZE).reshape(data._FILE_COUNT, -1)
    if group_size:
        groups = generator.permutation(row_ids).reshape(len(row_ids) // group_size, -1)
        row_ids = generator.permuted(groups, axis=1)
    segments = generator.permutation(row_ids.reshape(data._SEGMENT_COUNT, -1))
    lanes = segments.reshape(data._BATCH_SIZE, lane_count, -1)
    return rows[lanes.swapaxes(1, 2).reshape(data._BATCH_SIZE, -1).T]


def main() -> None:
    rows = np.frombuffer(b"".join(data._cut_rows("rows")), np.uint8)
    rows = rows.reshape(-1, data._SEQUENCE_LENGTH)
    variances = {}
    for group_size, lane_count in [(1024, 1), (0, 1), (0, 16), (1, 1), (16, 1), (64, 1)]:
        orders = (imitate_batches(rows, group_size, lane_count, seed) for seed in SEEDS)
        name = f"Imitated: groups of {group_size}, {lane_count} lanes"
        variances[name] = np.mean(list(map(compute_variances, orders)), 0)
    for group_size, bucket_row_count in [(64, 512), (64, 4096), (64, 1 << 20), (128, 512)]:
        with (
            tempfile.TemporaryDirectory() as directory,
            patch("exactstream.index.shuffled.groups.GROUP_FILE_COUNT", group_size),
            patch("exactstream.index.shuffled.groups._MIN_BUCKET_ROW_COUNT", bucket_row_count),
        ):
            data.index_corpus("rows", Path(directory), is_copied=True)
            orders = (data.load_batches("rows", Path(directory, "index"), seed) for seed in SEEDS)
            name = f"Real: groups of {group_size}, buckets of {bucket_row_count:,} rows or more"
            variances[name] = np.mean(list(map(compute_variances, orders)), 0)
    baseline = next(iter(variances.values()))
    print_table(
        "Variance above that of a full permutation",
        ["Order", *(f"{count} steps" for count in WINDOW_STEP_COUNTS)],
        (
            [name, *(f"{ratio - 1:+.1%}" for ratio in np.median(values / baseline, 1))]
            for name, values in variances.items()
        ),
    )


if __name__ == "__main__":
    main()
