"""One torchft process, whose model counts how often each row was in a committed gradient."""

import json
import os
import random
import signal
import time
import traceback
from dataclasses import dataclass, field
from datetime import timedelta
from pathlib import Path

import torch
import torchft
from torch import distributed
from torchft.manager import WorldSizeMode

from exactstream import ElasticBatchSize, Loader
from exactstream.integrations.torchft import QuorumBatches
from tests.integrations.startup.torchft_loopback import HOST, bind_to_loopback, host_store

BATCH_SIZE = 48
# The probability that a process kills or pauses itself, or reports an error, at each point.
FAULT_RATES = {
    "join": {"kill": 0.02, "pause": 0.02},
    "serve_state": {"kill": 0.06},
    "batch": {"kill": 0.0005, "pause": 0.0005},
    "allreduce": {"kill": 0.0005, "pause": 0.001, "error": 0.004},
    "commit": {"kill": 0.0005},
}


@dataclass
class Campaign:
    """Faults end after `fault_count` kills and pauses. The remaining steps then take no time."""

    directory: Path
    seed: int = 0
    fault_count: int = 50
    replica_count: int = 4
    group_size: int = 1
    is_async: bool = False
    has_elastic_batch_size: bool = False
    has_spares: bool = False
    row_count: int = 24_000
    epoch_count: int = 3
    step_seconds: float = 0.04
    timeout_seconds: float = 3.0
    fault_seconds: tuple = (1.0, 6.0)
    pause_seconds: tuple = (0.5, 7.0)
    fault_rates: dict = field(default_factory=lambda: FAULT_RATES)

    @property
    def has_faults(self):
        return not (self.directory / "faults-ended").exists()

    def write_event(self, kind, **fields):
        event = {"kind": kind, "time": time.monotonic(), "process": os.getpid(), **fields}
        with (self.directory / "events.jsonl").open("a") as file:
            file.write(json.dumps(event) + "\n")


def get_row_id(row):
    """The loader's report is not trusted: the model counts the ID inside the row."""
    if row["id"] % 211 == 7:
        raise ValueError("the transform rejects this row")
    return row["id"]


class Worker:
    def __init__(self, campaign, name, process_index, store_port, lighthouse_address):
        self.campaign = campaign
        self.generator = random.Random(f"{campaign.seed} {name} {process_index}")
        self.counts = torch.zeros(campaign.epoch_count, campaign.row_count, dtype=torch.float64)
        self.loader = loader = Loader(
            campaign.directory / "index",
            global_batch_size=ElasticBatchSize(BATCH_SIZE + 2)
            if campaign.has_elastic_batch_size
            else BATCH_SIZE,
            epoch_count=campaign.epoch_count,
            transform=get_row_id,
            checkpoint_location=campaign.directory / "checkpoints",
            elastic=True,
        )
        self._join_group, loader.join_group = loader.join_group, self.join_group
        store = distributed.TCPStore(HOST, store_port) if process_index else host_store(store_port)
        size = campaign.group_size
        distributed.init_process_group("gloo", store=store, rank=process_index, world_size=size)
        timeout = timedelta(seconds=campaign.timeout_seconds)
        self.manager = torchft.Manager(
            pg=torchft.ProcessGroupGloo(timeout),
            state_dict=self.get_state,
            load_state_dict=lambda state: self.counts.copy_(state["counts"]),
            min_replica_size=2 if campaign.has_spares else 1,
            world_size_mode=WorldSizeMode(int(campaign.has_spares)),
            use_async_quorum=campaign.is_async,
            timeout=timeout if size == 1 else 5 * timeout,
            quorum_retries=20,
            rank=process_index,
            world_size=size,
            store_addr=HOST,
            store_port=store_port,
            lighthouse_addr=lighthouse_address,
            replica_id=name,
        )
        self.batches = QuorumBatches(
            loader, self.manager, timeout_seconds=0.75 * campaign.timeout_seconds
        )
        if checkpoint := loader.resumed_checkpoint:
            state = torch.load(campaign.directory / checkpoint.metadata)
            self.counts.copy_(state["counts"])
            self.manager.load_state_dict(state["manager"])
            self.batches.load_state_dict(state["batches"])

    def get_state(self):
        self.inject_fault("serve_state")
        return {"counts": self.counts.clone()}

    def join_group(self, **arguments):
        self.inject_fault("join")
        start_time, error = time.monotonic(), None
        try:
            self._join_group(**arguments)
        except Exception as caught:
            error = f"{type(caught).__name__}: {caught}"
            raise
        finally:
            seconds, step = time.monotonic() - start_time, arguments["step"]
            self.campaign.write_event("join", seconds=seconds, step=step, error=error)

    def inject_fault(self, point):
        for action, rate in self.campaign.fault_rates.get(point, {}).items():
            if self.generator.random() < rate and self.campaign.has_faults:
                self.campaign.write_event(action, point=point)
                if action == "error":
                    self.manager.report_error(RuntimeError("injected error"))
                else:
                    os.kill(os.getpid(), signal.SIGKILL if action == "kill" else signal.SIGSTOP)

    def train(self):
        campaign, manager = self.campaign, self.manager
        for batch in self.batches:
            self.inject_fault("batch")
            time.sleep(campaign.step_seconds * campaign.has_faults)
            gradient = torch.zeros_like(self.counts)
            for row_id in () if batch is None else batch.rows:
                gradient[batch.epoch, row_id] += self.batches.gradient_scale
            distributed.all_reduce(gradient)
            manager.allreduce(gradient.div_(campaign.group_size)).wait()
            self.inject_fault("allreduce")
            if manager.should_commit():
                self.counts += gradient
                campaign.write_event(
                    "commit",
                    step=manager.current_step(),
                    item_number=self.batches.state_dict()["position"]["item_number"],
                    total=self.counts.sum().item(),
                    maximum=self.counts.max().item(),
                )
                self.inject_fault("commit")
                if batch is not None and batch.step % 50 == 49:
                    self.save_checkpoint(batch)
        torch.save(self.counts, campaign.directory / f"final-{os.getpid()}.pt")
        campaign.write_event("finish")

    def save_checkpoint(self, batch):
        name = f"model-{self.loader.run_number}-{batch.step}.pt"
        if self.loader.rank == 0:
            states = {"manager": self.manager.state_dict(), "batches": self.batches.state_dict()}
            torch.save({"counts": self.counts, **states}, self.campaign.directory / name)
        self.loader.save_checkpoint(name, after_batch=batch)


def run_worker(campaign, name, process_index, *addresses):
    with (campaign.directory / f"{name}-{process_index}.log").open("w") as file:
        os.dup2(file.fileno(), 1)
        os.dup2(file.fileno(), 2)
    os.environ.update(EXACTSTREAM_HOST=HOST, GLOO_SOCKET_IFNAME="lo")
    torch.set_num_threads(1)
    bind_to_loopback()
    try:
        Worker(campaign, name, process_index, *addresses).train()
    except BaseException as error:
        traceback.print_exc()
        is_loader_error = "exactstream" in type(error).__module__
        campaign.write_event(
            "exception", is_loader_error=is_loader_error, error=f"{name}: {error!r:.300}"
        )
    os._exit(0)
