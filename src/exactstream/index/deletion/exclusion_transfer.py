"""Converts the exclusions of one index build to the row IDs of another."""

from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from exactstream.errors import ConfigurationError
from exactstream.index.deletion.excluded_matches import (
    find_excluded_matches,
    list_grown_paths,
    read_unshared_matches,
)
from exactstream.index.deletion.exclusions import MAX_UNCOMPILED_RANGE_COUNT
from exactstream.index.history.overlap import BuildFiles, FileMatcher
from exactstream.index.keys.row_search import create_range
from exactstream.order.row_ranges import RowRanges
from exactstream.order.shuffle import IntArray
from exactstream.order.state import CompiledRowIds, Exclusions

_MAX_LISTED_ROW_COUNT = 10_000


@dataclass
class ExclusionTransfer:
    """Collects what other exclusions add to `target`, in the row IDs of its build.

    Attributes:
        edited_paths: The files that may hold excluded rows at unknown indices.
        matched_row_ids: By path, the rows that match excluded ones, and are not excluded.
    """

    target: Exclusions
    paths: set[str] = field(default_factory=set)
    edited_paths: set[str] = field(default_factory=set)
    matched_row_ids: dict[str, set[int]] = field(default_factory=dict)
    ranges: RowRanges = field(default_factory=RowRanges)
    lists: dict[str, CompiledRowIds] = field(default_factory=dict)  # By checksum.

    def add_same_build(self, exclusions: Exclusions) -> None:
        self.paths.update(exclusions.paths)
        self.ranges = RowRanges.from_union([self.ranges, RowRanges.decode(exclusions.row_ranges)])
        self.lists |= {header.checksum: header for header in exclusions.compiled_lists}

    def add_other_build(
        self, exclusions: Exclusions, old: BuildFiles, new: BuildFiles, *, is_same_corpus: bool
    ) -> None:
        """Add `exclusions` of the build `old`. `new` is the build of `target`.

        Raises:
            ConfigurationError: The builds cannot be compared, or a compiled list is too long.
        """
        matcher = FileMatcher(old, new, is_same_corpus=is_same_corpus)
        self._add_paths(exclusions, matcher)
        self._add_rows(exclusions, matcher)
        if matcher.undecided_files:
            raise ConfigurationError(
                f"the job excludes rows of {old.files[min(matcher.undecided_files)].path!r} in the "
                f"index {exclusions.fingerprint}, and no digests show whether this source's files "
                "hold them. Build this source's index with previous_index. If the corpora are "
                "unrelated, give this source a new name and add that index to the mixture with "
                "weight=0, or start in a new checkpoint_location"
            )

    def _add_paths(self, exclusions: Exclusions, matcher: FileMatcher) -> None:
        """Exclude the later versions of the wholly excluded files."""
        old_paths, old_files = set(exclusions.paths), matcher.old.files
        indices = [
            i for i, file in enumerate(old_files) if file.path in old_paths and file.row_count
        ]
        versions = {file.path for index in indices for file in matcher.list_versions(index)}
        self.edited_paths |= matcher.find_untracked_targets(old_files[i].file_id for i in indices)
        self.edited_paths.update(f.path for i in indices for f in matcher.list_similar_files(i))
        # A version that has received the rows of other files cannot be excluded without them.
        other_indices = set(range(len(old_files))).difference(indices)
        mixed_paths = matcher.find_move_targets(other_indices, needs_evidence=False)
        mixed_paths = versions & (mixed_paths | matcher.find_later_file_targets())
        self.paths |= versions - mixed_paths
        for index in indices if matcher.new.options.key_columns else ():
            # The keys show that the other rows were appended, so the first ones are excluded alone.
            new_index = matcher.matches.get(index)
            if new_index is not None and (file := matcher.new.files[new_index]).path in mixed_paths:
                start = matcher.new.row_offsets[new_index]
                rows = create_range(start, start + min(file.row_count, old_files[index].row_count))
                self.ranges = RowRanges.from_union([self.ranges, rows])
                mixed_paths.remove(file.path)
        self.edited_paths |= mixed_paths

    def _add_rows(self, exclusions: Exclusions, matcher: FileMatcher) -> None:
        """Add the rows of `paths`, and the excluded rows of all other files."""
        old, new, old_paths = matcher.old, matcher.new, set(exclusions.paths)
        old_rows, new_rows = _FileRowReader(exclusions, old), _FileRowReader(self.target, new)
        parts, range_count, indices = [self.ranges, new.select_file_rows(self.paths)], 0, []
        range_row_counts = np.diff(old_rows.ranges.count_rows_before(np.array(old.row_offsets)))
        for index, file in enumerate(old.files):
            max_row_count = file.row_count if exclusions.compiled_lists else range_row_counts[index]
            if not max_row_count or file.path in old_paths:
                continue
            versions = matcher.list_versions(index) + matcher.list_similar_files(index)
            if not (versions or matcher.move_steps):
                continue
            if not (rows := old_rows.read_rows(index)).row_count:
                continue
            indices.append(index)
            if (new_index := matcher.matches.get(index)) is None:
                self.edited_paths.update(version.path for version in versions)
                continue
            start, stop = new.row_offsets[new_index : new_index + 2]
            rows = rows.subtract_rows(new_rows.read_rows(new_index))
            bounds = rows.slice_rows(0, stop - start).bounds + start
            parts.append(RowRanges(bounds[::2], bounds[1::2]))
            range_count += len(bounds) // 2
            if exclusions.compiled_lists and range_count > MAX_UNCOMPILED_RANGE_COUNT:
                raise self._create_long_list_error(exclusions)
        self.edited_paths |= matcher.find_untracked_targets(old.files[i].file_id for i in indices)
        self.ranges = RowRanges.from_union(parts)
        if not (old_paths or old_rows.ranges.row_count or exclusions.compiled_lists):
            return
        if (matched_rows := read_unshared_matches(old, new)) is None:
            self.edited_paths |= list_grown_paths(old, new)
            return
        matches, file_ids = find_excluded_matches(
            matched_rows,
            matcher,
            old_rows.contains_rows,
            lambda row_ids: self.ranges.contains_rows(row_ids) | new_rows.contains_rows(row_ids),
        )
        self.edited_paths |= matcher.find_untracked_targets(file_ids)
        if new.options.key_columns and len(matches) <= MAX_UNCOMPILED_RANGE_COUNT:
            row_ids = np.array([row_id for _, row_id in matches], np.int64)
            self.ranges = RowRanges.from_union([self.ranges, RowRanges(row_ids, row_ids + 1)])
            return
        for path, row_id in matches:
            self.matched_row_ids.setdefault(path, set()).add(row_id)

    def subtract_transfer(self, other: "ExclusionTransfer") -> None:
        self.paths -= other.paths
        self.edited_paths -= other.edited_paths
        for path, row_ids in self.matched_row_ids.items():
            row_ids.difference_update(other.matched_row_ids.get(path, ()))
        self.ranges = self.ranges.subtract_rows(other.ranges)
        self.lists = {key: header for key, header in self.lists.items() if key not in other.lists}

    def extend_target(self) -> Exclusions:
        """Return the union with `target`. Raises `ConfigurationError` if it may miss a row."""
        target, paths = self.target, self.paths.union(self.target.paths)
        ranges = RowRanges.from_union([self.ranges, RowRanges.decode(target.row_ranges)])
        self._check_unexcluded_rows(paths, ranges)
        checksums = {header.checksum for header in target.compiled_lists}
        lists = target.compiled_lists + tuple(
            h for c, h in self.lists.items() if c not in checksums
        )
        return Exclusions(
            target.fingerprint, tuple(sorted(paths)), ranges.encode(), ranges.row_count, lists
        )

    def _check_unexcluded_rows(self, paths: set[str], ranges: RowRanges) -> None:
        refused_paths, row_ids = self.edited_paths - paths, []
        for path in self.matched_row_ids.keys() - paths:
            ids = np.array(list(self.matched_row_ids[path]), np.int64)
            if len(ids := ids[~ranges.contains_rows(ids)]):
                refused_paths.add(path)
                row_ids += ids.tolist()
        fingerprint = self.target.fingerprint
        remedy = (
            f"Add {sorted(refused_paths)[:10]} to excluded_paths, or start in a new "
            "checkpoint_location"
        )
        if self.edited_paths - paths:
            raise ConfigurationError(
                f"the job excludes rows that {len(refused_paths)} edited, converted or resharded "
                f"files may hold, at unknown row IDs of the index {fingerprint}. {remedy}. If "
                "their build warned of deleted files, repeat it with the confirm_deletions it names"
            )
        if row_ids:
            raise ConfigurationError(
                f"{len(row_ids)} row(s) in {len(refused_paths)} file(s) of the index {fingerprint} "
                f"are moved or copied rows that the job excludes. {remedy}. To keep the other rows "
                "of those files, add these to excluded_row_ids instead: "
                + ", ".join(map(str, sorted(row_ids)[:_MAX_LISTED_ROW_COUNT]))
            )

    def _create_long_list_error(self, exclusions: Exclusions) -> ConfigurationError:
        return ConfigurationError(
            f"the job's compiled list {exclusions.compiled_lists[-1].location} is for the index "
            f"{exclusions.fingerprint}, and has more than {MAX_UNCOMPILED_RANGE_COUNT} ranges of "
            f"rows that are also in the index {self.target.fingerprint}. Compile their row IDs for "
            "that index, and pass the result as excluded_row_ids"
        )


class _FileRowReader:
    """Reads the excluded row indices of single files of `build`."""

    def __init__(self, exclusions: Exclusions, build: BuildFiles) -> None:
        self.ranges = RowRanges.decode(exclusions.row_ranges)
        self._exclusions = exclusions
        self._row_offsets = build.row_offsets
        self._rows = (
            build.index.exclude_rows(exclusions).selection.excluded if build.index else None
        )

    def read_rows(self, file_index: int) -> RowRanges:
        start, stop = self._row_offsets[file_index : file_index + 2]
        if not self._exclusions.compiled_lists:
            return self.ranges.slice_rows(start, stop)
        indices = self.contains_rows(np.arange(start, stop)).nonzero()[0]
        return RowRanges(indices, indices + 1)

    def contains_rows(self, row_ids: IntArray) -> NDArray[np.bool_]:
        if not ((lists := self._exclusions.compiled_lists) and len(row_ids)):
            return self.ranges.contains_rows(row_ids)
        if self._rows is None:
            raise ConfigurationError(
                f"it shares files with the index {self._exclusions.fingerprint}, which is needed "
                f"to read the job's compiled list {lists[-1].location}; add that index to the "
                "mixture with weight=0"
            )
        return self._rows.contains_rows(row_ids)
