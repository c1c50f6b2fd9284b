"""The shard, block and segment structure of a corpus that has no files."""

import numpy as np

from exactstream.index.building.publish import MAX_SEGMENT_COUNT
from exactstream.order.state import BadRow

_MEAN_BLOCK_ROW_COUNT = 16  # 256 KiB blocks of 16 KB rows.
_BAD_ROW_FRACTION = 0.002
_SHARD_BAD_ROW_FRACTIONS = (0.001, 0.01, 0.05)
_BAD_RUN_LENGTHS = (1, 1, 8, 100)


class SyntheticCorpus:
    """Shard sizes are log-normal. Most shards are clean, and the others up to 5% bad."""

    def __init__(self, row_count: int, shard_count: int, seed: int) -> None:
        generator = np.random.default_rng(seed)
        weights = generator.lognormal(0, 1.2, shard_count)
        self.row_count = row_count
        self.shard_row_counts = 1 + generator.multinomial(
            row_count - shard_count, weights / weights.sum()
        )
        self._shard_first_rows = np.append(0, self.shard_row_counts.cumsum())
        block_sizes = _MEAN_BLOCK_ROW_COUNT * generator.lognormal(0.125, 0.5, shard_count + 1)
        self._block_sizes = block_sizes.round().clip(1).astype(np.int64)
        block_counts = -(-self.shard_row_counts // self._block_sizes[:-1])
        self._shard_first_blocks = np.append(0, block_counts.cumsum())
        self.block_count = int(block_counts.sum())
        self._blocks_per_segment = -(-self.block_count // MAX_SEGMENT_COUNT)
        first_blocks = np.arange(0, self.block_count, self._blocks_per_segment)
        self.segment_row_counts = np.diff(self._get_first_row_ids(first_blocks), append=row_count)
        self.is_bad = np.zeros(row_count, bool)
        self._mark_bad_rows(generator)

    def read_block_row_counts(self, segment_id: int) -> np.ndarray:
        start = segment_id * self._blocks_per_segment
        stop = min(start + self._blocks_per_segment, self.block_count)
        first_row_ids = self._get_first_row_ids(np.arange(start, stop + 1))
        return np.diff(first_row_ids)

    def describe_bad_row(self, row_id: int) -> BadRow:
        shard = int(self._shard_first_rows.searchsorted(row_id, "right")) - 1
        row_index = row_id - int(self._shard_first_rows[shard])
        path, message = f"shard-{shard:05d}.jsonl", f"invalid JSON at column {row_id % 16_000}"
        return BadRow(path, row_index, row_id, 0, "decode", "ValueError", message)

    def _get_first_row_ids(self, block_ids: np.ndarray) -> np.ndarray:
        shards = self._shard_first_blocks.searchsorted(block_ids, "right") - 1
        block_indices = block_ids - self._shard_first_blocks[shards]
        return self._shard_first_rows[shards] + block_indices * self._block_sizes[shards]

    def _mark_bad_rows(self, generator: np.random.Generator) -> None:
        missing_count = _BAD_ROW_FRACTION * self.row_count
        for shard in generator.permutation(len(self.shard_row_counts)):
            start, stop = self._shard_first_rows[shard : shard + 2]
            run_length = generator.choice(_BAD_RUN_LENGTHS)
            samples = generator.random((stop - start) // run_length + 1).repeat(run_length)
            fraction = generator.choice(_SHARD_BAD_ROW_FRACTIONS)
            self.is_bad[start:stop] = samples[: stop - start] < fraction
            missing_count -= np.count_nonzero(self.is_bad[start:stop])
            if missing_count <= 0:
                return
