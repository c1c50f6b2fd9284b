"""The changes of a job, as its commit log records them."""

from collections.abc import Iterable
from dataclasses import dataclass

from exactstream.checkpoint.records import (
    FenceRecord,
    ForkRecord,
    LogRecord,
    RollbackRecord,
    StartRecord,
)
from exactstream.checkpoint.status import RunStatus


@dataclass(frozen=True)
class JobChange:
    """`number` is that of the log record, and so that of the run that a launch or resize starts.

    Attributes:
        kind: "launch", "resize", "rollback", "fork" or "fence".
        step: The next one after the change.
        world_size: None without a run, or for a static run that has stored no status.
    """

    number: int
    time: float
    kind: str
    step: int
    world_size: int | None = None

    def __str__(self) -> str:
        workers = f" with {format_count(self.world_size, 'worker')}" if self.world_size else ""
        return f"{self.kind} at step {self.step:,}{workers}"


def describe_change(record: LogRecord, status: RunStatus | None) -> JobChange | None:
    """`status` is that of the run with the record's number. Commits are no changes."""
    step = record.latest.step if record.latest else 0
    if not isinstance(record, StartRecord):
        kind = {RollbackRecord: "rollback", ForkRecord: "fork", FenceRecord: "fence"}.get(
            type(record)
        )
        return JobChange(record.number, record.time, kind, step) if kind else None
    if group := record.group:
        kind = "launch" if group.launch_run_number == record.number else "resize"
        return JobChange(record.number, record.time, kind, group.step, group.world_size)
    world_size = status.world_size if status else None
    return JobChange(record.number, record.time, "launch", step, world_size)


def format_count(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'s' * (count != 1)}"


def format_duration(seconds: float) -> str:
    """Return text such as "4.2 s", "3 min 20 s" or "2 d 5 h"."""
    units: Iterable[tuple[int, str, int, str]] = (
        (86400, "d", 3600, "h"),
        (3600, "h", 60, "min"),
        (60, "min", 1, "s"),
    )
    for size, name, minor_size, minor_name in units:
        if seconds >= size:
            count, rest = divmod(int(seconds), size)
            return f"{count} {name}" + f" {rest // minor_size} {minor_name}" * (rest >= minor_size)
    return f"{seconds:.1f}".removesuffix(".0") + " s"
