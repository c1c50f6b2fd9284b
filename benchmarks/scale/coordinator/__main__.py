"""Time each operation of the coordinator when all workers start it at once."""

import argparse
import os
import statistics
import tempfile
import time
from contextlib import contextmanager
from functools import partial

from benchmarks.harness.report import format_range, print_table
from benchmarks.scale.coordinator.hosts import (
    BAD_ROWS_PER_REPORT,
    ClientHost,
    RankZeroHost,
    read_usage,
)
from benchmarks.scale.coordinator.trainer import STEP_SECONDS
from benchmarks.scale.hosts import HostPool
from exactstream.checkpoint.run_log import RunLog, RunLogSettings
from exactstream.coordination.messages import RunSettings
from exactstream.order.settings import DEFAULT_SOURCE_NAME, JobSettings, SourceSettings
from exactstream.order.splits import count_positions
from exactstream.storage import open_store

_MIN_SPLIT_COUNT = 3072
_ROW_COUNT = 24_000_000_000
_STEP_COUNT = 10
_CHECKPOINT_INTERVAL = 20
_IDLE_SECONDS = 4.5  # Each worker sends one heartbeat in this time.


class Trial:
    def __init__(self, coordinator: HostPool, clients: HostPool) -> None:
        self._coordinator = coordinator
        self._clients = clients
        self._memory_bytes = 0

    def measure_operations(self, location: str) -> dict[str, float]:
        join_ms = self._time_operation("join_run", location)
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
        self._coordinator.call_all("start_operation", name, argument)
        stop_times = self._clients.call_all("run_operation", name, argument)
        stop_time = max(stop_times + self._coordinator.call_all("wait_for_operation"))
        usage = self._read_usage()
        self._memory_bytes = max(self._memory_bytes, usage.memory_bytes)
        return 1000 * (stop_time - start_time)

    def _read_usage(self):
        return read_usage(*self._coordinator.call_all("get_own_usage")[0])

    def _confirm_steps(self) -> list[float]:
        start_time, latencies = time.monotonic(), []
        for step in range(1, _STEP_COUNT + 1):
            latencies.append(self._time_operation("confirm_round", step))
            time.sleep(max(0, start_time + step * STEP_SECONDS - time.monotonic()))
        return latencies

    def _measure_cpu(self, function):
        """Return the percentage of a core in all and in rank 0, and the result of `function`."""
        before, start_time = self._read_usage(), time.monotonic()
        result = function()
        after, seconds = self._read_usage(), time.monotonic() - start_time
        rank_percent = 100 * (after.cpu_seconds - before.cpu_seconds) / seconds
        child_percent = 100 * (after.child_cpu_seconds - before.child_cpu_seconds) / seconds
        return rank_percent + child_percent, rank_percent, result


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


@contextmanager
def start_hosts(worker_count: int, arguments: argparse.Namespace):
    """Yield a checkpoint location, a log on it, rank 0's host and the other ranks' hosts."""
    source = SourceSettings(DEFAULT_SOURCE_NAME, "0" * 32, _ROW_COUNT)
    split_count = -(-_MIN_SPLIT_COUNT // (2 * worker_count)) * 2 * worker_count
    settings = RunSettings(JobSettings((source,), 2 * worker_count, split_count), worker_count)
    with tempfile.TemporaryDirectory(prefix="exactstream-coordinator-") as location:
        # An earlier run's checkpoint makes the join a resume.
        run_log = RunLog(open_store(location, None), RunLogSettings(settings.job, 1, "earlier", 0))
        run_log.commit_checkpoint(run_log.start_run(run_log.read_resume_point()).state, "null", [])
        choices = (arguments.busy, arguments.in_process, arguments.relays)
        client_host_count = min(arguments.processes, worker_count - 1)
        with (
            HostPool(partial(RankZeroHost, settings, *choices), 1) as coordinator,
            HostPool(partial(ClientHost, settings), client_host_count) as clients,
        ):
            yield location, run_log, coordinator, clients


def run_trial(worker_count: int, arguments: argparse.Namespace) -> dict[str, float]:
    with start_hosts(worker_count, arguments) as (location, run_log, coordinator, clients):
        results = Trial(coordinator, clients).measure_operations(location)
        coordinator.call_all("close")
        check_checkpoint(run_log, worker_count)
    return results


def measure_step_cost(worker_count: int, arguments: argparse.Namespace) -> dict[str, float]:
    steps = range(1, arguments.training_steps + 1)
    with start_hosts(worker_count, arguments) as (location, run_log, coordinator, clients):
        coordinator.call_all("start_operation", "join_run", location)
        clients.call_all("run_operation", "join_run", location)
        coordinator.call_all("load_model")
        schedule = (
            steps,
            (arguments.report_interval, _CHECKPOINT_INTERVAL),
            time.monotonic() + 0.2,
        )
        clients.call_all("report_steps", *schedule)
        (blocked_seconds,) = coordinator.call_all("train_steps", *schedule)
        saved_step = run_log.read_resume_point().state.step
    if saved_step != steps[-1] - steps[-1] % _CHECKPOINT_INTERVAL:
        raise AssertionError(f"the last checkpoint is at step {saved_step} of {steps[-1]}")
    return {
        "Mean, ms a step": 1000 * statistics.mean(blocked_seconds),
        "Median, ms": 1000 * statistics.median(blocked_seconds),
        "Worst step, ms": 1000 * max(blocked_seconds),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, nargs="+", default=[8, 64, 256, 1024, 4096, 16384])
    parser.add_argument("--processes", type=int, default=16, help="that run the clients")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--busy", action="store_true", help="train in rank 0 all the time")
    parser.add_argument("--relays", type=int, help="override the number of relay processes")
    parser.add_argument("--in-process", action="store_true", help="coordinate inside rank 0")
    parser.add_argument("--training-steps", type=int, help="measure what a step of rank 0 loses")
    parser.add_argument("--report-interval", type=int, default=1, help="in training steps")
    arguments = parser.parse_args()
    measure = measure_step_cost if arguments.training_steps else run_trial
    os.environ["EXACTSTREAM_HOST"] = "127.0.0.1"
    rows = []
    for worker_count in arguments.workers:
        trials = [measure(worker_count, arguments) for _ in range(arguments.repeats)]
        names = list(trials[0])
        rows.append([worker_count, *(format_range(t[name] for t in trials) for name in names)])
    print_table("Median (minimum-maximum)", ["Workers", *names], rows)


if __name__ == "__main__":
    main()
