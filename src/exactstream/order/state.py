"""The values that determine the rest of a job's order.

An *item* is a good row, or a sequence when packing. *Slot* `r * split_count + s` is the turn of
split `s` in round `r`, and holds at most one item. Rounds are numbered across epochs. A *pass* is
an epoch of one source, or the part of one that a fractional `epoch_count` selects.
"""

from collections.abc import Sequence
from typing import TypeVar

from msgspec import Struct
from msgspec.structs import replace

from exactstream.order.ownership import get_owned_splits, select_owned
from exactstream.order.settings import DEFAULT_SOURCE_NAME, JobSettings, SourceSettings, T
from exactstream.order.splits import Ranges

ORDER_VERSION = 5  # Of new jobs. A job keeps the version of its first run.
DROPPED_STAGE = "dropped"
_MAX_SHARED_FRAGMENT_BYTES = 32 << 20  # Of one `PendingSkipRows`, in the messages to all ranks.
CHANGED_TRANSFORM_REMEDY = (
    "Restore the transform, the filter, their environment and lists_as_numpy. To change them on "
    "purpose, pass a new transform_version, with the previous one in accepted_transform_versions"
)
NONDETERMINISM_MESSAGE = (
    "rows gave other results than in the run that saved the checkpoint, or on another rank: the "
    "transform must accept the same rows, and return the same token counts, on every run. "
    f"{CHANGED_TRANSFORM_REMEDY}"
)


K = TypeVar("K")


class SourcePhase(Struct, frozen=True, omit_defaults=True):
    """One source's part of a phase.

    Attributes:
        tail_counts: In a tail of order version 1, each split's items at the phase's start.
        lane_count: How many blocks each split alternates among.
        first_position: Where the pass starts in its epoch.
        stripes: The splits' lengths at the start of the pass, as pairs of a length and a count of
            splits. Empty until the pass starts, and None in order version 1.
        is_in_tail: Whether the lengths of all remaining rows were reported in this pass.
        tail_item_count: The items left at the phase's start, once they are in the right splits.
        is_remixed: Whether the mix or the rows have changed since the last rebalance; in order
            version 1, in this epoch.
        share_error: The source's share of the items before `Phase.mix_first_item`, less those that
            it got. An item counts as the sum of all shares. See `Mixer`.
    """

    settings: SourceSettings
    epoch: int = 0
    epoch_first_round: int = 0
    tail_counts: bytes | None = None
    lane_count: int = 1
    first_position: int = 0
    stripes: tuple[tuple[int, int], ...] | None = None
    is_in_tail: bool = False
    tail_item_count: int | None = None
    is_remixed: bool = False
    share_error: int = 0

    @property
    def pass_key(self) -> tuple[int, int]:
        """Identifies the pass. All cursors return to 0 when it changes."""
        return self.epoch, self.first_position

    @property
    def position_count(self) -> int:
        """The positions of the pass, consumed or not."""
        if self.stripes is None:
            return self.settings.row_count
        return sum(length * count for length, count in self.stripes)

    @property
    def stop_position(self) -> int:
        return self.first_position + self.position_count

    @property
    def position_limit(self) -> int:
        """The position at which the pass must end; at most 0 after the last epoch."""
        row_count, epoch_count = self.settings.row_count, self.settings.epoch_count
        stop = self.partition_positions.stop
        if epoch_count is None:
            return stop
        return min(stop, max(1, round(epoch_count * row_count)) - self.epoch * row_count)

    @property
    def partition_positions(self) -> range:
        """The positions of the pass's partition, or those of the epoch if it has none."""
        stops = [partition.stop for partition in self.settings.partitions if not self.epoch]
        start = max((stop for stop in stops if stop <= self.first_position), default=0)
        return range(start, min((s for s in stops if s > start), default=self.settings.row_count))

    @property
    def needs_partition(self) -> bool:
        """Whether the pass cannot end until its settings have the next partition."""
        partitions = self.settings.partitions
        is_last = not partitions or partitions[-1].is_last
        return not is_last and self.stop_position == self.settings.row_count

    @property
    def repeats(self) -> bool:
        """Whether another epoch follows the current one."""
        return self.settings.epoch_count is None or self.epoch + 1 < self.settings.epoch_count

    @property
    def is_finished(self) -> bool:
        return self.first_position >= self.position_limit


class DeferredSkip(Struct, frozen=True, order=True, array_like=True):
    """Omitted steps whose rows, stored under `key`, are only withheld from `withheld_step` on.

    Up to that step, the run has the order that defined the skip, and so reaches none of its rows.
    """

    withheld_step: int
    start: int
    stop: int
    key: str


class LiveWeights(Struct, frozen=True, array_like=True):
    """The schedule entries that were added while the job ran, as source, step and weight.

    `number` and `step` are those of the last `WeightChange`. Step 0 means that it was refused.
    """

    number: int = 0
    step: int = 0
    entries: tuple[tuple[str, int, float], ...] = ()


class Phase(Struct, frozen=True):
    """Consecutive rounds with the same split tables and the same schedule.

    Attributes:
        first_item: From order version 2 on, the number of the first item. Item `n` comes from split
            `n % split_count`.
        stop_item: The first item of the next step that has other weights, another period or further
            withheld rows.
        period: Every run of this many items holds each source's share.
        deferred_skips: In ascending order. Each resume derives them again from its own settings.
        mix_first_item: From order version 4 on, where the shares or the period last changed.
        first_batch_sizes: From order version 4 on, the largest batch size of the job's first run
            and the greatest common divisor of all. They select the lane counts of added sources.
        column_stride: Above 1, the sources alternate within the period. See `Mixer`.
        schedule_origin: From a job's first elastic run on, a schedule step and its first item.
    """

    first_round: int
    sources: tuple[SourcePhase, ...]
    order_version: int = 1  # Checkpoints of format 1 lack this field.
    first_item: int = 0
    stop_item: int | None = None
    period: int = 1
    deferred_skips: tuple[DeferredSkip, ...] = ()
    mix_first_item: int = 0
    first_batch_sizes: tuple[int, ...] = ()
    column_stride: int = 1
    schedule_origin: tuple[int, int] | None = None
    live_weights: LiveWeights = LiveWeights()

    @property
    def column_layout(self) -> tuple[int, int]:
        return self.period, self.column_stride

    @property
    def checks_images(self) -> bool:
        """Whether an image that nothing has decoded makes its row bad if its pixels are invalid."""
        return self.order_version >= 4

    @property
    def settings_by_name(self) -> dict[str, SourceSettings]:
        return {source.settings.name: source.settings for source in self.sources}

    def replace_sources(self, changed: dict[int, SourcePhase]) -> "Phase":
        """Return this phase with other sources at the indices of `changed`."""
        return replace(self, sources=tuple(changed.get(i, s) for i, s in enumerate(self.sources)))


class TokenRange(Struct, frozen=True, array_like=True, gc=False):
    """The tokens `start` to `stop` of the row at `index` of a split, if a tail divided that row.

    The range is empty if the rest of the row is dropped. `row_length` then equals `start`.
    """

    index: int
    start: int
    stop: int
    row_length: int  # Including the separator.
    checksum: int = 0  # As in `SourceCursors.token_checksums`.


TokenRanges = dict[int, tuple[TokenRange, ...]]  # One source's, by split ID.


def select_owned_entries(
    entries: dict[K, dict[int, T]], split_ids: Sequence[int]
) -> dict[K, dict[int, T]]:
    """Limit `entries`, which are by source and split ID, to `split_ids`."""
    owned = set(split_ids)
    return {source: {i: e[i] for i in sorted(e.keys() & owned)} for source, e in entries.items()}


class SourceCursors(Struct, frozen=True):
    """One source's cursors, for all splits or for those of one rank."""

    cursors: list[int]
    token_offsets: list[int]
    # The checksum of each partly delivered row's ID and tokens, or 0 if unknown. The list is empty
    # if all are 0. A checksum is negated if a resume has accepted that the tokens may differ.
    token_checksums: list[int] = []
    # Bit i is set if the row i positions after the cursor is delivered. Empty if all are 0.
    delivered_masks: list[int] = []

    @classmethod
    def from_columns(cls, columns: Sequence[list[int]]) -> "SourceCursors":
        """Take the result of `list_columns`."""
        return cls(*columns[:2], *(values if any(values) else [] for values in columns[2:]))

    def list_columns(self) -> list[list[int]]:
        """Return all fields, each with a value for every split."""
        masks = self.delivered_masks or [0] * len(self.cursors)
        return [self.cursors, self.token_offsets, self.list_token_checksums(), masks]

    def select_splits(self, split_ids: Sequence[int]) -> "SourceCursors":
        fields = (self.cursors, self.token_offsets, self.token_checksums, self.delivered_masks)
        return SourceCursors(*(select_owned(values, split_ids) for values in fields))

    def list_token_checksums(self) -> list[int]:
        return self.token_checksums or [0] * len(self.cursors)


class ProbeResult(Struct, frozen=True, array_like=True, gc=False):
    """What decoding and transforming one row gave."""

    row_id: int
    error_type: str | None  # None for a good row.
    digest: int  # Of a good row's result, or 0 if results are not compared.
    is_filtered: bool = False
    token_digest: int = 0  # Set for a packed row with other fields, which may be random.

    def has_same_tokens(self, other: "ProbeResult") -> bool:
        if self.token_digest and other.token_digest:
            return self.token_digest == other.token_digest
        return self.digest == other.digest


Samples = dict[str, list[ProbeResult]]  # By source name.


class CompiledRowIds(Struct, frozen=True):
    """Describes a result of `compile_excluded_row_ids`. See docs/stored-formats.md."""

    location: str
    fingerprint: str  # Of the index.
    checksum: str
    row_count: int
    rows_per_page: int
    page_offsets: bytes
    has_stored_positions: bool = False  # Otherwise the pages hold row IDs.


class Exclusions(Struct, frozen=True):
    """The rows of one source that a job never delivers again."""

    fingerprint: str  # Of the index to which the row IDs refer.
    paths: tuple[str, ...] = ()
    row_ranges: bytes = b""  # Of `paths` and of the row IDs that were passed as a sequence.
    range_row_count: int = 0
    compiled_lists: tuple[CompiledRowIds, ...] = ()
    covered_row_ranges: bytes = b""  # The IDs of such a sequence that lie in one of `paths`.
    # Of the last sequence that `covered_row_ranges` includes. None without `paths`, and before
    # format 4, which did not record those IDs.
    row_id_checksum: str | None = None

    def has_same_rows(self, other: "Exclusions | None") -> bool:
        """Compare all fields but `row_id_checksum`, which an upgrade alone can change."""
        return other is not None and other == replace(self, row_id_checksum=other.row_id_checksum)

    @property
    def max_row_count(self) -> int:
        """The number of excluded rows, unless a compiled list overlaps the other exclusions."""
        return self.range_row_count + sum(entry.row_count for entry in self.compiled_lists)


BlockRecords = dict[str, dict[int, list[int]]]  # By source name and split ID.


class OmittedSteps(Struct, frozen=True, order=True, array_like=True):
    """Skipped steps that hold no items, because up to `row_count` rows are withheld instead."""

    start: int
    stop: int
    row_count: int


class WithheldRows(Struct, frozen=True):
    """What skipped steps held of one epoch of a source. See `order.withheld`."""

    source: str
    epoch: int
    row_ids: bytes  # The whole rows, from `encode_ascending`.
    # For parts of rows, by ascending ID: the row ID, start, stop, row checksum and row length.
    token_ranges: tuple[tuple[int, ...], ...]
    # From this step on, the entry replaces earlier entries of the same source and epoch.
    withheld_step: int = 0


class PendingSkipRows(Struct, frozen=True):
    """One source's rows of a skip that a run consumes, or withholds from `withheld_step` on."""

    source: str
    withheld_step: int | None
    fragments: dict[int, bytes]  # By split ID. See `order.step_rows`.
    other_fragments: tuple[bytes, ...] = ()  # Those of other ranks, which a rebalance can move.
    # The skip's start, stop and key. If it is set, a rank reads `other_fragments` from the store.
    stored_skip: tuple[int, int, str] | None = None

    def select_splits(self, split_count: int, split_ids: Sequence[int]) -> "PendingSkipRows":
        owned = select_owned_entries({0: self.fragments}, split_ids)
        others = tuple(data for i, data in self.fragments.items() if i not in owned[0])
        max_bytes = _MAX_SHARED_FRAGMENT_BYTES * len(split_ids) / split_count
        if self.stored_skip and sum(map(len, others)) > max_bytes:
            return replace(self, fragments=owned[0])
        return replace(self, fragments=owned[0], other_fragments=others, stored_skip=None)


def get_next_step(omitted_steps: tuple[OmittedSteps, ...], step: int) -> int:
    """Return the first step from `step` on that is not in the ascending `omitted_steps`."""
    for steps in omitted_steps:
        if steps.start <= step < steps.stop:
            step = steps.stop
    return step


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
    samples: Samples = {}
    token_ranges: dict[int, TokenRanges] = {}  # By source index.
    exclusions: dict[str, Exclusions] = {}  # By source name. They are constant during a run.
    filtered_row_counts: dict[str, int] = {}  # By source name, behind the cursors in all epochs.
    # The encoded records of the blocks at the cursors. They save reads, and never affect the order.
    resume_blocks: BlockRecords = {}
    omitted_steps: tuple[OmittedSteps, ...] = ()  # Disjoint, including the past ones.
    withheld_rows: tuple[WithheldRows, ...] = ()  # Each run derives them; no manifest has them.
    has_ended: bool = False  # Whether no step follows. Checkpoint formats 1 and 2 do not record it.
    # The checkpoint's samples of sources that differ only by a filter. No manifest has them.
    earlier_samples: Samples = {}
    # With packing, a step and the sum of `Step.compute_checksum` since then. None before format 4.
    sequence_checksum: tuple[int, int] | None = None
    pending_skip_rows: tuple[PendingSkipRows, ...] = ()  # Only for a check. No manifest has them.
    # The declared exception classes that have made a row bad, and stay accepted. None before
    # format 5, whose bad rows supply the names without a module.
    listed_error_types: tuple[str, ...] | None = None

    @property
    def is_at_epoch_start(self) -> bool:
        return self.slot == self.phase.sources[0].epoch_first_round * self.split_count

    @property
    def withheld_steps(self) -> tuple[OmittedSteps, ...]:
        """The `omitted_steps` that are not deferred. Every later run must omit these too."""
        deferred_starts = {skip.start for skip in self.phase.deferred_skips}
        return tuple(steps for steps in self.omitted_steps if steps.start not in deferred_starts)

    def extend_sequence_checksum(self, checksum: int) -> tuple[int, int]:
        """Return `sequence_checksum` after further steps whose checksums sum to `checksum`."""
        first_step, total = self.sequence_checksum or (self.step, 0)
        return first_step, (total + checksum) % (1 << 48)

    def start_phase(self, phase: Phase) -> "JobState":
        """Return this state at the first slot of `phase`. The slots before it consume nothing."""
        return replace(self, phase=phase, slot=phase.first_round * self.split_count)

    def select_rank(self, rank: int, world_size: int) -> "JobState":
        return self.select_splits(get_owned_splits(self.split_count, rank, world_size))

    def select_splits(self, split_ids: Sequence[int]) -> "JobState":
        """Return this state with only the ascending `split_ids`, and one good sample row."""
        return JobState(
            self.split_count,
            self.step,
            self.slot,
            self.phase,
            [select_owned(table, split_ids) for table in self.split_tables],
            [cursors.select_splits(split_ids) for cursors in self.cursors],
            self.bad_row_counts,
            {
                name: [o for o in rows if not (o.error_type or o.is_filtered)][:1]
                for name, rows in self.samples.items()
            },
            select_owned_entries(self.token_ranges, split_ids),
            {name: replace(excluded, paths=()) for name, excluded in self.exclusions.items()},
            self.filtered_row_counts,
            select_owned_entries(self.resume_blocks, split_ids),
            self.omitted_steps,
            self.withheld_rows,
            pending_skip_rows=tuple(
                rows.select_splits(self.split_count, split_ids) for rows in self.pending_skip_rows
            ),
            listed_error_types=self.listed_error_types,
        )


class BadRow(Struct, frozen=True, array_like=True, gc=False):
    """A row that failed in `stage`, which is "decode" or "transform" (which includes the filter).

    The stage "dropped" lists a partly delivered row whose rest was dropped, because a resume
    changed its tokens. It does not count toward `max_bad_row_fraction`.

    Attributes:
        path: The row's file, relative to the data location.
        row_index: The row's zero-based index in that file.
        row_id: The row's index in its source, as in `Batch.row_ids`.
        epoch: The source's epoch in which the row was skipped.
        error_type: The name of the exception's class.
        message: The first 500 characters of its message, with credentials redacted.
        source: The name of the row's source.
    """

    path: str
    row_index: int
    row_id: int
    epoch: int
    stage: str
    error_type: str
    message: str
    source: str = DEFAULT_SOURCE_NAME


def list_required_sources(settings: JobSettings, state: JobState) -> list[str]:
    """Return the names of the sources that a run from `state` can read."""
    used_names = {source.name for source in settings.sources if source.is_used}
    names = (source.settings.name for source in state.phase.sources if not source.is_finished)
    return [name for name in names if name in used_names]


def list_accepted_errors(settings: JobSettings, state: JobState) -> frozenset[str]:
    """Return the argument of `Failure.apply_declarations` for a run from `state`."""
    return frozenset(settings.bad_row_errors + (state.listed_error_types or ()))


def needs_lookahead(settings: JobSettings, phase: Phase, source_index: int) -> bool:
    """Return whether a split of the source needs a further row or token after each of its items.

    The source's tail then starts before its last item, and so the job can end with that item.
    """
    source = phase.sources[source_index]
    ends_job = settings.is_mixture and source.settings.ends_job
    return ends_job and phase.order_version >= 4 and not source.is_in_tail


def selects_rows(settings: JobSettings, phase: Phase) -> bool:
    """Return whether sequences are filled by `select_rows`, rather than with rows in order."""
    packing = settings.packing
    return packing is not None and not packing.split_documents and phase.order_version >= 5


def get_job_epoch(settings: JobSettings, phase: Phase) -> int:
    """Return the epoch that batches report. A mixture is one epoch; its sources count their own."""
    return 0 if settings.is_mixture else phase.sources[0].epoch
