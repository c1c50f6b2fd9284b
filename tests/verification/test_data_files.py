"""The verifier's readers and the loader's must agree, although they share no code."""

import gzip
import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import zstandard

from exactstream.errors import DataError
from exactstream.storage import open_store
from exactstream.verification.data_files import iterate_file_rows, list_data_files
from tests.support.consume_job import ConsumeJob

GOOD_ROWS = [
    {"text": "caf\u00e9 \u2028 \U0001f600"},
    {"score": float("inf"), "count": 10**30, "ratio": 0.1},
    {"text": "\ud800", "nested": {"items": [1, None, True]}},
    {},
]
GOOD_LINES = [json.dumps(row).encode() for row in GOOD_ROWS]
BAD_LINES = [b'{"text": "cut', b'{"text": "\xff"}', b"[1]", b"null", b"{} {}"]
JSONL = b"\xef\xbb\xbf" + b"\r\n \t\r\n".join([*GOOD_LINES[:2], *BAD_LINES, *GOOD_LINES[2:]])
JSONL_ROWS = GOOD_ROWS[:2] + [None] * len(BAD_LINES) + GOOD_ROWS[2:]
TABLE = pa.table(
    {"text": pa.array([b"a", b"\xff", None]).view(pa.string()), "ids": [[1, 2], [3], []]}
)
TABLE_ROWS = [{"text": "a", "ids": [1, 2]}, None, {"text": None, "ids": []}]


def encode_table(create_writer):
    sink = pa.BufferOutputStream()
    with create_writer(sink, TABLE.schema) as writer:
        writer.write_table(TABLE)
    return sink.getvalue().to_pybytes()


FILES = {
    "a.JSONL": (JSONL, JSONL_ROWS),
    "a/members.json.gz": (gzip.compress(JSONL[:50]) + gzip.compress(JSONL[50:]), JSONL_ROWS),
    "b.jsonl.zst": (zstandard.compress(JSONL[:50]) + zstandard.compress(JSONL[50:]), JSONL_ROWS),
    "c.parquet": (encode_table(pq.ParquetWriter), TABLE_ROWS),
    "empty.jsonl": (b"", []),
    "file.arrow": (encode_table(pa.ipc.new_file), TABLE_ROWS),
    "stream.arrow": (encode_table(pa.ipc.new_stream), TABLE_ROWS),
}
IGNORED_NAMES = [
    "_SUCCESS",
    "README.md",
    ".hidden.jsonl",
    "_temporary/a.jsonl",
    "dataset_info.json",
]


@pytest.fixture(params=["file system", "object store"])
def store(request, tmp_path):
    is_local = request.param == "file system"
    store = open_store(tmp_path / "data" if is_local else request.getfixturevalue("bucket").url)
    for name, (data, _) in FILES.items():
        store.write_object(name, data)
    for name in IGNORED_NAMES:
        store.write_object(name, b"{}\n")
    return store


def test_rows_of_every_format(store):
    files = list_data_files(store, None)
    rows = [(file.name, list(iterate_file_rows(store, file, None))) for file in files]
    assert rows == [(name, expected_rows) for name, (_, expected_rows) in FILES.items()]


@pytest.mark.parametrize("options", ["", "--columns text"])
def test_loader_agrees_on_every_format(store, tmp_path, options):
    job = ConsumeJob(tmp_path, transform=None).index_source(store.location)
    job.run_threads(1, options)
    report = job.verify_logs()
    assert (report.violations, report.omitted_checks) == ([], [])
    assert report.epochs[0].delivered_row_count + report.listed_bad_row_count == 36


def test_loader_agrees_on_the_nesting_limit(tmp_path):
    values = ["", json.dumps('"' + "[" * 300)]
    lines = [
        f'{{"a": {"[" * count}{value}{"]" * count}}}\n'
        for count in (199, 200, 201)
        for value in values
    ]
    open_store(tmp_path / "data").write_object("a.jsonl", "".join(lines).encode())
    job = ConsumeJob(tmp_path, transform=None).index_source(tmp_path / "data")
    job.run_threads(1)
    report = job.verify_logs()
    assert (report.violations, report.listed_bad_row_count) == ([], 3)


def test_loader_agrees_on_column_types(tmp_path):
    columns = {
        "nanoseconds": pa.array([1], pa.timestamp("ns")),
        "zoned": pa.array([1], pa.timestamp("ms", "Asia/Tokyo")),
        "category": pa.array(["a"]).dictionary_encode(),
        "bytes": [b"\xff"],
    }
    (tmp_path / "data").mkdir()
    pq.write_table(pa.table(columns), tmp_path / "data" / "a.parquet")
    job = ConsumeJob(tmp_path, transform=None).index_source(tmp_path / "data")
    job.run_threads(1)
    assert job.verify_logs().violations == []


def test_truncated_file_is_named(tmp_path):
    (tmp_path / "cut.jsonl.gz").write_bytes(gzip.compress(JSONL)[:-12])
    store = open_store(tmp_path)
    with pytest.raises(DataError, match=r"cut\.jsonl\.gz"):
        list(iterate_file_rows(store, list_data_files(store, None)[0], None))
