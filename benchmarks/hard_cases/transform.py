"""The transform. The pipeline process imports this module, but not the rest of the harness."""

import time
from collections.abc import Callable

import numpy as np

_MIN_SLEEP_SECONDS = 0.004


def create_transform(row_seconds: float, megabyte_seconds: float, token_bytes: int) -> Callable:
    pending_seconds = 0.0

    def tokenize_row(row: dict) -> np.ndarray:
        nonlocal pending_seconds
        pending_seconds += row_seconds + megabyte_seconds * len(row["text"]) / 1e6
        if pending_seconds > _MIN_SLEEP_SECONDS:
            start_time = time.perf_counter()
            time.sleep(pending_seconds)
            pending_seconds -= time.perf_counter() - start_time
        return np.arange(row["id"], row["id"] + len(row["text"]) // token_bytes, dtype=np.int32)

    return tokenize_row
