"""Reads what determined the order of past runs, including those that recorded no settings."""

from functools import cached_property

from exactstream.checkpoint.exclusions import read_exclusions
from exactstream.checkpoint.manifest import Manifest, read_settings_changes
from exactstream.checkpoint.records import CheckpointEntry, LogRecord, StartRecord, StepSettings
from exactstream.checkpoint.resume.run_samples import read_run_samples
from exactstream.checkpoint.retained import find_manifest, read_retained
from exactstream.checkpoint.skips.past_runs import PastRun
from exactstream.checkpoint.skips.selection import select_skips
from exactstream.checkpoint.skips.skipped_rows import (
    RunOrder,
    SkipStore,
    list_saved_skips,
    list_withheld_skips,
)
from exactstream.checkpoint.skips.step_settings import has_description, set_exclusion_keys
from exactstream.errors import ConfigurationError
from exactstream.order.comparison import have_same_rows
from exactstream.order.settings import JobSettings
from exactstream.order.state import Samples


class RunOrderReader:
    """`runs` continue the checkpoint with `manifest`. See `BranchSelector`."""

    def __init__(
        self,
        skip_store: SkipStore,
        last: LogRecord,
        runs: list[PastRun],
        manifest: Manifest,
        loader_settings: JobSettings | None,
    ) -> None:
        self._skip_store, self._store, self._last = skip_store, skip_store.store, last
        self._runs, self._manifest, self._loader_settings = runs, manifest, loader_settings

    def read_order(self, run: PastRun, stop_step: int) -> RunOrder:
        """Return the order of `run`, or raise if its rows before `stop_step` are unknown."""
        record, resumed, manifest = run.record, run.resumed, self._manifest
        if run.parent and isinstance(record, StartRecord):
            exclusions = read_exclusions(self._store, record)
            if (settings := record.settings) is None:
                settings = self._find_saved_settings(run) or self._infer_settings(
                    run, record.step_settings, stop_step
                )
                settings = set_exclusion_keys(settings, exclusions)
            skips = list_withheld_skips(
                select_skips(self._skip_store, resumed, settings, record.number)
            )
            return RunOrder(resumed.step, settings, exclusions, skips)
        if not isinstance(record, StartRecord) and record.latest and record.latest.skip_settings:
            # A fork of format 2 with a pending skip only describes the run that had those steps.
            exclusions = read_exclusions(self._store, record)
            settings = self._infer_settings(run, record.latest.skip_settings, stop_step)
            return RunOrder(resumed.step, set_exclusion_keys(settings, exclusions), exclusions, ())
        skips = list_saved_skips(resumed, manifest.state)
        return RunOrder(resumed.step, manifest.settings, manifest.state.exclusions, skips)

    def read_samples(self, run: PastRun, source_names: set[str]) -> Samples:
        """Return the samples of `source_names` that `run` stored, or that its checkpoint has."""
        samples = read_run_samples(self._store, run.record.number)
        if (
            not source_names <= samples.keys()
            and (entry := self._retained_entries.get(run.record.number))
            and (manifest := find_manifest(self._store, entry))
        ):
            samples = samples | manifest.state.samples
        return {name: samples[name] for name in sorted(source_names & samples.keys())}

    @cached_property
    def _retained_entries(self) -> dict[int, CheckpointEntry]:
        """By run number, the run's last checkpoint that has not expired."""
        entries = read_retained(self._store, self._last).list_retained()
        return {entry.run_number: entry for entry in entries}

    def _find_saved_settings(self, run: PastRun) -> JobSettings | None:
        """Return the settings of `run` from its own checkpoint, or from one of a descendant."""
        if not run.parent:
            return self._manifest.settings
        for other in sorted(self._runs, key=lambda other: other.record.number):
            entry = self._retained_entries.get(other.record.number)
            if not entry or run not in other.list_lineage():
                continue
            if manifest := find_manifest(self._store, entry):
                changes = reversed(read_settings_changes(self._store, manifest))
                return next(c.settings for c in changes if c.step <= run.resumed.step)
        return None

    def _infer_settings(
        self, run: PastRun, description: StepSettings | None, stop_step: int
    ) -> JobSettings:
        """Return the settings before and after a run without a checkpoint, if they agree.

        Only those with `description` count. Format 1 has none, and that of format 2 is incomplete.
        """
        known = (self._find_saved_settings(run.parent or run), self._find_next_settings(run))
        candidates = [
            set_exclusion_keys(settings, {})
            for settings in known
            if settings and has_description(settings, description)
        ]
        steps = range(run.resumed.step, stop_step)
        is_confirmed = len(candidates) > (description is None)  # By a description or by each other.
        if is_confirmed and have_same_rows(
            candidates[0], candidates[-1], self._manifest.state, steps
        ):
            return candidates[0]
        previous_number = (run.parent or run).record.number
        raise ConfigurationError(
            f"the rows of skip_steps are unknown: an earlier release did not record the settings "
            f"of run {run.record.number}{f' beyond {description}' if description else ''}, and no "
            "checkpoint has them. Run `exactstream rollback --cancel-skips`, start the job once "
            "with that run's settings, and repeat --skip-steps with the new run's --run-number. If "
            f"it changed no setting, `--run-number {previous_number}` in that rollback suffices"
        )

    def _find_next_settings(self, run: PastRun) -> JobSettings | None:
        """Return the first known settings of any run that started after `run`."""
        for other in sorted(self._runs, key=lambda other: other.record.number):
            if (record := other.record).number <= run.record.number:
                continue
            recorded = record.settings if isinstance(record, StartRecord) else None
            if settings := recorded or self._find_saved_settings(other):
                return settings
        return self._loader_settings
