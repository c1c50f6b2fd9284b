"""A row outside the sample becomes good or bad while a later skip is pending."""

import threading
from contextlib import suppress
from itertools import islice

import pytest

from exactstream import Loader, LoaderOptions, PackingOptions, Source, TransformOptions
from exactstream.errors import TransformError
from exactstream.order import state
from tests.support.loader_jobs import create_corpus, run_ranks, start_ranks
from tests.support.progress import save_progress
from tests.support.skip_jobs import list_row_ids, run_steps, skip_steps

SKIPPED_STEPS = range(12, 14)
CHANGES = pytest.mark.parametrize(("old_ids", "new_ids"), [([9], [9, 41]), ([9, 41], [9])])


@pytest.fixture(params=[None, PackingOptions(2, separator_token_id=None)], ids=["rows", "packed"])
def arguments(tmp_path, request):
    return {
        "index_location": create_corpus(tmp_path, 2000),
        "checkpoint_location": tmp_path / "job",
        "global_batch_size": 4,
        "split_count": 1,
        "shuffle": False,
        "packing": request.param,
        "options": LoaderOptions(transform=TransformOptions(process_count=0)),
    }


def reject_rows(row_ids):
    return lambda row: [1, 1 // (row["id"] not in row_ids)]


def roll_back_job(arguments, bad_ids, step_counts=(20,)):
    """Run and save after each of `step_counts`. Return the rollback's checkpoint and the steps."""
    with Loader(**arguments, transform=reject_rows(bad_ids)) as loader:
        next(loader)
        checkpoint = save_progress(loader).result()
        steps = {batch.step: batch.row_ids for batch in islice(loader, step_counts[0])}
        save_progress(loader)
    for step_count in step_counts[1:]:
        steps |= run_steps(arguments, step_count, transform=reject_rows(bad_ids))[0]
    skip_steps(arguments, checkpoint, SKIPPED_STEPS)
    return checkpoint, steps


@CHANGES
@pytest.mark.parametrize("step_counts", [(20,), (10,), (2, 8, 10)], ids=str)
@pytest.mark.usefixtures("without_step_log")
def test_replay_refuses_other_bad_rows(arguments, old_ids, new_ids, step_counts):
    _, original = roll_back_job(arguments, old_ids, step_counts)
    with pytest.raises(TransformError, match="cannot find the rows of skip_steps: row 41 "):
        run_steps(arguments, 20, transform=reject_rows(new_ids))
    steps, _ = run_steps(arguments, 20, transform=reject_rows(old_ids))
    assert all(steps.get(n) == (None if n in SKIPPED_STEPS else original[n]) for n in original)


@CHANGES
def test_logged_skip_refuses_other_bad_rows(arguments, old_ids, new_ids):
    (_, original), row_ids = roll_back_job(arguments, old_ids), set()
    with (
        pytest.raises(TransformError, match="Restore the transform"),
        Loader(**arguments, transform=reject_rows(new_ids)) as loader,
    ):
        for batch in islice(loader, 20):
            row_ids.update(batch.row_ids)
    assert row_ids.isdisjoint({*original[12], *original[13]})
    steps, _ = run_steps(arguments, 20, transform=reject_rows(old_ids))
    assert all(steps.get(n) == (None if n in SKIPPED_STEPS else original[n]) for n in original)


@pytest.mark.usefixtures("without_step_log")
def test_refused_replay_can_be_replaced_by_a_wider_skip(arguments):
    checkpoint, original = roll_back_job(arguments, [])
    arguments["transform"] = reject_rows([41])
    skip_steps(arguments, checkpoint, range(0))
    with Loader(**arguments) as loader:
        run_number = loader.run_number
    skip_steps(arguments, checkpoint, range(11, 15), run_number=run_number)
    assert not {*list_row_ids(run_steps(arguments, 20)[0])} & {*original[12], *original[13]}


@pytest.mark.usefixtures("without_step_log")
def test_rows_after_the_skip_may_become_good_or_bad(arguments):
    _, original = roll_back_job(arguments, [9, 66])
    steps, _ = run_steps(arguments, 20, transform=reject_rows([9, 70]))
    assert not {*list_row_ids(steps)} & {*original[12], *original[13]}


@CHANGES
@pytest.mark.usefixtures("without_step_log")
def test_later_run_refuses_moved_rows_of_a_replayed_skip(arguments, old_ids, new_ids):
    _, original = roll_back_job(arguments, old_ids)
    steps, _ = run_steps(arguments, 2, transform=reject_rows(old_ids))
    arguments["transform"] = reject_rows(new_ids)
    with Loader(**arguments) as loader:
        for _ in range(2):
            with pytest.raises(TransformError, match="belongs to skip_steps"):
                steps.update((batch.step, batch.row_ids) for batch in islice(loader, 20))
        save_progress(loader).result()
    steps |= run_steps(arguments, 9, transform_version="2", accepted_transform_versions=[None])[0]
    row_ids, omitted_ids = list_row_ids(steps), {*original[12], *original[13], *new_ids}
    assert row_ids == [i for i in range(4, row_ids[-1] + 1) if i not in omitted_ids]


def move_skipped_row(tmp_path):
    """Return arguments with which a rebalance of two ranks moves the returned, skipped row IDs."""
    arguments = {
        "index_location": create_corpus(tmp_path, 641),
        "checkpoint_location": tmp_path / "job",
        "global_batch_size": 64,
        "transform": reject_rows([]),
        "options": LoaderOptions(transform=TransformOptions(process_count=0)),
    }
    (_, checkpoint), (steps, _) = run_steps(arguments, 2), run_steps(arguments)
    skip_steps(arguments, checkpoint, range(10, 11))
    run_steps(arguments, 1)
    return arguments | {"transform": reject_rows([max(steps[6][1::2])])}, set(steps[10])


@pytest.mark.usefixtures("without_step_log")
def test_rebalance_delivers_no_row_of_a_large_skip(tmp_path, monkeypatch):
    def deliver_rows(loader):
        with suppress(TransformError):  # The owner's error would race with the other's delivery.
            for batch in loader:
                row_ids.extend(batch.row_ids)

    monkeypatch.setattr(state, "_MAX_SHARED_FRAGMENT_BYTES", 0)
    (arguments, skipped_ids), row_ids = move_skipped_row(tmp_path), []
    run_ranks(2, deliver_rows, **arguments)
    assert skipped_ids.isdisjoint(row_ids)


@pytest.mark.parametrize("is_large", [False, True])
@pytest.mark.usefixtures("without_step_log")
def test_rebalance_cannot_hide_a_skipped_row_on_another_rank(tmp_path, monkeypatch, is_large):
    def deliver_rows(loader):
        for batch in loader:
            row_ids.extend(batch.row_ids)

    if is_large:  # Each rank then reads the others' rows at the rebalance.
        monkeypatch.setattr(state, "_MAX_SHARED_FRAGMENT_BYTES", 0)
    (arguments, skipped_ids), row_ids = move_skipped_row(tmp_path), []
    errors = [future.exception() for future in start_ranks(2, deliver_rows, **arguments)]
    assert any("belongs to skip_steps" in str(error) for error in errors)
    assert skipped_ids.isdisjoint(row_ids)


@pytest.fixture
def tail_arguments(tmp_path):
    """A job whose last four rows decide whether its tail starts at step 196."""
    return {
        "index_location": create_corpus(tmp_path, 404),
        "checkpoint_location": tmp_path / "job",
        "global_batch_size": 1,
        "split_count": 4,
        "shuffle": False,
        "packing": PackingOptions(4, separator_token_id=None),
        "options": LoaderOptions(transform=TransformOptions(process_count=0)),
    }


def run_packed_steps(arguments, bad_ids, step_count=None):
    """Return all row IDs by step, and a checkpoint after them."""
    with Loader(**arguments, transform=reject_rows(bad_ids)) as loader:
        steps = {batch.step: batch.rows[0].row_ids for batch in islice(loader, step_count)}
        return steps, save_progress(loader).result()


@pytest.mark.parametrize(("old_ids", "new_ids"), [([], [402, 403]), ([402, 403], [])])
@pytest.mark.parametrize("saved_step", [197, 198, 199])
@pytest.mark.usefixtures("without_step_log")
def test_later_bad_rows_do_not_change_the_replay_of_a_packed_tail(
    tail_arguments, old_ids, new_ids, saved_step
):
    _, checkpoint = run_packed_steps(tail_arguments, old_ids, 190)
    original, _ = run_packed_steps(tail_arguments, old_ids, saved_step - 190)
    with Loader(**tail_arguments, transform=reject_rows(old_ids)) as loader:
        original |= {batch.step: batch.rows[0].row_ids for batch in loader}
    skip_steps(tail_arguments, checkpoint, range(197, 198))
    for future in start_ranks(2, list, **tail_arguments, transform=reject_rows(new_ids)):
        with pytest.raises(TransformError, match="cannot find the rows of skip_steps"):
            future.result()
    del original[197]
    assert run_packed_steps(tail_arguments, old_ids)[0] == original


def test_later_bad_rows_move_no_row_of_a_logged_skip_to_a_later_step(tail_arguments, request):
    def deliver_rows(loader):
        with suppress(TransformError):  # The owner's error would race with the other's delivery.
            for batch in loader:
                row_ids.extend(row_id for row in batch.rows for row_id in row.row_ids)
        barrier.wait()

    _, checkpoint = run_packed_steps(tail_arguments, [], 190)
    original, _ = run_packed_steps(tail_arguments, [], 9)
    skip_steps(tail_arguments, checkpoint, range(197, 198))
    request.getfixturevalue("without_step_log")  # So would the run's comparison with the log.
    row_ids, barrier = [], threading.Barrier(2, timeout=60)
    run_ranks(2, deliver_rows, **tail_arguments, transform=reject_rows([402, 403]))
    assert set(row_ids).isdisjoint(original[197])


@pytest.mark.usefixtures("without_step_log")
def test_refused_replay_of_a_tail_can_be_replaced_by_a_wider_skip(tail_arguments):
    _, checkpoint = run_packed_steps(tail_arguments, [], 190)
    original, _ = run_packed_steps(tail_arguments, [], 9)
    skip_steps(tail_arguments, checkpoint, range(197, 198))
    with pytest.raises(TransformError, match=r"^the replay .* checkpoint at step 199"):
        run_packed_steps(tail_arguments, [402, 403])
    skip_steps(tail_arguments, checkpoint, range(0))
    with Loader(**tail_arguments, transform=reject_rows([402, 403])) as loader:
        run_number = loader.run_number
    skip_steps(tail_arguments, checkpoint, range(196, 200), run_number=run_number)
    steps, _ = run_packed_steps(tail_arguments, [402, 403])
    assert set(list_row_ids(steps)).isdisjoint(original[197])


@pytest.mark.usefixtures("fails_without_step_log")
def test_later_bad_rows_change_no_replay_of_a_tail_without_a_checkpoint(tail_arguments):
    _, checkpoint = run_packed_steps(tail_arguments, [], 190)
    with Loader(**tail_arguments, transform=reject_rows([])) as loader:
        original = {batch.step: batch.rows[0].row_ids for batch in loader}
    skip_steps(tail_arguments, checkpoint, range(197, 198))
    with suppress(TransformError):
        steps, _ = run_packed_steps(tail_arguments, [402, 403])
        assert set(list_row_ids(steps)).isdisjoint(original[197])


@pytest.mark.usefixtures("with_and_without_step_log")
def test_a_skip_needs_no_excluded_file_of_later_steps(tail_arguments, tmp_path):
    def create_sources(**changes):
        return {"a": Source(index_location, {0: 3, 6: 2}, **changes), "b": other_source}

    index_location = tail_arguments.pop("index_location")
    other_index = create_corpus(tmp_path / "b", 8, create_row=lambda row_id: {"b": row_id})
    other_source = Source(other_index, epoch_count=20)
    arguments = tail_arguments | {"split_count": 1, "transform": reject_rows([])}
    _, checkpoint = run_steps(arguments, 2, index_location=create_sources())
    original, _ = run_steps(arguments, index_location=create_sources())
    skip_steps(arguments, checkpoint, range(9, 30))
    (tmp_path / "data/shard-002.jsonl").unlink()
    sources = create_sources(excluded_paths=["shard-002.jsonl"])
    row_ids = set(list_row_ids(run_steps(arguments, index_location=sources)[0]))
    skipped_ids = {row_id for step in range(9, 30) for row_id in original[step] if row_id >= 8}
    assert skipped_ids
    assert row_ids.isdisjoint(skipped_ids)
