"""Steps that a rollback skips."""

import shutil
from itertools import islice

import pytest

from exactstream import Loader, Source, build_index
from exactstream.errors import DamagedCheckpointError
from tests.support.loader_jobs import create_corpus, run_ranks
from tests.support.progress import save_progress
from tests.support.skip_jobs import list_row_ids, roll_back_finished_job, run_steps, skip_steps


@pytest.mark.parametrize("unchanged_step_count", [None, 1])
@pytest.mark.parametrize("order_version", [1, 2, 3, 4])
def test_another_batch_size_withholds_the_same_rows(
    arguments, monkeypatch, order_version, unchanged_step_count
):
    monkeypatch.setattr("exactstream.order.resume.ORDER_VERSION", order_version)
    original = roll_back_finished_job(arguments, range(6, 9))
    steps = run_steps(arguments, unchanged_step_count)[0] if unchanged_step_count else {}
    for step_count in (2, 3, 30, None):
        steps |= run_steps(arguments, step_count, global_batch_size=7)[0]
    assert list_row_ids(steps) == list_row_ids(original, range(6, 9))
    assert list(steps)[:6] == [2, 3, 4, 5, 9, 10]


def test_a_resume_stops_reading_the_rows_once_the_cursors_have_passed_them(arguments):
    original = roll_back_finished_job(arguments, range(6, 9))
    arguments["global_batch_size"] = 8
    steps = run_steps(arguments, 30)[0] | run_steps(arguments, 1)[0]
    shutil.rmtree(arguments["checkpoint_location"] / "skipped-rows")
    assert list_row_ids(steps | run_steps(arguments)[0]) == list_row_ids(original, range(6, 9))


def test_skips_pin_the_build_of_a_source_that_the_checkpoint_lacks(tmp_path, arguments):
    _, checkpoint = run_steps(arguments, 2)
    indexes = {"default": arguments["index_location"], "added": create_corpus(tmp_path, 90)}
    arguments["index_location"] = {name: Source(index) for name, index in indexes.items()}
    original, _ = run_steps(arguments)
    (tmp_path / "data" / "another.jsonl").write_text('{"id": -1}\n')
    build_index(tmp_path / "data", tmp_path / "index")
    skip_steps(arguments, checkpoint, range(6, 9))
    steps, _ = run_steps(arguments, global_batch_size=5)
    assert list_row_ids(steps) == list_row_ids(original, range(6, 9))


def test_a_run_can_omit_a_skipped_source_that_the_checkpoint_lacks(tmp_path, arguments):
    sources = arguments["index_location"] = {"web": Source(arguments["index_location"])}
    _, checkpoint = run_steps(arguments, 2)
    expected = list_row_ids(run_steps(arguments)[0])
    skip_steps(arguments, checkpoint, None)
    other_sources = {
        "code": Source(create_corpus(tmp_path / "code", 200, create_row=lambda _: {"a": 1}))
    }
    run_steps(arguments, index_location=other_sources)
    skip_steps(arguments, checkpoint, range(4, 6))
    run_steps(arguments, 0, index_location=other_sources)
    skip_steps(arguments, checkpoint, None)
    assert list_row_ids(run_steps(arguments, index_location=sources)[0]) == expected


def test_missing_withheld_rows_are_reported(arguments):
    roll_back_finished_job(arguments, range(6, 9))
    run_steps(arguments, 1, global_batch_size=8)
    shutil.rmtree(arguments["checkpoint_location"] / "skipped-rows")
    with pytest.raises(DamagedCheckpointError, match="rows of skip_steps 6:9 but is missing"):
        run_steps(arguments)


def test_a_schedule_can_change_the_batch_size_right_after_the_skips(arguments):
    _, checkpoint = run_steps(arguments, 2)
    steps, _ = run_steps(arguments)
    skip_steps(arguments, checkpoint, range(6, 9))
    resized, _ = run_steps(arguments, global_batch_size={0: 16, 9: 32})
    expected = [row_id for step, ids in steps.items() if not 6 <= step < 9 for row_id in ids]
    assert [row_id for row_ids in resized.values() for row_id in row_ids] == expected
    assert len(resized[9]) == 32


@pytest.mark.parametrize("world_size", [1, 3])
@pytest.mark.parametrize(
    ("skips", "expected_last_steps"),
    [
        ([range(10, 36)], [36, 73]),
        ([range(35, 37), range(73, 500)], [34, 72]),
        ([range(30, 34), range(34, 40)], [29, 73]),
        ([range(30, 74)], [29]),
    ],
)
def test_the_last_delivered_batch_ends_the_epoch(arguments, world_size, skips, expected_last_steps):
    def run_loop(loader):
        flags = {}
        for batch in loader:
            flags[batch.step] = batch.is_last_in_epoch
            if batch.step % 10 == 9 or batch.is_last_in_epoch:
                saved = save_progress(loader).result()
                epoch = batch.epoch + batch.is_last_in_epoch
                step = 37 * epoch if batch.is_last_in_epoch else batch.step + 1
                assert (saved.step, saved.epoch) == (step, epoch)
        return flags

    arguments["epoch_count"] = 2
    _, checkpoint = run_steps(arguments, 2)
    for steps in skips:
        skip_steps(arguments, checkpoint, steps)
    delivered = set(range(2, 74)).difference(*skips)
    expected = {step: step in expected_last_steps for step in delivered}
    assert run_ranks(world_size, run_loop, **arguments) == [expected] * world_size
    assert run_ranks(2, run_loop, **arguments) == [{}, {}]


def test_a_weight_change_in_omitted_steps_does_not_apply_at_an_earlier_pass_end(tmp_path):
    sources = {}
    for name, row_count, weight in [("a", 12, {0: 1, 12: 2}), ("b", 200, {0: 1, 10: 0})]:
        path = tmp_path / f"{name}-data" / "rows.jsonl"
        path.parent.mkdir()
        path.write_text("".join(f'{{"{name}": {i}}}\n' for i in range(row_count)))
        build_index(path.parent, tmp_path / name)
        sources[name] = Source(tmp_path / name, weight=weight, epoch_count=20)
    job = {"index_location": sources, "global_batch_size": 8, "split_count": 2}
    job["checkpoint_location"] = tmp_path / "checkpoints"
    roll_back_finished_job(job, range(10, 12))
    with Loader(**job | {"global_batch_size": 16}) as loader:
        row_counts = {batch.step: batch.source_names.count("b") for batch in islice(loader, 9)}
    assert row_counts == dict.fromkeys(range(2, 10), 8) | {12: 0}
