"""Gives the files of a build the IDs and subset values of the previous build's files."""

from collections import defaultdict, deque
from collections.abc import Collection, Hashable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from itertools import product
from operator import itemgetter
from posixpath import basename

from msgspec.structs import replace

from exactstream.formats.registry import find_format_by_extension
from exactstream.index.file_table import IndexedFile, RowMove, compute_file_id
from exactstream.index.subsets import extend_subset_parts, have_equal_subset_values


@dataclass(frozen=True)
class PreviousFiles:
    """The history that a build continues. Fields that `FileTable` also has are as there.

    Attributes:
        files: Those of all earlier builds, latest first. A digest is 0 if it could not be computed.
        latest_row_counts: By ID, those of the files in the latest build of every history.
        histories: The two that were merged into this one, if any.
    """

    data_location: str = ""
    files: Sequence[IndexedFile] = ()
    latest_row_counts: Mapping[int, int] = field(default_factory=dict)
    moves: Sequence[RowMove] = ()
    deleted_ids: frozenset[int] = frozenset()
    successor_ids: Mapping[int, int] = field(default_factory=dict)
    confirmation_count: int = 0
    match_hashes: Sequence[int] = ()
    histories: Sequence["PreviousFiles"] = ()

    @cached_property
    def files_by_id(self) -> dict[int, IndexedFile]:
        return {file.file_id: file for file in self.files}

    @cached_property
    def files_by_digest(self) -> dict[int, IndexedFile]:
        return {file.digest: file for file in reversed(self.files) if file.digest}

    @cached_property
    def _files_by_sample_digest(self) -> dict[int, IndexedFile]:
        return {file.sample_digest: file for file in reversed(self.files) if file.digest}

    def list_absent_files(self, files: Sequence[IndexedFile]) -> list[IndexedFile]:
        """Return those whose ID none of `files` has."""
        file_ids = {file.file_id for file in files}
        return [file for file in self.files if file.row_count and file.file_id not in file_ids]

    def map_digests_to_row_counts(self) -> dict[int, int]:
        """Return the argument of `RowHasher`."""
        return {file.digest: file.row_count for file in self.files if file.digest}

    def count_new_rows(self, file: IndexedFile) -> int:
        """Return how many rows at the end of an identified file the latest build lacks."""
        return file.row_count - self.latest_row_counts.get(file.file_id, 0)

    def find_conversion_origin(self, file: IndexedFile) -> IndexedFile | None:
        """Return the file in another format with the row count and the sampled rows of `file`."""
        origin = self._files_by_sample_digest.get(file.sample_digest)
        if origin and find_format_by_extension(origin.path) != find_format_by_extension(file.path):
            return origin
        return None

    def find_original(self, file: IndexedFile, prefix_digests: Sequence[int]) -> IndexedFile | None:
        """Return the longest file whose rows `file` begins with, or else its conversion origin."""
        original = next(map(self.files_by_digest.get, reversed(prefix_digests)), None)
        return original or self.find_conversion_origin(file)

    def select_new_files(
        self, files: Sequence[IndexedFile], origin_ids: Collection[int]
    ) -> list[IndexedFile]:
        """Return those of `files` that no history has together with some file of `origin_ids`.

        Only those can have new subset values for that file's rows.
        """
        histories = self.histories or [self]
        groups = {
            tuple(number for number, h in enumerate(histories) if file_id in h.files_by_id)
            for file_id in origin_ids
        }

        def is_known(file: IndexedFile, history: PreviousFiles) -> bool:
            duplicate = history.files_by_digest.get(file.digest)
            if duplicate and self.files_by_id.get(file.file_id, file).row_count == file.row_count:
                return True
            # A shorter file with the same first rows may have passed on its values instead.
            equal = duplicate or history.find_conversion_origin(file)
            return bool(
                equal
                and have_equal_subset_values(equal, file)
                and file.is_edited >= equal.is_edited
                and (file.is_edited or file.may_be_edited >= equal.may_be_edited)
            )

        return [
            file
            for file in files
            if not all(any(is_known(file, histories[n]) for n in group) for group in groups)
        ]


def identify_files(
    files: Sequence[IndexedFile],
    prefix_digests: Sequence[Sequence[int]],
    data_location: str,
    previous: PreviousFiles,
) -> list[IndexedFile]:
    """Return `files` with `file_id`, `subset_parts` and the other inherited fields.

    `prefix_digests` has each file's `RowHasher.prefix_digests`.
    """
    replaced_files = _find_replaced_files(files, data_location, previous)
    predecessors = _match_files(files, prefix_digests, replaced_files, previous)
    used_ids = {file.file_id for file in previous.files}
    identified_files = []
    for index, (file, replaced) in enumerate(zip(files, replaced_files, strict=True)):
        if predecessor := predecessors.get(index):
            file_id, versions = predecessor.file_id, predecessor.earlier_versions
            if predecessor.row_count < file.row_count:
                versions += ((predecessor.row_count, predecessor.digest),)
        else:
            file_id, versions = compute_file_id(file.path, file.get_content_digest()), ()
            while file_id in used_ids:  # An equal file had this path before it was renamed.
                file_id = compute_file_id(file.path, file_id)
            used_ids.add(file_id)
        # An edited file is another file, but the rows at unchanged indices keep their values.
        # So do the rows of a duplicate or a conversion, whose original a later build may lack.
        original = predecessor or previous.find_original(file, prefix_digests[index])
        origin = original or replaced
        identified_files.append(
            replace(
                file,
                file_id=file_id,
                subset_parts=extend_subset_parts(origin, file) if origin else (),
                is_edited=bool(original and original.is_edited),
                may_be_edited=bool(original and original.may_be_edited),
                earlier_versions=versions,
                inherited_values=original.inherited_values if original else b"",
            )
        )
    return identified_files


def mark_edited_files(
    files: Sequence[IndexedFile], moves: Sequence[RowMove], previous: PreviousFiles
) -> list[IndexedFile]:
    """Mark the targets of this build's `moves` whose rows got new subset values."""
    files_by_id = {file.file_id: file for file in files}
    for move in moves:
        targets = [files_by_id[file_id] for file_id in move.target_ids]
        mark = {"may_be_edited" if move.is_assumed else "is_edited": True}
        for file in previous.select_new_files(targets, move.origin_ids):
            files_by_id[file.file_id] = replace(file, **mark)
    return list(files_by_id.values())


def mark_ambiguous_files(
    files: Sequence[IndexedFile], prefix_digests: Sequence[Sequence[int]], previous: PreviousFiles
) -> tuple[list[IndexedFile], list[RowMove]]:
    """Find the files that could as well continue an absent file, and return a move from each such.

    A file gets `is_edited` if that would give its rows other subset values.
    """
    absent_files = defaultdict(list)
    for absent in previous.list_absent_files(files):
        absent_files[absent.digest].append(absent)
    marked_files, moves = list(files), []
    for index, file in enumerate(files):
        if (predecessor := previous.files_by_id.get(file.file_id)) and (
            origins := [
                absent
                for digest in prefix_digests[index]
                for absent in absent_files.get(digest, ())
                if _is_alternative(absent, predecessor, file, previous.latest_row_counts)
            ]
        ):
            moves.append(RowMove(tuple(origin.file_id for origin in origins), (file.file_id,)))
            # Loaders have refused the subsets of an edited origin.
            if not all(o.is_edited or have_equal_subset_values(o, file) for o in origins):
                marked_files[index] = replace(file, is_edited=True)
    return marked_files, moves


def _is_alternative(
    absent: IndexedFile, predecessor: IndexedFile, file: IndexedFile, latest_ids: Collection[int]
) -> bool:
    """Return whether `file`, which begins with the rows of both, may be `absent` instead."""
    name, is_latest = basename(file.path), absent.file_id in latest_ids
    if is_latest and predecessor.file_id not in latest_ids:
        return True
    if absent.digest != predecessor.digest or predecessor.path == file.path:
        return False
    return basename(absent.path) == name or (
        basename(predecessor.path) != name and is_latest == (predecessor.file_id in latest_ids)
    )


def _find_replaced_files(
    files: Sequence[IndexedFile], data_location: str, previous: PreviousFiles
) -> list[IndexedFile | None]:
    """Return the previous file with each file's absolute path, or else with its relative path."""
    by_url = {f"{previous.data_location}/{file.path}": file for file in reversed(previous.files)}
    matches = [by_url.pop(f"{data_location}/{file.path}", None) for file in files]
    by_path = {file.path: file for file in by_url.values()}
    return [match or by_path.get(file.path) for match, file in zip(matches, files, strict=True)]


def _match_files(
    files: Sequence[IndexedFile],
    prefix_digests: Sequence[Sequence[int]],
    replaced_files: Sequence[IndexedFile | None],
    previous: PreviousFiles,
) -> dict[int, IndexedFile]:
    """Map indices of `files` to the distinct previous files whose rows they begin with.

    A longer match takes precedence, then one in the latest build, then one at the same path, then
    one with the same name, then one without further rows.
    """

    def iterate_keys(digest: int, file_id: int, path: str, is_latest: bool) -> Iterator[Hashable]:
        return ((digest, is_latest, detail) for detail in (file_id, basename(path), None))

    matches: dict[int, IndexedFile] = {}
    queues: defaultdict[Hashable, deque[IndexedFile]] = defaultdict(deque)
    for old in previous.files:
        is_latest = old.file_id in previous.latest_row_counts
        for key in iterate_keys(old.digest, old.file_id, old.path, is_latest):
            queues[key].append(old)
    candidates = []
    for index, (file, replaced) in enumerate(zip(files, replaced_files, strict=True)):
        if replaced and replaced.row_count == file.row_count == 0:
            matches[index] = replaced
        replaced_id = replaced.file_id if replaced else 0
        for digest, is_latest in product(prefix_digests[index], (True, False)):
            for rank, key in enumerate(iterate_keys(digest, replaced_id, file.path, is_latest)):
                if queue := queues.get(key):
                    precedence = (-queue[0].row_count, not is_latest, rank, file.row_count)
                    candidates.append((precedence, index, queue))
    matched_ids: set[int] = set()
    for _, index, queue in sorted(candidates, key=itemgetter(0)):
        while queue and index not in matches:
            if (old := queue.popleft()).file_id not in matched_ids:
                matches[index] = old
                matched_ids.add(old.file_id)
    return matches
