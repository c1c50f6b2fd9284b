"""Runs replica groups through random kills and pauses, and checks every model's row counts."""

import json
import multiprocessing
import os
import random
import signal
import time
from collections import Counter
from contextlib import suppress
from itertools import count

import numpy as np
import psutil
import torch

from tests.integrations.startup.torchft_loopback import start_lighthouse
from tests.integrations.torchft_campaign.worker import run_worker
from tests.support.loader_jobs import create_corpus
from tests.support.minio import find_free_port

_STALL_SECONDS = 120
CONTEXT = multiprocessing.get_context("forkserver")
CONTEXT.set_forkserver_preload(["torch._dynamo", run_worker.__module__])


def serve_lighthouse(campaign, port):
    with (campaign.directory / "lighthouse.log").open("w") as file:
        os.dup2(file.fileno(), 2)
    _server = start_lighthouse(
        port, min_replicas=1, join_timeout_ms=4000, heartbeat_timeout_ms=1000
    )
    signal.pause()


class Controller:
    def __init__(self, campaign):
        self.campaign, self.generator = campaign, random.Random(campaign.seed)
        self.events, self.counts, self._partial_line = [], Counter(), ""
        self.groups, self.start_times = [], [0.0] * campaign.replica_count
        self._resume_times, self._numbers, self._port = {}, count(), find_free_port()
        self._fault_time, self._commit_time = None, time.monotonic()

    def run_groups(self):
        """Return once all processes have ended. A group is replaced until one has finished."""
        lighthouse = CONTEXT.Process(target=serve_lighthouse, args=(self.campaign, self._port))
        lighthouse.start()
        try:
            with (self.campaign.directory / "events.jsonl").open("a+") as file:
                while self.groups or not self.counts["finish"]:
                    self._read_events(file, now := time.monotonic())
                    assert now < self._commit_time + _STALL_SECONDS, "no step is committed"
                    self._replace_groups(now)
                    self._inject_fault(now)
                    time.sleep(0.02)
                self._read_events(file, time.monotonic())
        finally:
            for process in (lighthouse, *(p for group in self.groups for p in group)):
                process.kill()
                process.join()

    def _read_events(self, file, now):
        *lines, self._partial_line = (self._partial_line + file.read()).split("\n")
        for event in map(json.loads, lines):
            self.events.append(event)
            self.counts[event["kind"]] += 1
            if event["kind"] == "commit":
                self._commit_time = now
                self._fault_time = self._fault_time or now + self.campaign.fault_seconds[0]

    def _replace_groups(self, now):
        for group in list(self.groups):
            if not all(process.is_alive() for process in group):
                for process in group:  # As torchrun ends a whole group.
                    process.join(10 if self.counts["finish"] else 0)
                    process.kill()
                self.groups.remove(group)
                self.start_times.append(now + self.generator.uniform(0, 3))
        for start_time in [t for t in self.start_times if t <= now and not self.counts["finish"]]:
            self.start_times.remove(start_time)
            name = f"{self.generator.randrange(100)}_{next(self._numbers)}"  # Names order ranks.
            addresses = (find_free_port(), f"http://127.0.0.1:{self._port}")
            self.groups.append(group := [])
            for index in range(self.campaign.group_size):
                arguments = (self.campaign, name, index, *addresses)
                group.append(CONTEXT.Process(target=run_worker, args=arguments))
                group[-1].start()

    def _inject_fault(self, now):
        campaign, generator = self.campaign, self.generator
        processes = [process for group in self.groups for process in group]
        if self.counts["kill"] + self.counts["pause"] >= campaign.fault_count:
            (campaign.directory / "faults-ended").touch()
        elif self._fault_time and now > self._fault_time and len(self.groups) > 1:
            self._fault_time = now + generator.uniform(*campaign.fault_seconds)
            is_kill = generator.random() < 0.7
            campaign.write_event("kill" if is_kill else "pause", point="random")
            with suppress(ProcessLookupError):
                target = generator.choice(processes)
                os.kill(target.pid, signal.SIGKILL if is_kill else signal.SIGSTOP)
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                if (found := psutil.Process(process.pid)).status() == psutil.STATUS_STOPPED:
                    seconds = generator.uniform(*campaign.pause_seconds)
                    if self._resume_times.setdefault(process.pid, now + seconds) < now:
                        del self._resume_times[process.pid]
                        found.resume()


def run_campaign(campaign):
    """Return the counts of events. `wrong_commits` and `wrong_rows` must be 0."""
    row_ids = np.arange(campaign.row_count)
    is_corrupt = (row_ids % 97 == 0) | ((row_ids // 100 % 40 == 3) & (row_ids % 3 == 0))
    create_corpus(campaign.directory, campaign.row_count, set(row_ids[is_corrupt].tolist()), 12)
    expected = torch.from_numpy(~is_corrupt & (row_ids % 211 != 7)).double()
    (controller := Controller(campaign)).run_groups()
    models = [torch.load(path) for path in campaign.directory.glob("final-*.pt")]
    events = controller.events
    commits = [event for event in events if event["kind"] == "commit"]
    joins = [event for event in events if event["kind"] == "join"]
    seconds = [event["seconds"] for event in joins if not event["error"]]
    exceptions = [event for event in events if event["kind"] == "exception"]
    return {
        **controller.counts,
        "steps": max(event["step"] for event in commits),
        "failed_joins": len(joins) - len(seconds),
        "join_seconds": np.percentile(seconds, [50, 90, 99]).round(3).tolist(),
        "wrong_commits": sum(
            abs(event["total"] - event["item_number"]) > 1e-6 or event["maximum"] > 1 + 1e-6
            for event in commits
        ),
        "wrong_rows": max(int(((model - expected).abs() > 1e-6).sum()) for model in models),
        "loader_errors": [event["error"] for event in exceptions if event["is_loader_error"]],
    }
