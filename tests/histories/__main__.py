"""Checks random histories of changes, rebuilds, rollbacks and forks against the corpus.

python -m tests.histories --seed-count 500
python -m tests.histories --first-seed 17 --minimize
"""

import argparse
import logging
import os
import sys
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from tests.histories.runner import OPERATION_COUNT, minimize_history, run_history


def check_seed(arguments, seed):
    logging.disable(logging.WARNING)
    indexes = arguments.operations
    if indexes is None:
        indexes = range(arguments.operation_count)
    outcome = run_history(seed, indexes)
    if outcome.failure_kind and arguments.minimize:
        indexes, outcome = minimize_history(seed, indexes, outcome)
    if outcome.failure_kind:
        options = f"--first-seed {seed} --operations {' '.join(map(str, indexes))}"
        print(f"FAILED: python -m tests.histories {options}\n{outcome.report}", flush=True)
    return outcome


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=1)
    parser.add_argument("--operation-count", type=int, default=OPERATION_COUNT)
    parser.add_argument("--operations", type=int, nargs="*", help="apply only these, by index")
    parser.add_argument("--minimize", action="store_true", help="shorten each failing history")
    parser.add_argument("--process-count", type=int, default=4)
    arguments = parser.parse_args()
    os.environ["EXACTSTREAM_HOST"] = "127.0.0.1"
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    counts, failed_seeds = Counter(), defaultdict(list)
    with ProcessPoolExecutor(arguments.process_count) as pool:
        outcomes = pool.map(partial(check_seed, arguments), seeds)
        for seed, outcome in zip(seeds, outcomes, strict=True):
            counts += outcome.counts
            if outcome.failure_kind:
                failed_seeds[outcome.failure_kind].append(seed)
    failure_count = sum(map(len, failed_seeds.values()))
    print(f"{failure_count} of {len(seeds)} histories failed. Checked: {dict(counts)}")
    for kind, kind_seeds in failed_seeds.items():
        print(f"  {kind}: seeds {kind_seeds}")
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
