"""The CPU-bound transforms."""

import os
import subprocess
import sys
import time
from array import array
from collections.abc import Callable
from functools import cache
from pathlib import Path

from benchmarks.harness.bad_rows import reject_bad_row

_TOKENIZER_NAME = "openai-community/gpt2"
_TOKENIZERS_1_REQUIREMENT = "tokenizers==1.0.1"
TRANSFORM_NAMES = ("tokenizers 0.23", "tokenizers 1.0", "pure Python")


def download_tokenizer() -> str:
    from huggingface_hub import hf_hub_download

    return hf_hub_download(_TOKENIZER_NAME, "tokenizer.json")


@cache
def load_tokenizer(tokenizer_path: str):
    from tokenizers import Tokenizer

    return Tokenizer.from_file(tokenizer_path)


def tokenize_row(tokenizer_path: str, row: dict) -> list[int]:
    """`encode_batch_fast` releases the GIL and skips the offsets, unlike `encode`."""
    return load_tokenizer(tokenizer_path).encode_batch_fast([reject_bad_row(row)["text"]])[0].ids


def hash_words(row: dict) -> array:
    return _hash_text(reject_bad_row(row)["text"])


def _hash_text(text: str) -> array:
    """Map each word to an ID in pure Python. An array is far cheaper to unpickle than a list."""
    word_ids = array("i")
    for word in text.split():
        word_id = 0
        for character in word:
            word_id = (word_id * 31 + ord(character)) % 50_021
        word_ids.append(word_id)
    return word_ids


def create_sleeping_tokenizer(row_seconds: float, megabyte_seconds: float) -> Callable:
    deadline = 0.0

    def tokenize_row(row):
        nonlocal deadline
        seconds = row_seconds + megabyte_seconds * len(row["text"]) / 1e6
        deadline = max(deadline, time.monotonic() - 0.002) + seconds  # It makes up for late wakes.
        time.sleep(max(0, deadline - time.monotonic()))
        return array("i", [row["uid"]]) * (len(row["text"]) // 4)

    return tokenize_row


def prepare_environment(transform_name: str | None, directory: Path) -> dict[str, str]:
    """Return a trial's variables. tokenizers 1.0 is installed in `directory`, beside 0.23."""
    if transform_name != "tokenizers 1.0":
        return {}
    if not (target := directory / "tokenizers-1.0").exists():
        arguments = ["--quiet", "--no-deps", "--target", target, _TOKENIZERS_1_REQUIREMENT]
        subprocess.run([sys.executable, "-m", "pip", "install", *arguments], check=True)
    return {"PYTHONPATH": os.pathsep.join(filter(None, [str(target), os.getenv("PYTHONPATH")]))}


def create_transform(name: str, tokenizer_path: str) -> Callable:
    """Return one of `TRANSFORM_NAMES` as a closure, as in the examples. It accepts every row."""
    if name == "pure Python":
        return lambda row: _hash_text(row["text"])
    tokenizer = load_tokenizer(tokenizer_path)
    if name == "tokenizers 1.0":
        tokenizer = tokenizer.compile()
    return lambda row: tokenizer.encode(row["text"]).ids
