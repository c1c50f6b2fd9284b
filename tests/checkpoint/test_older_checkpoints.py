"""Skips and changes of jobs whose checkpoints have format 1 or 2."""

import dataclasses
import shutil
from collections import Counter
from pathlib import Path

import pytest

from exactstream import Source, list_checkpoints, roll_back_to_checkpoint
from tests.compatibility import jobs


@pytest.fixture(params=["version_1", "version_2"])
def copy_job(request, tmp_path_factory):
    def copy_job(job_name):
        origin = Path(jobs.__file__).parent / request.param
        directory = shutil.copytree(origin, tmp_path_factory.mktemp("job") / "copy")
        return jobs.get_arguments(directory, job_name)

    return copy_job


def count_rows(steps, omitted_steps=()):
    """Count the (row ID, epoch) pairs of a result of `jobs.run_job`."""
    return Counter(
        (i[1], i[-1]) for step, items in steps if step not in omitted_steps for i in items
    )


def test_pending_skips_keep_their_rows_after_a_change(copy_job):
    expected = count_rows(jobs.run_job(copy_job("rolled_back"), 1))
    arguments = copy_job("rolled_back")
    source = Source(arguments["index_location"], epoch_count=2, excluded_row_ids=range(20))
    arguments |= {"index_location": source, "global_batch_size": 7, "epoch_count": 1}
    steps = jobs.run_job(arguments, 3, 2) + jobs.run_job(arguments, 2)
    assert count_rows(steps) == {key: 1 for key in expected if key[0] >= 20}


def test_a_new_rollback_skips_the_rows_that_the_old_run_had(copy_job):
    results = []
    for has_skips in (False, True):
        arguments = copy_job("mid_round") | {"global_batch_size": 9 if has_skips else 5}
        first = list_checkpoints(location := arguments["checkpoint_location"])[0]
        steps = range(first.step + 1, first.step + 12)
        roll_back_to_checkpoint(
            location, first.checkpoint_id, skip_steps=steps if has_skips else None
        )
        results.append(count_rows(jobs.run_job(arguments, 2), steps))
    assert results[0] == results[1]


def test_a_new_filter_keeps_the_rest_of_partly_delivered_rows(copy_job):
    def count_tokens(arguments):
        sequences = (item[2] for _, items in jobs.run_job(arguments, 2) for item in items)
        return Counter(
            token for tokens, _, bounds, _ in sequences for token in tokens[: bounds[-1]]
        )

    expected = count_tokens(copy_job("packed_mixture_tail"))
    arguments = copy_job("packed_mixture_tail")
    sources = arguments["index_location"]
    for name, source in sources.items():
        sources[name] = dataclasses.replace(source, filter=bool)
    assert count_tokens(arguments) == expected
