"""Refuses the settings with which a resume would repeat or lose rows."""

from msgspec.structs import replace

from exactstream.errors import ConfigurationError
from exactstream.order.changes import apply_weights
from exactstream.order.state import JobSettings, JobState, Phase


def check_resumable(settings: JobSettings, saved: JobSettings, state: JobState) -> None:
    """Raise `ConfigurationError` unless `settings` can continue `state`, which `saved` led to."""
    _check_settings(settings, saved, state)
    _check_sources(settings, state.phase)
    if state.phase.order_version == 1:
        _check_version_1(settings, state.step)
    else:
        _check_epoch_counts(apply_weights(settings, state.phase, state.step))


def _check_equal(name: str, saved_value: object, value: object, remedy: str = "") -> None:
    if saved_value != value:
        raise ConfigurationError(
            f"{name} mismatch: checkpoint has {saved_value!r}, loader has {value!r}{remedy}"
        )


def _check_settings(settings: JobSettings, saved: JobSettings, state: JobState) -> None:
    _check_equal("seed", saved.seed, settings.seed)
    _check_equal("split_count", state.split_count, settings.split_count or state.split_count)
    _check_equal("shuffle", saved.shuffle, settings.shuffle)
    packing = settings.packing
    if packing and saved.packing:
        resized = replace(packing, sequence_length=saved.packing.sequence_length)
        packing = resized if resized == saved.packing else packing
    _check_equal("packing", saved.packing, packing)
    if (version := saved.transform_version) not in settings.accepted_transform_versions:
        remedy = f"; to change it on purpose, pass accepted_transform_versions=[{version!r}]"
        _check_equal("transform_version", version, settings.transform_version, remedy)
    if saved.is_mixture and not settings.is_mixture:
        names = list(state.phase.settings_by_name)
        raise ConfigurationError(
            f"the checkpoint mixes the sources {names}, but the loader has a single index "
            "location; pass a mapping of names to Source objects"
        )


def _check_sources(settings: JobSettings, phase: Phase) -> None:
    saved_sources = phase.settings_by_name
    for source in settings.sources:
        if saved := saved_sources.get(source.name):
            prefix = f"source {source.name!r}: " if settings.is_mixture else ""
            _check_equal(f"{prefix}corpus fingerprint", saved.fingerprint, source.fingerprint)
            remedy = "; keep it, and add a source with a disjoint subset for further rows"
            _check_equal(f"{prefix}subset", saved.subset, source.subset, remedy)


def _check_version_1(settings: JobSettings, step: int) -> None:
    for source in settings.sources:
        if any(change_step > step for change_step, _ in source.weight_changes):
            feature, remedy = "a weight schedule", "change the weight at a resume"
        elif source.epoch_count and source.epoch_count % 1:
            feature, remedy = f"epoch_count={source.epoch_count}", "use whole epochs"
        else:
            continue
        raise ConfigurationError(
            f"source {source.name!r}: {feature} needs order version 2, but exactstream 0.1 started "
            f"this job, which keeps version 1; {remedy}"
        )


def _check_epoch_counts(phase: Phase) -> None:
    for source in phase.sources:
        if source.first_position < source.position_limit < source.stop_position:
            settings = source.settings
            raise ConfigurationError(
                f"source {settings.name!r}: epoch_count={settings.epoch_count} would shorten epoch "
                f"{source.epoch}, whose rows were selected when it started; use at least "
                f"{source.epoch + source.stop_position / settings.row_count}"
            )
