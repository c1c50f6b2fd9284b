"""Measures the time from a process's launch to its first batch. All imports are included."""

import sys
import time
from importlib import import_module


def resume_rank(launch_time: float, **arguments) -> dict:
    loader = _create_loader(**arguments)
    batch = next(loader)
    result = _describe_process(launch_time)
    _open_loaders.append(loader)
    uids = [row["uid"] for row in batch.rows]
    return result | {"step": batch.step, "row_ids": batch.row_ids, "uids": uids}


def start_peer_rank(launch_time: float, reader: str, **arguments) -> dict:
    uids, _ = import_module(f"benchmarks.readers.{reader}").read_first_batch(**arguments)
    return _describe_process(launch_time) | {"uids": list(map(int, uids))}


def host_ranks(ranks: list[int], **arguments) -> None:
    """Join a run as each of `ranks`, until standard input closes."""
    _open_loaders.extend(_create_loader(rank=rank, **arguments) for rank in ranks)
    print("joined", flush=True)
    sys.stdin.read()


_open_loaders = []  # Never closed: that would wait for the other ranks.


def _create_loader(data_location: str | None = None, **arguments):
    from exactstream import Loader, LoaderOptions

    return Loader(options=LoaderOptions(data_location=data_location), **arguments)


def _describe_process(launch_time: float) -> dict:
    batch_time = time.time()
    with open("/proc/self/status") as status:  # noqa: PTH123
        peak_kib = next(int(line.split()[1]) for line in status if line.startswith("VmHWM"))
    return {
        "launch_time": launch_time,
        "seconds": batch_time - launch_time,
        "cpu_seconds": time.process_time(),
        "bytes": peak_kib << 10,
    }
