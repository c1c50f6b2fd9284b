"""Takedowns and exclusions reach a row in every other file, and leave its duplicates alone."""

import json
import re
import shutil
import struct
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from threading import Event

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactstream import Source, compile_excluded_row_ids, remove_copies
from exactstream.cli import main
from exactstream.errors import ConfigurationError, DataError
from exactstream.index.building.tasks import read_task_results
from exactstream.index.history.origin_search import KeyTask
from exactstream.takedown import IncompleteTakedownError
from tests.formats.tokens.files import write_mds
from tests.support.marker_search import find_markers
from tests.support.rebuilds import (
    build_and_confirm,
    list_keys,
    read_keys,
    rebuild_index,
    run_killed_command,
    write_keys,
)

A, B, C = map(list_keys, "abc")
build_copy = partial(build_and_confirm, build=rebuild_index, always_copy=True)


@pytest.fixture(autouse=True)
def write_corpus(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_keys("a.jsonl", A)


def edit_lines(name, pattern, replacement):
    (path := Path("data", name)).write_text(re.sub(pattern, replacement, path.read_text()))


def add_long_column(name):
    edit_lines(name, r'"text": "([^"]*)"', r'"text": "\1", "tokens": "\1\1"')


def read_new_source(**options):
    return read_keys({"new": Source("index", allow_repeated_rows=True, **options)}, "job")


@pytest.mark.parametrize("named_build", [0, 1])
def test_takedown_fails_until_a_version_with_other_columns_is_erased_too(named_build):
    fingerprints = [build_copy().fingerprint]
    write_keys("a.jsonl", A[1:])
    add_long_column("a.jsonl")
    fingerprints.append(build_copy().fingerprint)
    for index in (7, 150):
        requests = [{"row_ids": [index - n], "fingerprint": fingerprints[n]} for n in (0, 1)]
        first, second = requests[named_build], requests[1 - named_build]
        message = rf"{second['fingerprint']} has 1 matching row.*\[{second['row_ids'][0]}\]"
        for _ in range(2):
            with pytest.raises(IncompleteTakedownError, match=message):
                remove_copies("index", **first)
        remove_copies("index", **second)
        remove_copies("index", **first)
    assert find_markers("index") == set(A) - {"a7", "a150"}


def test_takedown_erases_a_row_from_a_copy_of_fewer_columns():
    write_keys("a.jsonl", A, score=1)
    old = build_copy().fingerprint
    write_keys("a.jsonl", A[1:], score=1)
    new = build_copy(columns=["text"]).fingerprint
    report = remove_copies("index", row_ids=[7], fingerprint=old)
    assert report.excluded_row_ids == {old: [7], new: [6]}
    assert find_markers("index") == set(A) - {"a7"}


def test_takedown_fails_until_a_rewritten_version_is_checked(capsys):
    old = build_copy().fingerprint
    edit_lines("a.jsonl", ">> ", ">>")
    new = build_copy().fingerprint
    for fingerprint in (old, new):
        command = ["remove-copies", "index", "--row-ids=7", f"--fingerprint={fingerprint}"]
        assert main(command) != 0
        assert (option := "--checked-path=a.jsonl") in capsys.readouterr().err
        assert main([*command, option]) == 0
    assert find_markers("index") == set(A) - {"a7"}


def test_takedown_accepts_a_version_that_only_lacks_the_row():
    old = build_copy().fingerprint
    write_keys("a.jsonl", A[:7:-1], score=1)
    build_copy()
    assert remove_copies("index", row_ids=[7], fingerprint=old).excluded_row_ids == {old: [7]}


def test_takedown_does_not_guess_which_of_two_moved_duplicates_was_named():
    write_keys("b.jsonl", [*B, "a7"])
    old = build_copy().fingerprint
    shutil.rmtree("data")
    write_keys("x.jsonl", ["a7", *B, *A])
    new = build_copy().fingerprint
    with pytest.raises(IncompleteTakedownError, match=r"IDs \[0, 208\]") as error:
        remove_copies("index", row_ids=[7], fingerprint=old)
    assert error.value.report.excluded_row_ids == {old: [7]}
    report = remove_copies("index", row_ids=[7, 400], fingerprint=old)
    assert report.excluded_row_ids == {old: [7, 400], new: [0, 208]}


def test_takedown_erases_a_moved_row_from_the_copy_of_a_killed_build():
    build_copy()
    Path("data/a.jsonl").unlink()
    write_keys("merged.jsonl", B + A)
    run_killed_command("upload_file", "copies/", "index", "data", "index", "--always-copy")
    remove_copies("index", row_ids=[7])
    assert find_markers("index") == {*A, *B} - {"a7"}


@pytest.mark.parametrize("location", ["index", "second"])
@pytest.mark.parametrize("has_long_column", [False, True])
def test_cleaned_file_that_still_has_the_erased_row_is_refused(location, has_long_column):
    build_copy()
    remove_copies("index", row_ids=[7])
    build = partial(build_copy, location, previous_index="index", cleaned_paths="a.jsonl")
    write_keys("a.jsonl", A[:6] + A[7:])
    if has_long_column:
        add_long_column("a.jsonl")
    with pytest.raises(DataError, match=r"a\.jsonl: .*indices \[6\]"):
        build()
    write_keys("a.jsonl", A[:7] + A[8:])
    build()
    assert read_keys(location) == find_markers(location) == set(A) - {"a7"}


def test_new_file_may_duplicate_only_rows_that_remain():
    write_keys("b.jsonl", [*B, "a3"])
    build_copy()
    remove_copies("index", row_ids=[3, 7])
    write_keys("c.jsonl", ["a3", "a5", "a7", *C])
    with pytest.raises(DataError, match=r"c\.jsonl: .*indices \[2\]"):
        rebuild_index(always_copy=True)
    write_keys("c.jsonl", ["a3", "a5", *C])
    assert not rebuild_index(always_copy=True).confirmation_key
    assert "a7" not in find_markers("index")


def test_long_value_that_all_rows_share_matches_no_row():
    write_keys("a.jsonl", A, license="No warranty. " * 20)
    build_copy()
    remove_copies("index", paths=["a.jsonl"])
    write_keys("b.jsonl", B, license="No warranty. " * 20)
    build_copy()
    assert read_keys(excluded_paths=["a.jsonl"]) == set(B)


@pytest.mark.parametrize("is_compiled", [False, True])
@pytest.mark.parametrize("is_moved", [False, True])
def test_exclusion_refuses_exactly_the_matching_rows(is_moved, is_compiled):
    def create_list(row_ids):
        compile_excluded_row_ids("index", row_ids, location := f"list-{row_ids[0]}")
        return location if is_compiled else row_ids

    write_keys("b.jsonl", [*B, "a3"])
    build_copy()
    read_keys({"old": Source("index", excluded_row_ids=create_list([3, 7, 9]))}, "job", 0)
    if is_moved:
        Path("data/a.jsonl").unlink()
    write_keys("0.jsonl", ["a9", "a5", "a7", *C, "a3"])
    build_copy()
    shutil.rmtree("index/keys", ignore_errors=True)  # No loader needs them.
    row_ids = [0, 2, 203] if is_moved else [0, 2]  # A copy of a3 may be one of the row in b.jsonl.
    with pytest.raises(ConfigurationError, match=f"row_ids instead: {str(row_ids)[1:-1]}$"):
        read_new_source()
    keys = read_new_source(excluded_row_ids=create_list(row_ids))
    assert keys == {*B, *C, *(["a3", "a5"] if is_moved else A)} - {"a7", "a9"}


def test_exclusion_follows_a_moved_row_into_a_rewritten_file():
    build_copy()
    read_keys({"old": Source("index", excluded_row_ids=[7])}, "job", 0)
    write_keys("x.jsonl", [*B, "a7"])
    build_copy()
    edit_lines("x.jsonl", ">> ", ">>")
    build_copy()
    with pytest.raises(ConfigurationError, match=r"\['x.jsonl'\] to excluded_paths"):
        read_new_source()


@pytest.mark.parametrize("world_size", [1, 3])
@pytest.mark.parametrize("is_damaged", [False, True])
def test_lost_keys_are_computed_again(monkeypatch, is_damaged, world_size):
    def run_ranks():
        with ThreadPoolExecutor(world_size) as executor:
            build = partial(executor.submit, rebuild_index, world_size=world_size)
            futures = [build(rank=rank) for rank in range(world_size)]
        return str(futures[0].exception())

    monkeypatch.setattr("exactstream.index.keys.row_keys._CHUNK_ROW_COUNT", 50)
    monkeypatch.setattr("exactstream.index.history.moved_rows.MAX_TABLE_ROW_COUNT", 70)
    rebuild_index()
    remove_copies("index", row_ids=[77, 199])
    for path in Path("index/keys").iterdir():
        path.write_bytes(path.read_bytes()[:-1]) if is_damaged else path.unlink()
    write_keys("b.jsonl", [*B, "a199", "a78", "a77"])
    assert "indices [200, 202]" in run_ranks()


def test_takedown_computes_the_keys_that_an_earlier_index_version_lacks():
    build_copy()
    shutil.rmtree("index/keys", ignore_errors=True)
    remove_copies("index", row_ids=[7])
    write_keys("a.jsonl", A[:6] + A[7:])
    with pytest.raises(DataError, match=r"indices \[6\]"):
        build_copy(cleaned_paths="a.jsonl")


@pytest.mark.parametrize("has_fingerprint", [False, True])
def test_takedown_of_a_file_fails_while_another_has_one_of_its_rows(has_fingerprint):
    old = build_copy().fingerprint
    Path("data/a.jsonl").unlink()
    write_keys("x.jsonl", [*B, "a7"])
    new = build_copy().fingerprint
    arguments = {"paths": ["a.jsonl"], "fingerprint": old if has_fingerprint else None}
    with pytest.raises(IncompleteTakedownError, match=r"IDs \[200\]"):
        remove_copies("index", **arguments)
    remove_copies("index", row_ids=[200], fingerprint=new)
    remove_copies("index", **arguments)
    assert find_markers("index") == set(B)


def test_takedown_keeps_a_row_with_swapped_columns():
    write_keys("a.jsonl", A, chosen="x", rejected="y")
    old = build_copy().fingerprint
    write_keys("a.jsonl", A, chosen="y", rejected="x")
    build_copy()
    report = remove_copies("index", row_ids=[7], fingerprint=old, checked_paths=["a.jsonl"])
    assert report.excluded_row_ids == {old: [7]}
    assert read_keys() == set(A)


def test_exclusion_fails_closed_if_the_matches_are_lost():
    build_copy()
    read_keys({"old": Source("index", excluded_row_ids=[7])}, "job", 0)
    write_keys("x.jsonl", [*B, "a7"])
    build_copy()
    shutil.rmtree("index/matches")
    with pytest.raises(ConfigurationError, match=r"\['x.jsonl'\] to excluded_paths"):
        read_new_source()
    assert read_new_source(excluded_paths=["x.jsonl"]) == set(A) - {"a7"}


def test_keys_in_a_bucket_find_copied_and_erased_rows(bucket):
    build_copy(bucket.url)
    trained_keys = read_keys(bucket.url, subset=(0, 0.5))
    write_keys("b.jsonl", B + A[::10])
    build_copy(bucket.url)
    assert trained_keys.isdisjoint(read_keys(bucket.url, subset=(0.5, 1)))
    remove_copies(bucket.url, row_ids=[7])
    write_keys("c.jsonl", [*C, "a7"])
    with pytest.raises(DataError, match=r"indices \[200\]"):
        build_copy(bucket.url, cleaned_paths="c.jsonl")


def test_refusal_lists_the_rows_that_either_location_has_erased():
    write_keys("b.jsonl", B)
    build_copy()
    remove_copies("index", row_ids=[3])
    build_copy("second", previous_index="index")
    remove_copies("second", row_ids=[207])
    write_keys("c.jsonl", [*C, "a3", "b7"])
    with pytest.raises(DataError, match=r"indices \[200, 201\]"):
        build_copy("second", previous_index="index")


def test_excluded_file_that_receives_rows_of_a_later_file_is_refused():
    write_keys("b.jsonl", B)
    build_copy()
    read_keys({"old": Source("index", excluded_paths=["a.jsonl"])}, "job", 0)
    write_keys("c.jsonl", C)
    build_copy()
    write_keys("a.jsonl", C[100:] + A)
    write_keys("c.jsonl", C[:100])
    build_copy()
    with pytest.raises(ConfigurationError, match=r"\['a.jsonl'\] to excluded_paths"):
        read_new_source()
    assert read_new_source(excluded_paths=["a.jsonl"]) == {*B, *C[:100]}


def test_takedown_keeps_a_duplicate_that_shared_only_an_earlier_build():
    build_copy()
    write_keys("b.jsonl", [*B, "a5"])
    both = build_copy().fingerprint
    latest = build_copy(exclude="a.jsonl").fingerprint
    report = remove_copies("index", row_ids=[400], fingerprint=both)
    assert report.excluded_row_ids == {both: [400], latest: [200]}


@pytest.mark.parametrize("later_keys", [[*A[1:], "a5"], [*A[6:], "a5"]], ids=["both", "other"])
def test_takedown_without_keys_does_not_guess_between_duplicates(later_keys):
    write_keys("a.jsonl", [*A, "a5"])
    old = build_copy().fingerprint
    write_keys("a.jsonl", later_keys)
    build_copy()
    shutil.rmtree("index/keys")
    with pytest.raises(IncompleteTakedownError, match=r"checked-path=a\.jsonl") as error:
        remove_copies("index", row_ids=[5], fingerprint=old)
    assert error.value.report.excluded_row_ids == {old: [5]}


def test_takedown_without_keys_finds_a_row_whose_move_no_build_recorded():
    old = build_copy().fingerprint
    shutil.rmtree("index/keys")
    write_keys("c.jsonl", C)
    Path("data/a.jsonl").unlink()
    write_keys("b.jsonl", [*B, "a7"])
    new = build_copy().fingerprint
    assert remove_copies("index", row_ids=[201], fingerprint=new).excluded_row_ids == {new: [201]}
    for message in (rf"{old} has 1 matching row.*\[7\]", r"checked-path=a\.jsonl"):
        with pytest.raises(IncompleteTakedownError, match=message):
            remove_copies("index", row_ids=[200], fingerprint=new)
    remove_copies("index", row_ids=[7], fingerprint=old, checked_paths=["[bc].jsonl"])
    assert "a7" not in find_markers("index")


def write_rows(name, rows):
    if name.endswith(".parquet"):
        pq.write_table(pa.Table.from_pylist(rows), f"data/{name}")
    else:
        Path("data", name).write_text("\n".join(map(json.dumps, rows)))


@pytest.mark.parametrize(
    "row",
    [
        {"name": "Person 5"},
        {"name": "Person 5", "phone": "+1 555 010 0005"},
        {"text": "long " * 2**20},
        {"numbers": [0, 7, 3] * 1_500_000, "words": list(map(str, range(70_000)))},
    ],
    ids=["short row", "short values", "long row", "many values"],
)
def test_equal_row_of_any_size_is_refused_after_a_takedown(row):
    write_rows("b.jsonl", [row])
    build_copy()
    remove_copies("index", row_ids=[200])
    write_rows("c.parquet", [{name: value[:2] for name, value in row.items()}, row])
    with pytest.raises(DataError, match=r"indices \[1\]"):
        build_copy()


def test_second_value_tells_apart_rows_that_share_their_longest_one():
    lines = Path("data/a.jsonl").read_text().splitlines()
    rows = [json.loads(s) | {"id": i, "context": f"{i % 50} " * 99} for i, s in enumerate(lines)]
    write_rows("a.jsonl", rows)
    build_copy()
    trained_keys = read_keys(subset=(0.5, 1))
    read_keys({"old": Source("index", excluded_row_ids=[7])}, "job", 0)
    write_rows("b.jsonl", [row | {"id": -1} for row in rows[::7]])
    build_copy()
    assert trained_keys.isdisjoint(read_keys(subset=(0, 0.5)))
    with pytest.raises(ConfigurationError, match=r"row_ids instead: 201$"):
        read_new_source()
    remove_copies("index", row_ids=[8])
    write_rows("c.jsonl", [row | {"id": -2} for row in (rows[58], rows[8])])
    with pytest.raises(DataError, match=r"indices \[1\]"):
        build_copy()


def test_parquet_rows_that_cannot_be_decoded_are_not_equal():
    for name in "bc":
        shutil.rmtree("data")
        Path("data").mkdir()
        titles = pa.array([b"title", b"\xff"]).view(pa.string())
        table = pa.table({"text": [f"{name}0", f"{name}1"], "title": titles})
        pq.write_table(table, f"data/{name}.parquet")
        latest = build_copy().fingerprint
    report = remove_copies("index", row_ids=[1], fingerprint=latest, checked_paths=["*"])
    assert report.excluded_row_ids == {latest: [1]}


def test_restarted_ranks_agree_on_the_missing_keys(monkeypatch):
    def compute_first_keys(task, context):
        compute_results(task._replace(files=task.files[:1]), context)
        raise InterruptedError

    def read_work(*arguments):
        work = read_task_results(*arguments)
        has_read_work.set()
        return work

    monkeypatch.setattr("exactstream.index.building.scan._MAX_TASK_FILE_COUNT", 2)
    for number in range(19):
        write_keys(f"b{number}.jsonl", list_keys(f"b{number}x", 5 + number))
    build_copy()
    shutil.rmtree("index/keys")
    write_keys("c.jsonl", C)
    compute_results, has_read_work = KeyTask.compute_results, Event()
    build = partial(rebuild_index, always_copy=True, world_size=2, timeout_seconds=30)
    with ThreadPoolExecutor(2) as executor:
        with monkeypatch.context() as patcher:
            patcher.setattr(KeyTask, "compute_results", compute_first_keys)
            for future in [executor.submit(build, rank=rank) for rank in range(2)]:
                assert isinstance(future.exception(), InterruptedError)
        monkeypatch.setattr("exactstream.index.building.builder.read_task_results", read_work)
        future = executor.submit(build, rank=1)
        has_read_work.wait()
        assert build(rank=0).file_count == future.result().file_count == 21
    assert len(list(Path("index/keys").iterdir())) == 21


def test_omitted_file_returns_with_its_duplicate_of_an_erased_row():
    write_keys("b.jsonl", [*B, "a7"])
    build_copy()
    remove_copies("index", row_ids=[7])
    build_copy(exclude="b.jsonl")
    assert build_copy().row_count == 401


def test_takedown_keeps_a_row_that_may_be_a_duplicate_without_keys():
    write_keys("b.jsonl", [*B, "a7"])
    old = build_copy().fingerprint
    shutil.rmtree("index/keys")
    Path("data/a.jsonl").rename("a.jsonl")
    write_keys("b.jsonl", [*B[1:], "a7"])
    build_copy()
    Path("a.jsonl").rename("data/a.jsonl")
    report = remove_copies("index", row_ids=[7], fingerprint=old, checked_paths=["b.jsonl"])
    assert report.excluded_row_ids == {old: [7]}


@pytest.mark.parametrize("ids", [(1, 2), ("1" * 36, "2" * 36), ("Title 1 " * 4, "Title 2 " * 4)])
@pytest.mark.parametrize("row_count", [10, len(B)])
def test_cleaned_path_refuses_an_erased_text_with_another_id(ids, row_count):
    write_keys("b.jsonl", B[:row_count], id=ids[0])
    build_copy()
    remove_copies("index", row_ids=[207])
    write_keys("b.jsonl", B[:row_count], id=ids[1])
    with pytest.raises(DataError, match=r"indices \[7\]"):
        build_copy(cleaned_paths="b.jsonl")


@pytest.mark.parametrize("id_length", [0, 10, 36])
@pytest.mark.parametrize("duplicate_count", [16, 150])
def test_exclusion_follows_a_row_with_many_duplicates(duplicate_count, id_length):
    def write_file(name, keys):
        write_keys(name, keys)
        rows = map(json.loads, Path("data", name).read_text().splitlines())
        write_rows(
            name,
            [
                r | {"id": f"{name}{i:<36}".replace(" ", "-")[:id_length] or None}
                for i, r in enumerate(rows)
            ],
        )

    write_file("b.jsonl", ["a7"] * duplicate_count + B)
    build_copy()
    row_ids = list(range(200, 200 + duplicate_count))
    read_keys({"old": Source("index", excluded_row_ids=[7, *row_ids])}, "job", 0)
    read_keys({"old": Source("index", excluded_row_ids=row_ids)}, "deduplicated", 0)
    write_file("c.jsonl", C + ["a7"] * 20)
    build_copy()
    assert "a7" in read_keys({"new": Source("index", allow_repeated_rows=True)}, "deduplicated")
    row_ids = list(range(600 + duplicate_count, 620 + duplicate_count))
    with pytest.raises(ConfigurationError, match=f"row_ids instead: {str(row_ids)[1:-1]}$"):
        read_new_source()
    assert "a7" not in read_new_source(excluded_row_ids=row_ids)


def test_boilerplate_of_an_erased_file_refuses_no_new_file():
    write_keys("a.jsonl", A + ["placeholder"] * 100)
    write_keys("b.jsonl", B + ["placeholder"] * 17)
    write_rows("empty.jsonl", [{"text": ""}])
    build_copy()
    read_keys({"old": Source("index", excluded_paths=["a.jsonl", "empty.jsonl"])}, "job", 0)
    remove_copies("index", paths=["a.jsonl", "empty.jsonl"])
    Path("data/a.jsonl").unlink()
    write_keys("c.jsonl", [*C, "placeholder"])
    write_rows("d.jsonl", [{"text": "other"}, {"text": ""}])
    with pytest.raises(DataError, match="confirm-deletions") as error:
        build_copy()
    build_copy(confirm_deletions=re.findall(r"deletions=(\w+)", str(error.value))[0])
    assert read_new_source(excluded_paths=["d.jsonl"]) == {*B, *C, "placeholder"}


def kill_build():
    run_killed_command("upload_file", "copies/", "index", "data", "index", "--always-copy")


def test_takedown_finds_a_moved_row_of_one_killed_build_in_another():
    kill_build()
    Path("data/a.jsonl").unlink()
    write_keys("merged.jsonl", B + A)
    kill_build()
    with pytest.raises(IncompleteTakedownError, match=r"merged\.jsonl' in an unfinished"):
        remove_copies("index", paths=["a.jsonl"])
    remove_copies("index", paths=["a.jsonl", "merged.jsonl"])
    assert not find_markers("index")


def test_takedown_reports_a_rewritten_version_after_two_killed_builds():
    build_copy()
    write_keys("a.jsonl", A[1:])
    kill_build()
    edit_lines("a.jsonl", ">> ", ">>")
    kill_build()
    with pytest.raises(IncompleteTakedownError, match=r"a\.jsonl' in an unfinished"):
        remove_copies("index", row_ids=[7])


def test_keys_that_are_lost_after_a_failed_build_are_computed_again():
    rebuild_index()
    remove_copies("index", row_ids=[7])
    write_keys("b.jsonl", [*B, "a7"])
    (path,) = Path("index/keys").iterdir()
    for _ in range(2):
        path.write_bytes(b"damaged")
        with pytest.raises(DataError, match=r"indices \[200\]"):
            rebuild_index()


def test_conversion_of_an_excluded_file_refuses_no_ordinary_duplicate():
    write_keys("b.jsonl", [*B, "a7"])
    rebuild_index()
    read_keys({"old": Source("index", excluded_paths=["a.jsonl"])}, "job", 0)
    write_rows("a.parquet", list(map(json.loads, Path("data/a.jsonl").read_text().splitlines())))
    Path("data/a.jsonl").unlink()
    write_keys("c.jsonl", [*C, "a7"])
    rebuild_index()
    assert read_new_source() == {*B, *C, "a7"}


@pytest.mark.parametrize("name", ["b.jsonl", "b.parquet"])
@pytest.mark.parametrize("step", [1, -1])
def test_takedown_reports_a_file_that_moved_in_two_builds(name, step):
    first = build_copy().fingerprint
    write_rows(name, list(map(json.loads, Path("data/a.jsonl").read_text().splitlines())))
    build_copy()
    named, other = [first, build_copy(exclude="a.jsonl").fingerprint][::step]
    with pytest.raises(IncompleteTakedownError, match=rf"{other} has 1 matching row.*\[7\]"):
        remove_copies("index", row_ids=[7], fingerprint=named)
    remove_copies("index", row_ids=[7], fingerprint=other)
    assert find_markers("index") == set(A) - {"a7"}


def test_takedown_of_a_path_and_of_row_ids_names_a_remedy_that_works():
    write_keys("b.jsonl", B)
    old = build_copy().fingerprint
    write_keys("0.jsonl", C)
    build_copy()
    with pytest.raises(ConfigurationError, match="separate call"):
        remove_copies("index", paths=["b.jsonl"], row_ids=[7], fingerprint=old)
    remove_copies("index", paths=["b.jsonl"])
    remove_copies("index", row_ids=[7], fingerprint=old)
    assert find_markers("index") == {*A, *C} - {"a7"}


def test_erased_image_is_refused_with_another_id():
    image = struct.pack("<3I", 8, 8, 1) + b"L" + bytes(range(64))
    write_mds(Path("data/shard.00000.mds"), [image], "pil")
    build_copy(paths=["a.jsonl", "shard.00000.mds"])
    remove_copies("index", row_ids=[200])
    write_rows("b.parquet", [{"id": 1, "image": image}])
    with pytest.raises(DataError, match=r"indices \[0\]"):
        build_copy(paths=["a.jsonl", "b.parquet", "shard.00000.mds"])


def test_takedown_reports_a_file_that_was_split_in_two_builds():
    first = build_copy().fingerprint
    write_keys("x.jsonl", A[:100])
    write_keys("y.jsonl", A[100:])
    build_copy(pattern="*")
    build_copy(exclude="a.jsonl")
    with pytest.raises(IncompleteTakedownError, match=r"y\.jsonl.*\[150\]"):
        remove_copies("index", row_ids=[150], fingerprint=first)


@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.parametrize(("omitted_row_count", "new_row_count"), [(0, 0), (200, 0), (0, 200)])
def test_takedown_reports_files_that_were_shuffled_in_two_builds(
    omitted_row_count, new_row_count, step
):
    for number in range(12):
        write_keys(f"old{number:02}.jsonl", list_keys(f"s{number}x", 12 + omitted_row_count))
        keys = [f"s{origin}x{number}" for origin in range(12)]
        write_keys(f"new{number:02}.jsonl", keys + list_keys(f"n{number}x", new_row_count))
    named, _, other = [build_copy(pattern=glob).fingerprint for glob in ("old*", "[no]*", "new*")][
        ::step
    ]
    with pytest.raises(IncompleteTakedownError, match=rf"{other} has 1 matching row.*\[0\]"):
        remove_copies("index", row_ids=[0], fingerprint=named)
    assert "s0x0" in find_markers("index")
    remove_copies("index", row_ids=[0], fingerprint=other)
    assert "s0x0" not in find_markers("index")


@pytest.mark.parametrize("is_whole_file", [False, True])
def test_takedown_reports_a_copy_that_was_edited_after_it_shared_a_build(is_whole_file):
    first = build_copy().fingerprint
    write_keys("b.jsonl", A, score=1)
    build_copy()
    write_keys("b.jsonl", A[1:], score=1)
    latest = build_copy(exclude="a.jsonl").fingerprint
    options = {"paths": ["a.jsonl"]} if is_whole_file else {"row_ids": [7], "fingerprint": first}
    with pytest.raises(IncompleteTakedownError, match=rf"{latest} has \d+ matching row.*\b6\b"):
        remove_copies("index", **options)
    remove_copies("index", paths=["b.jsonl"], checked_paths=["a.jsonl"])
    remove_copies("index", **options)
    assert "a7" not in find_markers("index")


@pytest.mark.parametrize(("step", "path"), [(1, "b.jsonl"), (-1, "a.jsonl")])
def test_takedown_reports_a_file_without_keys_that_moved_in_two_builds(step, path):
    write_keys("c.jsonl", C)
    first = build_copy().fingerprint
    write_keys("b.jsonl", A[:100], score=1)
    build_copy()
    Path("data/a.jsonl").unlink()
    named, other = [first, build_copy().fingerprint][::step]
    shutil.rmtree("index/keys")
    with pytest.raises(IncompleteTakedownError, match=rf"\(--checked-path={path}\)"):
        remove_copies("index", row_ids=[7], fingerprint=named)
    remove_copies("index", row_ids=[7], fingerprint=other, checked_paths=["[ab].jsonl"])
    assert find_markers("index") == {*A, *C} - {"a7"}


def test_takedown_reports_a_shuffled_file_of_a_corpus_that_once_lacked_the_named_one():
    for number in range(12):
        write_keys(f"old{number:02}.jsonl", list_keys(f"s{number}x", 12))
    write_keys("new.jsonl", [f"s{number}x0" for number in range(12)])
    build_copy(pattern="old*", exclude="old00.jsonl")
    named, _, latest = (build_copy(pattern=glob).fingerprint for glob in ("old*", "[no]*", "new*"))
    with pytest.raises(IncompleteTakedownError, match=rf"{latest} has 1 matching row.*\[0\]"):
        remove_copies("index", row_ids=[0], fingerprint=named)


def test_takedown_reports_a_file_that_grew_before_a_file_without_keys_was_deleted():
    write_keys("b.jsonl", B)
    first = build_copy().fingerprint
    write_keys("b.jsonl", B + A)
    build_copy()
    Path("data/a.jsonl").unlink()
    build_copy()
    shutil.rmtree("index/keys")
    with pytest.raises(IncompleteTakedownError, match=r"\(--checked-path=b\.jsonl\)"):
        remove_copies("index", row_ids=[7], fingerprint=first)


def test_chunk_of_undecodable_rows_is_indexed(monkeypatch):
    monkeypatch.setattr("exactstream.index.keys.row_keys._CHUNK_ROW_COUNT", 50)
    texts = pa.array([b"text"] * 60 + [b"\xff"] * 60).view(pa.string())
    pq.write_table(pa.table({"text": texts}), "data/b.parquet")
    assert rebuild_index().row_count == 320
