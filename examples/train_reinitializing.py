"""Train through the loss of any worker: the survivors create a new process group and continue.

A small supervisor stands in for a cluster's. It replaces dead workers, and names each group.
"""

import json
import multiprocessing
import socket
import sys
import time
import uuid
from datetime import timedelta

import torch
from common import create_parser, log_step
from resizing import Trainer
from torch import distributed

from exactstream.errors import GroupError

HOST = "127.0.0.1"


class Worker(Trainer):
    def __init__(self, arguments, port):
        super().__init__(arguments)
        self.store = distributed.TCPStore(HOST, port)
        self.timeout_seconds = arguments.timeout_seconds
        state = self.load_checkpoint()
        self.step, self.position = state["data"] if state else (0, None)

    def train_group(self, group_id, rank, world_size):
        """Return True at the end of the data, and False once there is a newer group."""
        distributed.init_process_group(
            "gloo",
            store=distributed.PrefixStore(group_id, self.store),
            rank=rank,
            world_size=world_size,
            timeout=timedelta(seconds=self.timeout_seconds),
        )
        # New workers are behind, and an interrupted all-reduce can leave survivors a step apart.
        distributed.all_gather_object(steps := [0] * world_size, self.step)
        values = [self.state_dict(), self.step, self.position]
        distributed.broadcast_object_list(values, steps.index(max(steps)))
        state, self.step, self.position = values
        self.load_state_dict(state)
        self.loader.join_group(
            group_id=group_id,
            rank=rank,
            world_size=world_size,
            step=self.step,
            position=self.position,
            timeout_seconds=self.timeout_seconds,
        )
        for batch in self.loader:
            loss = self.compute_gradients(batch)
            distributed.all_reduce(self.gradients)
            self.optimizer.step()
            self.step, self.position = batch.step + 1, batch.next_position
            log_step(batch, rank, world_size, loss=loss, run=self.loader.run_number)
            self.save_if_due(batch, data=(self.step, self.position))
            is_outdated = torch.tensor([int(read_group(self.store)[0] != group_id)])
            distributed.all_reduce(is_outdated)
            if is_outdated:
                return False
        return True


def read_group(store):
    return json.loads(store.get("group"))


def run_worker(arguments, port, name):
    worker, last_id, has_ended = Worker(arguments, port), None, False
    with worker.loader:
        worker.store.set(f"ready/{name}", "")
        while not has_ended:
            group_id, names = read_group(worker.store)
            if group_id == last_id or name not in names:
                time.sleep(0.01)
                continue
            try:
                has_ended = worker.train_group(last_id := group_id, names.index(name), len(names))
            except (GroupError, RuntimeError) as error:  # gloo raises RuntimeError.
                print(f"Group {group_id} has failed: {error}", file=sys.stderr)
                worker.store.set(f"failed/{group_id}", "")
            if not distributed.is_initialized():  # Only destroying a group resets torch's names.
                distributed.init_process_group(
                    "gloo", store=distributed.HashStore(), rank=0, world_size=1
                )
            distributed.destroy_process_group()


def supervise_workers(arguments):
    listener = socket.create_server((HOST, 0))
    port = listener.getsockname()[1]
    store = distributed.TCPStore(
        HOST, port, is_master=True, wait_for_workers=False, master_listen_fd=listener.detach()
    )
    context = multiprocessing.get_context("forkserver")
    processes, missing_count = {}, arguments.worker_count
    store.set("group", json.dumps(["", []]))
    while processes or missing_count:
        for name in (uuid.uuid4().hex for _ in range(missing_count)):
            processes[name] = context.Process(target=run_worker, args=(arguments, port, name))
            processes[name].start()
        time.sleep(0.01)
        ended_names = [name for name, process in processes.items() if not process.is_alive()]
        exit_codes = [processes.pop(name).exitcode for name in ended_names]
        if any(exit_code > 0 for exit_code in exit_codes):
            for process in processes.values():
                process.kill()
            sys.exit("A worker has raised an exception")
        missing_count = sum(exit_code < 0 for exit_code in exit_codes)  # A signal has ended them.
        group_id, names = read_group(store)
        ready_names = [name for name in processes if store.check([f"ready/{name}"])]
        is_complete = len(ready_names) >= min(
            arguments.min_worker_count, len(processes) + missing_count
        )
        if is_complete and (ready_names != names or store.check([f"failed/{group_id}"])):
            store.set("group", json.dumps([uuid.uuid4().hex, ready_names]))


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--worker-count", type=int, default=3)
    parser.add_argument("--min-worker-count", type=int, default=2)
    parser.add_argument("--timeout-seconds", type=float, default=20, help="of an all-reduce")
    supervise_workers(parser.parse_args())
