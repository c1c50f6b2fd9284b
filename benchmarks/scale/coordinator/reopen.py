"""Time closing a loader whose peers have failed, and taking a batch from a new one."""

import argparse
import itertools
import os
import signal
import tempfile
import time
from contextlib import ExitStack, closing, suppress
from pathlib import Path

from benchmarks.harness.checks import check_answer
from benchmarks.harness.report import format_range, print_table
from exactstream import CheckpointError, Loader
from tests.coordination.worker_process import IDLE_PROGRAM, WorkerProcess
from tests.support.loader_jobs import create_corpus


def time_reopening(
    index_location: Path, world_size: int, rank: int, signal_number: int, ending: str
) -> tuple[float, float]:
    """Return the milliseconds until the loader is closed, and until the new one has a batch."""
    with ExitStack() as stack:
        arguments = {
            "index_location": str(index_location),
            "global_batch_size": 64,
            "checkpoint_location": stack.enter_context(tempfile.TemporaryDirectory()),
        }
        peers = [
            WorkerProcess(IDLE_PROGRAM, arguments | {"rank": peer_rank, "world_size": world_size})
            for peer_rank in set(range(world_size)) - {rank}
        ]
        for peer in peers:
            stack.enter_context(closing(peer))
        loader = Loader(**arguments, rank=rank, world_size=world_size)
        with suppress(ConnectionError, CheckpointError), loader:
            *_, batch = itertools.islice(loader, 3)
            loader.save_checkpoint(after_batch=batch).result()
            for peer in peers:
                os.killpg(peer.pid, signal_number)
            if ending == "exception, checkpoint pending":
                loader.save_checkpoint(after_batch=batch)
            start_time = time.monotonic()
            if ending != "close":
                raise ConnectionError("the collective operation failed")
        close_time = time.monotonic()
        with Loader(**arguments, world_size=1) as loader:
            check_answer(next(loader).step == 3, "a resume at the checkpoint")
            return 1000 * (close_time - start_time), 1000 * (time.monotonic() - start_time)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=12)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    os.environ["EXACTSTREAM_HOST"] = "127.0.0.1"
    endings, rows = ["close", "exception", "exception, checkpoint pending"], []
    with tempfile.TemporaryDirectory() as directory:
        index_location = create_corpus(Path(directory), 100_000)
        for number, rank, ending in itertools.product(
            [signal.SIGKILL, signal.SIGSTOP], [0, 1], endings
        ):
            case = (index_location, arguments.workers, rank, number, ending)
            trials = [time_reopening(*case) for _ in range(arguments.repeats)]
            rows.append([number.name, rank, ending, *map(format_range, zip(*trials, strict=True))])
    header = ["Peers get", "Survivor", "Ending", "Closed, ms", "First batch, ms"]
    print_table("Median (minimum-maximum)", header, rows)


if __name__ == "__main__":
    main()
