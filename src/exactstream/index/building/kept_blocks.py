"""Takes the scan results of unchanged files from the pages of the previous in-place index."""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import accumulate, groupby

import numpy as np

from exactstream.errors import DataError
from exactstream.formats.base import BlockRecord
from exactstream.index.building.listing import DataFile
from exactstream.index.building.scan import ScannedFile, ScanTask, plan_tasks
from exactstream.index.building.tasks import TaskContext
from exactstream.index.file_table import IndexedFile, ScanOptions
from exactstream.index.history.previous_build import PreviousBuild, iterate_file_pages
from exactstream.index.layout import encode_object
from exactstream.index.pages import RECORD_SIZE
from exactstream.index.reading.reader import Index, open_index

_MAX_TASK_BYTES = 16 << 30  # Of data files. Each task opens the index, and reads no data.


@dataclass(frozen=True)
class KeptBlocksTask(ScanTask):
    """Scans only the files whose pages or sidecar are lost.

    Attributes:
        entries: For each file, its entry and first row ID in the index whose root is `root_data`.
    """

    entries: list[tuple[IndexedFile, int]]
    root_data: bytes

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
                    results += ScanTask(self.name, [file], self.options).compute_results(context)
                else:
                    context.report_bytes(file.size)
        return results


def _read_scan_result(index: Index, file: IndexedFile, first_row_id: int) -> ScannedFile:
    pages = list(iterate_file_pages(index, first_row_id, first_row_id + file.row_count))
    record = pages[0].get_block(0).file
    result = ScannedFile.from_indexed_file(file, record.format_name, record.context)
    if name := record.sidecar_name:
        result.sidecar_name = name
        result.sidecar_byte_count = index.index_store.get_object_size(name)
    if (values := np.vstack([page.get_values() for page in pages]))[:, RECORD_SIZE].any():
        blocks = (page.get_block(i) for page in pages for i in range(len(page.row_counts)))
        result.set_blocks(
            BlockRecord(b.row_count, b.decoded_byte_count, b.extents, b.context) for b in blocks
        )
    else:
        result.set_block_values(values)
    return result


def plan_scan_tasks(
    previous: PreviousBuild | None,
    data_location: str,
    files: Sequence[DataFile],
    options: ScanOptions,
    previous_key: str,
) -> list[ScanTask]:
    """Return the tasks for `files`, in their order. A file with several links has one result.

    `previous` is in the new build's location. `previous_key` is as for `plan_tasks`.
    """
    first_links: dict[str, DataFile] = {}
    for file in files:
        first_links.setdefault(file.source_path, file)
    if not previous or previous.root.copy or previous.table.options != options:
        return plan_tasks(first_links.values(), options, previous_key)
    version_keys = {f.path: f.compute_version_key(data_location) for f in first_links.values()}
    first_row_ids = accumulate((old.row_count for old in previous.table.files), initial=0)
    entries = {
        old.path: (old, first_row_id)
        for old, first_row_id in zip(previous.table.files, first_row_ids, strict=False)
        if old.row_count and old.version_key == version_keys.get(old.path)
    }
    root_data = encode_object(previous.root)
    tasks: list[ScanTask] = []
    for is_unchanged, run in groupby(first_links.values(), lambda file: file.path in entries):
        if not is_unchanged:
            tasks += plan_tasks(run, options, previous_key)
            continue
        for task in plan_tasks(run, options, previous_key, _MAX_TASK_BYTES):
            task_entries = [entries[file.path] for file in task.files]
            tasks.append(KeptBlocksTask(task.name, task.files, options, task_entries, root_data))
    return tasks
