"""Ties the steps that a rollback skips to the rows that those steps had."""

import msgspec
from msgspec.structs import replace

from exactstream.checkpoint.encoding import compute_checksum
from exactstream.checkpoint.records import CheckpointEntry, StartRecord, StepSettings
from exactstream.errors import ConfigurationError
from exactstream.order.state import Changes, JobSettings

_MAX_DESCRIPTION_LENGTH = 400


def _describe_changes(changes: Changes[float], unit: float = 1) -> str:
    return "".join(f", {value / unit:.12g} from step {step}" for step, value in changes)


def describe_step_settings(settings: JobSettings) -> StepSettings:
    """Return the settings that may change at a resume and that move rows to other steps."""
    active = [source for source in settings.sources if source.weight or source.weight_changes]
    total_weight = sum(source.weight for source in active)
    sources = ", ".join(
        f"{source.name} (share={source.weight / total_weight:.12g}"
        f"{_describe_changes(source.weight_changes, total_weight)}, "
        f"epoch_count={source.epoch_count})"
        for source in active
    )
    if len(sources) > _MAX_DESCRIPTION_LENGTH:
        sources = f"{len(active)} with checksum {compute_checksum(msgspec.json.encode(sources))}"
    batch_size_changes = _describe_changes(settings.batch_size_changes)
    return {
        "global_batch_size": f"{settings.global_batch_size}{batch_size_changes}",
        "drop_last": str(settings.drop_last),
        "sequence_length": str(settings.packing and settings.packing.sequence_length),
        "sources": sources if settings.is_mixture else "a single index",
    }


def list_pending_skips(entry: CheckpointEntry) -> list[tuple[int, int]]:
    return [(start, stop) for start, stop in entry.skipped_steps if stop > entry.step]


def check_pending_skips(entry: CheckpointEntry, saved: JobSettings, settings: JobSettings) -> None:
    """Raise if resuming `entry` with `settings` would skip other rows than the rollback named."""
    if not (pending := list_pending_skips(entry)):
        return
    actual = describe_step_settings(settings)
    for name, expected in (entry.skip_settings or describe_step_settings(saved)).items():
        if actual[name] != expected:
            steps = ",".join(f"{start}:{stop}" for start, stop in pending)
            raise ConfigurationError(
                f"{name} mismatch: skip_steps {steps} name the rows that those steps have with "
                f"{expected}, loader has {actual[name]}. Keep {name} until a checkpoint at step "
                f"{max(stop for _, stop in pending)} or later is saved, or remove the skips with "
                "`exactstream rollback --cancel-skips`"
            )


def add_skipped_steps(
    entry: CheckpointEntry, steps: range, saved: JobSettings, later_starts: list[StartRecord]
) -> CheckpointEntry:
    """Return `entry` with `steps` skipped. An empty range cancels the skips ahead of it.

    Args:
        saved: The settings in the checkpoint's manifest.
        later_starts: The start records of all later runs, which show how `steps` were cut.
    """
    if (
        not isinstance(steps, range)
        or steps.step != 1
        or steps.start > steps.stop
        or (steps and steps.start < entry.step)
    ):
        raise ConfigurationError(
            f"skip_steps must be a range of consecutive steps from the checkpoint's step "
            f"{entry.step} on, got {steps!r}"
        )
    if not steps:
        passed = {(start, min(stop, entry.step)) for start, stop in entry.skipped_steps}
        skipped = sorted((start, stop) for start, stop in passed if start < stop)
        return replace(entry, skipped_steps=tuple(skipped), skip_settings=None)
    if not list_pending_skips(entry):
        entry = replace(entry, skip_settings=_find_skip_settings(entry, steps, saved, later_starts))
    skipped = sorted({*entry.skipped_steps, (steps.start, steps.stop)})
    return replace(entry, skipped_steps=tuple(skipped))


def _find_skip_settings(
    entry: CheckpointEntry, steps: range, saved: JobSettings, later_starts: list[StartRecord]
) -> StepSettings:
    """Return the settings with which the job last ran from `entry` through `steps`."""
    settings_by_step = {entry.step: describe_step_settings(saved)}
    for record in later_starts:
        if record.step_settings and record.latest:
            start_step = record.latest.step
            if entry.step <= start_step < steps.stop:
                settings_by_step = {s: v for s, v in settings_by_step.items() if s < start_step}
                settings_by_step[start_step] = record.step_settings
    for step, settings in settings_by_step.items():
        if changed := [n for n, v in settings.items() if v != settings_by_step[entry.step][n]]:
            raise ConfigurationError(
                f"{changed[0]} changed at step {step}, so a run from step {entry.step} would have "
                f"other rows in skip_steps {steps.start}:{steps.stop}. Roll back to the checkpoint "
                f"at step {step} to skip later steps, or skip only steps before it"
            )
    return settings_by_step[entry.step]
