"""The padding that keeps rows whole, for `PackingOptions(split_documents=False)`."""

from collections.abc import Container
from itertools import islice

from exactstream.order.shuffle import IntArray


def compute_padding(
    lengths: IntArray,
    row_counts: IntArray,
    held_counts: IntArray,
    start_offsets: Container[int],
    sequence_length: int,
) -> list[int]:
    """Return the padding before each new row of some queues.

    Args:
        lengths: The token count of each row, grouped by queue.
        row_counts: The new rows of each queue.
        held_counts: Each queue's undelivered tokens and padding. It is negative if the first new
            row is partly delivered.
        start_offsets: The offsets in `lengths` of the rows with which a tail starts a sequence.
    """
    paddings, rows = [], enumerate(lengths.tolist())
    for row_count, token_count in zip(row_counts.tolist(), held_counts.tolist(), strict=True):
        for offset, length in islice(rows, row_count):
            free_count = -max(token_count, 0) % sequence_length
            starts_sequence = length > free_count or (length > 0 and offset in start_offsets)
            paddings.append(free_count if starts_sequence else 0)
            token_count += paddings[-1] + length
    return paddings
