"""No job delivers an erased row, and no command keeps or restores one."""

import os
import shutil
from functools import partial
from pathlib import Path

import pytest

from exactstream import compile_excluded_row_ids, remove_copies
from exactstream.errors import ConfigurationError, DataError
from exactstream.index import open_index
from exactstream.index.file_table import (
    FileTable,
    IndexedFile,
    decode_file_table,
    encode_file_table,
)
from exactstream.takedown import IncompleteTakedownError
from tests.promises.rebuilds.files import RangeHandler, serve_directory
from tests.support.marker_search import find_markers
from tests.support.rebuilds import (
    list_keys,
    read_keys,
    rebuild_index,
    write_keys,
)

A, B = list_keys("a"), list_keys("b")


@pytest.fixture(autouse=True)
def write_corpus(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_keys("a.jsonl", A)
    write_keys("b.jsonl", B)


@pytest.mark.parametrize("checkpoint_location", [None, "job"])
def test_job_that_reads_originals_must_exclude_erased_rows(checkpoint_location):
    rebuild_index()
    subset = next(s for s in [(0, 0.5), (0.5, 1)] if "b5" not in read_keys(subset=s))
    read_keys("index", checkpoint_location, 0)
    remove_copies("index", row_ids=[205])
    compile_excluded_row_ids("index", [205], "list")
    with pytest.raises(DataError, match=r"takedown.*b\.jsonl.*\[205\]"):
        read_keys("index", checkpoint_location, 1, excluded_row_ids=[5])
    assert read_keys(excluded_row_ids="list") == {*A, *B} - {"b5"}
    assert len(read_keys(subset=subset)) == 200


def test_server_that_forbids_absent_objects_still_shows_takedowns(tmp_path, monkeypatch):
    send_error = RangeHandler.send_error
    monkeypatch.setattr(RangeHandler, "send_error", lambda handler, *_: send_error(handler, 403))
    rebuild_index()
    compile_excluded_row_ids("index", [0], "list")
    with serve_directory(tmp_path) as url:
        read_remote_keys = partial(read_keys, f"{url}/index", data_location="data")
        assert read_remote_keys() == {*A, *B}
        remove_copies("index", row_ids=[0])
        with pytest.raises(DataError, match="takedown"):
            read_remote_keys()
        assert read_remote_keys(excluded_row_ids=f"{url}/list") == {*A[1:], *B}


def test_rows_of_both_parts_of_a_merged_file_are_erased():
    write_keys("a.jsonl", keys := [*A, "a1"])
    old = rebuild_index(always_copy=True).fingerprint
    write_keys("a.jsonl", keys + B)
    Path("data/b.jsonl").unlink()
    new = rebuild_index(always_copy=True).fingerprint
    for _ in range(2):
        report = remove_copies("index", row_ids=[1, 2, 210], fingerprint=old)
        assert report.excluded_row_ids == {old: [1, 2, 210], new: [1, 2, 210]}
    assert find_markers("index") == {*A, *B} - {"a2", "b9"}  # Row 200 only equals row 1.


def test_row_is_erased_in_a_file_to_which_no_build_saw_it_move():
    old = rebuild_index(always_copy=True).fingerprint
    Path("data/a.jsonl").unlink()
    write_keys("x.jsonl", [*list_keys("x"), "a7"])
    rebuild_index(always_copy=True)
    remove_copies("index", row_ids=[7], fingerprint=old)
    assert "a7" not in find_markers("index")


def test_earlier_takedown_does_not_hide_a_version_that_keeps_the_row():
    fingerprints = [rebuild_index(always_copy=True).fingerprint]
    write_keys("a.jsonl", A, score=1)
    fingerprints.append(rebuild_index(always_copy=True).fingerprint)
    for fingerprint in fingerprints:
        remove_copies("index", row_ids=[1], fingerprint=fingerprint, checked_paths=["*"])
    with pytest.raises(IncompleteTakedownError, match=rf"a.jsonl.*{fingerprints[1]}.*\[3\]"):
        remove_copies("index", row_ids=[3], fingerprint=fingerprints[0])


def test_report_names_an_original_that_has_changed():
    rebuild_index(always_copy=True)
    write_keys("a.jsonl", [*A, "appended"])
    (warning,) = remove_copies("index", row_ids=[7, 207]).warnings
    assert "data/a.jsonl has changed" in warning


def test_file_that_once_had_the_path_is_erased_only_if_it_is_named():
    write_keys("latest.jsonl.gz", keys := list_keys("first", 3000))
    rebuild_index(prefer_in_place=True)
    Path("data/latest.jsonl.gz").rename("data/older.jsonl.gz")
    write_keys("latest.jsonl.gz", list_keys("second", 3000))
    fingerprint = rebuild_index(prefer_in_place=True).fingerprint
    with pytest.raises(ConfigurationError, match=r"older\.jsonl\.gz.*pass the fingerprint"):
        remove_copies("index", paths=["latest.jsonl.gz"])
    report = remove_copies("index", paths=["latest.jsonl.gz"], fingerprint=fingerprint)
    rebuild_index(prefer_in_place=True)
    assert read_keys(excluded_paths=report.excluded_paths) == {*A, *B, *keys}


def test_jobs_on_both_builds_accept_the_reported_paths_of_a_renamed_file():
    rebuild_index(always_copy=True)
    read_keys("index", "job", 0)
    Path("data/a.jsonl").rename("data/renamed.jsonl")
    rebuild_index(always_copy=True)
    with pytest.raises(ConfigurationError, match="not in the index"):
        read_keys(excluded_paths=["a.jsonl"])
    paths = remove_copies("index", paths=["a.jsonl", "renamed.jsonl"]).excluded_paths
    for location in (None, "job"):
        assert read_keys("index", location, excluded_paths=paths) == set(B)


def test_rebuild_does_not_restore_the_sidecar_of_a_replaced_build():
    write_keys("c.jsonl.gz", list_keys("c"))
    rebuild_index()
    assert "c7" in find_markers("index")
    remove_copies("index", paths=["c.jsonl.gz"])
    rebuild_index(always_copy=True)
    assert find_markers("index") == {*A, *B}


@pytest.mark.parametrize("message", ["are damaged", "--always-copy"])
def test_refused_build_keeps_no_erased_row_in_a_sidecar(message):
    rebuild_index(always_copy=True)
    remove_copies("index", row_ids=[7])
    Path("data/a.jsonl").unlink()
    write_keys("renamed.jsonl.gz", A)
    write_keys("c.jsonl", list_keys("c", 2000))
    if message == "are damaged":
        Path("data/d.jsonl.gz").write_bytes(Path("data/renamed.jsonl.gz").read_bytes()[:-99])
    with pytest.raises(DataError, match=message):
        rebuild_index()
    assert "a7" not in find_markers("index")
    rebuild_index(always_copy=True, exclude="d*" if message == "are damaged" else None)
    assert find_markers("index") == {*A, *B, *list_keys("c", 2000)} - {"a7"}


@pytest.mark.parametrize("is_deleted", [False, True])
@pytest.mark.parametrize(
    "pattern", ["copies/*/files", "copies/*/0.blocks", "tables/{}/root", "tables/{}/files"]
)
def test_takedown_repairs_the_objects_that_it_needs(pattern, is_deleted):
    fingerprint = rebuild_index(always_copy=True).fingerprint
    keys = read_keys("index", "job", 1, excluded_row_ids=[7])
    write_keys("c.jsonl", ["c"])
    rebuild_index(always_copy=True)
    contents = {path: path.read_bytes() for path in Path("index").glob(pattern.format(fingerprint))}
    for path, content in contents.items():
        path.unlink() if is_deleted else path.write_bytes(content[:-1])
    remove_copies("index", row_ids=[7])
    assert contents and contents == {path: path.read_bytes() for path in contents}
    assert keys | read_keys("index", "job") == find_markers("index") - {"c"} == {*A, *B} - {"a7"}


def test_build_without_root_or_backup_keeps_its_sidecars_until_it_is_deleted():
    write_keys("c.jsonl.gz", list_keys("c"))
    directory = Path("index/tables", rebuild_index().fingerprint)
    Path("data/c.jsonl.gz").unlink()
    rebuild_index()
    for path in [directory / "root", *directory.glob("backup-*")]:
        path.unlink()
    rebuild_index()
    assert "c7" in find_markers("index")
    with pytest.raises(DataError, match=f"{directory}.*delete that directory"):
        remove_copies("index", row_ids=[7])
    shutil.rmtree(directory)
    remove_copies("index", row_ids=[7])
    assert not find_markers("index")


def test_open_index_keeps_its_sidecars_when_its_files_become_links():
    for name in "cd":
        write_keys(f"{name}.jsonl.gz", list_keys("c", 3000))
    rebuild_index(prefer_in_place=True)
    with open_index("index") as index:
        expected = index.read_row(index.row_count - 1)
        Path("data/d.jsonl.gz").unlink()
        os.link("data/c.jsonl.gz", "data/d.jsonl.gz")
        assert rebuild_index(prefer_in_place=True).fingerprint == index.fingerprint
        assert index.read_row(index.row_count - 1) == expected


def build_version_2(**options):
    """Add a build without digests or history, whose file IDs depend on its blocks."""
    shutil.rmtree("staged", ignore_errors=True)
    path = Path("staged/tables", rebuild_index("staged", **options).fingerprint, "files")
    table = decode_file_table(path.read_bytes(), "")
    files = [IndexedFile(f.path, f.size, f.row_count, f.checksum) for f in table.files]
    path.write_bytes(encode_file_table(FileTable(table.options, files)))
    ignore_names = shutil.ignore_patterns("*backup*", "exactstream-log", "samples")
    shutil.copytree("staged", "index", ignore=ignore_names, dirs_exist_ok=True)
    return path.parent.name


def test_row_is_erased_in_version_2_builds_with_other_block_sizes():
    fingerprints = [build_version_2(block_bytes=size) for size in (1000, 4000)]
    report = remove_copies("index", row_ids=[7], fingerprint=fingerprints[0])
    assert report.excluded_row_ids == {fingerprint: [7] for fingerprint in fingerprints}
    rebuild_index(always_copy=True)
    assert find_markers("index") == {*A, *B} - {"a7"}


def test_erased_file_that_the_latest_version_2_build_omits_is_refused():
    build_version_2()
    build_version_2(pattern="b*")
    remove_copies("index", paths=["a.jsonl"])
    with pytest.raises(DataError, match=r"--cleaned-path=a\.jsonl"):
        rebuild_index(always_copy=True)


@pytest.mark.parametrize("is_rebuilt", [False, True])
def test_takedown_reports_a_file_that_was_renamed_between_version_2_builds(is_rebuilt):
    first = build_version_2(block_bytes=1000)
    Path("data/a.jsonl").rename("data/z.jsonl")
    latest = build_version_2(block_bytes=4000)
    if is_rebuilt:
        rebuild_index()
    with pytest.raises(IncompleteTakedownError, match=r"\(--checked-path=z\.jsonl\)"):
        remove_copies("index", row_ids=[7], fingerprint=first)
    remove_copies("index", row_ids=[len(B) + 7], fingerprint=latest, checked_paths=["a.jsonl"])
    rebuild_index(always_copy=True)
    assert find_markers("index") == {*A, *B} - {"a7"}


def test_takedown_accepts_version_2_builds_that_only_added_files():
    first = build_version_2(pattern="a*", block_bytes=1000)
    latest = build_version_2(block_bytes=4000)
    report = remove_copies("index", row_ids=[7, len(A)], fingerprint=latest)
    assert report.excluded_row_ids == {first: [7], latest: [7, len(A)]}
