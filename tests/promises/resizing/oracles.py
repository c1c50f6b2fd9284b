"""The items that each step of each group must have."""

from bisect import bisect_right
from collections import defaultdict
from itertools import accumulate
from typing import NamedTuple

from tests.promises import records as static_records
from tests.promises.assignment_checks import list_whole_items
from tests.promises.resizing import records


class Cut(NamedTuple):
    """An expected step. `stop` identifies the position after it. `items` is None if unknown."""

    step: int
    items: list | None
    stop: object


class Oracle:
    """Cuts the items of the static reference into each group's steps."""

    def __init__(self, history):
        self._history, self._cuts = history, {None: Cut(-1, [], 0)}
        self.items = [item for batch in history.reference for item in batch.items]
        self.stops = list(accumulate(len(batch.items) for batch in history.reference))
        pairs = zip(self.stops, history.reference, strict=True)
        self.epoch_stops = [stop for stop, batch in pairs if batch.is_last_in_epoch]
        self._skipped_steps = {}  # By launch: those of the checkpoint that it has resumed.
        checkpoints = history.list_checkpoints()
        for entry in history.workers.values():
            launch_name = entry.start.launch_name
            if launch_name not in self._skipped_steps:
                rollbacks = [
                    r for r in history.select(static_records.RolledBack) if r.time < entry.time
                ]
                self._skipped_steps[launch_name] = self._list_skipped_steps(rollbacks, checkpoints)

    def get_cut(self, key):
        """Return step `key[1]` of the group `key[0]`. At the job's end, it has no items."""
        missing = []
        while key not in self._cuts:
            missing.append(key)
            key = self._history.get_parent_key(key)
        for next_key in reversed(missing):
            self._cuts[next_key], key = self._cut_step(self._cuts[key], next_key[0]), next_key
        return self._cuts[key]

    def get_skipped_steps(self, group_id):
        return self._skipped_steps[self._history.groups[group_id].launch_name]

    def _get_size(self, group_id):
        history = self._history
        if not (target := history.job.batch_size_target):
            return history.start.global_batch_size
        unit = history.groups[group_id].world_size * history.multiple_of
        return min(range(unit, target + unit + 1, unit), key=lambda n: (abs(n - target), -n))

    def _list_skipped_steps(self, rollbacks, checkpoints):
        """A rollback keeps the skips that its target has inherited."""
        if not rollbacks:
            return set()
        *earlier, last = rollbacks
        target = checkpoints[last.checkpoint_id]
        earlier = [
            r
            for r in earlier
            if r.time < target.commit_time or r.checkpoint_id == last.checkpoint_id
        ]
        return {*last.skipped_steps, *self._list_skipped_steps(earlier, checkpoints)}

    def _cut_step(self, previous, group_id):
        history, start, step = self._history, previous.stop, previous.step + 1
        if history.job.batch_size_target:
            size = self._get_size(group_id)
            stop = min([start + size, *(stop for stop in self.epoch_stops if stop > start)])
            stop = min(stop, len(self.items))
            return Cut(step, self.items[start:stop], stop)
        while step in self.get_skipped_steps(group_id):
            step += 1
        if step >= len(self.stops):
            return Cut(step, [], len(self.items))
        return Cut(step, history.reference[step].items, self.stops[step])


class ObservedOracle(Oracle):
    """For a mixture that no reference repeats. Its *versions* begin at the `RowsChanged` records.

    A version's items are those of its complete steps. All groups must cut their steps from that one
    sequence, and `check_changed_rows` compares the result with the corpus.
    """

    def __init__(self, history):
        super().__init__(history)
        self._cuts[None] = Cut(-1, [], (0, -1))
        times, self._versions = [record.time for record in history.select(records.RowsChanged)], {}
        for entry in history.workers.values():
            self._versions.setdefault(entry.start.launch_name, bisect_right(times, entry.time))
        items, replica_count = defaultdict(dict), history.start.replica_count
        for (group_id, _), members in history.collect_batches().items():
            ranks = {member // replica_count: batch for member, batch in members.items() if batch}
            if len(ranks) == history.groups[group_id].world_size:
                version, step_items = self.get_version(group_id), list_whole_items(ranks.values())
                items[version].update(
                    {i.slot: i for i in step_items if i.slot not in items[version]}
                )
                if ranks[0].is_last_in_epoch:
                    self.epoch_stops.append((version, step_items[-1].slot))
        self._items = {v: sorted(d.values(), key=lambda item: item.slot) for v, d in items.items()}

    def get_version(self, group_id):
        return self._versions[self._history.groups[group_id].launch_name]

    def _cut_step(self, previous, group_id):
        version, step, size = (
            self.get_version(group_id),
            previous.step + 1,
            self._get_size(group_id),
        )
        while step in self.get_skipped_steps(group_id):
            step += 1
        items = self._items.get(version, [])
        start = bisect_right(items, previous.stop[1], key=lambda item: item.slot)
        items = items[start : start + size]
        stop = (version, items[-1].slot) if items else previous.stop
        return Cut(step, items if len(items) == size or stop in self.epoch_stops else None, stop)
