"""The trainer's quorum service: it decides who belongs to the job, and which steps are kept.

Like `step_barrier`, it answers while a step is computed. It therefore knows before a step ends
whether a fault will abort it, and tells the affected workers when to kill or stop themselves.
"""

import math
import random
import selectors
import socket
import sys
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from benchmarks.reference_job.churn.messages import (
    Arrival,
    ChangeEntry,
    ChurnSettings,
    ClockRequest,
    Connection,
    EndEntry,
    GroupOrder,
    HostOrder,
    HostReady,
    LogEntry,
    Release,
    StepEntry,
    WorkerReady,
    encode_message,
)
from benchmarks.reference_job.churn.schedule import (
    MACHINE_WORKER_COUNT,
    OUTAGE_SECONDS,
    PAUSE_SECONDS,
    SILENCE_SECONDS,
    ZONE_COUNT,
    Event,
)

_WAVE_COUNT = 3
_CLOSE_SECONDS = 30
_MAX_GROUP_ERROR_COUNT = 5


class Change(NamedTuple):
    name: str
    leaving: frozenset[int] = frozenset()
    joining: frozenset[int] = frozenset()
    action: str = "kill"  # What the leaving machines do.
    aborts_step: bool = False


class JobFailure(Exception):
    pass


class QuorumService:
    def __init__(self, settings: ChurnSettings, listener: socket.socket, log_path: Path) -> None:
        self._settings = settings
        self._listener = listener
        self._log_file = log_path.open("wb", buffering=0)
        self._random = random.Random(0)
        self._selector = selectors.DefaultSelector()
        self._selector.register(listener, selectors.EVENT_READ)
        self._hosts: dict[int, Connection] = {}
        self._machines: dict[Connection, int] = {}
        self._ready: dict[int, set[Connection]] = {}  # By machine that starts or is paused.
        self._paused: list[int] = []
        self._host_indices: dict[int, int] = {}  # By machine.
        self._expects_failure = False
        self._members: list[Connection] = []  # By rank.
        self._arrivals: dict[Connection, Arrival] = {}
        self._noticed: frozenset[int] = frozenset()  # They get the notice with the next release.
        self._group_number = self._step = self._zone_machine_count = 0
        self._position = None
        self._start_time = 0.0
        self._deadline = time.time() + settings.max_seconds

    def run_job(self) -> None:
        try:
            self._write_entry(EndEntry(self._run_steps()))
            self._close_workers()
        except JobFailure as error:
            self._write_entry(EndEntry(False, str(error)))
        finally:
            self._order_hosts(HostOrder("end"))

    def _run_steps(self) -> bool:
        """Return whether the job has ended, and not just the schedule."""
        while len(self._hosts) < self._settings.host_count:
            self._receive_messages()
        launch_time = time.time()
        machines = self._start_machines(self._settings.world_size // MACHINE_WORKER_COUNT)
        while not self._are_ready(machines):
            self._receive_messages()
        self._write_entry(ChangeEntry("launch", launch_time))
        self._start_group(Change("launch", joining=machines), time.time())
        changes, error_count = self._iterate_changes(), 0
        while True:
            while len(self._arrivals) < len(self._members):
                self._receive_messages()
                if self._expects_failure and time.time() > self._start_time + SILENCE_SECONDS:
                    self._drop_silent_host()
            arrivals = [self._arrivals[member] for member in self._members]
            if errors := [arrival.error for arrival in arrivals if arrival.error]:
                if (error_count := error_count + 1) > _MAX_GROUP_ERROR_COUNT:
                    raise JobFailure(f"{error_count} groups have failed: {errors[0]}")
                self._write_entry(self._summarize_step(arrivals, is_kept=False))
                name = f"GroupError on {len(errors)} workers: {errors[0][:200]}"
                self._write_entry(ChangeEntry(name, time.time()))
                self._start_group(Change(name, aborts_step=True), time.time())
            elif any(arrival.is_end for arrival in arrivals):
                if not all(arrival.is_end for arrival in arrivals):
                    raise JobFailure(f"the job has ended on only some ranks at step {self._step}")
                return True
            elif (change := next(changes, False)) is False:
                return False
            else:
                self._finish_step(arrivals, change)

    def _drop_silent_host(self) -> None:
        """Abort the step if all missing members are on one host."""
        missing = (member for member in self._members if member not in self._arrivals)
        if len(hosts := {self._host_indices[self._machines[member]] for member in missing}) != 1:
            return
        lost = [m for m in self._members if self._host_indices[self._machines[m]] in hosts]
        self._members = [member for member in self._members if member not in lost]
        arrivals = [self._arrivals[member] for member in self._members]
        self._write_entry(self._summarize_step(arrivals, is_kept=False))
        for connection in (*lost, self._hosts.pop(hosts.pop())):
            self._close_connection(connection)
        self._expects_failure, name = False, f"fail:{len(lost)}"
        self._write_entry(ChangeEntry(name, time.time()))
        self._start_group(Change(name, aborts_step=True), time.time())

    def _finish_step(self, arrivals: list[Arrival], change: Change | None) -> None:
        if {arrival.step for arrival in arrivals} != {self._step}:
            raise JobFailure(f"a rank has delivered another step than {self._step}")
        entry = self._summarize_step(arrivals, is_kept=not (change and change.aborts_step))
        self._write_entry(entry)
        end_time = entry.release_time
        if entry.is_kept:
            self._step, self._position = self._step + 1, arrivals[0].position
        else:
            end_time = self._random.uniform(time.time(), max(time.time(), end_time))
        if change:
            lost = (a for m, a in self._arrivals.items() if self._machines[m] in change.leaving)
            lost_bytes = sum(arrival.buffered_bytes for arrival in lost)
            self._write_entry(ChangeEntry(change.name, end_time, lost_bytes))
        if change and (change.leaving or change.joining or change.aborts_step):
            self._start_group(change, end_time)
            return
        self._start_time, self._arrivals = end_time, {}
        actions = ("log" * self._expects_failure, "notice")
        releases = [encode_message(Release(end_time, action)) for action in actions]
        for member in self._members:
            with suppress(OSError):  # The next barrier shows a lost member.
                member.socket.sendall(releases[self._machines[member] in self._noticed])
        self._noticed = frozenset()

    def _start_group(self, change: Change, end_time: float) -> None:
        by_machine: dict[int, list[Connection]] = {}
        for member in self._members:
            if (machine := self._machines[member]) in change.leaving:
                member.send_message(Release(end_time, change.action))
            else:
                by_machine.setdefault(machine, []).append(member)
        survivors = {member for members in by_machine.values() for member in members}
        if change.action == "pause":
            self._paused += change.leaving
            self._ready |= {machine: set() for machine in change.leaving}
        by_machine |= {machine: list(self._ready.pop(machine)) for machine in change.joining}
        machines = self._random.sample(sorted(by_machine), len(by_machine))  # Ranks are not stable.
        self._members = [member for machine in machines for member in by_machine[machine]]
        self._group_number, self._arrivals = self._group_number + 1, {}
        self._start_time = max(end_time, time.time()) + PAUSE_SECONDS
        for rank, member in enumerate(self._members):
            save_time = end_time if member in survivors and not change.aborts_step else None
            fields = (self._group_number, rank, len(self._members), self._step, self._position)
            member.send_message(GroupOrder(save_time, self._start_time, *fields))

    def _summarize_step(self, arrivals: list[Arrival], is_kept: bool) -> StepEntry:
        times, waits, durations, useful = np.transpose(
            [(a.time, a.wait_seconds, a.compute_seconds, a.useful_seconds) for a in arrivals]
        )
        is_first, phase_times, late_machines = bool(arrivals[0].phase_times), [], Counter()
        ready_times = times - self._start_time  # If no wake-up were late.
        if is_first:
            phases = np.column_stack([[a.phase_times for a in arrivals], times])
            phase_times = np.percentile(phases, [50, 90, 100], axis=0).T.tolist()
            late_ranks = np.flatnonzero(times >= phase_times[-1][1])
            late_machines.update(self._machines[self._members[rank]] for rank in late_ranks)
        else:
            ready_times = waits - self._settings.job.overlap_seconds
        return StepEntry(
            self._group_number,
            self._step,
            len(arrivals),
            self._start_time,
            float(times.max()),
            float((times.clip(self._start_time) + durations).max()),
            float(durations.max()),
            float(durations.mean()),
            float(useful.mean()),
            float((ready_times.clip(0) + durations).max() - durations.max()),
            float(np.median(waits)),
            float(waits.max()),
            self._machines[self._members[waits.argmax()]],
            phase_times,
            dict(late_machines),
            is_kept,
        )

    def _iterate_changes(self) -> Iterator[Change | None]:
        """Yield once for each step."""
        settings = self._settings
        change_time = time.time()
        for event in settings.events:
            change_time += settings.change_seconds
            yield from self._run_event(event, change_time)
            change_time = time.time() + OUTAGE_SECONDS * (event.action == "outage")
        yield from _wait_until(change_time + settings.change_seconds)
        while settings.job.epoch_count and settings.job.setup.loader_name != "null":
            yield None

    def _run_event(self, event: Event, change_time: float) -> Iterator[Change | None]:
        settings, name = self._settings, ":".join(filter(None, event))
        if event.action in ("join", "return"):
            yield from self._add_machines(event, name, change_time)
            return
        if event.action == "notice":
            yield from _wait_until(change_time - settings.notice_seconds)
            self._noticed = leaving = self._choose_machines(event)
            yield from _wait_until(time.time() + settings.notice_seconds)
            yield Change(name, leaving)
            return
        if event.action == "fail":
            self._expects_failure = True
            while self._expects_failure:
                yield None
            return
        yield from _wait_until(change_time)
        if event.action in ("kill", "pause"):
            leaving = self._choose_machines(event)
            lost = [a for m, a in self._arrivals.items() if self._machines[m] in leaving]
            if count := sum(arrival.hosts_coordinator for arrival in lost):
                has_leader = any(arrival.hosts_leader for arrival in lost)
                name += f" ({'the leader and ' * has_leader}{count - has_leader} standbys)"
            yield Change(name, leaving, action=event.action, aborts_step=True)
        else:
            if event.action == "outage":
                self._order_hosts(HostOrder("outage"))
            yield Change(event.action, aborts_step=event.action == "abort")

    def _add_machines(self, event: Event, name: str, change_time: float) -> Iterator[Change | None]:
        is_zone = event.size == "zone"
        count = self._zone_machine_count if is_zone else int(event.size) // MACHINE_WORKER_COUNT
        wave_count = min(count, _WAVE_COUNT) if event.action == "return" else 1
        wave_seconds = self._settings.change_seconds / 6
        for index, wave in enumerate(np.array_split(range(count), wave_count)):
            yield from _wait_until(change_time + (index - 1) * wave_seconds)
            machines = self._start_machines(len(wave))
            yield from _wait_until(change_time + index * wave_seconds)
            while not self._are_ready(machines):
                yield None
            yield Change(name + f" (wave {index + 1})" * (wave_count > 1), joining=machines)

    def _choose_machines(self, event: Event) -> frozenset[int]:
        machines = sorted({self._machines[member] for member in self._members})
        hosts = {self._machines[m]: a for m, a in self._arrivals.items() if a.hosts_coordinator}
        leaders = {self._machines[m] for m, a in self._arrivals.items() if a.hosts_leader}
        targets = {"": set(), "leader": leaders, "coordinators": set(hosts)}[event.target]
        if event.size == "zone":
            zone = min(targets, default=self._random.choice(machines)) % ZONE_COUNT
            leaving = frozenset(machine for machine in machines if machine % ZONE_COUNT == zone)
            self._zone_machine_count = len(leaving)
            return leaving
        self._random.shuffle(machines)
        count = int(event.size) // MACHINE_WORKER_COUNT
        # Without a target, one machine is never the leader's.
        machines.sort(key=lambda m: (m not in targets, count == 1 and m in leaders))
        return frozenset(machines[: min(max(count, len(targets)), len(machines) - 1)])

    def _start_machines(self, count: int) -> frozenset[int]:
        machines, self._paused = self._paused[:count], self._paused[count:]
        orders = [HostOrder("continue", machine) for machine in machines]
        used = {*self._ready, *(self._machines[member] for member in self._members)}
        for machine in sorted(set(range(len(used) + count)) - used)[: count - len(machines)]:
            self._ready[machine] = set()
            orders.append(HostOrder("start", machine))
        hosts = sorted(self._hosts)
        hosts = hosts[1:] or hosts  # This service needs the first host's cores.
        machine_counts = Counter(self._host_indices[machine] for machine in used)
        for order in orders:
            if order.action == "start":
                self._host_indices[order.machine] = host = min(
                    hosts, key=machine_counts.__getitem__
                )
                machine_counts[host] += 1
            self._hosts[self._host_indices[order.machine]].send_message(order)
        return frozenset(order.machine for order in orders)

    def _are_ready(self, machines: frozenset[int]) -> bool:
        return all(len(self._ready[machine]) == MACHINE_WORKER_COUNT for machine in machines)

    def _receive_messages(self) -> None:
        if time.time() > self._deadline:
            absent = {self._machines[m] for m in self._members if m not in self._arrivals}
            raise JobFailure(f"timeout at step {self._step}, waiting for machines {sorted(absent)}")
        for key, _ in self._selector.select(0.2):
            if key.fileobj is self._listener:
                connection = Connection(self._listener.accept()[0])
                self._selector.register(connection.socket, selectors.EVENT_READ, connection)
                continue
            try:
                self._handle_message(key.data, key.data.receive_message())
            except ConnectionError:
                self._remove_connection(key.data)

    def _handle_message(self, connection: Connection, message) -> None:
        if isinstance(message, Arrival) and message.group_number == self._group_number:
            self._arrivals[connection] = message
        elif isinstance(message, ClockRequest):
            connection.send_message(Release(time.time()))
        elif isinstance(message, HostReady):
            self._hosts[message.host_index] = connection
        else:  # A new worker, or a paused one that has continued in its old group.
            if isinstance(message, WorkerReady):
                self._machines[connection] = message.machine
            self._ready[self._machines[connection]].add(connection)

    def _close_connection(self, connection: Connection) -> None:
        if connection.socket.fileno() >= 0:
            self._selector.unregister(connection.socket)
            connection.socket.close()

    def _remove_connection(self, connection: Connection) -> None:
        self._close_connection(connection)
        is_needed = connection in self._members or connection in self._hosts.values()
        if is_needed and not self._expects_failure:
            machine = self._machines.get(connection, "a host")
            raise JobFailure(f"a survivor has exited at step {self._step}, on machine {machine}")

    def _close_workers(self) -> None:
        for member in self._members:
            member.send_message(Release(self._start_time, "close"))
        members, self._members, self._deadline = self._members, [], math.inf
        deadline = time.time() + _CLOSE_SECONDS
        while machines := [self._machines[m] for m in members if m.socket.fileno() >= 0]:
            if time.time() > deadline:
                raise JobFailure(f"workers do not exit, by machine: {Counter(machines)}")
            self._receive_messages()

    def _order_hosts(self, order: HostOrder) -> None:
        for index in sorted(self._hosts, reverse=True):  # At the end, the first kills this service.
            with suppress(OSError):
                self._hosts[index].send_message(order)

    def _write_entry(self, entry: LogEntry) -> None:
        self._log_file.write(msgspec.json.encode(entry) + b"\n")
        if not isinstance(entry, StepEntry):
            print(f"{time.strftime('%X')} step {self._step}: {entry}", flush=True)
        elif entry.phase_times or entry.loader_seconds > 0.25:
            print(
                f"{time.strftime('%X')} step {entry.step}: {entry.world_size} workers lost "
                f"{entry.loader_seconds:.3f} s, most on machine {entry.slowest_machine}",
                flush=True,
            )


def _wait_until(end_time: float) -> Iterator[None]:
    yield None
    while time.time() < end_time:
        yield None


if __name__ == "__main__":
    directory = Path(sys.argv[2])
    churn = msgspec.json.decode((directory / "settings").read_bytes(), type=ChurnSettings)
    QuorumService(churn, socket.socket(fileno=int(sys.argv[1])), directory / "quorum").run_job()
