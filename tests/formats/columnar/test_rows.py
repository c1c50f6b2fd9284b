"""Row contents, which must not depend on how a file is cut into blocks."""

import datetime
import decimal
import subprocess
import sys

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactstream.errors import ConfigurationError
from exactstream.index import open_index
from tests.support.columnar_files import (
    assert_round_trip,
    generate_texts,
    index_file,
    read_index,
    write_arrow,
)

MOMENT = datetime.datetime(2024, 2, 29, 12, 30, tzinfo=datetime.UTC)
MESSAGE = pa.struct([("role", pa.string()), ("scores", pa.list_(pa.float64()))])
TYPED_VALUES = [
    (pa.bool_(), [True, False]),
    (pa.int8(), [-128, 127]),
    (pa.uint64(), [0, 2**64 - 1]),
    (pa.float16(), [0.5, -2.0]),
    (pa.float32(), [1.5, float("inf")]),
    (pa.null(), [None, None]),
    (pa.string(), ["", "数据"]),
    (pa.large_string(), ["a", ""]),
    (pa.string_view(), ["a", "longer than the twelve inline bytes"]),
    (pa.binary(), [b"\xff\x00", b""]),
    (pa.binary(2), [b"ab", b"\xff\xfe"]),
    (pa.decimal128(9, 2), [decimal.Decimal("1.25"), decimal.Decimal("-7.00")]),
    (pa.date32(), [MOMENT.date(), datetime.date.min]),
    (pa.timestamp("us", "Asia/Tokyo"), [MOMENT, MOMENT]),
    (pa.timestamp("s", "UTC"), [MOMENT, MOMENT]),
    (pa.duration("ms"), [datetime.timedelta(1), datetime.timedelta(0)]),
    (pa.dictionary(pa.int8(), pa.string()), ["en", "de"]),
    (pa.list_(pa.int32()), [[1, None, 3], []]),
    (pa.large_list(pa.uint16()), [[65535], [1, 2]]),
    (pa.list_(pa.string()), [["a", None], []]),
    (pa.list_(pa.list_(pa.int64())), [[[1], [], None], [[2, 3]]]),
    (pa.list_(MESSAGE), [[{"role": "user", "scores": [0.5]}, None], []]),
    (MESSAGE, [{"role": None, "scores": []}, {"role": "tool", "scores": None}]),
    (pa.map_(pa.string(), pa.int32()), [[("a", 1), ("b", None)], []]),
]


def add_text_column(columns, row_count, mean_bytes=2000):
    return pa.table({"text": generate_texts(row_count, mean_bytes), **columns})


@pytest.mark.parametrize("always_copy", [False, True])
@pytest.mark.usefixtures("is_copy_shuffled")
def test_every_type_with_nulls(write_file, always_copy):
    columns = {
        f"{data_type}.column": pa.array([*values, None] * 33, data_type)
        for data_type, values in TYPED_VALUES
    }
    table = add_text_column(columns, 99, mean_bytes=5000)
    assert_round_trip(write_file(table), table.to_pylist(), always_copy=always_copy)


def test_conversion_does_not_depend_on_other_packages(write_file):
    nanoseconds = 1_700_000_000_123_456_789
    columns = {
        "time": pa.array([nanoseconds] * 90, pa.timestamp("ns")),
        "times": pa.array([[nanoseconds]] * 90, pa.list_(pa.timestamp("ns"))),
        "uuid": pa.array([bytes(range(16))] * 90, pa.uuid()),
    }
    table = add_text_column(columns, 90)
    expected = {"time": nanoseconds, "times": [nanoseconds], "uuid": bytes(range(16))}
    assert_round_trip(write_file(table), [{"text": t} | expected for t in table[0].to_pylist()])


def test_nulls_empty_strings_and_duplicates_in_the_largest_column(write_file):
    texts = generate_texts(2500, 1500)
    texts[::97] = [None] * len(texts[::97])
    texts[5::89] = [""] * len(texts[5::89])
    texts[700] = texts[3]
    table = pa.table({"text": texts})
    assert_round_trip(write_file(table), table.to_pylist())


def test_invalid_value_costs_one_row(write_file):
    texts = [text.encode() for text in generate_texts(400, 1000)]
    tags, days = [[b"tag"]] * 400, [0] * 400
    texts[17] += b"\xe6"  # These two are valid only if they are decoded together.
    texts[18] = b"\x95\xb0"
    tags[200], days[399] = [b"\xff"], 2**31 - 1
    columns = {
        "text": pa.array(texts).view(pa.string()),
        "tags": pa.array(tags).view(pa.list_(pa.string())),
        "day": pa.array(days, pa.date32()),
    }
    result = read_index(index_file(write_file(pa.table(columns))).index_location)
    assert {row_id: type(error) for row_id, error in result.errors.items()} == {
        **dict.fromkeys([17, 18, 200], UnicodeDecodeError),
        399: OverflowError,
    }
    assert "column 'text'" in str(result.errors[17])
    expected_texts = [None if i in result.errors else text.decode() for i, text in enumerate(texts)]
    assert [row and row["text"] for row in result.rows] == expected_texts


def test_projection_reads_only_the_selected_columns(write_file, text_table):
    summary = index_file(write_file(text_table))
    result = read_index(summary.index_location, columns=["id"])
    assert result.rows == text_table.select(["id"]).to_pylist()
    assert result.bytes_read < 0.03 * summary.data_byte_count
    reordered = read_index(summary.index_location, columns=["text", "id"])
    assert reordered.rows == text_table.to_pylist()
    assert list(reordered.rows[0]) == ["text", "id"]


def test_unknown_column_is_a_configuration_error(write_file, text_table):
    path = write_file(text_table[:100])
    with pytest.raises(ConfigurationError, match=rf"'txet'.*{path.name}.*\['id', 'text'\]"):
        read_index(index_file(path).index_location, columns=["id", "txet"])


def test_lists_as_numpy(write_file, token_table):
    masks = pa.FixedSizeListArray.from_arrays(np.arange(2000 * 128).astype(np.uint8), 128)
    table = token_table.append_column("mask", masks)
    summary, lists = assert_round_trip(write_file(table), table.to_pylist())
    rows = read_index(summary.index_location, lists_as_numpy=True).rows
    for row, expected in zip(rows, lists.rows, strict=True):
        for name, dtype in [("tokens", np.int32), ("mask", np.uint8)]:
            assert row[name].dtype == dtype and row[name].tolist() == expected[name]
            assert row[name].flags.writeable and row[name].flags.owndata


def test_list_with_a_null_element_stays_a_python_list(write_file):
    path = write_file(pa.table({"tokens": [[1, 2], [3, None], None]}))
    rows = read_index(index_file(path).index_location, lists_as_numpy=True).rows
    assert isinstance(rows[0]["tokens"], np.ndarray)
    assert rows[1:] == [{"tokens": [3, None]}, {"tokens": None}]


def test_types_that_only_arrow_files_have(tmp_path):
    children = [pa.array(range(90)), pa.array(generate_texts(90, 10))]
    columns = {
        "runs": pa.RunEndEncodedArray.from_arrays([40, 90], [7, 8]),
        "union": pa.UnionArray.from_sparse(pa.array([0, 1] * 45, pa.int8()), children),
        "view": pa.array([[1, 2], []] * 45, pa.list_view(pa.int32())),
    }
    table = add_text_column(columns, 90)
    write_arrow(table, tmp_path / "data.arrow")
    assert_round_trip(tmp_path / "data.arrow", table.to_pylist())


def test_row_of_20_megabytes(write_file):
    texts = generate_texts(60, 1000)
    texts[31] = "".join(texts) * 330
    table = pa.table({"text": texts})
    assert_round_trip(write_file(table), table.to_pylist())


def test_file_without_rows(write_file, text_table):
    path = write_file(text_table[:0])
    write_arrow(text_table[:5], path.with_name("rows.arrow"))
    summary, _ = assert_round_trip(path.with_name("*.*"), text_table[:5].to_pylist())
    assert summary.file_count == 2


def test_single_row_read(write_file, text_table):
    with open_index(index_file(write_file(text_table)).index_location) as index:
        assert index.read_row(1234) == text_table[1234:1235].to_pylist()[0]


@pytest.mark.parametrize(
    ("name", "write_table"), [("a.parquet", pq.write_table), ("a.arrow", write_arrow)]
)
def test_text_is_read_without_importing_pyarrow(tmp_path, text_table, name, write_table):
    write_table(text_table, tmp_path / name)
    script = (
        "import sys; from exactstream.index import open_index;"
        "print(open_index(sys.argv[1]).read_row(7)['id'], 'pyarrow' in sys.modules)"
    )
    command = [sys.executable, "-c", script, index_file(tmp_path / name).index_location]
    assert subprocess.check_output(command, text=True).split() == ["7", "False"]


@pytest.mark.parametrize("value_type", [pa.int16(), pa.int32(), pa.int64(), pa.uint64()])
@pytest.mark.parametrize("list_size", [-1, 3])
@pytest.mark.usefixtures("is_copy_shuffled")
def test_copied_integer_lists_keep_values_and_type(tmp_path, value_type, list_size):
    limits = np.iinfo(dtype := np.dtype(str(value_type)))
    extremes = [-1, 0, 255, 256, 65_535, 65_536, 2**32 - 1, 2**32, limits.max]
    for extreme in (value for value in extremes if limits.min <= value <= limits.max):
        values = [[i % 200, extreme, 0] for i in range(300)] + [None, [1, None, 2]]
        path = tmp_path / str(extreme) / "data.arrow"
        path.parent.mkdir()
        write_arrow(pa.table({"a": pa.array(values, pa.list_(value_type, list_size))}), path)
        summary, _ = assert_round_trip(path, [{"a": value} for value in values], always_copy=True)
        array = read_index(summary.index_location, lists_as_numpy=True).rows[7]["a"]
        assert (array.dtype, array.tolist()) == (dtype, values[7])
