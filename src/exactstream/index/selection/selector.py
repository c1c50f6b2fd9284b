"""Lists a data location, and applies the globs, the manifests and the conflict checks in turn."""

from __future__ import annotations

import glob
import re
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from pathlib import Path
from posixpath import basename
from typing import NamedTuple

import msgspec

from exactstream.errors import ConfigurationError
from exactstream.formats.base import ShardListing, TableEntry
from exactstream.formats.registry import (
    CONVERTED_FORMATS,
    find_format_by_extension,
    get_companion_path,
    holds_columns,
    remove_extension,
)
from exactstream.formats.token_options import TokenFileOptions
from exactstream.index.layout import INDEX_OBJECT_PATH
from exactstream.index.selection import globs
from exactstream.index.selection import metadata_files as companions
from exactstream.index.selection.commands import format_index_command
from exactstream.index.selection.conflicts import Conflict, find_conflicts
from exactstream.index.selection.first_rows import FirstRowReader
from exactstream.index.selection.json_files import (
    JsonContent,
    classify_json_files,
    has_ambiguous_extension,
    has_similar_schema,
    read_schemas,
)
from exactstream.index.selection.manifests import read_manifests
from exactstream.index.selection.parent_tables import read_parent_manifests
from exactstream.index.selection.unreadable_files import find_unreadable_files
from exactstream.storage import MissingLocationError, ObjectVersion, StorageOptions, Store
from exactstream.storage.base import has_object
from exactstream.threads import map_requests

_MAX_LISTED_CONFLICTS = 20
# Hugging Face datasets writes the results of `map` and `filter` to cache files beside the data.
_CACHE_FILE = re.compile(r"(^|/)cache-[0-9a-f]{16}[^/]*\.arrow\Z")


class SelectionRequest(NamedTuple):
    """The arguments of `build_index` that select files. Refusals quote `index_location`."""

    patterns: Sequence[str] = ()
    exclusions: Sequence[str] = ()
    index_location: str = "INDEX_LOCATION"
    storage_options: StorageOptions | None = None
    token_files: TokenFileOptions | None = None
    columns: Sequence[str] | None = None

    def may_select_path(self, path: str) -> bool:
        """Return whether `path` passes the rules that depend only on its name."""
        if INDEX_OBJECT_PATH.search(path) or any(
            any(globs.iterate_excluded_paths([path], exclusion)) for exclusion in self.exclusions
        ):
            return False
        if self.patterns:
            return any(globs.matches_pattern(path, pattern) for pattern in self.patterns)
        return not globs.is_hidden_path(path) and _has_data_extension(path)

    def format_command(self, data_location: str, **options: Iterable[str]) -> str:
        """Return an `index` command with `options` and this request's `token_files`."""
        for name, value in vars(self.token_files or TokenFileOptions()).items():
            if value is not None:
                options["token_dtype" if name == "dtype" else name] = [str(value)]
        return format_index_command(data_location, self.index_location, **options)


class IgnoredFile(msgspec.Struct, frozen=True):
    """A file under the data location that is not in the index, with its size in bytes."""

    path: str
    size: int
    reason: str


class FileSelection(NamedTuple):
    """The data files sorted by path, and all other files sorted by descending size."""

    files: list[ObjectVersion]
    ignored_files: list[IgnoredFile]
    companions: dict[str, ObjectVersion]  # The `.idx` file of each Megatron `.bin` path.
    shard_listings: dict[str, ShardListing]  # By the path of each MDS shard.
    table_entries: dict[str, TableEntry]  # By path.


def select_files(store: Store, request: SelectionRequest) -> FileSelection:
    """Return the files of the corpus in `store`. `build_index` and `verify` call this.

    Raises:
        ConfigurationError: No file is selected, or the directory is ambiguous and `request` has no
            pattern. The message ends with a command that resolves this, if there is one.
        DataError: A table's manifest is damaged, or lists a file that does not exist.
    """
    try:  # The listing comes first, because `is_file` has no timeout.
        entries, is_file = store.list_snapshot(request.may_select_path), False
    except MissingLocationError:
        if store.is_remote or not Path(store.location).is_file():
            raise
        entries, is_file = [], True
    if not entries:
        raise _create_empty_location_error(store, request, is_file)
    selector = _Selector(store, request, entries)
    selector.apply_exclusions()
    selector.apply_name_rules()
    selector.prefer_other_formats(has_ambiguous_extension)
    selector.apply_manifests()
    selector.remove_directory_markers()
    selector.apply_companions()
    if not request.patterns:
        json_contents = selector.classify_json_files()
        selector.prefer_other_formats()
        selector.apply_token_rules()
        selector.check_conflicts(json_contents)
    return selector.get_selection()


class _Selector:
    """Starts with all files selected. Each step ignores some of them, and records why."""

    def __init__(
        self, store: Store, request: SelectionRequest, entries: list[ObjectVersion]
    ) -> None:
        self._store = store
        self._request = request
        self._entries = {e.name: e for e in entries if not INDEX_OBJECT_PATH.search(e.name)}
        self._selected = dict(self._entries)
        self._excluded_paths: set[str] = set()
        self._superseded_paths: set[str] = set()
        self._shard_listings: dict[str, ShardListing] = {}
        self._table_entries: dict[str, TableEntry] = {}
        self._reader = FirstRowReader(store, self._entries)
        self._ignored_files: list[IgnoredFile] = []

    def _ignore_file(self, path: str, reason: str) -> None:
        if entry := self._selected.pop(path, None):
            self._ignored_files.append(IgnoredFile(path, entry.size, reason))

    def apply_exclusions(self) -> None:
        all_paths = list(self._entries)
        for exclusion in self._request.exclusions:
            paths = list(globs.iterate_excluded_paths(all_paths, exclusion))
            if not paths:
                raise ConfigurationError(
                    f"exclude={exclusion!r} matches nothing under {self._store.location}. A glob "
                    "is relative to that location; start it with '**/' to match at any depth"
                )
            self._excluded_paths.update(paths)
            for path in paths:
                self._ignore_file(path, "excluded")

    def apply_name_rules(self) -> None:
        for path in list(self._selected):
            patterns = [p for p in self._request.patterns if globs.matches_pattern(path, p)]
            if self._request.patterns and not patterns:
                self._ignore_file(path, "no pattern matches")
            elif not patterns and globs.is_hidden_path(path):
                self._ignore_file(path, "hidden name")
            elif _CACHE_FILE.search(path) and not any("cache" in basename(p) for p in patterns):
                self._ignore_file(path, "cached result of map or filter")
            elif not patterns and not _has_data_extension(path):
                self._ignore_file(path, "unknown extension")

    def prefer_other_formats(self, is_undecided: Callable[[str], bool] = lambda _: False) -> None:
        """Beside another format, CSV is usually metadata, and a Lance table a copy."""
        paths = [p for p in self._selected if find_format_by_extension(p) in CONVERTED_FORMATS]
        if not paths or self._request.patterns:
            return
        others = self._selected.keys() - paths
        if all(map(is_undecided, others)):
            has_lance = "lance" in map(find_format_by_extension, paths)
            paths = [p for p in paths if has_lance and find_format_by_extension(p) == "csv"]
        for path in paths:
            self._ignore_file(path, "CSV or Lance beside a corpus in another format")

    def apply_manifests(self) -> None:
        request = self._request
        sizes = {path: entry.size for path, entry in self._entries.items()}
        arguments = self._store, sizes, self._selected, request.index_location, request.columns
        own, parents = (
            read_manifests(*arguments),
            read_parent_manifests(*arguments, request.storage_options),
        )
        writers, self._table_entries = own.writers | parents.writers, own.entries | parents.entries
        self._superseded_paths = set(writers)
        for path, writer in writers.items():
            self._ignore_file(path, f"not listed in the {writer} manifest")

    def remove_directory_markers(self) -> None:
        """A listing shows the marker `a.parquet/` of an empty directory as an empty `a.parquet`."""

        def check_object(path: str) -> None:
            if not has_object(self._store, path):
                self._ignore_file(path, "directory marker")

        if self._store.is_remote:
            empty_paths = [path for path, entry in self._selected.items() if not entry.size]
            map_requests(check_object, empty_paths, is_concurrent=True)

    def apply_companions(self) -> None:
        for path in list(self._selected):
            self._ignore_file(get_companion_path(path), "Megatron index")
            if f"{path}.loss" in self._entries and f"{path}.loss" not in self._excluded_paths:
                raise ConfigurationError(
                    f"{self._store.location}/{path}.loss is a loss mask of datatrove, which cannot "
                    "be indexed. To train on all tokens, pass exclude (--exclude '**/*.loss'). To "
                    "keep the mask, write the tokens and a loss_mask column to Parquet"
                )
        listings = companions.find_listed_shards(self._store, self._selected, self._entries)
        for path in list(self._selected):
            if find_format_by_extension(path) == "mds" and path not in listings:
                self._ignore_file(path, "not listed in index.json, or also present uncompressed")
                self._superseded_paths.add(path)
        self._shard_listings = listings

    def apply_token_rules(self) -> None:
        paths = [file.path for file in self._ignored_files if file.reason == "unknown extension"]
        companions.check_unpaired_indexes(self._store, paths, self._entries)
        for path in companions.find_unused_arrays(
            self._store.location, self._selected, self._entries, bool(self._request.token_files)
        ):
            self._ignore_file(path, "array beside a corpus in another format")

    def classify_json_files(self) -> dict[str, JsonContent]:
        """Ignore the ambiguous files that are not JSON Lines. Return the content of each."""
        contents = classify_json_files(self._store, self._selected, self._reader)
        for path, content in contents.items():
            if content is not JsonContent.ROWS:
                self._ignore_file(path, "not JSON Lines")
        return contents

    def check_conflicts(self, json_contents: dict[str, JsonContent]) -> None:
        if not (paths := list(self._selected)):
            return
        ignored_paths = sorted(
            {file.path for file in self._ignored_files}
            - self._excluded_paths
            - self._superseded_paths
        )
        readable_conflicts = list(companions.find_other_families(self._selected))
        family_paths = sorted(set(paths).difference(*(item.paths for item in readable_conflicts)))
        readable_conflicts += find_conflicts(self._store, family_paths, self._entries, self._reader)
        for conflict in self._find_omitted_shards(ignored_paths, json_contents):
            readable_conflicts.append(conflict)
            paths = sorted([*paths, *conflict.paths])
        array_paths = [p for p in ignored_paths if json_contents.get(p) is JsonContent.DATA_ARRAY]
        conflicts = readable_conflicts + find_unreadable_files(
            self._entries, self._selected, ignored_paths, array_paths
        )
        if not conflicts:
            return
        lines = [f"{self._store.location} is not one complete corpus. It also has:"]
        for description, group, *_ in conflicts[:_MAX_LISTED_CONFLICTS]:
            lines.append(
                f"  {description}: {group[0]!r}"
                + (f" and {len(group) - 1:,} more" if group[1:] else "")
            )
        format_command = partial(self._request.format_command, self._store.location)
        if readable_conflicts:
            patterns = sorted(set(map(_derive_pattern, paths)))
            other_paths = [
                file.path
                for file in self._ignored_files
                if any(globs.matches_pattern(file.path, pattern) for pattern in patterns)
            ]
            exclusions = globs.derive_exclusions(
                set(other_paths).difference(paths), paths, ["**/cache-*.arrow"]
            )
            lines.append("To index all readable files together, pass pattern:")
            lines.append(f"  {format_command(pattern=patterns, exclude=exclusions)}")
        if other_paths := [path for conflict in conflicts for path in conflict.alternative_paths]:
            alternatives = [c._replace(paths=c.alternative_paths or c.paths) for c in conflicts]
            lines += [
                "Sizes in different formats do not show which files are complete. To leave out "
                f"the other side, such as {other_paths[0]!r}:",
                f"  {self._format_exclusion_command(paths, alternatives)}",
            ]
        command = self._format_exclusion_command(paths, conflicts)
        lines += ["To leave the listed files out, pass exclude:", f"  {command}"]
        raise ConfigurationError("\n".join(lines))

    def _format_exclusion_command(self, paths: list[str], conflicts: list[Conflict]) -> str:
        excluded_paths = {path for conflict in conflicts for path in conflict.paths}
        exclusions = globs.derive_exclusions(
            excluded_paths,
            [path for path in paths if path not in excluded_paths],
            sorted(
                {item for conflict in conflicts for item in conflict.preferred_globs}, reverse=True
            ),
        )
        exclusions = [*self._request.exclusions, *exclusions]
        return self._request.format_command(self._store.location, exclude=exclusions)

    def _find_omitted_shards(
        self, ignored_paths: list[str], json_contents: dict[str, JsonContent]
    ) -> list[Conflict]:
        """Return the readable files that are ignored, although they may belong to the corpus."""
        hidden_paths = [
            path
            for path in filter(globs.is_hidden_path, ignored_paths)
            if _has_data_extension(path) and not re.search(r"(^|/)(\.|_temporary/)", path)
        ]
        formats = set(map(find_format_by_extension, self._selected))
        if "csv" not in formats:
            hidden_paths = [p for p in hidden_paths if find_format_by_extension(p) != "csv"]
        rows = self._reader.read_files(filter(holds_columns, hidden_paths))
        schemas = read_schemas(self._reader, self._selected, self._selected) if rows else set()

        def is_like_corpus(path: str) -> bool:
            if path not in rows:
                return find_format_by_extension(path) in formats - {"lance"}  # Its indexes.
            columns = rows[path].columns
            is_nested = bool(columns) and any(columns <= s or s <= columns for s in schemas)
            return is_nested or has_similar_schema(columns, schemas)

        conflicts = [
            Conflict(
                "files like those of the corpus, but with a hidden name",
                list(filter(is_like_corpus, hidden_paths)),
            ),
            Conflict(
                "files that may be JSON Lines with damage or with one row",
                [p for p in ignored_paths if json_contents.get(p) is JsonContent.UNDECIDED],
            ),
        ]
        return [conflict for conflict in conflicts if conflict.paths]

    def get_selection(self) -> FileSelection:
        ignored_files = sorted(self._ignored_files, key=lambda file: (-file.size, file.path))
        if self._selected:
            pairs = ((path, self._entries.get(get_companion_path(path))) for path in self._selected)
            companion_files = {path: entry for path, entry in pairs if entry}
            used_paths = {entry.name for entry in companion_files.values()}
            for entry in self._table_entries.values():
                used_paths.update(path for path, _ in entry.files)
            used_paths.update(companions.list_mds_indexes(self._selected, self._entries))
            ignored_files = [file for file in ignored_files if file.path not in used_paths]
            return FileSelection(
                list(self._selected.values()),
                ignored_files,
                companion_files,
                self._shard_listings,
                self._table_entries,
            )
        patterns = ", ".join(map(repr, self._request.patterns))
        rule = f"matches pattern={patterns}" if patterns else "is in a known format"
        ignored_files.sort(key=lambda file: not file.reason.endswith("manifest"))
        examples = "".join(f", {file.path!r} ({file.reason})" for file in ignored_files[:3])
        raise ConfigurationError(
            f"no file under {self._store.location} {rule}; it has {len(ignored_files)} files"
            f"{examples and ', such as' + examples[1:]}. Select JSON Lines, Parquet or Arrow files "
            "of any name with pattern (--pattern), and unpack zip, bzip2 or xz files first"
        )


def _has_data_extension(path: str) -> bool:
    return bool(find_format_by_extension(path)) or has_ambiguous_extension(path)


def _derive_pattern(path: str) -> str:
    """Return a glob for all files with the extension of `path`, and its hidden names if any."""
    extension = path[len(remove_extension(path)) :] or Path(path).suffix
    if not globs.is_hidden_path(path):
        return f"**/*{extension}"
    return "/".join("_*" if globs.is_hidden_path(n) else "*" for n in path.split("/")) + extension


def _create_empty_location_error(
    store: Store, request: SelectionRequest, is_file: bool
) -> ConfigurationError:
    location = store.location
    if not store.is_remote and Path(location).is_dir():
        return ConfigurationError(f"no file is under data_location {location}")
    glob_match = None if is_file else re.fullmatch(r"([^*?\[]*)/(.*[*?\[].*)", location)
    if glob_match:
        kind, directory, pattern = "a glob", glob_match[1], glob_match[2]
    elif is_file or (store.is_remote and remove_extension(location) != location):
        directory, _, name = location.rpartition("/")
        kind, pattern = "the name of a file", glob.escape(name)
    else:
        return ConfigurationError(f"no file is under data_location {location}: it does not exist")
    command = request.format_command(directory or "/", pattern=[pattern])
    return ConfigurationError(
        f"data_location must be a directory, but {location} is {kind}. Pass pattern:\n  {command}"
    )
