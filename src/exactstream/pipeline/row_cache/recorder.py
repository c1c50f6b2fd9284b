"""Keeps a copy of each prefetched row until it is consumed, for the next checkpoint's cache."""

import pickle
import threading
from collections import defaultdict, deque
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np

from exactstream.checkpoint.row_cache import MAX_ROUND_COUNT, CheckRow
from exactstream.order.queues import CURSOR, TOKEN_OFFSET
from exactstream.order.ragged import EMPTY_INTEGERS, expand_ranges, extend_array
from exactstream.order.sequencer import Sequencer
from exactstream.order.shuffle import IntArray
from exactstream.order.steps import StepBoundary
from exactstream.pipeline.row_cache.chunks import LayoutKeys

# The rows of `_RecordedTask.fields`. A queue's *generation* changes whenever a new pass or a tail
# replaces its positions. It is 0 at first, and then 1 + the slot of the change.
_QUEUE_ID, _GENERATION, _INDEX, _SPLIT_ID, _SOURCE_INDEX, _POSITION, _ROW_ID, _LENGTH, _VALUE = (
    range(9)
)
_KEPT_STEP_COUNT = 4  # Behind the consumer, which may save a checkpoint after an earlier batch.
_PAUSE_STEP_COUNT = 4096  # After the copies have exceeded their memory.


class _RecordedTask(NamedTuple):
    fields: IntArray  # A column per row. `_VALUE` is an index into the values.
    layout_keys: dict[int, int]  # By source index.
    pickled_values: bytes  # Never leaves this process.


class UpcomingRow(NamedTuple):
    round_offset: int  # After about this many rounds, the split needs the row.
    source_index: int
    layout_key: int
    position: int
    row_id: int
    value: Any


class RowSnapshot(NamedTuple):
    """The recorded rows at the time of a checkpoint. It refers to nothing that changes."""

    boundary: StepBoundary
    generations: IntArray  # By queue, at the boundary.
    tasks: list[_RecordedTask]
    split_count: int
    item_length: int

    def iterate_unconsumed(self) -> Iterator[IntArray]:
        """Yield for each task the columns of `fields` that are not behind the boundary."""
        cursors = extend_array(self.boundary.cursors.values[:, CURSOR], len(self.generations))
        for task in self.tasks:
            queue_ids, generations, indices = task.fields[: _INDEX + 1]
            ages = self.generations[queue_ids] - generations
            yield ((ages < 0) | ((ages == 0) & (indices >= cursors[queue_ids]))).nonzero()[0]

    def list_upcoming_rows(self) -> dict[int, list[UpcomingRow]]:
        """Return, by split ID, the rows of up to `MAX_ROUND_COUNT` rounds after the boundary."""
        token_offsets = self.boundary.cursors.values[:, TOKEN_OFFSET].tolist()
        unit_counts = {(i, self.generations.item(i)): -n for i, n in enumerate(token_offsets)}
        splits: defaultdict[int, list[UpcomingRow]] = defaultdict(list)
        for task, columns in zip(self.tasks, self.iterate_unconsumed(), strict=True):
            values = None
            for fields in task.fields[:, columns].T.tolist():
                queue_id, generation, _, split_id, source, position, row_id, length, index = fields
                delay = max(0, generation - self.boundary.slot) // self.split_count
                unit_count = unit_counts.get((queue_id, generation), delay * self.item_length)
                unit_counts[queue_id, generation] = unit_count + length
                if (offset := max(0, unit_count) // self.item_length) < MAX_ROUND_COUNT:
                    values = values or pickle.loads(task.pickled_values)
                    key = task.layout_keys[source]
                    row = UpcomingRow(offset, source, key, position, row_id, values[index])
                    splits[split_id].append(row)
        return splits


class RowRecorder:
    """The prefetch thread records rows, and any thread may call `create_snapshot`.

    Attributes:
        check_rows: By source index, a row that shows whether a later transform gives equal tokens.
        byte_count: The memory of the copies.
    """

    def __init__(self, sequencer: Sequencer, keys: LayoutKeys, max_bytes: float) -> None:
        self.check_rows: dict[int, CheckRow] = {}
        self.byte_count = 0
        self._shape = (sequencer.split_count, sequencer.buffer.item_length)
        self._keys = keys
        self._max_bytes = max_bytes
        self._lock = threading.Lock()
        self._tasks: list[_RecordedTask] = []
        self._generations = self._oldest_generations = EMPTY_INTEGERS
        self._replacements: deque[tuple[int, IntArray]] = deque()  # Since `_oldest_generations`.
        self._boundaries = deque([sequencer.start])
        self._restart_step = 0

    @property
    def is_paused(self) -> bool:
        return self._boundaries[-1].step < self._restart_step

    def record_rows(
        self,
        sequencer: Sequencer,
        queue_ids: IntArray,
        counts: IntArray,
        row_fields: Sequence[IntArray],
        pickled_values: bytes,
    ) -> None:
        """Record the next `counts[i]` rows of each queue, before the sequencer gets their results.

        Args:
            row_fields: Each row's ID, its length in the buffer's units, and the index of its value
                in `pickled_values`, or -1 to leave the row out.
        """
        queues, sources = sequencer.queues, sequencer.schedule.phase.sources
        indices = sequencer.buffer.get_stop_indices()[queue_ids]
        source_indices, columns = np.divmod(queues.get_cells(queue_ids), len(sequencer.split_ids))
        generations = extend_array(self._generations, len(queues))
        fields = np.stack(
            [
                queue_ids.repeat(counts),
                generations[queue_ids].repeat(counts),
                expand_ranges(indices, counts),
                sequencer.split_ids[columns].repeat(counts),
                source_indices.repeat(counts),
                queues.list_positions(queue_ids, indices, counts),
                *row_fields,
            ]
        )
        keys = {index: self._keys.get_key(sources[index]) for index in set(source_indices.tolist())}
        task = _RecordedTask(fields[:, fields[_VALUE] >= 0], keys, pickled_values)
        with self._lock:
            self._generations = generations
            self._tasks.append(task)
            self.byte_count += _measure_task(task)
            if self.byte_count > self._max_bytes:  # A cache with gaps would save no reads.
                self._tasks, self.byte_count = [], 0
                self._restart_step = self._boundaries[-1].step + _PAUSE_STEP_COUNT

    def replace_queues(self, queue_ids: IntArray, slot: int) -> None:
        """Note that the queues have other positions from `slot` on."""
        if len(queue_ids):
            with self._lock:
                self._generations = extend_array(self._generations, int(queue_ids.max()) + 1)
                self._generations[queue_ids] = slot + 1
                self._replacements.append((slot + 1, queue_ids))

    def release_rows(self, boundary: StepBoundary) -> None:
        """Drop the copies of the rows that were consumed some steps before `boundary`."""
        boundaries, old_boundary = self._boundaries, None
        if boundary.step > boundaries[-1].step:
            boundaries.append(boundary)
        while boundaries[0].step <= boundary.step - _KEPT_STEP_COUNT:
            old_boundary = boundaries.popleft()
        if old_boundary is None or not (self._tasks or self._replacements):
            return
        snapshot = self.create_snapshot(old_boundary)
        pairs = zip(snapshot.tasks, snapshot.iterate_unconsumed(), strict=True)
        tasks = [task for task, columns in pairs if len(columns)]
        with self._lock:
            self._tasks, self._oldest_generations = tasks, snapshot.generations
            while self._replacements and self._replacements[0][0] <= old_boundary.slot:
                self._replacements.popleft()
        self.byte_count = sum(map(_measure_task, tasks))

    def create_snapshot(self, boundary: StepBoundary) -> RowSnapshot:
        with self._lock:
            queue_count = max(len(self._generations), len(boundary.cursors.values))
            generations = extend_array(self._oldest_generations, queue_count).copy()
            for generation, queue_ids in self._replacements:
                if generation <= boundary.slot:
                    generations[queue_ids] = generation
            return RowSnapshot(boundary, generations, list(self._tasks), *self._shape)


def _measure_task(task: _RecordedTask) -> int:
    return task.fields.nbytes + len(task.pickled_values)
