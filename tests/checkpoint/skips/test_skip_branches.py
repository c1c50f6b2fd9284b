"""Which branch of a checkpoint gives skipped steps their rows."""

from itertools import chain, islice

import pytest

from exactstream import Loader, Source, roll_back_to_checkpoint
from exactstream.checkpoint.log import read_records
from exactstream.checkpoint.manifest import read_manifest
from exactstream.index import open_index
from exactstream.order.state import OmittedSteps
from exactstream.replay import StepReplayer
from exactstream.storage import open_store
from tests.support.progress import save_progress
from tests.support.skip_jobs import list_row_ids, run_steps, skip_steps


def test_skips_refer_to_the_branch_that_a_rollback_restored(arguments):
    _, checkpoint = run_steps(arguments, 2)
    original, last_checkpoint = run_steps(arguments)
    skip_steps(arguments, checkpoint, None)
    run_steps(arguments, 9, global_batch_size=5)
    skip_steps(arguments, last_checkpoint, None)
    skip_steps(arguments, checkpoint, range(6, 9))
    assert run_steps(arguments)[0] == {k: ids for k, ids in original.items() if not 6 <= k < 9}


def test_skips_name_the_rows_of_the_run_that_delivered_them(arguments):
    _, checkpoint = run_steps(arguments, 2)
    with Loader(**arguments | {"global_batch_size": 32}) as loader:  # It saves no checkpoint.
        expected = {batch.step: batch.row_ids for batch in loader if batch.step != 5}
    skip_steps(arguments, checkpoint, range(5, 6))
    assert list_row_ids(run_steps(arguments)[0]) == list_row_ids(expected)
    for steps in (range(0), range(5, 6)):  # The last run had no step 5.
        skip_steps(arguments, checkpoint, steps)
    assert run_steps(arguments, global_batch_size=32)[0] == expected


@pytest.mark.parametrize("skipped_steps", [range(3, 4), range(3, 10), range(5, 7), range(9, 12)])
def test_a_rollback_skips_steps_across_changes_of_settings(arguments, skipped_steps):
    _, checkpoint = run_steps(arguments, 2)
    original = run_steps(arguments, 2)[0] | run_steps(arguments, 4, global_batch_size=32)[0]
    original |= run_steps(arguments, global_batch_size=5)[0]
    skip_steps(arguments, checkpoint, skipped_steps)
    assert list_row_ids(run_steps(arguments)[0]) == list_row_ids(original, skipped_steps)
    skip_steps(arguments, checkpoint, range(0))
    assert list_row_ids(run_steps(arguments)[0]) == list_row_ids(original)


@pytest.mark.parametrize("batch_size", [8, 16, 24])
@pytest.mark.parametrize("second_steps", [range(6, 7), range(5, 8), range(3, 10), range(7, 9)])
def test_skips_of_one_step_on_two_branches_withhold_both(
    index_location, tmp_path, second_steps, batch_size
):
    def run_branch(size, step_count):
        job = {"global_batch_size": size, "split_count": 8, "checkpoint_location": tmp_path}
        with Loader(index_location, **job) as loader:
            steps = {batch.step: batch.row_ids for batch in islice(loader, step_count)}
            return steps, save_progress(loader).result().checkpoint_id

    _, base_id = run_branch(8, 2)
    first, first_id = run_branch(8, 10)
    roll_back_to_checkpoint(tmp_path, base_id)
    second, _ = run_branch(16, None)
    roll_back_to_checkpoint(tmp_path, base_id, skip_steps=second_steps)
    roll_back_to_checkpoint(tmp_path, first_id)
    run_branch(8, 2)
    for _ in range(2):  # Repeating a rollback changes nothing.
        roll_back_to_checkpoint(tmp_path, base_id, skip_steps=range(5, 8))
    steps = run_branch(batch_size, 2)[0] | run_branch(batch_size, None)[0]
    skipped_ids = chain(*map(first.get, range(5, 8)), *map(second.get, second_steps))
    assert sorted(chain(*steps.values())) == sorted({*chain(*second.values())} - {*skipped_ids})
    assert set(range(2, 14)) - steps.keys() == {*range(5, 8), *second_steps}


@pytest.fixture
def branches(index_location, tmp_path):
    """Skip steps 5 to 7 with one batch size, and restore a branch that had another."""
    job = {"global_batch_size": 8, "split_count": 8, "checkpoint_location": tmp_path}
    job |= {"index_location": index_location}
    _, base = run_steps(job, 2)
    first_steps, child = run_steps(job, 1, global_batch_size=24)
    restored_steps = first_steps | run_steps(job, global_batch_size=24)[0]
    skip_steps(job, base, None)
    other_steps, _ = run_steps(job)
    skip_steps(job, base, range(5, 8))
    skip_steps(job, child, None)
    return job, base, child, restored_steps, other_steps


def check_remaining_steps(branches, skipped_steps):
    job, _, _, restored_steps, other_steps = branches
    steps = run_steps(job, 2)[0] | run_steps(job)[0]
    expected_ids = {*list_row_ids(other_steps, range(5, 8))}
    expected_ids &= {*list_row_ids(restored_steps, skipped_steps)}
    assert list_row_ids(steps) == sorted(expected_ids)
    assert set(range(2, max(steps))) - steps.keys() == {*range(5, 8), *skipped_steps}


@pytest.mark.parametrize("steps", [range(6, 7), range(4, 9)])
def test_a_repeated_skip_adds_its_rows_to_those_of_another_branch(branches, steps):
    job, base, child, *_ = branches
    skip_steps(job, child, steps)
    run_steps(job, 1, global_batch_size=16)
    skip_steps(job, base, steps)
    check_remaining_steps(branches, steps)


@pytest.mark.parametrize("repeated_steps", [range(5, 8), range(6, 7)])
def test_repeating_a_skip_of_two_branches_stores_no_definition(branches, tmp_path, repeated_steps):
    job, base, child, *_ = branches
    for steps in (range(5, 8), repeated_steps):
        skip_steps(job, base, steps, run_number=child.run_number)
        assert len(list((tmp_path / "skips").iterdir())) == 2
    check_remaining_steps(branches, range(5, 8))


def test_omitted_steps_count_the_rows_of_both_branches(branches, tmp_path):
    """The count bounds the steps that a rank may release without the planner's confirmation."""
    job, base, child, *_ = branches
    skip_steps(job, base, range(5, 8), run_number=child.run_number)
    run_steps(job, 1)
    store = open_store(tmp_path)
    *_, record = read_records(store)
    state = read_manifest(store, record.latest).state
    assert state.omitted_steps == (OmittedSteps(5, 8, 3 * (8 + 24)),)


def test_a_branch_that_applied_part_of_a_skip_has_other_rows_in_the_rest(branches):
    job, _, child, restored_steps, _ = branches
    skip_steps(job, child, range(5, 8))
    _, sibling = run_steps(job, 0, global_batch_size=24)
    run_steps(job, 1, global_batch_size=16)
    skip_steps(job, sibling, range(0))
    skip_steps(job, sibling, range(7, 8))
    other_steps, _ = run_steps(job)
    skip_steps(job, child, range(5, 8))
    expected_ids = {*list_row_ids(restored_steps, [2, 5, 6, 7])}
    expected_ids -= {*other_steps[5], *other_steps[6]}
    assert list_row_ids(run_steps(job)[0]) == sorted(expected_ids)


def test_a_replayed_step_has_the_skipped_rows_of_both_branches(branches, index_location, tmp_path):
    job, base, child, restored_steps, other_steps = branches
    skip_steps(job, base, range(6, 7), run_number=child.run_number)
    run_steps(job, 5)
    with open_index(index_location) as index:
        (step,) = StepReplayer(open_store(tmp_path)).replay_steps(range(6, 7), {"default": index})
    assert {item.row_id for item in step.items} == {*restored_steps[6], *other_steps[6]}


@pytest.mark.parametrize("is_mixture", [False, True])
def test_the_replay_includes_a_run_that_only_dropped_rows(arguments, is_mixture):
    def create_sources(epoch_count):
        source = Source(index_location, epoch_count=epoch_count)
        return {"web": source} if is_mixture else source

    index_location = arguments["index_location"]
    arguments["index_location"] = create_sources(1)
    _, checkpoint = run_steps(arguments, 33)
    original, _ = run_steps(arguments, 2)
    assert run_steps(arguments, global_batch_size=32, drop_last=True)[0] == {}
    arguments["index_location"] = create_sources(2)
    original |= run_steps(arguments)[0]
    skip_steps(arguments, checkpoint, range(34, 36))
    with Loader(**arguments) as loader:
        rows = [row for b in loader for row in zip(b.source_epochs, b.row_ids, strict=True)]
    assert sorted(i for epoch, i in rows if epoch == 1) == list_row_ids(original, range(36))
