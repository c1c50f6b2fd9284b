"""Assigns files to groups, sizes each group's parts, and keeps a previous copy's intact groups."""

from collections.abc import Collection, Sequence
from itertools import chain
from typing import NamedTuple

import zstandard
from xxhash import xxh3_64_intdigest

from exactstream.index.building.build_plan import BuildPlan, find_withheld_files
from exactstream.index.building.listing import DataFile
from exactstream.index.building.scan import ScannedFile, compute_key, plan_tasks
from exactstream.index.file_table import IndexedFile, ScanOptions
from exactstream.index.history.previous_build import PreviousBuild
from exactstream.index.layout import CopyGroup, CopyLayout, pack_integers, unpack_integers
from exactstream.index.retired_names import RetiredNames
from exactstream.index.shuffled.objects import list_block_table_names
from exactstream.index.shuffled.partitions import ROW_OVERHEAD_BYTES
from exactstream.index.shuffled.writer import MAX_BATCH_BYTES, GroupInput
from exactstream.index.subsets import compute_subset_chunks
from exactstream.order.shuffle import group_indices

GROUP_FILE_COUNT = 128  # See journal/validation-loss.md.
# Small files form larger groups, so that a bucket is a small share of a subset's range.
MAX_GROUP_FILE_COUNT = 1024
_PREFERRED_GROUP_BYTES = 512 << 20
_GROUP_COUNT_BITS = 4  # The significant ones, so that a few files rarely change the count.
_MIN_KEPT_GROUP_FILE_COUNT = 16  # A smaller group is merged with the new files of the next build.
# These divide 1,000, so that a subset with round bounds consists of whole buckets.
_BUCKET_COUNTS = (1, 2, 5, 10, 20, 50, 100, 200, 500, 1000)
_MIN_BUCKET_ROW_COUNT = 512
_MIN_BUCKET_BLOCK_COUNT = 4
MAX_OBJECT_COUNT = 64  # Per group. Each object's task reads the scan results of the whole group.
# Short rows compress well only in a large block, but each split keeps the rows of one open.
_PREFERRED_BLOCK_ROW_COUNT = 512


class CopyPlan(NamedTuple):
    """The layout of a copy, and the groups that may lack objects."""

    layout: CopyLayout
    inputs: list[GroupInput]


def find_kept_files(
    previous: PreviousBuild | None,
    data_location: str,
    files: Sequence[DataFile],
    options: ScanOptions,
    finished_names: Collection[str],
) -> dict[str, ScannedFile]:
    """Return a scan summary for each file of the previous copy's groups that need no work."""
    if not (previous and (layout := previous.root.copy) and previous.table.options == options):
        return {}
    version_keys = {file.path: file.compute_version_key(data_location) for file in files}
    format_ids, kept_files = unpack_integers(layout.file_formats), {}
    for group, members in _list_previous_groups(previous):
        if all(name in finished_names for name in list_block_table_names(group)) and all(
            file.version_key == version_keys.get(file.path) for file in members.values()
        ):
            for index, file in members.items():
                format_name, context = layout.formats[format_ids[index]]
                kept_files[file.path] = ScannedFile.from_indexed_file(file, format_name, context)
    for path in _divide_paths(previous, files)[1]:
        kept_files.pop(path, None)
    return kept_files


def _list_previous_groups(
    previous: PreviousBuild | None,
) -> list[tuple[CopyGroup, dict[int, IndexedFile]]]:
    """Return each group with its files by index."""
    if not (previous and (layout := previous.root.copy)):
        return []
    parts = group_indices(unpack_integers(layout.file_groups))
    members = [{i: previous.table.files[i] for i in part.tolist()} for part in parts]
    return list(zip(layout.groups, members, strict=True))


def _divide_paths(
    previous: PreviousBuild | None, files: Sequence[DataFile]
) -> tuple[list[list[str]], list[str]]:
    """Return the paths that remain in each previous group, and those that need a new group."""
    path_set, deleted_paths = {f.path for f in files}, {f.path for f in files if f.is_deleted}
    groups = [
        [file.path for file in members.values() if file.path in path_set]
        for _, members in _list_previous_groups(previous)
    ]
    can_merge = path_set.difference(*groups) and not (previous and previous.root.is_unfinished)
    min_length = _MIN_KEPT_GROUP_FILE_COUNT if can_merge else 1
    groups = [g for g in groups if len(g) >= min_length or not deleted_paths.isdisjoint(g)]
    return groups, list(path_set.difference(*groups))


def _group_paths(plan: BuildPlan) -> list[list[str]]:
    """A new group is a range of the paths' hashes.

    When a build fails for a few damaged files, the other groups thus stay the same without those.
    """
    groups, paths = _divide_paths(plan.previous_build, plan.files)
    length = _PREFERRED_GROUP_BYTES * len(plan.files) // max(1, sum(f.size for f in plan.files))
    length = max(GROUP_FILE_COUNT, min(length, MAX_GROUP_FILE_COUNT))
    count = max(1, round(len(paths) / length))
    count -= count % (1 << max(0, count.bit_length() - _GROUP_COUNT_BITS))
    new_groups: list[list[str]] = [[] for _ in range(count)]
    for path in sorted(paths):
        new_groups[xxh3_64_intdigest(path.encode()) * count >> 64].append(path)
    return groups + list(filter(None, new_groups))


def divide_scan_by_groups(plan: BuildPlan, options: ScanOptions, world_size: int) -> BuildPlan:
    """Return `plan` with `group_lengths` and their `tasks`, unless a rank would get no group."""
    groups = [paths for paths in _group_paths(plan) if paths[0] not in plan.kept_files]
    if len(groups) < world_size:
        return plan
    # Links to one file can lie in the groups of different ranks.
    files = {file.path: file._replace(source_path=file.path) for file in plan.files}
    key = compute_key("groups", plan.previous_build and plan.previous_build.compute_history_key())
    parts = [plan_tasks([files[path] for path in sorted(paths)], options, key) for paths in groups]
    return plan._replace(
        files=list(files.values()), tasks=list(chain(*parts)), group_lengths=list(map(len, parts))
    )


def plan_copy(
    plan: BuildPlan,
    files: Sequence[IndexedFile],
    summaries: Sequence[ScannedFile],
    retired_names: RetiredNames,
) -> CopyPlan:
    """Lay out the copy of a scanned corpus. `files` and `summaries` come from `collect_files`."""
    file_indices = {file.path: index for index, file in enumerate(files)}
    previous_groups = {
        file.path: group
        for group, members in _list_previous_groups(plan.previous_build)
        for file in members.values()
    }
    results = {f.source_path: (t.name, i) for t in plan.tasks for i, f in enumerate(t.files)}
    withheld = find_withheld_files(plan, summaries)
    groups, inputs, file_groups = [], [], [0] * len(files)
    for group_index, paths in enumerate(_group_paths(plan)):
        indices = [file_indices[path] for path in paths]
        for index in indices:
            file_groups[index] = group_index
        if paths[0] in plan.kept_files:
            groups.append(previous_groups[paths[0]])
            continue
        scanned = [summaries[index] for index in indices]
        scan_results = [results[plan.files[index].source_path] for index in indices]
        members = [files[index] for index in indices]
        withheld_files = {
            n: withheld[n] for i in indices if (n := summaries[i].sidecar_name) in withheld
        }
        inputs.append(
            plan_group(members, scanned, scan_results, plan.options, withheld_files, retired_names)
        )
        groups.append(inputs[-1].group)
    layout = _create_layout(files, summaries, groups, file_groups)
    layout.columns = plan.options.columns
    return CopyPlan(layout, inputs)


def plan_group(
    files: list[IndexedFile],
    summaries: Sequence[ScannedFile],
    scan_results: list[tuple[str, int]],
    options: ScanOptions,
    withheld_files: dict[str, DataFile],
    retired_names: RetiredNames,
) -> GroupInput:
    row_count = sum(file.row_count for file in files)
    decoded_bytes = sum(summary.decoded_byte_count for summary in summaries)
    byte_count = decoded_bytes + ROW_OVERHEAD_BYTES * row_count
    block_bytes = _PREFERRED_BLOCK_ROW_COUNT * decoded_bytes // max(1, row_count)
    block_bytes = max(options.block_bytes, min(block_bytes, options.max_copy_block_bytes))
    min_count = -(-byte_count // MAX_BATCH_BYTES)
    max_count = min(
        row_count // _MIN_BUCKET_ROW_COUNT, decoded_bytes // block_bytes // _MIN_BUCKET_BLOCK_COUNT
    )
    counts = [count for count in _BUCKET_COUNTS if count >= min_count]
    counts = counts or [min_count + -min_count % _BUCKET_COUNTS[-1]]
    bucket_count = max((count for count in counts if count <= max_count), default=counts[0])
    contents = [(f.path, f.row_count, f.checksum, f.file_id, f.subset_parts) for f in files]
    key = retired_names.select_name(compute_key(options, contents))
    group = CopyGroup(key, bucket_count, min(min_count, MAX_OBJECT_COUNT))
    is_staged = not any(summary.is_spooled for summary in summaries)
    return GroupInput(
        group, files, scan_results, byte_count, block_bytes, options, withheld_files, is_staged
    )


def _create_layout(
    files: Sequence[IndexedFile],
    summaries: Sequence[ScannedFile],
    groups: list[CopyGroup],
    file_groups: list[int],
) -> CopyLayout:
    format_ids: dict[tuple[str, bytes], int] = {}
    formats = [(summary.format_name, summary.context) for summary in summaries]
    file_formats = [format_ids.setdefault(pair, len(format_ids)) for pair in formats]
    paths, chunks = [file.path.encode() for file in files], compute_subset_chunks(files)
    return CopyLayout(
        groups=groups,
        formats=list(format_ids),
        file_row_counts=pack_integers([file.row_count for file in files]),
        file_groups=pack_integers(file_groups),
        file_formats=pack_integers(file_formats),
        path_sizes=pack_integers(list(map(len, paths))),
        paths=zstandard.compress(b"".join(paths)),
        chunk_lengths=pack_integers(chunks.lengths),
        chunk_rotations=pack_integers(chunks.rotations),
    )
