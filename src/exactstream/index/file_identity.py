"""Gives the files of a build the IDs and subset values of the previous build's files."""

from collections import defaultdict, deque
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from exactstream.formats.registry import remove_extension
from exactstream.index.file_table import IndexedFile, compute_file_id
from exactstream.index.subsets import extend_subset_parts


class PreviousFiles(NamedTuple):
    """The files of all earlier builds, latest first. A digest is 0 if it could not be computed."""

    data_location: str = ""
    files: Sequence[IndexedFile] = ()
    unreadable_ids: Sequence[int] = ()  # Of the files whose digest this build failed to compute.

    def list_absent_files(self, files: Sequence[IndexedFile]) -> list[IndexedFile]:
        """Return those whose ID none of `files` has."""
        file_ids = {file.file_id for file in files}
        return [file for file in self.files if file.row_count and file.file_id not in file_ids]

    def map_digests_to_row_counts(self) -> dict[int, int]:
        """Return the argument of `RowHasher`."""
        return {file.digest: file.row_count for file in self.files if file.digest}


def identify_files(
    files: Sequence[IndexedFile],
    prefix_digests: Sequence[Sequence[int]],
    data_location: str,
    previous: PreviousFiles,
) -> list[IndexedFile]:
    """Return `files` with `file_id`, `subset_parts` and `is_edited`.

    `prefix_digests` has each file's `RowHasher.prefix_digests`.
    """
    replaced_files = _find_replaced_files(files, data_location, previous)
    predecessors = _match_files(files, prefix_digests, replaced_files, previous.files)
    used_ids = {file.file_id for file in previous.files}
    absent_files = previous.list_absent_files(list(predecessors.values()))
    absent_ids = {file.file_id for file in absent_files}
    absent_keys = {key for file in absent_files for key in list_edit_keys(file)}
    # Any new file may hold earlier rows if all files were replaced, or if one was not recognizable.
    is_rewritten = bool(absent_ids) and not any(file.row_count for file in predecessors.values())
    is_rewritten |= not absent_ids.isdisjoint(previous.unreadable_ids)
    by_digest = {file.digest: file for file in reversed(previous.files)}
    identified_files = []
    for index, (file, replaced) in enumerate(zip(files, replaced_files, strict=True)):
        if predecessor := predecessors.get(index):
            file_id, is_edited = predecessor.file_id, predecessor.is_edited
        else:
            is_edited = file.row_count > 0 and (
                is_rewritten
                or not absent_keys.isdisjoint(list_edit_keys(file))
                or (replaced is not None and replaced.file_id in absent_ids)
            )
            file_id = compute_file_id(file.path, file.digest)
            while file_id in used_ids:  # An equal file had this path before it was renamed.
                file_id = compute_file_id(file.path, file_id)
            used_ids.add(file_id)
        # An edited file is another file, but the rows at unchanged indices keep their values.
        # So do the rows of a duplicate, whose original a later build may lack.
        original = next(map(by_digest.get, reversed(prefix_digests[index])), None)
        origin = predecessor or original or replaced
        parts = extend_subset_parts(origin, file) if origin else ()
        identified_files.append(
            replace(file, file_id=file_id, subset_parts=parts, is_edited=is_edited)
        )
    return identified_files


def list_edit_keys(file: IndexedFile) -> list[str | int]:
    """Return what an edit may preserve: the path without its extension, and the first 16 rows."""
    return [remove_extension(file.path), *file.head_digests[1:2]]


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
    previous_files: Sequence[IndexedFile],
) -> dict[int, IndexedFile]:
    """Map indices of `files` to the distinct previous files whose rows they begin with.

    A match at the same path takes precedence, then a longer one, then one without further rows.
    """
    matches: dict[int, IndexedFile] = {}
    unmatched = {file.file_id: file for file in previous_files}
    for index, replaced in enumerate(replaced_files):
        stays_empty = replaced and replaced.row_count == files[index].row_count == 0
        if replaced and (stays_empty or replaced.digest in prefix_digests[index]):
            matches[index] = unmatched.pop(replaced.file_id)
    queues: defaultdict[int, deque[IndexedFile]] = defaultdict(deque)
    for file in unmatched.values():
        queues[file.digest].append(file)
    candidates = sorted(
        (-queues[digest][0].row_count, files[index].row_count, index, digest)
        for index, digests in enumerate(prefix_digests)
        for digest in digests
        if digest in queues
    )
    for _, _, index, digest in candidates:
        if index not in matches and queues[digest]:
            matches[index] = queues[digest].popleft()
    return matches
