"""Detects files that probably do not belong in one corpus with the others.

Names are evidence and no proof, so a conflict is refused and never resolved silently.
"""

import re
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from functools import partial
from pathlib import Path
from posixpath import dirname
from typing import NamedTuple

from exactstream.errors import ConfigurationError
from exactstream.index.selection.dataset_card import read_configurations
from exactstream.index.selection.duplicates import DuplicateFinder, is_merged_output
from exactstream.index.selection.first_rows import FirstRowReader
from exactstream.index.selection.globs import collect_directories, group_paths
from exactstream.index.selection.held_out import group_held_out_paths
from exactstream.index.selection.manifests import parse_split_names
from exactstream.index.selection.names import get_stem
from exactstream.storage import ObjectVersion, Store

_MAX_LISTED_NAMES = 8

# A directory, the sibling directory from which it is derived (empty for any), and its content.
_DERIVED_DIRECTORIES = (
    ("attributes|quality_signals|duplicates|minhash", "documents/", "annotations of documents"),
    ("samples?", "data/", "samples that repeat rows"),
    ("samples?", "documents/", "samples that repeat rows"),
    (r"(?P<name>[^/]+)[-_.]sample", r"\g<name>/", "samples that repeat rows"),
    ("removed", "", "rows that a filter removed"),
    (r"(en\.noblocklist|en\.noclean|realnewslike|multilingual)(?=/c4-)", "en/", "variants of C4"),
)
# Paths with the same `series` and different `version` hold the same rows.
_VERSIONED_PATHS = (
    (r"(?P<series>(.*/)?snapshots/)(?P<version>[0-9a-f]{40})/", "revisions in a Hub cache"),
    (
        r"(?P<series>(.*/)?\d+\.\d+\.\d+/)(?P<version>[0-9a-f]{16,64}(\.incomplete)?)/",
        "revisions in a datasets cache",
    ),
    (r"(?P<series>.*-)\d{5}-(?P<version>of-\d{5})(-[0-9a-f]{16})?\.[^/]+\Z", "shard series"),
    (r"(?P<series>.*-\d{5}-of-00001)-(?P<version>[0-9a-f]{16})\.[^/]+\Z", "uploads of one shard"),
)
_UPLOAD_FINGERPRINT = re.compile(r"(?<=-\d{5}-of-\d{5})-[0-9a-f]{16}(?=\.[^/]+\Z)")


class Conflict(NamedTuple):
    """Files to leave out, what they are, and globs that may describe them concisely.

    Attributes:
        alternative_paths: The files to leave out instead, if it is unknown which are complete.
    """

    description: str
    paths: Sequence[str]
    preferred_globs: Sequence[str] = ()
    alternative_paths: Sequence[str] = ()


def find_conflicts(
    store: Store, paths: Sequence[str], entries: Mapping[str, ObjectVersion], reader: FirstRowReader
) -> list[Conflict]:
    """Return the conflicts among the selected `paths`. The remaining paths have no conflict.

    `entries` includes the files that are not selected, such as dataset cards.
    """
    finder = DuplicateFinder(store, entries, reader)
    detectors: list[Callable[[Sequence[str]], Iterator[Conflict]]] = [
        partial(_find_linked_directories, store),
        partial(_find_other_versions, store, entries),
        partial(_find_other_configurations, store, entries),
        partial(_find_other_saved_splits, store, entries),
        _find_derived_directories,
        _find_held_out_splits,
        _find_converted_copies,
        partial(_find_partitions, finder, entries),
        partial(_find_merged_datasets, finder),
    ]
    conflicts: list[Conflict] = []
    # Leaving files out changes what the detectors see, so all of them run again after each step.
    while found := next(filter(None, (list(detect(paths)) for detect in detectors)), None):
        conflicts += found
        conflicting_paths = {path for conflict in found for path in conflict.paths}
        paths = [path for path in paths if path not in conflicting_paths]
    _check_uploads(store, paths)
    return conflicts


def _check_uploads(store: Store, paths: Sequence[str]) -> None:
    """Each shard of a Hub upload has its own fingerprint, so no command can be recommended."""
    for group in group_paths(paths, partial(_UPLOAD_FINGERPRINT.sub, "")).values():
        if group[1:]:
            raise ConfigurationError(
                f"{store.location} has several uploads of one series, as in {_join_names(group)}, "
                "and their names do not show which shards belong together. List the shards of one "
                "upload with paths (--paths-from)"
            )


def _join_names(names: Collection[str]) -> str:
    return ", ".join(list(names)[:_MAX_LISTED_NAMES]) + ", ..." * (len(names) > _MAX_LISTED_NAMES)


def _find_linked_directories(store: Store, paths: Sequence[str]) -> Iterator[Conflict]:
    if store.is_remote:
        return
    root = Path(store.location).resolve()
    groups = group_paths(paths, dirname)
    targets = {directory: (root / directory).resolve() for directory in groups}
    first_names = {target: name for name, target in targets.items() if target == root / name}
    links = [
        name for name, target in targets.items() if first_names.setdefault(target, name) != name
    ]
    if links:
        linked_paths = [path for name in links for path in groups[name]]
        yield Conflict("links to directories that are also selected", linked_paths)


def _find_other_versions(
    store: Store, all_paths: Collection[str], paths: Sequence[str]
) -> Iterator[Conflict]:
    """Keep the revision of the main branch, or else the version that was written last."""
    for pattern, description in _VERSIONED_PATHS:
        series: dict[str, dict[str, list[str]]] = defaultdict(lambda: defaultdict(list))
        for match in filter(None, map(re.compile(pattern).match, paths)):
            series[match["series"]][match["version"]].append(match.string)
        for prefix, versions in series.items():
            if len(versions) == 1:
                continue
            reference_path, kept_version = prefix.removesuffix("snapshots/") + "refs/main", ""
            if reference_path in all_paths:
                kept_version = store.read_object(reference_path).decode(errors="replace").strip()
            if kept_version not in versions:
                kept_version = max(versions.items(), key=partial(_rank_version, store))[0]
            other_names = versions.keys() - {kept_version}
            yield Conflict(
                f"{description} ({_join_names(versions)}) other than {kept_version}",
                sorted(path for name in other_names for path in versions[name]),
                [f"**/*-{name}*" for name in versions],
            )
        if any(len(versions) > 1 for versions in series.values()):
            return


def _rank_version(store: Store, version: tuple[str, list[str]]) -> tuple[bool, int, int]:
    """Object listings have no modification time, so the file count decides there."""
    name, paths = version
    write_time = 0 if store.is_remote else Path(store.location, paths[0]).lstat().st_mtime_ns
    return not name.endswith(".incomplete"), write_time, len(paths)


def _list_parents_with_file(
    name: str, all_paths: Collection[str], paths: Sequence[str]
) -> list[str]:
    return sorted(prefix for prefix in collect_directories(paths) if prefix + name in all_paths)


def _find_other_saved_splits(
    store: Store, all_paths: Collection[str], paths: Sequence[str]
) -> Iterator[Conflict]:
    """Keep one split of each `DatasetDict`, whose splits can have any name."""
    for prefix in _list_parents_with_file("dataset_dict.json", all_paths, paths):
        names = parse_split_names(store.read_object(f"{prefix}dataset_dict.json"))
        groups = {name: [p for p in paths if p.startswith(f"{prefix}{name}/")] for name in names}
        if f"{prefix}state.json" in all_paths:  # A `Dataset` was saved here too, before or after.
            groups["."] = [path for path in paths if dirname(path) == prefix[:-1]]
        names = sorted(filter(groups.get, groups), key=lambda name: "train" not in name)
        if names[1:]:
            yield Conflict(
                f"splits of a DatasetDict ({_join_names(names)}) other than {names[0]}",
                [path for name in names[1:] for path in groups[name]],
            )


def _find_other_configurations(
    store: Store, all_paths: Collection[str], paths: Sequence[str]
) -> Iterator[Conflict]:
    for prefix in _list_parents_with_file("README.md", all_paths, paths):
        if configurations := read_configurations(store, prefix, paths):
            kept_name, kept_paths = next(iter(configurations.items()))
            declared_paths = set.union(*configurations.values())
            if declared_paths not in configurations.values():
                yield Conflict(
                    f"configurations of {prefix}README.md ({_join_names(configurations)}) other "
                    f"than {kept_name}",
                    sorted(declared_paths - kept_paths),
                )


def _find_derived_directories(paths: Sequence[str]) -> Iterator[Conflict]:
    for name, origin, description in _DERIVED_DIRECTORIES:
        pattern = re.compile(rf"(?P<parent>(?:[^/]+/)*?)(?:{name})/")
        if matches := {path: match for path in paths if (match := pattern.match(path))}:
            directories = collect_directories(path for path in paths if path not in matches)
            template = rf"\g<parent>{origin}"
            if derived := [
                p for p, match in matches.items() if match.expand(template) in directories
            ]:
                yield Conflict(description, derived)
                return


def _find_held_out_splits(paths: Sequence[str]) -> Iterator[Conflict]:
    for name, group in group_held_out_paths(paths).items():
        yield Conflict(f"the held-out split {name!r}", group, [f"**/{name}", f"**/*{name}*"])


def _find_converted_copies(paths: Sequence[str]) -> Iterator[Conflict]:
    groups = [group for group in group_paths(paths, get_stem).values() if group[1:]]
    if groups:
        yield Conflict(
            f"copies in another format or compression, as of {groups[0][0]!r}",
            [path for group in groups for path in group[1:]],
        )


def _find_partitions(
    finder: DuplicateFinder, entries: Mapping[str, ObjectVersion], paths: Sequence[str]
) -> Iterator[Conflict]:
    """Either the file or its parts may be incomplete, so keep the side that has more bytes."""
    for path, parts in finder.find_partitions(paths):
        size = sum(entries[part].size for part in parts)
        if size <= entries[path].size or is_merged_output(path):
            conflict = Conflict(f"partitions or copies of {path!r}", parts, (), [path])
        else:
            conflict = Conflict(f"a file with the rows of {_join_names(parts)}", [path], (), parts)
        has_one_format = len({name[len(get_stem(name)) :] for name in (path, *parts)}) == 1
        yield conflict._replace(alternative_paths=()) if has_one_format else conflict


def _find_merged_datasets(finder: DuplicateFinder, paths: Sequence[str]) -> Iterator[Conflict]:
    for path, parts in finder.find_merged_files(paths):
        yield Conflict(f"datasets that were merged into {path!r}", parts)
