"""Estimates an index's size and CPU time by indexing a sample. See journal/store-sizing.md."""

import random
import time
from collections.abc import Sequence
from contextlib import closing
from dataclasses import dataclass
from tempfile import TemporaryDirectory

from msgspec.structs import replace

from exactstream.index.build import adapt_scan_options
from exactstream.index.build_plan import BuildPlan
from exactstream.index.builder import RankBuilder
from exactstream.index.copy_decision import is_copy_certain
from exactstream.index.file_table import ScanOptions
from exactstream.index.kept_blocks import plan_scan_tasks
from exactstream.index.layout import Root
from exactstream.index.listing import DataFile
from exactstream.index.reader import read_root
from exactstream.index.scan import TaskInputs
from exactstream.index.shuffled.groups import divide_scan_by_groups
from exactstream.storage import StorageOptions, Store, open_store

_MIN_SAMPLE_FILE_COUNT = 4
_MIN_SAMPLE_BYTES = 256 << 20


@dataclass(frozen=True)
class IndexEstimate:
    """A first build's expected totals. The file counts and the data sizes are exact.

    Attributes:
        sidecar_byte_count: The shuffled copy, or else the seekable copies.
        cpu_seconds: On this machine's cores, for all processes together.
    """

    file_count: int
    data_byte_count: int
    sampled_file_count: int
    sampled_byte_count: int
    has_shuffled_copy: bool
    row_count: int
    sidecar_byte_count: int
    table_byte_count: int
    cpu_seconds: float


def estimate_index(
    data_store: Store,
    index_store: Store,
    files: Sequence[DataFile],
    options: ScanOptions,
    allow_damaged: bool,
    storage_options: StorageOptions,
) -> IndexEstimate:
    """Index random whole files into a temporary directory. `index_store` is not accessed."""
    sample: list[DataFile] = []
    sampled_bytes = 0
    for file in random.Random(0).sample(files, len(files)):
        if len(sample) >= _MIN_SAMPLE_FILE_COUNT and sampled_bytes >= _MIN_SAMPLE_BYTES:
            break
        sample.append(file)
        sampled_bytes += file.size
    options = adapt_scan_options(options, files, None)
    if data_store.is_remote and index_store.is_remote and not options.prefer_in_place:
        options = replace(options, always_copy=True)  # The temporary directory is not remote.
    start_seconds = time.process_time()
    root = _build_sample(data_store, sorted(sample), options, allow_damaged, storage_options)
    data_bytes = sum(file.size for file in files)
    scale = data_bytes / sampled_bytes
    return IndexEstimate(
        file_count=len(files),
        data_byte_count=data_bytes,
        sampled_file_count=len(sample),
        sampled_byte_count=sampled_bytes,
        has_shuffled_copy=root.copy is not None,
        row_count=round(scale * root.row_count),
        sidecar_byte_count=round(scale * root.sidecar_byte_count),
        table_byte_count=round(scale * root.table_byte_count),
        cpu_seconds=scale * (time.process_time() - start_seconds),
    )


def _build_sample(
    data_store: Store,
    files: Sequence[DataFile],
    options: ScanOptions,
    allow_damaged: bool,
    storage_options: StorageOptions,
) -> Root:
    location = data_store.location
    tasks = plan_scan_tasks(None, location, files, options, "")
    with TemporaryDirectory() as directory, closing(open_store(directory)) as store:
        plan = BuildPlan("sample", "", location, files, tasks, options, allow_damaged, None, [], {})
        if is_copy_certain(files, options, False, data_store, store):
            plan = divide_scan_by_groups(plan._replace(is_copy_certain=True), options, 1)
        RankBuilder(
            plan,
            TaskInputs(location, directory, storage_options, {}),
            data_store,
            store,
            finished_names=set(),
            rank=0,
            world_size=1,
            timeout_seconds=0,
            process_count=1,
            report_progress=None,
        ).run_build()
        return read_root(store)
