"""A listing is complete or raises, and a deletion is durable and follows no link."""

import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

from exactstream import Loader
from exactstream.checkpoint.redaction import delete_row_caches
from exactstream.errors import StorageError
from exactstream.storage import StorageOptions, open_store, posix
from exactstream.storage.temporary_file import open_temporary_file
from tests.support.loader_jobs import create_corpus


def list_names(store, prefix=""):
    return [info.name for info in store.list_objects(prefix)]


@pytest.mark.parametrize("object_count", [1, 2, 1000, 2100])
def test_error_page_with_status_200_omits_no_object(bucket, fault_proxy, object_count):
    names = [f"data/{index:04d}" for index in range(object_count)]
    direct_store = open_store(bucket.url, bucket.get_options())
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda name: direct_store.write_object(name, b"x"), names))
    for path_substring in ("list-type", "continuation-token", "start-after", ""):
        for failure_count in (1, 3) if path_substring != "list-type" else (1,):
            fault_proxy.set_faults(
                failure="maintenance_page",
                failure_count=failure_count,
                path_substring=path_substring,
            )
            assert list_names(open_store(bucket.url), "data") == names


def test_lasting_error_page_is_no_empty_location(bucket, fault_proxy):
    store = open_store(bucket.url, StorageOptions(retry_timeout_seconds=0.2))
    assert store.list_objects("data") == []
    fault_proxy.set_faults(failure="maintenance_page")
    with pytest.raises(StorageError, match="cannot list"):
        store.list_objects("data")


@pytest.mark.parametrize("renamed_name", ["a", "b", "b/c"])
@pytest.mark.parametrize("call_index", [1, 2, 3])
def test_renamed_directory_is_listed(tmp_path, monkeypatch, renamed_name, call_index):
    store, walk_directory, directories = open_store(tmp_path), posix._walk_directory, []
    for name in ("a/1", "b/2", "b/c/3"):
        store.write_object(name, b"x")

    def rename_and_walk(directory, *arguments):
        if len(directories) == call_index:
            os.rename(tmp_path / renamed_name, tmp_path / f"{renamed_name}-new")  # noqa: PTH104
        directories.append(directory)
        return walk_directory(directory, *arguments)

    monkeypatch.setattr(posix, "_walk_directory", rename_and_walk)
    assert sorted(name[-1] for name in list_names(store)) == ["1", "2", "3"]


@pytest.mark.parametrize("moved_name", ["", "c", "c/1"])
@pytest.mark.parametrize("walk_index", [0, 1])
def test_move_between_two_directories_omits_no_file(tmp_path, monkeypatch, moved_name, walk_index):
    """The file's size identifies it. Its old name is acceptable, since reading that raises."""
    store, walk_directory, parents = open_store(tmp_path), posix._walk_directory, []
    for size, name in enumerate(["a/c/1", "b/c/1"]):
        store.write_object(name, bytes(size))

    def move_and_walk(directory, *arguments):
        if Path(directory).parent == tmp_path:
            parents.append(Path(directory))
            if len(parents) == 2 * walk_index + 2:
                (parents[-1] / moved_name).rename(parents[-2] / "moved")
        return walk_directory(directory, *arguments)

    monkeypatch.setattr(posix, "_walk_directory", move_and_walk)
    assert sorted(info.size for info in store.list_objects()) == [0, 1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no walk of a tree is atomic")
def test_file_that_moves_during_every_walk_is_listed(tmp_path, monkeypatch):
    store = open_store(tmp_path, StorageOptions(retry_timeout_seconds=0))
    store.write_object("a/1", b"x")
    (tmp_path / "b").mkdir()
    walk_directory = posix._walk_directory

    def move_and_walk(directory, *arguments):
        if (path := Path(directory, "1")).exists():
            path.rename(tmp_path / ("b/1" if path.parent.name == "a" else "a/1"))
        return walk_directory(directory, *arguments)

    monkeypatch.setattr(posix, "_walk_directory", move_and_walk)
    with suppress(StorageError):
        assert store.list_objects()


def test_deletion_syncs_each_remaining_directory(tmp_path, monkeypatch):
    store, synced = open_store(tmp_path), {}
    for name in ("a/1", "a/2", "b/c/3"):
        store.write_object(name, b"x")

    def record_sync(descriptor):
        path = os.path.realpath(f"/proc/self/fd/{descriptor}")
        synced[path] = os.listdir(descriptor)  # noqa: PTH208

    monkeypatch.setattr(os, "fsync", record_sync)
    store.delete_objects(["a/1", "b/c/3"])
    assert synced == {str(tmp_path / "a"): ["2"], str(tmp_path): ["a"]}


def test_row_cache_cleanup_keeps_other_files(tmp_path):
    store = open_store(tmp_path / "job")
    for name in ("row-cache/rows/5-0-0", "row-cache/notes.txt"):
        store.write_object(name, b"x")
    open_store(tmp_path / "shared").write_object("result", b"x")
    (tmp_path / "job/row-cache/rows/link").symlink_to(tmp_path / "shared")
    delete_row_caches(store)
    assert list_names(store) == ["row-cache/notes.txt", "row-cache/rows/link/result"]


@pytest.mark.parametrize("link", ["directory", "file", "model"])
def test_expired_model_keeps_the_targets_of_its_links(tmp_path, link):
    torch = pytest.importorskip("torch")
    from exactstream import LoaderOptions
    from exactstream.integrations.distributed_checkpoint import DistributedCheckpointer

    model, models, shared = torch.nn.Linear(1, 1), tmp_path / "models", tmp_path / "shared"
    optimizer = torch.optim.SGD(model.parameters())
    with Loader(
        create_corpus(tmp_path, 20),
        global_batch_size=4,
        checkpoint_location=tmp_path / "job",
        options=LoaderOptions(retained_checkpoint_count=1),
    ) as loader:
        checkpointer = DistributedCheckpointer(
            loader, model, optimizer, models, delete_expired_models=True
        )
        batch = next(loader)
        optimizer.step()
        checkpointer.save_checkpoint(batch).result()
        (first_model,) = models.iterdir()
        if link == "model":
            first_model.rename(shared)
            first_model.symlink_to(shared)
        else:
            open_store(shared).write_object("tokenizer.json", b"x")
            target = shared if link == "directory" else shared / "tokenizer.json"
            (first_model / "tokenizer").symlink_to(target)
        expected = list_names(open_store(shared))
        for batch in loader:
            optimizer.step()
            checkpointer.save_checkpoint(batch).result()
    assert not os.path.lexists(first_model)
    assert list_names(open_store(shared)) == expected != []


def test_full_temporary_directory_raises_storage_error():
    with open_temporary_file() as file, Path("/dev/full").open("wb") as full_device:
        os.dup2(full_device.fileno(), file.fileno())
        with pytest.raises(StorageError, match="TMPDIR"):
            file.write(bytes(1 << 20))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the copy has another inode")
def test_file_that_moves_by_copy_and_delete_is_listed_once(tmp_path, monkeypatch):
    (store := open_store(tmp_path)).write_object("a", b"x")
    walk_directory = posix._walk_directory

    def walk_and_move(*arguments):
        yield from walk_directory(*arguments)
        if (tmp_path / "a").exists():
            (tmp_path / "b").write_bytes(b"x")
            (tmp_path / "a").unlink()

    monkeypatch.setattr(posix, "_walk_directory", walk_and_move)
    assert len(store.list_objects()) == 1
