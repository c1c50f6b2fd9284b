"""Spreads per-file work over processes when there is enough of it."""

import multiprocessing
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from typing import TypeVar

_Argument = TypeVar("_Argument")
_Result = TypeVar("_Result")

_MIN_BYTES_PER_PROCESS = 8 << 20  # Less work than this does not repay starting a process.
_CHUNKS_PER_PROCESS = 32


def map_files(
    function: Callable[[_Argument], _Result],
    files: Sequence[_Argument],
    total_byte_count: int,
    max_process_count: int,
) -> list[_Result]:
    """Return `function(file)` for each file, in order."""
    process_count = min(max_process_count, len(files), total_byte_count // _MIN_BYTES_PER_PROCESS)
    if process_count <= 1:
        return [function(file) for file in files]
    chunk_size = max(1, len(files) // (process_count * _CHUNKS_PER_PROCESS))
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as executor:
        return list(executor.map(function, files, chunksize=chunk_size))
