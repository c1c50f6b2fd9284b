"""Takes the scan results of unchanged files from the pages of the previous in-place index."""

from collections.abc import Sequence
from itertools import accumulate, groupby
from typing import NamedTuple

from exactstream.errors import DataError
from exactstream.formats.base import BlockRecord
from exactstream.index.file_table import IndexedFile, ScanOptions
from exactstream.index.layout import encode_object
from exactstream.index.listing import DataFile
from exactstream.index.previous_build import PreviousBuild, iterate_file_blocks
from exactstream.index.reader import Index, open_index
from exactstream.index.scan import ScannedFile, ScanTask, TaskContext, plan_tasks

_MAX_TASK_BYTES = 16 << 30  # Of data files. Each task opens the index, and reads no data.


class KeptBlocksTask(NamedTuple):
    """Has the results of `scan_task`, but scans only the files whose pages or sidecar are lost.

    Attributes:
        entries: For each file, its entry and first row ID in the index whose root is `root_data`.
    """

    scan_task: ScanTask
    entries: list[tuple[IndexedFile, int]]
    root_data: bytes

    @property
    def name(self) -> str:
        return self.scan_task.name

    @property
    def files(self) -> Sequence[DataFile]:
        return self.scan_task.files

    @property
    def byte_count(self) -> int:
        return self.scan_task.byte_count

    def compute_results(self, context: TaskContext) -> list[ScannedFile]:
        inputs, results = context.inputs, []
        with open_index(
            inputs.index_location,
            data_location=inputs.data_location,
            storage_options=inputs.storage_options,
            root_data=self.root_data,
        ) as index:
            for file, entry in zip(self.files, self.entries, strict=True):
                try:
                    results.append(_read_scan_result(index, *entry))
                except (DataError, FileNotFoundError):
                    results += self.scan_task._replace(files=[file]).compute_results(context)
                else:
                    context.report_bytes(file.size)
        return results


def _read_scan_result(index: Index, file: IndexedFile, first_row_id: int) -> ScannedFile:
    record = index.find_stored_block(first_row_id).file
    result = ScannedFile.from_indexed_file(file, record.format_name, record.context)
    if name := record.sidecar_name:
        result.sidecar_name = name
        result.sidecar_byte_count = index.index_store.get_object_size(name)
    result.set_blocks(
        BlockRecord(block.row_count, block.decoded_byte_count, block.extents, block.context)
        for block in iterate_file_blocks(index, first_row_id, first_row_id + file.row_count)
    )
    return result


def plan_scan_tasks(
    previous: PreviousBuild | None,
    data_location: str,
    files: Sequence[DataFile],
    options: ScanOptions,
    previous_key: str,
) -> list[ScanTask | KeptBlocksTask]:
    """Return the tasks for `files`, in their order. A file with several links has one result.

    `previous` is in the new build's location. `previous_key` is as for `plan_tasks`.
    """
    first_links: dict[str, DataFile] = {}
    for file in files:
        first_links.setdefault(file.source_path, file)
    if not previous or previous.root.copy or previous.table.options != options:
        return [*plan_tasks(first_links.values(), options, previous_key)]
    version_keys = {f.path: f.compute_version_key(data_location) for f in first_links.values()}
    first_row_ids = accumulate((old.row_count for old in previous.table.files), initial=0)
    entries = {
        old.path: (old, first_row_id)
        for old, first_row_id in zip(previous.table.files, first_row_ids, strict=False)
        if old.row_count and old.version_key == version_keys.get(old.path)
    }
    root_data = encode_object(previous.root)
    tasks: list[ScanTask | KeptBlocksTask] = []
    for is_unchanged, run in groupby(first_links.values(), lambda file: file.path in entries):
        if not is_unchanged:
            tasks += plan_tasks(run, options, previous_key)
            continue
        for task in plan_tasks(run, options, previous_key, _MAX_TASK_BYTES):
            tasks.append(KeptBlocksTask(task, [entries[f.path] for f in task.files], root_data))
    return tasks
