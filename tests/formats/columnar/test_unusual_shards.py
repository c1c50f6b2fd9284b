"""Shards without columns, with only nulls, or with Polars' dictionary types."""

import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactstream import build_index
from exactstream.formats.columnar.builder import MAX_IN_PLACE_ROW_COUNT
from exactstream.index import open_index
from tests.support.columnar_files import assert_round_trip, index_file, iterate_blocks


@pytest.mark.parametrize("method_name", ["write_ipc", "write_ipc_stream", "write_parquet"])
def test_polars_categorical_and_enum(tmp_path, method_name):
    values = ["en", None, "a value that a view does not inline"] * 20
    frame = pl.DataFrame(
        {
            "categorical": pl.Series(values, dtype=pl.Categorical),
            "enum": pl.Series(values, dtype=pl.Enum(values[::2][:2])),
            "list": pl.Series([[value] for value in values], dtype=pl.List(pl.Categorical)),
        }
    ).with_columns(struct=pl.struct("categorical", "enum"))
    getattr(frame, method_name)(tmp_path / "data")
    assert_round_trip(tmp_path / "data", frame.to_dicts())


def test_empty_shard_without_columns(tmp_path, write_file):
    write_file(pa.table({}))
    pq.write_table(pa.table({"id": [1, 2]}), tmp_path / "rows.parquet")
    summary = build_index(tmp_path, tmp_path / "index")
    assert (summary.file_count, summary.row_count) == (2, 2)


@pytest.mark.parametrize("rows_per_page", [20_000, 1 << 30])
def test_nulls_do_not_form_one_block(tmp_path, rows_per_page):
    row_count, path = 3 * MAX_IN_PLACE_ROW_COUNT, tmp_path / "nulls.parquet"
    table = pa.table({"a": pa.nulls(row_count)})
    pq.write_table(table, path, row_group_size=row_count, max_rows_per_page=rows_per_page)
    with open_index(index_file(path, block_bytes=256 << 10).index_location) as index:
        row_counts = [block.row_count for block in iterate_blocks(index)]
        assert index.read_row(row_count - 1) == {"a": None}
    assert sum(row_counts) == row_count
    assert max(row_counts) <= MAX_IN_PLACE_ROW_COUNT
