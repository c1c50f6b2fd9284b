"""One elastic worker: the loop of the examples, with a sleep and the quorum service as its step."""

import faulthandler
import importlib
import json
import os
import resource
import signal
import socket
import sys
import time
from contextlib import suppress
from pathlib import Path

from benchmarks.reference_job import records
from benchmarks.reference_job.churn.messages import (
    Arrival,
    Connection,
    GroupOrder,
    Release,
    WorkerReady,
)
from benchmarks.reference_job.job import STEP_SECONDS, Job
from benchmarks.reference_job.records import encode_record
from benchmarks.reference_job.step_model import TOKEN_SECONDS, compute_item_seconds
from benchmarks.reference_job.worker import encode_batch
from exactstream.errors import GroupError

_GROUP_TIMEOUT_SECONDS = 60
_CLOSE_SECONDS = 20  # A worker that takes longer prints its stacks.
_METRICS_INTERVAL = 10


def _list_descendants(process_id: int) -> list[int]:
    """psutil reads all processes of the host, which delayed the kill of a zone by up to 1 s."""
    children = []
    for path in Path(f"/proc/{process_id}/task").glob("*/children"):
        with suppress(OSError):  # The thread has ended.
            children += map(int, path.read_text().split())
    return [*children, *(other for child in children for other in _list_descendants(child))]


class JoinTimer:
    """Observes the loader's internals for the time table. It changes nothing."""

    def __init__(self) -> None:
        from exactstream.elastic.member.member import MemberSession
        from exactstream.elastic.messages import GroupEvent, GroupStart, MemberPlans
        from exactstream.exchange.fetcher import ItemFetcher

        self.times: dict[str, float] = {}
        self._session = None
        receive_message, fetch_batch = MemberSession.receive_message, ItemFetcher.fetch_batch

        def record_message(session, link, message, now) -> None:
            self._session = session
            if isinstance(message, GroupStart):
                self.times = {"start": time.time()}
            elif isinstance(message, GroupEvent) and isinstance(message.message, MemberPlans):
                self.times.setdefault("plan", time.time())
            receive_message(session, link, message, now)

        async def record_items(*arguments):
            times, items = self.times, await fetch_batch(*arguments)
            times.setdefault("items", time.time())
            return items

        MemberSession.receive_message, ItemFetcher.fetch_batch = record_message, record_items

    def get_roles(self) -> tuple[bool, bool]:
        """Return whether this worker hosts a coordinator, and whether that leads."""
        links = self._session and self._session._coordinators
        hosted_id = links and links.hosted_id
        return bool(hosted_id), bool(hosted_id) and hosted_id == links.leader_id


class ChurnWorker:
    def __init__(self, job: Job, loader, timer: JoinTimer, log_file, clock_offset: float) -> None:
        self._job, self._loader, self._timer, self._log_file = job, loader, timer, log_file
        self._clock_offset = clock_offset
        self._batch = self._logged_batch = self._group = None
        self._buffered_bytes = 0

    def run_steps(self, quorum: Connection) -> None:
        while True:
            order = quorum.receive_message()
            self._log_batch()  # All ranks have their batches by now, so this delays no `next`.
            if isinstance(order, GroupOrder):
                quorum.send_message(self._join_group(order))
            elif order.action == "close":
                return
            else:
                self._wait_for_release(order)
                arrival = self._take_batch(self._get_time())
                if order.action == "log":
                    self._log_batch()
                quorum.send_message(arrival)

    def _get_time(self) -> float:
        return time.time() + self._clock_offset

    def _sleep_until(self, end_time: float) -> None:
        time.sleep(max(0, end_time - self._get_time()))

    def _wait_for_release(self, release: Release) -> None:
        if release.action == "notice":
            self._loader.announce_departure()
        if release.action in ("kill", "pause"):
            children = _list_descendants(os.getpid())
            self._sleep_until(release.time)
            for process_id in (*children, os.getpid()):
                with suppress(ProcessLookupError):
                    os.kill(
                        process_id, signal.SIGKILL if release.action == "kill" else signal.SIGSTOP
                    )
        self._sleep_until(release.time - self._job.overlap_seconds)

    def _join_group(self, order: GroupOrder) -> Arrival:
        self._group = order
        if order.save_time is not None:
            self._sleep_until(order.save_time)
            with suppress(GroupError):
                self._save_checkpoint()
        self._batch, self._timer.times = None, {}
        self._log_file.write(encode_record(records.GROUP_RECORD, order.step, order.group_number))
        self._sleep_until(order.join_time)
        arrival = self._take_batch(call_time := self._get_time(), order)
        times = [self._timer.times.get(name) for name in ("start", "plan", "items")]
        times = [value + self._clock_offset if value else arrival.time for value in times]
        arrival.phase_times = [call_time, *times]
        return arrival

    def _take_batch(self, call_time: float, join: GroupOrder | None = None) -> Arrival:
        error = ""
        try:
            if join:
                self._loader.join_group(
                    group_id=join.group_number,
                    rank=join.rank,
                    world_size=join.world_size,
                    step=join.step,
                    position=join.position if self._job.setup.is_elastic else None,
                    timeout_seconds=_GROUP_TIMEOUT_SECONDS,
                )
            self._save_checkpoint()
            self._batch = batch = next(self._loader, None)
        except GroupError as group_error:
            self._batch, batch, error = None, None, str(group_error)
        now, number = self._get_time(), self._group.group_number
        if batch is None:
            return Arrival(number, -1, now, now - call_time, is_end=not error, error=error)
        seconds = padding_seconds = 0.0
        if self._job.step_model == "batch":
            seconds = sum(compute_item_seconds(row, self._job.variant) for row in batch.rows)
            padding_seconds = TOKEN_SECONDS * sum(
                getattr(row, "padding_token_count", 0) for row in batch.rows
            )
        return Arrival(
            *(number, batch.step, now, now - call_time),
            float(seconds) if self._job.step_model == "batch" else STEP_SECONDS,
            float(seconds - padding_seconds),
            *self._timer.get_roles(),
            self._buffered_bytes,
            position=None if self._group.rank else batch.next_position,
        )

    def _save_checkpoint(self) -> None:
        def record_outcome(future) -> None:
            values = (time.perf_counter() - save_time, not future.exception())
            self._log_file.write(encode_record(records.COMMIT_RECORD, step, *values))

        batch, interval = self._batch, self._job.checkpoint_interval
        if batch is not None and (batch.is_last_in_epoch or (batch.step + 1) % interval == 0):
            step, save_time = batch.step + 1, time.perf_counter()
            self._loader.save_checkpoint(after_batch=batch).add_done_callback(record_outcome)

    def _log_batch(self) -> None:
        batch, logged, self._logged_batch = self._batch, self._logged_batch, self._batch
        if batch is not None and batch is not logged and self._job.setup.loader_name != "null":
            self._log_file.write(encode_batch(batch, self._job, [batch.rows], [0]))
            if batch.step % _METRICS_INTERVAL == 0:
                self._buffered_bytes = self._loader.get_metrics().prefetched_byte_count


def run_worker(
    job_fields: list,
    pool_directory: str,
    log_path: str,
    quorum_address: list,
    machine: int,
    local_rank: int,
    clock_offset: float,
) -> None:
    resource.setrlimit(
        resource.RLIMIT_NOFILE, (1024, resource.getrlimit(resource.RLIMIT_NOFILE)[1])
    )
    socket.gethostname = lambda: f"machine-{machine}"  # Several machines share a host.
    quorum, job = Connection(socket.create_connection(tuple(quorum_address))), Job(*job_fields)
    module = importlib.import_module(f"benchmarks.reference_job.{job.setup.loader_name}_loader")
    timer, log_file = JoinTimer(), Path(log_path).open("ab", buffering=0)  # noqa: SIM115
    with module.create_loader(job, pool_directory, elastic=True) as loader:
        quorum.send_message(WorkerReady(machine, local_rank))
        with suppress(ConnectionError):  # The service has dropped this host, or reports the exit.
            ChurnWorker(job, loader, timer, log_file, clock_offset).run_steps(quorum)
        faulthandler.dump_traceback_later(_CLOSE_SECONDS)
    os._exit(0)  # The exit code is then known when the quorum service sees the connection close.


if __name__ == "__main__":
    run_worker(**json.loads(sys.argv[1]))
