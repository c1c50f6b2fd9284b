"""Leads a run from a checkpoint to its first state, through the replays that its skips need."""

from typing import NamedTuple

from msgspec.structs import replace

from exactstream.checkpoint.exclusions import relocate_compiled_lists
from exactstream.checkpoint.manifest import Manifest
from exactstream.checkpoint.records import CheckpointEntry, LogRecord, Skip
from exactstream.checkpoint.resume.corpora import JobExclusions
from exactstream.checkpoint.resume.listed_errors import find_listed_error_types
from exactstream.checkpoint.skips.replay import (
    ReplayResult,
    ReplayTask,
    SkipResolver,
    resolve_logged_skip,
)
from exactstream.checkpoint.skips.selection import select_skips
from exactstream.checkpoint.skips.skipped_rows import (
    RunOrder,
    SkipStore,
    describe_functions,
    list_withheld_skips,
)
from exactstream.checkpoint.step_log.lineage_store import LineageStore
from exactstream.checkpoint.step_log.lineages import open_lineage
from exactstream.checkpoint.step_log.logged_steps import ReadRowIds
from exactstream.checkpoint.weight_requests import WeightRequest
from exactstream.order.resume_checks import check_new_run
from exactstream.order.row_changes import has_same_tokenization
from exactstream.order.settings import JobSettings
from exactstream.order.state import JobState, Samples, list_required_sources


class ResumePoint(NamedTuple):
    entry: CheckpointEntry | None
    state: JobState
    replay: ReplayTask | None = None  # If set, it starts from `state`, and another point follows.
    # The sources whose functions `entry` has no sample of. The run stores one before any step.
    unsampled_names: tuple[str, ...] = ()
    lineage: LineageStore | None = None  # None with `replay`, and without a checkpoint location.
    weight_requests: tuple[WeightRequest, ...] = ()  # From the last one that `state` has.

    @property
    def item_number(self) -> int:
        """The position of `state` in `lineage`."""
        return self.lineage.item_number if self.lineage else 0


class Resumption:
    """One run's resume of `entry`. `add_result` must follow each point that has a replay."""

    def __init__(
        self,
        skip_store: SkipStore,
        entry: CheckpointEntry,
        manifest: Manifest,
        settings: JobSettings,
        exclusions: JobExclusions,
        last: LogRecord | None,
        read_row_ids: ReadRowIds,
    ) -> None:
        self._last, self._manifest = last, manifest
        self.skip_store = skip_store
        self._skips: tuple[Skip, ...] = ()
        self._entry = entry
        self._state, self._saved_settings = manifest.state, manifest.settings
        self._settings = settings
        self._exclusions = exclusions
        check_new_run(settings, self._saved_settings, self._state)  # Before any start record.
        self._listed_error_types = self._state.listed_error_types
        if any(source.has_transform or source.has_filter for source in settings.sources):
            self._listed_error_types = find_listed_error_types(skip_store.store, self._state)
        pending = {s.key: s for s in entry.list_pending_skips() if not s.is_omitted(self._state)}
        self._resolvers = [
            SkipResolver(skip_store, skip)
            for skip in pending.values()
            if skip_store.needs_replay(skip)
            and not resolve_logged_skip(skip_store, skip, read_row_ids)
        ]

    def create_point(self) -> ResumePoint:
        entry, skip_store, settings = self._entry, self.skip_store, self._settings
        if self._resolvers:
            state, task = self._resolvers[0].create_task(settings)
            exclusions = relocate_compiled_lists(state.exclusions, self._exclusions)
            state = replace(state, listed_error_types=self._listed_error_types)
            return ResumePoint(entry, replace(state, exclusions=exclusions), task)
        self._skips = skip_store.mark_passed_skips(
            select_skips(skip_store, entry, settings), self._state
        )
        run = RunOrder(entry.step, settings, self._exclusions, list_withheld_skips(self._skips))
        state = skip_store.resume_state(run, self._saved_settings, self._state)
        names = describe_functions(settings).keys() - state.samples.keys()
        unsampled_names = tuple(n for n in list_required_sources(settings, state) if n in names)
        for skip in self._skips:  # Until it withholds the rows, the run relies on their order.
            if skip.withheld_step is None or skip.withheld_step > entry.step:
                state = skip_store.read_definition(skip).add_samples(state, settings)
                rows = (*state.pending_skip_rows, *skip_store.iterate_pending_rows(skip))
                state = replace(state, pending_skip_rows=rows)
        state = replace(state, earlier_samples=self._list_earlier_samples(state))
        state = replace(state, listed_error_types=self._listed_error_types)
        resumed, skips = (entry, self._manifest), run.withheld_skips
        lineage = open_lineage(skip_store.store, self._last, settings, state, resumed, skips)
        return ResumePoint(entry, state, None, unsampled_names, lineage)

    def _list_earlier_samples(self, state: JobState) -> Samples:
        """Return the samples that `state` has discarded although their tokens may not change."""
        saved_sources, samples = self._state.phase.settings_by_name, self._state.samples
        return {
            s.name: samples[s.name]
            for s in self._settings.sources
            if s.name in samples and s.name not in state.samples and s.has_transform
            if has_same_tokenization(self._settings, self._saved_settings, s, saved_sources[s.name])
        }

    def list_checkpoint_skips(self, state: JobState) -> tuple[Skip, ...]:
        """Return the skips of the run's checkpoint with `state`. Deferred ones remain pending."""
        return tuple(
            skip if skip.is_omitted(state) else replace(skip, withheld_step=None)
            for skip in self._skips
        )

    def add_result(self, result: ReplayResult) -> None:
        self._resolvers[0].add_result(result)
        if self._resolvers[0].is_finished:
            del self._resolvers[0]
