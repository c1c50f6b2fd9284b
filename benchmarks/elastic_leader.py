"""The leader's cost in a very large elastic group. Run `python -m benchmarks.elastic_leader`.

Rank 0 is a real loader, which hosts the leader and owns all splits. The other members are
connections that join, consume and report checkpoints, but fetch no item. They have announced their
departure, so that they get no split. Every step's plans must have each of its items once.
"""

import argparse
import asyncio
import json
import multiprocessing
import os
import tempfile
import time
from collections import defaultdict
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import psutil
from msgspec.structs import replace

from benchmarks.harness.checks import check_answer
from benchmarks.harness.report import print_table
from exactstream import BalanceOptions, Loader, build_index
from exactstream.coordination.messages import CursorReport
from exactstream.elastic import messages
from exactstream.elastic.transport.socket_link import LinkToCoordinator, LinkWriter
from exactstream.exchange.messages import MICROBATCH, SLOT
from exactstream.ipc.descriptors import raise_descriptor_limit

_PROCESS_COUNT = 4
_AHEAD_STEP_COUNT, _REFILL_STEP_COUNT = 8, 3  # As for steps of 0.5 s.
_GROUP_TIMEOUT_SECONDS = 600


class SyntheticMember:
    """A `LinkHandler`. `slots` and `item_numbers` are shared by the members of a process."""

    def __init__(self, rank: int, hello: messages.Hello, slots: dict, item_numbers: dict) -> None:
        self.rank, self.link, self._is_joining = rank, None, False
        self.run_number = self.join_number = self.planned_step = 0
        self._hello, self._slots, self._item_numbers = hello, slots, item_numbers

    def add_link(self, link) -> None:
        self.link = link
        link.send_message(self._hello)

    def remove_link(self, link, reason: str) -> None:
        raise ConnectionError(f"rank {self.rank} has lost its link: {reason}")

    def receive_messages(self, link, received: list) -> None:
        for message in received:
            if isinstance(message, messages.GroupStart):
                self.run_number, self._is_joining = message.run_number, False
            elif self._is_joining:  # The previous group's plans can still arrive.
                continue
            elif isinstance(event := getattr(message, "message", None), messages.MemberPlans):
                for plan in event.plans:
                    self._slots[plan.step].append(plan.items)
                    self._item_numbers[plan.next_step] = plan.next_item_number
                if not self.planned_step:
                    self.send_request(messages.Consumption(plan.step, plan.step + 2))
                self.planned_step = plan.next_step

    def join_group(self, world_size: int, step: int) -> None:
        self.join_number, self.planned_step, self._is_joining = self.join_number + 1, 0, True
        fields = (str(self.join_number), self.rank, world_size, 0, step, None)
        self.link.send_message(
            messages.GroupJoin(
                self.join_number, *fields, _GROUP_TIMEOUT_SECONDS, self.run_number, []
            )
        )

    def send_request(self, message) -> None:
        self.link.send_message(messages.GroupRequest(self.run_number, message))


async def follow_orders(pipe, ranks: range, hello, secret: str) -> None:
    loop, writer, address = asyncio.get_running_loop(), LinkWriter(), hello.hosted.address
    slots, item_numbers, members = defaultdict(list), {}, []

    async def wait_for_members(is_done) -> None:
        for member in members:
            while not is_done(member):
                await asyncio.sleep(0.005)

    for rank in ranks:
        own = replace(
            hello, worker_id=rank, host_name=str(rank // 8), hosted=None, is_departing=True
        )
        members.append(member := SyntheticMember(rank, own, slots, item_numbers))
        link = LinkToCoordinator(secret, address.coordinator_id, writer, member)
        await loop.create_connection(lambda link=link: link, address.hosts[0], address.port)
    await wait_for_members(lambda member: member.link)
    pipe.send(None)
    while True:
        action, world_size, step = await loop.run_in_executor(None, pipe.recv)
        if action == "join":
            slots.clear()
        for member in members:
            if action == "join":
                member.join_group(world_size, step)
            elif action == "save":
                report = CursorReport((step, 0), item_numbers[step], None, [], [])
                member.send_request(report)
            elif step % _REFILL_STEP_COUNT == 0 or member.planned_step <= step:
                member.send_request(messages.Consumption(step, step + _AHEAD_STEP_COUNT))
        await wait_for_members(lambda member, step=step: member.planned_step > step)
        pipe.send(b"".join(slots.pop(step)) if action == "take" else None)


def run_members(*arguments) -> None:
    raise_descriptor_limit(1 << 14)
    asyncio.run(follow_orders(*arguments))


def measure_leader(loader: Loader, world_size: int, step_count: int) -> list[list]:
    loader.join_group(group_id="launch", rank=0, world_size=1, step=0)
    run, rows, context = loader._backend.run, [], multiprocessing.get_context("spawn")
    (leader,) = psutil.Process().children()
    pipes, processes = [], []

    def send_order(action: str, step: int) -> None:
        for pipe in pipes:
            pipe.send((action, world_size, step))

    def receive_results() -> list:
        return [pipe.recv() for pipe in pipes]

    @contextmanager
    def record_phase(name: str, count: int = 1):
        start = time.perf_counter(), sum(leader.cpu_times()[:2])
        yield
        seconds = np.subtract((time.perf_counter(), sum(leader.cpu_times()[:2])), start) / count
        rows.append([name, *(f"{value:.3f}" for value in seconds)])

    with record_phase("Connect"):
        for index in range(_PROCESS_COUNT):
            pipe, other_end = context.Pipe()
            ranks = range(1 + index, world_size, _PROCESS_COUNT)
            arguments = (other_end, ranks, run._session._coordinators.hello, run._launch.secret)
            processes.append(context.Process(target=run_members, args=arguments, daemon=True))
            processes[-1].start()
            pipes.append(pipe)
        receive_results()
    for group_id, start_step in enumerate(range(0, 3 * step_count, step_count), 1):
        with record_phase("Join, until all have a plan"):
            send_order("join", start_step)
            loader.join_group(
                group_id=group_id,
                rank=0,
                world_size=world_size,
                step=start_step,
                timeout_seconds=_GROUP_TIMEOUT_SECONDS,
            )
            receive_results()
        with record_phase("Each step, without a pause", step_count):
            for step in range(start_step, start_step + step_count):
                send_order("take", step)
                batch, table = next(loader), np.frombuffer(b"".join(receive_results()), "<i8")
                slots = [*table[SLOT :: MICROBATCH + 1], *batch.slots]
                is_exact = len(set(slots)) == len(slots) == batch.global_row_count
                check_answer(is_exact, f"each item of step {step} in one plan")
        with record_phase("Checkpoint"):
            send_order("save", batch.step + 1)
            loader.save_checkpoint(after_batch=batch).result()
            receive_results()
    with record_phase("Loss of all members but rank 0, and its join"):
        for process in processes:
            process.kill()
        loader.join_group(group_id="last", rank=0, world_size=1, step=batch.step + 1)
    return [*rows, ["Leader's memory, MB", "", leader.memory_info().rss // 10**6]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=16384)
    parser.add_argument("--steps", type=int, default=12, help="in each of three groups")
    parser.add_argument("--by-cost", action="store_true", help="assign rows by their costs")
    arguments = parser.parse_args()
    os.environ["EXACTSTREAM_HOST"], batch_size = "127.0.0.1", 2 * arguments.workers
    balance = BalanceOptions(row_cost=lambda row: row["length"]) if arguments.by_cost else None
    with tempfile.TemporaryDirectory() as directory:
        lengths = np.random.default_rng(0).lognormal(5, 0.5, 50_000).astype(int).tolist()
        text = "".join(json.dumps({"length": length}) + "\n" for length in lengths)
        Path(directory, "rows.jsonl").write_text(text * (batch_size // 500 + 1))
        build_index(directory, f"{directory}/index", pattern="rows.jsonl")
        options = {"checkpoint_location": f"{directory}/job", "elastic": True, "balance": balance}
        with Loader(f"{directory}/index", global_batch_size=batch_size, **options) as loader:
            rows = measure_leader(loader, arguments.workers, arguments.steps)
    print_table(f"{arguments.workers} members", ["Phase", "Seconds", "Leader's CPU seconds"], rows)


if __name__ == "__main__":
    main()
