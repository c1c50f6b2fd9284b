"""32-bit digests that tie a logged row ID to the content that was delivered with it."""

import zlib
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray


def _convert_value(value: object) -> object:
    # Other objects contribute only their type, because a repr may hold a memory address.
    return value.tolist() if hasattr(value, "tolist") else type(value).__name__


_ENCODER = msgspec.json.Encoder(enc_hook=_convert_value)


def compute_row_digest(value: object) -> int:
    """Return the CRC-32 of a transformed row's JSON encoding."""
    try:
        return zlib.crc32(_ENCODER.encode(value))
    except (TypeError, ValueError):  # A lone surrogate, or a key that JSON does not allow.
        return zlib.crc32(ascii(value).encode())


def compute_token_digest(token_ids: NDArray[Any], token_offset: int) -> int:
    """Return a position-weighted sum of the tokens that start at `token_offset` in their row.

    Modulo 2**32, the digests of a row's parts add up to the digest of the whole row.
    """
    weights = np.arange(2 * token_offset + 1, 2 * (token_offset + len(token_ids)), 2)
    return int((token_ids.astype(np.int64) + 1) @ weights) & 0xFFFFFFFF
