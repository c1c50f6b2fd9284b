"""Weights that were changed while a job ran. See journal/live-weights.md.

A change adds entries to the weight schedules. The phase holds them, and so do the step log and
the checkpoints. All steps in this module are schedule steps.
"""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

import msgspec
import xxhash
from msgspec import Struct
from msgspec.structs import replace

from exactstream.errors import ConfigurationError
from exactstream.order.settings import Changes, JobSettings
from exactstream.order.state import LiveWeights, Phase


class WeightChange(Struct, frozen=True):
    """The request with this `number` in a checkpoint location.

    Attributes:
        step: None selects the first step that can still change.
        argument_keys: Once a run has recorded `step`, its `describe_weight_arguments`.
    """

    number: int
    weights: dict[str, float]
    step: int | None = None
    argument_keys: dict[str, str] | None = None


@dataclass
class WeightQueue:
    """The changes that a planner should apply, by ascending number.

    Attributes:
        reasons: Those of the planner's refusals, by number.
        min_step: Changes that are not recorded must leave the earlier steps as they are.
        unanswered_number: No round is confirmed after this change until its answer is stored.
    """

    changes: list[WeightChange] = field(default_factory=list)
    reasons: dict[int, str] = field(default_factory=dict)
    min_step: int = 0
    unanswered_number: int | None = None

    def list_pending(self, phase: Phase) -> list[WeightChange]:
        """Before order version 3, a new phase can change earlier steps."""
        number = phase.live_weights.number
        return [c for c in self.changes if c.number > number] if phase.order_version >= 3 else []


def describe_weight_arguments(settings: JobSettings) -> dict[str, str]:
    """A source keeps its live weights only as long as its value in the result stays the same."""
    return {s.name: compute_schedule_key(s.weight, s.weight_changes) for s in settings.sources}


def compute_schedule_key(weight: float, changes: Changes[float]) -> str:
    entries = [(step, float(value)) for step, value in ((0, weight), *changes)]
    return xxhash.xxh3_64_hexdigest(msgspec.json.encode(entries))


def check_source_names(settings: JobSettings, weights: Mapping[str, float]) -> None:
    if not settings.is_mixture:
        raise ConfigurationError("weights can change only in a mixture, and this job has one index")
    sources = {source.name: source for source in settings.sources}
    for name, weight in weights.items():
        if name not in sources:
            raise ConfigurationError(f"the job has no source {name!r}; it has {sorted(sources)}")
        if weight and not sources[name].is_used:
            raise ConfigurationError(
                f"source {name!r} has weight=0, so the job has not checked its index or its "
                "transform. Start the job with a positive weight for it, at any step of a schedule"
            )


def select_weights(settings: JobSettings, change: WeightChange) -> dict[str, float]:
    """Return those that a run with `settings` applies, or raise `ConfigurationError`."""
    if (recorded_keys := change.argument_keys) is None:
        check_source_names(settings, change.weights)
        return change.weights
    keys = describe_weight_arguments(settings)
    if weights := {n: w for n, w in change.weights.items() if keys.get(n) == recorded_keys[n]}:
        return weights
    raise ConfigurationError("its sources have other weight arguments now")


def add_entries(
    live: LiveWeights, number: int, step: int, weights: Mapping[str, float], past_step: int
) -> LiveWeights:
    """Also remove the entries that another one replaces before `past_step`."""
    entries = {(name, start): weight for name, start, weight in live.entries}
    entries |= {(name, step): weight for name, weight in weights.items()}
    last_starts = {name: start for name, start in sorted(entries) if start < past_step}
    kept = (key for key in sorted(entries) if key[1] >= last_starts.get(key[0], 0))
    return LiveWeights(number, step, tuple((*key, entries[key]) for key in kept))


def remove_replaced_entries(settings: JobSettings, saved: JobSettings, phase: Phase) -> Phase:
    """Keep the live weights of the sources whose `weight` is the same in both settings."""
    if not (live := phase.live_weights).entries:
        return phase
    keys, saved_keys = map(describe_weight_arguments, (settings, saved))
    entries = tuple(e for e in live.entries if keys.get(e[0]) == saved_keys.get(e[0]))
    return replace(phase, live_weights=replace(live, entries=entries))


def merge_live_weights(settings: JobSettings, live: LiveWeights) -> JobSettings:
    """Return `settings` with the entries of `live` in its schedules."""
    if not live.entries:
        return settings
    schedules = {source.name: dict(source.weight_changes) for source in settings.sources}
    for name, step, weight in live.entries:
        schedules[name][step] = weight
    sources = (
        replace(source, weight_changes=tuple(sorted(schedules[source.name].items())))
        for source in settings.sources
    )
    return replace(settings, sources=tuple(sources))


def list_entries(
    settings: JobSettings, changes: Iterable[WeightChange]
) -> tuple[tuple[str, int, float], ...]:
    """Return those of the changes that were recorded under the arguments of `settings`."""
    keys = describe_weight_arguments(settings)
    return tuple(
        (name, change.step or 0, weight)
        for change in changes
        for name, weight in change.weights.items()
        if change.argument_keys and change.argument_keys[name] == keys.get(name)
    )


def merge_recorded_changes(
    settings: JobSettings, changes: Iterable[WeightChange], live: LiveWeights | None = None
) -> JobSettings:
    """Return `settings` with the entries of `live`, and then those of `changes`."""
    entries = (*(live.entries if live else ()), *list_entries(settings, changes))
    return merge_live_weights(settings, LiveWeights(entries=entries))


def find_replaced_names(
    settings: JobSettings, phase: Phase, later: list[WeightChange], step: int, last_step: int
) -> set[str]:
    """Return the sources whose weight from a change at `step` is replaced up to `last_step`.

    `later` are the changes with higher numbers, which `phase` lacks.
    """
    later = [change for change in later if step <= (change.step or 0) <= last_step]
    entries = [entry[:2] for entry in phase.live_weights.entries]
    entries += ((s.name, start) for s in settings.sources for start, _ in s.weight_changes)
    names = {name for name, start in entries if step < start <= last_step}
    return names.union(name for name, _, _ in list_entries(settings, later))
