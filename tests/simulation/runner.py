"""Runs many schedules, and sums up their coverage."""

import logging
from collections import Counter
from dataclasses import dataclass, field

from tests.simulation.simulation import Simulation


@dataclass
class Summary:
    fault_counts: Counter = field(default_factory=Counter)  # By (state, fault).
    statistics: Counter = field(default_factory=Counter)
    failures: list = field(default_factory=list)

    def add_summary(self, other):
        self.fault_counts.update(other.fault_counts)
        self.statistics.update(other.statistics)
        self.failures += other.failures

    def count_faults(self):
        """Return the fault counts by protocol state, and by fault."""
        state_counts, kind_counts = Counter(), Counter()
        for (state, fault), count in self.fault_counts.items():
            state_counts[state] += count
            kind_counts[fault] += count
        return state_counts, kind_counts


def run_schedules(seeds, simulation_type=Simulation):
    summary = Summary()
    logging.disable(logging.WARNING)  # The coordinator logs each injected storage error.
    try:
        for seed in seeds:
            simulation, failures = simulation_type(seed), []
            try:
                simulation.run_schedule()
            except Exception as error:
                failures = [
                    f"{type(error).__name__}: {str(error)[:400]}\n"
                    f"  replay: python -m tests.simulation {simulation.command_flag}--seed {seed}"
                ]
            summary.add_summary(Summary(simulation.faults.counts, simulation.statistics, failures))
    finally:
        logging.disable(logging.NOTSET)
    return summary
