"""Which run gives skipped steps their rows, if several continued the checkpoint."""

import json
import subprocess
import sys
from itertools import islice

import pytest

from exactstream import Loader, Source, roll_back_to_checkpoint
from exactstream.cli import main
from exactstream.errors import (
    ConfigurationError,
    DamagedCheckpointError,
    RolledBackError,
    TooManyBadRowsError,
    TransformError,
)
from tests.support.loader_jobs import create_corpus, run_ranks
from tests.support.progress import save_state
from tests.support.skip_jobs import list_row_ids, run_steps, skip_steps

KILLED_PROGRAM = """
import ast, itertools, json, os, signal, sys
from exactstream import Loader
loader = Loader(**ast.literal_eval(sys.argv[1]))
steps = [(batch.step, batch.row_ids) for batch in itertools.islice(loader, int(sys.argv[2]))]
print(json.dumps([loader.run_number, steps]), flush=True)
os.kill(os.getpid(), signal.SIGKILL)
"""


def run_until_killed(arguments, step_count, **changes):
    """Return the run number and the row IDs by step of a run that leaves no status snapshot."""
    locations = {name: str(arguments[name]) for name in ("index_location", "checkpoint_location")}
    keywords = repr(arguments | locations | changes)
    command = [sys.executable, "-c", KILLED_PROGRAM, keywords, str(step_count)]
    run_number, steps = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)
    (arguments["checkpoint_location"] / f"status/{run_number:012d}").unlink(missing_ok=True)
    return run_number, dict(steps)


def run_without_saving(arguments, step_count, **changes):
    with Loader(**arguments | changes) as loader:
        assert loader.run_number
        return {batch.step: batch.row_ids for batch in islice(loader, step_count)}


def check_withheld_rows(arguments, consumed_steps, defining_steps, skipped_steps, **changes):
    skipped = {step: defining_steps[step] for step in skipped_steps}
    steps = consumed_steps | run_steps(arguments, **changes)[0]
    assert steps.keys().isdisjoint(skipped)
    assert list_row_ids(steps | skipped) == [i for i in range(600) if i % 50]


def reject_row(row):
    raise KeyError("no such column")


@pytest.mark.parametrize("step_count", [0, 1, 4])
@pytest.mark.parametrize("is_first_run_killed", [False, True])
def test_a_run_that_closed_before_the_steps_is_ignored(arguments, step_count, is_first_run_killed):
    consumed, checkpoint = run_steps(arguments, 2)
    if is_first_run_killed:
        _, original = run_until_killed(arguments, 8)
    else:
        original = run_without_saving(arguments, 8)
    run_without_saving(arguments, step_count, global_batch_size=5)
    skip_steps(arguments, checkpoint, range(6, 9))
    check_withheld_rows(arguments, consumed, original, range(6, 9), global_batch_size=5)


def test_a_failed_launch_of_several_ranks_is_ignored(arguments):
    consumed, checkpoint = run_steps(arguments, 2)
    _, original = run_until_killed(arguments, 8)
    keywords = arguments | {"global_batch_size": 32, "transform": reject_row}
    with pytest.raises(TooManyBadRowsError):
        run_ranks(3, list, keywords.pop("index_location"), **keywords)
    skip_steps(arguments, checkpoint, range(6, 9))
    check_withheld_rows(arguments, consumed, original, range(6, 9))


def test_a_launch_whose_state_is_refused_is_ignored(arguments):
    consumed, checkpoint = run_steps(arguments, 2)
    with Loader(**arguments) as loader:
        original = {batch.step: batch.row_ids for batch in islice(loader, 8)}
        state = save_state(loader)
    skip_steps(arguments, checkpoint, None)
    with Loader(**arguments | {"global_batch_size": 7}) as loader, pytest.raises(RolledBackError):
        loader.load_state_dict(state)
    skip_steps(arguments, checkpoint, range(2, 4))
    check_withheld_rows(arguments, consumed, original, range(2, 4))


def test_killed_runs_with_the_same_rows_need_no_run_number(arguments):
    consumed, checkpoint = run_steps(arguments, 2)
    _, original = run_until_killed(arguments, 8)
    run_until_killed(arguments, 1)
    run_until_killed(arguments, 1, global_batch_size={0: 16, 9: 4}, max_bad_row_fraction=0.5)
    skip_steps(arguments, checkpoint, range(6, 9))
    check_withheld_rows(arguments, consumed, original, range(6, 9))


@pytest.mark.parametrize("selected_index", [0, 1])
def test_killed_runs_with_other_rows_need_a_run_number(arguments, selected_index):
    consumed, checkpoint = run_steps(arguments, 2)
    runs = [run_until_killed(arguments, 8, global_batch_size=size) for size in (16, 10)]
    with pytest.raises(ConfigurationError, match=f"ambiguous.*run {runs[1][0]} .*run {runs[0][0]}"):
        skip_steps(arguments, checkpoint, range(6, 9))
    run_number, original = runs[selected_index]
    command = ["rollback", str(arguments["checkpoint_location"]), checkpoint.checkpoint_id]
    assert main([*command, "--skip-steps", "6:9", "--run-number", str(run_number)]) == 0
    check_withheld_rows(arguments, consumed, original, range(6, 9))


def test_steps_that_two_runs_delivered_last_are_refused_together(arguments):
    _, checkpoint = run_steps(arguments, 2)
    run_without_saving(arguments, 8)
    run_without_saving(arguments, 5, global_batch_size=10)
    with pytest.raises(ConfigurationError, match="ambiguous"):
        skip_steps(arguments, checkpoint, range(6, 9))


@pytest.mark.parametrize("step_count", [None, 0, 2])
def test_a_return_to_a_checkpoint_before_the_steps_needs_a_run_number(arguments, step_count):
    consumed, checkpoint = run_steps(arguments, 2)
    _, abandoned = run_steps(arguments, 2)
    run_without_saving(arguments, 6)
    skip_steps(arguments, checkpoint, None)
    original, last = run_steps(arguments, 8, global_batch_size=10)
    skip_steps(arguments, abandoned, None)
    if step_count is not None:
        run_without_saving(arguments, step_count)
    with pytest.raises(ConfigurationError, match=f"ambiguous.*run {last.run_number} "):
        skip_steps(arguments, checkpoint, range(6, 9))
    skip_steps(arguments, checkpoint, range(6, 9), run_number=last.run_number)
    check_withheld_rows(arguments, consumed, original, range(6, 9))


@pytest.fixture(scope="module")
def create_mixture(tmp_path_factory):
    indexes = {
        name: create_corpus(tmp_path_factory.mktemp(name), 300, create_row=lambda i, n=name: {n: i})
        for name in "abc"
    }
    return lambda **weights: {
        n: Source(indexes[n], w, epoch_count=None) for n, w in weights.items()
    }


@pytest.mark.parametrize(("weight", "batch_size"), [(9, 16), (1, 5)])
def test_a_run_that_saved_without_a_step_has_another_order(
    arguments, create_mixture, weight, batch_size
):
    arguments["index_location"] = create_mixture(a=1, b=2, c=4)
    _, checkpoint = run_steps(arguments, 2)
    first = run_without_saving(arguments, 8)
    sources = create_mixture(a=weight, b=2, c=4)
    run_steps(arguments, 0, index_location=sources, global_batch_size=batch_size)
    second = run_without_saving(arguments, 6)
    assert any(sorted(first[step]) != sorted(second[step]) for step in range(3, 8))
    with pytest.raises(ConfigurationError, match="ambiguous"):
        skip_steps(arguments, checkpoint, range(3, 9))


def test_a_resume_that_dropped_other_rows_than_a_schedule_has_another_order(arguments):
    arguments |= {"global_batch_size": 100, "drop_last": True, "epoch_count": 2}
    _, checkpoint = run_steps(arguments, 2)
    first = run_without_saving(arguments, 6, global_batch_size={0: 100, 5: 10})
    run_steps(arguments, 3)
    assert run_without_saving(arguments, 1, global_batch_size=10)[5] != first[5]
    with pytest.raises(ConfigurationError, match="ambiguous"):
        skip_steps(arguments, checkpoint, range(5, 7))


def test_the_replay_needs_no_source_that_the_last_run_had_removed(arguments, create_mixture):
    arguments["index_location"] = create_mixture(a=1, b=2)
    sources = create_mixture(a=1, b=2, c={0: 0, 90: 1})
    _, checkpoint = run_steps(arguments, 2, index_location=sources)
    original = run_without_saving(arguments, 9, index_location=sources)
    run_without_saving(arguments, 5)
    skip_steps(arguments, checkpoint, range(6, 9))
    assert list_row_ids(run_steps(arguments, 6)[0]) == list_row_ids(original, range(6, 9))


@pytest.mark.parametrize("batch_size", [16, 10])
def test_the_replay_uses_a_raised_bad_row_limit(tmp_path, arguments, batch_size):
    bad_ids = range(300, 400, 2)
    arguments |= {"shuffle": False, "split_count": 1, "prefetch_rows": 0}
    arguments["index_location"] = create_corpus(tmp_path, 600, bad_ids)
    _, checkpoint = run_steps(arguments, 2, max_bad_row_fraction=0.02)
    skip_steps(arguments, checkpoint, range(18, 24))
    steps, _ = run_steps(arguments, global_batch_size=batch_size)
    good_ids = [i for i in range(600) if i not in bad_ids]
    assert list_row_ids(steps) == good_ids[2 * 16 : 18 * 16] + good_ids[24 * 16 :]


@pytest.mark.usefixtures("without_step_log")
def test_a_launch_that_failed_in_its_replay_is_ignored(arguments):
    """It started with the skips of two branches, and only the first has stored rows."""
    arguments["transform"] = dict
    consumed, first = run_steps(arguments, 2)
    _, second = run_steps(arguments, 2)
    _, other = run_steps(arguments, 6, global_batch_size=7)
    skip_steps(arguments, second, None)
    original = run_without_saving(arguments, 6)
    skip_steps(arguments, second, range(6, 8))
    run_without_saving(arguments, 6)
    skip_steps(arguments, second, range(6, 8), run_number=other.run_number)
    with pytest.raises((TransformError, TooManyBadRowsError)):
        run_without_saving(arguments, 1, transform=reject_row)
    skip_steps(arguments, first, range(6, 8))
    check_withheld_rows(arguments, consumed, original, range(6, 8))


def test_a_skip_may_extend_past_the_last_delivered_step(arguments):
    consumed, checkpoint = run_steps(arguments, 2)
    run_without_saving(arguments, 5)
    original = run_without_saving(arguments, 6, global_batch_size=10)
    skip_steps(arguments, checkpoint, range(6, 12))
    steps, _ = run_steps(arguments, global_batch_size=10)
    assert {*original[6], *original[7]}.isdisjoint(list_row_ids(steps))
    assert len(list_row_ids(consumed | steps)) == 588 - 6 * 10


@pytest.mark.parametrize(
    ("steps", "message"), [(range(3, 4), "is no run that"), (None, "needs skip_steps")]
)
def test_an_invalid_run_number_is_refused(arguments, steps, message):
    checkpoint_id = run_steps(arguments, 2)[1].checkpoint_id
    location = arguments["checkpoint_location"]
    with pytest.raises(ConfigurationError, match=message):
        roll_back_to_checkpoint(location, checkpoint_id, skip_steps=steps, run_number=99)


def test_a_repeated_skip_without_its_stored_rows_raises(arguments):
    _, first = run_steps(arguments, 2)
    _, second = run_steps(arguments, 2)
    run_steps(arguments, 8)
    skip_steps(arguments, second, range(6, 8))
    run_steps(arguments, 8, global_batch_size=10)
    directory = arguments["checkpoint_location"] / "skipped-rows"
    earlier_paths = set(directory.iterdir())
    skip_steps(arguments, first, range(7, 8))
    (path,) = set(directory.iterdir()) - earlier_paths
    path.unlink()
    with pytest.raises(DamagedCheckpointError, match="skip_steps 7:8 but is missing"):
        run_steps(arguments)


def test_a_missing_manifest_of_a_retained_checkpoint_is_not_taken_for_expired(arguments):
    _, first = run_steps(arguments, 2)
    _, second = run_steps(arguments, 2)
    run_steps(arguments, 8, global_batch_size=10)
    (arguments["checkpoint_location"] / "manifests" / second.checkpoint_id).unlink()
    with pytest.raises(DamagedCheckpointError, match=second.checkpoint_id):
        skip_steps(arguments, first, range(6, 8))
