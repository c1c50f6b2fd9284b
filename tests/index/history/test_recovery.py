"""Builds over an index whose root or file table is damaged."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from exactstream import remove_copies
from exactstream.errors import DataError
from exactstream.index import open_index
from exactstream.index.layout import BACKUP_NAME, ROOT_NAME, TOMBSTONES_NAME
from exactstream.storage.posix.store import PosixStore
from tests.index.history.test_file_identity import (
    assert_inherited,
    list_files,
    rebuild_index,
    write_rows,
)

FILE_TABLE = "tables/{}/files"


def flip_byte(path):
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)


DAMAGES = {"flipped": flip_byte, "deleted": lambda path: path.unlink()}


def create_history(directory, **options):
    """Return the files and fingerprint of a build whose identities no first build would give."""
    for name in "abc":
        write_rows(directory / f"data/{name}.jsonl", 200, name)
    rebuild_index(directory, **options)
    (directory / "data/a.jsonl").rename(directory / "data/renamed.jsonl")
    write_rows(directory / "data/b.jsonl", 300, "b")
    write_rows(directory / "data/d.jsonl", 100, "d")
    files = rebuild_index(directory, **options)
    with open_index(directory / "index") as index:
        return files, index.fingerprint


@pytest.mark.parametrize("always_copy", [False, True])
@pytest.mark.parametrize("damage", DAMAGES)
@pytest.mark.parametrize(
    "names", [[ROOT_NAME], [FILE_TABLE], [BACKUP_NAME], [ROOT_NAME, FILE_TABLE]], ids=str
)
def test_repair_gives_the_same_build(tmp_path, always_copy, damage, names):
    files, fingerprint = create_history(tmp_path, always_copy=always_copy)
    for name in names:
        DAMAGES[damage](tmp_path / "index" / name.format(fingerprint))
    assert rebuild_index(tmp_path, always_copy=always_copy) == files
    assert open_index(tmp_path / "index").fingerprint == fingerprint


@pytest.mark.parametrize("name", [ROOT_NAME, FILE_TABLE])
@pytest.mark.parametrize("index_name", ["index", "new"])
def test_ranks_inherit_from_the_backup_after_the_files_changed(tmp_path, name, index_name):
    old_files, fingerprint = create_history(tmp_path)
    flip_byte(tmp_path / "index" / name.format(fingerprint))
    (tmp_path / "data/d.jsonl").unlink()
    write_rows(tmp_path / "data/longer.jsonl", 150, "d")

    def run_rank(rank):
        options = {"previous_index": tmp_path / "index"} if index_name == "new" else {}
        return rebuild_index(tmp_path, "data", index_name, rank=rank, world_size=2, **options)

    with ThreadPoolExecutor() as executor:
        files, _ = executor.map(run_rank, [0, 1])
    for path, file in files.items():
        assert_inherited(file, old_files[path.replace("longer", "d")])
    if index_name == "index":  # A job's checkpoint may name the damaged build.
        old_build = open_index(tmp_path / "index").find_build(fingerprint)
        assert old_build.list_files() == list(old_files.values())


@pytest.mark.parametrize("damage", DAMAGES)
@pytest.mark.parametrize("name", [ROOT_NAME, FILE_TABLE])
def test_lost_identities_are_refused_and_the_remedy_uses_intact_objects(tmp_path, damage, name):
    old_files, fingerprint = create_history(tmp_path, always_copy=True)
    erased_row_id = 650
    assert open_index(tmp_path / "index").locate_row(erased_row_id) == ("renamed.jsonl", 50)
    remove_copies(tmp_path / "index", row_ids=[erased_row_id])
    for damaged_name in (name := name.format(fingerprint), BACKUP_NAME):
        DAMAGES[damage](tmp_path / "index" / damaged_name)
    DAMAGES[damage](*tmp_path.glob(f"index/tables/{fingerprint}/backup-*"))
    for options in ({}, {"index_name": "new", "previous_index": tmp_path / "index"}):
        with pytest.raises(DataError, match=f"index/{name} is .*--allow-damaged-index"):
            rebuild_index(tmp_path, always_copy=True, **options)
    files = rebuild_index(tmp_path, always_copy=True, block_bytes=500, allow_damaged_index=True)
    for path, file in files.items():
        assert_inherited(file, old_files[path])
    with pytest.raises(DataError, match="takedown has erased"):
        open_index(tmp_path / "index").read_row(erased_row_id)


@pytest.mark.parametrize("damage", DAMAGES)
def test_takedown_survives_damage_to_its_list(tmp_path, damage):
    write_rows(tmp_path / "data/a.jsonl.zst", 200)
    rebuild_index(tmp_path, always_copy=True)
    remove_copies(tmp_path / "index", row_ids=[7])
    DAMAGES[damage](tmp_path / "index" / TOMBSTONES_NAME)
    rebuild_index(tmp_path, always_copy=True, block_bytes=500)
    with pytest.raises(DataError, match="takedown has erased"):
        open_index(tmp_path / "index").read_row(7)
    DAMAGES[damage](*tmp_path.glob("index/exactstream-log/tombstones-*"))
    rebuild_index(tmp_path, always_copy=True, block_bytes=500)
    DAMAGES[damage](tmp_path / f"index/{TOMBSTONES_NAME}-backup")
    with pytest.raises(DataError, match="repeat all takedowns"):
        rebuild_index(tmp_path, always_copy=True, block_bytes=600)
    assert not list(tmp_path.glob("index/sidecars/*"))


@pytest.mark.parametrize("interrupted_name", [BACKUP_NAME, "/files", ROOT_NAME])
def test_interrupted_first_build_is_not_damage(tmp_path, monkeypatch, interrupted_name):
    write_rows(tmp_path / "data/a.jsonl", 100)
    write_object = PosixStore.write_object

    def interrupt_write(store, name, data):
        if name.endswith(interrupted_name):
            raise KeyboardInterrupt
        write_object(store, name, data)

    with monkeypatch.context() as patches, pytest.raises(KeyboardInterrupt):
        patches.setattr(PosixStore, "write_object", interrupt_write)
        rebuild_index(tmp_path)
    files = rebuild_index(tmp_path)
    shutil.rmtree(tmp_path / "index")
    rebuild_index(tmp_path)
    assert files == list_files(tmp_path / "index")
