"""Correlation between steps for 2.4 billion rows in 60,000 shards, computed without data files.

python -m benchmarks.step_correlation [--lane-counts 1 4 8]

Each shard has one of eight topics and is sorted by row length. The real layout maps the real
split table's positions to rows. No split is exhausted this early, so nothing is rebalanced.
"""

import argparse

import numpy as np
from msgspec.structs import replace

from benchmarks.harness.correlation import compute_correlations, pack_features
from benchmarks.harness.report import print_table
from exactstream.order.defaults import choose_split_count
from exactstream.order.layout import create_layout, read_row_ids
from exactstream.order.resume import create_initial_state
from exactstream.order.settings import JobSettings, SourceSettings

_HEADER = [
    "Rows: topic",
    "Rows: length",
    "Packed: topic",
    "Packed: length",
    "The same without its offset",
    "Offset of the log length",
]
_SHARD_COUNT, _SHARD_ROW_COUNT, _TOPIC_COUNT = 60_000, 40_000, 8
_ROW_COUNT = _SHARD_COUNT * _SHARD_ROW_COUNT
_BLOCK_ROW_COUNT, _SEGMENT_BLOCK_COUNT, _ROW_BYTES = 4, 2400, 16_700
_BATCH_SIZE, _SEQUENCE_LENGTH, _STEP_COUNT = 2048, 4096, 10_000
# Log-normal token counts with a mean of about one sequence.
_TOKEN_COUNTS = np.sort(np.random.default_rng(0).lognormal(7.82, 1, _SHARD_ROW_COUNT)).round()


class SyntheticIndex:
    block_count = _ROW_COUNT // _BLOCK_ROW_COUNT
    segment_row_counts = np.full(
        block_count // _SEGMENT_BLOCK_COUNT, _SEGMENT_BLOCK_COUNT * _BLOCK_ROW_COUNT
    )

    def read_block_row_counts(self, segment_id: int) -> np.ndarray:
        return np.full(_SEGMENT_BLOCK_COUNT, _BLOCK_ROW_COUNT)


def create_order(seed: int, order_version: int, lane_count: int | None = None):
    """Return a function that lists the first rows of a split."""
    index = SyntheticIndex()
    source = SourceSettings(
        "web",
        "",
        _ROW_COUNT,
        block_count=index.block_count,
        decoded_byte_count=_ROW_COUNT * _ROW_BYTES,
    )
    settings = JobSettings(
        (source,), _BATCH_SIZE, choose_split_count(_BATCH_SIZE, [source]), seed=seed
    )
    state = create_initial_state(settings, order_version)
    if state.split_count != _BATCH_SIZE:
        raise ValueError(
            f"this benchmark takes a step to be a round, got {state.split_count} splits"
        )
    phase = state.phase
    if lane_count:
        phase = phase.replace_sources({0: replace(phase.sources[0], lane_count=lane_count)})
    layout = create_layout(settings, phase, 0, index)
    return lambda split_id, row_count: read_row_ids(
        layout, index, state.split_tables[0][split_id][0][0] + np.arange(row_count)
    )


def create_random_order(seed: int):
    """Independent draws, which equal a full permutation while under 1% of the rows are taken."""
    return lambda split_id, row_count: np.random.default_rng([seed, split_id]).integers(
        _ROW_COUNT, size=row_count
    )


def compute_features(row_ids: np.ndarray) -> np.ndarray:
    topics = np.eye(_TOPIC_COUNT)[row_ids // _SHARD_ROW_COUNT % _TOPIC_COUNT]
    return np.column_stack([topics, np.log(_TOKEN_COUNTS[row_ids % _SHARD_ROW_COUNT])])


def measure_order(list_row_ids) -> list[float]:
    """Return the values of `_HEADER`."""
    sums = np.zeros((2, _STEP_COUNT, _TOPIC_COUNT + 1))
    for split_id in range(_BATCH_SIZE):
        row_count, packed = _STEP_COUNT, []
        while len(packed) < _STEP_COUNT:
            row_count = row_count * 3 // 2
            row_ids = list_row_ids(split_id, row_count)
            features, lengths = compute_features(row_ids), _TOKEN_COUNTS[row_ids % _SHARD_ROW_COUNT]
            packed = pack_features(features, lengths, _SEQUENCE_LENGTH)
        sums += features[:_STEP_COUNT], packed[:_STEP_COUNT]
    corpus = compute_features(np.arange(_TOPIC_COUNT * _SHARD_ROW_COUNT))
    rows = sums[0] / _BATCH_SIZE - corpus.mean(axis=0)
    packed = sums[1] / _BATCH_SIZE - np.average(corpus, 0, np.tile(_TOKEN_COUNTS, _TOPIC_COUNT))
    offset = packed[:, -1].mean()
    parts = rows[:, :-1], rows[:, -1], packed[:, :-1], packed[:, -1], packed[:, -1] - offset
    return [*(compute_correlations(part)[1] for part in parts), offset]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--lane-counts", type=int, nargs="*", default=[])
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    orders = {
        "full permutation": create_random_order(arguments.seed),
        "order version 2": create_order(arguments.seed, 2),
        "order version 1": create_order(arguments.seed, 1),
        **{f"{n} lanes": create_order(arguments.seed, 2, n) for n in arguments.lane_counts},
    }
    print_table(
        "The largest correlation between two steps, at lags 1 to 2,000",
        ["Order", *_HEADER],
        [[name, *(f"{v:.3f}" for v in measure_order(order))] for name, order in orders.items()],
    )


if __name__ == "__main__":
    main()
