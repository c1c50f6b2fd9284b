"""Estimates a first build's time and storage by indexing a sample. See journal/store-sizing.md."""

import random
import time
from collections.abc import Sequence
from contextlib import closing
from dataclasses import dataclass
from tempfile import TemporaryDirectory
from typing import NamedTuple

from exactstream.index.building.build_plan import BuildPlan
from exactstream.index.building.builder import RankBuilder
from exactstream.index.building.copy_decision import is_copy_certain
from exactstream.index.building.distributed import assign_groups
from exactstream.index.building.group_builder import count_bytes, divide_waves, is_wave_staged
from exactstream.index.building.kept_blocks import plan_scan_tasks
from exactstream.index.building.listing import DataFile
from exactstream.index.building.scan_options import adapt_scan_options
from exactstream.index.building.spool import measure_available_bytes
from exactstream.index.building.task_runner import count_available_cores
from exactstream.index.building.tasks import TaskInputs
from exactstream.index.file_table import ScanOptions
from exactstream.index.layout import SIDECAR_DIRECTORY, Root
from exactstream.index.reading.reader import read_root
from exactstream.index.shuffled.groups import (
    GROUP_FILE_COUNT,
    MAX_OBJECT_COUNT,
    divide_scan_by_groups,
)
from exactstream.index.shuffled.partitions import ROW_OVERHEAD_BYTES
from exactstream.index.shuffled.writer import MAX_BATCH_BYTES
from exactstream.storage import StorageOptions, Store, open_store

_MIN_SAMPLE_FILE_COUNT = 4
_MIN_SAMPLE_BYTES = 256 << 20
_BUSY_CORE_SHARE = 0.85  # See journal/build-speed.md.


@dataclass(frozen=True)
class IndexEstimate:
    """A first build's expected totals. The file counts and the data sizes are exact.

    Attributes:
        sidecar_byte_count: The shuffled copy, or else the seekable copies.
        index_byte_count: All objects of the finished index.
        peak_byte_count: The most that the index location holds during the build.
        temporary_byte_count: The most that one rank holds in `TMPDIR`.
        cpu_seconds: On this machine's cores, for all processes together.
        wall_seconds: If each process has such a core, and the stores keep up.
    """

    file_count: int
    data_byte_count: int
    sampled_file_count: int
    sampled_byte_count: int
    has_shuffled_copy: bool
    row_count: int
    sidecar_byte_count: int
    table_byte_count: int
    index_byte_count: int
    peak_byte_count: int
    temporary_byte_count: int
    cpu_seconds: float
    wall_seconds: float


class BuildResources(NamedTuple):
    """The arguments of `build_index` with these names."""

    world_size: int = 1
    process_count: int | None = None
    max_temporary_bytes: int | None = None


class _SampleBuild(NamedTuple):
    root: Root
    byte_count: int
    peak_byte_count: int


def estimate_index(
    data_store: Store,
    index_store: Store,
    files: Sequence[DataFile],
    options: ScanOptions,
    allow_damaged: bool,
    storage_options: StorageOptions,
    resources: BuildResources,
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
    location, data_bytes = data_store.location, sum(file.size for file in files)
    plan = BuildPlan("sample", "", location, files, [], options, allow_damaged, None, [], {})
    if is_copy_certain(files, options, False, data_store, index_store):
        plan = plan._replace(is_copy_certain=True)
        plan = divide_scan_by_groups(plan, options, resources.world_size)
    if (limit := resources.max_temporary_bytes) is None:
        limit = measure_available_bytes()
    rank_groups = assign_groups(plan, resources.world_size)
    waves = [wave for groups in rank_groups for wave in divide_waves(groups, limit)]
    wave_sizes = [count_bytes(wave) for wave in waves if not is_wave_staged(wave, limit)]
    staged_share = 1 - sum(wave_sizes) / sum(map(count_bytes, waves)) if waves else 1
    # The sample is staged if any group is, and otherwise has the spool space of the largest wave.
    sample_limit = 0 if staged_share else limit * sampled_bytes // max(wave_sizes)
    start_seconds = time.process_time()
    root, byte_count, peak_byte_count = _build_sample(
        plan._replace(files=sorted(sample)), data_store, sample_limit, storage_options
    )
    scale = data_bytes / sampled_bytes
    cpu_seconds = scale * (time.process_time() - start_seconds)
    process_count = resources.process_count or count_available_cores()
    # The rank with the most bytes ends last, and one process scans each file.
    rank_bytes = max(map(count_bytes, rank_groups)) or data_bytes / resources.world_size
    file_sizes = sorted(file.size for file in files)
    process_bytes = max(rank_bytes / process_count / _BUSY_CORE_SHARE, file_sizes[-1])
    # A process holds either the object that it uploads, or the sidecar of one file.
    upload_bytes = root.sidecar_byte_count / sampled_bytes * sum(file_sizes[-process_count:])
    spool_bytes = 0.0
    if root.copy:
        spool_bytes = root.decoded_byte_count / sampled_bytes * max(wave_sizes, default=0)
        object_count = sum(group.object_count for group in root.copy.groups)
        group_bytes = min(data_bytes, GROUP_FILE_COUNT * data_bytes / len(files))
        object_share = max(1 / object_count, group_bytes / sampled_bytes / MAX_OBJECT_COUNT)
        # A process spills the staged rows of an object that has several batches.
        batch_bytes = object_share * (root.decoded_byte_count + ROW_OVERHEAD_BYTES * root.row_count)
        is_spilled = staged_share and batch_bytes > MAX_BATCH_BYTES
        total_bytes = root.decoded_byte_count if is_spilled else root.sidecar_byte_count
        object_bytes = object_share * total_bytes
        upload_bytes = max(upload_bytes * bool(staged_share), process_count * object_bytes)
    staged_bytes = (peak_byte_count - byte_count) * (staged_share or 1)
    return IndexEstimate(
        file_count=len(files),
        data_byte_count=data_bytes,
        sampled_file_count=len(sample),
        sampled_byte_count=sampled_bytes,
        has_shuffled_copy=root.copy is not None,
        row_count=round(scale * root.row_count),
        sidecar_byte_count=round(scale * root.sidecar_byte_count),
        table_byte_count=round(scale * root.table_byte_count),
        index_byte_count=round(scale * byte_count),
        peak_byte_count=round(scale * (byte_count + staged_bytes)),
        temporary_byte_count=round(min(spool_bytes, limit) + upload_bytes),
        cpu_seconds=cpu_seconds,
        wall_seconds=cpu_seconds * process_bytes / data_bytes,
    )


def _build_sample(
    plan: BuildPlan, data_store: Store, max_temporary_bytes: int, storage_options: StorageOptions
) -> _SampleBuild:
    tasks = plan_scan_tasks(None, plan.data_location, plan.files, plan.options, "")
    plan = plan._replace(tasks=tasks, group_lengths=())
    if plan.is_copy_certain:
        plan = divide_scan_by_groups(plan, plan.options, 1)
    with TemporaryDirectory() as directory, closing(open_store(directory)) as store:
        sizes: dict[str, int] = {}

        def record_staged_rows(byte_count: int, _total_byte_count: int) -> None:
            if not byte_count:  # A phase begins.
                sizes.update(store.list_objects(SIDECAR_DIRECTORY))

        RankBuilder(
            plan,
            TaskInputs(plan.data_location, directory, storage_options, {}),
            data_store,
            store,
            finished_names=set(),
            rank=0,
            world_size=1,
            timeout_seconds=0,
            process_count=1,
            report_progress=record_staged_rows,
            max_temporary_bytes=max_temporary_bytes,
        ).run_build()
        final_sizes = dict(store.list_objects())
        peak_byte_count = sum((sizes | final_sizes).values())
        return _SampleBuild(read_root(store), sum(final_sizes.values()), peak_byte_count)
