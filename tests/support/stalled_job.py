"""A lock-step job of worker processes, into which tests and benchmarks inject stalls."""

import logging
import multiprocessing
import os
import random
import signal
import time
from contextlib import contextmanager

from prometheus_client import CollectorRegistry, start_http_server

from exactstream import (
    Loader,
    LoaderOptions,
    PackingOptions,
    Source,
    StorageOptions,
    TransformFactory,
)
from exactstream.integrations.prometheus import LoaderCollector
from tests.support.loader_jobs import wait_until
from tests.support.progress import save_progress

STEP_SECONDS = 0.2


def create_text_row(row_id):
    """Return 64 KB that compress poorly, so that a rank must read every few steps."""
    return {"text": random.Random(row_id).randbytes(32_000).hex()}


def hang_while_present(trigger_path, text=""):
    if trigger_path.exists():
        trigger_path.with_suffix(".entered").write_text(text)
        while trigger_path.exists():
            time.sleep(0.1)


def create_transform(trigger_path):
    def tokenize_row(row):
        hang_while_present(trigger_path, str(row["id"]))
        return [1] * (100 + row["id"] % 56)

    return tokenize_row


class StalledJob:
    """Runs from `__enter__` to `__exit__`. `environments` has each rank's additional variables.

    Attributes:
        hedges_requests: If true, the peers of a rank whose link hangs read for it.
    """

    hedges_requests = True

    def __init__(self, directory, index_location, checkpoint_location, environments, is_packed):
        context = multiprocessing.get_context("spawn")
        self.directory = directory
        self.index_location = index_location
        self.checkpoint_location = checkpoint_location
        self.environments = environments
        self.is_packed = is_packed
        self.world_size = len(environments)
        self.step_time = context.RawValue("d")  # When the ranks last passed the barrier.
        self.metrics_ports = context.RawArray("i", self.world_size)
        # Unlike `multiprocessing.Barrier`, these have no lock that a paused rank could hold.
        self._arrivals = context.Semaphore(0)
        self._releases = [context.Semaphore(0) for _ in environments]

    def __enter__(self):
        context = multiprocessing.get_context("spawn")
        ranks = range(self.world_size)
        processes = [context.Process(target=self._run_worker, args=[rank]) for rank in ranks]
        processes.append(context.Process(target=self._run_barrier))
        for process in processes:
            process.start()
        self._processes = processes
        return self

    def __exit__(self, *exception_info):
        for process in self._processes:
            process.kill()
        for process in self._processes:
            process.join()

    @contextmanager
    def inject_stall(self, cause, rank):
        """Pause `rank` if `cause` is "rank". Otherwise block its transform, collate or training."""
        trigger_path = self.directory / f"{cause}-{rank}"
        trigger_path.touch()
        if cause == "rank":
            os.kill(self._processes[rank].pid, signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(self._processes[rank].pid, signal.SIGCONT)
            trigger_path.unlink()

    def wait_for_steps(self, step_count):
        for _ in range(step_count):
            wait_until(lambda start_time=self.step_time.value: self.step_time.value > start_time)

    def get_blocked_row_id(self, rank):
        return int((self.directory / f"transform-{rank}.entered").read_text())

    def list_logged_stalls(self):
        lines = (self.directory / "job.log").read_text().splitlines()
        return [line for line in lines if line.startswith("Stall: ")]

    def _run_barrier(self):
        while True:
            for _ in self._releases:
                self._arrivals.acquire()
            self.step_time.value = time.monotonic()
            for release in self._releases:
                release.release()

    def _run_worker(self, rank):
        def collate_rows(rows):
            hang_while_present(self.directory / f"pipeline-{rank}")
            return rows

        os.environ.update(self.environments[rank])
        logging.basicConfig(filename=self.directory / "job.log", format="%(message)s")
        loader = Loader(
            Source(self.index_location, epoch_count=None),
            global_batch_size=2 * self.world_size,
            split_count=self.world_size,
            transform=TransformFactory(create_transform, self.directory / f"transform-{rank}"),
            packing=PackingOptions(128, 0) if self.is_packed else None,
            collate=collate_rows,
            prefetch_rows=16,
            options=LoaderOptions(storage=StorageOptions(hedge_requests=self.hedges_requests)),
            checkpoint_location=self.checkpoint_location,
            rank=rank,
            world_size=self.world_size,
        )
        registry = CollectorRegistry()
        registry.register(LoaderCollector(loader))
        self.metrics_ports[rank] = start_http_server(0, "127.0.0.1", registry)[0].server_port
        for step, _ in enumerate(loader, 1):
            time.sleep(STEP_SECONDS * random.uniform(0.5, 1))
            hang_while_present(self.directory / f"training-{rank}")
            self._arrivals.release()
            self._releases[rank].acquire()
            if step % 20 == 0:
                save_progress(loader)
