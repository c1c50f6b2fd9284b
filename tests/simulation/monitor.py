"""Holds the checkpoint location, and checks each change to it and each result of a worker.

The monitor derives the latest checkpoint from the order in which records are stored, and never
from a record's own `latest` field. The promise numbers are those of docs/guarantees.md.
"""

import math
from collections import defaultdict
from operator import attrgetter
from types import SimpleNamespace
from typing import NamedTuple

from exactstream.checkpoint.bad_rows import iterate_segments
from exactstream.checkpoint.encoding import read_object
from exactstream.checkpoint.fence import find_fence_request
from exactstream.checkpoint.history import CheckpointHistory, read_retained
from exactstream.checkpoint.log import read_record, read_records
from exactstream.checkpoint.manifest import read_manifest
from exactstream.checkpoint.records import CommitRecord, FenceRecord, RollbackRecord, StartRecord
from exactstream.checkpoint.skips.selection import select_skips
from exactstream.checkpoint.skips.skipped_rows import SkipStore
from exactstream.checkpoint.status import RunStatus, get_status_name
from exactstream.checkpoint.step_log.lineage_store import LineageStore, find_segment
from exactstream.errors import CheckpointOutcomeUnknownError
from exactstream.order.splits import count_positions, slice_ranges
from tests.simulation.expected_run import ExpectedRun, ExpectedState
from tests.simulation.workload import set_exclusion_levels
from tests.support.memory_job import list_items


class Violation(AssertionError):
    """The system broke a promise."""


def check_condition(condition, message):
    if not condition:
        raise Violation(message)


def check_equal(actual, expected, message):
    if actual != expected:
        raise Violation(f"{message}: got {actual}, expected {expected}")


def check_manifest(state, model):
    for source, table, cursors, bad_row_count in zip(
        state.phase.sources,
        state.split_tables,
        state.cursors,
        state.bad_row_counts,
        strict=True,
    ):
        expected = model.sources[source.settings.name]
        suffixes = map(slice_ranges, table, cursors.cursors, map(count_positions, table))
        splits = [[p for bounds in suffix for p in range(*bounds)] for suffix in suffixes]
        check_equal(
            (source.epoch, splits, cursors.token_offsets),
            (expected.epoch, expected.splits, expected.token_offsets),
            "promises 2 and 4: a manifest's (epoch, unconsumed positions, token offsets)",
        )
        masks = cursors.list_columns()[-1]
        check_equal(masks, expected.list_delivered_masks(), "promise 2: rows ahead of the cursors")
        expected_count = [epoch for epoch, _ in expected.list_passed_rows("bad")].count(
            source.epoch
        )
        check_equal(bad_row_count, expected_count, "promise 3: a manifest's bad-row count")
        filtered_count = state.filtered_row_counts.get(source.settings.name, 0)
        check_equal(filtered_count, len(expected.list_passed_rows("filtered")), "filtered rows")


def _raise_levels(levels, run):
    """Return the exclusion levels once `run` has started. A rollback has no run."""
    sources = [s for s in run.launch.settings.job.sources if s.exclusion_key] if run else []
    return levels | {s.name: max(s.exclusion_key, levels.get(s.name, "")) for s in sources}


def _has_checkpoint(run, saved):
    """Return whether `run` saved the checkpoint `saved` or descends from it."""
    while run and run is not saved.run and run.resumed.state.step >= saved.state.step:
        run = run.resumed.run
    return run is saved.run


def _find_common_step(run, lineage):
    """Return the step up to which `run` has the history of the checkpoints `lineage`."""
    step, steps = math.inf, {saved.run: saved.state.step for saved in lineage}
    while run not in steps:
        step, run = run.resumed.state.step, run.resumed.run
    return min(step, steps[run])


class SavedCheckpoint(NamedTuple):
    state: ExpectedState
    listed_bad_rows: tuple = ()
    skipped_rows: dict = {}  # noqa: RUF012  # By step, as `ExpectedRun.list_rows` returns them.
    run: object = None


class RunHistory:
    """What the workers of one coordinator have reported and have been told."""

    def __init__(self, launch, first_latest_index):
        self.launch = launch
        self.first_latest_index = first_latest_index
        self.run_number = 0
        self.resumed_id = None
        self.resumed = self.job = self.expected = None
        self.skipped_tokens = set()
        self.members = {}
        self.receivers = defaultdict(set)  # By step, the workers that have received it.
        self.step_counts = defaultdict(dict)  # By key and worker, for reports without a refusal.
        self.committed_entries = {}
        self.refused_keys = set()
        self.stop_answers = {}  # By step.


class Monitor:
    location = "simulated://checkpoints"
    has_high_latency = False

    def __init__(self, simulation):
        self.objects = {}
        self.checkpoints = {None: SavedCheckpoint(ExpectedState(simulation.workload.model))}
        self.latest_ids = [None]  # Each checkpoint that has been the latest, in order.
        self.expired_ids = set()
        self.replayed_jobs = defaultdict(list)  # By skipped step, the settings that led to it.
        self._saved_by_entry = {}  # A rollback can change the skips of a checkpoint.
        self._root_ids = {}  # Each checkpoint's oldest ancestor.
        self.discarded_ids = set()  # By the last rollback. "" stands for step 0.
        self._takeovers = []  # The new latest checkpoint, and the run or None for a rollback.
        self._simulation = simulation
        self._record_count = 0
        self._exclusion_levels = [{}]  # By source name, for each entry of `latest_ids`.
        self._owner = None  # The run that may append records.

    def read_object(self, name):
        if name not in self.objects:
            raise FileNotFoundError(name)
        return self.objects[name]

    def list_objects(self, prefix):
        return []  # The stalest listing possible.

    def list_retained_ids(self):
        return [key for key in self.checkpoints if key and key not in self.expired_ids]

    def list_descendant_runs(self, saved):
        runs = (run for target, run in self._takeovers if target.state.step >= saved.state.step)
        return [run for run in runs if run and _has_checkpoint(run, saved)]

    def select_run_number(self, checkpoint_id):
        """After an ambiguous skip, select the most recent run that has replayed its own skips."""
        saved = self.checkpoints[checkpoint_id]
        origin, runs = saved.run, self.list_descendant_runs(saved)
        is_changed = any(
            (run.job, run.resumed.skipped_rows) != (origin.job, origin.resumed.skipped_rows)
            for run in runs
        )
        check_condition(is_changed, "a skip was ambiguous although all runs had equal settings")
        for target, run in self._takeovers:
            if not _has_checkpoint(target.run, saved) or target.state.step < saved.state.step:
                continue
            if run is None:
                origin = origin if _has_checkpoint(origin, target) else target.run
            elif all(
                f"skipped-rows/{s.key}" in self.objects
                for s in run.record.latest.list_pending_skips()
            ):
                origin = run
        return origin.run_number

    def list_resolution_names(self, steps):
        """Return the objects that hold, or will hold, the rows of the skips within `steps`."""
        skips = (skip for entry in self._saved_by_entry if entry for skip in entry.skips)
        return {f"skipped-rows/{skip.key}" for skip in skips if skip.start in steps}

    def store_object(self, name, data, creator=None):
        """`creator` is the process of a conditional create, and None for a plain write."""
        directory, _, base_name = name.partition("/")
        is_immutable = directory in ("log", "manifests", "bad-rows")
        check_condition(creator or not is_immutable, f"promise 9: {name} could be overwritten")
        self.objects[name] = data
        if directory == "log":
            self._record_count += 1
            check_equal(int(base_name), self._record_count, "the number of a new log record")
            self._apply_record(read_record(self, self._record_count), creator)
        elif directory == "fence-requests" and self._owner:
            # A run must ignore the request of a rollback whose target has expired.
            is_valid = find_fence_request(self, base_name).target_id in (
                None,
                *self.list_retained_ids(),
            )
            is_addressed = self._owner.record.writer_id == base_name
            self._owner.launch.may_be_superseded |= is_valid and is_addressed

    def delete_object(self, name):
        directory, _, checkpoint_id = name.partition("/")
        # A later commit of a deleted manifest fails in `_apply_commit`, which reads it.
        is_unused = directory == "manifests" and checkpoint_id not in self.list_retained_ids()
        is_unused |= directory == "fence-requests"
        if directory == "step-log":
            lineage_id, _, number = checkpoint_id.partition("/")
            entries = self._list_logged_entries(lineage_id)
            segment = entries and number != "index" and find_segment(self, lineage_id, int(number))
            is_unused = not entries or segment is None
            is_unused |= bool(segment) and all(segment.stop_item <= e.item_number for e in entries)
        check_condition(is_unused, f"promise 1: {name} was deleted without an expiry record")
        self.objects.pop(name, None)

    def check_start(self, run, process, checkpoint, run_number):
        checkpoint_id, settings = checkpoint and checkpoint.checkpoint_id, run.launch.settings
        check_equal(process.launch.settings, settings, "a started worker's settings")
        claimant = run.members.setdefault(process.worker, process)
        check_condition(claimant is process, "promise 2: two processes of one run hold a rank")
        if run.resumed is None:
            check_condition(not settings.saves_checkpoints, "promise 9: no start record exists")
            candidates = self.latest_ids[run.first_latest_index :]
            if settings.requested_checkpoint_id is not None:
                candidates = [settings.requested_checkpoint_id or None]
            check_condition(checkpoint_id in candidates, "promise 2: a read-only run is stale")
            options = self._exclusion_levels[run.first_latest_index :]
            levels = process.consumer.exclusion_levels
            check_condition(
                levels in [_raise_levels(o, run) for o in options], "exclusions were lost"
            )
            self._resume_run(run, checkpoint_id, levels)
            run.resumed = self._saved_by_entry.get(checkpoint, run.resumed)
        check_equal(checkpoint_id, run.resumed_id, "promise 2: the resumed checkpoint")
        check_equal(run_number, run.run_number, "run_number")
        if run.expected is None:
            self._apply_skips(run, process.consumer.withheld_steps)

    def check_step(self, run, worker, index, step):
        """Check a worker's step `index`, counted from the run's start. None is the job's end."""
        expected, world_size = run.expected.get_step(index), run.launch.settings.world_size
        check_equal(step is None, expected is None, "promise 7: whether the job has ended")
        if step is None:
            return
        if expected.items:
            run.receivers[step.step].add(worker)
        rank, shares = worker % world_size, [[] for _ in range(world_size)]
        for item in expected.items:
            shares[item.split_id % world_size].append(item)
        check_equal(list_items(step), shares[rank], f"promises 2, 4 and 6: step {step.step}")
        check_equal(
            (step.step, step.epoch, step.global_item_count, step.is_last_in_epoch),
            (expected.step, expected.epoch, len(expected.items), expected.is_last_in_epoch),
            "promise 7: (step, epoch, global_item_count, is_last_in_epoch)",
        )
        check_equal(step.max_rank_item_count, max(map(len, shares)), "max_rank_item_count")
        dropped = [item for item in expected.dropped_items if item.split_id % world_size == rank]
        dropped_ids = {position for item in dropped for position, _ in item.tokens}
        check_equal(set(step.dropped_row_ids), dropped_ids, "promise 7: the dropped rows")
        if step.step not in run.resumed.skipped_rows:
            tokens = {(*item[:2], *token) for item in expected.items for token in item.tokens}
            check_equal(tokens & run.skipped_tokens, set(), f"skipped tokens in step {step.step}")
        self._simulation.statistics["steps checked"] += 1

    def check_stop(self, run, step, should_stop):
        expected = run.stop_answers.setdefault(step, should_stop)
        check_equal(should_stop, expected, f"promise 7: should_stop after step {step}")
        self._simulation.statistics["workers stopped on request"] += should_stop

    def check_outcome(self, run, key, result):
        if not isinstance(result, Exception):
            check_equal(result, run.committed_entries.get(key), "promise 1: a saved checkpoint")
        elif not isinstance(result, CheckpointOutcomeUnknownError):
            message = f"promise 5: a committed checkpoint was reported as {result!r}"
            check_condition(key not in run.committed_entries, message)
            run.refused_keys.add(key)
        self._simulation.statistics[f"checkpoint outcomes: {type(result).__name__}"] += 1

    def check_location(self):
        """Check what `list_checkpoints` and `iterate_bad_rows` would return."""
        history = CheckpointHistory(read_records(self))
        retained_ids = [entry.checkpoint_id for entry in history.list_retained()]
        check_equal(retained_ids, self.list_retained_ids(), "promise 1: the listed checkpoints")
        from_snapshot = read_retained(self, history.last_record).list_retained()
        check_equal(from_snapshot, history.list_retained(), "promise 1: the retention snapshot")
        for entry in history.list_retained():
            self._check_logged_state(entry, read_manifest(self, entry))
        listed = [row for entry in history.list_lineage() for row in self._read_bad_rows(entry)]
        expected = self.checkpoints[self.latest_ids[-1]].state.list_bad_rows()
        check_equal(sorted(listed), expected, "promises 3 and 8: the bad rows of the lineage")

    def check_deletions(self):
        remaining = sorted(key for key in self.expired_ids if f"manifests/{key}" in self.objects)
        check_equal(remaining, [], "the expired manifests that a fault-free run left")

    def _list_logged_entries(self, lineage_id):
        retained_ids = self.list_retained_ids()
        entries = (e for e in self._saved_by_entry if e and e.checkpoint_id in retained_ids)
        return [entry for entry in entries if entry.lineage_id == lineage_id]

    def _check_logged_state(self, entry, manifest):
        """Wherever the step log reaches a checkpoint, it has the manifest's cursors."""
        state, item_number = manifest.state, entry.item_number
        if not (entry.lineage_id and item_number):
            return
        if not any(name.startswith(f"step-log/{entry.lineage_id}/") for name in self.objects):
            return
        log = LineageStore(self, entry.lineage_id, manifest.settings, state, item_number).read_log()
        # The end of an epoch without items is no position of its own.
        if item_number <= log.head_item and log.create_state(item_number, 0).phase == state.phase:
            fields = attrgetter("slot", "cursors", "split_tables", "bad_row_counts")
            check_equal(fields(log.create_state(item_number, 0)), fields(state), "a logged state")
            self._simulation.statistics["checkpoints that the step log reaches"] += 1

    def _resume_run(self, run, checkpoint_id, exclusion_levels):
        run.resumed_id, run.resumed = checkpoint_id, self.checkpoints[checkpoint_id]
        run.job = set_exclusion_levels(run.launch.settings.job, exclusion_levels)

    def _apply_skips(self, run, withheld_steps):
        """The run may choose which skipped steps to omit, and from which step to withhold each.

        The others must have the skipped rows, and `check_step` finds those that arrive earlier.
        """
        state, skipped_rows = run.resumed.state, run.resumed.skipped_rows
        run.expected = ExpectedRun(state, run.job, skipped_rows, withheld_steps)
        for step, rows in skipped_rows.items():
            if step >= state.step:
                run.skipped_tokens |= {(*row[:3], offset) for row in rows for offset in row[-1]}
                kind = "omitted" if step in withheld_steps else "consumed"
                kind = "deferred" if withheld_steps.get(step, 0) > state.step else kind
                self._simulation.statistics[f"skipped steps: {kind}"] += 1
                if step not in withheld_steps:
                    check_equal(run.expected.list_rows(step), rows, f"the skipped step {step}")

    def _find_last_delivery(self, saved, step, object_names):
        """Return the last run from the checkpoint `saved` that gave `step` to all of its workers.

        The result is None if a later run skipped that step, or gave it to only some workers.
        """
        selected = saved
        for target, run in reversed(self._takeovers):
            if _has_checkpoint(target.run, selected) and target.state.step >= selected.state.step:
                if target.state.step > step:
                    return target.run
                selected = target
            elif run is not selected.run:
                continue
            if run and (run.receivers[step] or step in run.resumed.skipped_rows):
                names = {f"skipped-rows/{s.key}" for s in getattr(run.record.latest, "skips", ())}
                is_complete = len(run.receivers[step]) == run.launch.settings.worker_count
                is_delivered = step not in run.resumed.skipped_rows and names <= object_names
                return run if is_complete and is_delivered else None
        return None

    def _list_skipped_rows(self, saved, step, run_number, object_names):
        """Return the rows of `step` in the run that a rollback selected.

        Unless `object_names` is None, they must be those of the step's last delivery.
        """
        runs = (saved.run, *self.list_descendant_runs(saved))
        origin = next(run for run in runs if run.run_number == run_number)
        rows = self._list_run_rows(saved, step, origin)
        if object_names is not None and (
            run := self._find_last_delivery(saved, step, object_names)
        ):
            while run.resumed.state.step > step:
                run = run.resumed.run
            if step not in run.resumed.skipped_rows:
                check_equal(rows, run.expected.list_rows(step), f"the rows to skip for step {step}")
                self._simulation.statistics["skipped steps: compared with their delivery"] += 1
        return rows

    def _check_selected_run(self, rollback, saved, rows, object_names):
        """Check `rows` of every step, also if it was skipped, delivered in part or never reached.

        They are those of the most recent run that is not known to have ended before the step.
        """
        steps = rollback.skip_steps
        stop_steps = {
            run: self._read_stop_step(rollback, run, object_names)
            for run in self._list_recent_runs(saved, object_names)
        }
        reaching_runs = [  # These may have delivered one of the steps.
            run
            for run, stop in stop_steps.items()
            if {k for k in steps if run.resumed.state.step <= k < stop}
            - run.resumed.skipped_rows.keys()
        ]
        partial_runs = [  # The snapshot and the record show that some rank got one of the steps.
            run
            for run in stop_steps
            if (status := self._read_status(rollback, run, object_names))
            and {k for k in steps if run.receivers.get(k) and k < status.consumed_step}
            - run.resumed.skipped_rows.keys()
        ]
        started_runs = [  # The same for any step. Only the last fallback uses them.
            run
            for run in stop_steps
            if (status := self._read_status(rollback, run, object_names))
            and any(ranks and k < status.consumed_step for k, ranks in run.receivers.items())
        ]
        for step in steps:
            runs = [
                run
                for run, stop in stop_steps.items()
                if (stop if run in reaching_runs else run.resumed.state.step) > step
                or run.resumed.skipped_rows.keys() >= {k for k in steps if k >= stop}
            ]
            runs += reaching_runs + partial_runs
            runs += [
                run
                for run, stop in stop_steps.items()
                if stop > run.resumed.state.step or run is saved.run or run in started_runs
            ]
            expected = self._list_run_rows(saved, step, runs[0], is_replayed=False)
            check_equal(
                rows[step], expected, f"the rows of step {step} in run {runs[0].run_number}"
            )

    def _list_recent_runs(self, saved, object_names):
        """Return the runs from `saved` that have replayed their skips, the current branch first."""
        runs = [saved.run]
        for target, run in self._takeovers:
            if not _has_checkpoint(target.run, saved) or target.state.step < saved.state.step:
                continue
            lineage = [target]
            while lineage[-1].run is not saved.run:
                lineage.append(lineage[-1].run.resumed)
            runs.sort(key=lambda other: _find_common_step(other, lineage), reverse=True)
            runs[:0] = [run] if run else []
        return [
            run
            for run in runs
            if run is saved.run
            or {f"skipped-rows/{s.key}" for s in run.record.latest.list_pending_skips()}
            <= object_names
        ]

    def _read_status(self, rollback, run, object_names):
        if (name := get_status_name(run.run_number)) not in object_names:
            return None
        objects = self.objects | rollback.store.read_results
        store = SimpleNamespace(location=self.location, read_object=objects.get)
        return read_object(store, name, RunStatus)

    def _read_stop_step(self, rollback, run, object_names):
        """Return the first step that `run` did not train, by the snapshot that `rollback` saw."""
        status = self._read_status(rollback, run, object_names)
        if status is None or (step := status.stop_step) is None:
            return math.inf
        worker_count = run.launch.settings.worker_count
        later = [
            k for k, ranks in run.receivers.items() if k >= step and len(ranks) == worker_count
        ]
        check_equal(set(later) - run.resumed.skipped_rows.keys(), set(), "steps from stop_step on")
        if step > status.consumed_step:  # A rank may have taken one more step, after skipped ones.
            while step - 1 in run.resumed.skipped_rows:
                step += 1
        return step

    def _list_run_rows(self, saved, step, origin, *, is_replayed=True):
        while origin.resumed.state.step > step:
            origin = origin.resumed.run
        if step in origin.resumed.skipped_rows:
            return origin.resumed.skipped_rows[step]
        run, jobs = origin, self.replayed_jobs[step] if is_replayed else []
        jobs.append(run.job)
        while run is not saved.run and run.resumed.state.step > saved.state.step:
            run = run.resumed.run
            jobs.append(run.job)
        if origin.expected is None:  # No worker has shown which steps it omits.
            skips = select_skips(SkipStore(self), origin.record.latest, origin.record.settings)
            withheld = (skip for skip in skips if skip.is_withheld)
            steps = {k: s.withheld_step for s in withheld for k in range(s.start, s.stop)}
            self._apply_skips(origin, steps)
        return origin.expected.list_rows(step)

    def _apply_record(self, record, creator):
        self._simulation.record_event(creator, f"STORED {type(record).__name__} {record.number}")
        self._simulation.statistics[f"log records: {type(record).__name__}"] += 1
        if isinstance(record, StartRecord):
            self._apply_start(record, creator.host.run)
        elif isinstance(record, RollbackRecord):
            self._apply_rollback(creator, record.skip_run_number)
        elif isinstance(record, FenceRecord):
            has_started = hasattr(creator, "host") and creator.host.run.run_number
            check_condition(not has_started, "promise 9: a started run appended a fence record")
            self._transfer_ownership(None, self.latest_ids[-1])
        else:
            run = creator.host.run
            check_condition(run is self._owner, "promise 9: a superseded run appended a record")
            if isinstance(record, CommitRecord):
                for entry in record.list_entries():
                    self._apply_commit(entry, run)
                self._simulation.statistics["commits of several checkpoints"] += bool(
                    record.earlier
                )
            else:
                root_id = self._root_ids[self.latest_ids[-1]]
                related_ids = [k for k in self.list_retained_ids() if self._root_ids[k] == root_id]
                expected_ids = related_ids[: -run.launch.retained_checkpoint_count]
                check_equal(record.expired_ids, expected_ids, "the expired checkpoints")
                self.expired_ids.update(expected_ids)
        latest_id, entry = self.latest_ids[-1], record.latest
        check_equal(entry and entry.checkpoint_id, latest_id, "promise 9: the latest checkpoint")
        check_condition(latest_id not in self.expired_ids, "promise 1: the latest has expired")
        skipped_steps = (
            {k for bounds in entry.skipped_steps for k in range(*bounds)} if entry else set()
        )
        check_equal(skipped_steps, set(self.checkpoints[latest_id].skipped_rows), "skipped_steps")
        self._saved_by_entry[entry] = self.checkpoints[latest_id]

    def _transfer_ownership(self, run, checkpoint_id):
        self._owner = run
        self.latest_ids.append(checkpoint_id)
        self._exclusion_levels.append(_raise_levels(self._exclusion_levels[-1], run))
        for launch in self._simulation.launches:
            if launch.settings.saves_checkpoints and not (run and run.launch is launch):
                launch.may_be_superseded = True

    def _apply_start(self, record, run):
        requested_id = run.launch.settings.requested_checkpoint_id
        checkpoint_id = self.latest_ids[-1] if requested_id is None else requested_id or None
        check_equal(run.run_number, 0, "the number of a run's earlier start record")
        check_condition(requested_id not in self.discarded_ids, "a start undid a rollback")
        run.run_number, run.record = record.number, record
        self._takeovers.append((self.checkpoints[checkpoint_id], run))
        self._transfer_ownership(run, checkpoint_id)
        self._resume_run(run, checkpoint_id, self._exclusion_levels[-1])

    def _apply_rollback(self, rollback, selected_number):
        rollback.record_count += 1
        self.discarded_ids = {key or "" for key in self.checkpoints} - {rollback.checkpoint_id}
        for launch in self._simulation.launches:
            launch.discarded_ids |= self.discarded_ids
        if (steps := rollback.skip_steps) is not None:
            saved = self.checkpoints[rollback.checkpoint_id]
            # A live run can store a resolution between the rollback's read and its record.
            names = self.objects.keys() - rollback.store.missing_names
            selection = (
                (rollback.run_number, None) if rollback.run_number else (selected_number, names)
            )
            rows = {step: self._list_skipped_rows(saved, step, *selection) for step in steps}
            if steps and not rollback.run_number:
                try:
                    self._check_selected_run(rollback, saved, rows, names)
                except Violation:  # The selection may precede a live run's resolution.
                    late = {n for n in rollback.store.late_names if n.startswith("skipped-rows/")}
                    self._check_selected_run(rollback, saved, rows, names - late)
            for step, saved_rows in saved.skipped_rows.items():
                if steps or step < saved.state.step or step in saved.state.model.omitted_steps:
                    added_rows = [row for row in rows.get(step, ()) if row not in saved_rows]
                    rows[step] = saved_rows + added_rows
            self.checkpoints[rollback.checkpoint_id] = saved._replace(skipped_rows=rows)
        self._takeovers.append((self.checkpoints[rollback.checkpoint_id], None))
        self._transfer_ownership(None, rollback.checkpoint_id)

    def _apply_commit(self, entry, run):
        self.discarded_ids.discard("")
        key = (entry.step, int(entry.metadata_json))
        step_counts, workers = run.step_counts[key], range(run.launch.settings.worker_count)
        check_equal(sorted(step_counts), list(workers), "promises 1 and 5: the reporting workers")
        check_equal(len(set(step_counts.values())), 1, "promise 5: the count of distinct steps")
        check_condition(key not in run.refused_keys, "promise 5: a refused checkpoint was stored")
        is_ordered = all(earlier_key < key for earlier_key in run.committed_entries)
        check_condition(is_ordered, "promise 1: a checkpoint was committed twice or out of order")
        check_condition(entry.checkpoint_id not in self.checkpoints, "a checkpoint_id is reused")
        check_equal(entry.parent_id, self.latest_ids[-1], "parent_id")
        state = run.expected.compute_state(step_counts[0])
        check_equal((entry.step, entry.epoch), state[1:], "promise 2: a checkpoint's (step, epoch)")
        check_manifest(read_manifest(self, entry).state, state.model)
        self._simulation.statistics["manifests with dropped rows"] += any(
            source.list_passed_rows("dropped") for source in state.model.sources.values()
        )
        parent = self.checkpoints[entry.parent_id]
        listed = (*parent.listed_bad_rows, *self._read_bad_rows(entry))
        check_equal(sorted(listed), state.list_bad_rows(), "promises 3 and 8: the listed bad rows")
        check_equal(entry.bad_row_count, len(listed), "promise 3: bad_row_count")
        self.checkpoints[entry.checkpoint_id] = parent._replace(
            state=state, listed_bad_rows=listed, run=run
        )
        root_id = self._root_ids.get(entry.parent_id, entry.checkpoint_id)
        self._root_ids[entry.checkpoint_id] = root_id
        self.latest_ids.append(entry.checkpoint_id)
        self._exclusion_levels.append(self._exclusion_levels[-1])
        run.committed_entries[key] = entry

    def _read_bad_rows(self, entry):
        return [(row.source, row.epoch, row.row_id) for row in iterate_segments(self, [entry])]
