"""One launch of a job: forked workers, their loader and the fault that ends them."""

import json
import multiprocessing
import os
import signal
import sys
import threading
from contextlib import suppress
from dataclasses import dataclass
from multiprocessing.connection import wait
from pathlib import Path

import torch

from exactstream import Loader
from tests.integrations.jobs import TIMEOUT_SECONDS
from tests.support.minio import find_free_port

GLOBAL_BATCH_SIZE = 8
_FILE_EVENTS = {"os.link", "os.mkdir", "os.remove", "os.rename", "os.rmdir"}
_UNRELATED_PATH_PARTS = ("/status", "/coordinators", "__pycache__", "/dev/")


@dataclass
class Launch:
    """Attributes:

    step_count: The launch is killed when it reaches the step after this many.
    kill_stage: `faulty_rank` is killed before this file operation of the launch's first save.
    sends_sigterm: Whether the launch gets SIGTERM in its third step.
    """

    index_location: str
    directory: Path
    row_count: int
    process_count: int
    save_interval: int = 2
    step_count: int | None = None
    kill_stage: int | None = None
    faulty_rank: int = 0
    sends_sigterm: bool = False
    resume_path: str = "last"

    def run_workers(self, train_model):
        """Run all workers until one fails. Return the exit code, and what they have recorded."""
        (self.directory / "records").write_text("")
        context, port = multiprocessing.get_context("fork"), find_free_port()
        processes = {}
        for rank in range(self.process_count):
            process = context.Process(target=self._run_worker, args=(train_model, rank, port))
            process.start()
            processes[process.sentinel] = process
        exit_code, group_ids = 0, [process.pid for process in processes.values()]
        try:
            while processes and not exit_code:
                sentinels = wait(list(processes), TIMEOUT_SECONDS)
                assert sentinels, f"{self} did not end within {TIMEOUT_SECONDS} seconds"
                process = processes.pop(sentinels[0])
                process.join()
                # Lightning exits with an error code after SIGTERM, on each rank when it has saved.
                exit_code = 0 if self.sends_sigterm else process.exitcode
        finally:
            for process in processes.values():
                process.kill()
                process.join()
            for group_id in group_ids:  # A killed trainer leaves its checkpoint writers running.
                with suppress(ProcessLookupError):
                    os.killpg(group_id, signal.SIGKILL)
        records = {}
        for name, value in map(json.loads, (self.directory / "records").read_text().splitlines()):
            records.setdefault(name, []).append(value)
        return exit_code, records

    def _run_worker(self, train_model, rank, port):
        os.setpgid(0, 0)
        variables = {"RANK": rank, "LOCAL_RANK": rank, "MASTER_PORT": port, "GROUP_RANK": 0}
        variables |= {"WORLD_SIZE": self.process_count, "LOCAL_WORLD_SIZE": self.process_count}
        os.environ.update({k: str(v) for k, v in variables.items()}, TORCHELASTIC_RUN_ID="test")
        log = (self.directory / "log").open("a")
        print(rank, self, file=log, flush=True)
        for descriptor in (1, 2):
            os.dup2(log.fileno(), descriptor)
        self.rank, self._started_step_count, self._stage = rank, 0, 0
        self._records = (self.directory / "records").open("ab", buffering=0)
        self._lock = threading.RLock()
        try:
            self._write_record("counts", train_model(self).tolist())
        except Exception as error:
            self._write_record("errors", f"{type(error).__name__}: {error}")
            raise

    # The workers call the following methods.

    def create_loader(self, **arguments):
        arguments.setdefault("checkpoint_location", self.directory / "data")
        return Loader(
            self.index_location,
            global_batch_size=GLOBAL_BATCH_SIZE,
            transform=lambda row: row["text"] and row["id"],
            **arguments,
        )

    def start_step(self, batch, signals_all_ranks=False):
        self._started_step_count += 1
        if self.step_count is not None and self._started_step_count > self.step_count:
            if self.rank == self.faulty_rank:
                self._kill_process("step_count")
            threading.Event().wait()
        if self.rank == 0:
            self._write_record("steps", batch.step)
        is_faulty = self.rank == self.faulty_rank
        if (
            self.sends_sigterm
            and self._started_step_count == 3
            and (is_faulty or signals_all_ranks)
        ):
            signal.raise_signal(signal.SIGTERM)
        if self.kill_stage and self._started_step_count == 1 and is_faulty:
            self._intercept_file_operations()

    def _intercept_file_operations(self):
        def handle_event(event, arguments):
            is_write = event == "open" and arguments[2] & os.O_CREAT
            if event in _FILE_EVENTS or (is_write and not isinstance(arguments[0], int)):
                self._count_operation(event, arguments[0])

        def save_tensors(value, file, *arguments, save=torch.save, **keywords):
            if isinstance(file, str | Path):  # It is opened in C++, without an audit event.
                self._count_operation("open", file)
            save(value, file, *arguments, **keywords)

        torch.save = save_tensors
        sys.addaudithook(handle_event)

    def _count_operation(self, event, path):
        if any(part in str(path) for part in _UNRELATED_PATH_PARTS):
            return
        with self._lock:
            self._stage += 1
            if self._stage == self.kill_stage:
                self._kill_process(f"before {event} {path}")
            if event == "open" and Path(path).is_absolute():
                self._stage += 1
                if self._stage == self.kill_stage:
                    if Path(path).parent.exists():
                        Path(path).write_bytes(b"")
                    self._kill_process(f"after open {path}")

    def _kill_process(self, reason):
        self._write_record("kills", reason)
        signal.raise_signal(signal.SIGKILL)

    def _write_record(self, name, value):
        self._records.write(json.dumps([name, value]).encode() + b"\n")
