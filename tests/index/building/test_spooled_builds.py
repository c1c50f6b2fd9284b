"""A build spools its rows in `TMPDIR`, and gives the same index wherever they wait."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactstream import build_index, remove_copies
from exactstream.errors import DataError, StorageError
from exactstream.index import open_index
from exactstream.index.building import spool, spooled_scan
from exactstream.index.shuffled import groups, writer
from exactstream.storage import open_store
from exactstream.storage.posix.store import PosixStore
from tests.support.jsonl_files import (
    compress_gzip,
    compress_zstd,
    encode_rows,
    generate_rows,
    read_all_rows,
    write_files,
)

FILE_COUNT, MAX_BATCH_BYTES = 24, writer.MAX_BATCH_BYTES
ROWS = [generate_rows(40 + 7 * number, seed=number) for number in range(FILE_COUNT)]
CONTENTS = {f"{n:02}.jsonl.zst": compress_zstd(encode_rows(rows)) for n, rows in enumerate(ROWS)}
DATA_BYTES = sum(map(len, CONTENTS.values()))
# Each group is staged in the index; is a wave of compressed rows; or shares the only wave.
STAGED, WAVES, UNLIMITED = 0, 3 * DATA_BYTES // 2, None


@pytest.fixture(autouse=True)
def write_corpus(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for name in ("GROUP_FILE_COUNT", "MAX_GROUP_FILE_COUNT"):
        monkeypatch.setattr(groups, name, 6)
    monkeypatch.setattr(groups, "_MIN_KEPT_GROUP_FILE_COUNT", 1)
    for module in (groups, writer):
        monkeypatch.setattr(module, "MAX_BATCH_BYTES", 40_000)
    write_files(tmp_path / "data", CONTENTS)


@pytest.fixture
def scanned_paths(monkeypatch):
    paths, scan_file = [], spooled_scan.scan_file

    def record_scan(file, *arguments, **options):
        paths.append(file.path)
        return scan_file(file, *arguments, **options)

    monkeypatch.setattr(spooled_scan, "scan_file", record_scan)
    return paths


def run_build(location="index", max_temporary_bytes=WAVES, world_size=1, **options):
    options = {"process_count": 1, "timeout_seconds": 30, "world_size": world_size} | options

    def run_rank(rank):
        limit = max_temporary_bytes[rank] if world_size > 1 else max_temporary_bytes
        return build_index("data", location, rank=rank, max_temporary_bytes=limit, **options)

    with ThreadPoolExecutor(world_size) as executor:
        return list(executor.map(run_rank, range(world_size)))[0]  # noqa: RUF015


def read_objects(location, pattern="copies/*/*[0-9]"):
    return {path.relative_to(location): path.read_bytes() for path in Path(location).glob(pattern)}


def list_rows(*omitted_numbers):
    return [row for n, rows in enumerate(ROWS) if n not in omitted_numbers for row in rows]


@pytest.mark.parametrize("columns", [None, ["text"]])
def test_index_depends_on_neither_temporary_space_nor_ranks_nor_processes(columns, monkeypatch):
    if columns:  # Child processes lack the patch. Without it, an object is one batch.
        monkeypatch.setattr(writer, "MAX_BATCH_BYTES", MAX_BATCH_BYTES)
    else:
        monkeypatch.setattr(groups, "MAX_OBJECT_COUNT", 2)
    lines = encode_rows(ROWS[0]) + b'\r\n{"id": \r\n[]\n{"id": 1e999, "text": "\\ud800"}'
    corrupt = compress_gzip(lines + b"\n") + compress_gzip(lines)[:-8] + bytes(range(1, 9))
    write_files(Path("data"), {"a.jsonl": lines, "b.jsonl.gz": corrupt, "c.jsonl": b""})
    pq.write_table(pa.Table.from_pylist(ROWS[3]), "data/d.parquet", compression="zstd")
    Path("data/e.jsonl.zst").hardlink_to("data/05.jsonl.zst")
    options = {"always_copy": True, "allow_damaged": True, "pattern": "*", "columns": columns}
    expected = run_build("expected", STAGED, **options)
    assert [(f.path, f.row_count) for f in expected.damaged_files] == [("b.jsonl.gz", 43)]
    variants = [
        {"max_temporary_bytes": WAVES},
        {"max_temporary_bytes": UNLIMITED, "process_count": 2 if columns else 1},
        {"max_temporary_bytes": [STAGED, WAVES, UNLIMITED], "world_size": 3},
        {"max_temporary_bytes": [UNLIMITED] * 6, "world_size": 6},  # There are fewer groups.
    ]
    for number, variant in enumerate(variants):
        assert (
            run_build(f"index-{number}", **variant, **options).fingerprint == expected.fingerprint
        )
        for pattern in ("copies/*/*", "keys/*"):
            assert read_objects(f"index-{number}", pattern) == read_objects("expected", pattern)


@pytest.mark.parametrize("limit", [WAVES, UNLIMITED])
def test_first_build_reads_each_file_once_and_uploads_only_the_copy(
    monkeypatch, scanned_paths, limit
):
    names, upload_file = [], PosixStore.upload_file
    monkeypatch.setattr(
        PosixStore, "upload_file", lambda *values: [names.append(values[1]), upload_file(*values)]
    )
    run_build(max_temporary_bytes=limit)
    assert sorted(scanned_paths) == sorted(CONTENTS)
    assert sorted(map(Path, names)) == sorted(read_objects("index"))
    assert read_all_rows("index") == list_rows()


def test_spool_stays_within_max_temporary_bytes(monkeypatch):
    text = encode_rows({"id": number, "text": "word " * 200} for number in range(400))
    shutil.rmtree("data")
    write_files(Path("data"), {"a.jsonl.zst": (content := compress_zstd(text))})
    sizes, finish_file = [], spool.SpoolWriter.finish_file

    def record_size(self):
        sizes.append(sum((file := finish_file(self))[1:]))
        return file

    monkeypatch.setattr(spool.SpoolWriter, "finish_file", record_size)
    run_build(max_temporary_bytes=len(text) // 2, block_bytes=16384)
    assert 2 * len(content) < sizes[0] <= len(text) // 2


def test_restart_reads_only_the_groups_without_a_copy(scanned_paths):
    def interrupt_third_group(*_):
        if len(list(Path("index/copies").glob("*"))) == 3:
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        run_build(report_progress=interrupt_third_group)
    finished_objects, first_paths = read_objects("index"), scanned_paths[:]
    scanned_paths.clear()
    summary = run_build()
    assert len(set(first_paths) - set(scanned_paths)) > 6
    assert len(scanned_paths) == len(set(scanned_paths))
    assert read_objects("index").items() > finished_objects.items()
    assert summary.fingerprint == run_build("expected", UNLIMITED).fingerprint


def test_excluding_a_damaged_file_keeps_the_other_groups(scanned_paths):
    run_build("order", always_copy=True)
    path = scanned_paths[-1]  # It is in the last wave.
    Path("data", path).write_bytes(CONTENTS[path][:-20])
    with pytest.raises(DataError, match=path):
        run_build(always_copy=True)
    finished_objects = read_objects("index")
    scanned_paths.clear()
    run_build(exclude=path, always_copy=True)
    assert finished_objects and read_objects("index").items() >= finished_objects.items()
    assert len(scanned_paths) < FILE_COUNT // 2
    assert read_all_rows("index") == list_rows(int(path[:2]))


def test_build_deletes_the_copies_of_an_abandoned_one():
    def interrupt_copy(*_):
        if read_objects("index"):
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        run_build(report_progress=interrupt_copy, block_bytes=2000, always_copy=True)
    run_build()
    run_build("expected")
    assert read_objects("index") == read_objects("expected")


def test_rebuild_in_waves_keeps_the_subset_values_and_erasures_of_renamed_files():
    run_build()
    remove_copies("index", row_ids=[3])
    for path in list(Path("data").iterdir()):
        path.rename(path.with_name(f"renamed-{path.name}"))
    shutil.copytree("index", "expected")
    assert run_build().fingerprint == run_build("expected", STAGED).fingerprint
    assert read_objects("index") == read_objects("expected")
    with open_index("index") as index:
        assert all(file.subset_parts for file in index.list_files())
        with pytest.raises(DataError, match="takedown has erased"):
            index.read_row(3)


def test_file_that_changes_before_its_second_read_fails_the_build(monkeypatch):
    shutil.rmtree("data")
    write_files(Path("data"), {f"{number}.jsonl": b'{"a": 1}\n' for number in range(FILE_COUNT)})
    run_build("old", always_copy=True)
    options = {"previous_index": "old", "always_copy": True, "max_temporary_bytes": 300}

    def edit_files(*_):
        if Path("index/copies").exists():
            write_files(Path("data"), {p.name: b'{"a": 2}\n' for p in Path("data").iterdir()})

    with pytest.raises(DataError, match="has changed since its scan; run this build again"):
        run_build(report_progress=edit_files, **options)


def test_damaged_spool_is_not_copied(monkeypatch):
    finish_file = spool.SpoolWriter.finish_file

    def damage_spool(self):
        with Path((result := finish_file(self)).spool_path).open("r+b") as file:
            file.seek(result.start - 3)
            file.write(b"\xff\x00\xff")
        return result

    monkeypatch.setattr(spool.SpoolWriter, "finish_file", damage_spool)
    with pytest.raises(StorageError, match="fails its checksum; run this build again"):
        run_build(max_temporary_bytes=UNLIMITED)
    with closing(open_store("index")) as store:
        assert "exactstream-index" not in {info.name for info in store.list_objects("")}
