"""Identifies a run's settings from the description that records of format 2 store instead."""

import msgspec
from msgspec.structs import replace

from exactstream.checkpoint.encoding import compute_checksum
from exactstream.checkpoint.exclusions import compute_exclusion_key
from exactstream.checkpoint.records import StepSettings
from exactstream.checkpoint.resume.corpora import JobExclusions
from exactstream.order.settings import JobSettings

_MAX_DESCRIPTION_LENGTH = 400
_STEP_SEPARATOR = " from step "


def has_description(settings: JobSettings, description: StepSettings | None) -> bool:
    return description in (None, _describe_step_settings(settings))


def set_exclusion_keys(settings: JobSettings, exclusions: JobExclusions) -> JobSettings:
    sources = (
        replace(source, exclusion_key=compute_exclusion_key(exclusions.get(source.name)))
        for source in settings.sources
    )
    return replace(settings, sources=tuple(sources))


def _describe_step_settings(settings: JobSettings) -> StepSettings:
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
