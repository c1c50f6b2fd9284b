"""A rebuild of an in-place index scans only new and changed files."""

import pytest

from exactstream import build_index
from exactstream.errors import DataError
from exactstream.index import open_index
from exactstream.index.building import publish, scan
from tests.formats.tokens import files
from tests.support.columnar_files import generate_texts
from tests.support.format_files import EXTENSIONS, write_texts
from tests.support.jsonl_files import flip_bit, iterate_blocks, read_all_rows

TEXTS = generate_texts(700, 300)


@pytest.fixture
def run_build(tmp_path, monkeypatch):
    """A function that builds the index, and returns the paths that it has scanned."""
    scan_file, paths = scan.scan_file, []
    (tmp_path / "data").mkdir()

    def record_scan(file, *arguments):
        paths.append(file.path)
        return scan_file(file, *arguments)

    def build_and_list_scans(name="index", **options):
        paths.clear()
        options = {"pattern": "*", "block_bytes": 256, "process_count": 1} | options
        build_index(tmp_path / "data", tmp_path / name, **options)
        return paths

    monkeypatch.setattr(scan, "scan_file", record_scan)
    return build_and_list_scans


def write_file(directory, name, row_count=700):
    write_texts(directory / "data" / name, range(row_count), TEXTS[:row_count])


def describe_index(location):
    with open_index(location) as index:
        return index.fingerprint, index.stored_byte_count, list(iterate_blocks(index))


def test_rebuild_equals_a_first_build(tmp_path, run_build):
    for number, extension in enumerate(EXTENSIONS * 2):
        write_file(tmp_path, f"{number}.{extension}", 700 - number)
    files.write_mds(tmp_path / "data/samples.mds", [text.encode() for text in TEXTS])
    options = {"prefer_in_place": True, "exclude": "index.json"}
    run_build(**options)
    write_texts(tmp_path / "data/3-added.jsonl", range(5), ["added"] * 5)
    (tmp_path / f"data/5.{EXTENSIONS[0]}").unlink()
    assert run_build(**options) == ["3-added.jsonl"]
    assert len(run_build("first", **options)) == 11
    assert describe_index(tmp_path / "index") == describe_index(tmp_path / "first")
    assert read_all_rows(tmp_path / "index") == read_all_rows(tmp_path / "first")
    assert len(run_build(block_bytes=512, **options)) == 11


def test_kept_blocks_are_the_input_of_a_first_copy(tmp_path, run_build):
    write_file(tmp_path, "a.jsonl", 50)
    run_build()
    write_file(tmp_path, "b.jsonl.zst")
    assert run_build() == ["b.jsonl.zst"]
    assert (tmp_path / "index/copies").exists()
    assert [row["text"] for row in read_all_rows(tmp_path / "index")] == TEXTS[:50] + TEXTS


@pytest.mark.parametrize("pattern", ["sidecars/*", "tables/*/blocks-*"])
def test_rebuild_repairs_a_damaged_index(tmp_path, run_build, monkeypatch, pattern):
    monkeypatch.setattr(publish, "_MAX_INLINE_TABLE_BYTES", 0)
    write_file(tmp_path, "a.jsonl.zst")
    run_build(prefer_in_place=True)
    (path,) = (tmp_path / "index").glob(pattern)
    path.write_bytes(flip_bit(path.read_bytes(), 999))
    with pytest.raises(DataError, match="build the index again") as error_info:
        read_all_rows(tmp_path / "index")
    if "delete it" in str(error_info.value):
        path.unlink()
    assert run_build(prefer_in_place=True) == ["a.jsonl.zst"]
    assert [row["text"] for row in read_all_rows(tmp_path / "index")] == TEXTS
