"""A row in the encoding of a shuffled copy decodes exactly as it does in its file."""

import struct
import subprocess
import sys
import tarfile

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactstream import TokenFileOptions, build_index
from exactstream.errors import ConfigurationError
from exactstream.formats import ReadOptions
from exactstream.formats.registry import load_format
from exactstream.index import open_index
from tests.formats.columnar.test_rows import TYPED_VALUES
from tests.formats.tokens.files import (
    EOS_TOKEN_ID,
    describe_value,
    generate_documents,
    write_flat_array,
    write_mds,
    write_tar,
)
from tests.formats.tokens.test_files import FIXTURES, LIBRARY_ROWS
from tests.support.columnar_files import create_token_table, iterate_blocks, read_index, write_arrow

COLUMNAR_WRITERS = [("a.parquet", pq.write_table), ("a.arrow", write_arrow)]


def describe_row(row):
    if isinstance(row, Exception):
        return type(row), str(row)
    return [
        (name, describe_value(value), isinstance(value, np.ndarray) and value.flags.writeable)
        for name, value in row.items()
    ]


def encode_rows(location, columns=None):
    """Return the file record and the stored bytes of each row."""
    options, rows = ReadOptions(columns), []
    with open_index(location, read_options=options) as index:
        for block in iterate_blocks(index):
            decoder = load_format(block.file.format_name).create_decoder(options)
            encoded_rows = decoder.encode_rows(block, index.fetch_blocks([block])[0])
            rows += [(block.file, data) for data in encoded_rows]
    return rows


def decode_row(file, data, options):
    codec = load_format(file.format_name).create_decoder(options).get_copy_codec(file)
    try:
        return codec.decode_row(data)
    except (ValueError, ArithmeticError) as error:
        return error


def compare_rows(location, columns=None, indexed_columns=None):
    """Assert that the stored rows equal those of the file, and return the bad rows' IDs."""
    stored_rows = encode_rows(location, indexed_columns)
    for lists_as_numpy in (False, True):
        options = ReadOptions(columns, lists_as_numpy)
        result = read_index(location, columns=columns, lists_as_numpy=lists_as_numpy)
        expected = [describe_row(result.errors.get(i, row)) for i, row in enumerate(result.rows)]
        assert [describe_row(decode_row(*row, options)) for row in stored_rows] == expected
    return sorted(result.errors)


@pytest.fixture
def index_directory(tmp_path, tmp_path_factory):
    def build(directory=tmp_path, **options):
        location = tmp_path_factory.mktemp("index")
        build_index(directory, location, prefer_in_place=True, **options)
        return location

    return build


@pytest.mark.parametrize(("name", "write_table"), COLUMNAR_WRITERS)
def test_every_column_type(tmp_path, index_directory, name, write_table):
    columns = {f'"{kind}"\\': pa.array([*values, None], kind) for kind, values in TYPED_VALUES}
    for dtype in ("int8", "int64", "uint64", "float16", "float64"):
        limits = (np.finfo if "float" in dtype else np.iinfo)(dtype)
        arrays = [np.array(values, dtype) for values in ([limits.min, 1], [limits.max], [7])]
        columns[dtype] = pa.array(arrays)
    write_table(pa.table(columns), tmp_path / name)
    location, names = index_directory(), list(columns)
    assert compare_rows(location) == []
    for selection in (names[::4], names[::4][::-1]):
        compare_rows(location, selection)
        compare_rows(location, selection, indexed_columns=names[::2][::-1])


def test_types_that_only_arrow_files_have(tmp_path, index_directory):
    children = [pa.array([1, 2]), pa.array(["a", "b"])]
    columns = {
        "runs": pa.RunEndEncodedArray.from_arrays([2], [7]),
        "union": pa.UnionArray.from_sparse(pa.array([0, 1], pa.int8()), children),
        "view": pa.array([[1, 2], []], pa.list_view(pa.int32())),
        "interval": pa.array([(1, 2, 3), None], pa.month_day_nano_interval()),
        "time": pa.array([0, 1], pa.time64("us")),
        "naive": pa.array([-1, 1], pa.timestamp("us")),
        "duplicate_fields": pa.StructArray.from_arrays(children, ["a", "a"]),
    }
    write_arrow(pa.table(columns), tmp_path / "a.arrow")
    assert compare_rows(location := index_directory()) == [0, 1]
    assert compare_rows(location, list(columns)[:-1]) == []


@pytest.mark.parametrize(("name", "write_table"), COLUMNAR_WRITERS)
def test_first_selected_invalid_value_is_the_error(tmp_path, index_directory, name, write_table):
    columns = {
        "text": pa.array([b"\xff", b"a", b"a", b"a\xe6", b"a"]).view(pa.string()),
        "tags": pa.array([[], [b"\xff"], [], [b"\xfe"], None]).view(pa.list_(pa.string())),
        "day": pa.array([0, None, 2**31 - 1, 2**31 - 1, 0], pa.date32()),
    }
    write_table(pa.table(columns), tmp_path / name)
    assert compare_rows(location := index_directory()) == [0, 1, 2, 3]
    assert compare_rows(location, ["tags"]) == [1, 3]
    assert compare_rows(location, ["day", "text"]) == [0, 2, 3]


@pytest.mark.parametrize("name", LIBRARY_ROWS)
def test_files_of_the_format_libraries(index_directory, name):
    if name == "mds-encodings":
        pytest.importorskip("PIL")
    location, names = index_directory(FIXTURES / name), list(LIBRARY_ROWS[name][0])
    assert compare_rows(location) == []
    compare_rows(location, names[::-1])
    compare_rows(location, names[-1:], indexed_columns=names[-2:])


@pytest.mark.parametrize("dtype", ["uint16", ">u2", "int64"])
def test_token_row_is_its_bytes_in_the_file(tmp_path, index_directory, dtype):
    documents = generate_documents(30, dtype)
    documents[7] = np.array([60_000, EOS_TOKEN_ID], dtype)
    write_flat_array(tmp_path / "a.bin", documents)
    options = TokenFileOptions(dtype, EOS_TOKEN_ID, vocabulary_size=EOS_TOKEN_ID + 1)
    assert compare_rows(location := index_directory(token_files=options)) == [7]
    assert [data for _, data in encode_rows(location)] == [row.tobytes() for row in documents]


def test_malformed_mds_samples(tmp_path, index_directory):
    write_mds(path := tmp_path / "a.mds", [b"first", b"\xff", b"long", b"", b"last", b"valid"])
    data = bytearray(path.read_bytes().replace(b"\4\0\0\0long", b"\7\0\0\0long"))
    # The fourth sample becomes shorter than its header.
    struct.pack_into("<I", data, 20, struct.unpack_from("<I", data, 20)[0] - 2)
    path.write_bytes(data)
    assert compare_rows(location := index_directory()) == [1, 2, 3, 4]
    assert compare_rows(location, ["text"], indexed_columns=["text"]) == [1, 2, 3, 4]


@pytest.mark.parametrize("tar_format", [tarfile.PAX_FORMAT, tarfile.GNU_FORMAT])
def test_unusual_webdataset_samples(tmp_path, index_directory, tar_format):
    names = ["a.txt", "a.jpg", "b.jpg", "c.txt", "c.jpg", "c.JPG", "d" * 200 + ".txt", "\udcff.txt"]
    members = [(name, b"pixels" if name.endswith("jpg") else b"text") for name in names]
    write_tar(tmp_path / "a.tar", members, tar_format)
    assert compare_rows(location := index_directory()) == [2]
    assert compare_rows(location, ["__key__", "txt"], indexed_columns=["__key__", "txt"]) == [1, 2]
    assert not any(b"pixels" in data for _, data in encode_rows(location, ["txt"]))


@pytest.mark.parametrize("name", ["", "mds-zstd", "megatron-uint16"])
def test_unknown_column_raises_the_same_error(tmp_path, index_directory, name):
    pq.write_table(create_token_table(5), tmp_path / "a.parquet")
    location = index_directory(FIXTURES / name if name else tmp_path)
    with pytest.raises(ConfigurationError) as expected:
        read_index(location, columns=["unknown"])
    with pytest.raises(ConfigurationError) as actual:
        decode_row(*encode_rows(location)[0], ReadOptions(["unknown"]))
    assert str(actual.value) == str(expected.value)


def test_rows_decode_without_importing_pyarrow(tmp_path, index_directory):
    row = {"text": "a", "tokens": [1], "messages": [{"is_final": True}], "other": "unselected"}
    pq.write_table(pa.Table.from_pylist([row]), tmp_path / "a.parquet")
    del row["other"]
    ((file, data),) = encode_rows(index_directory(), list(row))
    script = (
        "import sys; from exactstream.formats import base, parquet;"
        f"codec = parquet.create_decoder(base.ReadOptions()).get_copy_codec(base.{file!r});"
        f"print(codec.decode_row({data!r}), 'pyarrow' in sys.modules)"
    )
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == f"{row} False\n"
