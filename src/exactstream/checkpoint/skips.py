"""Ties the steps that a rollback skips to the rows that those steps had."""

import msgspec
from msgspec.structs import replace

from exactstream.checkpoint.encoding import compute_checksum
from exactstream.checkpoint.records import CheckpointEntry, StartRecord, StepSettings
from exactstream.errors import ConfigurationError
from exactstream.order.state import JobSettings

_MAX_DESCRIPTION_LENGTH = 400
_STEP_SEPARATOR = " from step "


def describe_step_settings(settings: JobSettings) -> StepSettings:
    """Return the settings that may change at a resume and that move rows to other steps.

    Each later value of a schedule has its own key, such as "global_batch_size from step 100".
    """
    described = {
        "global_batch_size": str(settings.global_batch_size),
        "drop_last": str(settings.drop_last),
        "sequence_length": str(settings.packing and settings.packing.sequence_length),
        "sources": _describe_sources(settings, 0),
        "transform_version": repr(settings.transform_version),
    }
    for source in settings.sources:
        if source.columns:
            described[f"columns of source {source.name!r}"] = repr(list(source.columns))
        if source.has_filter:
            described[f"filter of source {source.name!r}"] = "a filter"
    for step, batch_size in settings.batch_size_changes:
        described[f"global_batch_size{_STEP_SEPARATOR}{step}"] = str(batch_size)
    for step in sorted({step for source in settings.sources for step, _ in source.weight_changes}):
        described[f"sources{_STEP_SEPARATOR}{step}"] = _describe_sources(settings, step)
    return described


def _describe_sources(settings: JobSettings, step: int) -> str:
    if not settings.is_mixture:
        return "a single index"
    total_weight = sum(source.get_weight(step) for source in settings.sources)
    text = ", ".join(
        f"{source.name} (share={weight / total_weight:.12g}, epoch_count={source.epoch_count})"
        for source in settings.sources
        if (weight := source.get_weight(step))
    )
    if len(text) > _MAX_DESCRIPTION_LENGTH:
        return f"the mix with checksum {compute_checksum(msgspec.json.encode(text))}"
    return text


def _find_difference(first: StepSettings, second: StepSettings, stop_step: int) -> str | None:
    """Return the key of a setting that differs and applies before `stop_step`."""
    for key in first | second:
        suffix = key.rpartition(_STEP_SEPARATOR)[2]
        first_step = int(suffix) if suffix.isdecimal() else 0
        if first_step < stop_step and first.get(key) != second.get(key):
            return key
    return None


def list_pending_skips(entry: CheckpointEntry) -> list[tuple[int, int]]:
    return [(start, stop) for start, stop in entry.skipped_steps if stop > entry.step]


def check_pending_skips(entry: CheckpointEntry, saved: JobSettings, settings: JobSettings) -> None:
    """Raise if resuming `entry` with `settings` would skip other rows than the rollback named."""
    if not (pending := list_pending_skips(entry)):
        return
    expected = entry.skip_settings or describe_step_settings(saved)
    actual, stop_step = describe_step_settings(settings), max(stop for _, stop in pending)
    if key := _find_difference(expected, actual, stop_step):
        steps = ",".join(f"{start}:{stop}" for start, stop in pending)
        raise ConfigurationError(
            f"{key} mismatch: skip_steps {steps} name the rows that those steps have with "
            f"{expected.get(key, 'no change')}, loader has {actual.get(key, 'no change')}. Make "
            f"the change from step {stop_step} on, with a schedule such as {{0: old, {stop_step}: "
            "new} or at a later resume, or remove the skips with `exactstream rollback "
            "--cancel-skips`"
        )


def check_added_exclusions(entry: CheckpointEntry, source_names: list[str]) -> None:
    """Raise if a run that resumes `entry` excludes further rows while skips are pending."""
    if source_names and (pending := list_pending_skips(entry)):
        steps = ",".join(f"{start}:{stop}" for start, stop in pending)
        raise ConfigurationError(
            f"source {source_names[0]!r}: further exclusions would put other rows in skip_steps "
            f"{steps}. Add them after those steps; or run `exactstream rollback --cancel-skips`, "
            "start with the exclusions, and then roll back with the steps to skip"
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
        if key := _find_difference(settings_by_step[entry.step], settings, steps.stop):
            raise ConfigurationError(
                f"{key} changed at step {step}, so a run from step {entry.step} would have "
                f"other rows in skip_steps {steps.start}:{steps.stop}. Roll back to the checkpoint "
                f"at step {step} to skip later steps, or skip only steps before it"
            )
    return settings_by_step[entry.step]
