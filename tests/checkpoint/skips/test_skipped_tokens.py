"""Which partly skipped rows are listed as dropped once their tokens change."""

from collections import Counter
from functools import partial
from itertools import islice

import pytest

from exactstream import Loader, PackingOptions, iterate_bad_rows, roll_back_to_checkpoint
from tests.support.loader_jobs import create_corpus
from tests.support.progress import save_progress

ROW_COUNT = 6


def run_job(index_location, length, step_count):
    """Return the token counts by row ID, and the ID of a checkpoint after the steps."""
    with Loader(
        index_location,
        global_batch_size=1,
        split_count=1,
        packing=PackingOptions(2, None),
        transform=lambda row: [row["id"]] * length,
        transform_version=str(length),
        accepted_transform_versions=["8", "10"],
        checkpoint_location=index_location.with_name("job"),
    ) as loader:
        batches = islice(loader, step_count)
        counts = Counter(i for batch in batches for i in batch.rows[0].token_ids.tolist())
        return counts, save_progress(loader).result().checkpoint_id


@pytest.mark.parametrize("final_length", [8, 10, 12])
@pytest.mark.parametrize(
    ("offsets_of_8", "offsets_of_10", "is_listed"),
    [
        (range(6), range(6, 10), True),
        (range(4), range(2, 10), True),
        (range(2), range(4, 6), True),
        (range(8), range(2, 4), False),
        (range(2, 4), range(10), False),
    ],
)
def test_a_row_is_listed_unless_one_version_was_skipped_completely(
    tmp_path, offsets_of_8, offsets_of_10, is_listed, final_length
):
    def skip_tokens(offsets):
        steps = range(4 + offsets.start // 2, 4 + offsets.stop // 2)
        roll_back_to_checkpoint(location, base_id, skip_steps=steps)

    run_steps, location = partial(run_job, create_corpus(tmp_path, ROW_COUNT)), tmp_path / "job"
    (first_row_id,), base_id = run_steps(8, 4)
    (row_id,), branch_id = run_steps(10, 5)
    roll_back_to_checkpoint(location, base_id)
    assert run_steps(8, 4)[0] == {row_id: 8}
    skip_tokens(offsets_of_8)
    run_steps(8, 0)
    roll_back_to_checkpoint(location, branch_id)
    skip_tokens(offsets_of_10)
    run_steps(10, 0)
    other_ids = set(range(ROW_COUNT)) - {first_row_id, row_id}
    assert run_steps(final_length, None)[0] == dict.fromkeys(other_ids, final_length)
    listed = [(row.row_id, row.stage) for row in iterate_bad_rows(location)]
    assert listed == [(row_id, "dropped")] * is_listed


@pytest.mark.parametrize("first_step", [0, 4 * ROW_COUNT - 4], ids=["first row", "tail"])
@pytest.mark.parametrize(
    ("delivered_count", "skipped", "is_listed"),
    [
        (3, range(3, 4), False),
        (1, range(1, 4), False),
        (2, range(3, 4), True),
        (2, range(2, 3), True),
    ],
)
def test_a_changed_row_is_listed_only_if_it_had_tokens_left(
    tmp_path, first_step, delivered_count, skipped, is_listed
):
    """Each step has 2 of a row's 8 tokens. The parameters count steps from the row's first."""
    run_steps, location = partial(run_job, create_corpus(tmp_path, ROW_COUNT)), tmp_path / "job"
    counts, checkpoint_id = run_steps(8, first_step + delivered_count)
    run_steps(8, None)
    steps = range(first_step + skipped.start, first_step + skipped.stop)
    roll_back_to_checkpoint(location, checkpoint_id, skip_steps=steps)
    run_steps(8, 0)
    assert run_steps(10, None)[0] == dict.fromkeys(range(ROW_COUNT) - counts.keys(), 10)
    assert [row.row_id for row in iterate_bad_rows(location)] == list(counts)[-1:] * is_listed
