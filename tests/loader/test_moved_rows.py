"""Rows that move between files keep their subset and stay excluded, or the loader is refused."""

import ast
import json
import random
import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import zstandard

from exactstream import Source, build_index, list_checkpoints, roll_back_to_checkpoint
from exactstream.errors import ConfigurationError, DataError
from exactstream.index import open_index
from exactstream.takedown import IncompleteTakedownError, remove_copies
from tests.checkpoint.resume.test_row_identity import STORED_CORPORA, run_job
from tests.formats.tokens.files import write_mds, write_megatron, write_tar
from tests.support.rebuilds import build_and_confirm

ROW_COUNT = 1500
# These tests are about the moves that a build finds, which no confirmation clears.
rebuild_index = partial(build_and_confirm, "data", "index", pattern="*", process_count=1)


def create_rows(marker, row_count=ROW_COUNT):
    return [
        {"key": f"{marker}/{i}", "number": i, "text": f'Row {i} of "{marker}":\ncafé, tea and milk'}
        for i in range(row_count)
    ]


A, B, C, NEW = map(create_rows, ["a", "b", "c", "new"])
SHUFFLED = random.Random(0).sample(A + B, 2 * ROW_COUNT)


def write_files(files):
    """A file without rows is deleted."""
    for name, rows in files.items():
        path = Path("data", name)
        if not rows:
            path.unlink()
        elif path.suffix == ".parquet":
            pq.write_table(pa.Table.from_pylist(rows), path)
        else:
            text = "".join(f"{json.dumps(row)}\n" for row in rows).encode()
            path.write_bytes(zstandard.compress(text) if path.suffix == ".zst" else text)


@pytest.fixture(autouse=True)
def create_corpus(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("data").mkdir()
    write_files({"a.jsonl": A, "b.jsonl": B, "c.jsonl": C})


def list_refused_paths(source, location=None):
    with pytest.raises(ConfigurationError, match="to excluded_paths") as error:
        run_job(source, location=location)
    return ast.literal_eval(re.search(r"\[.*\]", str(error.value))[0])


def list_edited_paths(location="index"):
    with open_index(location) as index:
        return [file.path for file in index.list_files() if file.is_edited]


MOVES = {
    "merged after": {"b.jsonl": [], "x.jsonl": B + A},
    "merged before": {"b.jsonl": [], "x.jsonl": A + B},
    "merged with new rows": {"x.jsonl.zst": NEW + A},
    "appended": {"b.jsonl": B + A},
    "split": {"x.parquet": A[:700], "y.parquet": A[700:]},
    "split with an unsampled tail": {"x.jsonl": A[1:1497], "y.jsonl": A[1497:]},
    "shuffled": {"b.jsonl": [], **{f"x{i}.jsonl": SHUFFLED[i::5] for i in range(5)}},
    "short run": {"x.jsonl": NEW + A[1200:1230]},
    "sparse selection": {"x.jsonl": A[::29]},
    "other columns": {"x.parquet": [{"content": row["text"], "score": 0.5} for row in A]},
}


@pytest.mark.parametrize("always_copy", [False, True])
@pytest.mark.parametrize("move", MOVES)
def test_loaders_refuse_exactly_the_files_that_received_rows(move, always_copy):
    rebuild_index(always_copy=always_copy)
    validation = partial(Source, "index", subset=(0.9, 1))
    held_out = run_job(validation(), location=None)
    run_job(Source("index", excluded_paths=["a.jsonl"]), 0, "paths")
    run_job(Source("index", excluded_row_ids=[1218]), 0, "rows")
    write_files({"a.jsonl": [], "z.jsonl": create_rows("z")} | MOVES[move])
    expected = sorted(name for name, rows in MOVES[move].items() if rows)
    for _ in range(2):  # A later build must remember the move.
        rebuild_index(always_copy=always_copy)
        assert list_refused_paths(validation()) == expected
        assert list_refused_paths("index", "paths") == expected
        if move != "merged before":  # That is an append to a.jsonl, whose rows keep their indices.
            assert list_refused_paths("index", "rows") == expected
        else:
            assert run_job("index", None, "rows", restarts=True)["a/1218"] == 0
    keys = run_job(validation(excluded_paths=expected), location=None)
    assert {key[0] for key in keys - held_out} == {"z"}
    assert {key[0] for key in run_job(Source("index", excluded_paths=expected), None, "paths")} == (
        set("cz" if "b.jsonl" in MOVES[move] else "bcz")
    )


@pytest.mark.parametrize("has_build_with_both", [False, True])
def test_converted_file_keeps_its_subset_and_its_exclusion(has_build_with_both):
    rebuild_index()
    held_out = run_job(validation := Source("index", subset=(0.9, 1)), location=None)
    run_job(Source("index", excluded_paths=["a.jsonl"]), 0, "paths")
    run_job(Source("index", excluded_row_ids=[7]), 0, "rows")
    rows = [{"empty": None, "text": ""} | row | {"number": float(row["number"])} for row in A]
    write_files({"x.parquet": rows})
    if has_build_with_both:
        rebuild_index()
    write_files({"a.jsonl": []})
    rebuild_index()
    assert run_job(validation, location=None) == held_out
    assert {key[0] for key in run_job("index", location="paths")} == set("bc")
    assert list_refused_paths("index", "rows") == ["x.parquet"]


@pytest.mark.parametrize("row_count", [40, ROW_COUNT])
def test_unrelated_file_with_duplicate_rows_is_accepted(row_count):
    common_rows = [
        {"text": ""},
        *({"text": f"License {i}: no warranty of any kind"} for i in "123"),
    ]
    for name in "abc":
        write_files({f"{name}.jsonl": common_rows + create_rows(name, row_count) + common_rows * 9})
    rebuild_index()
    held_out = run_job(validation := Source("index", subset=(0.5, 1)), location=None)
    run_job(Source("index", excluded_paths=["a.jsonl"]), 0)
    new_rows = common_rows * 20 + NEW[:row_count] + A[5:row_count:30]
    write_files({"a.jsonl": [], "x.jsonl": new_rows})
    rebuild_index()
    assert run_job(validation, location=None).keys() > {k for k in held_out if k and k[0] != "a"}
    # Only the rows that no other file has are those of the excluded one.
    row_ids = [2 * (row_count + 40) + i for i in range(80 + row_count, len(new_rows))]
    with pytest.raises(ConfigurationError, match=f"row_ids instead: {str(row_ids)[1:-1]}$"):
        run_job("index")
    assert run_job({"new": Source("index", excluded_row_ids=row_ids)}).total() == row_ids[0]


def test_thinly_scattered_rows_mark_every_new_file():
    rebuild_index()
    files = {f"x{i:03}.jsonl": A[i::400] + create_rows(i, 200) for i in range(400)}
    write_files({"a.jsonl": []} | files)
    rebuild_index()
    assert list_edited_paths() == list(files)


def test_exclusions_follow_moves_through_builds_and_locations():
    rebuild_index()
    run_job(Source("index", excluded_paths=["a.jsonl"]), 0)
    write_files({"a.jsonl": []})
    build_index("data", "second", previous_index="index")
    shutil.rmtree("index")
    for files in (
        {"x.jsonl": A[1:1497], "y.jsonl": A[1497:]},
        {"y.jsonl": [], "b.jsonl": B + A[1497:]},
    ):
        write_files(files)
        build_index("data", "second")
    assert list_refused_paths("second", "job") == ["b.jsonl", "x.jsonl"]


def test_exclusions_refuse_a_resharded_corpus_until_its_index_names_the_previous_one():
    rebuild_index()
    run_job(Source("index", excluded_paths=["a.jsonl"]), 0)
    write_files({"a.jsonl": [], "x.jsonl": A[20:], "z.jsonl": NEW})
    build_index("data", "second")
    with pytest.raises(ConfigurationError, match="with previous_index"):
        run_job("second")
    build_and_confirm("data", "second", previous_index="index")
    assert list_refused_paths("second", "job") == ["x.jsonl"]


def test_rollback_to_the_build_before_a_merge_is_refused_without_the_merged_files():
    rebuild_index()
    run_job("index", 1)
    (checkpoint,) = list_checkpoints("job")
    write_files({"a.jsonl": [], "b.jsonl": [], "x.jsonl": SHUFFLED})
    rebuild_index()
    run_job("index", 1, restarts=True)
    run_job(Source("index", excluded_paths=["x.jsonl"]), 1)
    roll_back_to_checkpoint("job", checkpoint.checkpoint_id)
    assert list_refused_paths("index", "job") == ["a.jsonl", "b.jsonl"]


def test_moved_rows_count_as_consumed():
    rebuild_index()
    run_job({"old": Source("index")}, 1)
    write_files({"x.parquet": SHUFFLED})
    build_index("data", "second", paths=["x.parquet"], previous_index="index")
    with pytest.raises(ConfigurationError, match="would repeat"):
        run_job({"new": Source("second")})


@pytest.mark.parametrize("move", ["appended", "split", "other columns"])
def test_build_refuses_moved_rows_of_a_takedown(move):
    rebuild_index(always_copy=True)
    remove_copies("index", paths=["a.jsonl"])
    write_files({"a.jsonl": []} | MOVES[move])
    with pytest.raises(DataError, match=f"takedown.*--cleaned-path={max(MOVES[move])}"):
        rebuild_index(always_copy=True)


def test_takedown_after_a_move_names_the_files_that_keep_the_rows():
    rebuild_index(always_copy=True)
    write_files({"a.jsonl": []} | MOVES["split"])
    rebuild_index(always_copy=True)
    with pytest.raises(IncompleteTakedownError, match=r"\(--checked-path=y.parquet\)"):
        remove_copies("index", paths=["a.jsonl", "x.parquet"])
    assert not remove_copies("index", paths=["a.jsonl", *MOVES["split"]]).warnings


@pytest.mark.parametrize("move", ["merged after", "appended", "split", "shuffled", "other columns"])
@pytest.mark.parametrize("named_build", [0, 1])
def test_takedown_of_a_moved_row_erases_it_in_both_builds_or_names_the_file(move, named_build):
    fingerprints = [rebuild_index(always_copy=True).fingerprint]
    write_files({"a.jsonl": []} | MOVES[move])
    fingerprints.append(rebuild_index(always_copy=True).fingerprint)
    files = {"b.jsonl": B, "c.jsonl": C} | MOVES[move]
    texts = [row.get("text") or row["content"] for path in sorted(files) for row in files[path]]
    row_ids = [901, texts.index(A[901]["text"])]
    arguments = {"row_ids": [row_ids[named_build]], "fingerprint": fingerprints[named_build]}
    for _ in range(2):
        if move == "other columns":
            with pytest.raises(IncompleteTakedownError, match=rf"\[{row_ids[1 - named_build]}\]"):
                remove_copies("index", **arguments)
            continue
        report = remove_copies("index", **arguments)
        assert not report.warnings
        for fingerprint, row_id in zip(fingerprints, row_ids, strict=True):
            assert report.excluded_row_ids[fingerprint] == [row_id]
            with pytest.raises(DataError, match="takedown has erased"):
                open_index("index").find_build(fingerprint).read_row(row_id)


@pytest.mark.parametrize("extension", ["mds", "tar", "bin"])
def test_rows_are_found_in_sample_and_token_formats(extension):
    texts, path = [row["text"].encode() for row in A[:300]], Path(f"data/x.{extension}")
    if extension == "bin":
        write_files({"a.jsonl": [{"input_ids": list(text)} for text in texts]})
    rebuild_index()
    run_job(Source("index", excluded_paths=["a.jsonl"]), 0)
    if extension == "bin":
        write_megatron(path, [np.array(list(text), "uint16") for text in texts[9:]])
    elif extension == "tar":
        write_tar(path, [(f"{index}.txt", text) for index, text in enumerate(texts)])
    else:
        write_mds(path, texts)
    rebuild_index(pattern=None, paths=[path.name])
    assert list_refused_paths("index", "job") == [path.name]


@pytest.mark.parametrize(("world_size", "process_count"), [(1, 2), (3, 1)])
def test_ranks_share_a_search(monkeypatch, world_size, process_count):
    monkeypatch.setattr("exactstream.index.history.moved_rows.MAX_TABLE_ROW_COUNT", 500)
    rebuild_index()
    write_files({"a.jsonl": [], "z.jsonl": NEW} | MOVES["split"])
    options = {"world_size": world_size, "process_count": process_count}
    with ThreadPoolExecutor(world_size) as executor:
        run_rank = partial(build_index, "data", "index", pattern="*", **options)
        list(executor.map(lambda rank: run_rank(rank=rank), range(world_size)))
    assert list_edited_paths() == ["x.parquet", "y.parquet"]


def test_every_new_file_is_marked_if_keys_are_damaged():
    rebuild_index()
    for path in Path("index/keys").iterdir():
        path.write_bytes(path.read_bytes()[:-1])
    write_files({"a.jsonl": [], "x.jsonl": A[1:], "z.jsonl": NEW})
    build_index("data", "index")
    assert list_refused_paths(Source("index", subset=(0, 0.5))) == ["x.jsonl", "z.jsonl"]


@pytest.mark.parametrize("version", ["version_1", "version_2"])
@pytest.mark.parametrize("name", ["plain/unix.jsonl", "copied/copy.jsonl.zst"])
def test_split_file_of_a_stored_index_is_refused(version, name):
    corpus_name, path = name.split("/")
    shutil.rmtree("data")
    shutil.copytree(STORED_CORPORA / version / "corpora" / corpus_name, ".", dirs_exist_ok=True)
    with open_index("index") as index:
        paths, _ = index.locate_rows(range(index.row_count))
        lines = [index.read_row_bytes(i) for i, row_path in enumerate(paths) if row_path == path]
    run_job(Source("index", excluded_paths=[path]), 0)
    Path("data", path).unlink()
    for start, new_name in enumerate(["x.jsonl", "y.jsonl"]):
        Path("data", new_name).write_bytes(b"\n".join(lines[start::2]) + b"\n")
    rebuild_index()
    assert list_edited_paths() == list_refused_paths("index", "job") == ["x.jsonl", "y.jsonl"]


@pytest.mark.parametrize("has_first_file", [False, True])
def test_merged_file_stays_edited_in_the_format_of_its_first_part(has_first_file):
    rebuild_index()
    write_files({"a.jsonl": A if has_first_file else [], "b.jsonl": [], "x.parquet": A + B})
    rebuild_index()
    write_files({"x.parquet": [], "y.jsonl": A + B})
    rebuild_index()
    assert list_refused_paths(Source("index", subset=(0, 0.5))) == ["y.jsonl"]


def test_conversion_that_swaps_two_unsampled_rows_is_edited():
    rebuild_index()
    write_files({"a.jsonl": [], "x.parquet": [*A[:1497], A[1499], A[1498], A[1497]]})
    rebuild_index()
    assert list_refused_paths(Source("index", subset=(0, 0.5))) == ["x.parquet"]


@pytest.mark.parametrize("index", [7, 1499])
def test_conversion_with_an_empty_row_keeps_its_subset(index):
    rows = [{"text": "" if i == index else row["text"], "key": ""} for i, row in enumerate(A)]
    write_files({"a.jsonl": rows})
    rebuild_index()
    write_files({"a.jsonl": [], "x.parquet": rows})
    assert not build_index("data", "index").confirmation_key
    assert not list_edited_paths()
