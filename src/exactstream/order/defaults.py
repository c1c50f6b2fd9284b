"""The default split count and the lane counts. They never depend on the workers or their memory.

journal/shuffle-lanes.md has the measurements behind these limits.
"""

import math
import operator
from collections.abc import Sequence

from msgspec.structs import replace

from exactstream.order.batch_sizes import apply_targets
from exactstream.order.changes import compute_period
from exactstream.order.settings import JobSettings, PackingSettings, SourceSettings

_MAX_LANE_COUNT = 16  # Two steps share at most 1 / lane_count of their blocks.
_MIN_SPLIT_COUNT = 64  # Leaves room for a small global_batch_size to grow at a resume.
_MAX_SPLIT_COUNTS = (4096, 16_384)  # For small and for large items.
_MIN_LANES_OF_MANY_SPLITS = 4
# The open blocks of all workers may take this multiple of one item's size, within these bounds.
# A job with small items often has one worker, and a job with 16 KB items at least eight.
_OPEN_ITEM_COUNT = 160 * 2048
_OPEN_STEP_COUNT = 160
_OPEN_BYTE_COUNTS = (384 << 20, 5 << 30)
_TOKEN_BYTES = 4


def _compute_open_bytes(
    batch_size: int, sources: Sequence[SourceSettings], packing: PackingSettings | None
) -> float:
    """Return how many decoded bytes the open blocks of the whole job may have."""
    if packing:
        item_bytes = float(_TOKEN_BYTES * packing.sequence_length)
    else:
        row_bytes = [s.decoded_byte_count / max(1, s.row_count) for s in sources]
        item_bytes = _compute_mean(row_bytes, sources)
    lowest, highest = _OPEN_BYTE_COUNTS
    item_count = min(_OPEN_STEP_COUNT * batch_size, _OPEN_ITEM_COUNT)
    return max(lowest, min(highest, item_count * item_bytes))


def _compute_mean(values: Sequence[float], sources: Sequence[SourceSettings]) -> float:
    weights = [source.weight for source in sources]
    if not any(weights):  # All sources were added after step 0.
        weights = [1.0] * len(sources)
    if sum(weights) * max(1, *values) == math.inf:
        weights = [weight / max(weights) for weight in weights]
    return math.fsum(map(operator.mul, values, weights)) / math.fsum(weights)


def choose_split_count(
    batch_size: int, sources: Sequence[SourceSettings], packing: PackingSettings | None = None
) -> int:
    """Return the default `split_count` for a job whose largest step has `batch_size` items.

    That is `batch_size`, a multiple of a small one, or a divisor of a very large one.
    """
    block_bytes = _compute_mean([source.block_bytes for source in sources], sources)
    block_count = int(_compute_open_bytes(batch_size, sources, packing) / block_bytes)
    lowest, highest = _MAX_SPLIT_COUNTS
    limit = max(lowest, min(highest, block_count // _MIN_LANES_OF_MANY_SPLITS))
    if batch_size <= limit:
        return -(-_MIN_SPLIT_COUNT // batch_size) * batch_size
    return next((n for n in range(limit, limit // 4, -1) if batch_size % n == 0), limit)


def choose_lane_counts(
    settings: JobSettings, split_count: int, first_batch_sizes: Sequence[int] = ()
) -> dict[str, int]:
    """Return each source's lane count by name: the most for which the open blocks fit.

    A shuffled copy needs only one lane, because each of its blocks holds rows of many files.
    `first_batch_sizes` replace the scheduled changes, so that a new entry changes no lane count.
    """
    settings = apply_targets(settings)
    if first_batch_sizes:
        settings = replace(settings, batch_size_changes=tuple(enumerate(first_batch_sizes, 1)))
    byte_count = _compute_open_bytes(max(settings.batch_sizes), settings.sources, settings.packing)
    # Each boundary between two sources' shares puts both on the splits of one column.
    column_split_count = split_count // compute_period(settings, split_count)
    byte_count /= split_count + (len(settings.sources) - 1) * column_split_count
    return {
        source.name: 1
        if source.has_shuffled_copy
        else max(1, min(_MAX_LANE_COUNT, int(byte_count / source.block_bytes)))
        for source in settings.sources
    }
