"""Runs one machine's processes of a phase, and samples what they and their children use."""

import os
import signal
import subprocess
import sys
import time
from collections import defaultdict
from contextlib import ExitStack, suppress
from pathlib import Path

import msgspec
import psutil

_SAMPLE_SECONDS = 0.25


class RankUsage(msgspec.Struct):
    """Each of `samples` has the seconds since the phase's start, and the CPU seconds until then."""

    samples: list[tuple[float, float, float]] = []  # User and kernel.
    max_rss_bytes: int = 0  # Of any one process.
    kill_count: int = 0


class PhaseUsage(msgspec.Struct):
    """`disk_wait_seconds` and `sent_bytes` include the machine's other programs."""

    ranks: dict[int, RankUsage]
    seconds: float
    disk_wait_seconds: float
    sent_bytes: int


class PhaseRunner(ExitStack):
    """Leaving the `with` block kills the remaining processes."""

    def __init__(self, environment: dict[str, str]) -> None:
        super().__init__()
        self._environment = os.environ | environment
        self._processes: dict[int, subprocess.Popen] = {}
        self._ranks: defaultdict[int, RankUsage] = defaultdict(RankUsage)
        self._counters: defaultdict[int, dict[int, tuple]] = defaultdict(dict)  # By rank and PID.
        self._start_time, self._start_totals = time.monotonic(), _read_machine_totals()
        self.callback(lambda: list(map(self.kill_rank, list(self._processes))))

    @property
    def seconds(self) -> float:
        return time.monotonic() - self._start_time

    def start_rank(self, rank: int, arguments: list, module="exactstream", **options) -> None:
        command = [sys.executable, "-m", module, *map(str, arguments)]
        environment = self._environment | {"RANK": str(rank)}
        self._processes[rank] = subprocess.Popen(
            command, env=environment, process_group=0, **options
        )

    def kill_rank(self, rank: int) -> None:
        if process := self._processes.pop(rank, None):
            self._ranks[rank].kill_count += 1
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()

    def wait_for_exit(self, stop_seconds: float = float("inf"), *, allows_kill=False) -> None:
        """Return once all processes have succeeded, or once `seconds` reaches `stop_seconds`."""
        while self._processes and self.seconds < stop_seconds:
            time.sleep(_SAMPLE_SECONDS)
            self._sample_processes()
            for rank, process in list(self._processes.items()):
                if (code := process.poll()) is not None:
                    del self._processes[rank]
                    if code and not allows_kill:
                        raise SystemExit(
                            f"FAILED: rank {rank} of {process.args} exited with {code}"
                        )

    def get_usage(self) -> PhaseUsage:
        totals = zip(_read_machine_totals(), self._start_totals, strict=True)
        return PhaseUsage(dict(self._ranks), self.seconds, *(new - old for new, old in totals))

    def _sample_processes(self) -> None:
        children = defaultdict(list)
        for process in psutil.process_iter(["ppid"]):
            children[process.info["ppid"]].append(process.pid)
        for rank, root in self._processes.items():
            usage, counters, pids = self._ranks[rank], self._counters[rank], [root.pid]
            for pid in pids:
                pids += children[pid]
                with suppress(psutil.Error, OSError), (process := psutil.Process(pid)).oneshot():
                    counters[pid] = process.cpu_times()[:2]
                    usage.max_rss_bytes = max(usage.max_rss_bytes, _read_peak_rss_bytes(pid))
            if counters:
                seconds = map(sum, zip(*counters.values(), strict=True))
                usage.samples.append((self.seconds, *seconds))


def _read_peak_rss_bytes(pid: int) -> int:
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next((1024 * int(line.split()[1]) for line in lines if line.startswith("VmHWM:")), 0)


def _read_machine_totals() -> tuple[float, int]:
    return psutil.cpu_times().iowait, psutil.net_io_counters().bytes_sent
