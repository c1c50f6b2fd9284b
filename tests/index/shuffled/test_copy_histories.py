"""A shuffled copy has the rows of an in-place index, for unusual corpora and after any rebuilds."""

import os
import random
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import count
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactstream import Loader, Source, build_index
from exactstream.index import open_index
from exactstream.index.shuffled import groups, writer
from tests.compatibility import jobs
from tests.formats.tokens import files
from tests.support.columnar_files import write_arrow
from tests.support.format_files import EXTENSIONS, write_texts
from tests.support.jsonl_files import encode_rows, generate_rows, index_files, read_all_rows


@pytest.fixture(autouse=True)
def use_small_groups_and_batches(monkeypatch):
    monkeypatch.setattr(groups, "GROUP_FILE_COUNT", 3)
    monkeypatch.setattr(groups, "MAX_GROUP_FILE_COUNT", 3)
    monkeypatch.setattr(groups, "_MIN_KEPT_GROUP_FILE_COUNT", 2)
    for module in (groups, writer):
        monkeypatch.setattr(module, "MAX_BATCH_BYTES", 20_000)


@pytest.fixture
def data_directory(tmp_path):
    (tmp_path / "data").mkdir()
    return tmp_path / "data"


def read_epoch(index_location, **source_options):
    """Return the row ID and the `repr` of each delivered row, sorted."""
    with Loader(Source(index_location, **source_options), global_batch_size=64) as loader:
        return sorted(p for b in loader for p in zip(b.row_ids, map(repr, b.rows), strict=True))


def assert_equal_indexes(copy_location, in_place_location, has_edited_files=False):
    rows = read_epoch(in_place_location)
    assert read_epoch(copy_location) == rows
    if len(rows) > 100:
        options = {"subset": (0.13, 0.7), "allow_repeated_rows": has_edited_files}
        assert read_epoch(copy_location, **options) == read_epoch(in_place_location, **options)
    with open_index(copy_location) as copy, open_index(in_place_location) as in_place:
        assert copy.copy_reader
        assert [(f.path, f.row_count, f.file_id, f.damage) for f in copy.list_files()] == [
            (f.path, f.row_count, f.file_id, f.damage) for f in in_place.list_files()
        ]
        for row_id, row in rows[::37]:
            assert repr(copy.read_row(row_id)) == row
            assert copy.locate_row(row_id) == in_place.locate_row(row_id)
    return len(rows)


def build_and_compare_indexes(data_directory, **options):
    """Return the number of good rows."""
    locations = {name: data_directory.parent / name for name in ("always_copy", "prefer_in_place")}
    for name, location in locations.items():
        build_index(data_directory, location, process_count=1, **options, **{name: True})
    return assert_equal_indexes(*locations.values())


class RandomCorpus:
    """Files of all text formats. Each `change_files` call applies one random change."""

    def __init__(self, directory, generator):
        self._directory, self._generator, self._numbers = directory, generator, count()
        self._uids = {}
        self.has_edited_files = False
        write_texts(directory / "unchanged.jsonl", [-1], [""])

    def change_files(self):
        generator, path = self._generator, self._generator.choice([None, *self._uids])
        extension = path.name.partition(".")[2] if path else generator.choice(EXTENSIONS)
        new_path = self._directory / f"{generator.getrandbits(40)}.{extension}"
        changes = ["add", "add", "add", "append", "rename", "link", "delete", "truncate", "touch"]
        match generator.choice(changes) if path else "add":
            case "add":
                name = f"{generator.getrandbits(40)}.{generator.choice(EXTENSIONS)}"
                self._append_rows(self._directory / name)
            case "append":
                path.unlink()
                self._append_rows(path)
            case "rename":
                self._uids[path.rename(new_path)] = self._uids.pop(path)
            case "link":
                new_path.hardlink_to(path)
                self._uids[new_path] = self._uids[path]
            case "delete":
                path.unlink()
                del self._uids[path]
            case "truncate":
                path.write_bytes(path.read_bytes()[:-9])
                self.has_edited_files = True
            case "touch":
                path.touch()

    def _append_rows(self, path):
        row_count = self._generator.choice([0, 0, 1, 30, 150])
        uids = self._uids.get(path, []) + [next(self._numbers) for _ in range(row_count)]
        self._uids[path] = uids
        if not uids:
            path.touch()
            return
        lengths = [70_000 if uid % 97 == 0 else uid % 50 for uid in uids]  # Some exceed a batch.
        write_texts(path, uids, [None if length == 49 else "x" * length for length in lengths])


def build_copy(generator, data_directory, location, options):
    """Build with random ranks, after an interruption at a random progress report."""
    options = options | {"always_copy": True, "block_bytes": 1024, "timeout_seconds": 20}
    options["max_temporary_bytes"] = generator.choice([0, 100_000, None])
    report_numbers, world_size = count(-generator.randrange(40)), generator.choice([1, 3])

    def interrupt_build(*_):
        if next(report_numbers) == 0:
            raise KeyboardInterrupt

    def build_rank(rank):
        return build_index(data_directory, location, rank=rank, world_size=world_size, **options)

    with suppress(KeyboardInterrupt):
        build_index(data_directory, location, report_progress=interrupt_build, **options)
    with ThreadPoolExecutor(world_size) as executor:
        assert len({s.fingerprint for s in executor.map(build_rank, range(world_size))}) == 1


@pytest.mark.parametrize("seed", range(4))
def test_random_changes_and_interrupted_rebuilds(tmp_path, data_directory, seed):
    generator, location = random.Random(seed), tmp_path / "copy"
    corpus = RandomCorpus(data_directory, generator)
    for build_number in range(6):
        for _ in range(generator.randint(0, 4) if build_number else 20):
            corpus.change_files()
        options = {"pattern": "*", "allow_damaged": True, "process_count": 1}
        build_index(data_directory, tmp_path / "in-place", prefer_in_place=True, **options)
        if build_number and generator.random() < 0.2:
            options["previous_index"], location = location, tmp_path / f"copy-{build_number}"
        build_copy(generator, data_directory, location, options)
        if generator.random() < 0.2:
            location = shutil.move(location, tmp_path / f"moved-{build_number}")
        assert_equal_indexes(location, tmp_path / "in-place", corpus.has_edited_files)
        assert not [*location.glob("sidecars/*"), *location.glob("scans/*")]


def test_files_with_different_schemas(data_directory):
    tables = [
        pa.table({"a": [1, None], "b": ["x", "y"]}),
        pa.table({"b": [b"x"], "a": [[1.5]]}),
        pa.table({"a": pa.array([1], pa.timestamp("ms")), "c": [{"d": None}]}),
        pa.table({"a": pa.array([], pa.int8())}),
    ]
    for number, table in enumerate(tables):
        pq.write_table(table, data_directory / f"{number}.parquet")
        write_arrow(table, data_directory / f"{number + 10}.arrow")
    assert build_and_compare_indexes(data_directory, pattern="*") == 8


def test_token_files_with_different_dtypes_and_empty_documents(data_directory):
    for dtype in ("uint16", "int32", "int64"):
        documents = [*files.generate_documents(60, dtype), np.empty(0, dtype)]
        files.write_megatron(data_directory / f"{dtype}.bin", documents)
    assert build_and_compare_indexes(data_directory) == 183


@pytest.mark.parametrize("text_length", [0, 25_000_000])
def test_one_row_among_groups_of_empty_files(data_directory, text_length):
    """The long row needs over 1,000 buckets, and leaves all but one object of its group empty."""
    write_texts(data_directory / "5-row.jsonl", [0], ["x" * text_length])
    for number in range(10):
        (data_directory / f"{number}.jsonl").touch()
    assert build_and_compare_indexes(data_directory, pattern="*") == 1


def test_job_of_order_version_1_adds_a_shuffled_copy(tmp_path):
    directory = shutil.copytree(Path(jobs.__file__).with_name("version_1"), tmp_path / "stored")
    contents = {f"{seed}.jsonl": encode_rows(generate_rows(20, 3, seed)) for seed in range(7)}
    summary = index_files(tmp_path, contents, always_copy=True)
    arguments = jobs.get_arguments(directory, "packed_mixture_tail")
    arguments["index_location"]["added"] = Source(
        summary.index_location, transform=lambda row: [1000 + row["id"]]
    )
    steps = jobs.run_job(arguments, 2, 2) + jobs.run_job(arguments, 3)
    sequences = [item[2] for _, items in steps for item in items if item[3] == "added"]
    row_ids = [row_id for sequence in sequences for row_id in sequence[1]]
    assert sorted(row_ids) == list(range(140))
    token_ids = [i for sequence in sequences for i in sequence[0] if i >= 1000]
    assert token_ids == [1000 + row_id % 20 for row_id in row_ids]


@pytest.mark.parametrize("option", ["always_copy", "prefer_in_place"])
@pytest.mark.usefixtures("data_directory")
def test_rebuild_notices_an_edit_that_keeps_the_size_and_modification_time(tmp_path, option):
    """Archives and container images often give all files one modification time."""
    path = tmp_path / "data/a.jsonl"
    for value in (1, 2):
        path.write_bytes(encode_rows([{"a": value}]))
        os.utime(path, (0, 0))
        assert read_all_rows(index_files(tmp_path, {}, **{option: True}).index_location) == [
            {"a": value}
        ]
