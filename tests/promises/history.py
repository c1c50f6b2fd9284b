"""Groups the records of one job into runs, and follows each run back through its checkpoints."""

from collections import defaultdict
from functools import cached_property

from tests.promises import records
from tests.promises.records import select_records


class Worker:
    def __init__(self, log):
        self.log, self.start = log, log[0]
        self.join = self.find_record(records.Joined)
        self.end = self.find_record(records.Ended)
        self.close = self.find_record(records.Closed)
        self.batches = select_records([log], records.Received)
        self.saves = select_records([log], records.SaveFinished)
        self.reports = {r.step: r for r in select_records([log], records.ReportAllowed)}

    def find_record(self, record_type):
        return next(iter(select_records([self.log], record_type)), None)


class Run:
    def __init__(self, workers):
        self.workers = sorted(workers, key=lambda w: (w.start.rank, w.start.replica_index))
        self.start, join = self.workers[0].start, self.workers[0].join
        self.number, self.resumed = join.run_number, join.resumed
        self.first_step = self.resumed.step if self.resumed else 0
        self.process_count = self.start.world_size * self.start.replica_count
        # The run took over at some time between these two.
        self.start_time = max(worker.start.time for worker in workers)
        self.join_time = min(worker.join.time for worker in workers)
        self.parent = None
        self.batches = defaultdict(dict)  # By step, then by rank.
        for worker in workers:
            for batch in worker.batches:
                self.batches[batch.step][worker.start.rank] = batch

    def __str__(self):
        return f"run {self.number} ({self.start.launch_name})"

    @cached_property
    def complete_steps(self):
        """The batches of each step that every rank recorded."""
        return {
            step: list(batches.values())
            for step, batches in sorted(self.batches.items())
            if len(batches) == self.start.world_size
        }

    @cached_property
    def settings_changes(self):
        """The `(step, global_batch_size, weights)` entries that determine this run's steps."""
        inherited = self.parent.settings_changes if self.parent else ()
        changes = tuple(change for change in inherited if change[0] < self.first_step)
        settings = (self.start.global_batch_size, tuple(self.start.weights.values()))
        if changes and changes[-1][1:] == settings:
            return changes
        return (*changes, (self.first_step, *settings))

    def iterate_lineage(self, end_step=None):
        """Yield `(run, step)` for all steps from 0 that led to this run's last complete step."""
        if end_step is None:
            end_step = max(self.complete_steps, default=-1) + 1
        if self.parent:
            yield from self.parent.iterate_lineage(self.first_step)
        for step in range(self.first_step, end_step):
            yield self, step


def group_runs(workers):
    groups = defaultdict(list)
    for worker in workers:
        if worker.join:
            reader_name = worker.start.launch_name if worker.start.read_only else ""
            groups[worker.join.run_number, reader_name].append(worker)
    runs = {key: Run(group) for key, group in sorted(groups.items())}
    for run in runs.values():
        if run.resumed and run.resumed.run_number != run.number:
            run.parent = runs.get((run.resumed.run_number, ""))
    return list(runs.values())


def list_workers(logs):
    return [Worker(log) for log in logs if log and isinstance(log[0], records.Started)]


class History:
    """`clock_tolerance` is the largest difference between two machines' clocks, in seconds."""

    def __init__(self, logs, reference_logs=(), clock_tolerance=0.0):
        self.clock_tolerance = clock_tolerance
        self.workers = list_workers(logs)
        self.job = self.workers[0].start.job
        self.runs = group_runs(self.workers)
        self.writing_runs = {run.number: run for run in self.runs if not run.start.read_only}
        self.last_run = self.writing_runs[max(self.writing_runs)]
        reference_runs = group_runs(list_workers(reference_logs))
        self.reference_runs = [run for run in reference_runs if not run.start.read_only]
        # For an elastic job, one run that never changes its batch size.
        self.sequence_run = next((run for run in reference_runs if run.start.read_only), None)
        self.rollbacks = sorted(select_records(logs, records.RolledBack), key=lambda r: r.time)
        self.audits = sorted(select_records(logs, records.Audited), key=lambda r: r.time)
        self.exits = select_records(logs, records.Exited)
        self.survival_times = {
            r.launch_name: r.time for r in select_records(logs, records.SurvivalExpected)
        }
        self.checkpoint_observations = [
            *(save.checkpoint for w in self.workers for save in w.saves if save.checkpoint),
            *(run.resumed for run in self.runs if run.resumed),
            *(checkpoint for audit in self.audits for checkpoint in audit.checkpoints),
        ]
        ordered = sorted(self.checkpoint_observations, key=lambda c: (c.run_number, c.step))
        self.checkpoints = {checkpoint.checkpoint_id: checkpoint for checkpoint in ordered}

    def is_before(self, first_time, second_time):
        return first_time + self.clock_tolerance < second_time

    def list_commits(self, run):
        return [c for c in self.checkpoints.values() if c.run_number == run.number]

    def find_batches(self, run, step):
        """Return the batches of `step`. For a skipped step, use any run that delivered it."""
        for candidate in (run, *self.reference_runs, *self.runs):
            is_comparable = candidate.settings_changes == run.settings_changes
            if is_comparable and step in candidate.complete_steps:
                return candidate.complete_steps[step]
        return None


def read_history(record_directory, clock_tolerance=0.0):
    reference_logs = records.read_logs(record_directory / "reference")
    return History(records.read_logs(record_directory), reference_logs, clock_tolerance)


def list_applicable_rollbacks(history, run):
    """Return the rollbacks whose skips `run` certainly inherits, and those that it may inherit."""
    certain, possible = list_applicable_rollbacks(history, run.parent) if run.parent else ([], [])
    for rollback in history.rollbacks:
        if rollback.checkpoint_id == get_checkpoint_id(run.resumed):
            if history.is_before(rollback.time, run.start_time):
                certain.append(rollback)
            if not history.is_before(run.join_time, rollback.start_time):
                possible.append(rollback)
    return certain, possible


def get_checkpoint_id(checkpoint):
    return checkpoint.checkpoint_id if checkpoint else None
