"""Subsets, exclusions and takedowns through several builds, in one location or in two."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import permutations
from pathlib import Path

import pytest
from msgspec.structs import replace

from exactstream import Source, compile_excluded_row_ids, remove_copies
from exactstream.errors import ConfigurationError, DataError
from exactstream.index import layout
from exactstream.index.file_table import IndexedFile, decode_file_table, encode_file_table
from exactstream.takedown import IncompleteTakedownError
from tests.support.marker_search import find_markers
from tests.support.rebuilds import (
    build_and_confirm,
    list_keys,
    read_keys,
    rebuild_index,
    write_keys,
)

A, B, C = map(list_keys, "abc")
VALIDATION = (0.5, 1)
build_copy = partial(rebuild_index, always_copy=True)
write_unsampled_keys = partial(write_keys, notice="n" * 99)  # No sample matches these rows.


@pytest.fixture(autouse=True)
def write_corpus(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_keys("a.jsonl", A)
    write_keys("b.jsonl", B)


def read_new_source(**options):
    return read_keys({"new": Source("index", allow_repeated_rows=True, **options)}, "job")


def build_with_two_ranks(**options):
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda rank: build_copy(rank=rank, world_size=2, **options), range(2)))


def convert_to_version(location, version, **table_fields):
    """Store the latest build as a release with that index version did."""
    root_path = Path(location, layout.ROOT_NAME)
    root = layout.decode_object(root_path.read_bytes(), layout.Root, "")
    root_path.write_bytes(layout.encode_object(replace(root, generation=0)))
    shutil.rmtree(Path(location, layout.LOG_DIRECTORY))
    table_path = Path(location, layout.get_file_table_name(root.fingerprint))
    directory = table_path.parent
    for path in [Path(location, layout.BACKUP_NAME), directory / "root", *directory.glob("back*")]:
        path.unlink()
    table = replace(decode_file_table(table_path.read_bytes(), ""), **table_fields)
    if version == 2:
        table.files = [IndexedFile(f.path, f.size, f.row_count, f.checksum) for f in table.files]
    table_path.write_bytes(encode_file_table(table))


@pytest.mark.parametrize("appended_keys", [[], C], ids=["equal", "appended"])
def test_deleted_file_is_lost_once_its_duplicate_is(appended_keys):
    write_keys("other.jsonl", list_keys("other"))
    build_copy()
    read_keys("index", "job", 1, excluded_row_ids=[7])
    write_keys("duplicate.jsonl", A + appended_keys)
    build_copy()
    Path("data/a.jsonl").unlink()
    assert not build_copy().confirmation_key
    Path("data/other.jsonl").unlink()
    build_and_confirm(build=build_copy)
    Path("data/duplicate.jsonl").unlink()
    write_unsampled_keys("x.jsonl", A)
    assert build_copy().unconfirmed_paths == ["a.jsonl", "duplicate.jsonl"]
    with pytest.raises(ConfigurationError, match=r"\['x.jsonl'\]"):
        read_new_source()


def test_cleaned_paths_confirm_no_deletion():
    build_copy()
    remove_copies("index", row_ids=[150])
    write_keys("a.jsonl", A[:100])
    key = build_copy(cleaned_paths="a.jsonl").confirmation_key
    write_unsampled_keys("x.jsonl", A[100:])
    with pytest.raises(DataError, match=f"(?s)--cleaned-path=x.jsonl.*deletions={key}"):
        build_copy()
    write_keys("x.jsonl", C)
    build_copy(confirm_deletions=key)
    assert read_keys() == {*A[:100], *B, *C}


def test_confirmation_clears_the_assumed_moves_of_an_earlier_build():
    rebuild_index()
    write_keys("c.jsonl", C)
    rebuild_index(exclude="a.jsonl")
    read_keys("index", "job", 1, excluded_paths=["c.jsonl"])
    build_and_confirm(build=rebuild_index)
    assert read_new_source() == {*A, *B}


@pytest.mark.parametrize("has_diverged", [False, True])
def test_confirmation_ends_when_the_file_returns_in_previous_index(has_diverged):
    rebuild_index()
    build_and_confirm(build=rebuild_index, exclude="a.jsonl")
    rebuild_index("second", previous_index="index")
    if has_diverged:
        write_keys("c.jsonl", C)
        rebuild_index(exclude="a.jsonl")
    Path("data/a.jsonl").unlink()
    write_unsampled_keys("x.jsonl", A)
    rebuild_index(previous_index="second")
    with pytest.raises(ConfigurationError, match=r"'x.jsonl'\]"):
        read_keys(subset=VALIDATION)


@pytest.mark.parametrize("version", [3, 4])
def test_cleaned_file_is_confirmed_once_for_two_locations(version):
    fingerprint = build_copy("old").fingerprint
    remove_copies("old", row_ids=[7])
    write_keys("a.jsonl", A[:7] + A[8:])
    build_copy(previous_index="old", cleaned_paths="a.jsonl")
    if version == 3:
        convert_to_version("old", 3)
        convert_to_version("index", 3, imported_fingerprint=fingerprint)
    for location, previous_index in [("index", "old"), ("old", "index")] * 2:
        build_copy(location, previous_index=previous_index)
        assert read_keys(location) == {*A, *B} - {"a7"}


@pytest.mark.parametrize("build", [build_copy, build_with_two_ranks], ids=["single", "ranks"])
@pytest.mark.parametrize(("location", "previous_index"), list(permutations(["index", "old"])))
def test_takedown_is_checked_against_the_edits_of_the_other_location(
    build, location, previous_index
):
    build_copy("old")
    for old_name, name in ("ax", "xy"):
        Path(f"data/{old_name}.jsonl").unlink()
        write_unsampled_keys(f"{name}.jsonl", [name, *A])
        build_copy(previous_index="old")
    remove_copies("old", row_ids=[7])
    build = partial(build, index_location=location, previous_index=previous_index)
    for attempt in (partial(build_copy, location, previous_index=previous_index), build):
        with pytest.raises(DataError, match=r"--cleaned-path=y\.jsonl"):
            attempt()
    Path("data/y.jsonl").unlink()
    write_keys("a.jsonl", A)
    build(cleaned_paths="a.jsonl")
    with pytest.raises(DataError, match=r"\[7\]"):
        read_keys(location)


@pytest.mark.parametrize("version", [3, 4])
def test_index_that_is_copied_over_another_stays_the_latest(version):
    build_copy(pattern="a*")
    build_copy()
    write_keys("c.jsonl", C)
    build_copy("staging")
    if version == 3:
        convert_to_version("staging", 3)
    shutil.copytree("staging", "index", dirs_exist_ok=True)
    remove_copies("index", row_ids=[7])
    assert read_keys(excluded_row_ids=[7]) == find_markers("index") == {*A, *B, *C} - {"a7"}
    build_with_two_ranks(exclude="c.jsonl")  # The log's last build has the same files.
    assert read_keys(excluded_row_ids=[7]) == {*A, *B} - {"a7"}


@pytest.mark.parametrize("option", ["always_copy", "prefer_in_place"])
@pytest.mark.parametrize("name", ["archive", "current"])
def test_fingerprint_selects_one_of_the_files_that_had_a_path(option, name):
    keys = {name: list_keys(name, 1000) for name in ("archive", "current")}
    write_keys("current.jsonl.gz", keys["archive"])
    first_fingerprint = rebuild_index(**{option: True}).fingerprint
    read_keys("index", "job", 0)
    Path("data/current.jsonl.gz").rename("data/archive.jsonl.gz")
    for path, added_keys in [("current.jsonl.gz", keys["current"]), ("c.jsonl", C)]:
        write_keys(path, added_keys)
        fingerprint = rebuild_index(**{option: True}).fingerprint
    paths, erased_keys = [f"{name}.jsonl.gz"], set(keys.pop(name))
    with pytest.raises(ConfigurationError, match="pass the fingerprint"):
        remove_copies("index", paths=paths)
    assert erased_keys & find_markers("index")
    report = remove_copies("index", paths=paths, fingerprint=fingerprint)
    assert not erased_keys & find_markers("index")
    assert read_keys(excluded_paths=report.excluded_paths) == {*A, *B, *C}.union(*keys.values())
    expected_row_ids = list(range(400, 1400)) if name == "archive" else None
    assert report.excluded_row_ids.get(first_fingerprint) == expected_row_ids


def test_takedown_follows_an_append_between_builds_of_version_2():
    fingerprint = rebuild_index("first").fingerprint
    write_keys("a.jsonl", A + C)
    write_keys("b.jsonl", B[1:] + C)
    rebuild_index()
    for location in ("first", "index"):
        convert_to_version(location, 2)
    shutil.copytree("first/tables", "index/tables", dirs_exist_ok=True)
    shutil.copy(f"first/{layout.ROOT_NAME}", f"index/tables/{fingerprint}/root")
    report = remove_copies("index", row_ids=[7], fingerprint=fingerprint)
    assert list(report.excluded_row_ids.values()) == [[7], [7]]
    # Row 207 may be in the edited file, or among the rows that were appended to the other one.
    options = r"\(--checked-path=a.jsonl --checked-path=b.jsonl\)"
    with pytest.raises(IncompleteTakedownError, match=options) as error:
        remove_copies("index", row_ids=[7, 207], fingerprint=fingerprint)
    assert sorted(error.value.report.excluded_row_ids.values()) == [[7], [7, 207]]
    build_copy()
    assert find_markers("index") & {"a7", "b8"} == {"b8"}


def test_job_accepts_the_path_that_an_erased_file_has_in_a_later_build_of_version_3():
    rebuild_index()
    read_keys("index", "job", 0)
    Path("data/a.jsonl").rename("data/z.jsonl")
    rebuild_index()
    convert_to_version("index", 3)
    report = remove_copies("index", paths=["a.jsonl", "z.jsonl"])
    assert read_keys("index", "job", excluded_paths=report.excluded_paths) == set(B)


def test_shared_list_location_does_not_hide_a_list_for_a_later_build():
    write_keys("c.jsonl", C, "code")
    fingerprint = rebuild_index().fingerprint
    rebuild_index("code-index", "code")
    read_keys({name: Source(name) for name in ("index", "code-index")}, "job", 0)
    rebuild_index(pattern="a*")
    sources = {name: Source(name, excluded_row_ids="lists") for name in ("index", "code-index")}
    for name in sources:
        compile_excluded_row_ids(name, [7], "lists")
    with pytest.raises(ConfigurationError, match=f"fingerprint='{fingerprint}'"):
        read_keys(sources, "job")
    compile_excluded_row_ids("index", [7], "lists", fingerprint=fingerprint)
    assert read_keys(sources, "job") == {*A, *B, *C} - {"a7", "c7"}


def test_sources_on_three_builds_of_one_location_share_a_list_location():
    write_keys("c.jsonl", C)
    sources = {}
    for name in "abc":
        build_and_confirm(build=rebuild_index, pattern=f"{name}*")
        compile_excluded_row_ids("index", [7], "lists")
        sources[name] = Source("index", excluded_row_ids="lists")
        read_keys(sources, "job", 0)
    assert read_keys(sources, "job") == {*A, *B, *C} - {"a7", "b7", "c7"}


@pytest.mark.parametrize("target", ["data", "data/books"])
def test_exclusion_reaches_a_source_whose_data_location_is_a_link(target):
    write_keys("books/c.jsonl", C)
    Path("link").symlink_to(target)
    rebuild_index()
    rebuild_index("other", "link")
    sources = {"web": Source("index", excluded_row_ids=[407]), "other": Source("other")}
    assert read_keys(sources) == {*A, *B, *C} - {"c7"}
