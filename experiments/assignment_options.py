"""The heuristics that were compared for assigning fragments to ranks, each by itself.

python -m experiments.assignment_options

Each cell has the mean efficiency and the CPU milliseconds. See journal/assignment-by-cost.md.
"""

import time
from functools import partial

import numpy as np

from benchmarks.assignment import STEP_COUNT, WEB, Case, compute_min_time, create_step
from benchmarks.harness.report import print_table
from exactstream.assignment import best_fit
from exactstream.assignment.by_cost import _quantize_costs, _Search
from exactstream.assignment.greedy import assign_longest_first
from exactstream.assignment.problem import Problem
from exactstream.assignment.swaps import improve_bins


def fit_in_rounds(problem, capacity):
    """Vectorized: in each round, every bin takes the costliest item that fits, roomiest first."""
    costs, bins = problem.costs, np.empty_like(problem.costs)
    items, rooms = np.arange(len(costs)), np.full(problem.world_size, capacity)
    while len(costs):
        stops = costs.searchsorted(rooms, "right")
        order = np.argsort(-stops, kind="stable")[: np.count_nonzero(stops)]
        if not len(order) or stops[order[0]] < len(costs):
            return None
        offsets = np.arange(len(order))
        chosen = np.minimum.accumulate(stops[order] + offsets) - offsets - 1
        chosen = chosen[chosen >= 0]
        bins[items[chosen]] = order[: len(chosen)]
        rooms[order[: len(chosen)]] -= costs[chosen]
        items, costs = np.delete(items, chosen), np.delete(costs, chosen)
    return bins


def fit_best(problem, capacity, is_seeded=False):
    shape = best_fit._Shape(1, is_seeded=is_seeded)
    return best_fit._pack_items(problem, shape, capacity, may_overflow=False)


def run_multifit(pack_items, problem):
    """Bisect the capacity seven times, on all items."""
    best, low = assign_longest_first(problem), problem.compute_lower_bound()
    for _ in range(7):
        capacity = (low + problem.compute_time(best)) // 2
        if (bins := pack_items(problem, capacity)) is None:
            low = capacity
        else:
            best = bins
    return best


OPTIONS = {
    "Greedy": assign_longest_first,
    "Greedy, swaps": lambda p: improve_bins(p, assign_longest_first(p), p.compute_lower_bound()),
    "Multifit in rounds": partial(run_multifit, fit_in_rounds),
    "Multifit, best fit": partial(run_multifit, fit_best),
    "Multifit, seeded best fit": partial(run_multifit, partial(fit_best, is_seeded=True)),
    "Chosen": lambda problem: _Search(problem).find_bins(),
}


def measure_options(world_size):
    case, bounds, results = (
        Case("", WEB, 4096, 2048, world_size),
        [],
        {name: [] for name in OPTIONS},
    )
    for seed in range(STEP_COUNT):
        costs, tokens, owners = create_step(case, seed)
        bounds.append(costs.sum() / world_size / compute_min_time(case, costs))
        order = np.argsort(costs, kind="stable")
        arrays = _quantize_costs(costs)[order], tokens[order], owners[order], order
        problem = Problem(*arrays, world_size, False, None)
        for name, assign in OPTIONS.items():
            start_time = time.process_time()
            bins = assign(problem)
            milliseconds = 1e3 * (time.process_time() - start_time)
            efficiency = problem.costs.sum() / world_size / problem.compute_time(bins)
            results[name].append((efficiency, milliseconds))
    cells = ["{:.3f}, {:.0f}".format(*np.mean(values, axis=0)) for values in results.values()]
    return [f"{world_size:,}", f"{np.mean(bounds):.3f}", *cells]


if __name__ == "__main__":
    rows = map(measure_options, (384, 688, 1000, 1024, 1200, 1536, 1800, 2000))
    print_table("Fragments of 2,048 sequences", ["Ranks", "Bound", *OPTIONS], rows)
