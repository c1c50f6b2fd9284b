"""A worker's part in finding the rows of skipped steps, before its run delivers the first step."""

import dataclasses
from collections import defaultdict, deque

from msgspec.structs import replace

from exactstream.checkpoint.skips.replay import ReplayTask
from exactstream.coordination.messages import CursorReport, ReplayReport
from exactstream.errors import DataError
from exactstream.order.settings import JobSettings
from exactstream.order.shuffle import IntArray
from exactstream.order.step_rows import describe_step, encode_fragments
from exactstream.order.steps import StepBoundary
from exactstream.pipeline.settings import PipelineSettings
from exactstream.pipeline.step_queue import PrefetchedStep
from exactstream.runtime.static.skip_checks import ReplayedBadRowCheck
from exactstream.storage import StorageOptions

_MISSING_DATA_PREFIX = (
    "the first run after a rollback finds the rows of skip_steps by replaying those steps with the "
    "exclusions that they had, so it needs their files even if they are excluded now. Restore them "
    "for one start, or run `exactstream rollback --cancel-skips`. The replay failed with: "
)


def explain_data_error(error: DataError) -> DataError:
    """Add the remedy for a replay with earlier settings, unless another rank has added it."""
    return DataError(_MISSING_DATA_PREFIX + str(error).removeprefix(_MISSING_DATA_PREFIX))


def create_replay_pipeline(
    pipeline: PipelineSettings, job: JobSettings, options: StorageOptions | None
) -> PipelineSettings:
    """Return `pipeline` with the settings `job` of an earlier run, for the sources that it has."""
    own_columns = {source.name: source.columns for source in pipeline.job.sources}
    sources = tuple(source for source in job.sources if source.name in own_columns)
    indexes = {source.name: pipeline.indexes[source.name] for source in sources}
    for source in sources:
        if source.columns != own_columns[source.name]:
            snapshot = (own_index := indexes[source.name]).create_snapshot()
            read_options = dataclasses.replace(snapshot.read_options, columns=source.columns)
            indexes[source.name] = snapshot._replace(read_options=read_options).open_index(options)
            own_index.stores += indexes[source.name].stores  # The loader closes them.
    job = replace(job, sources=sources)
    return dataclasses.replace(pipeline, job=job, indexes=indexes, checkpoint_location="")


class SkipReplay:
    """Collects one worker's steps of a `ReplayTask`.

    Attributes:
        kept_steps: The steps so far, without the rows of the skipped ones. The run can deliver them
            instead of reading them again. None if they have other settings than the run, or exceed
            `max_byte_count`.
    """

    def __init__(self, task: ReplayTask, start: StepBoundary, max_byte_count: float) -> None:
        self.kept_steps: deque[PrefetchedStep] | None = None if task.settings else deque()
        self._task = task
        self._bad_row_check = ReplayedBadRowCheck(task.bad_rows)
        self._boundary = start
        self._free_byte_count = max_byte_count
        self._fragments: defaultdict[str, list[IntArray]] = defaultdict(list)

    @property
    def needs_step(self) -> bool:
        return not self._task.is_complete_at(self._boundary.step, self._boundary.epoch)

    def add_step(self, entry: PrefetchedStep) -> None:
        self._bad_row_check.check_step(entry.step)
        self._boundary = entry.step.boundary
        if entry.step.step >= self._task.start_step:
            for name, matrix in describe_step(entry.step):
                self._fragments[name].append(matrix)
            step = dataclasses.replace(entry.step, rows=[], _sequences=None)
            entry = PrefetchedStep(step, None, 0)
        self._free_byte_count -= entry.byte_count
        if self._free_byte_count < 0:
            self.kept_steps = None
        elif self.kept_steps is not None:
            self.kept_steps.append(entry)

    def create_report(self) -> ReplayReport:
        step, _, slot, snapshot, phase_index, filtered_row_counts, checksum, _ = self._boundary
        cursors = CursorReport((step, 0), slot, phase_index, snapshot.list_cursors(), [])
        return ReplayReport(
            replace(cursors, filtered_row_counts=filtered_row_counts, sequence_checksum=checksum),
            {name: encode_fragments(matrices) for name, matrices in self._fragments.items()},
            has_kept_steps=self.kept_steps is not None,
        )
