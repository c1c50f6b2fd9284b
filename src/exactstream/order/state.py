"""The values that determine the rest of a job's order.

An *item* is a good row, or a sequence when packing. *Slot* `r * split_count + s` is the turn of
split `s` in round `r`, and holds at most one item. Rounds are numbered across epochs.
"""

from msgspec import Struct

from exactstream.order.splits import Ranges

ORDER_VERSION = 1
DEFAULT_SOURCE_NAME = "default"
NONDETERMINISM_MESSAGE = (
    "rows after the checkpoint gave other results than in the run that saved it: the transform "
    "must accept the same rows, and return the same token counts, on every run"
)
CHANGED_TRANSFORM_REMEDY = (
    "Restore the transform, its environment and lists_as_numpy, or use a new checkpoint_location"
)


class SourceSettings(Struct, frozen=True):
    name: str
    fingerprint: str
    row_count: int
    weight: float = 1.0
    epoch_count: int | None = 1
    ends_job: bool = False
    columns: tuple[str, ...] | None = None
    allow_repeated_rows: bool = False
    subset: tuple[float, float] = (0.0, 1.0)  # Disjoint ranges of one corpus share no row.


class PackingSettings(Struct, frozen=True):
    sequence_length: int
    separator_token_id: int | None
    padding_token_id: int = 0


class JobSettings(Struct, frozen=True):
    """The arguments that affect the order. All ranks of a run have the same."""

    sources: tuple[SourceSettings, ...]
    global_batch_size: int
    default_split_count: int
    split_count: int | None = None
    seed: int = 0
    is_mixture: bool = False
    drop_last: bool = False
    max_bad_row_fraction: float = 0.25
    packing: PackingSettings | None = None
    transform_version: str | None = None

    def get_bad_row_limit(self, row_count: int) -> int:
        """Return the bad rows that an epoch may have. A tiny source gets 100 by default."""
        fraction = self.max_bad_row_fraction
        return int(max(min(100, 400 * fraction), fraction * row_count))


class SourcePhase(Struct, frozen=True):
    settings: SourceSettings
    epoch: int = 0
    epoch_first_round: int = 0
    # Set once no position can move: each split's remaining items at the phase's first round.
    tail_counts: bytes | None = None

    @property
    def repeats(self) -> bool:
        """Whether another epoch follows the current one."""
        return self.settings.epoch_count is None or self.epoch + 1 < self.settings.epoch_count

    @property
    def is_finished(self) -> bool:
        return self.settings.epoch_count is not None and self.epoch >= self.settings.epoch_count


class Phase(Struct, frozen=True):
    """Consecutive rounds with the same split tables and the same schedule."""

    first_round: int
    sources: tuple[SourcePhase, ...]


class SourceCursors(Struct, frozen=True):
    """One source's cursors, for all splits or for those of one rank."""

    cursors: list[int]
    token_offsets: list[int]
    # Of the ID and tokens of each partly delivered row, or 0 if unknown. Empty if all are 0.
    token_checksums: list[int] = []

    def select_splits(self, splits: slice) -> "SourceCursors":
        return SourceCursors(
            self.cursors[splits], self.token_offsets[splits], self.token_checksums[splits]
        )

    def list_token_checksums(self) -> list[int]:
        return self.token_checksums or [0] * len(self.cursors)


class RowOutcome(Struct, frozen=True, array_like=True, gc=False):
    """What decoding and transforming one row gave."""

    row_id: int
    error_type: str | None  # None for a good row.
    digest: int  # Of a good row's result, or 0 if results are not compared.


class JobState(Struct, frozen=True):
    """A point between two steps. Each list has one entry per source of `phase`."""

    split_count: int
    step: int
    slot: int
    phase: Phase
    split_tables: list[list[Ranges]]
    cursors: list[SourceCursors]
    bad_row_counts: list[int]  # Behind the cursors, in each source's current epoch.
    # By source name, rows on which every run's transform must agree.
    samples: dict[str, list[RowOutcome]] = {}

    def select_rank(self, rank: int, world_size: int) -> "JobState":
        """Return this state with only the splits that `rank` owns, and one good sample row."""
        owned = slice(rank, None, world_size)
        return JobState(
            self.split_count,
            self.step,
            self.slot,
            self.phase,
            [table[owned] for table in self.split_tables],
            [cursors.select_splits(owned) for cursors in self.cursors],
            self.bad_row_counts,
            {
                name: [o for o in rows if not o.error_type][:1]
                for name, rows in self.samples.items()
            },
        )


class BadRow(Struct, frozen=True, array_like=True, gc=False):
    """A row that failed in `stage`, which is "decode" or "transform"."""

    path: str
    row_index: int
    row_id: int
    epoch: int
    stage: str
    error_type: str
    message: str
    source: str = DEFAULT_SOURCE_NAME


def get_job_epoch(settings: JobSettings, phase: Phase) -> int:
    """Return the epoch that batches report. A mixture is one epoch; its sources count their own."""
    return 0 if settings.is_mixture else phase.sources[0].epoch
