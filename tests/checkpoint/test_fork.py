import json
import shutil
from itertools import islice

import pytest

from exactstream import (
    CheckpointError,
    Loader,
    LoaderOptions,
    Source,
    fork_checkpoint,
    iterate_bad_rows,
    list_checkpoints,
    roll_back_to_checkpoint,
)
from exactstream.checkpoint.status import read_run_status
from exactstream.cli import main
from exactstream.errors import ConfigurationError, DamagedCheckpointError, StorageError
from exactstream.storage.posix.store import PosixStore
from tests.support.loader_jobs import wait_until
from tests.support.progress import save_progress, save_state
from tests.support.skip_jobs import list_row_ids, run_steps, skip_steps


def save_every_step(arguments, step_count=None, **changes):
    with Loader(**arguments | changes) as loader:
        batches = islice(loader, step_count)
        return [(batch.row_ids, save_progress(loader).result().step) for batch in batches]


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_a_fork_continues_with_the_skips_and_bad_rows_but_without_its_origin(arguments, tmp_path):
    origin, fork = arguments["checkpoint_location"], tmp_path / "fork"
    save_every_step(arguments, 5, global_batch_size=32)
    save_every_step(arguments, 12)
    checkpoint_id = list_checkpoints(origin)[13].checkpoint_id
    roll_back_to_checkpoint(origin, checkpoint_id, skip_steps=range(16, 18))
    expected, files = save_every_step(arguments), read_files(origin)
    assert [fork_checkpoint(origin, checkpoint_id, fork)] == list_checkpoints(fork)
    assert read_files(origin) == files
    shutil.rmtree(origin)
    fork_checkpoint(fork, checkpoint_id, tmp_path / "second-fork")
    options = LoaderOptions(retained_checkpoint_count=2)
    for location in (fork, tmp_path / "second-fork"):
        assert save_every_step(arguments, checkpoint_location=location, options=options) == expected
        assert sorted(row.row_id for row in iterate_bad_rows(location)) == list(range(0, 600, 50))
        assert len(list((location / "manifests").iterdir())) == 2


def test_a_model_state_loads_in_the_fork_of_a_live_job(arguments, tmp_path):
    with Loader(**arguments) as live:
        state = [save_state(live) for _ in islice(live, 4)][-1]
        expected = next(live).row_ids
        for _ in range(2):
            fork_checkpoint(tmp_path / "checkpoints", state["checkpoint_id"], tmp_path / "fork")
            with Loader(**arguments | {"checkpoint_location": tmp_path / "fork"}) as loader:
                loader.load_state_dict(state)
                assert next(loader).row_ids == expected
                save_state(loader)
        assert save_state(live)["step"] == 5
    assert [checkpoint.step for checkpoint in list_checkpoints(tmp_path / "fork")] == [4, 5, 5]


def test_a_used_location_and_an_unknown_checkpoint_are_refused(arguments, tmp_path):
    origin = arguments["checkpoint_location"]
    save_every_step(arguments, 2)
    first, second = list_checkpoints(origin)
    fork_checkpoint(origin, first.checkpoint_id, tmp_path / "fork")
    files = read_files(tmp_path)
    for location in (origin, tmp_path / "fork"):
        with pytest.raises(ConfigurationError, match="use an empty location"):
            fork_checkpoint(origin, second.checkpoint_id, location)
    with pytest.raises(CheckpointError, match="no saved checkpoint"):
        fork_checkpoint(origin, "latest", tmp_path / "unused")
    assert read_files(tmp_path) == files


def test_the_command_completes_an_interrupted_fork(arguments, tmp_path, capsys):
    origin, fork = arguments["checkpoint_location"], tmp_path / "fork"
    expected = save_every_step(arguments, 2)[1:]
    checkpoint_id = list_checkpoints(origin)[0].checkpoint_id
    fork_checkpoint(origin, checkpoint_id, fork)
    shutil.rmtree(fork / "log")
    (fork / "log-hint").unlink()
    with pytest.raises(DamagedCheckpointError, match="in part"):
        save_every_step(arguments, checkpoint_location=fork)
    assert main(["fork", str(origin), checkpoint_id, str(fork)]) == 0
    assert f"{checkpoint_id} at step 1" in capsys.readouterr().out
    assert main(["status", str(fork), "--json"]) == 0
    assert json.loads(capsys.readouterr().out)["state"] == "forked"
    assert save_every_step(arguments, 1, checkpoint_location=fork) == expected


@pytest.mark.parametrize("launch_count", [1, 2])
def test_fork_into_the_location_of_a_refused_launch(arguments, tmp_path, launch_count):
    origin, fork = arguments["checkpoint_location"], tmp_path / "fork"
    with Loader(**arguments) as loader:
        state = next(loader) and save_state(loader)
        expected = [batch.row_ids for batch in islice(loader, 4)]
    arguments["checkpoint_location"] = fork
    for _ in range(launch_count):
        with pytest.raises(CheckpointError, match="no saved"), Loader(**arguments) as loader:
            loader.load_state_dict(state)
    for _ in range(2):
        fork_checkpoint(origin, state["checkpoint_id"], fork)
        with Loader(**arguments) as loader:
            loader.load_state_dict(state)
            assert [batch.row_ids for batch in islice(loader, 4)] == expected
            save_progress(loader)
    assert (
        main(
            [
                "show",
                str(arguments["index_location"]),
                "--step",
                "2",
                "--checkpoint-location",
                str(fork),
            ]
        )
        == 0
    )
    roll_back_to_checkpoint(fork, state["checkpoint_id"], skip_steps=range(2, 4))
    with Loader(**arguments) as loader:
        loader.load_state_dict(state)
        assert [batch.row_ids for batch in islice(loader, 2)] == expected[::3]


def test_a_job_that_has_trained_without_saving_is_no_destination(arguments, tmp_path):
    save_every_step(arguments, 1)
    with Loader(**arguments | {"checkpoint_location": tmp_path / "other"}) as loader:
        next(loader)
    (checkpoint,) = list_checkpoints(origin := arguments["checkpoint_location"])
    with pytest.raises(ConfigurationError, match="use an empty location"):
        fork_checkpoint(origin, checkpoint.checkpoint_id, tmp_path / "other")


@pytest.mark.parametrize("change", ["skip", "exclusion", "skip and expiry", "exclusion and expiry"])
def test_repeated_fork_copies_a_later_change_until_its_first_run(arguments, tmp_path, change):
    origin, fork = arguments["checkpoint_location"], tmp_path / "fork"
    omitted_ids = save_every_step(arguments, 3)[2][0]
    checkpoint_id = list_checkpoints(origin)[0].checkpoint_id
    for location in (fork, started_fork := tmp_path / "started"):
        fork_checkpoint(origin, checkpoint_id, location)
    save_every_step(arguments, 0, checkpoint_location=started_fork)
    options = LoaderOptions(retained_checkpoint_count=1 if "expiry" in change else None)
    if "skip" in change:
        roll_back_to_checkpoint(origin, checkpoint_id, skip_steps=range(2, 3))
        save_every_step(arguments, int("expiry" in change), options=options)
    else:
        source = Source(arguments["index_location"], excluded_row_ids=omitted_ids)
        save_every_step(arguments, 1, index_location=source, options=options)
    fork_checkpoint(origin, checkpoint_id, fork)
    files = read_files(tmp_path)
    for location in (fork, started_fork):
        fork_checkpoint(origin, checkpoint_id, location)
    fork_checkpoint(tmp_path / "deleted", checkpoint_id, fork)
    assert read_files(tmp_path) == files
    steps = save_every_step(arguments, 4, checkpoint_location=fork)
    assert {row_id for row_ids, _ in steps for row_id in row_ids}.isdisjoint(omitted_ids)


@pytest.mark.parametrize("is_repeated", [False, True])
@pytest.mark.parametrize("remedy", ["original", "run number"])
def test_skip_on_a_fork_of_steps_that_the_original_delivered_in_another_order(
    arguments, tmp_path, remedy, is_repeated
):
    location, fork = arguments["checkpoint_location"], tmp_path / "fork"
    fork_arguments = arguments | {"checkpoint_location": fork}
    _, checkpoint = run_steps(arguments, 2)
    if is_repeated:
        fork_checkpoint(location, checkpoint.checkpoint_id, fork)
    with Loader(**arguments | {"global_batch_size": 4}):  # A launch without a step does not count.
        pass
    steps, _ = run_steps(arguments, 10, global_batch_size={0: 16, 5: 8})
    fork_checkpoint(location, checkpoint.checkpoint_id, fork)
    with pytest.raises(ConfigurationError, match=f"no run of this fork.*number {1 + is_repeated}"):
        skip_steps(fork_arguments, checkpoint, range(8, 10))
    if remedy == "original":
        skip_steps(arguments, checkpoint, range(8, 10))
        fork_checkpoint(location, checkpoint.checkpoint_id, fork)
        assert {*steps[8], *steps[9]}.isdisjoint(list_row_ids(run_steps(fork_arguments)[0]))
        return
    skip_steps(fork_arguments, checkpoint, range(8, 10), run_number=1 + is_repeated)
    skip_steps(fork_arguments, checkpoint, range(3, 5))  # These precede the change.
    skip_steps(fork_arguments, checkpoint, range(12, 13))  # The original has not reached it.
    assert list(run_steps(fork_arguments, 7)[0]) == [2, 5, 6, 7, 10, 11, 13]


def test_fork_does_not_end_a_job_whose_snapshot_has_no_step_yet(arguments, tmp_path):
    _, checkpoint = run_steps(arguments, 1)
    with Loader(**arguments | {"checkpoint_location": (live := tmp_path / "live")}) as loader:
        wait_until(lambda: read_run_status(live))
        next(loader)
        with pytest.raises(ConfigurationError, match="holds a job"):
            fork_checkpoint(arguments["checkpoint_location"], checkpoint.checkpoint_id, live)
        assert save_progress(loader).result().step == 1


@pytest.mark.parametrize("failure", ["outage", "partial copy"])
def test_repeated_fork_raises_if_its_original_is_unreadable(
    arguments, tmp_path, monkeypatch, failure
):
    def read_unless_original(store, name):
        if store.location == str(origin):
            raise StorageError("the store is unreachable")
        return read_object(store, name)

    origin, fork, read_object = (
        arguments["checkpoint_location"],
        tmp_path / "fork",
        PosixStore.read_object,
    )
    checkpoint_id = run_steps(arguments, 2)[1].checkpoint_id
    fork_checkpoint(origin, checkpoint_id, fork)
    if failure == "outage":
        monkeypatch.setattr(PosixStore, "read_object", read_unless_original)
    else:
        shutil.rmtree(origin / "log")
    error_type = StorageError if failure == "outage" else DamagedCheckpointError
    with pytest.raises(error_type, match="newer skips and exclusions are unknown"):
        fork_checkpoint(origin, checkpoint_id, fork)
    assert list(run_steps(arguments, 1, checkpoint_location=fork)[0]) == [2]
    fork_checkpoint(origin, checkpoint_id, fork)


def test_repeated_fork_needs_no_bucket_of_its_original(arguments, tmp_path, bucket):
    checkpoint_id = run_steps(arguments, 2)[1].checkpoint_id
    forked = fork_checkpoint(arguments["checkpoint_location"], checkpoint_id, tmp_path / "fork")
    assert fork_checkpoint(f"{bucket.url}-deleted/job", checkpoint_id, tmp_path / "fork") == forked


@pytest.mark.parametrize("change", ["skip", "exclusion"])
def test_repeated_fork_omits_no_change_after_a_rollback_of_the_fork(arguments, tmp_path, change):
    def create_fork(location):
        fork_checkpoint(origin, checkpoint.checkpoint_id, location)
        roll_back_to_checkpoint(location, checkpoint.checkpoint_id, skip_steps=range(6, 7))
        return fork_checkpoint(origin, checkpoint.checkpoint_id, location)

    origin = arguments["checkpoint_location"]
    (_, checkpoint), (steps, _) = run_steps(arguments, 2), run_steps(arguments, 8)
    assert create_fork(tmp_path / "fork").skipped_steps == (range(6, 7),)
    if change == "skip":
        skip_steps(arguments, checkpoint, range(3, 4))
    else:
        run_steps(
            arguments,
            1,
            index_location=Source(arguments["index_location"], excluded_row_ids=steps[3]),
        )
    with pytest.raises(ConfigurationError, match="Fork into an empty location"):
        fork_checkpoint(origin, checkpoint.checkpoint_id, tmp_path / "fork")
    create_fork(tmp_path / "new")
    row_ids = list_row_ids(run_steps(arguments, checkpoint_location=tmp_path / "new")[0])
    assert set(row_ids).isdisjoint(steps[3] + steps[6])
