"""The stored rows of skipped steps, and how each run withholds them.

A rollback stores a `SkipDefinition`. The next run reads its steps from the step log, or replays
them if that lacks them, and stores a `SkipResolution`.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress

import msgspec
import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from exactstream.checkpoint import encoding
from exactstream.checkpoint.names import SKIP_DIRECTORY, SKIPPED_ROW_DIRECTORY
from exactstream.checkpoint.records import CheckpointEntry, Skip
from exactstream.checkpoint.resume.corpora import JobExclusions
from exactstream.checkpoint.weight_requests import (
    WeightRequest,
    read_weight_requests,
    select_recorded_changes,
)
from exactstream.errors import ConfigurationError, DamagedCheckpointError
from exactstream.order import step_rows
from exactstream.order.live_weights import WeightChange
from exactstream.order.resume import create_resumed_state
from exactstream.order.row_ranges import RowRanges
from exactstream.order.settings import JobSettings, SourceSettings
from exactstream.order.shuffle import IntArray
from exactstream.order.state import (
    DeferredSkip,
    JobState,
    OmittedSteps,
    PendingSkipRows,
    Phase,
    Samples,
    SourcePhase,
    WithheldRows,
    get_job_epoch,
)
from exactstream.storage import Store


class RunOrder(Struct, frozen=True):
    """What determines the order of a run that starts at `step`, besides its checkpoint."""

    step: int
    settings: JobSettings
    exclusions: JobExclusions
    withheld_skips: tuple[Skip, ...]
    previous_stop_epoch: int = 0  # The `stop_epoch` of its checkpoint.
    # The previous run's scheduled values from this step on had no effect. None if unknown.
    previous_stop_step: int | None = None


class ListedBadRows(Struct, frozen=True):
    """The bad rows that a branch's checkpoints list for the steps before `stop_step`."""

    stop_step: int = 0
    row_ids: tuple[tuple[str, int, bytes], ...] = ()  # The source, epoch and `encode_ascending`.


class OrderSummary(Struct, frozen=True):
    """What a replay must reproduce of a checkpoint at `step`."""

    step: int
    stop_epoch: int  # As in `CheckpointEntry`.
    table_checksum: str  # Of the passes and their split tables, which rebalances and tails change.
    sequence_checksum: tuple[int, int] | None

    def matches_summary(self, other: "OrderSummary") -> bool:
        """Sequence checksums only count if they start at the same step."""
        own, others = self.sequence_checksum, other.sequence_checksum
        is_comparable = own and others and own[0] == others[0]
        return self == (other if is_comparable else replace(other, sequence_checksum=own))


def summarize_order(settings: JobSettings, state: JobState) -> OrderSummary:
    token_ranges = sorted(
        (index, split_id, bounds.index, bounds.start, bounds.stop)
        for index, source_ranges in state.token_ranges.items()
        for split_id, ranges in source_ranges.items()
        for bounds in ranges
    )
    pass_keys = [source.pass_key for source in state.phase.sources]
    data = msgspec.json.encode([pass_keys, state.split_tables, token_ranges])
    stop_epoch = get_job_epoch(settings, state.phase) + state.has_ended
    checksum = encoding.compute_checksum(data)
    return OrderSummary(state.step, stop_epoch, checksum, state.sequence_checksum)


class LoggedRun(Struct, frozen=True, array_like=True):
    """A run has the items of a step log from `item_number` on, starting with `step`."""

    step: int
    lineage_id: str | None  # None if it is unknown, as before format 5.
    item_number: int


class SkipDefinition(Struct, frozen=True):
    """The order in which the steps from `start` up to `stop` have the rows to skip.

    Attributes:
        runs: Each change of the order from the rollback's checkpoint on.
        first_run_index: The run with which a replay starts.
        state, saved_settings: Those of the checkpoint that this run resumed.
        added_names: The sources of `state` that the rollback's checkpoint lacks.
        row_key: If `runs` omitted these steps, the skip whose replay found their rows.
        samples: For each of `runs`, the known samples of the functions that it changed or added.
        later_order: That of the first checkpoint from `stop` on, or else of the branch's last one.
        logged_runs: The runs that had these steps, by ascending step.
        weight_changes: Those that these runs have applied since the rollback's checkpoint.
        has_late_weights: Whether one of those may have applied after its step.
    """

    start: int
    stop: int
    checkpoint_id: str
    runs: list[RunOrder]
    first_run_index: int
    state: JobState
    saved_settings: JobSettings
    added_names: tuple[str, ...] = ()
    row_key: str | None = None
    samples: tuple[Samples, ...] = ()
    bad_rows: ListedBadRows = ListedBadRows()
    later_order: OrderSummary | None = None
    logged_runs: tuple[LoggedRun, ...] = ()
    weight_changes: tuple[WeightChange, ...] = ()
    has_late_weights: bool = False

    def add_samples(self, state: JobState, settings: JobSettings, first_index: int = 0) -> JobState:
        """Make a run with `settings` prove that it has the functions of `runs[first_index:]`.

        A new filter or source has no sample in `state`, so any function would pass for it.
        """
        samples, keys = dict(state.samples), describe_functions(settings)
        for run, run_samples in list(zip(self.runs, self.samples, strict=False))[first_index:]:
            for name, key in describe_functions(run.settings).items():
                if name in run_samples and keys.get(name) == key:
                    samples.setdefault(name, run_samples[name])
        return replace(state, samples=samples)


def describe_functions(settings: JobSettings) -> dict[str, object]:
    """Return, for each source with a function, the settings for which its sample is valid."""
    return {
        s.name: (
            settings.transform_version,
            s.columns,
            s.has_filter,
            s.fingerprint,
            s.selection_key,
        )
        for s in settings.sources
        if s.has_filter or s.has_transform
    }


class SkippedSource(Struct, frozen=True):
    """One source's rows in the skipped steps, and its pass after the last of them."""

    fragments: bytes  # See `order.step_rows`.
    phase: SourcePhase
    started_positions: bytes

    def is_passed(self, state: JobState, source_index: int) -> bool:
        """Return whether the cursors of `state` are known to have passed all of these rows."""
        source, own = state.phase.sources[source_index], self.phase
        if (
            len(
                {
                    (s.pass_key, s.stripes, s.lane_count, s.settings.selection_key)
                    for s in (source, own)
                }
            )
            > 1
        ):
            return source.epoch > own.epoch
        remaining = step_rows.list_positions(state, source_index, are_started=False)
        return remaining.is_disjoint(RowRanges.decode(self.started_positions))


class SkipResolution(Struct, frozen=True):
    """The result of replaying a `SkipDefinition`."""

    sources: dict[str, SkippedSource]
    is_exhausted: bool  # Whether the job ended. Any later schedule entry could then continue it.
    weight_step: int = 0  # Whose weights the last step had. They can have applied early.


class SkipStore:
    """Reads, caches and writes the skip objects of a checkpoint location."""

    def __init__(self, store: Store) -> None:
        self.store = store
        self._definitions: dict[str, SkipDefinition] = {}
        self._resolutions: dict[str, SkipResolution] = {}
        self._unwritten: dict[str, bytes] = {}
        self._weight_requests: dict[int, list[WeightRequest]] = {}

    def add_definition(self, definition: SkipDefinition) -> Skip:
        key = encoding.compute_checksum(data := encoding.encode_object(definition))
        self._definitions[key], self._unwritten[f"{SKIP_DIRECTORY}/{key}"] = definition, data
        return Skip(definition.start, definition.stop, key)

    def add_resolution(self, skip: Skip, resolution: SkipResolution) -> None:
        self._resolutions[skip.key] = resolution
        self._unwritten[f"{SKIPPED_ROW_DIRECTORY}/{skip.key}"] = encoding.encode_object(resolution)

    def write_objects(self) -> None:
        """Store what was added. All writers of a name have the same rows, so the first one wins."""
        while self._unwritten:
            self.store.create_object(*self._unwritten.popitem())

    def read_object(self, name: str) -> bytes:
        """Return an object of the location, or one that was added and is not written yet."""
        return self._unwritten.get(name) or self.store.read_object(name)

    def read_definition(self, skip: Skip) -> SkipDefinition:
        if (key := skip.key) not in self._definitions:
            reference = encoding.ObjectReference(f"{SKIP_DIRECTORY}/{key}", key)
            definition = encoding.read_referenced_object(self.store, reference, SkipDefinition)
            self._definitions[key] = definition
        return self._definitions[key]

    def read_weight_changes(self, last_number: int, run_number: float) -> list[WeightChange]:
        """Like `read_recorded_changes`, but read each request once."""
        if last_number not in self._weight_requests:
            self._weight_requests[last_number] = read_weight_requests(self.store, last_number)
        return select_recorded_changes(self._weight_requests[last_number], last_number, run_number)

    def read_row_key(self, skip: Skip) -> str:
        return self.read_definition(skip).row_key or skip.key

    def find_resolution(self, skip: Skip) -> SkipResolution | None:
        """Return None if no run has replayed `skip` yet."""
        if (key := skip.key) not in self._resolutions:
            with suppress(FileNotFoundError):
                name = f"{SKIPPED_ROW_DIRECTORY}/{key}"
                self._resolutions[key] = encoding.read_object(self.store, name, SkipResolution)
        return self._resolutions.get(key)

    def needs_replay(self, skip: Skip) -> bool:
        """Return whether `skip` lacks its resolution. Raise if no replay can produce it again."""
        if self.read_definition(skip).row_key:
            self.read_resolution(skip)
        return self.find_resolution(skip) is None

    def has_resolutions(self, entry: CheckpointEntry) -> bool:
        return all(map(self.find_resolution, entry.list_pending_skips()))

    def iterate_object_names(self, skips: Iterable[Skip]) -> Iterator[str]:
        """Yield the objects that a fork with `skips` needs, or raise if one is missing."""
        for skip in skips:
            definition = self.read_definition(skip)
            yield f"{SKIP_DIRECTORY}/{skip.key}"
            resolved = {s for run in definition.runs for s in run.withheld_skips}
            if skip.is_withheld or definition.row_key or self.find_resolution(skip):
                resolved.add(skip)  # Any other is replayed by the next run.
            for other in resolved:
                self.read_resolution(other)
                yield f"{SKIPPED_ROW_DIRECTORY}/{other.key}"

    def list_defined_sources(self, skips: Iterable[Skip]) -> list[SourceSettings]:
        """Return the sources of all runs that define one of `skips` with rows still to withhold."""
        runs = (run for s in skips if not s.is_passed for run in self.read_definition(s).runs)
        return [source for run in runs for source in run.settings.sources]

    def add_defined_sources(self, skips: Iterable[Skip], phase: Phase) -> Phase:
        """Add the sources that the job gained between `phase` and the steps of `skips`."""
        sources = {source.name: SourcePhase(source) for source in self.list_defined_sources(skips)}
        sources.update((source.settings.name, source) for source in phase.sources)
        return replace(phase, sources=tuple(sources.values()))

    def mark_passed_skips(self, skips: Iterable[Skip], state: JobState) -> tuple[Skip, ...]:
        return tuple(
            replace(skip, is_passed=True)
            if skip.is_withheld and skip.is_omitted(state) and not self._list_remaining(skip, state)
            else skip
            for skip in skips
        )

    def resume_state(self, run: RunOrder, saved: JobSettings, state: JobState) -> JobState:
        """Return the first state of `run`, from a checkpoint's settings `saved` and its `state`.

        Raises:
            ConfigurationError: The settings of `run` would repeat or lose rows.
        """
        row_counts: Counter[tuple[int, int]] = Counter()  # Skips of two branches can share bounds.
        fragments, deferred_skips = {}, []
        for skip in run.withheld_skips:
            fragments[skip] = dict(self.iterate_fragments(skip, self._list_remaining(skip, state)))
            for name in fragments[skip]:
                source = self.read_resolution(skip).sources[name]
                _check_fingerprint(run.settings, source.phase.settings)
            if not skip.is_omitted(state):
                row_counts[skip.start, skip.stop] += sum(map(len, fragments[skip].values()))
                deferred_skips.append(skip.to_deferred())
        added = (OmittedSteps(*bounds, count) for bounds, count in row_counts.items())
        state = replace(
            state,
            phase=replace(state.phase, deferred_skips=tuple(sorted(deferred_skips))),
            omitted_steps=tuple(sorted((*state.withheld_steps, *added))),
        )
        state = create_resumed_state(run.settings, saved, state)  # It removes the due skips.
        withheld_rows = tuple(_merge_withheld_rows(fragments, state.phase.deferred_skips))
        return replace(state, exclusions=run.exclusions, withheld_rows=withheld_rows)

    def iterate_pending_rows(self, skip: Skip) -> Iterator[PendingSkipRows]:
        for name, matrix in self.iterate_fragments(skip, self.read_resolution(skip).sources):
            ordered = matrix[np.argsort(matrix[:, step_rows.SPLIT_ID], kind="stable")]
            split_ids, offsets = np.unique(ordered[:, step_rows.SPLIT_ID], return_index=True)
            parts = (step_rows.encode_fragments([part]) for part in np.split(ordered, offsets)[1:])
            fragments = dict(zip(split_ids.tolist(), parts, strict=True))
            yield PendingSkipRows(
                name, skip.withheld_step, fragments, (), (skip.start, skip.stop, skip.key)
            )

    def iterate_fragments(
        self, skip: Skip, source_names: Iterable[str]
    ) -> Iterator[tuple[str, IntArray]]:
        """Yield those of `source_names` that the skip's resolution has, with their fragments."""
        for name in source_names:
            if source := self.read_resolution(skip).sources.get(name):
                matrix = step_rows.decode_fragments(source.fragments)
                steps = matrix[:, step_rows.STEP]
                yield name, matrix[(skip.start <= steps) & (steps < skip.stop)]

    def read_resolution(self, skip: Skip) -> SkipResolution:
        if resolution := self.find_resolution(skip):
            return resolution
        raise DamagedCheckpointError(
            f"{self.store.location}/{SKIPPED_ROW_DIRECTORY}/{skip.key} holds the rows of "
            f"skip_steps {skip.start}:{skip.stop} but is missing"
        )

    def _list_remaining(self, skip: Skip, state: JobState) -> list[str]:
        """Return the sources that can have rows of `skip` ahead of the cursors of `state`."""
        indices = {source.settings.name: i for i, source in enumerate(state.phase.sources)}
        sources = {} if skip.is_passed else self.read_resolution(skip).sources
        return [
            name
            for name, source in sources.items()
            if name not in indices or not source.is_passed(state, indices[name])
        ]


def _merge_withheld_rows(
    fragments: dict[Skip, dict[str, IntArray]], deferred_skips: Sequence[DeferredSkip]
) -> Iterator[WithheldRows]:
    """Yield the union of the `fragments` at a run's start, and at each deferred skip's step."""
    for step in sorted({0, *(skip.withheld_step for skip in deferred_skips)}):
        later_skips = [skip for skip in deferred_skips if skip.withheld_step > step]
        parts: defaultdict[str, list[IntArray]] = defaultdict(list)
        for skip, matrices in fragments.items():
            if skip.to_deferred() in later_skips:
                continue
            for name, matrix in matrices.items():
                parts[name].append(matrix[matrix[:, step_rows.STEP] >= (skip.withheld_step or 0)])
        for name, source_parts in parts.items():
            for rows in step_rows.merge_fragments(name, np.concatenate(source_parts)):
                yield replace(rows, withheld_step=step)


def _check_fingerprint(settings: JobSettings, skipped: SourceSettings) -> None:
    """Raise if the location of a source that the checkpoint lacks no longer has its old build."""
    for source in settings.sources:
        if source.name == skipped.name and source.fingerprint != skipped.fingerprint:
            raise ConfigurationError(
                f"source {source.name!r}: corpus fingerprint mismatch: the row IDs of skip_steps "
                f"refer to {skipped.fingerprint!r}, loader has {source.fingerprint!r}"
            )


def list_saved_skips(entry: CheckpointEntry, state: JobState) -> tuple[Skip, ...]:
    """Return the `RunOrder.withheld_skips` of the run that saved `entry` with `state`."""
    deferred = (Skip(s.start, s.stop, s.key, s.withheld_step) for s in state.phase.deferred_skips)
    return (*(skip for skip in entry.skips if skip.is_omitted(state)), *deferred)


def list_withheld_skips(skips: Iterable[Skip]) -> tuple[Skip, ...]:
    return tuple(skip for skip in skips if skip.is_withheld)
