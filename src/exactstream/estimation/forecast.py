"""Predicts how many items each source gives under a job's schedules, without running it."""

import math
from bisect import bisect_left
from collections.abc import Sequence
from dataclasses import dataclass

from exactstream.order.changes import count_items
from exactstream.order.settings import JobSettings


@dataclass(frozen=True)
class SourceForecast:
    """One source at the end of the job.

    Attributes:
        item_count: Its rows, or its sequences when packing.
        token_count: None without packing.
        last_step: The step in which its `epoch_count` is used up, or None if it is not.
    """

    item_count: int
    token_count: int | None
    epoch_count: float
    last_step: int | None


@dataclass(frozen=True)
class JobForecast:
    step_count: int
    token_count: int | None
    sources: list[SourceForecast]


def forecast_job(
    settings: JobSettings, epoch_item_counts: Sequence[float], stop_step: int | None = None
) -> JobForecast | None:
    """Return the totals at the end of the data or before `stop_step`; None if neither is reached.

    `epoch_item_counts` has the items in one epoch of each of `settings.sources`, all above 0.
    """
    sources = settings.sources
    pairs = zip(sources, epoch_item_counts, strict=True)
    limits = [count * (source.epoch_count or math.inf) for source, count in pairs]
    stop_item = math.inf if stop_step is None else count_items(settings, 0, stop_step)
    changes: dict[float, int] = {
        count_items(settings, 0, step): step for s in sources for step, _ in s.weight_changes
    }
    counts, last_steps, item, step = [0.0] * len(sources), dict[int, int](), 0.0, 0
    while item < stop_item:
        step = changes.pop(item, step)
        enabled = {i: weight for i, s in enumerate(sources) if (weight := s.get_weight(step))}
        weights = {i: weight for i, weight in enabled.items() if i not in last_steps}
        if not (weights or changes) or any(sources[i].ends_job for i in enabled.keys() - weights):
            break
        if not weights:  # The next weights apply early.
            step = changes.pop(min(changes))
            continue
        total_weight = sum(weights.values())
        ends = {i: item + (limits[i] - counts[i]) * total_weight / w for i, w in weights.items()}
        if (next_item := min(stop_item, *changes, *ends.values())) == math.inf:
            return None
        for i, weight in weights.items():
            counts[i] += (next_item - item) * weight / total_weight
            if ends[i] <= next_item + 0.5:
                last_steps[i] = count_steps(settings, round(next_item)) - 1
        item = next_item
    length = settings.packing.sequence_length if settings.packing else None
    return JobForecast(
        count_steps(settings, round(item)),
        length and length * round(item),
        [
            SourceForecast(round(n), length and length * round(n), n / size, last_steps.get(i))
            for i, (n, size) in enumerate(zip(counts, epoch_item_counts, strict=True))
        ],
    )


def forecast_epochs(
    settings: JobSettings, epoch_item_count: float, stop_step: int | None = None
) -> JobForecast | None:
    """Like `forecast_job` for a job that is no mixture, in which each epoch starts a new step."""
    epoch_limit = settings.sources[0].epoch_count or math.inf
    if stop_step is None and epoch_limit == math.inf:
        return None
    step, item_count, epoch_count = 0, 0, 0.0
    while epoch_count < epoch_limit and step != stop_step:
        share = min(1.0, epoch_limit - epoch_count)
        count = round(share * epoch_item_count)
        if (next_step := step + count_steps(settings, count, step)) == step:
            break
        if stop_step is not None and next_step > stop_step:
            next_step, share = stop_step, count_items(settings, step, stop_step) / epoch_item_count
        item_count += min(count, count_items(settings, step, next_step))
        step, epoch_count = next_step, epoch_count + share
    token_count = settings.packing.sequence_length * item_count if settings.packing else None
    last_step = step - 1 if epoch_count >= epoch_limit else None
    source = SourceForecast(item_count, token_count, epoch_count, last_step)
    return JobForecast(step, token_count, [source])


def count_steps(settings: JobSettings, item_count: int, first_step: int = 0) -> int:
    """Return how many steps from `first_step` on deliver `item_count` items."""
    return (
        bisect_left(
            range(item_count + 2),
            item_count + settings.drop_last,
            key=lambda step_count: count_items(settings, first_step, first_step + step_count),
        )
        - settings.drop_last
    )
