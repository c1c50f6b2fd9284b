"""Plain `excluded_row_ids` that could name the rows of two builds are refused."""

from contextlib import closing

import pytest

from exactstream import (
    Loader,
    Source,
    build_index,
    compile_excluded_row_ids,
    fork_checkpoint,
    roll_back_to_checkpoint,
)
from exactstream.errors import ConfigurationError
from exactstream.runtime.corpora import _Corpus
from tests.support.loader_jobs import create_corpus
from tests.support.progress import save_progress

ALL_IDS = frozenset(range(-2, 90))


@pytest.fixture
def index(tmp_path):
    return create_corpus(tmp_path, 90)


def rebuild_index(index):
    """Add 2 to the ID of each row. The result is a compiled list with the new ID 50."""
    (index.parent / "data/added.jsonl").write_text('{"id": -2}\n{"id": -1}\n')
    build_index(index.parent / "data", index)
    compile_excluded_row_ids(index, [50], index.parent / "list")
    return index.parent / "list"


@pytest.mark.parametrize("remedy", ["earlier build", "current build"])
def test_new_row_ids_after_a_rollback_to_before_their_source(arguments, index, remedy):
    def open_loader(weight=0.0, **source_arguments):
        added = {"added": Source(index, **source_arguments)} if source_arguments else {}
        sources = {"first": Source(arguments["index_location"], weight=weight), **added}
        return Loader(**arguments | {"index_location": sources})

    def save_step(loader):
        with loader:
            return loader.save_checkpoint(after_batch=next(loader)).result().checkpoint_id

    first_id, second_id = save_step(open_loader(1)), save_step(open_loader(excluded_row_ids=[]))
    row_ids, location = rebuild_index(index), arguments["checkpoint_location"]
    roll_back_to_checkpoint(location, first_id)
    with pytest.raises(ConfigurationError, match="ambiguous"), open_loader(excluded_row_ids=[50]):
        pass
    if remedy == "earlier build":
        roll_back_to_checkpoint(location, second_id)
        with open_loader(excluded_row_ids=(row_ids := [50])):
            pass
        roll_back_to_checkpoint(location, first_id)
    with open_loader(excluded_row_ids=row_ids) as loader:
        ids = {row["id"] for batch in loader for row in batch.rows}
    assert ALL_IDS - ids == {50 if remedy == "earlier build" else 48}


@pytest.mark.parametrize("has_saved", [False, True])
def test_row_ids_of_a_launch_that_ended_before_load_state_dict(arguments, index, has_saved):
    def open_loader(row_ids):
        return Loader(**arguments | {"index_location": Source(index, excluded_row_ids=row_ids)})

    def list_omitted_ids(row_ids):
        with closing(open_loader(row_ids)) as loader:
            loader.load_state_dict(None)
            return ALL_IDS - {row["id"] for batch in loader for row in batch.rows}

    with open_loader([]) as loader:
        loader.save_checkpoint(after_batch=next(loader))
    compiled_list = rebuild_index(index)
    with open_loader([50]) as loader:
        if has_saved:
            save_progress(loader)
    if has_saved:  # That launch has continued the earlier build, so its IDs belong there.
        assert list_omitted_ids([50]) == {50}
    else:
        with pytest.raises(ConfigurationError, match="ambiguous"):
            list_omitted_ids([50])
        assert list_omitted_ids(compiled_list) == {48, 50}


@pytest.mark.parametrize("is_simultaneous", [False, True])
@pytest.mark.parametrize(
    "row_ids", [[3, 17], [3, 17, 5], [3], [5]], ids=["same", "extended", "part", "new"]
)
def test_earlier_row_ids_inside_an_excluded_file(arguments, index, row_ids, is_simultaneous):
    def open_loader(**source_arguments):
        return Loader(**arguments | {"index_location": Source(index, **source_arguments)})

    paths = ["shard-000.jsonl"]  # It has the IDs below 30.
    for excluded_paths in (paths if is_simultaneous else [], paths):
        with open_loader(excluded_row_ids=[3, 17], excluded_paths=excluded_paths) as loader:
            loader.save_checkpoint(after_batch=next(loader))
    (index.parent / "data" / paths[0]).unlink()
    build_index(index.parent / "data", index)
    with closing(open_loader(excluded_row_ids=row_ids, excluded_paths=paths)) as loader:
        if row_ids in ([3, 17, 5], [3]):
            with pytest.raises(ConfigurationError, match="repeats IDs"):
                loader.load_state_dict(None)
            return
        loader.load_state_dict(None)
        ids = {row["id"] for batch in loader for row in batch.rows}
    assert set(range(30, 90)) - ids == ({35} if row_ids == [5] else set())


@pytest.mark.parametrize("history", ["earlier release", "file first", "whole file first", "no IDs"])
def test_unchanged_row_ids_inside_an_excluded_file_omit_no_other_rows(
    arguments, index, monkeypatch, history
):
    def open_loader(row_ids, paths=("shard-000.jsonl",)):  # That file has the IDs below 30.
        source = Source(index, excluded_row_ids=row_ids, excluded_paths=paths)
        return Loader(**arguments | {"index_location": source})

    def list_omitted_ids(row_ids):
        with closing(open_loader(row_ids)) as loader:
            loader.load_state_dict(None)
            return set(range(30, 90)) - {row["id"] for batch in loader for row in batch.rows}

    row_ids = range(30) if history == "whole file first" else [3, 17]
    runs = {"file first": [([],), (row_ids,)], "no IDs": [([],)]}
    with monkeypatch.context() as patch:
        if history == "earlier release":  # It stored no `covered_row_ranges`.
            patch.setattr(_Corpus, "_mark_covered_rows", lambda _, index, old, entry, ids: entry)
        for source_arguments in runs.get(history, [(row_ids, ()), (row_ids,)]):
            with open_loader(*source_arguments) as loader:
                loader.save_checkpoint(after_batch=next(loader))
    (index.parent / "data/shard-000.jsonl").unlink()
    build_index(index.parent / "data", index)
    if history == "earlier release":
        for _ in range(2):  # The first launch appends a start record before its load_state_dict.
            with pytest.raises(ConfigurationError, match="omit their IDs"):
                list_omitted_ids(row_ids)
        assert list_omitted_ids([]) == set()
    assert list_omitted_ids(row_ids) == ({33, 47} if history == "no IDs" else set())


def test_new_row_ids_in_a_fork_from_before_their_source(arguments, index, tmp_path):
    def open_loader(location, weight=0.0, **source_arguments):
        added = {"added": Source(index, **source_arguments)} if source_arguments else {}
        sources = {"first": Source(arguments["index_location"], weight=weight), **added}
        return Loader(**arguments | {"index_location": sources, "checkpoint_location": location})

    origin, fork = tmp_path / "origin", tmp_path / "fork"
    with open_loader(origin, 1) as loader:
        first_id = loader.save_checkpoint(after_batch=next(loader)).result().checkpoint_id
    with open_loader(origin, excluded_row_ids=[]) as loader:
        loader.save_checkpoint(after_batch=next(loader))
    rebuild_index(index)
    fork_checkpoint(origin, first_id, fork)
    with pytest.raises(ConfigurationError, match="ambiguous"):
        open_loader(fork, excluded_row_ids=[50]).__enter__()
    with open_loader(origin, excluded_row_ids=[50]):
        pass
    fork_checkpoint(origin, first_id, fork)
    with open_loader(fork, excluded_row_ids=[50]) as loader:
        assert ALL_IDS - {row["id"] for batch in loader for row in batch.rows} == {50}


def test_source_with_weight_0_provides_the_replaced_build_of_a_list(arguments, index, tmp_path):
    def list_omitted_ids(**sources):
        with closing(Loader(**arguments | {"index_location": sources})) as loader:
            loader.load_state_dict(None)
            return ALL_IDS - {row["id"] for batch in loader for row in batch.rows}

    compile_excluded_row_ids(index, [7], tmp_path / "old-list")
    list_omitted_ids(web=Source(index, excluded_row_ids=tmp_path / "old-list"))
    rebuild_index(index)
    build_index(tmp_path / "data", moved := tmp_path / "moved", previous_index=index)
    with pytest.raises(ConfigurationError, match="weight=0"):
        list_omitted_ids(web=Source(moved))
    assert list_omitted_ids(web=Source(moved), old=Source(index, weight=0)) == {7}
