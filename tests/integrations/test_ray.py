"""Ray Train on a real cluster, which only `run_with_cluster` may start."""

from importlib.util import find_spec

import pytest

from tests.integrations import ray_jobs
from tests.integrations.jobs import assert_same_training, list_step_numbers, merge_ranks
from tests.integrations.reference import train_reference
from tests.support.loader_jobs import create_corpus
from tests.support.ray_cluster import run_with_cluster

pytestmark = pytest.mark.skipif(not find_spec("ray"), reason="ray is not installed")


def test_example_through_a_lost_node_and_a_preemption(corpus, tmp_path):
    records = run_with_cluster(ray_jobs.run_example_with_faults, corpus.index_location, tmp_path)
    steps = merge_ranks(records)
    assert_same_training(steps, train_reference(corpus))
    # Only the notice leads to a checkpoint between the steps 20 and 40.
    assert [list_step_numbers(steps, size)[0] for size in (3, 2, 1)] == [0, 20, 33]


def test_checkpointer_through_restarts_a_fork_and_a_rollback(tmp_path):
    index_location = create_corpus(tmp_path, 100, [5, 50])
    first, second = run_with_cluster(ray_jobs.run_checkpointer_cases, index_location, tmp_path)
    assert sorted(first + second) == sorted(set(range(100)) - {5, 50})
