"""A consumed corpus that returns under another source name."""

import shutil
from itertools import islice

import pytest
from msgspec.structs import replace

from exactstream import Loader, Source, build_index
from exactstream.checkpoint.corpora import check_corpora
from exactstream.errors import ConfigurationError
from exactstream.order.resume import create_initial_state
from exactstream.storage import open_store
from tests.coordination.commit_log import JOB, create_state
from tests.support.loader_jobs import create_corpus


def run_steps(arguments, **sources):
    """Save five more steps, and return the names of their sources."""
    with Loader(**arguments | {"index_location": sources}) as loader:
        names = {name for batch in islice(loader, 5) for name in batch.source_names}
        loader.save_checkpoint()
    return names


@pytest.mark.parametrize("old_weight", [None, 0, 1])
@pytest.mark.parametrize("change", ["none", "removed file", "renamed files", "other blocks"])
def test_consumed_files_are_refused_unless_allowed(arguments, tmp_path, old_weight, change):
    index = arguments["index_location"]
    data = shutil.copytree(index.parent / "data", tmp_path / "data")
    if change == "removed file":
        (data / "shard-000.jsonl").unlink()
    elif change == "renamed files":
        for path in list(data.iterdir()):
            path.rename(data / f"copy-of-{path.name}")
    options = {"block_bytes": 1024} if change == "other blocks" else {}
    build_index(data, tmp_path / "index", **options)
    run_steps(arguments, web=Source(index))
    old = {} if old_weight is None else {"web": Source(index, old_weight)}
    with pytest.raises(ConfigurationError, match=r"'new' .* names 'web'.*allow_repeated_rows"):
        run_steps(arguments, **old, new=Source(tmp_path / "index"))
    for is_allowed in (True, False):  # Only the run that starts the source needs the argument.
        source = Source(tmp_path / "index", allow_repeated_rows=is_allowed)
        assert "new" in run_steps(arguments, **old, new=source)


def test_a_source_that_was_added_paused_is_checked_when_it_starts(arguments, index_location):
    run_steps(arguments, web=Source(index_location), new=Source(index_location, 0))
    run_steps(arguments, web=Source(index_location), new=Source(index_location, 0))
    with pytest.raises(ConfigurationError, match="would repeat"):
        run_steps(arguments, new=Source(index_location))


def test_two_sources_may_share_an_index_from_the_start(arguments, index_location):
    for _ in range(2):
        assert run_steps(arguments, a=Source(index_location), b=Source(index_location)) == {*"ab"}


def test_a_restart_before_a_scheduled_source_starts_is_accepted(arguments, index_location):
    sources = {"web": Source(index_location), "annealing": Source(index_location, {0: 0, 12: 1})}
    assert [len(run_steps(arguments, **sources)) for _ in range(3)] == [1, 1, 2]


def test_other_rows_in_files_of_equal_names_and_sizes_are_accepted(arguments, tmp_path):
    first = create_corpus(tmp_path / "first", 300, create_row=lambda _: {"text": "a"})
    second = create_corpus(tmp_path / "second", 300, create_row=lambda _: {"text": "b"})
    run_steps(arguments, first=Source(first))
    assert run_steps(arguments, second=Source(second)) == {"second"}


def test_only_overlapping_subsets_repeat_rows(tmp_path):
    def create_settings(name, subset):
        return replace(JOB, sources=(replace(JOB.sources[0], name=name, subset=subset),))

    initial = create_initial_state(create_settings("train", (0.0, 0.9)))
    store, state = open_store(tmp_path), replace(initial, cursors=create_state(1).cursors)
    check_corpora(store, create_settings("held-out", (0.9, 1.0)), JOB, state, {})
    with pytest.raises(ConfigurationError, match="would repeat"):
        check_corpora(store, create_settings("held-out", (0.8, 1.0)), JOB, state, {})
