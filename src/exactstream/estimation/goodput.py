"""Predicts the share of the ranks' time that trains, by assigning steps of sampled row lengths."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from exactstream.assignment.records import ITEM_RECORD, compute_cost, create_packed_records
from exactstream.assignment.settings import BalanceSettings
from exactstream.assignment.steps import assign_step
from exactstream.estimation.source_sizes import SourceSizes
from exactstream.estimation.store_limits import sample_blocks
from exactstream.formats.row_table import RowTable
from exactstream.order.ragged import number_occurrences
from exactstream.order.shuffle import IntArray
from exactstream.threads import map_requests

_ITEM_COUNT = 20_000  # Steps are simulated until they have this many rows or sequences.
_MAX_STEP_COUNT = 32


class GoodputModel:
    """Reads a few blocks of each source. A row's tokens are proportional to its stored size."""

    def __init__(
        self, sources: list[SourceSizes], balance: BalanceSettings, sequence_length: int | None
    ) -> None:
        self._balance = balance
        self._sequence_length = sequence_length
        self._shares = [source.share for source in sources]
        self._samples = list(map(_sample_row_lengths, sources))

    def predict_goodput(self, batch_size: int, split_count: int, world_size: int) -> float:
        generator, mean_cost, max_cost = np.random.default_rng(0), 0.0, 0.0
        for step in range(min(_MAX_STEP_COUNT, 1 + _ITEM_COUNT // batch_size)):
            records = self._create_records(generator, batch_size)
            records["slot"] += step * batch_size
            summary = assign_step(records, split_count, world_size, self._balance).summary
            mean_cost, max_cost = mean_cost + summary.mean_cost, max_cost + summary.max_cost
        return mean_cost / max_cost

    def _create_records(self, generator: np.random.Generator, batch_size: int) -> NDArray[Any]:
        parts, counts = [], generator.multinomial(batch_size, self._shares).tolist()
        for (lengths, probabilities), count in zip(self._samples, counts, strict=True):
            if not self._sequence_length:
                parts.append(generator.choice(lengths, count, p=probabilities))
                continue
            token_count, ends = count * self._sequence_length, np.zeros(1, np.int64)
            while ends[-1] < token_count:
                row_count = 1 + int(token_count / (lengths @ probabilities))
                drawn = generator.choice(lengths, row_count, p=probabilities)
                ends = np.append(ends, ends[-1] + drawn.cumsum())
            cuts = np.arange(count + 1) * self._sequence_length
            parts.append(np.diff(np.union1d(ends[ends < token_count], cuts)))
        lengths = np.concatenate(parts)
        if self._sequence_length:
            slots = (lengths.cumsum() - 1) // self._sequence_length
            indices = number_occurrences(slots)
            return create_packed_records(
                slots, indices, lengths, self._sequence_length, self._balance
            )
        lengths = np.minimum(lengths, self._balance.max_microbatch_tokens or lengths)
        records = np.zeros(batch_size, ITEM_RECORD)
        records["slot"], records["token_count"] = generator.permutation(batch_size), lengths
        records["cost"] = compute_cost(lengths, self._balance.attention_cost)
        return records


def _sample_row_lengths(source: SourceSizes) -> tuple[IntArray, NDArray[np.float64]]:
    """Return token counts with their probabilities. Their mean is the source's."""
    index = source.index
    tables = map_requests(
        index.read_block, sample_blocks(index), is_concurrent=index.has_high_latency
    )
    sizes = np.concatenate(list(map(_measure_rows, tables)))
    # A block is sampled in proportion to its row count.
    weights = np.concatenate([np.full(t.row_count, 1 / t.row_count) for t in tables])
    probabilities = weights / weights.sum()
    lengths = sizes * source.row_token_count / (sizes @ probabilities)
    return np.maximum(1, lengths.round()).astype(np.int64), probabilities


def _measure_rows(table: RowTable) -> IntArray:
    """Return the bytes of each row's values of variable size, plus one."""
    sizes = np.ones(table.row_count, np.int64)
    for key in table:
        if f"{key} ranges" in table:
            sizes += np.diff(table.get_ranges(key))[:, 0]
    return sizes
