"""A table gives the rows that its own library reads, or a refusal with the remedy."""

import json
import os
import shutil
import subprocess
import sys
from datetime import date
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.typedef import Record
from pyiceberg.types import StringType

from exactstream import Loader, build_index
from exactstream.errors import ConfigurationError, DataError
from tests.formats.test_csv import read_rows
from tests.index.reading.test_remote import upload_files
from tests.index.selection.layouts import Corpus, create_rows, create_uuid
from tests.index.selection.test_layouts import read_ids
from tests.support.jsonl_files import encode_rows


@pytest.fixture(autouse=True)
def enter_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.fixture
def catalog(tmp_path):
    with SqlCatalog("test", uri=f"sqlite:///{tmp_path}/catalog.db") as catalog:
        catalog.create_namespace("test")
        yield catalog


def index_ids(data_location="table", index_location="index", **options):
    build_index(data_location, index_location, process_count=1, **options)
    return read_ids(index_location)


def list_ids(rows):
    return sorted(rows["id"].to_pylist())


def create_delta_table(**options):
    write_deltalake("table", create_rows(range(10)), partition_by=["lang"], **options)
    write_deltalake("table", create_rows(range(10, 20)), mode="append")
    DeltaTable("table").delete("id < 3")
    return DeltaTable("table")


def create_iceberg_table(catalog, rows=None, **properties):
    rows = rows or create_rows(range(10))
    location = f"file://{Path('table').absolute()}"
    table = catalog.create_table("test.table", rows.schema, location, properties=properties)
    table.append(rows)
    return table


def upload_table(bucket):
    paths = filter(Path.is_file, Path("table").rglob("*"))
    return upload_files(bucket, {str(p.relative_to("table")): p.read_bytes() for p in paths})


def append_delta_commit(action, version=3):
    """deltalake writes neither deletion vectors nor clones."""
    Path(f"table/_delta_log/{version:020}.json").write_bytes(encode_rows([action]))


def get_delta_action(partition):
    lines = Path(f"table/_delta_log/{1:020}.json").read_text().splitlines()
    actions = (action["add"] for action in map(json.loads, lines) if "add" in action)
    return next(action for action in actions if action["partitionValues"]["lang"] == partition)


@pytest.mark.parametrize("store", ["disk", "s3"])
def test_delta_table_after_a_checkpoint_a_compaction_and_a_restore(request, store):
    table = create_delta_table(configuration={"delta.enableDeletionVectors": "true"})
    table.create_checkpoint()
    table.optimize.compact()
    table.delete("id = 15")
    table.restore(3)
    write_deltalake("table", create_rows([20]), mode="append")
    Path(f"table/_delta_log/{0:020}.json").write_text("The checkpoint replaces this commit.")
    locations = upload_table(request.getfixturevalue("bucket")) if store == "s3" else ()
    assert index_ids(*locations) == list(range(3, 21))


@pytest.mark.parametrize("hint", ["", '{"version": 1, "size": 3}'])
def test_delta_table_does_not_need_a_valid_checkpoint_hint(hint):
    create_delta_table().create_checkpoint()
    Path("table/_delta_log/_last_checkpoint").write_text(hint)
    assert index_ids() == list(range(3, 20))


def test_delta_table_with_a_v2_checkpoint():
    create_delta_table().create_checkpoint()
    log = Path("table/_delta_log")
    checkpoint = pq.read_table(path := log / f"{2:020}.checkpoint.parquet")
    (log / "_sidecars").mkdir()
    pq.write_table(checkpoint.select(["add", "remove"]), sidecar := log / "_sidecars/a.parquet")
    features = {f"{name}Features": ["v2Checkpoint"] for name in ("reader", "writer")}
    lines = (log / f"{0:020}.json").read_text().splitlines()
    actions = [
        {"checkpointMetadata": {"version": 2}},
        {"protocol": {"minReaderVersion": 3, "minWriterVersion": 7, **features}},
        next(action for action in map(json.loads, lines) if "metaData" in action),
        {
            "sidecar": {
                "path": sidecar.name,
                "sizeInBytes": sidecar.stat().st_size,
                "modificationTime": 0,
            }
        },
    ]
    path.unlink()
    (log / f"{2:020}.checkpoint.{create_uuid(0)}.json").write_bytes(encode_rows(actions))
    assert index_ids() == list(range(3, 20))


@pytest.mark.parametrize("is_enabled", ["true", "false"])
def test_deletion_vector_refuses_only_its_partition(is_enabled):
    table = create_delta_table(configuration={"delta.enableDeletionVectors": "true"})
    table.alter.set_table_properties({"delta.enableDeletionVectors": is_enabled})
    action = get_delta_action("de")
    vector = {"storageType": "u", "pathOrInlineDv": "ab^-aqEH.-t@S}K{vb[*k^", "offset": 1}
    vector |= {"sizeInBytes": 36, "cardinality": 1}
    actions = [{"add": action | {"deletionVector": vector}}, {"remove": action}]
    Path(f"table/_delta_log/{4:020}.json").write_bytes(encode_rows(actions))
    with pytest.raises(ConfigurationError, match=r"deletion vectors.*Export"):
        index_ids()
    assert index_ids("table/lang=a%20b") == list(range(4, 20, 2))


def test_delta_table_with_column_mapping_is_refused():
    write_deltalake("table", create_rows([1]), configuration={"delta.columnMapping.mode": "name"})
    with pytest.raises(ConfigurationError, match=r"column mapping.*Export"):
        index_ids()


@pytest.mark.parametrize(
    ("version", "changes", "message"),
    [
        (3, {"path": "s3://bucket/a.parquet"}, "shallow clone"),
        (3, {"path": "a.parquet"}, r"1 do not exist, such as 'a\.parquet'"),
        (3, {"path": None}, "Delta manifest of .* is damaged"),
        (4, {}, "Delta manifest of .* is damaged"),
    ],
)
def test_unreadable_delta_table_is_refused(version, changes, message):
    create_delta_table()
    append_delta_commit({"add": get_delta_action("de") | changes}, version)
    with pytest.raises((ConfigurationError, DataError), match=message):
        index_ids()


def test_empty_delta_table_has_no_files():
    create_delta_table().delete()
    with pytest.raises(ConfigurationError, match="not listed in the Delta manifest"):
        index_ids()


@pytest.mark.parametrize("store", ["disk", "moved", "s3"])
def test_iceberg_table_after_a_delete_and_a_rollback(request, catalog, store):
    table = create_iceberg_table(catalog)
    with table.update_spec() as update:
        update.add_identity("lang")
    table.append(create_rows(range(10, 20)))
    table.delete("id < 3 or id = 11")
    snapshot_id = table.current_snapshot().snapshot_id
    table.append(create_rows([99]))
    table.manage_snapshots().rollback_to_snapshot(snapshot_id).commit()
    expected_ids = list_ids(table.scan().to_arrow())
    assert len(expected_ids) == 16
    data_location, index_location = "table", "index"
    if store == "s3":
        data_location, index_location = upload_table(request.getfixturevalue("bucket"))
    elif store == "moved":
        data_location = shutil.move("table", "moved")
    assert index_ids(data_location, index_location) == expected_ids
    assert index_ids(f"{data_location}/data", "data-index") == expected_ids
    odd_ids = [row_id for row_id in expected_ids if row_id % 2]
    assert index_ids(f"{data_location}/data/lang=de", "partition-index") == odd_ids


@pytest.mark.parametrize("change", ["drop", "rename", "replace"])
def test_changed_iceberg_column_is_refused_only_if_it_is_read(catalog, change):
    table = create_iceberg_table(catalog)
    with table.update_schema() as update:
        update.rename_column("text", "body") if change == "rename" else update.delete_column("text")
    if change == "replace":
        table.update_schema().add_column("text", StringType()).commit()
    for columns in (None, ["id", "body" if change == "rename" else "text"]):
        with pytest.raises(ConfigurationError, match=r"dropped or renamed.*'(text|body)'.*Export"):
            index_ids(columns=columns)
    assert index_ids(columns=["id"]) == list(range(10))
    table.overwrite(table.scan().to_arrow())
    assert index_ids(index_location="other") == list(range(10))


def test_iceberg_table_may_gain_a_nested_field_but_not_lose_one(catalog):
    rows = pa.Table.from_pylist([{"id": 0, "items": [{"a": "x", "b": "y"}]}])
    table = create_iceberg_table(catalog, rows)
    table.update_schema().add_column(("items", "element", "c"), StringType()).commit()
    table.update_schema().add_column("unused", StringType()).commit()
    table.update_schema().delete_column("unused").commit()
    assert index_ids() == [0]
    table.update_schema().delete_column(("items", "element", "a")).commit()
    with pytest.raises(ConfigurationError, match=r"renamed columns \['items'\]"):
        index_ids()


@pytest.mark.parametrize("cause", ["created again", "registered again"])
def test_ambiguous_iceberg_metadata_needs_the_catalog(catalog, cause):
    table = create_iceberg_table(catalog)
    earlier_location = table.metadata_location
    table.append(create_rows([10]))
    catalog.drop_table("test.table")
    if cause == "created again":
        table = create_iceberg_table(catalog, create_rows([20]))
    else:
        (table := catalog.register_table("test.table", earlier_location)).append(create_rows([20]))
    with pytest.raises(ConfigurationError, match="in its catalog") as refusal:
        index_ids()
    command = str(refusal.value).splitlines()[-1]
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    command = command.replace("METADATA_LOCATION", table.metadata_location)
    subprocess.run(command, shell=True, check=True, env=environment)
    assert read_ids("index") == list_ids(table.scan().to_arrow())
    table.append(create_rows([21]))
    table.append(create_rows([22]))
    assert index_ids(index_location="other") == list_ids(table.scan().to_arrow())


def test_iceberg_table_with_files_elsewhere_is_refused(catalog):
    pq.write_table(create_rows([10]), "other.parquet")
    create_iceberg_table(catalog).add_files([str(Path("other.parquet").absolute())])
    with pytest.raises(ConfigurationError, match=r"outside its directory.*Export"):
        index_ids()


@pytest.mark.parametrize("content", ["POSITION_DELETES", "EQUALITY_DELETES"])
def test_iceberg_table_with_delete_files_is_refused(catalog, content):
    """pyiceberg rewrites data files instead, so the test commits the delete file."""
    table = create_iceberg_table(catalog)
    file = DataFile.from_args(
        content=DataFileContent[content],
        file_path=f"{table.location()}/data/deletes.parquet",
        file_format=FileFormat.PARQUET,
        partition=Record(),
        record_count=1,
        file_size_in_bytes=1,
    )
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as update:
        update.append_data_file(file)
    with pytest.raises(ConfigurationError, match=r"delete files.*Export"):
        index_ids()


@pytest.mark.parametrize("pattern", ["00002-*.json", "snap-*.avro", "*-m0.avro"])
@pytest.mark.parametrize("kept_fraction", [0, 0.5, 0.98])
def test_truncated_iceberg_manifest_is_refused(catalog, pattern, kept_fraction):
    create_iceberg_table(catalog).append(create_rows([10]))
    for path in Path("table/metadata").glob(pattern):
        os.truncate(path, int(path.stat().st_size * kept_fraction))
    with pytest.raises(DataError, match=r"Iceberg manifest of .* is damaged"):
        index_ids()


@pytest.mark.parametrize(("extra", "package"), [("delta", "deltalake"), ("iceberg", "pyiceberg")])
def test_missing_library_names_its_extra(catalog, monkeypatch, extra, package):
    create_delta_table() if extra == "delta" else create_iceberg_table(catalog)
    monkeypatch.setitem(sys.modules, package, None)
    with pytest.raises(ConfigurationError, match=rf"pip install 'exactstream\[{extra}\]'"):
        index_ids()


@pytest.mark.parametrize(
    ("table_format", "path", "marker"),
    [
        ("Hudi", f"lang=en/{create_uuid(0)}-0_0-1-2_100.parquet", ".hoodie/hoodie.properties"),
        ("Paimon", "lang=en/bucket-0/part-0.parquet", f"manifest/manifest-list-{create_uuid(0)}-0"),
        ("DuckLake", f"lang=en/ducklake-{create_uuid(0)}.parquet", "README"),
        ("transactional Hive", "lang=en/delta_0000001_0000001_0000/000000_0.parquet", "README"),
    ],
)
def test_other_table_needs_an_export_or_a_file_list(table_format, path, marker):
    (corpus := Corpus(Path("table"))).write_shard(path)
    corpus.write_file(marker)
    for location in ("table", "table/lang=en"):
        for pattern in (None, "**/*.parquet"):
            with pytest.raises(ConfigurationError, match=rf"a {table_format} table.*Export"):
                index_ids(location, pattern=pattern)
    assert index_ids(paths=[path]) == corpus.expected_ids


PARTITIONED_ROWS = [
    {
        "id": i,
        "text": f"row {i}",
        "lang": [None, "a b/=", "de"][i % 3],
        "day": date(2026, 1, 1 + i % 2),
    }
    for i in range(12)
]


def read_sorted_rows(index_location="index", **options):
    return sorted(read_rows(index_location, **options), key=lambda row: row["id"])


def write_partitioned_table(rows=PARTITIONED_ROWS, mode="error"):
    write_deltalake("table", pa.Table.from_pylist(rows), partition_by=["lang", "day"], mode=mode)


@pytest.mark.parametrize(
    "options",
    [{}, {"always_copy": True}, {"columns": ["id", "day", "lang"], "key_columns": ["lang", "id"]}],
)
def test_delta_rows_have_their_partition_columns(options):
    rows = [row for row in PARTITIONED_ROWS if row["lang"] or "key_columns" not in options]
    write_partitioned_table(rows)
    build_index("table", "index", process_count=1, **options)
    names = options.get("columns", rows[0])
    assert read_sorted_rows() == [{name: row[name] for name in names} for row in rows]
    with Loader("index", global_batch_size=2, columns=["day"]) as loader:
        days = sorted(row["day"] for batch in loader for row in batch.rows)
    assert days == sorted(row["day"] for row in rows)
    build_index("table/lang=de", "partition-index", process_count=1)
    assert read_sorted_rows("partition-index") == [row for row in rows if row["lang"] == "de"]


def test_rebuild_keeps_rows_without_partition_columns(caplog):
    write_partitioned_table(PARTITIONED_ROWS[:6])
    # Like release 0.2, `paths` gives no partition values.
    paths = [str(path.relative_to("table")) for path in Path("table").glob("lang*/*/*.parquet")]
    build_index("table", "index", paths=paths, process_count=1)
    write_partitioned_table(PARTITIONED_ROWS[6:], "append")
    for location, options in [("index", {}), ("other", {"previous_index": "index"})]:
        caplog.clear()
        build_index("table", location, process_count=1, **options)
        assert read_sorted_rows(location) == [{"id": i, "text": f"row {i}"} for i in range(12)]
        assert "the rows lack the table's partition columns" in caplog.text


def test_iceberg_file_without_its_partition_column(catalog):
    rows = pa.Table.from_pylist(PARTITIONED_ROWS)
    table = catalog.create_table("test.table", rows.schema, f"file://{Path('table').absolute()}")
    with table.update_spec() as update:
        update.add_identity("lang").add_identity("day")
    table.append(rows)
    for path in sorted(Path("table/data").rglob("*.parquet"))[::2]:  # As after a Hive migration.
        pq.write_table(pq.ParquetFile(path).read(["id", "text"]), path)
    build_index("table", "index", process_count=1)
    assert read_sorted_rows() == table.scan().to_arrow().sort_by("id").to_pylist()
    assert read_sorted_rows() == PARTITIONED_ROWS
