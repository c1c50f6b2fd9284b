"""Checks a build against what other commands have done to its location since it began."""

from collections.abc import Collection, Sequence
from contextlib import closing
from dataclasses import dataclass

from exactstream.errors import CoordinationError
from exactstream.index.building.build_plan import BuildPlan
from exactstream.index.building.scan import ScannedFile
from exactstream.index.building.sidecars import list_usable_sidecars
from exactstream.index.deletion.takedown import inherit_tombstones, list_absent_ids
from exactstream.index.deletion.takedown_check import (
    UncheckedTombstones,
    check_edited_files,
    check_sidecars,
)
from exactstream.index.deletion.tombstone_list import (
    is_file_erased,
    read_tombstones,
    select_missing_tombstones,
)
from exactstream.index.file_table import FileTable
from exactstream.index.history.file_identity import PreviousFiles
from exactstream.index.history.recovery import recover_build
from exactstream.index.layout import CopyLayout, get_copy_name
from exactstream.index.retired_names import read_retired_names
from exactstream.index.shuffled.objects import list_block_table_names, list_finished_block_tables
from exactstream.storage import StorageOptions, Store, open_store


@dataclass
class BuildCheck:
    """Rank 0's checks of a scanned build. Each can be repeated."""

    plan: BuildPlan
    previous: PreviousFiles
    table: FileTable
    summaries: Sequence[ScannedFile]
    store: Store
    options: StorageOptions | None

    def inherit_takedowns(self, checked_ids: Collection[int] = ()) -> None:
        if (location := self.plan.previous_index) is not None:
            deferred_ids = list_absent_ids(self._find_own_table()).difference(checked_ids)
            inherit_tombstones(self.store, self.table, location, self.options, deferred_ids)

    def _find_own_table(self) -> FileTable | None:
        build = self.plan.previous_build
        return build.find_table(self.store.location) if build else None

    def _list_unshared_tombstones(self) -> list[UncheckedTombstones]:
        """Each location's builds were checked without the takedowns that only the other has."""
        if self.plan.previous_index is None or not (own_table := self._find_own_table()):
            return []
        with closing(open_store(self.plan.previous_index, self.options)) as other_store:
            own, other = read_tombstones(self.store), read_tombstones(other_store)
            pairs = [(select_missing_tombstones(own, other), own_table)]
            if missing := select_missing_tombstones(other, own):
                pairs.append((missing, recover_build(other_store, allow_damaged_index=True)[1]))
        return [
            UncheckedTombstones(tombstones, table.files, table.moves) for tombstones, table in pairs
        ]

    def check_takedowns(self, has_copy: bool) -> None:
        """Raise `DataError` if the build would restore an erased row."""
        self.inherit_takedowns()
        unshared = self._list_unshared_tombstones()
        check_edited_files(
            self.plan, self.previous, self.table, self.summaries, self.store, self.options, unshared
        )
        if checked_ids := {file_id for entry in unshared for file_id in entry.tombstones}:
            self.inherit_takedowns(checked_ids)
        if not has_copy:
            check_sidecars(self.table.files, self.summaries, read_tombstones(self.store))

    def check_objects(self, copy: CopyLayout | None) -> None:
        """Raise `CoordinationError` if an object that jobs would read is missing or retired."""
        if copy:
            is_retired = read_retired_names(self.store).contains_name
            names = {name for group in copy.groups for name in list_block_table_names(group)}
            names -= list_finished_block_tables(self.store)
            names.update(get_copy_name(g.key, 0) for g in copy.groups if is_retired(g.key))
        else:
            tombstones = read_tombstones(self.store)
            pairs = zip(self.table.files, self.summaries, strict=True)
            names = {s.sidecar_name for file, s in pairs if not is_file_erased(file, tombstones)}
            names -= {"", *list_usable_sidecars(self.store)}
        if names:
            raise CoordinationError(
                f"{len(names)} object(s) of this build were deleted from {self.store.location}, "
                f"such as {min(names)}; run this build again"
            )
