"""Show where a job is, when it last saved, and what delays its step or its checkpoint."""

import argparse
import io
import sys
import time
from contextlib import closing, redirect_stdout
from itertools import islice

from exactstream.checkpoint.log import iterate_takeovers
from exactstream.checkpoint.records import (
    Checkpoint,
    ForkRecord,
    LogRecord,
    RollbackRecord,
    StartRecord,
    TakeoverRecord,
)
from exactstream.checkpoint.skips.past_runs import find_status
from exactstream.checkpoint.status import RunStatus, read_run_status
from exactstream.cli.arguments import create_storage_options
from exactstream.cli.checkpoint_location import (
    add_location_arguments,
    convert_checkpoint,
    format_metadata,
    format_skipped_steps,
    format_time,
    open_location,
)
from exactstream.cli.job_description import describe_job, format_job
from exactstream.cli.job_history import JobChange, describe_change, format_duration
from exactstream.cli.output import print_json, print_line, print_table, write_text
from exactstream.coordination.messages import format_ranks
from exactstream.coordination.transport.live_runs import request_run_status
from exactstream.storage import Store, open_store

_UNRESPONSIVE_SECONDS = 30.0  # Six of the coordinator's status intervals.
_MAX_LISTED_HOST_COUNT = 8
_MAX_CHANGE_COUNT = 5
_WATCH_SECONDS = 2.0
_RATE_SECONDS = 60.0  # The step rate and the goodput are means over this time.
_CLEAR_SCREEN = "\x1b[H\x1b[2J"
_STATE_DESCRIPTIONS = {
    "running": "running",
    "closed": "closed: the job has closed its loaders",
    "failed": "failed",
    "rolled_back": "rolled back: no run has started since",
    "forked": "forked: no run has started since",
    "starting": "starting: the newest run has not published a status yet",
    "unresponsive": "unresponsive: rank 0 was killed, is paused or cannot reach the store",
}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_location_arguments(parser)
    parser.add_argument(
        "--watch",
        action="store_true",
        help=f"refresh every {_WATCH_SECONDS:g} s, without the job's settings, until it has closed",
    )


def run_command(arguments: argparse.Namespace) -> int:
    changes = _RecentChanges()
    if not arguments.watch:
        _print_status(arguments, changes)
        return 0
    while True:
        # A terminal keeps the previous frame until the next one is complete.
        with redirect_stdout(frame := io.StringIO()):
            state = _print_status(arguments, changes)
        is_screen = sys.stdout.isatty() and not arguments.json
        write_text(_CLEAR_SCREEN * is_screen + frame.getvalue() + "\n" * (not is_screen))
        sys.stdout.flush()
        if state == "closed":
            return 0
        time.sleep(_WATCH_SECONDS)


class _RecentChanges:
    """Reads each part of the commit log once. `changes` begins with the latest."""

    def __init__(self) -> None:
        self.changes: list[JobChange] = []
        self._last_number = 0

    def read_changes(self, store: Store, last_record: LogRecord, run: RunStatus | None) -> None:
        def describe_record(record: LogRecord) -> JobChange | None:
            is_static = isinstance(record, StartRecord) and not record.group
            if run and run.run_number == record.number:
                return describe_change(record, run)
            return describe_change(record, find_status(store, record.number) if is_static else None)

        records = iterate_takeovers(store, last_record, self._last_number)
        changes = list(islice(filter(None, map(describe_record, records)), _MAX_CHANGE_COUNT))
        changes += (change for change in self.changes if change.number <= self._last_number)
        self.changes = changes[:_MAX_CHANGE_COUNT]
        if run:  # Until then, the newest run's world size may be unknown.
            self._last_number = last_record.number


def _print_status(arguments: argparse.Namespace, recent: _RecentChanges) -> str:
    """Return the job's state."""
    location, options = arguments.checkpoint_location, create_storage_options(arguments)
    with closing(open_store(location, options)) as store:
        live_run = request_run_status(store)
    if live_run and not arguments.json:
        _print_stall(live_run)  # Before the other reads, since the store may be what is slow.
    with open_location(arguments) as (store, last_record):
        job = None if arguments.watch else describe_job(store, last_record)
        run = live_run or read_run_status(location, storage_options=options)
        if run and run.run_number < _get_min_run_number(last_record):
            run = None
        recent.read_changes(store, last_record, run)
    checkpoint = last_record.latest.to_checkpoint() if last_record.latest else None
    state = get_job_state(last_record, run, time.time())
    interval = run and run.timeline and run.timeline.merge_last_intervals(_RATE_SECONDS)
    if arguments.json:
        result = {
            "state": state,
            "run": run,
            "steps_per_second": interval and interval.steps_per_second,
            "goodput": interval and interval.goodput,
            "changes": recent.changes,
            "latest_checkpoint": convert_checkpoint(checkpoint) if checkpoint else None,
        }
        print_json(result | (vars(job) if job else {}))
        return state
    if run and not live_run and state == "running":
        _print_stall(run)
    rows = [("State", _STATE_DESCRIPTIONS[state])]
    if interval:
        rows.append(("Step rate", f"{interval.steps_per_second:,.2f} per second"))
        rows.append(("Goodput", interval.describe_goodput()))
    rows += _describe_run(run) if run else []
    rows += _describe_checkpoint(checkpoint) if checkpoint else [("Latest checkpoint", "none")]
    for index, change in enumerate(recent.changes):
        age = format_duration(max(0, round(time.time() - change.time)))
        rows.append(("" if index else "Recent changes", f"{change}, {age} ago"))
    print_table([], rows + (format_job(job) if job else []))
    return state


def _print_stall(run: RunStatus) -> None:
    print_line(f"Stall: {run.stall or 'none'}")
    sys.stdout.flush()


def _get_min_run_number(last_record: LogRecord) -> int:
    """A status with a lower run number comes from a superseded run."""
    if isinstance(last_record, TakeoverRecord) or last_record.latest is None:
        return last_record.number
    return last_record.latest.run_number


def get_job_state(last_record: LogRecord, run: RunStatus | None, current_time: float) -> str:
    """Classify the job from its last log record and the status of its newest run."""
    if isinstance(last_record, RollbackRecord):
        return "rolled_back"
    if isinstance(last_record, ForkRecord):
        return "forked"
    if run and run.error:
        return "failed"
    if run and len(run.closed_ranks) >= run.world_size:
        return "closed"
    is_outdated = current_time - (run.time if run else last_record.time) > _UNRESPONSIVE_SECONDS
    if run and run.is_final and (is_outdated or run.stop_step is not None):
        return "closed"  # Before the end of the data, the other ranks could have formed a group.
    if is_outdated:
        return "unresponsive"
    return "running" if run else "starting"


def _format_age(timestamp: float) -> str:
    return f"{format_time(timestamp)} ({time.time() - timestamp:,.0f} s ago)"


def _describe_ranks(run: RunStatus, ranks: list[int]) -> str:
    """Return text such as "rank 0 on gpu-1; ranks 8-15 on gpu-2"."""
    ranks_by_host: dict[str, list[int]] = {}
    for rank in ranks:
        ranks_by_host.setdefault(run.hosts.get(rank, ""), []).append(rank)
    groups = list(ranks_by_host.items())
    if len(omitted := groups[_MAX_LISTED_HOST_COUNT - 1 :]) > 1:
        other_ranks = sorted(rank for _, host_ranks in omitted for rank in host_ranks)
        groups[-len(omitted) :] = [(f"{len(omitted)} other hosts", other_ranks)]
    return "; ".join(
        f"{'ranks' if len(host_ranks) > 1 else 'rank'} {format_ranks(host_ranks)}"
        + (f" on {host}" if host else "")
        for host, host_ranks in groups
    )


def _describe_run(run: RunStatus) -> list[tuple[str, str]]:
    is_aligned = run.min_step == run.max_step
    rows = [
        ("Run", f"{run.run_number}, with {run.world_size} workers"),
        ("Coordinator", _describe_ranks(run, [0])),
        ("Last report", _format_age(run.time)),
        (
            "Step at that report",
            str(run.min_step) if is_aligned else f"{run.min_step} to {run.max_step}",
        ),
    ]
    if run.idle_fraction is not None:
        rows.append(("Idle ranks", f"{run.idle_fraction:.1%} of the time, for uneven batches"))
    slow_ranks = (
        {slow.rank: slow.factor for slow in run.timeline.slow_ranks} if run.timeline else {}
    )
    for index, (rank, factor) in enumerate(slow_ranks.items()):
        text = f"{_describe_ranks(run, [rank])}: {factor:.1f} times the median's step time"
        rows.append(("" if index else "Slowest ranks", text))
    rank_lists = {
        "Ranks behind the others": [rank for rank in run.slowest_ranks if rank not in slow_ranks],
        "Ranks waiting for own data": run.stalled_ranks,
        "Ranks that others wait for": run.awaited_ranks,
        "Disconnected ranks": run.disconnected_ranks,
    }
    rows += [(label, _describe_ranks(run, ranks)) for label, ranks in rank_lists.items() if ranks]
    for pending in run.pending_checkpoints:
        cause = _describe_ranks(run, pending.missing_ranks) or "the store"
        waited = f"step {pending.step} has waited {pending.age_seconds:,.0f} s for {cause}"
        rows.append(("Pending checkpoint", waited))
    return [*rows, ("Error", run.error)] if run.error else rows


def _describe_checkpoint(checkpoint: Checkpoint) -> list[tuple[str, str]]:
    position = f"step {checkpoint.step}, epoch {checkpoint.epoch}"
    return [
        ("Latest checkpoint", f"{checkpoint.checkpoint_id} at {position}"),
        ("Committed", _format_age(checkpoint.commit_time)),
        ("Bad rows", f"{checkpoint.bad_row_count:,}"),
        ("Skipped steps", format_skipped_steps(checkpoint)),
        ("Metadata", format_metadata(checkpoint)),
    ]
