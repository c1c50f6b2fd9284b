"""The time that a rank computes for its batch."""

from itertools import pairwise

ROW_SECONDS = 0.25
ATTENTION_COST = 1 / 61_035  # Of an 8B transformer with document masks.
TOKEN_SECONDS = ROW_SECONDS / 4096


def compute_fragment_seconds(token_count):
    """`token_count` is an integer or an array of them."""
    return TOKEN_SECONDS * (token_count + ATTENTION_COST * token_count * token_count)


def compute_item_seconds(item, variant: str) -> float:
    """`item` is a row, or has the attributes of a `PackedSequence`."""
    if variant == "rows":
        return ROW_SECONDS
    seconds = (compute_fragment_seconds(b - a) for a, b in pairwise(item.document_boundaries))
    return sum(seconds) + TOKEN_SECONDS * item.padding_token_count
