"""A skip of steps with a filter that the rollback's checkpoint lacks, and so has no sample of."""

import shutil
from itertools import islice

import pytest

from exactstream import Loader, Source, TransformFactory
from exactstream.errors import TransformError
from tests.support.skip_jobs import run_steps, skip_steps


def create_filter(divisor):
    return lambda row: row["id"] % divisor != 0


def read_steps(arguments, divisor, step_count=None, is_saved=False, **other_arguments):
    source = Source(arguments["index_location"], filter=TransformFactory(create_filter, divisor))
    with Loader(**arguments | {"index_location": source}, **other_arguments) as loader:
        steps = {batch.step: batch.row_ids for batch in islice(loader, step_count)}
        if is_saved:
            loader.save_checkpoint().result()
    return steps


@pytest.mark.parametrize("evidence", ["checkpoint", "status"])
def test_skip_needs_the_filter_of_its_steps_until_a_new_version(arguments, evidence):
    _, checkpoint = run_steps(arguments, 2)
    steps = read_steps(arguments, 4, 8, is_saved=evidence == "checkpoint")
    if evidence == "checkpoint":
        shutil.rmtree(arguments["checkpoint_location"] / "status")
    skip_steps(arguments, checkpoint, range(5, 8))
    skipped_ids = {row_id for step in range(5, 8) for row_id in steps.pop(step)}
    with pytest.raises(TransformError, match=r"Start the job once with them.*the filter differs"):
        read_steps(arguments, 2)
    assert read_steps(arguments, 4, len(steps)) == steps
    with pytest.raises(TransformError, match=r"the filter differs.*a new transform_version"):
        read_steps(arguments, 2)
    steps = read_steps(arguments, 2, transform_version="2", accepted_transform_versions=[None])
    row_ids = {row_id for step in steps.values() for row_id in step}
    assert len(row_ids) > 200 and row_ids.isdisjoint(skipped_ids)
