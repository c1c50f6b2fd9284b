"""The CPU time to copy a result of `collate`, beside that of `collate` and of other copies.

Run `python -m benchmarks.collate_copy`. It needs PyTorch, and the tokenizer of GPT-2.
"""

import copy
import pickle
import time
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np
import torch
from torch.utils.data import default_collate
from transformers import AutoTokenizer

from exactstream.pipeline.collated_copy import copy_collated

COPIES: dict[str, Callable[[Any], Any]] = {
    "copy_collated": copy_collated,
    "deepcopy": copy.deepcopy,
    "pickle": lambda value: pickle.loads(pickle.dumps(value, pickle.HIGHEST_PROTOCOL)),
}


def create_collates() -> dict[str, Callable[[], Any]]:
    tokens = np.random.default_rng(0).integers(50_000, size=(8, 4096))
    rows = [{"input_ids": row, "labels": row, "position_ids": row} for row in tokens]
    images = [np.ones((3, 224, 224), np.float32)] * 32
    tokenizer = AutoTokenizer.from_pretrained("openai-community/gpt2", pad_token="<|endoftext|>")
    texts = [tokenizer.decode(row[:900]) for row in tokens]
    return {
        "torch.tensor of 8 lists of 4,096": partial(torch.tensor, tokens.tolist()),
        "3 tensors of 8 x 4,096": partial(default_collate, rows),
        "8 lists of 4,096": tokens.tolist,
        "32 images of 3 x 224 x 224": partial(default_collate, images),
        "BatchEncoding of 8 x 900": partial(tokenizer, texts, padding=True, return_tensors="pt"),
    }


def measure_microseconds(function: Callable[[], Any]) -> float:
    durations = []
    for _ in range(41):
        start_time = time.process_time()
        function()
        durations.append(time.process_time() - start_time)
    return float(np.median(durations)) * 1e6


def main() -> None:
    torch.set_num_threads(1)
    print(f"{'Median CPU time in us':34}", *(f"{name:>14}" for name in ["collate", *COPIES]))
    for name, collate in create_collates().items():
        functions = [collate, *(partial(function, collate()) for function in COPIES.values())]
        print(f"{name:34}", *(f"{measure_microseconds(function):14,.0f}" for function in functions))


if __name__ == "__main__":
    main()
