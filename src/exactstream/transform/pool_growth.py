"""Decides when the transform of a factory needs more processes. See journal/transform-pool.md."""

import math
import os
from contextlib import suppress
from pathlib import Path

MAX_GROWN_SIZE = 8  # The pipeline's thread, which decodes all rows, feeds about this many.
_STARVED_SECONDS = 1.0
_DRAINING_SECONDS = 5.0
_MIN_BUSY_SHARE = 0.75
_LOCAL_WORKER_VARIABLES = (
    "LOCAL_WORLD_SIZE",
    "OMPI_COMM_WORLD_LOCAL_SIZE",
    "MPI_LOCALNRANKS",
    "SLURM_STEP_TASKS_PER_NODE",
)
_CGROUP_DIRECTORY = Path("/sys/fs/cgroup")


class GrowthTrigger:
    """Fires if the pool has been busy during a window, and yet a pipeline's lead has not grown."""

    def __init__(self) -> None:
        self._start: tuple[float, int, float] | None = None

    def record_state(self, now: float, lead_count: int, call_seconds: float, size: int) -> bool:
        """`lead_count` counts the spare steps, and `call_seconds` is the total of all calls."""
        start_time, start_count, start_seconds = self._start or (math.inf, 0, 0.0)
        seconds = now - start_time
        if self._start and seconds < (_DRAINING_SECONDS if lead_count > 0 else _STARVED_SECONDS):
            return False
        self._start = now, lead_count, call_seconds
        is_busy = seconds > 0 and call_seconds - start_seconds >= _MIN_BUSY_SHARE * size * seconds
        return is_busy and lead_count < max(1, start_count)


def choose_max_size(process_bytes: int = 256 << 20) -> int:
    """Return how many processes fit this worker's share of the cores and of the free memory.

    One core is left to the trainer, and half of the memory.
    """
    core_count: float = len(os.sched_getaffinity(0))
    with suppress(OSError, ValueError):  # ValueError: it has no limit.
        quota, period = map(int, (_CGROUP_DIRECTORY / "cpu.max").read_text().split())
        core_count = min(core_count, quota / period)
    free_bytes: float = math.inf
    with suppress(OSError, KeyError):
        free_bytes = 1024 * _read_counters(Path("/proc/meminfo"))["MemAvailable:"]
    with suppress(OSError, ValueError, KeyError):
        limit = int((_CGROUP_DIRECTORY / "memory.max").read_text())
        counters = _read_counters(_CGROUP_DIRECTORY / "memory.stat")
        free_bytes = min(free_bytes, limit - counters["anon"] - counters["shmem"])
    worker_count = _count_local_workers()
    memory_count = free_bytes / 2 / worker_count / process_bytes
    return max(1, int(min(MAX_GROWN_SIZE, core_count / worker_count - 1, memory_count)))


def measure_process_bytes() -> int:
    """Return the private memory of this process."""
    return 1024 * _read_counters(Path("/proc/self/status"))["RssAnon:"]


def _count_local_workers() -> int:
    """Slurm's value is a list such as "8(x2),4"."""
    value = next(filter(None, map(os.environ.get, _LOCAL_WORKER_VARIABLES)), "")
    counts = (part.partition("(")[0] for part in value.split(","))
    return max([1, *(int(count) for count in counts if count.isdecimal())])


def _read_counters(path: Path) -> dict[str, int]:
    lines = map(str.split, path.read_text().splitlines())
    return {fields[0]: int(fields[1]) for fields in lines if fields[1:] and fields[1].isdecimal()}
