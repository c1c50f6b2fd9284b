"""File IDs and subset values across builds."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest

from exactstream import TokenFileOptions, build_index
from exactstream.errors import ConfigurationError
from exactstream.index import open_index
from exactstream.index.subsets import select_subset
from tests.compatibility.corpora import create_typed_table
from tests.compatibility.test_stored_versions import CORPUS_NAMES
from tests.formats.tokens import files as token_formats
from tests.support.columnar_files import write_arrow
from tests.support.format_files import EXTENSIONS, write_texts
from tests.support.jsonl_files import ENCODERS, encode_rows, generate_rows, write_files

TOKEN_FILES = TokenFileOptions(dtype="uint16", eos_token_id=token_formats.EOS_TOKEN_ID)
STORED_CORPORA = Path(__file__).parents[2] / "compatibility"


def write_rows(path, row_count, marker="a"):
    """Write a file whose rows are a prefix of those of a longer one with the same `marker`."""
    path.parent.mkdir(parents=True, exist_ok=True)
    texts = [f"{marker} {index} " * (1 + index % 7) for index in range(row_count)]
    if path.suffix == ".mds":
        token_formats.write_mds(path, [text.encode() for text in texts])
    elif path.suffix == ".tar":
        token_formats.write_tar(path, [(f"{i}.txt", text.encode()) for i, text in enumerate(texts)])
    elif path.suffix == ".bin":
        token_formats.write_megatron(path, [np.array([*t.encode()], "uint16") for t in texts])
    else:
        write_texts(path, range(row_count), [None if i == 3 else t for i, t in enumerate(texts)])


def list_files(index_location):
    with open_index(index_location) as index:
        return {file.path: file for file in index.list_files()}


def rebuild_index(directory, data_name="data", index_name="index", **options):
    paths = (directory / data_name).rglob("*.*")
    names = [str(p.relative_to(directory / data_name)) for p in paths if p.name != "index.json"]
    build_index(directory / data_name, directory / index_name, paths=names, **options)
    return list_files(directory / index_name)


def compute_deciles(file):
    """Return the tenth of the subset values in which each row of `file` lies."""
    rows = np.arange(file.row_count)
    return sum(select_subset([file], (0, i / 10)).contains_rows(rows) for i in range(10)).tolist()


def assert_inherited(new, old):
    assert new.file_id == old.file_id, new.path
    assert compute_deciles(new)[: old.row_count] == compute_deciles(old)


@pytest.mark.parametrize("extension", [*EXTENSIONS, "mds", "tar", "bin"])
def test_file_keeps_its_identity_through_renames_appends_and_options(tmp_path, extension):
    path = tmp_path / f"data/web/part.{extension}"
    write_rows(path, 300)
    (old,) = rebuild_index(tmp_path, "data/web").values()
    for name, row_count, options in [
        ("part", 300, {"always_copy": True}),
        ("part", 400, {"block_bytes": 200}),
        ("renamed", 400, {"prefer_in_place": True}),
        ("longer", 600, {}),
    ]:
        shutil.rmtree(path.parent)
        write_rows(path.with_name(f"{name}.{extension}"), row_count)
        write_rows(path.with_name(f"{row_count}.{extension}"), row_count, marker=name)
        other, new = rebuild_index(tmp_path, **options).values()
        assert_inherited(new, old)
        assert other.file_id != new.file_id
        old = new
    assert np.bincount(compute_deciles(new)[400:]).tolist() == [20] * 10


def test_digest_ignores_compression_and_line_ends(tmp_path):
    text = encode_rows(generate_rows(500))
    contents = {name: encode(text) for name, encode in ENCODERS.items()}
    contents["windows.jsonl"] = b"\xef\xbb\xbf" + text.replace(b"\n", b"\r\n\r\n").rstrip()
    write_files(tmp_path / "data", contents)
    files = rebuild_index(tmp_path, prefer_in_place=True).values()
    assert len({file.digest for file in files}) == 1
    assert len({file.file_id for file in files}) == len(contents)


def test_digest_ignores_the_layout_of_columns(tmp_path):
    table = create_typed_table(200)
    (tmp_path / "data").mkdir()
    pq.write_table(table, tmp_path / "data/a.parquet")
    pq.write_table(table, tmp_path / "data/b.parquet", row_group_size=3, compression="zstd")
    write_arrow(table, tmp_path / "data/c.arrow", batch_rows=7)
    digests = {
        file.digest
        for options in ({}, {"always_copy": True}, {"block_bytes": 1}, {"block_bytes": 1 << 20})
        for file in rebuild_index(tmp_path, **options).values()
    }
    assert len(digests) == 1


def test_equal_files_and_prefixes_keep_their_own_ids(tmp_path):
    for name, row_count in {"b": 50, "c": 50, "long": 90}.items():
        write_rows(tmp_path / f"data/web/{name}.jsonl", row_count)
    old = rebuild_index(tmp_path, "data/web")
    write_rows(tmp_path / "data/b.jsonl", 50)
    (tmp_path / "data/web/long.jsonl").rename(tmp_path / "data/z.jsonl")
    new = rebuild_index(tmp_path)
    for new_name, old_name in {"web/b": "b", "web/c": "c", "z": "long"}.items():
        assert_inherited(new[f"{new_name}.jsonl"], old[f"{old_name}.jsonl"])
    assert len({file.file_id for file in new.values()}) == 4


def test_a_rename_in_two_builds_keeps_the_subset_values(tmp_path):
    write_rows(tmp_path / "data/a.jsonl", 50)
    expected = compute_deciles(rebuild_index(tmp_path)["a.jsonl"])
    write_rows(tmp_path / "data/b.jsonl", 50)
    assert compute_deciles(rebuild_index(tmp_path)["b.jsonl"]) == expected
    (tmp_path / "data/a.jsonl").unlink()
    assert compute_deciles(rebuild_index(tmp_path)["b.jsonl"]) == expected


def test_swapped_files_swap_ids_and_an_edited_file_gets_a_new_one(tmp_path):
    for name in "abc":
        write_rows(tmp_path / f"data/{name}.jsonl", 50, marker=name)
    old = rebuild_index(tmp_path)
    for name, marker in zip("abc", "bax", strict=True):
        write_rows(tmp_path / f"data/{name}.jsonl", 50, marker)
    new = rebuild_index(tmp_path)
    assert_inherited(new["a.jsonl"], old["b.jsonl"])
    assert_inherited(new["b.jsonl"], old["a.jsonl"])
    assert new["c.jsonl"].file_id != old["c.jsonl"].file_id
    assert compute_deciles(new["c.jsonl"]) == compute_deciles(old["c.jsonl"])


def test_repeating_previous_index_keeps_the_values_of_later_appends(tmp_path):
    write_rows(tmp_path / "data/a.jsonl", 100)
    old = rebuild_index(tmp_path, index_name="first")
    for row_count in (150, 150, 400):
        write_rows(tmp_path / "data/a.jsonl", row_count)
        new = rebuild_index(tmp_path, previous_index=tmp_path / "first")
        assert_inherited(new["a.jsonl"], old["a.jsonl"])
        old = new
    with pytest.raises(ConfigurationError, match="no index is at"):
        rebuild_index(tmp_path, previous_index=tmp_path / "missing")


@pytest.mark.parametrize(
    ("version", "corpus_name"), [(v, name) for v, names in CORPUS_NAMES.items() for name in names]
)
def test_renamed_files_inherit_from_a_stored_index(tmp_path, version, corpus_name):
    directory = shutil.copytree(STORED_CORPORA / version / "corpora" / corpus_name, tmp_path / "c")
    old = list_files(directory / "index")
    for path in list((directory / "data").iterdir()):
        path.rename(path.with_name(path.name.replace(".", "-renamed.", 1)))
    new = rebuild_index(directory, token_files=TOKEN_FILES if corpus_name == "tokens" else None)
    for path, file in old.items():
        assert_inherited(new[path.replace(".", "-renamed.", 1)], file)


@pytest.mark.parametrize("version", CORPUS_NAMES)
@pytest.mark.parametrize(("world_size", "process_count"), [(1, 2), (3, 1)])
def test_appended_files_inherit_from_a_stored_index(
    tmp_path, monkeypatch, version, world_size, process_count
):
    monkeypatch.setattr("exactstream.index.building.scan._MAX_TASK_FILE_COUNT", 1)
    directory = shutil.copytree(STORED_CORPORA / version / "corpora/plain", tmp_path / "c")
    old = list_files(directory / "index")
    (directory / "data/unix.jsonl").rename(directory / "data/z.jsonl")
    for path in (directory / "data").iterdir():
        path.write_bytes(path.read_bytes() + b"\n" + encode_rows(generate_rows(70, seed=9)))
    options = {"world_size": world_size, "process_count": process_count}
    with ThreadPoolExecutor(world_size) as executor:
        ranks = range(world_size)
        new, *_ = executor.map(lambda rank: rebuild_index(directory, rank=rank, **options), ranks)
    assert_inherited(new["z.jsonl"], old["unix.jsonl"])
    assert_inherited(new["windows.jsonl"], old["windows.jsonl"])


@pytest.mark.parametrize("is_data_moved", [False, True])
def test_moved_index_finds_data_whose_first_files_are_gone(tmp_path, is_data_moved):
    for name in "abcd":
        write_rows(tmp_path / f"old/data/{name}.jsonl", 5, marker=name)
    rebuild_index(tmp_path / "old")
    for name in "abd":
        (tmp_path / f"old/data/{name}.jsonl").unlink()
    (tmp_path / "new").mkdir()
    for name in ("index", "data")[: 1 + is_data_moved]:
        (tmp_path / "old" / name).rename(tmp_path / "new" / name)
    with open_index(tmp_path / "new/index") as index:
        assert index.read_row(10)["text"] == "c 0 "
