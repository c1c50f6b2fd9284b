"""The settings, progress and exclusions of a job's sources, as `status` prints them."""

from dataclasses import dataclass

from exactstream.checkpoint.exclusions import read_exclusions
from exactstream.checkpoint.log import read_last_record
from exactstream.checkpoint.manifest import Manifest, read_manifest
from exactstream.checkpoint.records import LogRecord
from exactstream.errors import DamagedCheckpointError
from exactstream.order.batch_sizes import apply_targets, find_next_schedule_step
from exactstream.order.settings import WHOLE_SUBSET, Changes
from exactstream.storage import Store


@dataclass(frozen=True)
class SourceDescription:
    """`consumed_epochs` counts the positions behind the cursors, whether delivered or not."""

    name: str
    weights: dict[int, float]
    consumed_epochs: float
    epoch_count: float | None
    subset: tuple[float, float]
    added_after: str | None
    filtered_row_count: int
    has_later_partitions: bool  # `consumed_epochs` does not count their rows yet.


@dataclass(frozen=True)
class SettingsDescription:
    """The arguments of the run that saved the latest checkpoint, unchanged since `first_step`."""

    first_step: int
    global_batch_sizes: dict[int, float]
    target_batch_sizes: dict[int, float] | None  # Only with an `ElasticBatchSize`.
    schedule_step: int | None
    sequence_length: int | None
    transform_version: str | None
    shuffle: bool
    sources: list[SourceDescription]


@dataclass(frozen=True)
class ExclusionDescription:
    """`row_count` includes the rows of `paths`. `compiled_lists` has locations and ID counts."""

    paths: tuple[str, ...]
    row_count: int
    compiled_lists: list[tuple[str, int]]


@dataclass(frozen=True)
class JobDescription:
    settings: SettingsDescription | None
    exclusions: dict[str, ExclusionDescription]


def describe_job(store: Store, last_record: LogRecord) -> JobDescription:
    """Describe the latest checkpoint, and the exclusions with which the next run would start."""
    settings = None
    if last_record.latest:
        try:
            settings = _describe_settings(read_manifest(store, last_record.latest))
        except DamagedCheckpointError:
            current_record = read_last_record(store)  # A live run may have expired it meanwhile.
            if current_record is None or current_record.latest == last_record.latest:
                raise
    exclusions = {
        name: ExclusionDescription(
            excluded.paths,
            excluded.range_row_count,
            [(header.location, header.row_count) for header in excluded.compiled_lists],
        )
        for name, excluded in read_exclusions(store, last_record).items()
    }
    return JobDescription(settings, exclusions)


def _describe_settings(manifest: Manifest) -> SettingsDescription:
    change, state, sources = manifest.settings_changes[-1], manifest.state, []
    job = change.settings
    weights = {s.name: _convert_schedule(s.weight, s.weight_changes) for s in job.sources}
    for phase, cursors in zip(state.phase.sources, state.cursors, strict=True):
        source = phase.settings
        position = min(phase.first_position + sum(cursors.cursors), phase.stop_position)
        sources.append(
            SourceDescription(
                source.name,
                weights.get(source.name, {0: 0.0}),
                phase.epoch + position / source.row_count,
                source.epoch_count,
                source.subset,
                source.added_after or None,
                state.filtered_row_counts.get(source.name, 0),
                bool(source.partitions) and not source.partitions[-1].is_last,
            )
        )
    return SettingsDescription(
        change.step,
        _convert_schedule(*job.batch_size_schedule),
        _convert_schedule(*apply_targets(job).batch_size_schedule) if job.is_elastic else None,
        find_next_schedule_step(job, state),
        job.packing.sequence_length if job.packing else None,
        job.transform_version,
        job.shuffle,
        sources,
    )


def _convert_schedule(first_value: float, changes: Changes[float]) -> dict[int, float]:
    return {0: first_value, **dict(changes)}


def _format_schedule(values: dict[int, float]) -> str:
    return ", then ".join(
        f"{value:.10g}" + f" from step {step}" * (step > 0) for step, value in values.items()
    )


def format_job(job: JobDescription) -> list[tuple[str, str]]:
    """Return pairs of a label and a text."""
    rows = _format_settings(job.settings) if job.settings else []
    for name, excluded in job.exclusions.items():
        parts = [f"{count:,} row IDs in {location}" for location, count in excluded.compiled_lists]
        if excluded.row_count or not parts:
            files = f", including {len(excluded.paths):,} whole file(s)" if excluded.paths else ""
            parts.insert(0, f"{excluded.row_count:,} rows{files}")
        rows.append((f"Excluded from {name}", "; ".join(parts)))
    return rows


def _format_settings(settings: SettingsDescription) -> list[tuple[str, str]]:
    values = {
        "Settings changed at step": settings.first_step,
        "Global batch size": _format_schedule(settings.global_batch_sizes),
        "Elastic target": _format_schedule(settings.target_batch_sizes or {}),
        "Step of weight schedules": settings.schedule_step,
        "Sequence length": settings.sequence_length,
        "Transform version": settings.transform_version,
        "Shuffle": not settings.shuffle and "off",
    }
    rows = [(label, str(value)) for label, value in values.items() if value]
    for source in settings.sources:
        parts = [
            f"{source.consumed_epochs:.3f} of {source.epoch_count or 'endless'} epochs",
            f"weight {_format_schedule(source.weights)}",
        ]
        parts[0] += " of the partitions that it has reached" * source.has_later_partitions
        parts += [f"subset {source.subset}"] * (source.subset != WHOLE_SUBSET)
        parts += [f"added after {source.added_after}"] * bool(source.added_after)
        parts += [f"{source.filtered_row_count:,} rows filtered"] * (source.filtered_row_count > 0)
        rows.append((f"Source {source.name}", "; ".join(parts)))
    return rows
