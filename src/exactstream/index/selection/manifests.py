"""Finds the directories whose writer records which files are current, and reads those records.

To support another writer, add the path of its manifest and a reader to `_MANIFEST_TYPES`.
"""

import gzip
import json
import re
import shlex
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Mapping
from functools import cache, partial
from typing import Any
from urllib.parse import unquote

from exactstream.errors import ConfigurationError, DataError, ExactStreamError
from exactstream.index.selection.commands import format_index_command
from exactstream.index.selection.delta_log import read_delta_snapshot
from exactstream.index.selection.energon import read_energon_dataset
from exactstream.index.selection.globs import collect_directories, iterate_directories
from exactstream.index.selection.table_directory import TableDirectory
from exactstream.storage import Store
from exactstream.threads import map_requests

_PAIMON_UPDATE_OPTIONS = ("deletion-vectors.enabled", "data-evolution.enabled")


def _read_delta_table(table: TableDirectory) -> set[str]:
    names = table.list_names("_delta_log/")
    snapshot = read_delta_snapshot(table.store, f"{table.prefix}_delta_log/", names)
    if feature := snapshot.unsupported_feature:
        raise table.create_export_error(f"a Delta Lake table with {feature}", "delta")
    return table.subtract_current_paths(snapshot.paths)


def parse_split_names(data: bytes) -> list[str]:
    """Return the splits that a `dataset_dict.json` lists."""
    return list(map(str, json.loads(data)["splits"]))


def _read_saved_directory(table: TableDirectory) -> set[str]:
    """Saving a `DatasetDict` again leaves the directories of the splits that it no longer has."""
    paths = _read_saved_dataset(table)
    if "dataset_dict.json" in table.file_sizes:
        split_names = parse_split_names(table.read_file("dataset_dict.json"))
        for path in table.file_sizes:
            name = path.partition("/")[0]
            if name not in split_names and f"{name}/state.json" in table.file_sizes:
                paths.add(path)
    return paths


def _read_saved_dataset(table: TableDirectory) -> set[str]:
    names = {path for path in table.file_sizes if "/" not in path}
    if not names >= {"state.json", "dataset_info.json"}:
        return set()  # Another program wrote this state.json.
    if (files := json.loads(table.read_file("state.json")).get("_data_files")) is None:
        return set()
    return names & table.subtract_current_paths([file["filename"] for file in files])


def _read_spark_sink(table: TableDirectory) -> set[str]:
    """Read the log of a streaming query, in which a `.compact` file replaces all earlier ones."""
    names = [n for n in table.list_names("_spark_metadata/") if re.fullmatch(r"\d+(\.compact)?", n)]
    current_paths = set()
    for name in sorted(names, key=lambda name: -int(name.partition(".")[0])):
        for line in table.read_file(f"_spark_metadata/{name}").splitlines()[1:]:
            # The log has absolute URLs, which are stale if the directory has been moved.
            url = unquote(json.loads(line)["path"])
            suffixes = (url[len(prefix) :] for prefix in iterate_directories(url))
            current_paths.add(next((path for path in suffixes if path in table.file_sizes), url))
        if name.endswith(".compact"):
            break
    return table.subtract_current_paths(current_paths)


def _read_iceberg_metadata(table: TableDirectory) -> dict[str, Any]:
    """Return the metadata files that may be the current one, by name."""

    @cache
    def read_header(name: str) -> tuple[int, str]:
        metadata = read_metadata(name)
        return metadata.get("last-updated-ms", 0), metadata.get("table-uuid", "")

    def read_metadata(name: str) -> Any:
        data = table.read_file(f"metadata/{name}")
        return json.loads(gzip.decompress(data) if name.endswith(".gz.metadata.json") else data)

    versions = {
        name: int(match[1])
        for name in table.list_names("metadata/")
        if (match := re.fullmatch(r"v?(\d+)\b.*\.metadata\.json", name))
    }
    names = sorted(versions, key=versions.__getitem__)
    # Versions repeat after a failed commit, and for a table that is created or registered again.
    uuids = {read_header(name)[1] for name in (names[0], names[-1])}
    if len(uuids) == 1 and len(set(versions.values())) == len(names):
        names = names[-1:]
    newest = max(reversed(names), key=read_header)
    names = [name for name in names if read_header(name)[1] == read_header(newest)[1]]
    names = [newest, *(name for name in names if versions[name] == versions[names[-1]])]
    return {name: read_metadata(name) for name in set(names)}


def _iterate_iceberg_fields(field_type: Any) -> Iterator[tuple[int, str]]:
    """Yield the ID and the name of each field, at any depth."""
    if isinstance(field_type, dict):
        for field in field_type.get("fields", []):
            yield field["id"], field["name"]
            yield from _iterate_iceberg_fields(field["type"])
        for key in ("element", "key", "value"):
            yield from _iterate_iceberg_fields(field_type.get(key))


def _list_stale_iceberg_columns(metadata: Any) -> list[str]:
    """Return the dropped or renamed columns that the latest snapshot's files can still have."""
    schemas = {s["schema-id"]: set(_iterate_iceberg_fields(s)) for s in metadata.get("schemas", [])}
    snapshots = {item["snapshot-id"]: item for item in metadata.get("snapshots", [])}
    snapshot_id, recent_ids, schema_ids = metadata.get("current-snapshot-id"), set(), set(schemas)
    while snapshot := snapshots.pop(snapshot_id, None):
        recent_ids.add(snapshot.get("schema-id"))
        summary, snapshot_id = snapshot.get("summary") or {}, snapshot.get("parent-snapshot-id")
        if summary.get("total-data-files") == summary.get("added-data-files", "0"):
            schema_ids = recent_ids if recent_ids <= schema_ids else schema_ids
            break  # No earlier file remains.
    current_fields = schemas.get(metadata.get("current-schema-id"), set())
    return sorted({name for i in schema_ids for _, name in schemas[i] - current_fields})


def _has_iceberg_files(table: TableDirectory, metadata: Any, paths: Collection[str]) -> bool:
    """Return whether the latest snapshot has as many files and bytes as `paths`."""
    if columns := _list_stale_iceberg_columns(metadata):
        description = f"an Iceberg table with the dropped or renamed columns {columns}"
        raise table.create_export_error(description, "iceberg")
    summaries = {item["snapshot-id"]: item.get("summary") for item in metadata.get("snapshots", [])}
    summary = summaries.get(metadata.get("current-snapshot-id")) or {}
    if int(summary.get("total-delete-files", 0)):
        raise table.create_export_error("an Iceberg table with delete files", "iceberg")
    totals = [int(summary.get(key, -1)) for key in ("total-data-files", "total-files-size")]
    return totals == [len(paths), sum(table.file_sizes[path] for path in paths)]


def _read_iceberg_table(table: TableDirectory) -> set[str]:
    """Accept a table whose directory has only the files of its latest snapshot."""
    candidates = _read_iceberg_metadata(table)
    paths = [
        p for p in table.file_sizes if p.endswith(".parquet") and not p.startswith("metadata/")
    ]
    if {_has_iceberg_files(table, metadata, paths) for metadata in candidates.values()} == {True}:
        return table.subtract_current_paths(paths)
    location, note = f"{table.location}/metadata/{min(candidates)}", ""
    if len(candidates) > 1:
        location = "METADATA_LOCATION"
        note = (
            f"Any of {sorted(candidates)} may be current, so replace {location} with the table's "
            "metadata_location in its catalog. "
        )
    program = (
        "import sys; from pyiceberg.table import StaticTable; "
        "table = StaticTable.from_metadata(sys.argv[1]); "
        "[print(task.file.file_path[len(table.location()) + 1 :]) "
        "for task in table.scan().plan_files()]"
    )
    list_command = shlex.join(["python", "-c", program, location])
    index_command = format_index_command(
        table.location, table.index_location, paths_from=["/dev/stdin"]
    )
    raise ConfigurationError(
        f"{table.location} is an Iceberg table whose files differ from those of its latest "
        f"snapshot. {note}With pyiceberg installed, index the snapshot's files:\n"
        f"  {list_command} | {index_command}"
    )


def _read_hudi_table(table: TableDirectory) -> set[str]:
    """Accept a table in which each file group is one committed base file."""
    timeline = " ".join(table.list_names(".hoodie/"))
    pending_instants = set(re.findall(r"(\d+)\.(?:\w+\.)?(?:inflight|requested)", timeline))
    pending_instants -= set(re.findall(r"(\d+)(?:_\d+)?\.(?:delta)?commit(?!\S)", timeline))
    paths = [path for path in table.file_sizes if not path.startswith(".hoodie/")]
    base_files = [m for path in paths if (m := re.fullmatch(r"(.+)_[\d-]+_(\d+)\.parquet", path))]
    if (
        "replacecommit" in timeline
        or any(".log." in path for path in paths)
        or len({match[1] for match in base_files}) < len(base_files)
        or any(match[2] in pending_instants for match in base_files)
    ):
        raise table.create_export_error("a Hudi table with updates or unfinished commits", "hudi")
    return table.subtract_current_paths([match[0] for match in base_files])


def _count_parquet_rows(table: TableDirectory, path: str) -> int:
    """Return 0 for a file without a valid footer, which the scan reports as damaged."""
    import pyarrow.parquet

    def read_suffix(byte_count: int) -> bytes:
        start = max(0, size - byte_count)
        return table.store.read_range(table.prefix + path, start, size, object_size=size)

    if not (size := table.file_sizes[path]) or not (suffix := read_suffix(8)).endswith(b"PAR1"):
        return 0
    footer = read_suffix(8 + int.from_bytes(suffix[:4], "little"))
    return int(pyarrow.parquet.read_metadata(pyarrow.BufferReader(footer)).num_rows)


def _read_paimon_table(table: TableDirectory) -> set[str]:
    """Accept an append table whose files have as many rows as its latest snapshot."""

    def list_paths(prefix: str) -> list[str]:
        numbers = sorted(filter(str.isdecimal, table.list_names(prefix)), key=int)
        return [prefix + number for number in numbers]

    snapshot = json.loads(table.read_file(list_paths("snapshot/snapshot-")[-1]))
    schemas = [json.loads(table.read_file(path)) for path in list_paths("schema/schema-")]
    paths = [path for path in table.file_sizes if path.endswith(".parquet")]
    count_rows = partial(_count_parquet_rows, table)
    row_count = sum(map_requests(count_rows, paths, is_concurrent=table.store.has_high_latency))
    options = schemas[-1].get("options") or {}
    field_lists = [[field | {"description": None} for field in s["fields"]] for s in schemas]
    if (
        row_count != snapshot.get("totalRecordCount")
        or schemas[-1]["primaryKeys"]
        or any(field not in field_lists[-1] for fields in field_lists for field in fields)
        or any(str(options.get(name)).lower() == "true" for name in _PAIMON_UPDATE_OPTIONS)
    ):
        raise ConfigurationError(
            f"{table.location} is a Paimon table with primary keys, updates, changed columns or "
            "unfinished commits, so its files may differ from its current rows. Export the rows, "
            "as with pypaimon's to_arrow and pyarrow's write_table, and index the export"
        )
    return table.subtract_current_paths(paths)


# The writer, the path of a manifest object below the table's directory, and the function that
# returns the table's paths that are not current data.
_MANIFEST_TYPES: dict[str, tuple[str, Callable[[TableDirectory], set[str]]]] = {
    "Delta": (r"_delta_log/\d{20}\.[^/]+", _read_delta_table),
    "save_to_disk": (r"(?:state|dataset_dict)\.json", _read_saved_directory),
    "Spark": (r"_spark_metadata/\d+(?:\.compact)?", _read_spark_sink),
    "Iceberg": (
        r"metadata/(?:v\d+|\d+-[0-9a-f-]{36})(?:\.gz)?\.metadata\.json",
        _read_iceberg_table,
    ),
    "Energon": (r"\.nv-meta/split\.(?:yaml|json)", read_energon_dataset),
    "Hudi": (r"(?<!\.hoodie/metadata/)\.hoodie/hoodie\.properties", _read_hudi_table),
    "Paimon": (r"manifest/manifest-list-[0-9a-f-]{36}-\d+", _read_paimon_table),
}
_MANIFEST_PATH = re.compile(
    r"(?:^|(?<=/))(?:{})\Z".format(
        "|".join(f"(?P<{writer}>{path})" for writer, (path, _) in _MANIFEST_TYPES.items())
    )
)


def find_superseded_paths(
    store: Store,
    file_sizes: Mapping[str, int],
    selected_paths: Collection[str],
    index_location: str,
) -> dict[str, str]:
    """Return the paths that a manifest omits, each with the name of the manifest's writer.

    Args:
        store: The data location.
        file_sizes: The size of every file in `store`, by path.
        selected_paths: Only the manifests of directories that hold one of these are read.
        index_location: For the command in a refusal.

    Raises:
        ConfigurationError: A table's current rows cannot be selected as whole files.
        DataError: A manifest is damaged, or lists a file that does not exist.
    """
    matches = filter(None, map(_MANIFEST_PATH.search, file_sizes))
    writers: dict[str, str] = {}
    for match in matches:  # Paths are sorted, so a Delta log precedes its Iceberg translation.
        writers.setdefault(match.string[: match.start()], str(match.lastgroup))
    if not writers:
        return {}
    prefixes = writers.keys() & collect_directories(selected_paths)
    sizes_by_prefix: dict[str, dict[str, int]] = defaultdict(dict)
    for path, size in file_sizes.items():
        for prefix in prefixes.intersection(iterate_directories(path)):
            sizes_by_prefix[prefix][path[len(prefix) :]] = size
    superseded_paths: dict[str, str] = {}
    for prefix, sizes in sizes_by_prefix.items():
        selected = {path for path in sizes if prefix + path in selected_paths}
        table, writer = (
            TableDirectory(store, prefix, index_location, sizes, selected),
            writers[prefix],
        )
        try:
            superseded_paths |= {
                prefix + path: writer for path in _MANIFEST_TYPES[writer][1](table)
            }
        except ExactStreamError:
            raise
        except (ValueError, LookupError, TypeError, AttributeError, OSError, EOFError) as error:
            raise DataError(
                f"the {writer} manifest of {table.location} is damaged: {error!r}. Restore it, or "
                "list the files to index with paths (--paths-from)"
            ) from error
    return superseded_paths
