"""A rank's scan and copy of whole groups, whose rows then never pass through the index location.

The groups are divided into *waves*, each of which fits in the spool. A first build copies each wave
after its scan. A rebuild knows its files' subset values only after all scans, so it reads the files
of all waves but the last a second time. See journal/build-speed.md.
"""

from collections.abc import Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace

from exactstream.errors import DataError
from exactstream.index.building.build_plan import BuildPlan, describe_files, set_copy_checksums
from exactstream.index.building.scan import ScannedFile, ScanTask
from exactstream.index.building.spool import COMPRESSED_SIZE_RATIO, UNCOMPRESSED_SIZE_RATIO, Spool
from exactstream.index.building.spooled_scan import SpoolTask
from exactstream.index.building.task_runner import TaskRunner
from exactstream.index.building.tasks import Task, TaskInputs, iterate_task_results, run_task
from exactstream.index.deletion.tombstone_list import read_tombstones
from exactstream.index.history.file_identity import PreviousFiles, identify_files
from exactstream.index.index_log import read_index_log
from exactstream.index.retired_names import read_retired_names
from exactstream.index.shuffled.groups import plan_group
from exactstream.index.shuffled.objects import GroupManifest, write_group_manifests
from exactstream.index.shuffled.writer import CopyTask, GroupInput
from exactstream.storage import Store

# Of a first build's data files. A smaller wave stays in the page cache, and a kill loses less.
_MAX_WAVE_BYTES = 4 << 30

Group = Sequence[ScanTask]


def count_bytes(groups: Iterable[Sequence[Task]]) -> int:
    return sum(task.byte_count for group in groups for task in group)


def divide_waves(
    groups: Sequence[Group], max_temporary_bytes: int, max_bytes: int | None = _MAX_WAVE_BYTES
) -> list[list[Group]]:
    limit = max_temporary_bytes // UNCOMPRESSED_SIZE_RATIO
    waves, byte_count = list[list[Group]](), 0
    for group in groups[::-1]:  # The last wave is the fullest.
        byte_count += (group_byte_count := count_bytes([group]))
        if not waves or byte_count > min(limit, max_bytes or limit):
            waves.append([])
            byte_count = group_byte_count
        waves[-1].append(group)
    return waves[::-1]


def is_wave_staged(wave: Sequence[Group], max_temporary_bytes: int) -> bool:
    return COMPRESSED_SIZE_RATIO * count_bytes(wave) >= max_temporary_bytes


@dataclass
class GroupBuilder:
    """Builds `groups`. One that exceeds `max_temporary_bytes` is staged in the index location.

    Attributes:
        finished_names: The finished tasks. The copy tasks that run here are added.
    """

    plan: BuildPlan
    groups: Sequence[Group]
    max_temporary_bytes: int
    runner: TaskRunner
    store: Store
    finished_names: set[str]
    _spool: Spool = field(default_factory=Spool, init=False)

    def close(self) -> None:
        """Delete the spooled rows."""
        self._spool.close()
        self._spool = Spool()

    def scan_groups(self, inputs: TaskInputs, is_alone: bool, keeps_rows: bool = True) -> None:
        """Scan all groups, and copy those that depend on no other file.

        The only rank of a build leaves its last wave for later, in case the build is refused.
        Without `keeps_rows`, a wave that is not copied is not spooled either.
        """
        is_copying = self.plan.previous_build is None
        max_bytes = _MAX_WAVE_BYTES if is_copying else None
        waves = divide_waves(self.groups, self.max_temporary_bytes, max_bytes)
        copied_byte_count = sum(map(count_bytes, waves[: len(waves) - is_alone])) * is_copying
        pending_byte_count = count_bytes(map(self._list_pending_tasks, self.groups))
        self.runner.start_phase(
            count_bytes(self.groups) + copied_byte_count, pending_byte_count + copied_byte_count
        )
        for wave in waves:
            self.close()
            tasks = [task for group in wave for task in self._list_pending_tasks(group)]
            if is_wave_staged(wave, self.max_temporary_bytes):
                self.runner.run_tasks(run_task, tasks, inputs)
            else:
                is_spooled = is_copying or (keeps_rows and wave is waves[-1])
                columns = self.plan.options.columns
                spool_tasks = [SpoolTask(t.name, t.files, t.options, columns) for t in tasks]
                self._run_spool_tasks(spool_tasks, wave if is_spooled else (), inputs)
            if is_copying and not (is_alone and wave is waves[-1]):
                sources = self._plan_independent_groups(wave)
                if is_copying := bool(sources):
                    manifests = [GroupManifest(source.group, source.files) for source in sources]
                    write_group_manifests(manifests, self.store)
                    self.runner.report_bytes(count_bytes(wave) - self._count_pending_bytes(sources))
                    self._copy_wave(wave, sources, inputs)
                    self.close()

    def copy_groups(self, sources: Sequence[GroupInput], inputs: TaskInputs) -> None:
        """Copy those of `sources` that are this rank's, beginning with the spooled ones."""
        groups = {group[0].files[0].path: group for group in self.groups}
        own_sources = {s.files[0].path: s for s in sources if s.files[0].path in groups}
        pending = [groups[path] for path, s in own_sources.items() if self._list_copy_tasks([s])]
        self.runner.start_phase(
            sum(task.byte_count for s in own_sources.values() for task in s.list_tasks()),
            self._count_pending_bytes(own_sources.values()),
        )
        is_spooled = [any(t.files[0].path in self._spool.files for t in g) for g in pending]
        spooled = [group for group, flag in zip(pending, is_spooled, strict=True) if flag]
        others = [group for group, flag in zip(pending, is_spooled, strict=True) if not flag]
        for wave in [spooled, *divide_waves(others, self.max_temporary_bytes)]:
            self._copy_wave(wave, [own_sources[g[0].files[0].path] for g in wave], inputs)
            self.close()

    def _list_pending_tasks(self, group: Group) -> list[ScanTask]:
        return [task for task in group if task.name not in self.finished_names]

    def _list_copy_tasks(self, sources: Iterable[GroupInput]) -> list[CopyTask]:
        tasks = (task for source in sources for task in source.list_tasks())
        return [task for task in tasks if task.name not in self.finished_names]

    def _count_pending_bytes(self, sources: Iterable[GroupInput]) -> int:
        return sum(task.byte_count for task in self._list_copy_tasks(sources))

    def _run_spool_tasks(
        self, tasks: list[SpoolTask], wave: Sequence[Group], inputs: TaskInputs
    ) -> None:
        """Give each task a spool file and its share of the space of `wave`, if there is one."""
        if wave:
            ratio = self.max_temporary_bytes / max(1, count_bytes(wave)) - COMPRESSED_SIZE_RATIO
            tasks = [
                replace(task, spool_path=self._spool.get_path(number), uncompressed_ratio=ratio)
                for number, task in enumerate(tasks)
            ]
        for results in self.runner.run_tasks(SpoolTask.spool_files, tasks, inputs):
            self._spool.files.update(results)

    def _plan_independent_groups(self, wave: Sequence[Group]) -> list[GroupInput]:
        """Plan as rank 0 will, or return nothing if it may refuse the build."""
        plan, state = self.plan, read_index_log(self.store).state
        with suppress(DataError):
            if state.erased_paths or read_tombstones(self.store, state):
                return []
            sources, retired_names = [], read_retired_names(self.store, state)
            for group in wave:
                results = iterate_task_results(group, self.store, list[ScannedFile])
                summaries = [result.get_summary() for result in results]
                if not plan.allow_damaged and any(summary.damage for summary in summaries):
                    return []
                files = describe_files(plan, [f for task in group for f in task.files], summaries)
                files = identify_files(files, [()] * len(files), "", PreviousFiles())
                files = set_copy_checksums(plan, files, summaries)
                names = [(task.name, i) for task in group for i in range(len(task.files))]
                sources.append(plan_group(files, summaries, names, plan.options, {}, retired_names))
            return sources
        return []

    def _copy_wave(
        self, wave: Sequence[Group], sources: Sequence[GroupInput], inputs: TaskInputs
    ) -> None:
        spool_tasks = []
        for group, source in zip(wave, sources, strict=True):
            if not source.is_staged and self._list_copy_tasks([source]):
                files, columns = {f.path: f for f in source.files}, self.plan.options.columns
                spool_tasks += [
                    SpoolTask(t.name, t.files, t.options, columns, [files[f.path] for f in t.files])
                    for t in group
                    if t.files[0].path not in self._spool.files
                ]
        self._run_spool_tasks(spool_tasks, wave, inputs)
        tasks = [
            task
            if task.source.is_staged
            else task._replace(spooled_files=[self._spool.files[f.path] for f in task.files])
            for task in self._list_copy_tasks(sources)
        ]
        self.runner.run_tasks(run_task, tasks, inputs)
        self.finished_names.update(task.name for task in tasks)
