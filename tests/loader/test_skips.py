"""Steps that a rollback skips."""

from itertools import islice

import pytest

from exactstream import Loader, Source, roll_back_to_checkpoint
from exactstream.errors import ConfigurationError, TransformError
from tests.support.loader_jobs import create_corpus, run_ranks


def run_steps(arguments, step_count=None, **changes):
    """Return the row IDs by step, and a checkpoint after them."""
    with Loader(**arguments | changes) as loader:
        steps = {batch.step: batch.row_ids for batch in islice(loader, step_count)}
        return steps, loader.save_checkpoint().result()


def skip_steps(arguments, checkpoint, steps):
    location = arguments["checkpoint_location"]
    roll_back_to_checkpoint(location, checkpoint.checkpoint_id, skip_steps=steps)


@pytest.mark.parametrize("name", ["global_batch_size", "drop_last", "sources"])
def test_settings_that_move_rows_wait_until_the_skips_are_passed(arguments, tmp_path, name):
    change = {"global_batch_size": 8} if name == "global_batch_size" else {"drop_last": True}
    if name == "sources":
        sources = {"default": arguments["index_location"], "added": create_corpus(tmp_path, 50)}
        change = {"index_location": {key: Source(index) for key, index in sources.items()}}
    skip_steps(arguments, run_steps(arguments, 2)[1], range(6, 9))
    for step_count in (2, 2, 1):
        with pytest.raises(ConfigurationError, match=f"{name} mismatch: skip_steps 6:9"):
            run_steps(arguments, **change)
        run_steps(arguments, step_count)
    assert min(run_steps(arguments, 1, **change)[0]) == 10


def test_a_schedule_can_change_the_batch_size_right_after_the_skips(arguments):
    _, checkpoint = run_steps(arguments, 2)
    steps, _ = run_steps(arguments)
    skip_steps(arguments, checkpoint, range(6, 9))
    with pytest.raises(ConfigurationError, match="global_batch_size from step 8 mismatch"):
        run_steps(arguments, global_batch_size={0: 16, 8: 32})
    resized, _ = run_steps(arguments, global_batch_size={0: 16, 9: 32})
    expected = [row_id for step, ids in steps.items() if not 6 <= step < 9 for row_id in ids]
    assert [row_id for row_ids in resized.values() for row_id in row_ids] == expected
    assert len(resized[9]) == 32


def test_skips_name_the_rows_of_the_run_that_delivered_them(arguments):
    _, checkpoint = run_steps(arguments, 2)
    with Loader(**arguments | {"global_batch_size": 32}) as loader:  # It saves no checkpoint.
        expected = {batch.step: batch.row_ids for batch in loader if batch.step != 5}
    skip_steps(arguments, checkpoint, range(5, 6))
    with pytest.raises(ConfigurationError, match="with 32, loader has 16"):
        run_steps(arguments)
    assert run_steps(arguments, global_batch_size=32)[0] == expected


def test_a_rollback_cannot_skip_steps_beyond_a_change_of_settings(arguments):
    _, checkpoint = run_steps(arguments, 2)
    run_steps(arguments, 2)
    run_steps(arguments, 4, global_batch_size=32)
    with pytest.raises(ConfigurationError, match="global_batch_size changed at step 4"):
        skip_steps(arguments, checkpoint, range(5, 6))
    skip_steps(arguments, checkpoint, range(3, 4))
    skip_steps(arguments, checkpoint, range(0))
    assert list(run_steps(arguments, 2, global_batch_size=8)[0]) == [2, 3]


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
                assert loader.save_checkpoint().result().step == batch.step + 1
        return flags

    arguments["epoch_count"] = 2
    _, checkpoint = run_steps(arguments, 2)
    for steps in skips:
        skip_steps(arguments, checkpoint, steps)
    delivered = set(range(2, 74)).difference(*skips)
    expected = {step: step in expected_last_steps for step in delivered}
    assert run_ranks(world_size, run_loop, **arguments) == [expected] * world_size
    assert run_ranks(2, run_loop, **arguments) == [{}, {}]


def test_an_error_in_a_skipped_step_does_not_consume_the_batch_before_it(arguments):
    def collate_rows(rows):
        if rows[0]["id"] == steps[6][0]:
            raise ValueError("injected")

    _, checkpoint = run_steps(arguments, 2)
    steps, _ = run_steps(arguments)
    skip_steps(arguments, checkpoint, range(5, 8))
    with Loader(**arguments, collate=collate_rows) as loader:
        assert [batch.step for batch in islice(loader, 2)] == [2, 3]
        with pytest.raises(TransformError):
            next(loader)
        assert loader.save_checkpoint().result().step == 4
