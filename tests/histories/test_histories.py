"""Seeded histories of changes, rebuilds, rollbacks and forks. `__main__` runs more seeds."""

from collections import Counter

import pytest

from tests.histories.runner import run_history

SEED_COUNT = 10


@pytest.mark.parametrize("first_seed", [0, 10, 20])
def test_histories_deliver_exactly_the_expected_tokens(first_seed):
    counts = Counter()
    for seed in range(first_seed, first_seed + SEED_COUNT):
        outcome = run_history(seed)
        command = f"python -m tests.histories --first-seed {seed} --minimize"
        assert outcome.failure_kind is None, f"{command}\n{outcome.report}"
        counts += outcome.counts
    for name in ("skipped_tokens", "excluded_rows", "forks", "refused_repeats", "repeated_steps"):
        assert counts[name], f"no history has any {name}"
    assert counts["impossible_replays"] < SEED_COUNT / 2, "too many histories ended early"


def test_history_with_a_filtered_divided_row_is_not_refused():
    outcome = run_history(2096)
    assert outcome.failure_kind is None, outcome.report


@pytest.mark.parametrize("seed", [140, 191])
def test_history_confirms_the_deletion_of_an_erased_file(seed):
    outcome = run_history(seed)
    assert outcome.failure_kind is None, outcome.report


@pytest.mark.parametrize("seed", [150, 239, 1183, 2134, 2305, 2393])
def test_history_that_once_failed(seed):
    outcome = run_history(seed)
    assert outcome.failure_kind is None, outcome.report
