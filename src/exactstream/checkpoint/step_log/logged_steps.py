"""Reads past steps from the step log, without the data files or the transform."""

from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from exactstream.checkpoint.step_log.lineage_store import LineageStore
from exactstream.errors import CheckpointError
from exactstream.order import step_rows
from exactstream.order.settings import JobSettings
from exactstream.order.shuffle import IntArray
from exactstream.order.state import JobState, Phase
from exactstream.step_log.positions import Position, StepExtent, cut_step
from exactstream.step_log.rows import describe_items

ReadRowIds = Callable[[JobSettings, Phase, int, IntArray], IntArray | None]
"""Takes a source index and positions of its pass. Returns None without that source's build."""


class StepReader:
    """Follows a run with the settings of `lineage` from its position, which starts `step`.

    Raises:
        CheckpointError: The log lacks an item, because it is shorter, has expired or is damaged.
    """

    def __init__(self, lineage: LineageStore, step: int) -> None:
        self.position = Position(lineage.lineage_id, step, lineage.item_number)
        self._lineage = lineage
        self._logs = lineage.iterate_logs()
        if (log := next(self._logs, None)) is None:
            raise CheckpointError(f"step log {lineage.lineage_id} lacks item {lineage.item_number}")
        self.log = log
        if not lineage.item_number and self.log.base_state.step != step:
            raise CheckpointError(f"step log {lineage.lineage_id} does not start at step {step}")

    def iterate_steps(self, stop_step: int) -> Iterator[StepExtent]:
        """Yield the steps before `stop_step` or the job's end. `log` has the last one's items."""
        while self.position.step < stop_step and self.position.item_number != self.log.end_item:
            self.log.release_items(self.position.item_number)
            extent = self._cut_next_step()
            if extent.step >= stop_step:  # The steps before it are omitted.
                self.position = Position(self.log.lineage_id, stop_step, extent.start_item)
            else:
                self.position = extent.next_position
                yield extent

    def _cut_next_step(self) -> StepExtent:
        log, job = self.log, self._lineage.settings
        while (extent := cut_step(log, job, self.position)) is None and next(self._logs, None):
            pass
        # The items of the log's last step are known, although `drop_last` may drop the next ones.
        if extent := extent or cut_step(log, replace(job, drop_last=False), self.position):
            return extent
        raise CheckpointError(f"step log {log.lineage_id} ends at item {log.head_item}")

    def create_state(self) -> JobState:
        return self.log.create_state(self.position.item_number, self.position.step)


class LoggedSteps(NamedTuple):
    """Consecutive steps that have items.

    Attributes:
        fragments: By source name, the matrix of `order.step_rows`.
        item_numbers: By source name, the item of each fragment.
        state: That after the last step.
    """

    extents: list[StepExtent]
    fragments: dict[str, IntArray]
    item_numbers: dict[str, IntArray]
    state: JobState


def read_logged_steps(
    lineage: LineageStore, first_step: int, steps: range, read_row_ids: ReadRowIds
) -> LoggedSteps | None:
    """Return those of `steps` that the job has, or None if the log or an index is unavailable.

    The first two arguments are those of `StepReader`.
    """
    extents: list[StepExtent] = []
    # By source index and pass: a phase of that pass, and the item numbers and matrix of each part.
    passes: dict[tuple[int, tuple[int, int]], tuple[Phase, list[tuple[IntArray, IntArray]]]] = {}
    try:
        reader = StepReader(lineage, first_step)
        for extent in reader.iterate_steps(steps.stop):
            if extent.step in steps and extent.start_item < extent.stop_item:
                extents.append(extent)
                for phase, index, numbers, matrix in describe_items(reader.log, extent):
                    key = (index, phase.sources[index].pass_key)
                    passes.setdefault(key, (phase, []))[1].append((numbers, matrix))
    except CheckpointError:
        return None
    matrices, item_numbers = defaultdict(list), defaultdict(list)
    for (index, _), (phase, parts) in passes.items():
        numbers, matrix = map(np.concatenate, zip(*parts, strict=True))
        if lineage.settings.packing is None:
            row_ids = read_row_ids(lineage.settings, phase, index, matrix[:, step_rows.ROW_ID])
            if row_ids is None:
                return None
            matrix[:, step_rows.ROW_ID] = row_ids
        matrices[name := phase.sources[index].settings.name].append(matrix)
        item_numbers[name].append(numbers)
    return LoggedSteps(
        extents,
        {name: np.concatenate(parts) for name, parts in matrices.items()},
        {name: np.concatenate(parts) for name, parts in item_numbers.items()},
        reader.create_state(),
    )
