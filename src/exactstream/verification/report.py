"""The results of a verification."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from enum import StrEnum, auto
from typing import Any, NamedTuple

from numpy.typing import NDArray

MAX_EXAMPLE_COUNT = 5


class ViolationKind(StrEnum):
    """The check that failed.

    - `GAP`, `DUPLICATE`: A good row or token is missing from a finished epoch, or repeats in one.
    - `EPOCH_ORDER`: A source began an epoch before it finished the previous one.
    - `STEP_SIZE`, `STEP_SEQUENCE`, `BATCH_COUNT`: A step is short, or a rank omitted one.
    - `SPLIT_OWNER`, `ASSIGNMENT`: A rank got an item that belongs to another rank.
    - `SPLIT_SEQUENCE`, `REPLAY_MISMATCH`: A split's order or a step differs between two runs.
    - `PARTIAL_CHECKPOINT`, `LOST_CHECKPOINT`: One lacks a report, or was acknowledged and is gone.
    - `MISSING_LOG`, `INCOMPLETE`: A run has no log, or the last one did not finish.
    """

    GAP = auto()
    DUPLICATE = auto()
    BAD_ROW_DELIVERED = auto()
    EXCLUDED_ROW_DELIVERED = auto()
    UNKNOWN_ROW = auto()
    WRONG_CONTENT = auto()
    EPOCH_ORDER = auto()
    STEP_SIZE = auto()
    STEP_SEQUENCE = auto()
    BATCH_COUNT = auto()
    SPLIT_OWNER = auto()
    ASSIGNMENT = auto()
    SPLIT_SEQUENCE = auto()
    REPLAY_MISMATCH = auto()
    REFERENCE_MISMATCH = auto()
    BAD_ROW_LIST = auto()
    PARTIAL_CHECKPOINT = auto()
    LOST_CHECKPOINT = auto()
    MISSING_LOG = auto()
    INCOMPLETE = auto()


@dataclass(frozen=True)
class Violation:
    """One failed check."""

    kind: ViolationKind
    message: str


@dataclass
class EpochSummary:
    """What one source delivered in one epoch. Counts of gaps and duplicates are in rows.

    Attributes:
        omitted_row_count: The rows that a run of this epoch filtered or excluded.
        changed_row_count: The partly delivered rows whose tokens a resume changed.
        partial_row_count: If `epoch_count` ends in this epoch, its rows, whether good or not.
        min_bad_row_count: How many of those must be bad for the counts to add up.
    """

    source: str
    epoch: int
    is_finished: bool
    good_row_count: int
    bad_row_count: int
    delivered_row_count: int = 0
    dropped_row_count: int = 0
    skipped_row_count: int = 0
    missing_row_count: int = 0
    duplicate_row_count: int = 0
    omitted_row_count: int = 0
    changed_row_count: int = 0
    partial_row_count: int | None = None
    min_bad_row_count: int = 0


@dataclass(frozen=True)
class Distribution:
    """Percentiles of some durations, in seconds."""

    count: int
    p50: float
    p99: float
    max: float


@dataclass(frozen=True)
class RunTiming:
    """Where one run waited. A value is None if the logs have no sample for it.

    Attributes:
        resume_seconds: From the last worker's process start to the first complete global step.
        first_batch_seconds: From each worker's own process start to its first batch.
        wait_seconds: The slowest rank's time in `next()`, for each step but the first.
        stall_fraction: The sum of those waits, over the time from the first to the last step.
        checkpoint_call_seconds: The time in `save_checkpoint`, for each call.
        checkpoint_commit_seconds: From the last rank's call to the first acknowledgement.
    """

    resume_seconds: float | None
    first_batch_seconds: Distribution | None
    wait_seconds: Distribution | None
    stall_fraction: float | None
    rows_per_second: float | None
    checkpoint_call_seconds: Distribution | None
    checkpoint_commit_seconds: Distribution | None


@dataclass(frozen=True)
class RunSummary:
    """One launch. All its ranks received the steps from `start_step` up to `stop_step`."""

    run_number: int
    world_size: int
    global_batch_size: int
    start_step: int
    stop_step: int
    saved_checkpoint_steps: list[int]
    checkpoint_refusals: list[str]
    outcome: str
    timing: RunTiming


@dataclass
class VerificationReport:
    """Everything that `verify` found. `epochs` describes the lineage of the last run."""

    is_exact: bool = False
    violations: list[Violation] = field(default_factory=list)
    runs: list[RunSummary] = field(default_factory=list)
    epochs: list[EpochSummary] = field(default_factory=list)
    replayed_step_count: int = 0
    reference_step_count: int | None = None
    listed_bad_row_count: int | None = None
    skipped_steps: list[tuple[int, int]] = field(default_factory=list)
    omitted_checks: list[str] = field(default_factory=list)


class Examples(NamedTuple):
    """The number of some values, and the first few of them."""

    value_count: int = 0
    first_values: tuple[object, ...] = ()

    @classmethod
    def from_values(cls, values: Sequence[object] | NDArray[Any]) -> "Examples":
        return cls(len(values), tuple(values[:MAX_EXAMPLE_COUNT]))

    def add_examples(self, other: "Examples") -> "Examples":
        values = (self.first_values + other.first_values)[:MAX_EXAMPLE_COUNT]
        return Examples(self.value_count + other.value_count, values)


def create_violations(
    kind: ViolationKind, description: str, values: Sequence[object] | NDArray[Any] | Examples
) -> list[Violation]:
    """Return one violation that lists the first few `values`, or none if there are none."""
    count, first_values = values if isinstance(values, Examples) else Examples.from_values(values)
    text = ", ".join(map(str, first_values))
    if count > len(first_values):
        text += f" and {count - len(first_values):,} more"
    return [Violation(kind, f"{description}: {text}")] if count else []
