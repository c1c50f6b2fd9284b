"""How well `assign_by_cost` balances a step, what it moves, and how long it plans.

python -m benchmarks.assignment [SUITE ...]

Efficiency is the mean rank's cost over the step's time. "Bound" is an efficiency that no assignment
exceeds, and "Greedy" that of "costliest first, to the least loaded". Every result is validated.
"""

import argparse
import heapq
import time
from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np

from benchmarks.harness.report import print_table
from exactstream.assignment.by_cost import assign_by_cost

ATTENTION_COST = 1 / 61_035  # That of a transformer with 8B parameters.
STEP_COUNT = 4
_HEADER = [
    "Case",
    "Ranks",
    "Items",
    "Microbatches",
    "Efficiency",
    "Worst step",
    "Bound",
    "Greedy",
    "Rank totals",
    "Moved",
    "CPU ms",
]

DrawLengths = Callable[[np.random.Generator, int], np.ndarray]


def create_lognormal(mean: float, sigma: float) -> DrawLengths:
    return lambda random, count: random.lognormal(np.log(mean) - sigma**2 / 2, sigma, count)


WEB, LONG = create_lognormal(4175, 1.2), create_lognormal(4175, 1.5)
OTHER_LENGTHS: dict[str, DrawLengths] = {
    "short": create_lognormal(600, 1.0),
    "uniform": lambda random, count: random.uniform(1, 6000, count),
    "Pareto": lambda random, count: 500 * (1 + random.pareto(1.2, count)),
    "bimodal": lambda random, count: (
        random.choice([200, 3000], count) * random.uniform(1, 1.2, count)
    ),
}


class Case(NamedTuple):
    name: str
    draw_lengths: DrawLengths
    sequence_length: int
    batch_size: int
    world_size: int
    unit: str = "fragment"  # Or "sequence", or "row" for documents cut to `sequence_length`.
    has_equal_counts: bool = False
    max_tokens: int | None = None
    has_random_costs: bool = False  # As from a `row_cost` that counts images.


def create_step(case: Case, seed: int) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return the costs, token counts and owners. Documents are packed end to end."""
    random, length = np.random.default_rng(seed), case.sequence_length
    if case.unit == "row":
        tokens = np.minimum(case.draw_lengths(random, case.batch_size).astype(int) + 1, length)
        sequences = np.arange(case.batch_size)
    else:
        lengths = case.draw_lengths(random, case.batch_size * length // 200 + 100)
        ends, total = (lengths.astype(int) + 1).cumsum(), case.batch_size * length
        bounds = np.union1d(ends[ends < total], np.arange(0, total + 1, length))
        tokens = np.diff(bounds)
        sequences = random.permutation(case.batch_size)[bounds[:-1] // length]
    costs = tokens + ATTENTION_COST * tokens * tokens
    if case.has_random_costs:
        costs = 1 + random.poisson(2, len(costs)) + tokens / length
    if case.unit == "sequence":
        costs, sequences = np.bincount(sequences, costs), np.arange(case.batch_size)
        tokens = np.full(case.batch_size, length)
    return costs, tokens, sequences % case.world_size


def compute_min_time(case: Case, costs: np.ndarray) -> float:
    """Return the largest of several lower bounds. None of them knows of microbatches."""
    costs, world_size = np.sort(costs), case.world_size
    sums, (count, remainder) = np.append(0, costs.cumsum()), divmod(len(costs), world_size)
    # Some rank has k + 1 of the costliest k * world_size + 1 items.
    starts = range(len(costs) - 1, -1, -world_size)
    low = max(sums[-1] / world_size, *(sums[s + k + 1] - sums[s] for k, s in enumerate(starts)))
    if case.has_equal_counts and count:
        longer_mean = sums[remainder * (count + 1)] / max(1, remainder)
        low = max(low, costs[-1] + sums[count - 1], longer_mean)
    high = 2 * low
    for _ in range(24):  # Martello and Toth: beside an item over T - e, no item of at least e fits.
        middle = (low + high) / 2
        small = costs[costs <= middle / 2]
        stops = costs.searchsorted(middle - small, "right")
        needs = (len(costs) - stops) * middle + sums[stops] - sums[costs.searchsorted(small)]
        low, high = (middle, high) if needs.max(initial=0) > world_size * middle else (low, middle)
    return float(low)


def compute_greedy_time(case: Case, costs: np.ndarray, level_count: int) -> float:
    """It ignores the token limit and the counts, and groups its bins into levels by load."""
    loads = [0.0] * (case.world_size * level_count)
    for cost in np.sort(costs)[::-1].tolist():
        heapq.heapreplace(loads, loads[0] + cost)
    return float(np.sort(loads)[:: -case.world_size].sum())


def measure_step(case: Case, seed: int, assign: Callable = assign_by_cost) -> list[float]:
    (costs, tokens, owners), world_size = create_step(case, seed), case.world_size
    durations = []
    for _ in range(3 if len(costs) > 100 else 100):
        start_time = time.process_time()
        ranks, levels, level_count = assign(
            costs,
            tokens,
            owners,
            world_size,
            has_equal_counts=case.has_equal_counts,
            max_microbatch_tokens=case.max_tokens,
        )
        durations.append(time.process_time() - start_time)
    bins, bin_count = levels * world_size + ranks, level_count * world_size
    assert np.bincount(bins, tokens).max() <= (case.max_tokens or np.inf)
    assert not case.has_equal_counts or np.ptp(np.bincount(ranks, minlength=world_size)) <= 1
    assert len(bins) < bin_count or np.bincount(bins, minlength=bin_count).all()
    loads, mean = (
        np.bincount(bins, costs, bin_count).reshape(level_count, -1),
        costs.sum() / world_size,
    )
    return [
        len(costs),
        level_count,
        mean / loads.max(axis=1).sum(),
        mean / compute_min_time(case, costs),
        mean / compute_greedy_time(case, costs, level_count),
        mean / loads.sum(axis=0).max(),
        tokens[ranks != owners].sum() / tokens.sum(),
        1e3 * np.median(durations),
    ]


def list_cases(suite: str) -> Iterator[Case]:
    web, long = Case("4,096", WEB, 4096, 2048, 0), Case("32,768", LONG, 32768, 1024, 0)
    if suite == "fragments":
        for size in (384, 688, 1000, 1016, 1024, 1200, 1536, 1800, 2048):
            yield web._replace(world_size=size)
        yield from (long._replace(world_size=size) for size in (192, 384, 512, 1024))
    elif suite == "microbatches":
        for case, sizes in ((web, (384, 512, 688, 800, 900, 1000, 1024)), (long, (192, 384, 500))):
            for count in (1, 2):
                limited = case._replace(
                    name=f"{case.name} x {count}", max_tokens=count * case.sequence_length
                )
                yield from (limited._replace(world_size=size) for size in sizes)
    elif suite == "whole-items":
        for case in (web, long, web._replace(unit="row")):
            unit = "row" if case.unit == "row" else "sequence"
            case = case._replace(name=f"{unit}s of {case.name}", unit=unit, has_equal_counts=True)
            yield from (case._replace(world_size=size) for size in (8, 64, 256, 384, 512, 1016))
            for count in (1, 2):
                yield case._replace(
                    name=f"{case.name} x {count}",
                    world_size=256,
                    max_tokens=count * case.sequence_length,
                )
            yield case._replace(
                name=f"{case.name}, any count", world_size=384, has_equal_counts=False
            )
    elif suite == "other-lengths":
        for name, draw_lengths in OTHER_LENGTHS.items():
            case = Case(name, draw_lengths, 8192, 1024, 0)
            yield from (case._replace(world_size=size) for size in (100, 500, 900))
            yield case._replace(name=f"{name} x 1", world_size=300, max_tokens=8192)
            yield case._replace(
                name=f"{name} rows", world_size=100, unit="row", has_equal_counts=True
            )
        for has_equal_counts in (True, False):
            name = "random costs x 2" + ("" if has_equal_counts else ", any count")
            case = Case(name, WEB, 4096, 2048, 0, "row", has_equal_counts, 8192, True)
            yield from (case._replace(world_size=size) for size in (16, 256))
    elif suite == "sizes":
        yield web._replace(
            name="sequences", batch_size=8, world_size=2, unit="sequence", has_equal_counts=True
        )
        for batch_size, size in (
            (16, 7),
            (64, 31),
            (512, 7),
            (8192, 4000),
            (32768, 16000),
            (120_000, 16_384),
            (120_000, 8),
        ):
            yield web._replace(batch_size=batch_size, world_size=size)
            if size > 8 or batch_size < 1000:
                yield web._replace(
                    name="4,096 x 2", batch_size=batch_size, world_size=size, max_tokens=8192
                )
        yield web._replace(
            name="rows", batch_size=250_000, world_size=16_384, unit="row", has_equal_counts=True
        )


def main() -> None:
    suites = ["fragments", "microbatches", "whole-items", "other-lengths", "sizes"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("suites", nargs="*", default=suites, metavar="SUITE", help=str(suites))
    for suite in parser.parse_args().suites:
        rows = []
        for case in list_cases(suite):
            step_count = STEP_COUNT if case.batch_size < 10_000 else 1
            results = np.array([measure_step(case, seed) for seed in range(step_count)])
            item_count, level_count, efficiency, *ratios, moved_share, milliseconds = results.mean(
                axis=0
            )
            ratios = [efficiency, results[:, 2].min(), *ratios]
            rows.append(
                [
                    case.name,
                    f"{case.world_size:,}",
                    f"{item_count:,.0f}",
                    f"{level_count:g}",
                    *(f"{ratio:.3f}" for ratio in ratios),
                    f"{moved_share:.0%}",
                    f"{milliseconds:.3g}",
                ]
            )
        print_table(suite, _HEADER, rows)


if __name__ == "__main__":
    main()
