"""Reads the checkpoint that a run resumes, and checks the run's settings against the location."""

from collections.abc import Container, Mapping
from concurrent.futures import Future
from functools import partial

from msgspec.structs import replace

from exactstream.checkpoint.exclusions import extend_exclusions, read_exclusions
from exactstream.checkpoint.log import read_record, run_requests
from exactstream.checkpoint.manifest import (
    Manifest,
    SettingsChange,
    create_settings_change,
    read_manifest,
)
from exactstream.checkpoint.records import CheckpointEntry, LogRecord, Skip, StartRecord
from exactstream.checkpoint.resume.bad_row_check import (
    SegmentSummary,
    check_last_segment,
    check_segment_names,
    defer_long_check,
)
from exactstream.checkpoint.resume.corpora import (
    CorpusFiles,
    JobExclusions,
    check_corpora,
    pin_sources,
)
from exactstream.checkpoint.resume.resumption import ResumePoint, Resumption
from exactstream.checkpoint.resume.row_id_check import RowIdCheck
from exactstream.checkpoint.skips.definition import upgrade_skips
from exactstream.checkpoint.skips.skipped_rows import SkipStore
from exactstream.checkpoint.step_log.lineages import open_lineage
from exactstream.checkpoint.takedowns import TakedownTiming, UnwrittenObjects, check_takedowns
from exactstream.checkpoint.weight_requests import read_recorded_changes
from exactstream.order.resume import create_initial_state
from exactstream.order.settings import JobSettings
from exactstream.order.shuffle import IntArray
from exactstream.order.state import JobState, Phase
from exactstream.storage import Store
from exactstream.threads import DaemonThreadPool


def read_checkpoint_objects(
    store: Store, entry: CheckpointEntry, *, may_defer: bool = False
) -> tuple[Manifest, SegmentSummary]:
    """Raise `DamagedCheckpointError` if the manifest or a bad-row segment is missing."""
    manifest, _, summary = run_requests(
        store,
        partial(read_manifest, store, entry),
        partial(check_last_segment, store, entry),
        partial(defer_long_check if may_defer else check_segment_names, store, entry),
    )
    return manifest, summary


def _list_selections(settings: JobSettings) -> set[tuple[str, str]]:
    return {(source.name, source.exclusion_key) for source in settings.sources if source.is_used}


class ResumeReader:
    """The public attributes describe the last point that it has returned.

    Attributes:
        changes: The checkpoint's changes of settings, followed by that of this run.
        has_exclusions_for_replaced_build: Whether there are such ones that no record has yet.
        has_removed_rows: Whether the run may omit rows that the earlier runs could deliver.
        first_unused_start: The first start of the same loader's earlier runs without a commit.
    """

    def __init__(
        self,
        store: Store,
        settings: JobSettings,
        corpora: Mapping[str, CorpusFiles],
        has_loaded_state: bool,
        takedown_timing: TakedownTiming = TakedownTiming.IMMEDIATE,
    ) -> None:
        self.changes: list[SettingsChange] = []
        self.exclusions: JobExclusions = {}
        self.has_exclusions_for_replaced_build = self.has_removed_rows = False
        self.takedown_objects: UnwrittenObjects = {}
        self.resumption: Resumption | None = None
        self.first_unused_start: StartRecord | None = None
        self._store = store
        self._settings = settings
        self._corpora = corpora
        self._has_loaded_state = has_loaded_state
        self._takedown_timing = takedown_timing
        self._takedown_check: Future[UnwrittenObjects] | None = None

    def read_initial_point(self, last: LogRecord | None) -> ResumePoint:
        """Return the point before step 0, as of the record `last`."""
        self.resumption, self.has_removed_rows = None, last is not None
        recorded = read_exclusions(self._store, self._find_exclusion_record(last))
        settings, self.exclusions = extend_exclusions(
            self._store, self._settings, recorded, self._corpora
        )
        self._check_excluded_rows(last, settings, recorded)
        self.changes = [SettingsChange(0, settings)]
        state = replace(create_initial_state(settings), exclusions=self.exclusions)
        return ResumePoint(None, state, lineage=open_lineage(self._store, last, settings, state))

    def read_saved_point(
        self, last: LogRecord | None, entry: CheckpointEntry, manifest: Manifest
    ) -> ResumePoint:
        """Return the point of `entry`, as of the record `last`."""
        store, saved = self._store, manifest.settings
        skip_store = SkipStore(store)
        phase = skip_store.add_defined_sources(entry.skips, manifest.state.phase)
        settings = pin_sources(self._settings, replace(manifest.state, phase=phase), self._corpora)
        skipped = skip_store.list_defined_sources(entry.skips)
        check_corpora(store, settings, saved, manifest.state, self._corpora, skipped)
        recorded = read_exclusions(
            store, self._find_exclusion_record(last), manifest.state.exclusions
        )
        settings, self.exclusions = extend_exclusions(
            store, settings, recorded, self._corpora, manifest
        )
        self._check_excluded_rows(last, settings, recorded, entry, phase.settings_by_name)
        self.has_exclusions_for_replaced_build = any(
            pinned.fingerprint != source.fingerprint
            and source.name in self.exclusions
            and not self.exclusions[source.name].has_same_rows(recorded.get(source.name))
            for pinned, source in zip(settings.sources, self._settings.sources, strict=True)
        )
        self.has_removed_rows = not _list_selections(saved) <= _list_selections(settings)
        self.changes = manifest.settings_changes
        if settings != saved:
            read_live_changes = partial(read_recorded_changes, store, 0)
            change = create_settings_change(store, entry, manifest, settings, read_live_changes)
            self.changes = [*self.changes, change]
        entry = upgrade_skips(skip_store, entry, manifest, last, settings)
        self.resumption = Resumption(
            skip_store, entry, manifest, settings, self.exclusions, last, self._read_row_ids
        )
        return self.resumption.create_point()

    def finish_takedown_check(self) -> None:
        """If the check is deferred, the last point is valid only once this has returned."""
        if self._takedown_check:
            self.takedown_objects, self._takedown_check = self._takedown_check.result(), None

    def write_skip_objects(self) -> None:
        if self.resumption:
            self.resumption.skip_store.write_objects()

    def list_checkpoint_skips(self, state: JobState) -> tuple[Skip, ...]:
        return self.resumption.list_checkpoint_skips(state) if self.resumption else ()

    def _read_row_ids(
        self, settings: JobSettings, phase: Phase, source_index: int, positions: IntArray
    ) -> IntArray | None:
        corpus = self._corpora.get(phase.sources[source_index].settings.name)
        return corpus.read_row_ids(settings, phase, source_index, positions) if corpus else None

    def _find_exclusion_record(self, last: LogRecord | None) -> LogRecord | None:
        """This loader's unused earlier runs may have applied its row IDs to another build."""
        if start := self.first_unused_start:
            return read_record(self._store, start.number - 1) if start.number > 1 else None
        return last

    def _check_excluded_rows(
        self,
        last: LogRecord | None,
        settings: JobSettings,
        recorded: JobExclusions,
        entry: CheckpointEntry | None = None,
        pinned_names: Container[str] = (),
    ) -> None:
        """Raise if a takedown's row is not excluded, or if `excluded_row_ids` are ambiguous."""
        store, corpora = self._store, self._corpora
        check_sources = partial(check_takedowns, store, settings, self.exclusions, corpora)
        if self._takedown_timing is TakedownTiming.DEFERRED:
            self._takedown_check = DaemonThreadPool(None, "takedowns").submit_task(check_sources)
        elif self._takedown_timing is TakedownTiming.IMMEDIATE:
            self.takedown_objects = check_sources()
        check = RowIdCheck(store, last, recorded, corpora)
        for source in settings.sources:
            if entry and source.name not in pinned_names:
                check.check_added_source(source, entry.run_number)
            if self._has_loaded_state:
                check.check_loaded_state(source)
