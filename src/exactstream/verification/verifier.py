"""Runs every check on the logs of one job."""

import tempfile
from collections.abc import Mapping, Sequence
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

from exactstream.checkpoint.history import iterate_bad_rows
from exactstream.checkpoint.log import read_records
from exactstream.checkpoint.weight_requests import read_weight_requests
from exactstream.errors import ConfigurationError
from exactstream.order.settings import WHOLE_SUBSET
from exactstream.storage import Location, StorageOptions, open_store
from exactstream.testing.events import CheckpointFinished, ErrorRaised, GroupLeft
from exactstream.verification.bad_row_checks import (
    BadRowList,
    check_bad_row_list,
    read_bad_row_list,
)
from exactstream.verification.checkpoint_checks import (
    StoredCheckpoints,
    check_checkpoints,
    read_stored_checkpoints,
)
from exactstream.verification.delivery_counter import DeliveryCounter
from exactstream.verification.expected_rows import DataFiles
from exactstream.verification.lineage import Lineage, build_lineage
from exactstream.verification.log_reader import read_logs
from exactstream.verification.parallel import Workspace
from exactstream.verification.replay_checks import (
    compare_split_sequences,
    compare_steps,
    iterate_overlapping_runs,
)
from exactstream.verification.report import (
    RunSummary,
    VerificationReport,
    Violation,
    ViolationKind,
    create_violations,
)
from exactstream.verification.row_checks import check_lineage
from exactstream.verification.row_variants import RowVariants, add_build_rows, read_indexed_files
from exactstream.verification.run_history import JobRecords, group_runs
from exactstream.verification.runs import LoggedRun
from exactstream.verification.step_checks import check_run
from exactstream.verification.timing import compute_timing


@dataclass(frozen=True, kw_only=True)
class VerificationOptions:
    """What to check the logs against, besides the data files.

    Attributes:
        transform: The workers' transform, as `module:function`. It must be given although the
            logs name it, because a log file must not be able to choose code to run.
        other_functions: Likewise, the filters and the transforms of sources and earlier versions.
        bad_row_errors: The qualified names of exceptions that make a row bad, besides the runs'.
        checkpoint_location: Enables the checks of the commit log and of the bad-row list.
        original_locations: For a fork, the checkpoint locations of its original, of that one's
            original and so on.
        reference_directory: The logs of another job that must have the same steps.
        allow_incomplete: Whether the last run may stop before the end of the data.
        process_count: The most processes that read logs and data files.
        task_size: The number of rows or entries that a process holds at a time.
    """

    transform: str | None = None
    other_functions: Sequence[str] = ()
    bad_row_errors: Sequence[str] = ()
    checkpoint_location: Location | None = None
    original_locations: Sequence[Location] = ()
    storage_options: StorageOptions | None = None
    reference_directory: Path | None = None
    allow_incomplete: bool = False
    process_count: int = 1
    task_size: int = 1 << 21


def verify_logs(
    log_directories: Sequence[Path], data: Mapping[str, DataFiles], options: VerificationOptions
) -> VerificationReport:
    """Check all runs of one job. A broken guarantee is listed in the report, not raised.

    Args:
        log_directories: Searched recursively for the logs of `exactstream consume`.
        data: The files of each source, by name. A job with one index has the source "default".
        options: The transform, and the inputs of the optional checks.

    Raises:
        ConfigurationError: A directory has no log, or `data` or `options.transform` differs from
            what the logs name.
        DataError: A log is malformed, or the logs belong to several jobs.
    """
    with tempfile.TemporaryDirectory(prefix="exactstream-verify-") as directory:
        workspace = Workspace(directory, options.process_count, options.task_size)
        return _create_report(log_directories, data, options, workspace)


def _create_report(
    log_directories: Sequence[Path],
    data: Mapping[str, DataFiles],
    options: VerificationOptions,
    workspace: Workspace,
) -> VerificationReport:
    logs, stored = read_logs(log_directories, workspace), None
    if options.checkpoint_location is not None:
        stored = read_stored_checkpoints(options.checkpoint_location, options.storage_options)
    locations = [JobRecords(stored.records, stored.weight_requests) if stored else JobRecords()]
    for original in options.original_locations:
        with closing(open_store(original, options.storage_options)) as store:
            locations.append(JobRecords(read_records(store), read_weight_requests(store, 0)))
    runs = group_runs(logs, *locations)
    report = VerificationReport(runs=[summarize_run(run) for run in runs])
    if runs:
        expected_rows, bad_rows = _read_sources(runs, data, options, workspace), None
        if (location := options.checkpoint_location) is not None:
            listed_rows = iterate_bad_rows(location, storage_options=options.storage_options)
            bad_rows = read_bad_row_list(listed_rows, expected_rows, workspace)
        _Verifier(runs, expected_rows, stored, bad_rows, options, workspace, report).run_checks()
    else:
        report.violations.append(Violation(ViolationKind.INCOMPLETE, "no worker joined a run"))
    report.violations = list(dict.fromkeys(report.violations))
    report.is_exact = not report.violations
    return report


def summarize_run(run: LoggedRun) -> RunSummary:
    """Describe how far `run` got, how it ended and where it waited."""
    logs = run.logs.values()
    causes = [f"{run.killed_count} killed"] if run.killed_count else []
    causes += sorted({error.error_type for log in logs for error in log.get_events(ErrorRaised)})
    if not causes and any(log.get_events(GroupLeft) for log in logs):
        causes.append("regrouped")
    refusals = {
        event.step: str(event.message)
        for log in logs
        for event in log.get_events(CheckpointFinished)
        if event.outcome == "refused"
    }
    return RunSummary(
        run_number=run.number,
        world_size=run.world_size,
        global_batch_size=run.settings.global_batch_size,
        start_step=run.start_step,
        stop_step=run.stop_step,
        saved_checkpoint_steps=sorted(run.acknowledged_checkpoints),
        checkpoint_refusals=[refusals[step] for step in sorted(refusals)],
        outcome=", ".join(causes) or ("finished" if run.has_finished else "stopped"),
        timing=compute_timing(run),
    )


def _read_sources(
    runs: Sequence[LoggedRun],
    data: Mapping[str, DataFiles],
    options: VerificationOptions,
    workspace: Workspace,
) -> RowVariants:
    settings = runs[-1].settings
    function_names = [options.transform, *options.other_functions]
    transforms = {s.transform or settings.transform for s in settings.sources}
    if transforms.isdisjoint(function_names) and not options.other_functions:
        raise ConfigurationError(
            f"--transform mismatch: the last run has {settings.transform!r}, verify has "
            f"{options.transform!r}"
        )
    has_paths = any(excluded.paths for run in runs for excluded in run.exclusions.values())
    has_subsets = any(s.subset != WHOLE_SUBSET for run in runs for s in run.settings.sources)
    if (location := options.checkpoint_location) is not None:
        needs_all = has_paths or has_subsets
        indexed = read_indexed_files(location, options.storage_options, data, needs_all)
        data = {
            name: files.add_indexed_files(indexed[name].values()) if name in indexed else files
            for name, files in data.items()
        }
    if any(source.added_after for run in runs for source in run.settings.sources):
        if options.checkpoint_location is None:
            raise ConfigurationError("a source with added_after needs --checkpoint-location")
        data = add_build_rows(options.checkpoint_location, options.storage_options, data)
    return RowVariants(runs, data, function_names, workspace, options.bad_row_errors)


@dataclass
class _Verifier:
    runs: list[LoggedRun]
    expected_rows: RowVariants
    stored: StoredCheckpoints | None
    bad_rows: BadRowList | None
    options: VerificationOptions
    workspace: Workspace
    report: VerificationReport

    def run_checks(self) -> None:
        for run in self.runs:
            self.report.violations += check_run(run, self.workspace)
        lineage, counters = self._check_last_lineage()
        self._check_abandoned_lineages(lineage)
        pairs = [
            (earlier, run)
            for index, run in enumerate(self.runs)
            for earlier in iterate_overlapping_runs(run, self.runs[:index])
        ]
        self.report.replayed_step_count = self._compare_runs(pairs, ViolationKind.REPLAY_MISMATCH)
        self._check_checkpoint_location(lineage, counters)
        if self.options.reference_directory is not None:
            self._check_reference(self.options.reference_directory, lineage)

    def _check_lineage(self, lineage: Lineage) -> tuple[list[Violation], list[DeliveryCounter]]:
        listed_row_ids = self.bad_rows.row_ids if self.bad_rows else {}
        return check_lineage(lineage, self.expected_rows, listed_row_ids, self.workspace)

    def _check_last_lineage(self) -> tuple[Lineage, list[DeliveryCounter]]:
        run = self.runs[-1]
        lineage = build_lineage(run, run.stop_step, self.runs)
        violations, counters = self._check_lineage(lineage)
        self.report.epochs = [counter.summary for counter in counters]
        self.report.violations += violations
        self.report.skipped_steps = [(steps.start, steps.stop) for steps in lineage.skipped_steps]
        if not lineage.has_finished and not self.options.allow_incomplete:
            message = f"the last run stopped at step {run.stop_step}, before the end of the data"
            self.report.violations.append(Violation(ViolationKind.INCOMPLETE, message))
        if lineage.unlogged_skipped_unit_count:
            self.report.omitted_checks.append("which rows were skipped (no run logged those steps)")
        if any(epoch.partial_row_count is not None for epoch in self.report.epochs):
            self.report.omitted_checks.append("which rows belong to a partial epoch")
        if row_count := sum(counter.totals.counts["undecided"] for counter in counters):
            self.report.omitted_checks.append(
                f"whether a run dropped any of {row_count:,} absent rows that only other runs of "
                "their epoch exclude (--reference compares the steps before the first change)"
            )
        if any(excluded.paths for excluded in run.exclusions.values()):
            self.report.omitted_checks.append("the contents of files that were excluded later")
        if len(run.longest_log.entries) and not run.longest_log.has_entry_field("digests"):
            self.report.omitted_checks.append("row contents (the workers had --no-digests)")
        elif run.settings.transform_takes_context and any(e.epoch for e in self.report.epochs):
            self.report.omitted_checks.append("row contents after epoch 0 (a random transform)")
        return lineage, counters

    def _check_abandoned_lineages(self, last_lineage: Lineage) -> None:
        """Check the steps that a resume or rollback discarded.

        Of the runs with equal `settings_changes`, only the one with the highest `stop_step` is
        checked against the data. `_compare_runs` checks that the others delivered the same steps.
        So is each run with steps that another skips, whose rows a lineage counts only once.
        """
        longest = {
            run.settings_changes: run for run in sorted(self.runs, key=lambda run: run.stop_step)
        }
        covered_steps = {span.run.settings_changes: span.steps.stop for span in last_lineage.spans}
        skips = {steps for run in self.runs for steps in run.skipped_steps}
        for run in self.runs:
            change_step = run.settings_changes[-1][0]
            is_covered = run.stop_step <= covered_steps.get(run.settings_changes, change_step)
            is_origin = any(((run.steps >= s.start) & (run.steps < s.stop)).any() for s in skips)
            if is_origin or (longest[run.settings_changes] is run and not is_covered):
                lineage = build_lineage(run, run.stop_step, self.runs)
                self.report.violations += self._check_lineage(lineage)[0]
                if run.fixed_settings == last_lineage.last_run.fixed_settings:
                    self._compare_splits(lineage, last_lineage, f"{run} and the last run")

    def _compare_runs(
        self, pairs: Sequence[tuple[LoggedRun, LoggedRun]], kind: ViolationKind
    ) -> int:
        """Return how many distinct steps were compared."""
        compared_steps: set[int] = set()
        for first, second in pairs:
            comparison = compare_steps(first, second, self.workspace)
            compared_steps.update(comparison.compared_steps.tolist())
            description = f"steps that differ between {first} and {second}"
            self.report.violations += create_violations(
                kind, description, comparison.differing_steps
            )
        return len(compared_steps)

    def _compare_splits(self, first: Lineage, second: Lineage, subject: str) -> bool:
        """Return whether the split sequences could be compared."""
        split_ids = compare_split_sequences(first, second, self.workspace)
        self.report.violations += create_violations(
            ViolationKind.SPLIT_SEQUENCE, f"splits that differ between {subject}", split_ids or []
        )
        return split_ids is not None

    def _check_reference(self, directory: Path, lineage: Lineage) -> None:
        references = group_runs(read_logs([directory], self.workspace))
        pairs = [(run, r) for run in self.runs for r in iterate_overlapping_runs(run, references)]
        kind = ViolationKind.REFERENCE_MISMATCH
        self.report.reference_step_count = self._compare_runs(pairs, kind)
        is_comparable = self.report.reference_step_count > 0
        if (
            references
            and (last := references[-1]).settings_changes != lineage.last_run.settings_changes
        ):
            reference_lineage = build_lineage(last, last.stop_step, references)
            is_comparable = self._compare_splits(lineage, reference_lineage, "job and reference")
        if not is_comparable:
            message = "the reference has other settings or no step in common with the job"
            self.report.violations.append(Violation(kind, message))

    def _check_checkpoint_location(self, lineage: Lineage, counters: list[DeliveryCounter]) -> None:
        self.report.violations += check_checkpoints(self.runs, stored := self.stored)
        if self.bad_rows is None or stored is None:
            self.report.omitted_checks.append(
                "commit log and bad-row list (no --checkpoint-location)"
            )
            return
        epochs, max_filtered_counts = [], {}
        for run in self.runs:
            if stored.latest and stored.latest.run_number == run.number and not run.is_inherited:
                has_ended = (entry := stored.records[-1].latest) and entry.has_ended
                if not has_ended and any(stored.latest.step in s for s in run.skipped_steps):
                    break  # The run may have finished the epoch in steps after the checkpoint.
                epochs = counters
                if (run, stored.latest.step) != (self.runs[-1], run.stop_step):
                    lineage = build_lineage(run, stored.latest.step, self.runs)
                    epochs = self._check_lineage(lineage)[1]
                if run.settings.drop_last and not run.settings.is_mixture:
                    # A checkpoint may precede an epoch that has no step.
                    while epochs and not epochs[-1].summary.delivered_row_count:
                        epochs = epochs[:-1]
                if (counts := stored.filtered_row_counts) is not None:
                    max_filtered_counts = {
                        name: counts.get(name, 0) + lineage.unlogged_skipped_unit_count
                        for name in (epoch.summary.source for epoch in epochs)
                    }
        self.report.violations += check_bad_row_list(
            self.bad_rows, epochs, max_filtered_counts, lineage.unlogged_skipped_unit_count
        )
        self.report.listed_bad_row_count = sum(map(len, self.bad_rows.row_ids.values()))
