"""Rank 0's process, and the processes that each run many `WorkerSession` objects."""

import asyncio
import gc
import os
import resource
import secrets
import threading
import time
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from functools import partial
from queue import SimpleQueue

import psutil

from benchmarks.scale.coordinator.trainer import STEP_SECONDS, Trainer, run_step
from exactstream.checkpoint.bad_rows import encode_bad_rows
from exactstream.checkpoint.run_log import RunLog, RunLogSettings
from exactstream.coordination.messages import CursorReport, Heartbeat, Leave, RunSettings
from exactstream.coordination.transport import host, network
from exactstream.coordination.transport.address import Address
from exactstream.coordination.transport.framing import MAX_FRAME_BYTES, SocketConnection
from exactstream.coordination.transport.network import NetworkThread
from exactstream.coordination.transport.rendezvous import Rendezvous, StoreRendezvous
from exactstream.coordination.worker.session import WorkerSession
from exactstream.options import LoaderOptions, TimeoutOptions
from exactstream.order.events import (
    Confirmation,
    Progress,
    SplitSummary,
    SummaryReport,
    SummaryRequest,
)
from exactstream.order.splits import count_positions
from exactstream.order.state import BadRow, SourceCursors
from exactstream.storage import open_store

BAD_ROWS_PER_REPORT = 2  # 0.2% of 500 steps with 2 rows each.
_TIMEOUTS = TimeoutOptions()
_OPERATION_TIMEOUT_SECONDS = 120
_TIMER_GROUP_COUNT = 50


def open_rendezvous(location: str) -> StoreRendezvous:
    return StoreRendezvous(open_store(location, None), "run-benchmark")


@dataclass(frozen=True)
class Usage:
    cpu_seconds: float  # Of all threads but the trainer's.
    child_cpu_seconds: float
    memory_bytes: int  # Resident: the growth of this process, and the whole of each child.


class RankZeroHost:
    """Runs the loader's `NetworkThread`, and with `has_trainer` a thread that needs the GIL."""

    def __init__(
        self, settings: RunSettings, has_trainer: bool, is_in_process: bool, relay_count, *_
    ) -> None:
        if relay_count is not None:
            host.choose_relay_count = lambda _: relay_count
        if is_in_process:
            network.MAX_IN_PROCESS_WORKER_COUNT = settings.worker_count
        self._settings = settings
        self._trainer = Trainer() if has_trainer else None
        self._initial_memory_bytes = psutil.Process().memory_info().rss
        self._results = SimpleQueue()
        self._client = Client(settings, 0, lambda e: self._results.put((e, time.monotonic())))

    def start_operation(self, name: str, argument: object) -> None:
        if name == "join_run":
            self._start_network(argument)
        else:
            self._network.call_soon(getattr(self._client, name), argument)

    def wait_for_operation(self) -> float:
        error, finish_time = self._results.get(timeout=_OPERATION_TIMEOUT_SECONDS)
        if error:
            raise error
        return finish_time

    def get_own_usage(self) -> tuple[int, float, int]:
        trainer_seconds = self._trainer.get_cpu_seconds() if self._trainer else 0
        return os.getpid(), time.process_time() - trainer_seconds, self._initial_memory_bytes

    def close(self) -> None:
        self._network.close(Leave(0), None)

    def _start_network(self, location: str) -> None:
        settings, in_store = self._settings, open_rendezvous(location)
        run = RunLogSettings(settings.job, settings.world_size, secrets.token_hex(16), time.time())
        rendezvous = Rendezvous(in_store=in_store, in_checkpoints=in_store)
        process = network.start_coordinator_process(0, settings.worker_count)
        self._network = NetworkThread(
            settings,
            0,
            LoaderOptions(),
            self._client,
            rendezvous,
            RunLog(in_store.store, run),
            process,
        )
        self._client.session = self._network.session
        self._network.start()

    def load_model(self) -> None:
        run_step(lambda: None, 0)

    def train_steps(
        self, steps: range, intervals: tuple[int, int], start_time: float
    ) -> list[float]:
        """Return how long the trainer was blocked in each step. See `ClientHost.report_steps`."""
        time.sleep(max(0, start_time - time.monotonic()))
        blocked_seconds = []
        for step in steps:
            report_step = partial(self._client.report_step, step, intervals)
            stop_time = start_time + (step - steps.start + 1) * STEP_SECONDS
            blocked_seconds.append(
                run_step(partial(self._network.call_soon, report_step), stop_time)
            )
        return blocked_seconds


def read_usage(process_id: int, cpu_seconds: float, initial_memory_bytes: int) -> Usage:
    """Complete the result of `get_own_usage` from outside, which costs rank 0 nothing."""
    process = psutil.Process(process_id)
    children = process.children(recursive=True)
    return Usage(
        cpu_seconds,
        sum(sum(child.cpu_times()[:2]) for child in children),
        sum(p.memory_info().rss for p in (process, *children)) - initial_memory_bytes,
    )


class Client:
    """A `WorkerListener` with computed events. `finish_operation` receives None or an error."""

    def __init__(self, settings: RunSettings, rank: int, finish_operation: Callable) -> None:
        nonce, now = secrets.token_hex(16), time.monotonic()
        self.session = WorkerSession(settings, rank, nonce, _TIMEOUTS, self, now)
        self._split_ids = range(rank, settings.job.default_split_count, settings.world_size)
        self._finish_operation = finish_operation
        self._phase_index = self._round_index = 0
        self._bad_row_chunks = encode_bad_rows(
            BadRow(f"shard-{rank}.jsonl", index, index, 0, "decode", "ValueError", "invalid JSON")
            for index in range(BAD_ROWS_PER_REPORT)
        )

    async def join_run(self, address: Address) -> None:
        connection = SocketConnection(
            lambda _, frame: self.session.receive_frame(frame, time.monotonic()),
            lambda _, reason: self._finish_operation(ConnectionError(reason)),
            MAX_FRAME_BYTES,
        )
        loop = asyncio.get_running_loop()
        await loop.create_connection(lambda: connection, address.hosts[0], address.port)
        self.session.attach_connection(connection, address.token, time.monotonic())

    def confirm_round(self, round_index: int, exhausted_sources: tuple[int, ...] = ()) -> None:
        self._round_index = round_index
        progress = Progress(self._phase_index, round_index, exhausted_sources)
        self.session.send_event(self._generation, progress)

    def rebalance_splits(self, round_index: int) -> None:
        """Split 0 is exhausted in round `round_index`."""
        if 0 in self._split_ids:
            self.confirm_round(round_index, exhausted_sources=(0,))
        else:
            self.confirm_round(round_index + 1)

    def commit_checkpoint(self, round_index: int) -> None:
        """Report a cursor that identifies its split: the split's ID plus `round_index`."""
        values = [split_id + round_index for split_id in self._split_ids]
        cursors = [SourceCursors(values, [0] * len(values))]
        key, slot = (round_index, 0), round_index * self._split_ids.stop
        self.session.report_cursors(CursorReport(key, slot, None, cursors, self._bad_row_chunks))

    def report_step(self, step: int, intervals: tuple[int, int]) -> None:
        report_interval, checkpoint_interval = intervals
        if step % report_interval == 0:
            self.session.send_event(self._generation, Progress(self._phase_index, step))
        self._round_index = step
        if step % checkpoint_interval == 0:
            self.commit_checkpoint(step)

    def leave_run(self, round_index: int) -> None:
        self.session.leave_run(Leave(round_index), time.monotonic())

    def start_prefetch(self, state, generation, job) -> None:
        self._split_table, self._generation = state.split_tables[0], generation

    def start_run(self, checkpoint, run_number) -> None:
        self._finish_operation(None)

    def handle_event(self, event) -> None:
        if isinstance(event, SummaryRequest):
            summaries = [
                SplitSummary(split_id + event.round_index if split_id else length, 0, 1)
                for split_id, length in zip(
                    self._split_ids, map(count_positions, self._split_table), strict=True
                )
            ]
            self.session.send_event(self._generation, SummaryReport({0: summaries}))
        elif isinstance(event, Confirmation):
            is_expected = event.confirmed_round == self._round_index
            self._finish_operation(None if is_expected else ValueError(f"unexpected {event}"))
        else:
            self._phase_index += 1
            self._split_table = event.ranges[0]
            self._finish_operation(None)

    def finish_checkpoint(self, key, result) -> None:
        self._finish_operation(result if isinstance(result, Exception) else None)

    def finish_session(self, error) -> None:
        self._finish_operation(error)

    def check_timers(self, now) -> None:
        pass

    def get_heartbeat(self) -> Heartbeat:
        return Heartbeat(self._round_index)


class ClientHost:
    def __init__(self, settings: RunSettings, host_index: int, host_count: int) -> None:
        self._loop = asyncio.SelectorEventLoop()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()
        gc.disable()  # A real worker's collections do not delay other workers.
        _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
        ranks = range(1 + host_index, settings.world_size, host_count)
        self._results: asyncio.Queue[Exception | None] = asyncio.Queue()
        self._clients = [Client(settings, rank, self._results.put_nowait) for rank in ranks]
        self._timer_task = self._start_task(self._run_timers())

    def run_operation(self, name: str, argument: object) -> float:
        """Call a `Client` method on all clients. Return the time of the last one's answer."""
        return self._start_task(self._run_operation(name, argument)).result()

    def report_steps(self, steps: range, intervals: tuple[int, int], start_time: float) -> None:
        """Make every client report each of `steps` at its start, from `start_time` on."""

        async def report_steps() -> None:
            for index, step in enumerate(steps):
                await asyncio.sleep(start_time + index * STEP_SECONDS - time.monotonic())
                for client in self._clients:
                    client.report_step(step, intervals)

        self._report_task = self._start_task(report_steps())

    def _start_task(self, coroutine: Coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop)

    async def _run_operation(self, name: str, argument: object) -> float:
        async with asyncio.timeout(_OPERATION_TIMEOUT_SECONDS):
            if name == "join_run":
                rendezvous = open_rendezvous(argument)
                while not (argument := rendezvous.find_address()):
                    await asyncio.sleep(0.01)
            results = [getattr(client, name)(argument) for client in self._clients]
            await asyncio.gather(*filter(None, results))
            for _ in self._clients:
                if error := await self._results.get():
                    raise error
        return time.monotonic()

    async def _run_timers(self) -> None:
        """Check each session's timers once a second, which sends its heartbeats."""
        while True:
            for group in range(_TIMER_GROUP_COUNT):
                await asyncio.sleep(1 / _TIMER_GROUP_COUNT)
                for client in self._clients[group::_TIMER_GROUP_COUNT]:
                    client.session.check_timers(time.monotonic())
