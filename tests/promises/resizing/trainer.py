"""A lock-step trainer with a quorum service. It records each call of a loader and its result."""

import itertools
import os
import random
import signal
import subprocess
import sys
import threading
import time
from contextlib import suppress
from typing import NamedTuple

import msgspec

from tests.faults.nodes import signal_process_tree
from tests.promises import records as static_records
from tests.promises.resizing import records
from tests.support.worker_processes import REPOSITORY_DIRECTORY, HangError

HANG_SECONDS = 90
CHECKPOINT_INTERVAL = 5
RECOVERABLE_ERROR_TYPES = (None, "GroupError", "Interruption")


class Model(NamedTuple):
    key: tuple[int, int] | None = None  # As in `GroupFormed.model`.
    step: int = 0
    position: object = None
    parent: "Model | None" = None


class Worker:
    """One process. `silent_until` is set while a fault keeps it from answering the trainer."""

    def __init__(self, trainer, arguments, node, variables=(), **keywords):
        self.trainer, self.start, self.node = trainer, arguments.start, node
        self.number, self.model, self.silent_until = arguments.start.rank, None, 0.0
        self.is_alive, self.is_reserved = True, False
        self._blocking_call = None
        fields = (self.start, arguments.multiple_of, arguments.checkpoint_location)
        trainer.add_record(records.WorkerStarted(self.number, *fields))
        command = [sys.executable, "-m", "tests.promises.resizing.worker"]
        environment = os.environ | trainer.environment | {"OMP_NUM_THREADS": "1"} | dict(variables)
        environment["EXACTSTREAM_HOST"] = node.address if node else "127.0.0.1"
        if node:
            script = f'hostname {node.name} && exec "$@"'
            command[:0] = [
                "ip",
                "netns",
                "exec",
                node.name,
                "unshare",
                "-u",
                "sh",
                "-c",
                script,
                "sh",
            ]
        with (trainer.directory / f"worker-{self.number}.stderr").open("wb") as error_file:
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": error_file}
            self.process = subprocess.Popen(
                command, cwd=REPOSITORY_DIRECTORY, env=environment, **pipes
            )
        self._send_line(arguments)
        self.open_call = self.start_call("open", supersede=trainer.supersedes, **keywords)
        threading.Thread(target=self._read_replies, daemon=True).start()

    @property
    def is_answering(self):
        return self.is_alive and time.time() >= self.silent_until

    @property
    def is_idle(self):
        return self._blocking_call.call_id in self.trainer.replies

    @property
    def is_open(self):
        return self.open_call.call_id in self.trainer.replies

    @property
    def is_usable(self):
        return self.is_open and self.is_answering and self._blocking_call.name != "close"

    def start_call(self, name, group_id=-1, step_count=0, /, **keywords):
        call = records.Call(next(self.trainer.call_ids), self.number, name, group_id, step_count)
        self.trainer.add_record(call)
        if name != "save":
            self._blocking_call = call
        self._send_line(records.Request(name, keywords, call.call_id))
        return call

    def kill(self):
        self.is_alive = False
        signal_process_tree(self.process, signal.SIGKILL)

    def _send_line(self, value):
        with suppress(BrokenPipeError, ValueError):
            self.process.stdin.write(msgspec.json.encode(value) + b"\n")
            self.process.stdin.flush()

    def _read_replies(self):
        with suppress(BrokenPipeError), self.process:
            for line in (line for line in self.process.stdout if line.endswith(b"\n")):
                reply = msgspec.json.decode(line, type=records.Reply | records.ModelSaved)
                if isinstance(reply, records.ModelSaved):
                    self.trainer.add_record(reply)
                    continue
                is_blocking = reply.call_id == self._blocking_call.call_id
                if is_blocking and reply.error_type not in RECOVERABLE_ERROR_TYPES:
                    self.silent_until = float("inf")
                    if self._blocking_call.name != "close":
                        self.start_call("close")
                self.trainer.add_record(reply)
        self.is_alive = False
        self.trainer.add_record(records.WorkerExited(self.number, self.process.wait()))


class SplitServer(Worker):
    """It never answers the trainer, and exits once `serve_splits` has returned or raised."""

    def __init__(self, trainer, arguments, node):
        variables = {"TRANSFORM_CALL_PATH": str(trainer.directory / "served-rows")}
        super().__init__(trainer, arguments, node, variables)
        self.silent_until = float("inf")
        self.start_call("serve", weight=trainer.generator.choice([None, 1, 8]))
        self.start_call("close")


class Trainer:
    """`next_model` and `next_deviation` apply to the next group."""

    def __init__(self, directory, arguments, environment, nodes, seed):
        self.directory, self.environment, self.nodes = directory, environment, nodes
        self.arguments, self.generator = arguments, random.Random(seed)
        self.records, self.replies, self.workers = [], {}, []
        self.models = {None: Model()}
        self.call_ids, self._group_ids = itertools.count(), itertools.count()
        self.step_seconds, self.timeout_seconds, self.step_count = 0.04, 4.0, 0
        self.next_model = self.next_deviation = self._last_group_id = None
        self.needs_change = self.is_finished = self.supersedes = self.is_paused = False
        self._changed = threading.Condition()
        self._recorder = static_records.Recorder(directory, "trainer")

    def add_record(self, record):
        with self._changed:
            self.records.append(record)
            self._recorder.write_record(record)
            if isinstance(record, records.Reply):
                self.replies[record.call_id] = record
            self._changed.notify_all()

    def wait_until(self, predicate, description):
        deadline = time.monotonic() + HANG_SECONDS
        with self._changed:
            while not predicate():
                if time.monotonic() > deadline:
                    for worker in self.workers:
                        worker.process.send_signal(signal.SIGRTMIN)
                    time.sleep(1)
                    raise HangError(f"{self.directory}: waited {HANG_SECONDS} s for {description}")
                self._changed.wait(0.05)

    def list_workers(self):
        """Return those of the current launch that have not ended."""
        name = self.arguments.start.launch_name
        workers = (w for w in self.workers if w.is_alive and w.start.launch_name == name)
        return [worker for worker in workers if worker.silent_until < float("inf")]

    def list_servers(self):
        return [w for w in self.workers if w.is_alive and isinstance(w, SplitServer)]

    def add_workers(self, count, worker_type=Worker):
        with self._changed:
            for _ in range(0 if self.is_paused else count):
                start, replace = self.arguments.start, msgspec.structs.replace
                indices = [worker.start.replica_index for worker in self.list_workers()]
                index = min(range(start.replica_count), key=indices.count)
                start = replace(start, rank=len(self.workers), replica_index=index)
                arguments = replace(self.arguments, start=start)
                arguments.default_options = self.generator.random() < 0.5
                node = self.generator.choice(self.nodes) if self.nodes else None
                self.workers.append(worker_type(self, arguments, node))

    def run_static_launch(self, world_size, step_count):
        """Continue the latest checkpoint without `elastic=True`, while `is_paused` is set."""
        start, members, replace = self.arguments.start, [], msgspec.structs.replace
        for rank, index in itertools.product(range(world_size), range(start.replica_count)):
            arguments = replace(self.arguments, default_options=True)
            arguments.start = replace(start, rank=len(self.workers), replica_index=index)
            keywords = {"elastic": False, "rank": rank, "world_size": world_size}
            with self._changed:
                members.append(worker := Worker(self, arguments, None, **keywords))
                worker.is_reserved = True
                self.workers.append(worker)
        self.wait_until(lambda: all(worker.is_open for worker in members), "static loaders")
        stop_count = self.step_count + step_count
        group_id, model = next(self._group_ids), self.select_model(members)
        if self._join_group(group_id, members, model, None):
            self._take_steps(group_id, members, model, lambda _: self.step_count >= stop_count)
        assert all(worker.is_usable for worker in members), f"static group {group_id} has failed"

    def select_members(self, workers):
        """Return workers for all replicas of some ranks, in the order of `GroupFormed.workers`."""
        workers = self.generator.sample(workers, len(workers))
        indices = range(self.arguments.start.replica_count)
        replicas = [[w for w in workers if w.start.replica_index == index] for index in indices]
        return [worker for rank in zip(*replicas, strict=False) for worker in rank]

    def select_model(self, members):
        """Take the most advanced model, or else that of the checkpoint that a loader names."""
        if models := [worker.model for worker in members if worker.model]:
            return max(models, key=lambda model: model.step)
        resumed = [self.replies[worker.open_call.call_id].checkpoint for worker in members]
        saved = max(filter(None, resumed), key=lambda c: c.commit_time, default=None)
        return self.models[saved and tuple(saved.metadata["model"])]

    def train_job(self):
        """Form groups until one has finished the job."""
        step_count, step_time = 0, time.monotonic()
        while not self.is_finished:
            if step_count < self.step_count:
                step_count, step_time = self.step_count, time.monotonic()
            if time.monotonic() > step_time + HANG_SECONDS:
                raise HangError(f"{self.directory}: no group took a step for {HANG_SECONDS} s")
            self.wait_until(lambda: not self.is_paused, "a static launch")
            if not self.select_members(self.list_workers()):
                self.add_workers(2)
            self.wait_until(lambda: self._list_candidates() or not self.list_workers(), "a worker")
            for worker in self._list_candidates():
                if not worker.is_idle and self.generator.random() < 0.7:
                    worker.process.send_signal(signal.SIGUSR2)
            self.wait_until(lambda: all(w.is_idle for w in self._list_candidates()), "their calls")
            with self._changed:
                members = self.select_members([w for w in self._list_candidates() if w.is_idle])
                for worker in members:
                    worker.is_reserved = True
            if not members:
                time.sleep(0.1)
                continue
            model, self.next_model = self.next_model or self.select_model(members), None
            deviation, self.next_deviation, self.needs_change = self.next_deviation, None, False
            self.train_group(members, model, self._has_change, deviation)

    def train_group(self, members, model, should_end, deviation=None):
        """Release the reserved `members` once a call has failed, or `should_end(members)`."""
        try:
            with self._changed:
                group_id = self._last_group_id = next(self._group_ids)
            if not self.is_finished and self._join_group(group_id, members, model, deviation):
                self._take_steps(group_id, members, model, should_end)
        finally:
            for worker in members:
                worker.is_reserved = False

    def close_workers(self):
        for worker in self.workers:
            if worker.is_alive and worker.silent_until < float("inf"):
                worker.start_call("close")
        self.wait_until(lambda: all(s.is_open for s in self.list_servers()), "the split servers")
        for server in self.list_servers():  # One that has missed the last group would wait.
            server.process.send_signal(signal.SIGHUP)
        exits = lambda: static_records.select_records([self.records], records.WorkerExited)  # noqa: E731
        self.wait_until(lambda: len(exits()) == len(self.workers), "the workers' exits")

    def _list_candidates(self):
        return [w for w in self.list_workers() if w.is_usable and not w.is_reserved]

    def _has_change(self, members):
        workers = members + self._list_candidates()
        return self.needs_change or len(self.select_members(workers)) > len(members)

    def _collect_replies(self, members, calls):
        """Return None once a call has failed, or a member is lost."""

        def has_failure():
            replies = filter(None, (self.replies.get(call.call_id) for call in calls))
            return any(r.error_type for r in replies) or not all(w.is_usable for w in members)

        def is_complete():
            return all(call.call_id in self.replies for call in calls)

        self.wait_until(lambda: has_failure() or is_complete(), f"the replies to {calls}")
        return None if has_failure() else [self.replies[call.call_id] for call in calls]

    def _join_group(self, group_id, members, model, deviation):
        start, calls = members[0].start, []
        world_size, numbers = len(members) // start.replica_count, [w.number for w in members]
        is_valid, timeout_seconds = not (deviation and world_size > 1), self.timeout_seconds
        fields = (numbers, world_size, model.step, model.key, timeout_seconds, is_valid)
        self.add_record(records.GroupFormed(group_id, start.launch_name, *fields))
        has_position = start.job.batch_size_target or group_id % 2
        for index, worker in enumerate(members):
            keywords = {
                "group_id": group_id,
                "rank": index // start.replica_count,
                "world_size": world_size,
                "step": model.step,
                "position": model.position if has_position else None,
                "timeout_seconds": timeout_seconds,
            }
            if not is_valid and worker is members[-1]:
                keywords["world_size" if has_position else deviation] += 1
            calls.append(worker.start_call("join", group_id, **keywords))
        return self._collect_replies(members, calls)

    def _take_steps(self, group_id, members, model, should_end):
        for count in itertools.count(1):
            for worker in members:
                worker.model = model
            if should_end(members):
                return
            calls = [worker.start_call("next", group_id, count) for worker in members]
            if not (replies := self._collect_replies(members, calls)):
                return
            if not (batch := replies[0].batch):
                break
            time.sleep(self.generator.expovariate(1) * self.step_seconds)
            model = Model((group_id, count), batch.step + 1, replies[0].position, model)
            if isinstance(model.position, dict):  # Skipped steps can end the epoch.
                model = model._replace(step=model.position.get("step", model.step))
            self.models[model.key], self.step_count = model, self.step_count + 1
            if model.step % CHECKPOINT_INTERVAL == 0:
                for worker in members:
                    worker.start_call("save", group_id, count, model=model.key)
        calls = [w.start_call("save", group_id, count, model=model.key) for w in members]
        if self._collect_replies(members, calls) and should_end == self._has_change:
            with self._changed:  # A newer, rival group could save earlier steps after the last.
                if group_id == self._last_group_id:
                    self.add_record(records.JobFinished(model.key))
                    self.is_finished = True
