"""Checks a build against what other commands have done to its location since it began."""

from collections.abc import Sequence
from dataclasses import dataclass

from exactstream.errors import CoordinationError
from exactstream.index.build_plan import BuildPlan
from exactstream.index.file_identity import PreviousFiles
from exactstream.index.file_table import FileTable
from exactstream.index.layout import CopyLayout
from exactstream.index.scan import ScannedFile
from exactstream.index.shuffled.objects import list_block_table_names, list_finished_block_tables
from exactstream.index.sidecars import list_sidecar_names
from exactstream.index.takedown import inherit_tombstones
from exactstream.index.takedown_check import check_edited_files, check_sidecars
from exactstream.index.tombstone_list import is_file_erased, read_tombstones
from exactstream.storage import StorageOptions, Store


@dataclass
class BuildCheck:
    """Rank 0's checks of a scanned build. Each can be repeated."""

    plan: BuildPlan
    previous: PreviousFiles
    table: FileTable
    summaries: Sequence[ScannedFile]
    store: Store
    options: StorageOptions | None

    def inherit_takedowns(self) -> None:
        if self.plan.previous_index is not None:
            inherit_tombstones(self.store, self.table, self.plan.previous_index, self.options)

    def check_takedowns(self, has_copy: bool) -> None:
        """Raise `DataError` if the build would restore an erased row."""
        self.inherit_takedowns()
        self.table.deleted_ids += check_edited_files(
            self.plan, self.previous, self.table, self.summaries, self.store, self.options
        )
        if not has_copy:
            check_sidecars(self.table.files, self.summaries, read_tombstones(self.store))

    def check_objects(self, copy: CopyLayout | None) -> None:
        """Raise `CoordinationError` if an object that jobs would read is missing."""
        if copy:
            names = {name for group in copy.groups for name in list_block_table_names(group)}
            names -= list_finished_block_tables(self.store)
        else:
            tombstones = read_tombstones(self.store)
            pairs = zip(self.table.files, self.summaries, strict=True)
            names = {s.sidecar_name for file, s in pairs if not is_file_erased(file, tombstones)}
            names -= {"", *list_sidecar_names(self.store)}
        if names:
            raise CoordinationError(
                f"{len(names)} object(s) of this build were deleted from {self.store.location}, "
                f"such as {min(names)}; run this build again"
            )
