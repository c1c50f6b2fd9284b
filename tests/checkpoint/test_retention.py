"""What `retained_checkpoint_count` keeps, and what a long history costs."""

import shutil
from itertools import islice

import pytest

from exactstream import CheckpointError, Loader, LoaderOptions, Source, list_checkpoints
from exactstream.checkpoint.history import append_rollback, read_entry, read_retained
from exactstream.checkpoint.log import read_last_record
from exactstream.checkpoint.manifest import read_manifest, read_settings_changes
from exactstream.storage import open_store
from tests.coordination.commit_log import commit_step, start_run
from tests.support.progress import save_progress, save_state


@pytest.fixture
def arguments(arguments):
    return arguments | {"options": LoaderOptions(retained_checkpoint_count=1)}


def save_states(arguments, state, step_count, saved_steps=()):
    """Call `state_dict` twice after each step, and return the last result."""
    with Loader(**arguments) as loader:
        loader.load_state_dict(state)
        for _ in islice(loader, step_count):
            state = save_state(loader)
            save_state(loader)
            if state["step"] in saved_steps:
                loader.mark_state_saved(state)
    return state


def list_steps(arguments):
    return sorted({c.step for c in list_checkpoints(arguments["checkpoint_location"])})


def test_any_state_of_the_last_run_can_be_loaded(arguments):
    with Loader(**arguments) as loader:
        states = [save_state(loader) for _ in islice(loader, 6)]
        for _ in islice(loader, 3):
            save_progress(loader)
    assert save_states(arguments, states[0], 1)["step"] == 2


def test_states_before_a_saved_or_resumed_model_expire(arguments):
    state = save_states(arguments, None, 8, saved_steps=[2, 5])
    assert list_steps(arguments) == [5, 6, 7, 8]
    save_states(arguments, state, 1)
    assert list_steps(arguments) == [8, 9]


@pytest.mark.parametrize("step_count", [3, 12])
def test_a_launch_from_step_0_keeps_the_earlier_model_state(arguments, step_count):
    state = save_states(arguments, None, 6, saved_steps=range(99))
    save_states(arguments, None, step_count, saved_steps=range(99))
    assert list_steps(arguments) == sorted([5, 6, step_count - 1, step_count])
    assert save_states(arguments, state, 1)["step"] == 7


def test_a_launch_from_an_older_model_keeps_the_state_of_the_newest(arguments):
    older = save_states(arguments, None, 1)
    newest = save_states(arguments, older, 9)
    save_states(arguments, older, 4, saved_steps=range(99))
    assert save_states(arguments, newest, 1)["step"] == 11


def test_retention_removes_only_manifests_that_cannot_be_committed(tmp_path):
    store = open_store(tmp_path)
    manifest_path = tmp_path / commit_step(start_run(store), 1).manifest.name
    uncommitted, of_newer_run = "00000002-2-2-abcdef", "00000003-6-1-abcdef"
    for name in (uncommitted, of_newer_run, "notes.txt"):
        shutil.copy(manifest_path, manifest_path.with_name(name))
    latest = commit_step(start_run(store, retained_count=1), 2)
    names = {path.name for path in manifest_path.parent.iterdir()}
    assert names == {latest.checkpoint_id, of_newer_run, "notes.txt"}


def test_requests_do_not_grow_with_the_expired_checkpoints(tmp_path):
    def count_requests(checkpoint_count):
        store = open_store(tmp_path / str(checkpoint_count))
        run_log = start_run(store, retained_count=3)
        entries = [commit_step(run_log, step) for step in range(checkpoint_count)]
        initial_count = store.statistics.request_count
        last = read_last_record(store)
        assert read_retained(store, last).list_retained() == entries[-3:]
        assert read_entry(store, last, entries[-3].checkpoint_id) == entries[-3]
        with pytest.raises(CheckpointError, match="retained_checkpoint_count"):
            read_entry(store, last, entries[0].checkpoint_id)
        append_rollback(store, entries[-2].checkpoint_id, range(200, 201))
        commit_step(start_run(store, retained_count=3), checkpoint_count)
        retained = read_retained(store, read_last_record(store)).list_retained()
        assert [bool(entry.skipped_steps) for entry in retained] == [True, False, True]
        return store.statistics.request_count - initial_count

    assert count_requests(10) == count_requests(100)


def test_reweighting_is_recorded_without_growing_the_manifest(arguments, index_location):
    store, sizes = open_store(arguments["checkpoint_location"]), []
    for weight in range(1, 10):
        sources = {"a": Source(index_location, weight), "b": Source(index_location)}
        with Loader(**arguments | {"index_location": sources}) as loader:
            save_progress(loader)
            save_progress(loader)
        sizes += [info.size for info in store.list_objects("manifests")]
    assert sizes[-1] <= sizes[1] + 1  # A record number gains a digit.
    changes = read_settings_changes(store, read_manifest(store, read_last_record(store).latest))
    assert [change.settings.sources[0].weight for change in changes] == list(range(1, 10))
    assert len(store.list_objects("settings")) == 8
