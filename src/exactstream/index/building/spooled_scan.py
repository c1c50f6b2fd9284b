"""The scan of a build whose shuffled copy is certain. It uploads no rows."""

from collections.abc import Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from exactstream.errors import DataError
from exactstream.index.building.listing import DataFile
from exactstream.index.building.scan import ScannedFile, ScanTask, scan_file
from exactstream.index.building.spool import SpooledFile, SpoolWriter
from exactstream.index.building.tasks import TaskContext
from exactstream.index.file_table import IndexedFile, ScanOptions
from exactstream.index.keys.row_digests import RowHasher
from exactstream.index.layout import encode_object


@dataclass(frozen=True)
class SpoolTask(ScanTask):
    """Scans files into a spool. Its stored results have no blocks.

    Attributes:
        spool_path: A result of `Spool.get_path`, or "" if a later task will spool the rows.
        uncompressed_ratio: The `uncompressed_bytes` of each file, relative to its size.
        expected_files: If the results are stored already, the entries that they gave.
    """

    columns: Sequence[str] | None
    expected_files: Sequence[IndexedFile] = ()
    spool_path: str = ""
    uncompressed_ratio: float = 0

    def spool_files(self, context: TaskContext) -> list[tuple[str, SpooledFile]]:
        """Store the scan results unless they exist, and return the spooled files by path."""
        inputs, options, spooled_files, results = context.inputs, self.options, [], []
        for number, file in enumerate(self.files):
            byte_count = int(self.uncompressed_ratio * file.size)
            writer = SpoolWriter(self.spool_path, byte_count) if self.spool_path else None
            if self.expected_files:
                hasher = RowHasher({}, spool=writer, columns=self.columns)
                _scan_rows(file, options, hasher, context._replace(report_bytes=bool))
                self._check_rows(hasher, self.expected_files[number], context)
            else:
                row_counts, store = inputs.previous_row_counts, context.index_store
                hasher = RowHasher(row_counts, store, spool=writer, columns=self.columns)
                results.append(_scan_rows(file, options, hasher, context))
                hasher.write_keys()
            if writer:
                spooled_files.append((file.path, writer.finish_file()))
        if results:
            context.index_store.write_object(self.name, encode_object(results))
        return spooled_files

    def _check_rows(self, hasher: RowHasher, expected: IndexedFile, context: TaskContext) -> None:
        actual = hasher.row_count, hasher.content_digest
        if actual != (expected.row_count, expected.get_content_digest()):
            context.index_store.delete_objects([self.name])
            raise DataError(f"{expected.path!r} has changed since its scan; run this build again")


def _scan_rows(
    file: DataFile, options: ScanOptions, hasher: RowHasher, context: TaskContext
) -> ScannedFile:
    result = scan_file(
        file, options, hasher, context.data_store, None, context.report_bytes, keeps_lines=False
    )
    return replace(result.get_summary(), is_spooled=True)
