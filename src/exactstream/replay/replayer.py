"""Divides the requested steps into intervals, and chooses how to replay each."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from functools import cached_property, lru_cache
from operator import attrgetter

import msgspec

from exactstream.checkpoint.bad_rows import iterate_segments
from exactstream.checkpoint.exclusions import read_exclusions
from exactstream.checkpoint.history import CheckpointHistory
from exactstream.checkpoint.log import read_records
from exactstream.checkpoint.manifest import read_manifest, read_settings_changes
from exactstream.checkpoint.records import CheckpointEntry, Skip, find_fork_record
from exactstream.checkpoint.resume.listed_errors import find_listed_error_types
from exactstream.checkpoint.skips.branch_selection import BranchSelector
from exactstream.checkpoint.skips.skipped_rows import (
    LoggedRun,
    RunOrder,
    SkipStore,
    list_saved_skips,
)
from exactstream.checkpoint.step_log.lineage_store import LineageStore
from exactstream.checkpoint.step_log.logged_steps import read_logged_steps
from exactstream.checkpoint.weight_requests import read_recorded_changes
from exactstream.errors import CheckpointError, ConfigurationError
from exactstream.index import Index
from exactstream.order import step_rows
from exactstream.order.resume import create_initial_state, create_resumed_state
from exactstream.order.schedule_base import compute_shares
from exactstream.order.settings import JobSettings
from exactstream.order.shuffle import IntArray
from exactstream.order.state import JobState, Phase, get_job_epoch
from exactstream.order.steps import Step
from exactstream.reading.pass_rows import read_pass_row_ids
from exactstream.replay.interval_replay import IntervalReplay
from exactstream.replay.items import (
    RankAssignment,
    ReplayedStep,
    StepItem,
    describe_logged_steps,
    group_fragments,
    locate_items,
)
from exactstream.replay.jobs import Interval
from exactstream.storage import Store
from exactstream.transform.executor import TransformPool


class StepReplayer:
    """Replays the history that leads to the latest checkpoint in `store`.

    Later steps are those of the run `run_number`, or else of the last run that reached them.
    `bad_row_errors` has qualified names, which add to the exception types that the job accepts.
    """

    def __init__(
        self, store: Store, run_number: int | None = None, bad_row_errors: Sequence[str] = ()
    ) -> None:
        self._bad_row_errors = bad_row_errors
        self._run_number = run_number
        self._store = store
        self._skip_store = SkipStore(store)
        history = CheckpointHistory(records := read_records(store))
        self._lineage = history.list_lineage()
        self._retained = [e for e in self._lineage if e.checkpoint_id not in history.expired_ids]
        if not self._retained:
            raise CheckpointError(f"{store.location} has no saved checkpoint")
        self._last_record = records[-1]
        self._forked_entry = fork.latest if (fork := find_fork_record(records)) else None
        exclusions = read_exclusions(store, self._last_record).values()
        self._compiled_lists = {h.checksum: h for entry in exclusions for h in entry.compiled_lists}
        self._get_interval = lru_cache(maxsize=1)(self._find_interval)

    def divide_steps(self, steps: range) -> Iterator[tuple[range, JobSettings]]:
        """Yield consecutive parts of `steps`, each with the settings that it ran with.

        `replay_steps` needs indexes with the columns and subsets of those settings.
        """
        while steps:
            interval = self._get_interval(steps)
            yield interval.steps, interval.settings
            steps = steps[len(interval.steps) :]

    def replay_steps(
        self,
        steps: range,
        indexes: Mapping[str, Index],
        *,
        reads_data: bool = False,
        transform_pool: TransformPool | None = None,
        assignment: RankAssignment | None = None,
    ) -> Iterator[ReplayedStep]:
        """Yield `steps`. Without `reads_data` and `assignment`, the step log supplies them."""
        skipped = [range(*bounds) for bounds in self._lineage[-1].skipped_steps]
        while steps:
            interval = self._get_interval(steps)
            builds = self._select_builds(indexes, interval.start)
            skips = sorted(
                (s for s in interval.withheld_skips if s.stop > steps.start),
                key=attrgetter("start"),
            )
            if skips and skips[0].start <= steps.start:
                omitted_steps = range(steps.start, min(steps.stop, skips[0].stop))
                skips = [skip for skip in skips if skip.start <= steps.start]
                yield from self._read_omitted_steps(skips, omitted_steps, interval, builds)
                steps = steps[len(omitted_steps) :]
                continue
            stop_step = min([interval.steps.stop, *(skip.start for skip in skips)])
            if reads_data and transform_pool:
                start = msgspec.structs.replace(
                    interval.start, listed_error_types=self._error_types
                )
                interval = interval._replace(start=start)
            replay = IntervalReplay(interval, builds, range(steps.start, stop_step), assignment)
            if reads_data:
                bad_rows = list(iterate_segments(self._store, interval.entries))
                lost_row_count = self._count_bad_rows(interval.entries) - len(bad_rows)
                found = replay.replay_from_data(transform_pool, bad_rows, lost_row_count)
            else:
                found = [] if assignment else self._read_log(interval, replay.steps, builds)
                found = found or list(map(replay.describe_step, self._replay_from_list(replay)))
            if not found:
                raise ConfigurationError(f"the job ends before step {steps.start}")
            for step in found:
                step.is_skipped = any(step.step in skipped_steps for skipped_steps in skipped)
                locate_items(step.items, builds)
                yield step
            steps = steps[len(found) :]

    @cached_property
    def _error_types(self) -> tuple[str, ...]:
        state = read_manifest(self._store, self._retained[-1]).state
        return (*find_listed_error_types(self._store, state), *self._bad_row_errors)

    def _read_log(
        self, interval: Interval, steps: range, builds: Mapping[str, Index]
    ) -> list[ReplayedStep]:
        """Return no step if the log lacks any, or if an index is not the job's."""

        def read_row_ids(
            job: JobSettings, phase: Phase, index: int, positions: IntArray
        ) -> IntArray | None:
            build = builds.get(phase.sources[index].settings.name)
            return read_pass_row_ids(build, job, phase, index, positions) if build else None

        settings, start, run = interval.settings, interval.start, interval.logged_run
        if not (run and run.lineage_id):
            return []
        lineage = LineageStore(self._store, run.lineage_id, settings, start, run.item_number)
        logged, sources = (
            read_logged_steps(lineage, run.step, steps, read_row_ids),
            start.phase.settings_by_name,
        )
        if not logged or any(
            name not in builds or builds[name].fingerprint != sources[name].fingerprint
            for name in logged.fragments
        ):
            return []
        return describe_logged_steps(logged, settings.packing is not None)

    def _read_omitted_steps(
        self, skips: list[Skip], steps: range, interval: Interval, indexes: Mapping[str, Index]
    ) -> Iterator[ReplayedStep]:
        """Yield `steps` with the rows that are withheld for them, sorted by split."""
        fragments = [pair for s in skips for pair in self._skip_store.iterate_fragments(s, indexes)]
        names = {name for s in skips for name in self._skip_store.read_resolution(s).sources}
        epoch = get_job_epoch(interval.settings, interval.start.phase)
        for step in steps:
            items: list[StepItem] = []
            for name, matrix in fragments:
                matrix = matrix[matrix[:, step_rows.STEP] == step]
                items += group_fragments(name, matrix, interval.settings.packing is not None)
            if not items and names - indexes.keys():
                raise ConfigurationError(f"the skipped step {step} had no rows of these sources")
            if items and not interval.settings.is_mixture:
                epoch = items[0].source_epoch
            items.sort(key=attrgetter("split_id"))
            yield ReplayedStep(step, epoch, True, locate_items(items, indexes))

    def _find_interval(self, steps: range) -> Interval:
        """Return the interval that has the first of `steps`."""
        index = bisect_right(self._retained, steps.start, key=lambda entry: entry.step)
        if index == len(self._retained):
            return self._find_unsaved_interval(steps)
        entry = self._retained[index]
        following = read_manifest(self._store, entry)
        previous = read_manifest(self._store, self._retained[index - 1]) if index else None
        change = following.settings_changes[-1]
        if change.step > (previous.state.step if previous else 0):
            if (forked := self._forked_entry) and steps.start < forked.step:
                raise CheckpointError(
                    f"step {steps.start} precedes the fork at step {forked.step}; pass the "
                    "--checkpoint-location of the original job, whose latest checkpoint must be "
                    f"{forked.checkpoint_id} or continue it"
                )
            raise _create_expiry_error(steps.start, change.step)
        stop, exclusions = following.state, following.state.exclusions
        # The interval can start before a resume that found the rows of a skip passed.
        skips = tuple(
            msgspec.structs.replace(s, is_passed=False) for s in list_saved_skips(entry, stop)
        )
        if previous is None:
            # Each earlier change has saved a checkpoint of step 0, which has expired.
            all_settings = [c.settings for c in read_settings_changes(self._store, following)]
            saved_settings = all_settings[0]
            state = create_initial_state(saved_settings, stop.phase.order_version)
            for settings in all_settings[1:-1]:
                state = create_resumed_state(settings, saved_settings, state)
                saved_settings = settings
        else:
            saved_settings, state = previous.settings, previous.state
        run = RunOrder(state.step, change.settings, exclusions, skips)
        start = self._skip_store.resume_state(run, saved_settings, state)
        first_index = self._lineage.index(self._retained[index - 1]) + 1 if index else 0
        entries = self._lineage[first_index : self._lineage.index(entry) + 1]
        steps = range(steps.start, min(steps.stop, stop.step))
        is_continued = index > 0 and self._retained[index - 1].lineage_id == entry.lineage_id
        item_number = self._retained[index - 1].item_number if is_continued else 0
        logged_run = LoggedRun(start.step, entry.lineage_id, item_number)
        settings = _remove_unused_weights(change.settings, stop)
        first, last = (s.phase.live_weights.number for s in (start, stop))
        recorded = read_recorded_changes(self._store, first) if first < last else []
        changes = [change for change in recorded if change.number <= last]
        return Interval(settings, start, stop, skips, steps, entries, logged_run, changes)

    def _find_unsaved_interval(self, steps: range) -> Interval:
        """Use the order in which a rollback would skip the first of `steps`."""
        entry, run_number = self._retained[-1], self._run_number
        manifest = read_manifest(self._store, entry)
        selector = BranchSelector(self._skip_store, self._last_record, entry, manifest)
        candidates = selector.list_candidates(steps[:1])
        while selector.list_candidates(steps[-1:]) != candidates:
            steps = steps[: len(steps) // 2]
        try:
            branch = selector.select_branch(steps, run_number)
        except ConfigurationError:
            if len(steps) > 1:
                return self._find_unsaved_interval(steps[: len(steps) // 2])
            if run_number is not None or len(candidates) < 2:
                raise
            raise ConfigurationError(
                f"runs {[run.record.number for run in candidates]} have different settings, and "
                f"each may have been the last to deliver step {steps.start}; pass --run-number"
            ) from None
        definition = branch.define_skip(steps.start, steps.start + 1)
        if (run := definition.runs[-1]) is not definition.runs[definition.first_run_index]:
            raise _create_expiry_error(steps.start, run.step)
        start = self._skip_store.resume_state(run, definition.saved_settings, definition.state)
        stop_step = min([steps.stop, *(r.step for r in branch.runs if r.step > steps.start)])
        steps = range(steps.start, stop_step)
        logged_run = next(iter(definition.logged_runs), None)
        skips, changes = run.withheld_skips, definition.weight_changes
        return Interval(run.settings, start, None, skips, steps, (), logged_run, changes)

    def _select_builds(self, indexes: Mapping[str, Index], state: JobState) -> dict[str, Index]:
        """Return the builds that `state` names, where they exist, with its exclusions."""
        sources, builds = state.phase.settings_by_name, {}
        for name, index in indexes.items():
            if excluded := state.exclusions.get(name):  # A compiled list may have moved since.
                lists = (self._compiled_lists.get(h.checksum, h) for h in excluded.compiled_lists)
                excluded = msgspec.structs.replace(excluded, compiled_lists=tuple(lists))
            build = index.find_build(sources[name].fingerprint) if name in sources else None
            builds[name] = (build or index).exclude_rows(excluded)
        return builds

    def _replay_from_list(self, replay: IntervalReplay) -> list[Step]:
        settings, start, stop, *_ = replay.interval
        if settings.packing:
            reason = "checkpoints do not store the token counts of packed rows"
        elif any(source.has_filter for source in settings.sources):
            reason = "checkpoints count the rows that a filter rejects, but do not list them"
        elif stop is None:
            reason = f"the latest checkpoint has consumed only {start.step} steps"
        else:
            reason = "it depends on bad rows that no checkpoint lists yet"
            later = [entry for entry in self._lineage if entry.step > start.step]
            # A rebalance can depend on a bad row that only a later checkpoint passes.
            for entries in ([entry for entry in later if entry.step <= stop.step], later):
                if (bad_row_ids := self._read_bad_row_ids(entries)) is None:
                    reason = "a list of bad rows is lost"
                elif (found := replay.replay_from_list(bad_row_ids)) is not None:
                    return found
        raise ConfigurationError(
            f"replaying step {replay.steps.start} needs the data files and the job's transform "
            f"(--read-data), because {reason}, and "
            + ("the step log has no ranks" if replay.assignment else "the step log lacks it")
        )

    def _read_bad_row_ids(
        self, entries: Sequence[CheckpointEntry]
    ) -> dict[tuple[str, int], set[int]] | None:
        """Return the IDs that `entries` list, by source and epoch, or None if some are lost."""
        row_ids: defaultdict[tuple[str, int], set[int]] = defaultdict(set)
        row_count = 0
        for bad_row in iterate_segments(self._store, entries):
            row_ids[bad_row.source, bad_row.epoch].add(bad_row.row_id)
            row_count += 1
        return None if row_count < self._count_bad_rows(entries) else row_ids

    def _count_bad_rows(self, entries: Sequence[CheckpointEntry]) -> int:
        """Return the number of bad rows that the consecutive `entries` added at their commits."""
        if not entries:
            return 0
        index = self._lineage.index(entries[0])
        return entries[-1].bad_row_count - (self._lineage[index - 1].bad_row_count if index else 0)


def _remove_unused_weights(settings: JobSettings, stop: JobState) -> JobSettings:
    """In checkpoint format 2, a mixture ended although a paused source had a later weight."""
    if stop.has_ended or compute_shares(stop.phase.sources):
        return settings
    paused_names = {s.settings.name for s in stop.phase.sources if not s.settings.weight}
    sources = list(settings.sources)
    for index, source in enumerate(sources):
        if source.name in paused_names:
            changes = tuple((step, w * (step < stop.step)) for step, w in source.weight_changes)
            sources[index] = msgspec.structs.replace(source, weight_changes=changes)
    return msgspec.structs.replace(settings, sources=tuple(sources))


def _create_expiry_error(step: int, change_step: int) -> CheckpointError:
    return CheckpointError(
        f"step {step} cannot be replayed: the settings changed at step {change_step}, and that "
        "checkpoint was deleted because of retained_checkpoint_count"
    )
