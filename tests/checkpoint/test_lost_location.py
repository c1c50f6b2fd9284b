"""A checkpoint location that is unmounted, deleted or replaced never acknowledges a checkpoint."""

import shutil
from itertools import islice

import pytest

from exactstream import Loader, list_checkpoints
from exactstream.errors import CheckpointLocationLostError, DamagedCheckpointError
from tests.support.progress import save_progress


def save_steps(loader, step_count):
    return [save_progress(loader).result() for _ in islice(loader, step_count)]


@pytest.mark.parametrize("replacement", [None, "backup", "other-job"])
def test_a_lost_location_ends_the_run(arguments, tmp_path, replacement):
    location = arguments["checkpoint_location"]
    with Loader(**arguments | {"checkpoint_location": tmp_path / "other-job"}) as loader:
        save_steps(loader, 2)
    with Loader(**arguments) as loader:
        saved = save_steps(loader, 1)
        shutil.copytree(location / "log", tmp_path / "backup/log")
        saved += save_steps(loader, 1)
        location.rename(tmp_path / "volume")
        if replacement:
            shutil.copytree(tmp_path / replacement, location, dirs_exist_ok=True)
        with pytest.raises(Exception, match="unmounted, deleted or replaced"):
            save_steps(loader, 1)
        with pytest.raises(CheckpointLocationLostError):
            next(loader)
    assert list_checkpoints(tmp_path / "volume") == saved
    assert not (location / "log/000000000004").exists()


@pytest.mark.parametrize("copied_name", ["bad-rows", "corpora", "manifests", "status"])
def test_any_object_of_a_run_shows_that_a_location_is_not_new(arguments, tmp_path, copied_name):
    with Loader(**arguments) as loader:
        save_steps(loader, 20)
    shutil.copytree(arguments["checkpoint_location"] / copied_name, tmp_path / "copy" / copied_name)
    with (
        pytest.raises(DamagedCheckpointError, match=f"{copied_name}/.*in part"),
        Loader(**arguments | {"checkpoint_location": tmp_path / "copy"}),
    ):
        pass
