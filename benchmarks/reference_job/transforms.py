"""The factories of the job's transforms. A row with a null text raises `ValueError`."""

import json
import zlib
from pathlib import Path

import numpy as np


def _get_text(row: dict) -> str:
    if row["text"] is None:
        raise ValueError(f"row {row['uid']} has no text")
    return row["text"]


def create_row_encoder(newline_count: int):
    return lambda row: _get_text(row).encode() + b"\n" * newline_count


def create_tokenizer(pool_directory: str):
    from tokenizers import Tokenizer

    tokenizer = Tokenizer.from_file(f"{pool_directory}/tokenizer.json").compile()
    return lambda row: tokenizer.encode(_get_text(row)).ids


def create_token_lookup(pool_directory: str):
    """Return the same tokens as the tokenizer, from the files of `write_lookup_files`."""
    token_ids = np.load(f"{pool_directory}/lookup.npy", mmap_mode="r")
    ranges = json.loads(Path(pool_directory, "lookup.json").read_bytes())
    return lambda row: np.array(token_ids[slice(*ranges[str(zlib.crc32(_get_text(row).encode()))])])


TOKENIZER_FACTORIES = {"gpt2": create_tokenizer, "lookup": create_token_lookup}
