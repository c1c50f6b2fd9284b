"""A Lance table gives the rows that its library reads from the latest version."""

from pathlib import Path

import lance
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactstream import build_index
from exactstream.errors import ConfigurationError, DataError
from exactstream.formats import lance as lance_format
from tests.formats.test_csv import read_rows
from tests.index.selection.layouts import create_rows
from tests.index.selection.test_tables import upload_table


@pytest.fixture(autouse=True)
def enter_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def write_rows(row_ids, mode="append", **options):
    rows = create_rows(row_ids)
    return lance.write_dataset(rows, "table", mode=mode, max_rows_per_file=10, **options)


def check_index(locations=("table", "index"), **options):
    build_index(*locations, process_count=1, **options)
    table = lance.dataset("table").scanner(options.get("columns"), blob_handling="all_binary")
    expected_rows = table.to_table().sort_by("id").to_pylist()
    assert sorted(read_rows(locations[1]), key=lambda row: row["id"]) == expected_rows


@pytest.mark.parametrize("has_v2_names", [False, True])
@pytest.mark.parametrize("store", ["disk", "s3"])
def test_table_after_changes_of_its_rows_and_columns(request, store, has_v2_names):
    write_rows(range(90, 95), "create", enable_v2_manifest_paths=has_v2_names)
    table = write_rows(range(40), "overwrite")
    for row_id in range(0, 40, 5):  # Versions 9 and 10 sort differently as text.
        table.delete(f"id = {row_id}")
    table.delete("id >= 30")
    table.update({"text": "'updated'"}, "id = 7")
    table.add_columns({"doubled": "id * 2"})
    table.alter_columns({"path": "text", "name": "body"})
    table.drop_columns(["lang"])
    table.create_scalar_index("id", "BTREE")
    table.tags.create("release", table.version)
    table.create_branch("draft").delete("id = 1")
    check_index(
        upload_table(request.getfixturevalue("bucket")) if store == "s3" else ("table", "i")
    )


@pytest.mark.parametrize(
    "options", [{"prefer_in_place": True}, {"columns": ["id", "blob"], "key_columns": ["id"]}]
)
def test_blobs_and_nested_columns(options):
    blobs = lance.blob_array([bytes([i]) * 100_000 * i for i in range(4)])
    vectors = pa.array([[i, 0.5] for i in range(4)], pa.list_(pa.float32(), 2))
    rows = pa.table({"id": range(4), "blob": blobs, "vector": vectors, "tags": [{"a": ["b"]}] * 4})
    lance.write_dataset(rows, "table", data_storage_version="2.2")
    check_index(**options)


def test_rebuild_reads_the_fragments_that_changed(monkeypatch):
    write_rows(range(30), "create")
    check_index(prefer_in_place=True)
    write_rows(range(30, 35)).delete("id = 12")
    fragment_ids, iterate_batches = [], lance_format.iterate_batches

    def record_fragment(store, path, entry):
        fragment_ids.append(entry.fragment_id)
        return iterate_batches(store, path, entry)

    monkeypatch.setattr(lance_format, "iterate_batches", record_fragment)
    check_index(prefer_in_place=True)
    assert sorted(fragment_ids) == [1, 3]
    lance.dataset("table").alter_columns({"path": "text", "name": "body"})
    check_index(prefer_in_place=True)


def test_table_beside_parquet_is_ignored():
    write_rows(range(5), "create")
    pq.write_table(create_rows([9]), "table/a.parquet")
    assert build_index("table", "index", process_count=1).row_count == 1
    check_index(pattern="**/*.lance")


def test_incomplete_or_damaged_table_is_refused():
    table = write_rows(range(5), "create")
    table.shallow_clone("clone", table.version)
    lance.write_dataset(create_rows([9]), "clone", mode="append")
    with pytest.raises(ConfigurationError, match="files outside its directory"):
        build_index("clone", "index", process_count=1)
    with pytest.raises(DataError, match="index the directory that has _versions"):
        build_index("table/data", "index", process_count=1)
    (path,) = Path("table/data").iterdir()
    path.write_bytes(path.read_bytes()[:-20])
    with pytest.raises(DataError, match=f"cannot read the Lance fragment of 'data/{path.name}'"):
        build_index("table", "index", process_count=1, allow_damaged=True)
    path.unlink()
    write_rows([7])
    with pytest.raises(DataError, match="1 do not exist, such as 'data/"):
        build_index("table", "index", process_count=1)
    min(Path("table/_versions").glob("*.manifest")).write_bytes(b"damaged")
    with pytest.raises(DataError, match=r"the Lance manifest of .* is damaged"):
        build_index("table", "index", process_count=1)
