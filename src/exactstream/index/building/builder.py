"""One rank's part in a build: its tasks of each phase, and as leader the steps between them."""

import logging
from collections.abc import Callable, Sequence
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

from msgspec import structs

from exactstream.errors import CoordinationError, DataError, StorageError
from exactstream.index.building import distributed
from exactstream.index.building.build_check import BuildCheck
from exactstream.index.building.build_plan import (
    BuildPlan,
    collect_files,
    find_withheld_files,
    set_copy_checksums,
)
from exactstream.index.building.copy_decision import needs_copy
from exactstream.index.building.detached import (
    ReadBackTask,
    check_dropped_files,
    check_read_back,
    check_repeated_files,
    list_published_groups,
    plan_read_back_tasks,
)
from exactstream.index.building.group_builder import GroupBuilder, count_bytes
from exactstream.index.building.leases import list_leases
from exactstream.index.building.publish import publish_index
from exactstream.index.building.rank_waiter import PromotionError, RankWaiter
from exactstream.index.building.scan import (
    SCAN_DIRECTORY,
    ScannedFile,
    ScanTask,
    compute_key,
    scan_file,
)
from exactstream.index.building.sidecars import delete_incomplete_results, delete_unused_sidecars
from exactstream.index.building.spool import can_share_spool, measure_available_bytes
from exactstream.index.building.task_runner import ReportProgress, TaskRunner, count_available_cores
from exactstream.index.building.tasks import Result, Task, TaskInputs, read_task_results, run_task
from exactstream.index.deletion.erased_content import read_erased_content
from exactstream.index.deletion.takedown import erase_copied_rows
from exactstream.index.deletion.tombstone_list import is_file_erased, read_tombstones
from exactstream.index.file_table import FileTable, IndexedFile, RowMove
from exactstream.index.history.candidates import CandidateTask
from exactstream.index.history.file_identity import (
    PreviousFiles,
    mark_ambiguous_files,
    mark_edited_files,
)
from exactstream.index.history.key_join import JoinTask
from exactstream.index.history.key_lookup import KeyLookup, LookupQuery, RunPhase
from exactstream.index.history.keyed_moves import KeyedMoveSearch
from exactstream.index.history.lookup_tables import (
    TableTask,
    delete_unused_tables,
    read_table_list,
    write_table_list,
)
from exactstream.index.history.lost_files import (
    apply_confirmation,
    find_successor_ids,
    list_assumed_moves,
)
from exactstream.index.history.matched_rows import copy_match_objects
from exactstream.index.history.moved_rows import MoveSearch
from exactstream.index.history.origin_search import KeyTask, SearchTask
from exactstream.index.history.previous_build import read_previous_files
from exactstream.index.history.recovery import restore_tables
from exactstream.index.history.stored_samples import copy_samples
from exactstream.index.index_log import read_index_log
from exactstream.index.keys.key_columns import InvalidKeyError
from exactstream.index.keys.row_digests import ErasedContent, RowHasher
from exactstream.index.keys.row_keys import copy_file_keys, delete_damaged_keys
from exactstream.index.layout import CopyLayout, encode_object
from exactstream.index.retired_names import read_retired_names
from exactstream.index.shuffled.groups import plan_copy
from exactstream.index.shuffled.objects import GroupManifest, write_group_manifests
from exactstream.index.shuffled.repair import delete_abandoned_objects
from exactstream.index.shuffled.writer import CopyTask, GroupInput
from exactstream.storage import Store, open_store
from exactstream.storage.urls import copy_credentials

logger = logging.getLogger(__name__)

# What the leader sends to the others between the scan and the copy.
_KEYED_PHASES: list[tuple[str, Any]] = [
    ("keys", list[KeyTask]),
    ("tables", list[TableTask]),
    ("joins", list[JoinTask]),
]
_PHASES: list[tuple[str, Any]] = [
    *_KEYED_PHASES,
    ("candidates", list[CandidateTask]),
    ("searches", list[SearchTask]),
]
_MAX_LOOKUP_COUNT = 3  # A damaged table can hide the damage of another.


@dataclass
class RankBuilder:
    """Runs the phases of `plan`: old digests, the scan, the lookup of new rows, and the copy.

    Attributes:
        finished_names: The tasks that had finished before the plan was made, or before a takeover.
    """

    plan: BuildPlan
    inputs: TaskInputs
    data_store: Store
    index_store: Store
    finished_names: set[str]
    rank: int
    world_size: int
    timeout_seconds: float
    process_count: int | None
    report_progress: ReportProgress | None
    max_temporary_bytes: int | None = None

    def __post_init__(self) -> None:
        stores = self.data_store, self.index_store
        self._runner = TaskRunner(*stores, self.process_count, self.report_progress)
        if (byte_count := self.max_temporary_bytes) is None:
            byte_count = measure_available_bytes() if self.plan.group_lengths else 0
        self._groups = GroupBuilder(
            self.plan,
            distributed.assign_groups(self.plan, self.world_size)[self.rank],
            byte_count if can_share_spool() else 0,
            self._runner,
            self.index_store,
            self.finished_names,
        )
        process_count = self.process_count or count_available_cores()
        arguments = self.rank, self.world_size, self.timeout_seconds, process_count
        self._waiter = RankWaiter(self.plan, self.index_store, *arguments, self._run_orphaned_tasks)
        self._previous_files: PreviousFiles | None = None
        self._was_overtaken = False
        self._lookup_hash = 0
        self._is_last = not self.plan.partitioning or self.plan.partitioning.is_last

    def run_build(self) -> None:
        """Return once the index is published."""
        with closing(self._waiter.leases):
            try:
                if not self._waiter.is_leader:
                    return self._follow_build()
            except PromotionError:
                self._waiter.is_leader = True
                self.finished_names |= distributed.list_finished_tasks(self.index_store)
            return self._lead_build()

    def _follow_build(self) -> None:
        self._run_unless_published()
        if not distributed.is_root_current(store := self.index_store):
            self._wait_until(partial(distributed.is_root_current, store), [])
        # It has stored results after the leader's deletions.
        if self._was_overtaken and self._is_last:
            self._delete_intermediate_objects()

    def _lead_build(self) -> None:
        store = self.index_store
        try:
            self._run_unless_published()
        except BaseException:
            # Staged rows would save a restart their scan, but they can include erased ones.
            with suppress(StorageError, DataError):  # The next command deletes them instead.
                if read_tombstones(store) or read_index_log(store).state.erased_paths:
                    self._delete_unused_sidecars()
            raise
        restore_tables(store)
        if not self._is_last:  # Other ranks already work on the next partition.
            return
        self._delete_intermediate_objects()
        with suppress(DataError):  # A damaged build may read any of them.
            delete_abandoned_objects(store, self.inputs.storage_options)

    def _delete_intermediate_objects(self) -> None:
        store = self.index_store
        store.delete_objects([*distributed.list_scan_results(store), *list_leases(store)])
        with suppress(DataError):  # The next build deletes them.
            delete_unused_tables(store)
        self._delete_unused_sidecars()

    def _run_unless_published(self) -> None:
        try:
            if self.world_size == 1 or not self._is_published():
                with self._runner, closing(self._groups):
                    self._run_phases()
        except (CoordinationError, DataError):
            # A concurrent build deletes this one's intermediate objects when it has published.
            if not self._is_published() or self.plan.key == self.plan.replaced_key:
                raise
            self._was_overtaken = True

    def _delete_unused_sidecars(self) -> None:
        try:
            delete_unused_sidecars(self.index_store, self.inputs.storage_options)
        except DataError as error:
            message = f"cannot determine which sidecars are unused, so all are kept: {error}"
            if read_tombstones(self.index_store):
                raise DataError(
                    f"the build is published, but it {message}. Then build again, because they can "
                    "hold erased rows"
                ) from None
            logger.warning("%s", message)

    def _run_phases(self) -> None:
        plan, store = self.plan, self.index_store
        if self.world_size > 1:
            self._waiter.leases.start_renewals()
            if self.rank == 0:
                # An earlier run's stored error would end this one before `check_edited_files`.
                store.delete_objects([f"{SCAN_DIRECTORY}/{plan.key}"])
        self._run_own_tasks(plan.digest_tasks)
        if has_scans := bool(self._list_pending_tasks(plan.tasks)):
            self._prepare_scan()
        with distributed.share_data_errors(plan, store, self.world_size, InvalidKeyError):
            if plan.group_lengths:
                self._groups.scan_groups(self.inputs, is_alone=self.world_size == 1)
            else:
                self._run_own_tasks(plan.tasks)
        if has_scans and self.world_size > 1 and self._is_published():
            self._was_overtaken = True
        elif self._waiter.is_leader:
            previous_files = self._prepare_scan()
            self._wait_for_tasks(plan.tasks)
            self._copy_and_publish(previous_files)
        else:
            tasks: Sequence[Task] = plan.tasks
            for phase, task_type in _KEYED_PHASES if plan.options.key_columns else _PHASES:
                self._run_own_tasks(tasks := self._receive_work(phase, task_type, tasks))
            tasks = self._copy_groups(self._receive_work("groups", list[GroupInput], tasks))
            if plan.is_detached:
                self._run_own_tasks(tasks := self._receive_work("reads", list[ReadBackTask], tasks))
            self._wait_until(self._is_published, tasks)

    def _prepare_scan(self) -> PreviousFiles:
        """Wait for the digests of the earlier files, and add what a scan needs to `inputs`."""
        if self._previous_files is None:
            plan, store = self.plan, self.index_store
            self._wait_for_tasks(plan.digest_tasks)
            with distributed.share_data_errors(plan, store, self.world_size):
                previous = read_previous_files(plan.previous_build, plan.digest_tasks, store)
            self.inputs = self.inputs._replace(
                previous_row_counts=previous.map_digests_to_row_counts(),
                erased_content=self._read_erased_content(previous),
                retired_names=read_retired_names(store),
            )
            self._previous_files = previous
        return self._previous_files

    def _run_orphaned_tasks(self, tasks: list[Task]) -> None:
        """Run unfinished tasks of other ranks."""
        plan, first, store = self.plan, tasks[0], self.index_store
        if isinstance(first, ScanTask):
            self._prepare_scan()
        with distributed.share_data_errors(plan, store, self.world_size, InvalidKeyError):
            if not (plan.group_lengths and isinstance(first, ScanTask | CopyTask)):
                self._run_tasks(tasks, tasks)
                return
            (all_groups,), path = distributed.assign_groups(plan, 1), first.files[0].path
            groups = [g for g in all_groups if any(task.files[0].path == path for task in g)]
            names = distributed.list_finished_tasks(store)
            changes: dict[str, Any] = {"groups": groups, "finished_names": names}
            with closing(replace(self._groups, **changes)) as builder:
                if isinstance(first, CopyTask):
                    builder.copy_groups([first.source], self.inputs)
                else:
                    builder.scan_groups(self.inputs, is_alone=False, keeps_rows=False)

    def _copy_groups(self, groups: Sequence[GroupInput]) -> list[CopyTask]:
        """Run this rank's copy tasks, and return those of all ranks."""
        tasks = [task for group in groups for task in group.list_tasks()]
        if self.plan.group_lengths:
            self._groups.copy_groups(groups, self.inputs)
        else:
            self._run_own_tasks(tasks)
        return tasks

    def _read_erased_content(self, previous: PreviousFiles) -> ErasedContent:
        with ExitStack() as resources:
            stores = [self.index_store]
            if (location := self.plan.previous_index) is not None:
                store = open_store(location, self.inputs.storage_options)
                stores.append(resources.enter_context(closing(store)))
            return read_erased_content(stores, previous.files)

    def _upload_withheld_sidecars(self, table: FileTable, summaries: Sequence[ScannedFile]) -> None:
        """Store those that jobs will read, once `check_takedowns` has accepted their files."""
        if withheld_files := find_withheld_files(self.plan, summaries):
            store, tombstones = self.index_store, read_tombstones(self.index_store)
            pairs = zip(table.files, summaries, strict=True)
            names = {s.sidecar_name for file, s in pairs if not is_file_erased(file, tombstones)}
            for name in names.intersection(withheld_files):
                scan_file(
                    withheld_files[name],
                    self.plan.options,
                    RowHasher({}),
                    self.data_store,
                    store,
                    select_sidecar_name=self.inputs.retired_names.select_name,
                )

    def _copy_and_publish(self, previous_files: PreviousFiles) -> None:
        plan, store, options = self.plan, self.index_store, self.inputs.storage_options
        layout = None
        with distributed.share_data_errors(plan, store, self.world_size):
            files, summaries = collect_files(plan, previous_files, store)
            if has_copy := plan.is_copy_certain or needs_copy(plan.options, summaries):
                files = set_copy_checksums(plan, files, summaries)
            build = plan.previous_build and plan.previous_build.find_build(store.location)
            check_dropped_files(build, files, plan.confirmation_key)
            table = self._create_file_table(previous_files, files, summaries)
            check_repeated_files(plan, table, summaries, previous_files, store)
            check = BuildCheck(plan, previous_files, table, summaries, store, options)
            check.check_takedowns(has_copy)

        def check_takedowns() -> None:
            with distributed.share_data_errors(plan, store, self.world_size):
                check.check_takedowns(has_copy)

        def check_build() -> None:
            check_takedowns()
            erase_copied_rows(store, options)
            check.check_objects(layout)

        try:
            if has_copy:
                layout, groups = plan_copy(plan, table.files, summaries, read_retired_names(store))
                write_group_manifests([GroupManifest(g.group, g.files) for g in groups], store)
                self._send_work("groups", groups)
                self._wait_for_tasks(self._copy_groups(groups))
                if plan.is_detached:
                    self._read_back_copy(layout, groups)
            else:
                self._upload_withheld_sidecars(table, summaries)
            publish_index(plan, table, summaries, layout, self._lookup_hash, store, check_build)
        except (CoordinationError, DataError):
            delete_incomplete_results(store)
            state = read_index_log(store).state
            if state != plan.log_state and state.plan_key != plan.key:
                check_takedowns()  # The copy so far can hold the rows of a concurrent takedown.
            raise
        check.inherit_takedowns()  # No record of `previous_index` stops this publication.

    def _read_back_copy(self, copy: CopyLayout, new_groups: Sequence[GroupInput]) -> None:
        """Check the groups that no detached build has checked."""
        plan, store = self.plan, self.index_store
        build = plan.previous_build and plan.previous_build.find_build(store.location)
        manifests = [GroupManifest(group.group, group.files) for group in new_groups]
        with distributed.share_data_errors(plan, store, self.world_size):
            if build and build.root.row_count and not build.root.is_detached:
                manifests += list_published_groups(store, self.inputs.storage_options)
        tasks = plan_read_back_tasks({m.group.key: m for m in manifests}.values(), plan.key)
        self._distribute_tasks("reads", tasks)
        with distributed.share_data_errors(plan, store, self.world_size):
            check_read_back(tasks, copy, store)

    def _create_file_table(
        self, previous: PreviousFiles, files: list[IndexedFile], summaries: Sequence[ScannedFile]
    ) -> FileTable:
        """Add the history to the results of `collect_files`."""
        build, prefix_digests = self.plan.previous_build, [s.prefix_digests for s in summaries]
        moves: list[RowMove] = []
        if not self.plan.options.key_columns:
            files, moves = mark_ambiguous_files(files, prefix_digests, previous)
        table = FileTable(
            self.plan.options,
            files,
            build.imported_fingerprint if build else "",
            previous.list_absent_files(files),
            deleted_ids=sorted(previous.deleted_ids.difference(file.file_id for file in files)),
            successor_ids=find_successor_ids(previous, files, prefix_digests),
            confirmation_count=previous.confirmation_count,
        )
        row_moves = self._find_moves(previous, table, prefix_digests)
        row_moves += list_assumed_moves(previous, table, row_moves)
        untracked_moves = [move for move in row_moves if not move.is_tracked]
        table.files = mark_edited_files(table.files, untracked_moves, previous)
        if build and build.root.is_unfinished:  # As in one first build, no row has moved.
            table.files = [structs.replace(file, is_edited=False) for file in table.files]
        table.moves = [*previous.moves, *moves, *row_moves]
        return apply_confirmation(table, self.plan.confirmation_key)

    def _find_moves(
        self, previous: PreviousFiles, table: FileTable, prefix_digests: Sequence[Sequence[int]]
    ) -> list[RowMove]:
        build, store = self.plan.previous_build, self.index_store
        if build and build.location == store.location:
            build = build.other_build
        if build:
            location = copy_credentials(build.location, self.inputs.previous_index)
            with closing(open_store(location, self.inputs.storage_options)) as source:
                copy_file_keys(source, store, (file.digest for file in table.absent_files))
                copy_samples(
                    source,
                    store,
                    (f for f in table.absent_files if f.file_id in previous.latest_row_counts),
                )
                copy_match_objects(source, store, build.table.match_hashes)
        search = MoveSearch(self.plan, previous, table.files, prefix_digests, store)
        self._compute_missing_keys(search)
        if self.plan.options.key_columns:
            join = KeyedMoveSearch(previous, table, store)
            return join.record_matches(self._look_up_rows(search, join.create_query).results)
        lookup = self._look_up_rows(search, search.create_query)
        self._distribute_tasks("searches", tasks := search.plan_tasks(lookup))
        return search.record_matches(tasks, table)

    def _look_up_rows(
        self, search: MoveSearch, create_query: Callable[[], LookupQuery]
    ) -> KeyLookup:
        """After damage, this rank repairs all keys, and repeats the lookup alone."""
        store, previous = self.index_store, self._prepare_scan()
        build = self.plan.previous_build and self.plan.previous_build.find_build(store.location)
        # No build has looked for equal `key_columns` in the files of two histories.
        is_reusable = not (previous.histories and self.plan.options.key_columns)
        tables = read_table_list(store, build.root.lookup_hash) if build and is_reusable else []
        run_phase: RunPhase = self._distribute_tasks
        for _ in range(_MAX_LOOKUP_COUNT):
            (lookup := KeyLookup(query := create_query(), tables, store)).run_phases(run_phase)
            if not lookup.is_damaged:
                self._lookup_hash = write_table_list(store, lookup.tables)
                return lookup
            if self.world_size > 1 and self._is_published():
                break
            delete_damaged_keys(store, {file.digest for file in query.files})
            self._run_tasks_alone("keys", search.plan_key_tasks())
            tables, run_phase = lookup.tables, self._run_tasks_alone
        raise CoordinationError(
            f"the lookup tables in {store.location} were deleted or damaged during the build; run "
            "this build again"
        )

    def _compute_missing_keys(self, search: MoveSearch) -> None:
        search.check_keys(self.inputs.erased_content.digests)
        tasks = None
        if self.world_size > 1:  # Other ranks may have read the tasks of an interrupted run.
            with suppress(CoordinationError, DataError):
                name = self._get_work_name("keys")
                tasks = read_task_results(name, self.index_store, list[KeyTask])
        is_resumed, tasks = tasks is not None, search.plan_key_tasks() if tasks is None else tasks
        self._distribute_tasks("keys", tasks)
        if is_resumed or not self.finished_names.isdisjoint(task.name for task in tasks):
            self._run_tasks_alone("keys", search.plan_key_tasks())  # They were lost since that run.

    def _run_tasks_alone(self, _phase: str, tasks: Sequence[Task]) -> None:
        self._run_tasks(tasks, tasks)

    def _distribute_tasks(self, phase: str, tasks: Sequence[Task]) -> None:
        self._send_work(phase, tasks)
        self._run_own_tasks(tasks)
        self._wait_for_tasks(tasks)

    def _get_work_name(self, phase: str) -> str:
        task_names = [task.name for task in self.plan.tasks]
        return f"{SCAN_DIRECTORY}/{compute_key(self.plan.key, task_names, phase)}"

    def _send_work(self, phase: str, items: Sequence[object]) -> None:
        """Pass what the leader has planned for `phase` to the other ranks."""
        if self.world_size > 1:
            self.index_store.write_object(self._get_work_name(phase), encode_object(items))

    def _receive_work(
        self, phase: str, item_type: type[list[Result]], earlier_tasks: Sequence[Task]
    ) -> list[Result]:
        """Wait for `_send_work`. Return no items once the index is published."""
        items, name = list[Result](), self._get_work_name(phase)

        def read_items() -> bool:
            try:
                items[:] = read_task_results(name, self.index_store, item_type)
            except CoordinationError:
                return self._is_published()
            return True

        self._wait_until(read_items, earlier_tasks)
        return items

    def _is_published(self) -> bool:
        return distributed.check_published_key(self.plan, self.index_store)

    def _wait_for_tasks(self, tasks: Sequence[Task]) -> None:
        if names := {task.name for task in tasks}:
            store = self.index_store

            def is_done() -> bool:
                if names <= distributed.list_finished_tasks(store):
                    return True
                if self._is_published():  # `_run_unless_published` accepts this.
                    raise CoordinationError("another rank has published this build")
                return False

            self._wait_until(is_done, tasks)

    def _wait_until(self, is_done: Callable[[], bool], tasks: Sequence[Task]) -> None:
        if self.world_size > 1:
            self._waiter.wait_until(is_done, tasks)

    def _list_pending_tasks(self, tasks: Sequence[Task]) -> list[Task]:
        own_tasks = distributed.list_own_tasks(self.plan, tasks, self.rank, self.world_size)
        return [task for task in own_tasks if task.name not in self.finished_names]

    def _run_own_tasks(self, all_tasks: Sequence[Task]) -> None:
        tasks = distributed.list_own_tasks(self.plan, all_tasks, self.rank, self.world_size)
        self._run_tasks(tasks, [task for task in tasks if task.name not in self.finished_names])

    def _run_tasks(self, tasks: Sequence[Task], pending_tasks: Sequence[Task]) -> None:
        if tasks:
            # Progress counts the bytes of data files.
            if not isinstance(tasks[0], TableTask | JoinTask | CandidateTask):
                self._runner.start_phase(count_bytes([tasks]), count_bytes([pending_tasks]))
            self._runner.run_tasks(run_task, pending_tasks, self.inputs)
