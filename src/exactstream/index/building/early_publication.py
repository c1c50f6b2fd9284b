"""Divides a first build into appends, so that a job can start on the first *partition*.

See journal/training-during-a-build.md.
"""

from collections.abc import Sequence
from typing import NamedTuple

from xxhash import xxh3_64_intdigest

from exactstream.errors import DataError
from exactstream.index.building.listing import DataFile
from exactstream.index.building.scan import compute_key
from exactstream.index.file_table import ScanOptions
from exactstream.index.history.previous_build import PreviousBuild
from exactstream.index.layout import Root, StoredPartition

FIRST_FILE_COUNT = 128  # One group.
MIN_FIRST_BYTES = 256 << 20
_MAX_FIRST_BYTES = 32 << 30  # As zstd text, they take about a minute on 32 cores.
GROWTH_FACTOR = 8
_ORDER_SEED = 1  # Groups are ranges of another hash of the paths.


class Partitioning(NamedTuple):
    """Makes a build the next partition.

    Attributes:
        previous_root: That of the partition before it, or of the same build, if either exists.
        listing_key: Identifies the paths and sizes of all files.
    """

    previous_root: Root | None
    is_last: bool
    final_file_count: int
    listing_key: str

    def add_partition(self, root: Root) -> None:
        """Complete `root`, whose `fingerprint` is that of its content."""
        sizes = root.row_count, root.block_count, root.decoded_byte_count
        entry, previous = StoredPartition(*sizes, root.fingerprint), self.previous_root
        if previous is None:
            root.partitions = [entry]
            root.final_fingerprint = compute_key(root.fingerprint, self.listing_key)
        elif previous.is_unfinished:
            assert previous.copy and root.copy
            if root.copy.groups[: len(previous.copy.groups)] != previous.copy.groups:
                raise DataError(
                    f"the copy of the published partitions in {root.index_location} has changed; "
                    "build into another location"
                )
            root.partitions = [*previous.partitions, entry]
            root.final_fingerprint = previous.final_fingerprint
        elif entry == previous.partitions[-1]:
            root.partitions = previous.partitions
            root.final_fingerprint = previous.final_fingerprint
        else:
            return
        root.final_file_count = self.final_file_count
        if self.is_last:
            root.fingerprint = root.final_fingerprint


def select_partition(
    files: list[DataFile],
    build: PreviousBuild | None,
    data_location: str,
    options: ScanOptions,
    publish_early: bool,
) -> tuple[list[DataFile], Partitioning | None]:
    """Return the files of the next build in the order of their row IDs. `files` are sorted."""
    if not (build.root.partitions if build else publish_early):
        return files, None
    remaining = {file.path: file for file in files}
    published, has_changes = list[DataFile](), False
    for old in build.table.files if build else ():
        file = remaining.pop(old.path, None)
        if file is None or file.compute_version_key(data_location) != old.version_key:
            # Jobs may have read it. As after any build, they notice if its size has changed.
            file, has_changes = DataFile.from_deleted_file(old), True
        published.append(file)
    is_finished = build is not None and not build.root.is_unfinished
    if build and is_finished and (has_changes or remaining or options != build.table.options):
        return files, None
    others = sorted(
        remaining.values(), key=lambda f: xxh3_64_intdigest(f.path.encode(), _ORDER_SEED)
    )
    final_count = len(published) + len(others)
    count = final_count if published else _count_first_files(others)
    if GROWTH_FACTOR * count > final_count and not published:
        return files, None
    while published and (smaller_count := -(-count // GROWTH_FACTOR)) >= 2 * len(published):
        count = smaller_count
    added = sorted(others[: count - len(published)], key=lambda file: file.path)
    key = compute_key([(file.path, file.size) for file in files])
    root = build.root if build else None
    return published + added, Partitioning(root, count == final_count, final_count, key)


def _count_first_files(files: Sequence[DataFile]) -> int:
    byte_count = 0
    for count, file in enumerate(files, 1):
        byte_count += file.size
        is_sufficient = count >= FIRST_FILE_COUNT and byte_count >= MIN_FIRST_BYTES
        if is_sufficient or byte_count >= _MAX_FIRST_BYTES:
            return count
    return len(files)
