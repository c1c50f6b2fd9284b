"""Adds a job's live weights to the schedules that its workers have logged."""

from collections.abc import Sequence

from msgspec.structs import replace

from exactstream.checkpoint.weight_requests import WeightRequest
from exactstream.order.live_weights import compute_schedule_key
from exactstream.testing.events import LoggedSource, RunJoined
from exactstream.verification.log_reader import WorkerLog


def add_live_weights(log: WorkerLog, requests: Sequence[WeightRequest]) -> None:
    for index, event in enumerate(log.events):
        if isinstance(event, RunJoined):
            known = [r for r in requests if r.answer and r.answer.run_number <= event.run_number]
            sources = tuple(_add_entries(source, known) for source in event.settings.sources)
            if sources != event.settings.sources:
                settings = replace(event.settings, sources=sources, has_live_weights=True)
                log.events[index] = replace(event, settings=settings)


def _add_entries(source: LoggedSource, requests: Sequence[WeightRequest]) -> LoggedSource:
    key = compute_schedule_key(source.weight, source.weight_changes)
    entries = dict(source.weight_changes)
    for change, answer in requests:
        if answer and source.name in change.weights and answer.argument_keys[source.name] == key:
            entries[answer.step] = change.weights[source.name]
    return replace(source, weight_changes=tuple(sorted(entries.items())))
