"""The coordinator's process, and the processes that each run many `WorkerSession` objects."""

import asyncio
import gc
import resource
import secrets
import threading
import time
from collections.abc import Callable, Coroutine
from dataclasses import dataclass

import psutil

from exactstream.checkpoint.bad_rows import encode_bad_rows
from exactstream.checkpoint.run_log import RunDescription, RunLog
from exactstream.coordination.messages import CursorReport, Heartbeat, Leave, RunSettings
from exactstream.coordination.transport import server as server_module
from exactstream.coordination.transport.clock import RunningClock
from exactstream.coordination.transport.framing import MAX_FRAME_BYTES, SocketConnection
from exactstream.coordination.transport.rendezvous import Address, Rendezvous
from exactstream.coordination.transport.server import CoordinatorServer
from exactstream.coordination.worker import WorkerSession
from exactstream.options import TimeoutOptions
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
from exactstream.threads import DaemonThreadPool

BAD_ROWS_PER_REPORT = 2  # 0.2% of 500 steps with 2 rows each.
_TIMEOUTS = TimeoutOptions()
_OPERATION_TIMEOUT_SECONDS = 120
_TIMER_GROUP_COUNT = 50


def open_rendezvous(location: str) -> Rendezvous:
    return Rendezvous.from_store(open_store(location, None), "benchmark")


@dataclass(frozen=True)
class Usage:
    cpu_seconds: float  # Of all threads but the busy one.
    relay_cpu_seconds: float
    memory_bytes: int  # Resident: the growth of this process, and the whole of each relay.


class _EventLoopHost:
    def __init__(self) -> None:
        self._loop = asyncio.SelectorEventLoop()
        self._tasks = []
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def _start_task(self, coroutine: Coroutine):
        self._tasks.append(asyncio.run_coroutine_threadsafe(coroutine, self._loop))
        return self._tasks[-1]


class CoordinatorHost(_EventLoopHost):
    """`is_busy` adds a thread that never releases the GIL voluntarily, like a Python transform."""

    def __init__(
        self, settings: RunSettings, location: str, is_busy: bool, relay_count: int | None, *_
    ) -> None:
        super().__init__()
        if relay_count is not None:
            server_module.choose_relay_count = lambda _: relay_count
        self._initial_memory_bytes = psutil.Process().memory_info().rss
        self._busy_seconds = 0.0
        self._processes = []
        self._start_task(self._serve(settings, location))
        if is_busy:
            threading.Thread(target=self._run_python_code, daemon=True).start()

    def get_usage(self) -> Usage:
        self._processes = self._processes or [psutil.Process(), *psutil.Process().children()]
        memory_bytes = sum(process.memory_info().rss for process in self._processes)
        return Usage(
            time.process_time() - self._busy_seconds,
            sum(sum(relay.cpu_times()[:2]) for relay in self._processes[1:]),
            memory_bytes - self._initial_memory_bytes,
        )

    def _run_python_code(self) -> None:
        while True:
            sum(range(10_000))
            self._busy_seconds = time.thread_time()

    async def _serve(self, settings: RunSettings, location: str) -> None:
        run = RunDescription(settings.job, settings.world_size, secrets.token_hex(16), time.time())
        clock, run_log = RunningClock(2), RunLog(open_store(location, None), run)
        server = CoordinatorServer(settings, _TIMEOUTS, run_log, clock)
        thread = DaemonThreadPool(1, "rendezvous")
        self._start_task(server.start_listening(open_rendezvous(location), thread))
        while True:
            await asyncio.sleep(1)
            server.check_timers(clock.get_time())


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
        await loop.create_connection(lambda: connection, address.get_connect_host(), address.port)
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

    def leave_run(self, round_index: int) -> None:
        self.session.leave_run(Leave(round_index), time.monotonic())

    def start_prefetch(self, state, generation) -> None:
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


class ClientHost(_EventLoopHost):
    def __init__(self, settings: RunSettings, host_index: int, host_count: int) -> None:
        super().__init__()
        gc.disable()  # A real worker's collections do not delay other workers.
        _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
        ranks = range(host_index, settings.world_size, host_count)
        self._results: asyncio.Queue[Exception | None] = asyncio.Queue()
        self._clients = [Client(settings, rank, self._results.put_nowait) for rank in ranks]
        self._start_task(self._run_timers())

    def run_operation(self, name: str, argument: object) -> float:
        """Call a `Client` method on all clients. Return the time of the last one's answer."""
        return self._start_task(self._run_operation(name, argument)).result()

    async def _run_operation(self, name: str, argument: object) -> float:
        async with asyncio.timeout(_OPERATION_TIMEOUT_SECONDS):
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
