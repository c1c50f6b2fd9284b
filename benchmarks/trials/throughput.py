"""Reads rows with one adapter and checks them."""

import resource
import time
import zlib
from array import array
from contextlib import suppress
from importlib import import_module

import numpy as np
import psutil

from benchmarks.harness.bad_rows import is_bad_row
from benchmarks.harness.checks import check_answer


class CpuClock:
    """Counts the CPU time of this process and its descendants, except that of reading it."""

    def __init__(self) -> None:
        self._own_seconds = 0.0

    def read_seconds(self) -> float:
        start_time = time.thread_time()
        seconds = time.process_time() - self._own_seconds
        seconds += sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        for child in psutil.Process().children(recursive=True):
            with suppress(psutil.NoSuchProcess):
                seconds += sum(child.cpu_times()[:4])
        self._own_seconds += time.thread_time() - start_time
        return seconds


def measure_row_rate(
    reader: str, expected_path: str, max_seconds: float, checks_content: bool, **options
) -> float:
    """Return rows per CPU second of this process and its children, including the first batch.

    An epoch that lasts over `max_seconds` after its first batch is extrapolated from that period.
    Each row's ID and length are checked. `checks_content` replaces the length with a CRC-32,
    which costs as much as loading the row.
    """
    summarize_text = _compute_checksum if checks_content else len
    batches = import_module(f"benchmarks.readers.{reader}").open_batches(**options)
    uids, summaries, is_complete = array("q"), array("q"), True
    clock = CpuClock()
    start_seconds, first_seconds, deadline = clock.read_seconds(), None, None
    for batch_uids, texts in batches:
        uids.fromlist(batch_uids)
        summaries.fromlist(list(map(summarize_text, texts)))
        if deadline is None:
            first_seconds, deadline = clock.read_seconds(), time.perf_counter() + max_seconds
        elif time.perf_counter() > deadline:
            is_complete = False
            break
    stop_seconds = clock.read_seconds()
    expected = np.load(expected_path)[:, int(checks_content)]
    check_answer(np.array_equal(expected[uids], summaries), "the text of each delivered row")
    counts = np.bincount(uids, minlength=len(expected))
    expected_counts = ~(is_bad_row(np.arange(len(expected))) & options["has_filter"])
    check_answer((counts <= expected_counts).all(), "no duplicate and no bad row")
    check_answer(not is_complete or (counts == expected_counts).all(), "every good row")
    row_count = int(expected_counts.sum())
    later_seconds = (stop_seconds - first_seconds) * row_count / len(uids)
    return row_count / (first_seconds - start_seconds + later_seconds)


def _compute_checksum(text: str) -> int:
    return zlib.crc32(text.encode())
