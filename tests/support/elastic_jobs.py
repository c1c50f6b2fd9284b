"""Elastic jobs whose trainer is the test, with workers in its threads or in child processes."""

import itertools
import multiprocessing
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psutil

from exactstream import Loader
from tests.support.loader_jobs import run_ranks


def describe_batch(batch):
    """Return everything that must be equal in a static and an elastic job."""
    names = (
        *("step", "epoch", "row_ids", "split_ids", "source_names", "source_epochs"),
        *("fragment_indices", "global_row_count", "global_slot_count", "max_rank_row_count"),
        "is_last_in_epoch",
    )
    values = {name: getattr(batch, name) for name in names}
    rows = repr(batch.rows).replace("_SequenceView", "PackedSequence")  # A subclass for speed.
    return values | {"rows": rows, "collated": repr(batch.collated)}


def read_static_steps(world_size, arguments, checkpoint_location):
    """Return each rank's batch by step number, as a static job delivers them."""
    arguments = {name: value for name, value in arguments.items() if name != "replica_count"}
    arguments["checkpoint_location"] = checkpoint_location
    ranks = run_ranks(world_size, lambda loader: list(map(describe_batch, loader)), **arguments)
    return {batches[0]["step"]: list(batches) for batches in zip(*ranks, strict=True)}


class Worker:
    """A loader in this process. `batch` is the last one that it has returned."""

    def __init__(self, arguments):
        self.loader = Loader(**arguments, elastic=True)
        self.batch = None

    def call_method(self, name, *values, **keywords):
        return (getattr(self, name, None) or getattr(self.loader, name))(*values, **keywords)

    def take_batch(self):
        """Return the batch and its `next_position`, or None at the end."""
        if (batch := next(self.loader, None)) is None:
            return None
        self.batch = batch
        return describe_batch(batch), batch.next_position

    def save(self):
        return self.loader.save_checkpoint(after_batch=self.batch).result()


def _serve_commands(connection, environment, arguments):
    os.environ.update(environment)
    worker = Worker(arguments)
    with suppress(EOFError):
        while True:
            name, values, keywords = connection.recv()
            try:
                connection.send(worker.call_method(name, *values, **keywords))
            except Exception as error:
                connection.send(error)


class WorkerProcess:
    """A `Worker` in a child process, which stands for a machine with all of its own children."""

    def __init__(self, arguments):
        context = multiprocessing.get_context("forkserver")
        context.set_forkserver_preload([__name__, "exactstream.runtime.elastic.backend"])
        self._connection, other_end = context.Pipe()
        arguments = (other_end, dict(os.environ), arguments)
        self._process = context.Process(target=_serve_commands, args=arguments)
        self._process.start()
        other_end.close()

    def call_method(self, name, *values, **keywords):
        self._connection.send((name, values, keywords))
        if isinstance(result := self._connection.recv(), Exception):
            raise result
        return result

    def send_signal(self, signal_number):
        with suppress(psutil.NoSuchProcess):
            root = psutil.Process(self._process.pid)
            for process in [root, *root.children(recursive=True)]:
                with suppress(psutil.NoSuchProcess):
                    process.send_signal(signal_number)

    def kill(self):
        if self._process.is_alive():
            self.send_signal(signal.SIGKILL)
        self._process.join()
        self._connection.close()


class ElasticJob:
    """Trains in lock-step, and compares every batch with that of a static job.

    Attributes:
        members: The workers of the current group, by `replica_index * world_size + rank`.
        step, position: Those of the model.
    """

    def __init__(self, arguments, directory, worker_type=Worker):
        self.arguments = arguments | {"checkpoint_location": directory / "checkpoints"}
        self.workers, self.members = [], []
        self.step, self.position = 0, None
        self.positions = {0: None}  # By step.
        self._directory = directory
        self._worker_type = worker_type
        self._group_ids = itertools.count()
        self._static_steps = {}  # By world size.

    @property
    def world_size(self):
        return len(self.members) // self.arguments.get("replica_count", 1)

    def start_workers(self, count, **arguments):
        workers = [self._worker_type(self.arguments | arguments) for _ in range(count)]
        self.workers += workers
        return workers

    def start_calls(self, name, workers=None, **keywords):
        """Call a method on all members at once, and return the finished futures."""
        workers = workers or self.members
        with ThreadPoolExecutor(len(workers)) as executor:
            return [executor.submit(worker.call_method, name, **keywords) for worker in workers]

    def call_members(self, name, **keywords):
        return [future.result() for future in self.start_calls(name, **keywords)]

    def start_joins(self, members, step=None, **keywords):
        """Return the finished futures. A member that is None does not join."""
        self.members = members
        if step is not None:
            self.step, self.position = step, self.positions.get(step)
        keywords = {
            "group_id": next(self._group_ids),
            "world_size": self.world_size,
            "step": self.step,
            "position": self.position,
        } | keywords
        with ThreadPoolExecutor(len(members)) as executor:
            return [
                executor.submit(
                    worker.call_method, "join_group", rank=i % self.world_size, **keywords
                )
                for i, worker in enumerate(members)
                if worker
            ]

    def join_group(self, members, step=None, **keywords):
        for future in self.start_joins(members, step, **keywords):
            future.result()

    def take_step(self):
        """Return the members' batches, or None at the end."""
        results = self.call_members("take_batch")
        if not any(results):
            return None
        batches, positions = zip(*results, strict=True)
        assert all(position == positions[0] for position in positions)
        self.step, self.position = batches[0]["step"] + 1, positions[0]
        self.positions[self.step] = self.position
        return list(batches)

    def train(self, step_count=None):
        """Take that many steps, or all that remain."""
        if (world_size := self.world_size) not in self._static_steps:
            location = self._directory / f"static-{world_size}"
            self._static_steps[world_size] = read_static_steps(world_size, self.arguments, location)
        expected = [b for step, b in self._static_steps[world_size].items() if step >= self.step]
        assert len(expected) >= (step_count or 0)
        for batches in expected[:step_count]:
            replicated = batches * self.arguments.get("replica_count", 1)
            for actual, batch in zip(self.take_step(), replicated, strict=True):
                differences = {k: (actual[k], batch[k]) for k in batch if actual[k] != batch[k]}
                assert not differences, f"step {batch['step']} (elastic, static): {differences}"
        assert step_count is not None or self.take_step() is None

    def close(self):
        with ThreadPoolExecutor(max(1, len(self.workers))) as executor:
            for worker in self.workers:
                executor.submit(worker.loader.close if type(worker) is Worker else worker.kill)
