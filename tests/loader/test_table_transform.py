"""A `TableTransform` gives the steps and bad rows of the same function applied to each row."""

import json

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from exactstream import (
    BalanceOptions,
    Loader,
    LoaderOptions,
    Source,
    TableTransform,
    TransformFactory,
    TransformOptions,
    build_index,
    iterate_bad_rows,
)
from exactstream.errors import ConfigurationError, TransformError
from exactstream.formats.row_table import DATA, create_column
from exactstream.formats.tables import gather_bytes
from tests.support.loader_jobs import create_corpus, run_ranks

SCHEMA = pa.schema({"id": pa.int64(), "text": pa.string()})
RESULT_SCHEMA = pa.schema({"id": pa.int64(), "length": pa.int64()})
IN_TRAINER = LoaderOptions(transform=TransformOptions(process_count=0))
ROW_COUNT = 900
UNDECODED_IDS, MISTYPED_IDS, MARKED_IDS, RAISING_IDS = {5, 6}, {7, 400}, {8, 9, 650}, {10, 899}
BAD_IDS = UNDECODED_IDS | MISTYPED_IDS | MARKED_IDS | RAISING_IDS


def create_row(row_id):
    return {"text": [] if row_id in MISTYPED_IDS else "é" * (row_id % 7), "other": row_id}


@pytest.fixture(scope="module")
def index(tmp_path_factory):
    directory = tmp_path_factory.mktemp("tables")
    return create_corpus(directory, ROW_COUNT, UNDECODED_IDS, create_row=create_row)


def create_measure():
    lengths = np.empty(1 << 15, np.int64)  # Each call overwrites the previous result.

    def measure_texts(table):
        row_ids = table["id"].to_numpy()
        if RAISING_IDS.intersection(row_ids.tolist()):
            raise ValueError("the table has an invalid row")
        (part := lengths[: len(table)])[:] = pc.utf8_length(table["text"]).to_numpy()
        return {"id": row_ids, "length": part}, np.isin(row_ids, list(MARKED_IDS))

    return measure_texts


def measure_row(row):
    if row["id"] in BAD_IDS:
        raise ValueError("the row is invalid")
    return {"id": row["id"], "length": len(row["text"])}


def read_steps(loader):
    return [(batch.row_ids, batch.rows) for batch in loader]


def read_tables(loader):
    batches = list(loader)
    assert all(batch.table.schema == RESULT_SCHEMA for batch in batches)
    assert all(batch.table.to_pylist() == batch.rows for batch in batches)
    loader.save_checkpoint(after_batch=batches[-1]).result()
    return [(batch.row_ids, batch.rows) for batch in batches]


@pytest.mark.parametrize(
    ("is_factory", "options"),
    [(True, {}), (False, {}), (True, {"process_count": 0}), (True, {"process_count": 2})],
)
def test_steps_and_bad_rows_equal_those_of_a_row_transform(index, tmp_path, is_factory, options):
    function = TransformFactory(create_measure) if is_factory else create_measure()
    with Loader(
        index,
        global_batch_size=32,
        transform=TableTransform(SCHEMA, function, RESULT_SCHEMA),
        checkpoint_location=tmp_path,
        options=LoaderOptions(transform=TransformOptions(**options)),
    ) as loader:
        steps = read_tables(loader)
    with Loader(index, global_batch_size=32, transform=measure_row, options=IN_TRAINER) as loader:
        assert steps == read_steps(loader)
    assert sorted(row.row_id for row in iterate_bad_rows(tmp_path)) == sorted(BAD_IDS)


@pytest.mark.parametrize("has_filter", [False, True])
def test_a_mixture_on_ranks_that_exchange_rows(index, tmp_path, has_filter):
    other = create_corpus(tmp_path, 40, UNDECODED_IDS, create_row=create_row)
    sources = {
        "large": Source(index, 3),
        "small": Source(other, 1, epoch_count=4, filter=bool if has_filter else None),
    }

    def read_ranks(name, consume, transform):
        arguments = {"global_batch_size": 32, "balance": BalanceOptions(), "options": IN_TRAINER}
        location = tmp_path / name
        return run_ranks(
            3, consume, sources, transform=transform, checkpoint_location=location, **arguments
        )

    transform = TableTransform(SCHEMA, TransformFactory(create_measure), RESULT_SCHEMA)
    assert read_ranks("tables", read_tables, transform) == read_ranks(
        "rows", read_steps, measure_row
    )


def test_an_elastic_job_has_tables(index, tmp_path):
    transform = TableTransform(SCHEMA, TransformFactory(create_measure), RESULT_SCHEMA)
    arguments = {"global_batch_size": 32, "checkpoint_location": tmp_path, "elastic": True}
    with Loader(index, transform=transform, **arguments) as loader:
        loader.join_group(group_id=0, rank=0, world_size=1, step=0)
        row_ids = [i for batch in loader for i in batch.table["id"].to_pylist()]
    assert sorted(row_ids) == sorted(set(range(ROW_COUNT)) - BAD_IDS)


def test_each_row_has_its_context(index):
    def add_context(table, contexts):
        return {"id": table["id"], "length": [context.row_id for context in contexts]}

    options = LoaderOptions(transform=TransformOptions(process_count=0, with_context=True))
    transform = TableTransform(SCHEMA, add_context, RESULT_SCHEMA)
    with Loader(index, global_batch_size=32, transform=transform, options=options) as loader:
        assert all(batch.table["length"].to_pylist() == batch.row_ids for batch in loader)


@pytest.mark.parametrize("has_invalid_text", [False, True])
@pytest.mark.parametrize("file_format", ["arrow", "parquet"])
def test_columnar_files_give_the_rows_of_a_plain_loader(tmp_path, file_format, has_invalid_text):
    texts = [None if i % 50 == 3 else f"é{i}".encode() * (i % 9) for i in range(ROW_COUNT)]
    texts[77] = b"\xff" if has_invalid_text else b""
    table = pa.table(
        {
            "id": pa.array([None if i % 40 == 1 else i for i in range(ROW_COUNT)], pa.int32()),
            "score": np.linspace(0, 1, ROW_COUNT, dtype=np.float32),
            "text": pa.array(texts, pa.binary()).view(pa.string()),
            "data": pa.array(texts, pa.large_binary()),
        }
    )
    (tmp_path / "data").mkdir()
    if file_format == "parquet":
        pq.write_table(table, tmp_path / "data/0.parquet", write_statistics=False)
    else:
        with pa.ipc.new_file(tmp_path / "data/0.arrow", table.schema) as writer:
            writer.write_table(table)
    build_index(tmp_path / "data", tmp_path / "index", prefer_in_place=True, process_count=1)
    with Loader(tmp_path / "index", global_batch_size=32) as loader:
        expected = [batch.rows for batch in loader]
    transform = TableTransform(table.schema)
    with Loader(tmp_path / "index", global_batch_size=32, transform=transform) as loader:
        assert [batch.table.to_pylist() for batch in loader] == expected
    assert sum(map(len, expected)) == ROW_COUNT - has_invalid_text


@pytest.mark.parametrize(
    ("starts", "stops", "expected"),
    [
        ([1, 0, 2], [3, 0, 4], ["bc", "", "yz"]),
        ([0, 0, 0], [0, 0, 0], ["", "", ""]),
        ([0, 0, 2], [0, 0, 3], ["", "", "y"]),
        ([1, 0, 2], [4, 0, 4], None),
        ([2, 0, 2], [1, 0, 4], None),
    ],
)
def test_gathering_reads_nothing_outside_a_buffer(starts, stops, expected):
    rows = create_column([b"abc", b"wxyz"], [2, 1], np.array(starts), np.array(stops)).rows
    array = gather_bytes(rows, DATA, pa.string())
    assert (array and array.to_pylist()) == expected


@pytest.mark.parametrize(
    ("function", "message"),
    [
        (lambda table: table[1:], "must return a table of"),
        (lambda table: table.select(["id"]), r"with the columns \['id', 'text'\]"),
        (lambda table: table.to_pylist(), "got list"),
        (lambda table: (table, [0] * len(table)), "must mark bad rows with"),
    ],
)
def test_an_invalid_result_ends_the_run(index, function, message):
    transform = TableTransform(SCHEMA, function)
    with (
        pytest.raises(TransformError, match=message),
        Loader(index, global_batch_size=32, transform=transform, options=IN_TRAINER) as loader,
    ):
        list(loader)


def test_a_fault_makes_no_row_bad(index):
    def fail_on_a_row(table):
        if 300 in table["id"].to_pylist():
            raise TimeoutError
        return table

    options = LoaderOptions(transform=TransformOptions(process_count=0, retry_count=0))
    transform = TableTransform(SCHEMA, fail_on_a_row)
    with (
        pytest.raises(TransformError, match="row ID 300"),
        Loader(index, global_batch_size=32, transform=transform, options=options) as loader,
    ):
        list(loader)


def test_invalid_arguments(index):
    with pytest.raises(ConfigurationError, match="schema must be"):
        TableTransform({"id": pa.int64()})
    with pytest.raises(ConfigurationError, match="function must be"):
        TableTransform(SCHEMA, None, RESULT_SCHEMA)
    options = LoaderOptions(transform=TransformOptions(batch_size=8))
    with pytest.raises(ConfigurationError, match="omit batch_size=8"):
        Loader(index, global_batch_size=32, transform=TableTransform(SCHEMA), options=options)
    with Loader(index, global_batch_size=32) as loader, pytest.raises(ConfigurationError):
        _ = next(loader).table


@pytest.mark.parametrize("extension", ["jsonl", "parquet"])
def test_fraction_in_an_integer_column_makes_its_row_bad(tmp_path, extension):
    rows = [{"label": 1.0 * i, "ids": [1.0 * i], "meta": {"count": 1.0 * i}} for i in range(40)]
    rows[3]["label"] = rows[5]["ids"][0] = rows[7]["meta"]["count"] = 1.5
    (path := tmp_path / f"data/0.{extension}").parent.mkdir()
    if extension == "parquet":
        pq.write_table(pa.Table.from_pylist(rows), path)
    else:
        path.write_text("\n".join(map(json.dumps, rows)))
    build_index(path.parent, tmp_path / "index", prefer_in_place=True, process_count=1)
    integer = pa.int64()
    types = {"label": integer, "ids": pa.list_(integer), "meta": pa.struct({"count": integer})}
    transform = TableTransform(pa.schema(types))
    with Loader(tmp_path / "index", global_batch_size=8, transform=transform) as loader:
        delivered = {i: row for b in loader for i, row in zip(b.row_ids, b.rows, strict=True)}
    assert delivered == {i: row for i, row in enumerate(rows) if i not in (3, 5, 7)}
