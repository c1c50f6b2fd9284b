"""Skipped rows of a source that the rollback's checkpoint lacks, and whose arguments change."""

from itertools import islice

import pytest

from exactstream import Loader, Source, compile_excluded_row_ids
from exactstream.errors import ConfigurationError
from tests.support.loader_jobs import create_corpus
from tests.support.progress import save_progress
from tests.support.skip_jobs import run_steps, skip_steps


@pytest.fixture(scope="module")
def added_index(tmp_path_factory):
    return create_corpus(tmp_path_factory.mktemp("added"), 200, create_row=lambda i: {"added": i})


def read_added_rows(arguments, sources, step_count=None, is_saved=True):
    """Return the row IDs of `sources`, which join the job's first source."""
    mixture = {"default": Source(arguments["index_location"])} | sources
    with Loader(**arguments | {"index_location": mixture}) as loader:
        assert loader.run_number
        batches = list(islice(loader, step_count))
        if is_saved:
            save_progress(loader).result()
    rows = (row for b in batches for row in zip(b.source_names, b.row_ids, strict=True))
    return [row_id for name, row_id in rows if name in sources]


def skip_first_rows(arguments, source):
    _, checkpoint = run_steps(arguments, 2, split_count=16)
    skipped_ids = read_added_rows(arguments, {"added": source}, 3)
    skip_steps(arguments, checkpoint, range(2, 5))
    read_added_rows(arguments, {"added": source}, 0, is_saved=False)
    return skipped_ids


def test_another_subset_of_equal_size_keeps_withholding_after_a_resume(arguments, added_index):
    skipped_ids = skip_first_rows(arguments, Source(added_index, subset=(0, 0.5)))
    sources = {"added": Source(added_index, subset=(0.1, 0.6))}
    row_ids = read_added_rows(arguments, sources, 5) + read_added_rows(arguments, sources)
    assert row_ids and set(row_ids).isdisjoint(skipped_ids)


def test_another_name_for_skipped_rows_is_refused(arguments, added_index):
    skipped_ids = skip_first_rows(arguments, Source(added_index, subset=(0, 0.5)))
    with pytest.raises(ConfigurationError, match="skipped rows would be delivered"):
        read_added_rows(arguments, {"renamed": Source(added_index)})
    sources = {"added": Source(added_index, subset=(0, 0.5))}
    sources["other"] = Source(added_index, subset=(0.5, 1))
    assert sorted(read_added_rows(arguments, sources) + skipped_ids) == list(range(200))


def test_replay_follows_a_compiled_list_that_has_moved(arguments, added_index, tmp_path):
    compile_excluded_row_ids(added_index, [1, 2, 3], tmp_path / "list")
    _, checkpoint = run_steps(arguments, 2, split_count=16)
    sources = {"added": Source(added_index, excluded_row_ids=tmp_path / "list")}
    skipped_ids = read_added_rows(arguments, sources, 3)
    skip_steps(arguments, checkpoint, range(2, 5))
    moved_list = (tmp_path / "list").rename(tmp_path / "moved")
    row_ids = read_added_rows(
        arguments, {"added": Source(added_index, excluded_row_ids=moved_list)}
    )
    assert sorted([*row_ids, *skipped_ids, 1, 2, 3]) == list(range(200))
