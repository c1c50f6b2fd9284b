"""Refuses the settings with which a resume would repeat or lose rows."""

from itertools import filterfalse

from msgspec.structs import replace

from exactstream.errors import ConfigurationError
from exactstream.order.batch_sizes import (
    ScheduleView,
    apply_targets,
    create_schedule_view,
    update_schedule_origin,
)
from exactstream.order.changes import apply_weights, compute_period, count_built_items
from exactstream.order.comparison import find_differing_step
from exactstream.order.packing.token_ranges import SAME_TOKENS_CHECKSUM
from exactstream.order.row_changes import has_same_tokenization
from exactstream.order.schedule import create_next_phase
from exactstream.order.settings import JobSettings
from exactstream.order.state import JobState, Phase


def check_resumable(settings: JobSettings, saved: JobSettings, state: JobState) -> None:
    """Raise `ConfigurationError` unless `settings` can continue `state`, which `saved` led to."""
    _check_settings(settings, saved, state)
    _check_sources(settings, state.phase)
    if state.phase.order_version == 1:
        _check_version_1(settings, state.step)
    else:
        _check_epoch_counts(settings, state)


def check_new_run(settings: JobSettings, saved: JobSettings, state: JobState) -> None:
    """Like `check_resumable`, with checks that earlier releases lacked and so no replay applies."""
    check_resumable(settings, saved, state)
    _check_token_checksums(settings, saved, state)
    if state.phase.order_version == 2 and settings.is_mixture and saved.is_mixture:
        view = create_schedule_view(settings, update_schedule_origin(settings, saved, state))
        _check_future_batch_sizes(view.settings, apply_targets(saved), view.state)
        _check_future_weights(view, apply_targets(saved))


def list_shortened_sources(settings: JobSettings, state: JobState) -> list[int]:
    """Return the indices of the sources whose `epoch_count` now ends inside their current pass."""
    sources = enumerate(apply_weights(settings, state.phase, state.step).sources)
    return [i for i, s in sources if s.first_position < s.position_limit < s.stop_position]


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
        length, keys = saved.packing.sequence_length, saved.packing.payload_fields
        resized = replace(packing, sequence_length=length, payload_fields=keys)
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
            remedy = "; keep it, and add another source for the rows of a later build"
            _check_equal(f"{prefix}added_after", saved.added_after, source.added_after, remedy)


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


def _check_epoch_counts(settings: JobSettings, state: JobState) -> None:
    for index in list_shortened_sources(settings, state):
        source = apply_weights(settings, state.phase, state.step).sources[index]
        cursors, own = state.cursors[index], source.settings
        if any(cursors.cursors) or any(cursors.token_offsets) or state.token_ranges.get(index):
            raise ConfigurationError(
                f"source {own.name!r}: epoch_count={own.epoch_count} would shorten epoch "
                f"{source.epoch}, whose rows were selected when it started; use at least "
                f"{source.epoch + source.stop_position / own.row_count}"
            )


def _check_token_checksums(settings: JobSettings, saved: JobSettings, state: JobState) -> None:
    """Without its checksum, nothing shows whether a partly delivered row has the same tokens."""
    requested = {source.name: source for source in settings.sources if source.is_used}
    for source, cursors in zip(state.phase.sources, state.cursors, strict=True):
        old, new = source.settings, requested.get(source.settings.name)
        if new is None or has_same_tokenization(settings, saved, new, old):
            continue
        pairs = zip(cursors.token_offsets, cursors.list_token_checksums(), strict=True)
        if count := sum(offset > 0 and abs(c) in (0, SAME_TOKENS_CHECKSUM) for offset, c in pairs):
            raise ConfigurationError(
                f"source {old.name!r}: transform_version and columns cannot change yet, because "
                f"exactstream 0.1 stored no token checksums for {count} partly delivered rows. "
                "Keep both until each split has delivered another sequence of that source, save a "
                "checkpoint, and change them at its resume"
            )


def _check_future_batch_sizes(settings: JobSettings, saved: JobSettings, state: JobState) -> None:
    """In order version 2, every scheduled batch size determines the period of all steps."""
    past = (change for change in settings.batch_size_changes if change[0] <= state.step)
    future = (change for change in settings.batch_size_changes if change[0] > state.step)
    kept = (change for change in future if change[1] in saved.batch_sizes)
    period = compute_period(replace(settings, batch_size_changes=(*past, *kept)), state.split_count)
    if compute_period(settings, state.split_count) not in (period, state.phase.period):
        raise ConfigurationError(
            f"this mixture keeps order version 2, in which a new global_batch_size entry after "
            f"step {state.step} changes the steps before it, unless it is a multiple of {period}. "
            "Schedule such a multiple, or add the entry when the job resumes at its step"
        )


def _check_future_weights(view: ScheduleView, saved: JobSettings) -> None:
    """In order version 2, a change inside a round postpones the rebalance at that round's start."""
    settings, state, consumed_count = view
    first_item = create_next_phase(state).first_item - consumed_count

    def starts_round(step: int) -> bool:
        return (first_item + count_built_items(settings, state, step)) % state.split_count == 0

    def list_entry_steps(job: JobSettings) -> set[int]:
        return {step for s in job.sources for step, _ in s.weight_changes if step > state.step}

    new_steps = list_entry_steps(settings) - list_entry_steps(saved)
    if (step := min(filterfalse(starts_round, new_steps), default=None)) is None:
        return
    # The view's steps are schedule steps, which is what a comparison of fixed sizes assumes.
    fixed_state = replace(state, phase=replace(state.phase, schedule_origin=None))
    old, new = (replace(job, batch_size_targets=()) for job in (saved, settings))
    if find_differing_step(old, new, fixed_state, range(state.step, step), step) is not None:
        return  # Another change is meant to give those steps other rows.
    next_step = next(filter(starts_round, range(step, step + state.split_count)), None)
    remedy = "Add" if next_step is None else f"Move it to step {next_step}, or add"
    raise ConfigurationError(
        f"this mixture keeps order version 2, in which the new weight entry at step {step} can "
        f"change earlier steps, because it is inside a round of split_count={state.split_count} "
        f"rows. {remedy} it when the job resumes at step {step}"
    )
