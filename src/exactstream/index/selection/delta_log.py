"""Replays the transaction log of a Delta Lake table, to find the files of its latest version."""

import json
import re
from collections import defaultdict
from collections.abc import Iterable, Sequence
from functools import partial
from typing import Any, NamedTuple
from urllib.parse import unquote

from exactstream.storage import Store
from exactstream.threads import map_requests

_COMMIT_NAME = re.compile(r"(\d{20})\.json")
_CHECKPOINT_NAME = re.compile(
    r"(\d{20})\.checkpoint(?:\.\d{10}\.(\d{10})|\.([0-9a-f-]{36}))?\.(?:parquet|json)"
)
_CHECKPOINT_COLUMNS = ["add.path", "add.deletionVector", "metaData.configuration", "sidecar.path"]


class DeltaSnapshot(NamedTuple):
    """The latest version of a table.

    Attributes:
        paths: Its data files, relative to the table.
        unsupported_feature: What makes the table's rows differ from those of `paths`, if anything.
    """

    paths: set[str]
    unsupported_feature: str | None


def read_delta_snapshot(store: Store, log_directory: str, names: Sequence[str]) -> DeltaSnapshot:
    """Replay the objects `names` of `log_directory`. Raises `ValueError` for an incomplete log."""
    files: dict[str, dict[str, Any]] = {}
    configuration: dict[str, str] = {}
    read_actions = partial(_read_actions, store, log_directory)
    for actions in map_requests(
        read_actions, _plan_replay(names), is_concurrent=store.has_high_latency
    ):
        # A commit that adds a deletion vector removes and adds the same path, in either order.
        for action in _filter_actions(actions, "remove"):
            files.pop(unquote(action["path"]), None)
        files.update(
            (unquote(action["path"]), action) for action in _filter_actions(actions, "add")
        )
        for action in _filter_actions(actions, "metaData"):
            configuration = dict(action.get("configuration") or {})
    feature = None
    if any((file.get("deletionVector") or {}).get("cardinality") for file in files.values()):
        feature = "deletion vectors"
    elif configuration.get("delta.columnMapping.mode", "none") != "none":
        feature = "column mapping"
    elif any(re.match(r"/|[a-z0-9]+:/", path) for path in files):
        feature = "absolute paths, as in a shallow clone"
    return DeltaSnapshot(set(files), feature)


def _filter_actions(actions: Iterable[dict[str, Any]], action_type: str) -> list[dict[str, Any]]:
    return [action[action_type] for action in actions if action.get(action_type)]


def _plan_replay(names: Sequence[str]) -> list[str]:
    """Return the parts of the latest complete checkpoint, followed by all later commits."""
    commits: dict[int, str] = {}
    checkpoints: dict[tuple[int, int, str], list[str]] = defaultdict(list)
    for name in names:
        if match := _COMMIT_NAME.fullmatch(name):
            commits[int(match[1])] = name
        elif match := _CHECKPOINT_NAME.fullmatch(name):
            checkpoints[int(match[1]), int(match[2] or 1), match[3] or ""].append(name)
    first_version, replayed_names = 0, []
    for (version, part_count, _), parts in sorted(checkpoints.items()):
        if len(parts) == part_count:
            first_version, replayed_names = version + 1, parts
    for version in range(first_version, max(commits, default=0) + 1):
        if version not in commits:
            raise ValueError(f"the commit {version:020}.json is missing")
        replayed_names.append(commits[version])
    return replayed_names


def _read_actions(store: Store, log_directory: str, name: str) -> list[dict[str, Any]]:
    data = store.read_object(log_directory + name)
    if name.endswith(".json"):
        actions = [json.loads(line) for line in data.splitlines() if line.strip()]
    else:
        import pyarrow as pa
        import pyarrow.parquet as pq

        file = pq.ParquetFile(pa.BufferReader(data))
        actions = file.read(_CHECKPOINT_COLUMNS, use_threads=False).to_pylist()
    for sidecar in _filter_actions(actions, "sidecar"):
        sidecar_name = unquote(sidecar["path"]).rpartition("/")[2]
        actions += _read_actions(store, log_directory, f"_sidecars/{sidecar_name}")
    return actions
