"""The shuffled copy: its bijection, its subsets, its rebuilds, and the jobs that read it."""

import json
import os
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

import numpy as np
import pytest
import zstandard

from exactstream import (
    Loader,
    LoaderOptions,
    PrefetchOptions,
    Source,
    build_index,
    compile_excluded_row_ids,
    iterate_bad_rows,
)
from exactstream.errors import DataError
from exactstream.index import open_index
from exactstream.index.file_table import IndexedFile
from exactstream.index.shuffled import buckets, groups, writer
from exactstream.index.subsets import compute_subset_chunks, select_subset
from exactstream.order.row_ranges import RowRanges
from tests.support.progress import save_progress


def write_files(directory, numbers):
    """Return the `(file number, row index)` of each row. Row 5 of each file is bad."""
    directory.mkdir(exist_ok=True)
    keys = []
    for number in numbers:
        file_keys = [(number, index) for index in range(number * 37 % 211)]
        lines = [json.dumps({"key": key, "text": "x" * (key[1] ** 3 % 301)}) for key in file_keys]
        lines[5:6] = ["{bad"] * (len(lines) > 5)
        text = "".join(f"{line}\n" for line in lines).encode()
        (directory / f"{number:04d}.jsonl.zst").write_bytes(zstandard.compress(text))
        keys += file_keys
    return keys


def read_keys(source, **arguments):
    """Return the row ID and the key of each delivered row."""
    with Loader(source, global_batch_size=64, **arguments) as loader:
        pairs = [pair for batch in loader for pair in zip(batch.row_ids, batch.rows, strict=True)]
        if "checkpoint_location" in arguments:
            save_progress(loader)
    return [(row_id, tuple(row["key"])) for row_id, row in pairs]


def list_good_rows(keys):
    return [(row_id, key) for row_id, key in enumerate(keys) if key[1] != 5]


def build_copy(directory, **arguments):
    arguments = {"always_copy": True, "block_bytes": 2048, "process_count": 1} | arguments
    return build_index(directory / "data", directory / "index", **arguments)


def list_copy_objects(directory):
    return {path: path.stat().st_mtime_ns for path in directory.glob("index/copies/*/*")}


@pytest.fixture(autouse=True)
def use_small_groups_and_batches(monkeypatch):
    for name in ("GROUP_FILE_COUNT", "MAX_GROUP_FILE_COUNT"):
        monkeypatch.setattr(groups, name, 64)
    for module in (groups, writer):
        monkeypatch.setattr(module, "MAX_BATCH_BYTES", 600_000)


@pytest.fixture
def keys(tmp_path):
    keys = write_files(tmp_path / "data", range(130))
    build_copy(tmp_path)
    return keys


@pytest.mark.parametrize("bucket_count", [1, 5, 1000, 3000])
def test_buckets_are_a_bijection_that_keeps_subsets(bucket_count, monkeypatch):
    monkeypatch.setattr(buckets, "_MAX_MATRIX_SIZE", 2000)
    files = [IndexedFile(str(i), 0, n, 0) for i, n in enumerate([1, 0, 140_000, 7, 999, 2])]
    group = buckets.GroupBuckets("5e" * 16, compute_subset_chunks(files), bucket_count)
    offsets = np.arange(sum(file.row_count for file in files))
    row_ids = group.find_row_ids(offsets)
    assert np.array_equal(np.sort(row_ids), offsets)
    assert np.array_equal(group.find_offsets(row_ids), offsets)
    assert np.mean(np.abs(np.diff(row_ids)) == 1) < 3 * bucket_count / len(offsets) + 1e-4
    for subset in [(0, 0.8), (0.8, 1), (0.12345, 0.12346), (1 / 3, 0.9), (0.2, 0.99991)]:
        stored = RowRanges(*group.select_subset(subset))
        expected = select_subset(files, subset).contains_rows(row_ids)
        assert np.array_equal(stored.contains_rows(offsets), expected)
        if 0.8 in subset and bucket_count > 1:
            assert len(stored.bounds) == 2


@pytest.mark.parametrize("max_bytes", [640 << 20, 20_000])
def test_an_epoch_has_each_row_with_its_id_and_names_the_bad_ones(tmp_path, keys, max_bytes):
    options = LoaderOptions(prefetch=PrefetchOptions(max_bytes=max_bytes))
    rows = read_keys(tmp_path / "index", checkpoint_location=tmp_path / "run", options=options)
    assert sorted(rows) == list_good_rows(keys)
    bad_rows = [(row.row_id, row.path, row.row_index) for row in iterate_bad_rows(tmp_path / "run")]
    expected = [(i, f"{key[0]:04d}.jsonl.zst", 5) for i, key in enumerate(keys) if key[1] == 5]
    assert sorted(bad_rows) == expected
    assert not list(tmp_path.glob("index/sidecars/*"))


def test_consecutive_rows_of_a_split_come_from_different_files(tmp_path, keys):
    file_numbers = [key[0] for _, key in read_keys(tmp_path / "index", split_count=1)]
    assert np.mean([first == second for first, second in pairwise(file_numbers)]) < 2 / 64


@pytest.mark.parametrize("subset", [(0, 1), (0.5, 1), (0.123, 0.777)])
def test_subsets_and_file_order_equal_those_of_an_index_without_a_copy(tmp_path, keys, subset):
    build_index(tmp_path / "data", tmp_path / "in-place", prefer_in_place=True)
    copied, in_place = (Source(tmp_path / name, subset=subset) for name in ("index", "in-place"))
    expected = read_keys(in_place, shuffle=False, split_count=4)
    assert read_keys(copied, shuffle=False, split_count=4) == expected
    assert sorted(read_keys(copied)) == sorted(expected)


@pytest.mark.parametrize("is_compiled", [False, True])
def test_excluded_rows_reach_no_transform(tmp_path, keys, is_compiled):
    row_ids = range(0, len(keys), 3)
    compile_excluded_row_ids(tmp_path / "index", row_ids, tmp_path / "list")
    source = Source(
        tmp_path / "index",
        excluded_paths=[f"{number:04d}.jsonl.zst" for number in range(100)],
        excluded_row_ids=tmp_path / "list" if is_compiled else row_ids,
    )

    def record_row(row):
        with (tmp_path / "calls").open("a") as file:
            print(row["key"], file=file)
        return row

    expected = [(i, key) for i, key in list_good_rows(keys) if i % 3 and key[0] >= 100]
    assert sorted(read_keys(source, transform=record_row)) == expected
    lines = (tmp_path / "calls").read_text().splitlines()
    assert {tuple(json.loads(line)) for line in lines} == {key for _, key in expected}


def test_values_that_messagepack_cannot_hold_are_unchanged(tmp_path):
    values = ["1" + "0" * 30, '"\\ud800"', "NaN", "-0.0", "1e400", str(2**64 - 1), '{"a":1,"a":2}']
    lines = [f'{{"value": {value}}}' for value in values] + ["[1]", '{"value": tru', "{}"]
    (tmp_path / "data").mkdir()
    (tmp_path / "data/rows.jsonl").write_text("\r\n\r\n".join(lines), "utf-8-sig")
    results = []
    for always_copy in (False, True):
        index, run = tmp_path / f"index-{always_copy}", tmp_path / f"run-{always_copy}"
        build_index(tmp_path / "data", index, always_copy=always_copy)
        with Loader(
            index, global_batch_size=16, shuffle=False, columns=["value"], checkpoint_location=run
        ) as loader:
            rows = repr(next(loader).rows)
            save_progress(loader)
        results.append((rows, sorted(map(repr, iterate_bad_rows(run)))))
    assert results[0] == results[1]
    assert len(results[0][1]) == 3
    with open_index(index) as opened_index:
        assert opened_index.read_row_bytes(8) == b'{"value": tru'


def test_a_rebuild_reads_and_copies_only_the_groups_that_changed(tmp_path, keys):
    def rebuild_copy():
        old_objects, totals = list_copy_objects(tmp_path), []
        build_copy(tmp_path, report_progress=lambda _, total: totals.append(total))
        assert list_copy_objects(tmp_path).items() >= old_objects.items()
        assert sorted(read_keys(tmp_path / "index")) == list_good_rows(keys)
        return max(totals, default=0)

    def count_bytes(numbers):
        return sum((tmp_path / f"data/{n:04d}.jsonl.zst").stat().st_size for n in numbers)

    assert rebuild_copy() == 0
    keys += write_files(tmp_path / "data", [130, 131])
    assert rebuild_copy() == count_bytes([130, 131])
    keys += write_files(tmp_path / "data", [132])
    assert rebuild_copy() == count_bytes([130, 131, 132])  # A small group takes further files.
    (tmp_path / "data/0007.jsonl.zst").unlink()
    keys[:] = [key for key in keys if key[0] != 7]
    assert 0 < rebuild_copy() < 0.7 * count_bytes(range(8, 133))
    objects = list_copy_objects(tmp_path)
    os.utime(tmp_path / "data/0008.jsonl.zst")
    assert rebuild_copy() > 0
    assert list_copy_objects(tmp_path) == objects


def test_ranks_that_are_interrupted_build_the_same_index(tmp_path, keys):
    def build_rank(rank, report_progress=None):
        arguments = {"always_copy": True, "block_bytes": 2048, "process_count": 1}
        if not report_progress:
            arguments |= {"rank": rank, "world_size": 3}
        location = tmp_path / "distributed"
        return build_index(
            tmp_path / "data", location, report_progress=report_progress, **arguments
        ).fingerprint

    def interrupt_copy(*_):
        if len(list(tmp_path.glob("distributed/copies/*/*.blocks"))) == 3:
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        build_rank(0, interrupt_copy)
    with ThreadPoolExecutor(3) as executor, open_index(tmp_path / "index") as expected:
        assert set(executor.map(build_rank, range(3))) == {expected.fingerprint}
    assert read_keys(tmp_path / "distributed") == read_keys(tmp_path / "index")


@pytest.mark.parametrize("damage", ["flip", "truncate", "swap"])
def test_a_damaged_object_is_named_and_its_remedy_repairs_it(tmp_path, keys, damage):
    path, other_path = sorted(tmp_path.glob("index/copies/*/1"), key=lambda p: p.stat().st_size)
    data, expected = bytearray(path.read_bytes()), read_keys(tmp_path / "index")
    data[len(data) // 2] ^= 1
    path.write_bytes({"flip": data, "truncate": data[:99], "swap": other_path.read_bytes()}[damage])
    with pytest.raises(DataError, match=f"{path} is damaged.*delete it and build the index again"):
        read_keys(tmp_path / "index")
    path.unlink()
    build_copy(tmp_path)
    assert read_keys(tmp_path / "index") == expected


def test_a_copy_keeps_the_sidecars_of_an_earlier_build(tmp_path):
    keys = write_files(tmp_path / "data", [5])
    plain_lines = (json.dumps({"key": (9, i), "text": "x" * 99}) + "\n" for i in range(6, 900))
    (tmp_path / "data/plain.jsonl").write_text("".join(plain_lines))
    assert build_copy(tmp_path, always_copy=False, block_bytes=256).sidecar_byte_count > 0
    job = {"global_batch_size": 64, "checkpoint_location": tmp_path / "run"}
    with Loader(tmp_path / "index", **job) as loader:
        counts = Counter(tuple(row["key"]) for row in next(loader).rows)
        save_progress(loader)
    assert not list_copy_objects(tmp_path)
    build_copy(tmp_path, always_copy=False, block_bytes=256, pattern="*.zst")
    assert list_copy_objects(tmp_path)
    counts.update(k for _, k in read_keys(tmp_path / "index", checkpoint_location=tmp_path / "run"))
    assert [counts[key] for key in keys] == [key[1] != 5 for key in keys]
