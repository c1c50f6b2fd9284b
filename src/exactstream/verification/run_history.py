"""Groups worker logs into runs, and follows the rollbacks and the fork that lie between them."""

import sys
from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import product, starmap
from typing import NamedTuple

from exactstream.checkpoint.names import parse_record_number
from exactstream.checkpoint.records import (
    ForkRecord,
    LogRecord,
    RollbackRecord,
    Skip,
    StartRecord,
    find_fork_record,
)
from exactstream.checkpoint.weight_requests import WeightRequest
from exactstream.errors import ConfigurationError, DataError
from exactstream.testing.events import RunJoined
from exactstream.verification.live_weights import add_live_weights
from exactstream.verification.log_reader import WorkerLog
from exactstream.verification.runs import LoggedRun, select_skip_origin


class JobRecords(NamedTuple):
    """What one checkpoint location has recorded."""

    records: Sequence[LogRecord] = ()
    weight_requests: Sequence[WeightRequest] = ()


def group_runs(logs: Iterable[WorkerLog], *locations: JobRecords) -> list[LoggedRun]:
    """Return the runs in start order. A process that never joined a run belongs to none.

    `locations` are those of the job, of its original and so on, as far as they are known. A
    fork's runs follow those of its original.
    """
    return _build_history([log for log in logs if log.get_events(RunJoined)], locations)[0]


def _build_history(
    logs: list[WorkerLog],
    locations: Sequence[JobRecords],
    inherited_requests: Sequence[WeightRequest] = (),
) -> tuple[list[LoggedRun], "_RunHistory"]:
    records, requests = locations[0] if locations else ((), inherited_requests)
    history = _RunHistory(records)
    inherited_runs: list[LoggedRun] = []
    if fork := find_fork_record(records):
        # The original's later runs are no part of the fork's history.
        earlier_logs = [log for log in logs if _get_join(log).time < fork.time]
        inherited_runs, original = _build_history(
            [log for log in earlier_logs if not history.has_run(log, fork)],
            locations[1:],
            [r for r in requests if r.answer and not r.answer.run_number],
        )
        history.add_original(fork, inherited_runs, original if locations[1:] else None)
        logs = [log for log in logs if history.has_run(log, fork)]
    elif locations[1:]:
        raise ConfigurationError("an --original-location follows a location that holds no fork")
    groups: defaultdict[tuple[int, str], dict[int, WorkerLog]] = defaultdict(dict)
    for log in logs:
        add_live_weights(log, requests)
        join = _get_join(log)
        group = groups[join.run_number, "" if join.run_number else str(join.run_id)]
        if group.setdefault(join.rank, log) is not log:
            raise DataError(
                f"{log.path} and {group[join.rank].path} are both rank {join.rank} of run "
                f"{join.run_number}; a log directory must hold the logs of one job"
            )
    # A run without a number may resume any checkpoint, so it is linked last.
    runs = [history.add_run(groups[k]) for k in sorted(groups, key=lambda k: (k[0] == 0, k))]
    savers = {i: run for run in runs for i in run.acknowledged_checkpoints.values()}
    for run in runs:
        if (resumed := run.resumed_checkpoint) and resumed.run_number == 1:  # As in a fork record.
            saver = savers.get(resumed.checkpoint_id)
            if saver and saver.number != 1:
                raise ConfigurationError(
                    f"{run} continues a fork of checkpoint {resumed.checkpoint_id}; pass the "
                    "last fork's --checkpoint-location, and each earlier one's --original-location"
                )
    return inherited_runs + sorted(runs, key=lambda run: run.number), history


def _get_join(log: WorkerLog) -> RunJoined:
    return log.get_events(RunJoined)[0]


class _RunHistory:
    """Creates the runs of one checkpoint location, in the order of its commit log."""

    def __init__(self, records: Sequence[LogRecord]) -> None:
        self._starts = {r.number: r for r in records if isinstance(r, StartRecord)}
        self._rollbacks = [r for r in reversed(records) if isinstance(r, RollbackRecord)]
        entries = (entry for record in records for entry in record.list_entries())
        self._saving_run_numbers = {e.checkpoint_id: e.saving_run_number for e in entries}
        self._runs_by_number: dict[int, LoggedRun] = {}
        self._recent_runs: list[LoggedRun] = []  # The most recent last.
        self._previous_run: LoggedRun | None = None
        self._skip_origins: dict[str, LoggedRun] = {}  # By `Skip.key`.
        # Skips of formats 1 and 2 have only steps, until a later release converts them.
        self._origins_by_steps: dict[range, LoggedRun] = {}

    def has_run(self, log: WorkerLog, fork: ForkRecord) -> bool:
        """Return whether `log` belongs to this fork, rather than to its original."""
        if (resumed := (join := _get_join(log)).resumed_checkpoint) is None:
            return False
        if not join.run_number:
            return resumed.checkpoint_id in self._saving_run_numbers and join.time > fork.time
        start = self._starts.get(join.run_number)
        if start is None or (entry := start.latest) is None:
            return False
        # The original can have a run with the same number that resumed the same checkpoint.
        is_later = join.time > min(fork.time, start.time)
        if join.group:  # Its launch can have resumed an earlier checkpoint than `entry`.
            return is_later and start.group is not None and start.group.step == join.group.step
        key = resumed.checkpoint_id, resumed.run_number
        return is_later and (entry.checkpoint_id, entry.saving_run_number) == key

    def add_original(
        self, fork: ForkRecord, runs: list[LoggedRun], original: "_RunHistory | None"
    ) -> None:
        """`original` has created `runs`. It is None if its commit log is unknown."""
        entry = fork.latest
        assert entry is not None
        record_number = parse_record_number(entry.checkpoint_id) or 0
        candidates = [run for run in runs if 0 < run.number <= record_number]
        if original:
            if (run_number := original._saving_run_numbers.get(entry.checkpoint_id)) is None:
                raise ConfigurationError(
                    f"an --original-location lacks the forked checkpoint {entry.checkpoint_id}; "
                    "pass the job's own original first, and then that one's original"
                )
            saver = original._runs_by_number.get(run_number)
            candidates = [saver] if saver else []
            original._apply_rollbacks(sys.maxsize)
            original._add_converted_skips(entry.skips)
            known_keys = original._skip_origins.keys() & {skip.key for skip in entry.skips}
            self._skip_origins = {key: original._skip_origins[key] for key in known_keys}
        if not candidates or not candidates[-1].has_requested_checkpoint(entry.step):
            raise ConfigurationError(
                f"the job is a fork of checkpoint {entry.checkpoint_id}, and the run that saved it "
                "has no log; also pass the log directories of the original job"
            )
        for run in runs:
            run.is_inherited = True
        saving_run = self._runs_by_number[fork.number] = candidates[-1]
        self._recent_runs, self._previous_run = [saving_run], runs[-1]
        relatives = [r for r in runs if r.number and r.find_common_step(saving_run) >= entry.step]
        for skip in [skip for skip in entry.skips if skip.key not in self._skip_origins]:
            is_known = any(skip.start in steps for steps in saving_run.skipped_steps)
            if not is_known and len({run.settings_changes for run in relatives}) > 1:
                raise ConfigurationError(
                    f"the fork inherits the skipped steps {skip.start}:{skip.stop}, to which the "
                    "original's runs give different rows; pass --original-location"
                )
            self._skip_origins[skip.key] = saving_run

    def add_run(self, logs: dict[int, WorkerLog]) -> LoggedRun:
        join = _get_join(max(logs.values(), key=lambda log: len(log.batches)))
        self._apply_rollbacks(join.run_number or sys.maxsize)
        resumed, start = join.resumed_checkpoint, self._starts.get(join.run_number)
        parent = self._runs_by_number.get(resumed.run_number) if resumed else None
        if join.group and join.group.run_number:
            parent = self._runs_by_number.get(join.group.run_number)
        skips = start.latest.skips if start and start.latest else ()
        self._add_converted_skips(skips)
        skip_origins = [(range(s.start, s.stop), self._skip_origins.get(s.key)) for s in skips]
        previous = self._previous_run if join.run_number else parent
        run = LoggedRun(logs, parent, previous, self._recent_runs, skip_origins)
        if run.number:
            if parent and parent is not self._recent_runs[-1]:
                self._select_checkpoint(parent, run.start_step)
            self._recent_runs = [*self._recent_runs, run]
            self._runs_by_number[run.number] = self._previous_run = run
        return run

    def _add_converted_skips(self, skips: Iterable[Skip]) -> None:
        for skip, steps in product(skips, reversed(self._origins_by_steps)):
            if skip.start in steps:
                self._skip_origins.setdefault(skip.key, self._origins_by_steps[steps])

    def _apply_rollbacks(self, stop_number: int) -> None:
        while self._rollbacks and self._rollbacks[-1].number < stop_number:
            self._apply_rollback(self._rollbacks.pop())

    def _apply_rollback(self, record: RollbackRecord) -> None:
        if not (target := record.latest) or target.saving_run_number not in self._runs_by_number:
            return
        saving_run = self._runs_by_number[target.saving_run_number]
        runs = [r for r in self._recent_runs if r.find_common_step(saving_run) >= target.step]
        # A fork does not know how far its original went.
        runs = [run for run in runs if len(run.steps) and not run.is_inherited] or [saving_run]
        for steps in () if target.skips else starmap(range, target.skipped_steps):
            self._origins_by_steps[steps] = select_skip_origin(runs, steps)
        selected_run = self._runs_by_number.get(record.selected_run_number or 0)
        recorded_run = self._runs_by_number.get(record.skip_run_number or 0)
        for key in {s.key for s in target.skips} - self._skip_origins.keys():
            parts = [skip for skip in target.skips if skip.key == key]
            steps = range(min(s.start for s in parts), max(s.stop for s in parts))
            origin = select_skip_origin(runs, steps)
            # The loader cannot know that a killed run did not reach the steps either.
            is_reached = (origin.steps >= steps.start).any()
            if not is_reached and recorded_run in runs and recorded_run.killed_count:
                origin = recorded_run
            self._skip_origins[key] = selected_run or origin
        self._select_checkpoint(saving_run, target.step)

    def _select_checkpoint(self, saving_run: LoggedRun, step: int) -> None:
        """Returning to an abandoned branch makes its runs the most recent ones again."""
        self._recent_runs = sorted(
            self._recent_runs, key=lambda run: min(step, run.find_common_step(saving_run))
        )
