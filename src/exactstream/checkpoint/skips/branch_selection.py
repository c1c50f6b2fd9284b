"""Selects the run whose order gives skipped steps their rows: the last one that reached them."""

import sys
from datetime import UTC, datetime
from functools import cache, partial
from itertools import count, takewhile

from exactstream.checkpoint.log import find_record
from exactstream.checkpoint.manifest import Manifest
from exactstream.checkpoint.records import CheckpointEntry, LogRecord, find_fork_record
from exactstream.checkpoint.skips.branch import Branch
from exactstream.checkpoint.skips.past_runs import (
    PastRun,
    find_delivered_step,
    find_diverged_group,
    find_lineage_id,
    find_unskipped_step,
    list_past_runs,
    list_recent_runs,
    read_progress,
)
from exactstream.checkpoint.skips.run_orders import RunOrderReader
from exactstream.checkpoint.skips.skipped_rows import SkipStore
from exactstream.errors import ConfigurationError, DamagedCheckpointError
from exactstream.order.comparison import find_differing_step
from exactstream.order.settings import JobSettings


class BranchSelector:
    """The branches from the checkpoint `entry`, as of the record `last`.

    `loader_settings` are those of a run that is about to resume `entry`.
    """

    def __init__(
        self,
        skip_store: SkipStore,
        last: LogRecord,
        entry: CheckpointEntry,
        manifest: Manifest,
        loader_settings: JobSettings | None = None,
    ) -> None:
        self._skip_store, self._entry, self._manifest = skip_store, entry, manifest
        self._last: LogRecord | None = last
        self._past_runs = list_past_runs(skip_store.store, last, entry)
        self._runs = list_recent_runs(self._past_runs, entry.step)
        self._orders = RunOrderReader(skip_store, last, self._runs, manifest, loader_settings)
        self._read_progress = cache(partial(read_progress, skip_store))

    def ignore_upgraded_runs(self) -> None:
        """Select only runs before format 3. All others started after any skip of such a format."""
        first, *later = self._past_runs
        upgraded = (r.record.number for r in later if getattr(r.record, "settings", None))
        stop_number = next(upgraded, sys.maxsize)
        self._last = None
        self._past_runs = [first, *(run for run in later if run.record.number < stop_number)]
        self._runs = list_recent_runs(self._past_runs, self._entry.step)

    def select_branch(self, steps: range, run_number: int | None = None) -> Branch:
        """Return the branch of the run `run_number`, or else of the last run that reached `steps`.

        Raises:
            ConfigurationError: Several runs may be that one, and their orders differ.
        """
        if run_number is not None:
            return self._create_branch(self._get_run(run_number), steps)
        runs = self.list_candidates(steps) or [self._select_default_run(steps)]
        branches = {run: self._create_branch(run, steps) for run in runs}
        # The replay needs the selected run's arguments, so prefer the newest that have worked.
        trained = (run for run in runs if self._read_progress(run).consumed_step > run.resumed.step)
        branch = branches.pop(next(trained, runs[-1]))
        store, checkpoint_id = self._skip_store.store, self._entry.checkpoint_id
        last_number = runs[0].record.number
        if not all(branch.has_same_order(other, steps.stop) for other in branches.values()):
            cause = (
                "runs with different settings may each have been the last to deliver one of those "
                "steps"
            )
        elif group := find_diverged_group(store, self._last, self._past_runs, last_number):
            cause = (
                f"with ElasticBatchSize, run {group.number} may have had other rows in those "
                f"steps, and it does not continue checkpoint {checkpoint_id}. To skip its rows, "
                "roll back to a checkpoint that it continues. Other runs do continue this one"
            )
        else:
            return branch
        bounds = f"{steps.start}:{steps.stop}"
        raise ConfigurationError(
            f"skip_steps {bounds} is ambiguous: {cause} ({self._describe_runs(runs)}). Select the "
            f"run whose rows to skip: `exactstream rollback {store.location} {checkpoint_id} "
            f"--skip-steps {bounds} --run-number NUMBER`. Rank 0 logs its run's number"
        )

    def list_candidates(self, steps: range) -> list[PastRun]:
        """Return the runs that may have been the last to deliver one of `steps`, newest first.

        After a return to an abandoned checkpoint before `steps`, the caller may mean their last
        delivery on that branch, or a later one on another. The result then has both.
        """
        orders = (list_recent_runs(self._past_runs, steps.start), self._runs)
        return list({run: None for runs in orders for run in self._filter_candidates(runs, steps)})

    def find_changed_steps(self) -> tuple[int, int] | None:
        """Return the `ForkRecord.changed_steps` for a fork of `entry`."""
        bounds = [inherited] if (inherited := self._read_original_steps()) else []
        stop_steps = {run: self._read_progress(run).stop_step for run in self._runs}
        for run in reversed(self._past_runs):  # A change also affects the descendants' steps.
            if run in stop_steps and run.parent in stop_steps:
                stop_steps[run.parent] = max(stop_steps[run.parent], stop_steps[run])
        for run, stop_step in stop_steps.items():
            steps = range(run.resumed.step, stop_step)
            if run.parent and steps and (step := self._find_changed_step(run, steps)) is not None:
                bounds.append((step, stop_step))
        return (min(bounds)[0], max(stop for _, stop in bounds)) if bounds else None

    def _find_changed_step(self, run: PastRun, steps: range) -> int | None:
        try:
            saved, order = (
                self._orders.read_order(other, steps.stop) for other in (self._past_runs[0], run)
            )
        except (ConfigurationError, DamagedCheckpointError):  # A fork needs no later run's order.
            return steps.start
        if {s.key for s in saved.withheld_skips} != {s.key for s in order.withheld_skips}:
            return steps.start
        state = self._manifest.state
        return find_differing_step(saved.settings, order.settings, state, steps, sys.maxsize)

    def _read_original_steps(self) -> tuple[int, int] | None:
        records = takewhile(bool, map(partial(find_record, self._skip_store.store), count(1)))
        try:
            fork = find_fork_record(filter(None, records))
        except DamagedCheckpointError:  # Neither a rollback nor a fork needs the oldest records.
            return None
        return fork.changed_steps if fork else None

    def _filter_candidates(self, runs: list[PastRun], steps: range) -> list[PastRun]:
        candidates: list[PastRun] = []
        first_step = steps.start  # The first that no candidate is known to have.
        for run in runs:
            progress = self._read_progress(run)
            # A run that has replayed all its skips has given their steps the rows of those skips.
            resumed = run.record.latest
            skips = resumed.skips if resumed and self._skip_store.has_resolutions(resumed) else ()
            bounds = [(skip.start, skip.stop) for skip in skips]
            known_step = max(first_step, progress.consumed_step)
            if not bounds and find_delivered_step(run, first_step) >= steps.stop > run.resumed.step:
                continue  # Before format 3, a run skipped step numbers and stored no rows.
            if find_unskipped_step(bounds, known_step) >= steps.stop:
                return [*candidates, run]
            if find_delivered_step(run, first_step) < min(progress.stop_step, steps.stop):
                candidates.append(run)
                first_step = known_step
        return candidates

    def _select_default_run(self, steps: range) -> PastRun:
        """For `steps` that no run has reached, return the last run that delivered any step."""
        run = next(
            run
            for run in self._runs
            if not run.parent or self._read_progress(run).stop_step > run.resumed.step
        )
        start, stop = self._read_original_steps() or (0, 0)
        # An inherited skip of format 2 describes its own run.
        if max(start, steps.start) < min(stop, steps.stop) and not self._entry.skip_settings:
            raise ConfigurationError(
                f"skip_steps {steps.start}:{steps.stop} is ambiguous: no run of this fork has "
                "reached those steps, and its original may have delivered them with other "
                "settings. To skip the original's rows, skip them there and fork again. To "
                f"skip the rows of this fork's order, add `--run-number {run.record.number}`"
            )
        return run

    def _get_run(self, run_number: int) -> PastRun:
        for run in self._runs:
            if run.record.number == run_number:
                return run
        raise ConfigurationError(
            f"run_number={run_number!r} is no run that saved or continued checkpoint "
            f"{self._entry.checkpoint_id} ({self._describe_runs(self._runs)})"
        )

    def _create_branch(self, run: PastRun, steps: range) -> Branch:
        lineage = run.list_lineage()
        orders = [
            self._orders.read_order(ancestor, steps.stop)
            for ancestor in lineage
            if ancestor.resumed.step < steps.stop
        ]
        entries = [ancestor.resumed for ancestor in lineage]
        return Branch(
            self._skip_store,
            self._manifest,
            entries,
            orders,
            run.record.number,
            lambda index, names: self._orders.read_samples(lineage[index], names),
            partial(find_lineage_id, self._skip_store.store, run.record),
        )

    def _describe_runs(self, runs: list[PastRun]) -> str:
        return "; ".join(
            f"run {run.record.number} started at "
            f"{datetime.fromtimestamp(run.record.time, UTC):%Y-%m-%d %H:%M:%S} UTC and got at "
            f"least to step {self._read_progress(run).consumed_step}"
            for run in runs
        )
