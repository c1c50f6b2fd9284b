"""A consumed corpus that returns under another source name."""

import shutil
from contextlib import nullcontext
from itertools import islice
from pathlib import Path

import pytest
from msgspec.structs import replace

from exactstream import Loader, Source, build_index
from exactstream.checkpoint.resume.corpora import check_corpora
from exactstream.errors import ConfigurationError
from exactstream.index import open_index
from exactstream.index.history.overlap import BuildFiles, FileMatcher
from exactstream.order.resume import create_initial_state
from exactstream.storage import open_store
from tests.coordination.commit_log import JOB, create_state
from tests.support.loader_jobs import create_corpus
from tests.support.progress import save_progress


def run_steps(arguments, **sources):
    """Save five more steps, and return the names of their sources."""
    with Loader(**arguments | {"index_location": sources}) as loader:
        names = {name for batch in islice(loader, 5) for name in batch.source_names}
        save_progress(loader)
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


@pytest.mark.parametrize("old_options", [{"block_bytes": 1024}, {"always_copy": True}])
@pytest.mark.parametrize("text", ["a", "b"])
def test_shards_of_equal_size_are_compared_across_options(arguments, tmp_path, old_options, text):
    def create_shards(name, text, **options):
        def create_row(row_id):
            return {"text": text * (40 - len(str(row_id)))}

        return Source(create_corpus(tmp_path / name, 300, create_row=create_row, **options))

    run_steps(arguments, first=create_shards("first", "a", **old_options))
    with pytest.raises(ConfigurationError, match="would repeat") if text == "a" else nullcontext():
        assert run_steps(arguments, second=create_shards("second", text)) == {"second"}


@pytest.mark.parametrize("corpus_name", ["plain", "compressed", "columnar", "copied"])
def test_renamed_files_of_a_version_1_index_are_found(tmp_path, corpus_name):
    corpus = Path(__file__).parents[2] / "compatibility/version_1/corpora" / corpus_name
    (tmp_path / "data").mkdir()
    for path in (corpus / "data").iterdir():
        shutil.copy(path, tmp_path / "data" / f"renamed-{path.name}")
    build_index(tmp_path / "data", tmp_path / "index", pattern="*", process_count=1)
    with open_index(corpus / "index") as old, open_index(tmp_path / "index") as new:
        new_files = BuildFiles(new.encode_file_table(), new)
        matcher = FileMatcher(BuildFiles(old.encode_file_table()), new_files)
        assert any(matcher.find_match(index) == index for index in range(old.file_count))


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
