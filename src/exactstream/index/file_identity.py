"""Gives the files of a build the IDs and subset values of the previous build's files."""

from collections import defaultdict, deque
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from exactstream.formats.registry import find_format_by_extension
from exactstream.index.file_table import IndexedFile, RowMove, compute_file_id
from exactstream.index.subsets import extend_subset_parts


class PreviousFiles(NamedTuple):
    """The files of all earlier builds, latest first. A digest is 0 if it could not be computed."""

    data_location: str = ""
    files: Sequence[IndexedFile] = ()

    def list_absent_files(self, files: Sequence[IndexedFile]) -> list[IndexedFile]:
        """Return those whose ID none of `files` has."""
        file_ids = {file.file_id for file in files}
        return [file for file in self.files if file.row_count and file.file_id not in file_ids]

    def map_digests_to_row_counts(self) -> dict[int, int]:
        """Return the argument of `RowHasher`."""
        return {file.digest: file.row_count for file in self.files if file.digest}

    def map_sample_digests(self) -> dict[int, IndexedFile]:
        return {file.sample_digest: file for file in reversed(self.files) if file.digest}


def identify_files(
    files: Sequence[IndexedFile],
    prefix_digests: Sequence[Sequence[int]],
    data_location: str,
    previous: PreviousFiles,
) -> list[IndexedFile]:
    """Return `files` with `file_id`, `subset_parts` and an inherited `is_edited`.

    `prefix_digests` has each file's `RowHasher.prefix_digests`.
    """
    replaced_files = _find_replaced_files(files, data_location, previous)
    predecessors = _match_files(files, prefix_digests, replaced_files, previous.files)
    used_ids = {file.file_id for file in previous.files}
    by_digest = {file.digest: file for file in reversed(previous.files)}
    by_sample = previous.map_sample_digests()
    identified_files = []
    for index, (file, replaced) in enumerate(zip(files, replaced_files, strict=True)):
        if predecessor := predecessors.get(index):
            file_id = predecessor.file_id
        else:
            file_id = compute_file_id(file.path, file.digest)
            while file_id in used_ids:  # An equal file had this path before it was renamed.
                file_id = compute_file_id(file.path, file_id)
            used_ids.add(file_id)
        # An edited file is another file, but the rows at unchanged indices keep their values.
        # So do the rows of a duplicate or a conversion, whose original a later build may lack.
        original = next(map(by_digest.get, reversed(prefix_digests[index])), None)
        original = predecessor or original or _find_conversion_origin(file, by_sample)
        origin, is_edited = original or replaced, bool(original and original.is_edited)
        parts = extend_subset_parts(origin, file) if origin else ()
        identified_files.append(
            replace(file, file_id=file_id, subset_parts=parts, is_edited=is_edited)
        )
    return identified_files


def _find_conversion_origin(
    file: IndexedFile, by_sample_digest: Mapping[int, IndexedFile]
) -> IndexedFile | None:
    """Return the file in another format that has the row count and the sampled rows of `file`."""
    origin = by_sample_digest.get(file.sample_digest)
    if origin and find_format_by_extension(origin.path) != find_format_by_extension(file.path):
        return origin
    return None


def mark_edited_files(
    files: Sequence[IndexedFile], moves: Sequence[RowMove], previous: PreviousFiles
) -> list[IndexedFile]:
    """Set `is_edited` for the targets of this build's `moves` whose rows got new subset values."""
    target_ids = {file_id for move in moves for file_id in move.target_ids}
    digests, by_sample = previous.map_digests_to_row_counts(), previous.map_sample_digests()
    return [
        replace(file, is_edited=True)
        if file.file_id in target_ids
        and not (file.digest in digests or _find_conversion_origin(file, by_sample))
        else file
        for file in files
    ]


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
