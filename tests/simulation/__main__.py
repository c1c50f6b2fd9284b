"""Run seeded fault schedules against the coordination protocol and the commit log."""

import argparse
import os
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from itertools import repeat

from tests.simulation.elastic.live_weights import WeightSimulation
from tests.simulation.elastic.simulation import ElasticSimulation
from tests.simulation.runner import Summary, run_schedules
from tests.simulation.simulation import Simulation

_SEEDS_PER_TASK = 25


def replay_schedule(simulation):
    try:
        simulation.run_schedule()
    finally:
        print(simulation.format_trace())


def print_counts(title, counts):
    print(f"\n{title}")
    for name, count in sorted(counts.items()):
        print(f"{count:12,}  {name}")


def run_in_parallel(seeds, simulation_type, process_count):
    summary, start_time = Summary(), time.monotonic()
    tasks = [seeds[i : i + _SEEDS_PER_TASK] for i in range(0, len(seeds), _SEEDS_PER_TASK)]
    with ProcessPoolExecutor(process_count) as executor:
        for result in executor.map(run_schedules, tasks, repeat(simulation_type)):
            summary.add_summary(result)
            for failure in result.failures:
                print(failure, flush=True)
    state_counts, kind_counts = summary.count_faults()
    print_counts("Faults by protocol state", state_counts)
    print_counts("Faults by kind", kind_counts)
    print_counts("Totals", summary.statistics)
    print(
        f"\n{len(seeds):,} schedules, {state_counts.total():,} faults in "
        f"{len(summary.fault_counts)} (state, kind) pairs, {len(summary.failures)} failures, "
        f"{time.monotonic() - start_time:.0f} s, {sum(os.times()[:4]):.0f} CPU-seconds"
    )
    return summary


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.simulation", description=__doc__)
    parser.add_argument("--seed", type=int, help="replay one schedule and print its events")
    parser.add_argument("--elastic", action="store_true", help="simulate jobs that resize in place")
    parser.add_argument("--weights", action="store_true", help="also change their weights live")
    parser.add_argument("--verbose", action="store_true", help="also print elastic messages")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--schedule-count", type=int, default=100_000)
    parser.add_argument("--process-count", type=int, default=min(12, os.cpu_count()))
    arguments = parser.parse_args()
    simulation_type = ElasticSimulation if arguments.elastic else Simulation
    simulation_type = WeightSimulation if arguments.weights else simulation_type
    if arguments.seed is not None:
        simulation_type.is_verbose = arguments.verbose
        replay_schedule(simulation_type(arguments.seed))
        return 0
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.schedule_count)
    return 1 if run_in_parallel(seeds, simulation_type, arguments.process_count).failures else 0


if __name__ == "__main__":
    sys.exit(main())
