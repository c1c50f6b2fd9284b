"""Prints where the time of each phase went."""

from collections import Counter

import numpy as np

from benchmarks.corpus_lifecycle.phases import PhaseUsage, RankUsage
from benchmarks.harness.report import format_number, print_table

FULL_ROW_COUNT = 2_400_000_000
_FINISHED_CPU_SHARE = 0.98  # A rank that only waits for the others counts as finished.
_HEADER = [
    *("Phase", "Seconds", "Limit", "50%, 90%, all finished", "User, kernel, disk, idle, %"),
    *("Last rank", "CPU s", "MiB", "Sent MB"),
]


def _list_ranks(machines: list[PhaseUsage]) -> dict[int, RankUsage]:
    return {rank: usage for m in machines for rank, usage in m.ranks.items() if usage.samples}


def count_cpu_seconds(machines: list[PhaseUsage]) -> float:
    return sum(sum(usage.samples[-1][1:]) for usage in _list_ranks(machines).values())


def describe_phase(name: str, machines: list[PhaseUsage], min_cpu_seconds: float, cores: int):
    """Return a row of the table. The shares cover the time until 90% of the ranks had finished."""
    ranks = _list_ranks(machines)
    samples = [np.array(usage.samples) for usage in ranks.values()]
    totals = [s[:, 1] + s[:, 2] for s in samples]
    finish_times = [
        s[total.searchsorted(_FINISHED_CPU_SHARE * total[-1]), 0]
        for s, total in zip(samples, totals, strict=True)
    ]
    percentiles = np.percentile(finish_times, [50, 90, 100])
    seconds = max(machine.seconds for machine in machines)
    busy = [sum(np.interp(percentiles[1], s[:, 0], s[:, i]) for s in samples) for i in (1, 2)]
    shares = [value / percentiles[1] / cores for value in busy]
    shares.append(sum(machine.disk_wait_seconds for machine in machines) / seconds / cores)
    shares.append(max(0, 1 - sum(shares)))
    last_rank, last_usage = list(ranks.items())[index := int(np.argmax(finish_times))]
    ratio = totals[index][-1] / np.median([total[-1] for total in totals])
    cause = f"{last_rank}: {ratio:.1f} x median CPU" + ", restarted" * bool(last_usage.kill_count)
    return [
        name,
        format_number(seconds),
        format_number(min_cpu_seconds / cores),
        ", ".join(map(format_number, percentiles)),
        ", ".join(f"{100 * share:.0f}" for share in shares),
        cause if len(ranks) > 1 else "",
        format_number(count_cpu_seconds(machines)),
        max(usage.max_rss_bytes for usage in ranks.values()) >> 20,
        format_number(sum(machine.sent_bytes for machine in machines) / 1e6),
    ]


def print_time_table(rows: list[list], cores: int) -> None:
    title = (
        f"On {cores} cores. The limit is the time of zstd and msgspec alone; MiB is per process."
    )
    print_table(title, _HEADER, rows)


def print_repeated_work(undisturbed: Counter[str], disturbed: Counter[str]) -> None:
    """CPU time cannot show it, since a core is faster while its neighbors are idle."""
    shares = (f"{kind} {disturbed[kind] / count - 1:.1%}" for kind, count in undisturbed.items())
    total_share = disturbed.total() / undisturbed.total() - 1
    print(f"\nRepeated work, by the tasks' bytes: {total_share:.1%} ({', '.join(shares)})")


def print_extrapolation(cpu_seconds: dict[str, float], row_count: int, row_bytes: int) -> None:
    scale = FULL_ROW_COUNT / row_count
    title = (
        f"Scaled linearly to {FULL_ROW_COUNT:,} rows, {FULL_ROW_COUNT * row_bytes / 1e12:.3g} TB"
    )
    rows = [[format_number(seconds * scale / 3600) for seconds in cpu_seconds.values()]]
    print_table(f"{title}, in CPU hours", list(cpu_seconds), rows)
