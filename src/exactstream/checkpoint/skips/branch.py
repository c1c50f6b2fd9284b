"""One sequence of runs from a checkpoint, whose order gives skipped steps their rows."""

from collections.abc import Callable, Iterable, Iterator
from itertools import pairwise, takewhile, zip_longest

from msgspec.structs import replace

from exactstream.checkpoint.manifest import Manifest
from exactstream.checkpoint.records import CheckpointEntry, Skip
from exactstream.checkpoint.retained import find_manifest
from exactstream.checkpoint.skips.skipped_rows import (
    LoggedRun,
    RunOrder,
    SkipDefinition,
    SkipStore,
    describe_functions,
)
from exactstream.checkpoint.weight_requests import may_have_late_change
from exactstream.order.changes import find_weight_step
from exactstream.order.comparison import ALL_STEPS, have_same_rows
from exactstream.order.live_weights import WeightChange
from exactstream.order.state import Samples, get_next_step


class Branch:
    """Consecutive runs from the checkpoint with `manifest`, starting with the run that saved it.

    `entries` has that checkpoint, and then the one that each later run resumed. `orders` has the
    orders of the first of these runs. `read_samples` takes the index of one, and source names.
    `find_last_lineage` returns the lineage ID of the last run, if it is known.

    Attributes:
        runs: The order at the first checkpoint, and each later change of it.
        run_number: That of the last run.
    """

    def __init__(
        self,
        skip_store: SkipStore,
        manifest: Manifest,
        entries: list[CheckpointEntry],
        orders: list[RunOrder],
        run_number: int,
        read_samples: Callable[[int, set[str]], Samples],
        find_last_lineage: Callable[[], str | None],
    ) -> None:
        self.entries, self.run_number = entries, run_number
        self._skip_store, self._manifest = skip_store, manifest
        self._entry, *self._resumed_entries = entries
        self.runs: list[RunOrder] = []
        self._run_entries: list[CheckpointEntry] = []  # The checkpoint that each of `runs` resumed.
        self._run_indices: list[int] = []  # Of each of `runs` in `orders`.
        self._read_samples, self._find_last_lineage = read_samples, find_last_lineage
        for index, (resumed, run) in enumerate(zip(entries, orders, strict=False)):
            if resumed.checkpoint_id == self._entry.checkpoint_id:
                self.runs, self._run_entries, self._run_indices = [run], [self._entry], [index]
            elif _get_order(run) != _get_order(self.runs[-1]):
                run = replace(run, previous_stop_step=self._find_stop_step(resumed))
                self.runs.append(replace(run, previous_stop_epoch=resumed.stop_epoch))
                self._run_entries.append(resumed)
                self._run_indices.append(index)

    def has_same_order(self, other: "Branch", stop_step: int) -> bool:
        """Return whether both branches are certain to have the same rows before `stop_step`."""
        if self._has_other_weights(other._read_weight_changes(), stop_step):
            return False
        bounds = sorted({run.step for run in (*self.runs, *other.runs)} | {stop_step})
        pairs = zip(self.runs, other.runs, strict=False)
        common_count = len(list(takewhile(lambda pair: pair[0] == pair[1], pairs)))
        for start, stop in pairwise(bounds):
            own, *runs = (_select_runs(branch.runs, stop)[-1] for branch in (self, other))
            compared_stop = stop
            for run in (*self.runs[common_count:], *other.runs[common_count:]):
                if run.step == start:  # Even a run that saved without a step can have moved rows.
                    runs.append(run)
                elif run.step == stop:
                    compared_stop = max(compared_stop, run.previous_stop_step or stop_step)
            if not all(self._have_same_rows(own, r, range(start, compared_stop)) for r in runs):
                return False
        other_runs = _select_runs(other.runs, stop_step)
        return not self._has_other_functions(
            other_runs, other._iterate_samples(other_runs), stop_step
        )

    def list_skips(self) -> list[Skip]:
        """Return the skips with which any run of the branch started."""
        return [skip for resumed in self._resumed_entries for skip in resumed.skips]

    def has_rows_of_skip(self, skip: Skip, stop_step: int) -> bool:
        """Return whether `skip` names the rows that its steps before `stop_step` had here."""
        stop, definition = min(skip.stop, stop_step), self._skip_store.read_definition(skip)
        skip_runs = definition.runs
        if entries := [resumed for resumed in self._resumed_entries if resumed.step < stop]:
            skips = entries[-1].skips
            was_applied = any(s.key == skip.key and s.start < stop <= s.stop for s in skips)
        else:
            is_inherited = skip_runs[0].step < self._entry.step
            was_applied = is_inherited or skip.is_omitted(self._manifest.state)
        return was_applied or (
            _select_runs(self.runs, stop) == _select_runs(skip_runs, stop)
            and not self._has_other_weights(definition.weight_changes, stop)
            and not self._has_other_functions(
                _select_runs(skip_runs, stop), definition.samples, stop
            )
        )

    def define_skip(self, start: int, stop: int) -> SkipDefinition:
        """Describe steps of this branch. Their replay starts at the last change before them."""
        runs, first_run_index, origin = _select_runs(self.runs, stop), 0, self._manifest
        for index in reversed(range(1, len(_select_runs(runs, start + 1)))):
            if manifest := find_manifest(self._skip_store.store, self._run_entries[index]):
                origin, first_run_index = manifest, index
                break
        saved_sources, state = self._manifest.state.phase.settings_by_name, origin.state
        added_names = tuple(n for n in state.phase.settings_by_name if n not in saved_sources)
        checkpoint_id = self._entry.checkpoint_id
        definition = SkipDefinition(
            start, stop, checkpoint_id, runs, first_run_index, state, origin.settings, added_names
        )
        samples, logged_runs = (
            tuple(self._iterate_samples(runs)),
            self._list_logged_runs(start, stop),
        )
        if changes := self._read_weight_changes():
            is_late = may_have_late_change(self._skip_store.store, changes, self.run_number)
            definition = replace(
                definition, weight_changes=tuple(changes), has_late_weights=is_late
            )
        return replace(definition, samples=samples, logged_runs=logged_runs)

    def _read_weight_changes(self) -> list[WeightChange]:
        if not any(run.settings.is_mixture for run in self.runs):
            return []
        number = self._manifest.state.phase.live_weights.number
        return self._skip_store.read_weight_changes(number, self.run_number)

    def _has_other_weights(self, changes: Iterable[WeightChange], stop_step: int) -> bool:
        """Return whether a live change that only one side has can precede `stop_step`."""
        has_schedule_steps = any(run.settings.is_elastic for run in self.runs)
        own, other = (
            {(c.number, c.step or 0) for c in x} for x in (self._read_weight_changes(), changes)
        )
        first_number = self._manifest.state.phase.live_weights.number + 1
        return any(
            number >= first_number and (has_schedule_steps or step < stop_step)
            for number, step in own ^ other
        )

    def _list_logged_runs(self, start: int, stop: int) -> tuple[LoggedRun, ...]:
        logged_runs = []
        for index, (entry, saved) in enumerate(zip_longest(self.entries, self.entries[1:])):
            if max(start, entry.step) < min(stop, saved.step if saved else stop):
                lineage_id = entry.lineage_id  # The first run has saved `entry`.
                if index:
                    lineage_id = saved.lineage_id if saved else self._find_last_lineage()
                item_number = entry.item_number if lineage_id == entry.lineage_id else 0
                logged_runs.append(LoggedRun(entry.step, lineage_id, item_number))
        return tuple(logged_runs)

    def _has_other_functions(
        self, other_runs: list[RunOrder], other_samples: Iterable[Samples], stop_step: int
    ) -> bool:
        """Return whether a sample row shows that equal settings stand for other functions."""
        runs = _select_runs(self.runs, stop_step)
        own = _map_outcomes(runs, self._iterate_samples(runs))
        other = _map_outcomes(other_runs, other_samples)
        return any(own[key] != other[key] for key in own.keys() & other.keys())

    def _iterate_samples(self, runs: list[RunOrder]) -> Iterator[Samples]:
        saved_keys, saved_names = (
            describe_functions(self._manifest.settings),
            self._manifest.state.samples,
        )
        keys = {name: key for name, key in saved_keys.items() if name in saved_names}
        for index, run in zip(self._run_indices, runs, strict=False):
            run_keys = describe_functions(run.settings)
            names = {name for name, key in run_keys.items() if keys.get(name) != key}
            yield (samples := self._read_samples(index, names) if names else {})
            keys = {n: key for n, key in run_keys.items() if n in samples or n not in names}

    def _have_same_rows(self, first: RunOrder, second: RunOrder, steps: range) -> bool:
        first_skips, second_skips = (
            {skip.to_deferred(steps.start) for skip in run.withheld_skips}
            for run in (first, second)
        )
        if any(skip.withheld_step < steps.stop for skip in first_skips ^ second_skips):
            return False
        if any(run.settings.is_elastic for run in self.runs):  # Later runs keep its schedule steps.
            steps = ALL_STEPS
        return have_same_rows(first.settings, second.settings, self._manifest.state, steps)

    def _find_stop_step(self, entry: CheckpointEntry) -> int | None:
        """Return the `previous_stop_step` of a run that resumes `entry` after `runs[-1]`."""
        if (manifest := find_manifest(self._skip_store.store, entry)) is None:
            return None
        state = manifest.state
        if state.phase.order_version < 3 or state.has_ended:
            return None
        run, last_step = self.runs[-1], state.step - 1
        # A resume applies its first step's weights, and `drop_last` uses the next batch size.
        if run.step == state.step or (run.settings.drop_last and state.is_at_epoch_start):
            last_step = get_next_step(state.omitted_steps, state.step)
        return find_weight_step(run.settings, state.phase, last_step) + 1


def _map_outcomes(runs: list[RunOrder], samples: Iterable[Samples]) -> dict[object, object]:
    """Return what decides each sample row's items, by the step from which its run applies."""
    return {
        (run.step, name, o.row_id): (
            o.error_type is None,
            o.is_filtered,
            o.token_digest or o.digest,
        )
        for run, run_samples in zip(runs, samples, strict=False)
        for name, outcomes in run_samples.items()
        for o in outcomes
    }


def _get_order(run: RunOrder) -> tuple[object, ...]:
    return run.settings, run.exclusions, run.withheld_skips


def _select_runs(runs: Iterable[RunOrder], stop_step: int) -> list[RunOrder]:
    return [run for run in runs if run.step < stop_step]
