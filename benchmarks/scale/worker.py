"""`exactstream consume` with a log of resource samples: worker.py SAMPLE_PATH ARGUMENT..."""

import os
import resource
import sys
import threading
import time
from contextlib import suppress
from functools import cache
from pathlib import Path

import msgspec

import exactstream.cli
from exactstream import Loader
from exactstream.testing.barrier import BarrierError

_STARTUP_INTERVAL_SECONDS = 0.25
_INTERVAL_SECONDS = 2.0
_COORDINATION_THREAD_NAMES = ("exactstream-network", "exactstream-commit")


class Sample(msgspec.Struct, array_like=True):
    """The first sample is taken when the index is open."""

    time: float
    bytes_read: int
    request_count: int
    hedge_count: int
    queued_batch_count: int
    max_rss_bytes: int
    cpu_seconds: float
    coordination_cpu_seconds: float = 0.0
    relay_rss_bytes: int = 0


def read_status_fields(pattern: str) -> list[list[str]]:
    """Return the fields that follow the name in each matching /proc/.../stat file."""
    statuses = []
    for path in Path("/proc").glob(f"{pattern}/stat"):
        with suppress(OSError):  # The task has exited.
            statuses.append(path.read_text().rpartition(")")[2].split())
    return statuses


@cache
def list_relay_ids() -> list[int]:
    if "--rank=0" not in sys.argv:
        return []
    import psutil

    return [child.pid for child in psutil.Process().children()]


def measure_coordination() -> tuple[float, int]:
    """Return the CPU seconds of the coordination threads and relays, and the relays' RSS."""
    relays = [fields for pid in list_relay_ids() for fields in read_status_fields(str(pid))]
    threads = [
        fields
        for thread in threading.enumerate()
        if thread.name in _COORDINATION_THREAD_NAMES
        for fields in read_status_fields(f"self/task/{thread.native_id}")
    ]
    tick_count = sum(int(fields[11]) + int(fields[12]) for fields in relays + threads)
    page_count = sum(int(fields[21]) for fields in relays)
    return tick_count / os.sysconf("SC_CLK_TCK"), page_count * resource.getpagesize()


class SampledLoader(Loader):
    def __init__(self, *arguments, **options) -> None:
        super().__init__(*arguments, **options)
        threading.Thread(target=self._write_samples, daemon=True).start()

    def __exit__(self, error_type, error, traceback) -> None:
        """Attempt a last checkpoint when the barrier fails, which a superseded run must refuse."""
        try:
            if isinstance(error, BarrierError):
                self.save_checkpoint().result()
        finally:
            super().__exit__(error_type, error, traceback)

    def _write_samples(self) -> None:
        with Path(sys.argv[1]).open("wb", buffering=0) as file:
            while True:
                metrics = self.get_metrics()
                sample = Sample(
                    round(time.time(), 3),
                    metrics.bytes_read,
                    metrics.request_count,
                    metrics.hedge_count,
                    metrics.queued_batch_count,
                    resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024,
                    round(time.process_time(), 3),
                    *(measure_coordination() if metrics.row_count else ()),
                )
                file.write(msgspec.json.encode(sample) + b"\n")
                is_starting = not metrics.stall_seconds
                time.sleep(_STARTUP_INTERVAL_SECONDS if is_starting else _INTERVAL_SECONDS)


if __name__ == "__main__":
    exactstream.Loader = SampledLoader
    sys.exit(exactstream.cli.main(["consume", *sys.argv[2:]]))
