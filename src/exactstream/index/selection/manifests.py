"""Finds the directories whose writer records which files are current, and reads those records.

To support another writer, add the path of its manifest and a reader to `_MANIFEST_TYPES`.
"""

import json
import re
import zlib
from collections import defaultdict
from collections.abc import Callable, Collection, Mapping
from functools import partial
from importlib import import_module
from importlib.util import find_spec
from typing import NamedTuple, NoReturn
from urllib.parse import unquote

from exactstream.errors import ConfigurationError, DataError, ExactStreamError
from exactstream.formats.base import TableEntry
from exactstream.formats.registry import find_format_by_extension
from exactstream.index.selection.energon import read_energon_dataset
from exactstream.index.selection.globs import collect_directories, iterate_directories
from exactstream.index.selection.table_directory import TableDirectory
from exactstream.storage import Store


def _read_with_library(extra: str, package: str, table: TableDirectory) -> set[str]:
    """Call the module `extra` beside this one, which imports the optional `package`."""
    if not find_spec(package.replace("pylance", "lance")):
        raise ConfigurationError(
            f"{table.location} is a table of the format {extra.title()}, and only {package} can "
            f"list its current files. Install it: pip install 'exactstream[{extra}]'"
        )
    paths: set[str] = import_module(f"{__package__}.{extra}").read_table(table)
    return paths


def _refuse_table(table_format: str, table: TableDirectory) -> NoReturn:
    raise ConfigurationError(
        f"{table.location} is a {table_format} table, which keeps replaced files beside the "
        f"current ones. Export its rows to Parquet with a {table_format} reader, and index the "
        "export. If its files are known to hold exactly its rows, as in a table that was only "
        "appended to, list them with paths (--paths-from) instead"
    )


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


# The writer, the path of a manifest object below the table's directory, and the function that
# returns the table's paths that are not current data.
_MANIFEST_TYPES: dict[str, tuple[str, Callable[[TableDirectory], set[str]]]] = {
    "Delta": (r"_delta_log/\d{20}\.[^/]+", partial(_read_with_library, "delta", "deltalake")),
    "save_to_disk": (r"(?:state|dataset_dict)\.json", _read_saved_directory),
    "Spark": (r"_spark_metadata/\d+(?:\.compact)?", _read_spark_sink),
    "Iceberg": (
        r"metadata/(?:v\d+|\d+-[0-9a-f-]{36})(?:\.gz)?\.metadata\.json",
        partial(_read_with_library, "iceberg", "pyiceberg"),
    ),
    "Lance": (r"_versions/\d+\.manifest", partial(_read_with_library, "lance", "pylance")),
    "Energon": (r"\.nv-meta/split\.(?:yaml|json)", read_energon_dataset),
    "Hudi": (r"(?<!\.hoodie/metadata/)\.hoodie/hoodie\.properties", partial(_refuse_table, "Hudi")),
    "Paimon": (r"manifest/manifest-list-[0-9a-f-]{36}-\d+", partial(_refuse_table, "Paimon")),
    "DuckLake": (
        r"ducklake-[0-9a-f-]{36}(?:-delete)?\.parquet",
        partial(_refuse_table, "DuckLake"),
    ),
    "Hive": (
        r"(?:base|delta_\d{7,})_\d{7,}(?:_v?\d+)?/(?:\d{6}_\d+|bucket_\d+)[^/]*",
        partial(_refuse_table, "transactional Hive"),
    ),
}
_MANIFEST_PATH = re.compile(
    r"(?:^|(?<=/))(?:{})\Z".format(
        "|".join(f"(?P<{writer}>{path})" for writer, (path, _) in _MANIFEST_TYPES.items())
    )
)


class ManifestResults(NamedTuple):
    """By path: the writer of the manifest that omits a file, and what a manifest adds to one."""

    writers: dict[str, str]
    entries: dict[str, TableEntry]


def read_manifests(
    store: Store,
    file_sizes: Mapping[str, int],
    selected_paths: Collection[str],
    index_location: str,
    columns: Collection[str] | None,
) -> ManifestResults:
    """Read the manifests among `file_sizes`.

    Args:
        store: The data location.
        file_sizes: The size of every file in `store`, by path.
        selected_paths: Only the manifests of directories that hold one of these are read.
        index_location: For the command in a refusal.
        columns: Those that the index copies, or None for all.

    Raises:
        ConfigurationError: A table's current rows cannot be selected as whole files.
        DataError: A manifest is damaged, or lists a file that does not exist.
    """
    matches = filter(None, map(_MANIFEST_PATH.search, file_sizes))
    writers: dict[str, str] = {}
    for match in matches:  # Paths are sorted, so a Delta log precedes its Iceberg translation.
        writers.setdefault(match.string[: match.start()], str(match.lastgroup))
    results = ManifestResults({}, {})
    if not writers:
        return results
    prefixes = writers.keys() & collect_directories(selected_paths)
    branch_prefixes = tuple(f"{prefix}tree/" for prefix in prefixes if writers[prefix] == "Lance")
    prefixes = {prefix for prefix in prefixes if not prefix.startswith(branch_prefixes)}
    sizes_by_prefix: dict[str, dict[str, int]] = defaultdict(dict)
    for path, size in file_sizes.items():
        for prefix in prefixes.intersection(iterate_directories(path)):
            sizes_by_prefix[prefix][path[len(prefix) :]] = size
    for prefix, sizes in sizes_by_prefix.items():
        selected = {path for path in sizes if prefix + path in selected_paths}
        table, writer = (
            TableDirectory(store, prefix, index_location, sizes, selected, columns),
            writers[prefix],
        )
        if writer == "Lance" and "lance" not in map(find_format_by_extension, selected):
            continue
        try:
            paths = _MANIFEST_TYPES[writer][1](table)
        except ExactStreamError:
            raise
        except (
            ValueError,
            LookupError,
            TypeError,
            AttributeError,
            OSError,
            EOFError,
            zlib.error,
        ) as error:
            raise DataError(
                f"the {writer} manifest of {table.location} is damaged: {error!r}. Restore it, or "
                "list the files to index with paths (--paths-from)"
            ) from error
        results.writers.update((prefix + path, writer) for path in paths)
        results.entries.update((prefix + path, entry) for path, entry in table.entries.items())
    return results
