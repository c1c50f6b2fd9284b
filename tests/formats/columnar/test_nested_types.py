"""Valid nested columns for which pyarrow's `view` or `cast` fails."""

import subprocess
import sys

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactstream import build_index
from exactstream.formats.columnar.arrays import validate_structure
from exactstream.formats.columnar.parquet_chunks import iterate_batches
from tests.support.columnar_files import write_arrow
from tests.support.jsonl_files import read_all_rows

NANOSECONDS = pa.timestamp("ns")
MESSAGES = [[{"text": "a", "name": None}] * 3, None, [None, {"text": "b", "name": None}]]
COLUMNS = {
    "null field": (None, MESSAGES),
    "list of nulls": (None, [[None] * 4, [], None]),
    "empty lists": (None, [[{"calls": [], "id": 1}] * 2, None, []]),
    "null map items": (pa.map_(pa.string(), pa.null()), [[("a", None), ("b", None)]] * 3),
    "null field beside a cast": (
        pa.list_(pa.struct([("time", NANOSECONDS), ("name", pa.null())])),
        [[{"time": 5, "name": None}] * 4, None, [None]],
    ),
    "list view": (pa.list_view(NANOSECONDS), [[1, 2], None, [3]]),
    "list view in a struct": (
        pa.struct([("times", pa.large_list_view(NANOSECONDS))]),
        [{"times": [1, 2]}, None, {"times": None}],
    ),
}


def check_column(directory, extension, array, values, always_copy):
    (directory / "data").mkdir()
    write_table = pq.write_table if extension == "parquet" else write_arrow
    write_table(pa.table({"value": array}), directory / f"data/a.{extension}")
    options = {"always_copy": always_copy, "prefer_in_place": not always_copy}
    build_index(directory / "data", directory / "index", **options)
    assert read_all_rows(directory / "index") == [{"value": value} for value in values]


@pytest.mark.parametrize("always_copy", [False, True])
@pytest.mark.parametrize("extension", ["parquet", "arrow"])
@pytest.mark.parametrize("kind", COLUMNS)
def test_nested_column_has_its_written_values(tmp_path, kind, extension, always_copy):
    data_type, values = COLUMNS[kind]
    check_column(tmp_path, extension, pa.array(values * 99, data_type), values * 99, always_copy)


@pytest.mark.parametrize("always_copy", [False, True])
def test_null_field_beside_a_string_view(tmp_path, always_copy):
    data_type = pa.large_list(pa.struct([("text", pa.string_view()), ("name", pa.null())]))
    check_column(tmp_path, "arrow", pa.array(MESSAGES, data_type), MESSAGES, always_copy)


@pytest.mark.parametrize("always_copy", [False, True])
def test_dictionary_of_structs(tmp_path, always_copy):
    array = pa.DictionaryArray.from_arrays([1, None, 0], [{"left": 0.5}, {"left": 1.5}])
    check_column(tmp_path, "arrow", array, array.to_pylist(), always_copy)


def test_extension_type_that_its_package_cannot_load_is_refused(tmp_path):
    program = """
import pyarrow as pa
from exactstream import build_index

class IntervalType(pa.ExtensionType):
    def __arrow_ext_serialize__(self):
        return b""

    @classmethod
    def __arrow_ext_deserialize__(cls, storage_type, data):
        raise TypeError("unexpected storage type")

pa.register_extension_type(IntervalType(pa.int64(), "test.interval"))
build_index(".", "index")
"""
    schema = pa.schema(
        [pa.field("a", pa.int64(), metadata={"ARROW:extension:name": "test.interval"})]
    )
    write_arrow(pa.table({"a": [1]}, schema), tmp_path / "a.arrow")
    result = subprocess.run([sys.executable, "-c", program], cwd=tmp_path, capture_output=True)
    assert b"DataError: cannot index" in result.stderr.splitlines()[-1]


def test_invalid_offsets_and_indices_below_a_struct_are_damage():
    def create_list(values):
        return pa.Array.from_buffers(pa.list_(pa.null()), 2, [None, values], children=[pa.nulls(3)])

    def create_dictionary(values):
        indices = pa.Array.from_buffers(pa.int32(), 3, [None, values])
        return pa.DictionaryArray.from_arrays(indices, list("abcd"), safe=False)

    for create_array in (create_list, create_dictionary):
        array = create_array(pa.array([0, 9, 3], pa.int32()).buffers()[1])
        with pytest.raises(pa.ArrowException, match="out of bounds"):
            validate_structure(pa.StructArray.from_arrays([array], ["child"]))


def test_batch_that_exceeds_the_offset_range_is_read_in_smaller_ones(tmp_path):
    """A real overflow needs 2 GiB of values, so this injects its error after the first batch."""

    class OverflowingFile(pq.ParquetFile):
        def iter_batches(self, batch_size, *arguments, **options):
            for index, batch in enumerate(super().iter_batches(batch_size, *arguments, **options)):
                if index and batch_size > 100:
                    raise pa.ArrowInvalid("offset overflow while concatenating arrays")
                yield batch

    pq.write_table(table := pa.table({"id": range(3000)}), tmp_path / "a.parquet")
    batches = iterate_batches(OverflowingFile(tmp_path / "a.parquet"), mean_row_size=9000)
    assert pa.Table.from_batches(batches) == table
