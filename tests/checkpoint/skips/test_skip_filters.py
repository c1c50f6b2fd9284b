"""A skip of steps with a filter that the rollback's checkpoint lacks, and so has no sample of."""

import json
import shutil
import signal
import subprocess
import sys
from contextlib import suppress
from itertools import islice

import pytest
from msgspec.structs import replace

from exactstream import Loader, Source, TransformFactory, roll_back_to_checkpoint
from exactstream.checkpoint.encoding import encode_object
from exactstream.checkpoint.log import read_last_record
from exactstream.checkpoint.skips.past_runs import find_status
from exactstream.checkpoint.status import get_status_name
from exactstream.errors import ConfigurationError, StorageError, TransformError
from exactstream.storage import open_store
from tests.support.progress import save_progress
from tests.support.skip_jobs import list_row_ids, run_steps, skip_steps

KILLED_RUN = """
import json, os, signal, sys
from exactstream import Loader, Source, TransformFactory
from tests.checkpoint.skips.test_skip_filters import create_filter

arguments = json.loads(sys.argv[1])
source = Source(arguments.pop("index_location"), filter=TransformFactory(create_filter, 4))
for batch in Loader(source, **arguments):
    if batch.step == 9:
        os.kill(os.getpid(), signal.SIGKILL)
"""


def create_filter(divisor):
    return lambda row: row["id"] % divisor != 0


def read_steps(arguments, divisor, step_count=None, is_saved=False, **other_arguments):
    source = Source(arguments["index_location"], filter=TransformFactory(create_filter, divisor))
    with Loader(**arguments | {"index_location": source}, **other_arguments) as loader:
        steps = {batch.step: batch.row_ids for batch in islice(loader, step_count)}
        if is_saved:
            save_progress(loader).result()
    return steps


@pytest.mark.parametrize("evidence", ["checkpoint", "run-samples"])
def test_skip_needs_the_filter_of_its_steps_until_a_new_version(arguments, evidence):
    _, checkpoint = run_steps(arguments, 2)
    steps = read_steps(arguments, 4, 8, is_saved=evidence == "checkpoint")
    # A run that is killed before its first snapshot leaves none.
    max((arguments["checkpoint_location"] / "status").iterdir()).unlink()
    if evidence == "checkpoint":
        shutil.rmtree(arguments["checkpoint_location"] / "run-samples")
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


@pytest.mark.parametrize("later_divisor", [4, 2])
def test_killed_run_with_another_filter_makes_a_skip_ambiguous(arguments, later_divisor):
    _, checkpoint = run_steps(arguments, 2)
    read_steps(arguments, 4, 8)
    read_steps(arguments, later_divisor, 1, is_saved=True)
    store = open_store(location := arguments["checkpoint_location"])
    status = replace(find_status(store, 4), stop_step=None)  # As a killed run leaves it.
    store.write_object(get_status_name(4), encode_object(status))
    if later_divisor == 4:
        skip_steps(arguments, checkpoint, range(5, 8))
        return
    with pytest.raises(ConfigurationError, match="ambiguous"):
        skip_steps(arguments, checkpoint, range(5, 8))
    for run_number in (4, 3):
        skip = {"skip_steps": range(5, 8), "run_number": run_number}
        roll_back_to_checkpoint(location, checkpoint.checkpoint_id, **skip)
    assert len(read_last_record(store).latest.skips) == 2  # They have other rows.


@pytest.mark.parametrize("has_earlier_skip", [False, True])
def test_skip_needs_the_filter_of_a_run_that_was_killed_at_once(arguments, has_earlier_skip):
    _, checkpoint = run_steps(arguments, 2)
    steps = read_steps(arguments, 4, 8, read_only=not has_earlier_skip)
    if has_earlier_skip:  # The killed run delivers the steps that it has kept from its replay.
        skip_steps(arguments, checkpoint, range(8, 9))
    command = [sys.executable, "-c", KILLED_RUN, json.dumps(arguments, default=str)]
    assert subprocess.run(command, timeout=120).returncode == -signal.SIGKILL
    skip_steps(arguments, checkpoint, range(0))
    run_number = read_last_record(open_store(arguments["checkpoint_location"])).number - 1
    skip_steps(arguments, checkpoint, range(5, 9), run_number=run_number)
    with pytest.raises(TransformError, match="the filter differs"):
        read_steps(arguments, 2)
    assert read_steps(arguments, 4, 4) == {step: steps[step] for step in (2, 3, 4, 9)}


def test_run_that_cannot_store_its_samples_delivers_no_step(arguments):
    run_steps(arguments, 2)
    (path := arguments["checkpoint_location"] / "run-samples").touch()
    with pytest.raises(StorageError, match="run-samples"):
        read_steps(arguments, 4, 1)
    path.unlink()
    assert list(read_steps(arguments, 4, 1, is_saved=True)) == [2]
    shutil.rmtree(path)
    assert list(read_steps(arguments, 4, 1)) == [3]
    assert not path.exists()  # The checkpoint has that sample.


def test_repeated_skip_needs_no_filter_of_a_run_that_omitted_its_steps(arguments):
    _, first = run_steps(arguments, 1)
    _, second = run_steps(arguments, 2)
    steps, _ = run_steps(arguments, 6)
    skip_steps(arguments, second, range(5, 7))
    _, third = run_steps(arguments, 1, global_batch_size=8)
    skip_steps(arguments, first, range(5, 6))
    skip_steps(arguments, third, None)
    read_steps(arguments, 4, 4)
    skip_steps(arguments, first, range(5, 6))
    assert set(steps[5]).isdisjoint(list_row_ids(run_steps(arguments)[0]))


@pytest.mark.usefixtures("fails_without_step_log")
def test_skip_of_an_older_run_without_a_checkpoint_needs_its_filter(arguments):
    _, checkpoint = run_steps(arguments, 2)
    steps = read_steps(arguments, 4, 8)
    shutil.rmtree(f"{arguments['checkpoint_location']}/run-samples")  # As before format 4.
    skip_steps(arguments, checkpoint, range(5, 9))
    with suppress(TransformError):
        delivered = {i for row_ids in read_steps(arguments, 2).values() for i in row_ids}
        assert all(delivered.isdisjoint(steps[step]) for step in range(5, 9))
