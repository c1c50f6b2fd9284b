"""Time each operation of the coordinator when all workers start it at once."""

import argparse
import os
import statistics
import tempfile
import time
from functools import partial

from benchmarks.harness.report import format_range, print_table
from benchmarks.scale.coordinator.hosts import (
    BAD_ROWS_PER_REPORT,
    ClientHost,
    CoordinatorHost,
    open_rendezvous,
)
from benchmarks.scale.hosts import HostPool
from exactstream.checkpoint.run_log import RunDescription, RunLog
from exactstream.coordination.messages import RunSettings
from exactstream.order.splits import count_positions
from exactstream.order.state import DEFAULT_SOURCE_NAME, JobSettings, SourceSettings
from exactstream.storage import open_store

_MIN_SPLIT_COUNT = 3072
_ROW_COUNT = 24_000_000_000
_STEP_SECONDS = 0.5
_STEP_COUNT = 10
_IDLE_SECONDS = 4.5  # Each worker sends one heartbeat in this time.


class Trial:
    def __init__(self, coordinator: HostPool, clients: HostPool) -> None:
        self._coordinator = coordinator
        self._clients = clients
        self._memory_bytes = 0

    def measure_operations(self, location: str) -> dict[str, float]:
        deadline = time.monotonic() + 30
        while not (address := open_rendezvous(location).find_address()):
            if time.monotonic() > deadline:
                raise TimeoutError("the coordinator published no address; check ulimit -Hn")
            time.sleep(0.01)
        join_ms = self._time_operation("join_run", address)
        step_percent, rank_percent, latencies = self._measure_cpu(self._confirm_steps)
        idle_percent, *_ = self._measure_cpu(partial(time.sleep, _IDLE_SECONDS))
        rebalance_ms = self._time_operation("rebalance_splits", _STEP_COUNT + 1)
        self._time_operation("confirm_round", _STEP_COUNT + 2)
        return {
            "Join, ms": join_ms,
            "Commit, ms": self._time_operation("commit_checkpoint", _STEP_COUNT + 2),
            "Rebalance, ms": rebalance_ms,
            "Confirmation, ms": statistics.median(latencies),
            "Slowest confirmation, ms": max(latencies),
            "Leave, ms": self._time_operation("leave_run", _STEP_COUNT + 2),
            "CPU confirming, %": step_percent,
            "Of which in rank 0, %": rank_percent,
            "CPU idle, %": idle_percent,
            "Memory, MB": self._memory_bytes / 1e6,
        }

    def _time_operation(self, name: str, argument: object) -> float:
        start_time = time.monotonic()
        stop_time = max(self._clients.call_all("run_operation", name, argument))
        usage = self._coordinator.call_all("get_usage")[0]
        self._memory_bytes = max(self._memory_bytes, usage.memory_bytes)
        return 1000 * (stop_time - start_time)

    def _confirm_steps(self) -> list[float]:
        start_time, latencies = time.monotonic(), []
        for step in range(1, _STEP_COUNT + 1):
            latencies.append(self._time_operation("confirm_round", step))
            time.sleep(max(0, start_time + step * _STEP_SECONDS - time.monotonic()))
        return latencies

    def _measure_cpu(self, function):
        """Return the percentage of a core with and without relays, and the result of `function`."""
        (before,), start_time = self._coordinator.call_all("get_usage"), time.monotonic()
        result = function()
        (after,), seconds = self._coordinator.call_all("get_usage"), time.monotonic() - start_time
        rank_percent = 100 * (after.cpu_seconds - before.cpu_seconds) / seconds
        relay_percent = 100 * (after.relay_cpu_seconds - before.relay_cpu_seconds) / seconds
        return rank_percent + relay_percent, rank_percent, result


def check_checkpoint(run_log: RunLog, worker_count: int) -> None:
    state, rebalance_round = run_log.read_resume_point().state, _STEP_COUNT + 1
    lengths = list(map(count_positions, state.split_tables[0]))
    remainders = [length - split_id - rebalance_round for split_id, length in enumerate(lengths)]
    remainders[0] = lengths[0] + _ROW_COUNT // -state.split_count  # Split 0 was exhausted.
    if max(remainders) - min(remainders) > 1:
        raise AssertionError("the committed split table is not rebalanced")
    if state.cursors[0].cursors != [i + rebalance_round + 1 for i in range(state.split_count)]:
        raise AssertionError("the committed cursors differ from the reported ones")
    if state.bad_row_counts != [worker_count * BAD_ROWS_PER_REPORT]:
        raise AssertionError(f"the checkpoint counts {state.bad_row_counts} bad rows")


def run_trial(worker_count: int, arguments: argparse.Namespace) -> dict[str, float]:
    source = SourceSettings(DEFAULT_SOURCE_NAME, "0" * 32, _ROW_COUNT)
    split_count = -(-_MIN_SPLIT_COUNT // (2 * worker_count)) * 2 * worker_count
    settings = RunSettings(JobSettings((source,), 2 * worker_count, split_count), worker_count)
    with tempfile.TemporaryDirectory(prefix="exactstream-coordinator-") as location:
        # An earlier run's checkpoint makes the join a resume.
        run_log = RunLog(open_store(location, None), RunDescription(settings.job, 1, "earlier", 0))
        run_log.commit_checkpoint(run_log.start_run(run_log.read_resume_point()).state, "null", [])
        with (
            HostPool(
                partial(CoordinatorHost, settings, location, arguments.busy, arguments.relays), 1
            ) as coordinator,
            HostPool(
                partial(ClientHost, settings), min(arguments.processes, worker_count)
            ) as clients,
        ):
            results = Trial(coordinator, clients).measure_operations(location)
        check_checkpoint(run_log, worker_count)
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, nargs="+", default=[8, 64, 256, 1024, 4096, 16384])
    parser.add_argument("--processes", type=int, default=16, help="that run the clients")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--busy", action="store_true", help="compete for the coordinator's GIL")
    parser.add_argument("--relays", type=int, help="override the number of relay processes")
    arguments = parser.parse_args()
    os.environ["EXACTSTREAM_HOST"] = "127.0.0.1"
    rows = []
    for worker_count in arguments.workers:
        trials = [run_trial(worker_count, arguments) for _ in range(arguments.repeats)]
        names = list(trials[0])
        rows.append([worker_count, *(format_range(t[name] for t in trials) for name in names)])
    print_table("Median (minimum-maximum)", ["Workers", *names], rows)


if __name__ == "__main__":
    main()
