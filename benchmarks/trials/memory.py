"""Measures the memory of one worker with its children, and asks `compute_plan` for it."""

import gc
import re
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import numpy as np
import psutil

from benchmarks.harness.checks import check_answer
from exactstream import Loader, PackingOptions, Source
from exactstream.index import open_index

_SEQUENCE_LENGTH = 4096
_LIST_BYTES = 160_000  # Of the result of `create_token_list` for a mean row.


def create_token_array(row: dict) -> np.ndarray:
    data = row["text"].encode()
    return np.frombuffer(data, np.int32, len(data) // 4)


def create_token_list(row: dict) -> list[int]:
    return (create_token_array(row) % 50_021).tolist()


def measure_memory() -> int:
    """Return the resident memory of this process and its descendants.

    They all map the same step buffer, which is counted once.
    """
    private_kib = shared_kib = 0
    for process in [psutil.Process(), *psutil.Process().children(recursive=True)]:
        with suppress(OSError, ValueError):  # The process has ended.
            status = Path(f"/proc/{process.pid}/status").read_text()
            total, shared = map(int, re.findall(r"(?:VmRSS|RssShmem):\s+(\d+)", status))
            private_kib, shared_kib = private_kib + total - shared, max(shared_kib, shared)
    return (private_kib + shared_kib) << 10


def run_worker(
    locations: list[str],
    batch_size: int,
    result: str,
    prefetch_rows: int | None,
    step_seconds: float,
    seconds: float,
    includes_plan: bool,
) -> dict:
    """Return sizes in bytes. `result` is "rows", "lists" or "packed"."""
    transform = {"lists": create_token_list, "packed": create_token_array}.get(result)
    packing = PackingOptions(_SEQUENCE_LENGTH, 0) if result == "packed" else None
    arguments = {"transform": transform, "packing": packing}
    smallest = {"global_batch_size": 1, "split_count": 1, "prefetch_rows": 0}
    with Loader(locations[0], **arguments, **smallest) as loader:
        next(loader)
        base_bytes = measure_memory()  # The interpreters and their libraries.
    gc.disable()
    closed_bytes, peak_bytes = measure_memory(), 0
    sizes = dict(zip(smallest, (batch_size, batch_size, prefetch_rows), strict=True))
    sizes = {name: value for name, value in sizes.items() if value is not None}
    overlap = {"allow_repeated_rows": True} if hasattr(Source, "allow_repeated_rows") else {}
    sources = {
        str(i): Source(location, epoch_count=None, **overlap)
        for i, location in enumerate(locations)
    }
    with Loader(sources if len(sources) > 1 else locations[0], **arguments, **sizes) as loader:
        start_time = sample_time = time.monotonic()
        while (now := time.monotonic()) < start_time + seconds:
            check_answer(len(next(loader).rows) == batch_size, "full steps")
            time.sleep(step_seconds)
            if now > sample_time:
                peak_bytes, sample_time = max(peak_bytes, measure_memory()), now + 1
        metrics = loader.get_metrics()
    measurements = {"peak": peak_bytes, "used": peak_bytes - base_bytes}
    measurements["retained"] = measure_memory() - closed_bytes
    if not includes_plan:  # Older versions have neither this module nor `reread_byte_count`.
        missing_names = ("planned", "amplification", "planned_amplification")
        return measurements | dict.fromkeys(missing_names, np.nan)
    from exactstream.estimation import PlanRequest, compute_plan

    request = PlanRequest(
        **sizes,
        world_sizes=[1],
        sequence_length=packing and _SEQUENCE_LENGTH,
        result_bytes=_LIST_BYTES if result == "lists" else None,
        step_seconds=seconds / metrics.step,
    )
    with ExitStack() as stack:
        plan = compute_plan([stack.enter_context(open_index(i)) for i in locations], request)
    return measurements | {
        "planned": plan.worlds[0].memory_bytes,
        "amplification": metrics.bytes_read / (metrics.bytes_read - metrics.reread_byte_count),
        "planned_amplification": plan.worlds[0].read_amplification,
    }
