"""`build_index(columns=)` limits the shuffled copy, and the jobs on it, to those columns."""

import json
import random

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactstream import Loader, build_index
from exactstream.cli import main
from exactstream.errors import ConfigurationError
from exactstream.index import open_index
from tests.support.marker_search import find_markers

ROWS = [
    {"uid": uid, "html": random.Random(uid).randbytes(1000).hex(), "text": f"row {uid}"}
    for uid in range(200)
]


def read_rows(index_location, **options):
    with Loader(index_location, global_batch_size=8, **options) as loader:
        rows = {i: row for b in loader for i, row in zip(b.row_ids, b.rows, strict=True)}
    return [list(rows[row_id].items()) for row_id in sorted(rows)]


@pytest.fixture
def data_location(tmp_path):
    (directory := tmp_path / "data").mkdir()
    (directory / "a.jsonl").write_text("\n".join(map(json.dumps, ROWS[:100])))
    pq.write_table(pa.Table.from_pylist(ROWS[100:]), directory / "b.parquet")
    return directory


def test_copy_holds_only_the_selected_columns(data_location, tmp_path):
    location = tmp_path / "index"
    assert main(["index", str(data_location), str(location), "--columns", "text,uid"]) == 0
    assert read_rows(location) == [[("text", row["text"]), ("uid", row["uid"])] for row in ROWS]
    assert read_rows(location, columns=["uid"]) == [[("uid", row["uid"])] for row in ROWS]
    with pytest.raises(ConfigurationError, match=r"'html'.*built with columns=\['text', 'uid'\]"):
        read_rows(location, columns=["uid", "html"])
    byte_count = sum(path.stat().st_size for path in location.rglob("*") if path.is_file())
    assert (
        byte_count < 0.1 * build_index(data_location, location, always_copy=True).sidecar_byte_count
    )
    assert read_rows(location) == [list(row.items()) for row in ROWS]


def test_json_row_is_bad_only_if_it_lacks_a_column_of_the_job(tmp_path):
    rows = [{"a": 1}, {"a": 2**70, "b": "\ud800", "c": 3}]
    (tmp_path / "a.jsonl").write_text("\n".join(map(json.dumps, rows)))
    build_index(tmp_path, location := tmp_path / "index", columns=["a", "b"])
    assert read_rows(location, columns=["a"]) == [[("a", 1)], [("a", 2**70)]]
    with open_index(location) as index:
        assert index.read_row(1) == {"a": 2**70, "b": "\ud800"}
        with pytest.raises(ValueError, match="no column 'b'"):
            index.read_row(0)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"columns": "text"}, "non-empty list"),
        ({"columns": ["txet"]}, r"'txet'.*b\.parquet"),
        ({"columns": ["text"], "prefer_in_place": True}, "prefer_in_place=True and columns"),
    ],
)
def test_invalid_columns_are_refused(data_location, tmp_path, options, message):
    with pytest.raises(ConfigurationError, match=message):
        build_index(data_location, tmp_path / "index", **options)


@pytest.mark.parametrize("value", [2**64, -(10**400), "é\ud800😀", {"\udc00": [0.1, float("inf")]}])
def test_row_without_a_messagepack_encoding_keeps_only_the_selected_columns(tmp_path, value):
    row = {"email": "<<omitted>> ", "value": value, "text": "<<selected>> "}
    (tmp_path / "a.jsonl").write_text(json.dumps(row))
    build_index(tmp_path, location := tmp_path / "index", columns=["text", "value"])
    assert find_markers(location) == {"selected"}
    with open_index(location) as index:
        assert index.read_row(0) == {"text": row["text"], "value": value}
