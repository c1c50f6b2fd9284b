"""The launches of a job, the events that each one has, and the named schedules."""

from typing import NamedTuple

SLOWDOWN_START_SECONDS = 10
OUTAGE_INTERVAL_SECONDS = (120, 180)
SKIPPED_STEP_OFFSETS = range(10, 15)  # From the checkpoint of the rollback.
EVENTS = {
    "rollback": "before the launch, roll back to the checkpoint before the latest",
    "skip-steps": f"roll back likewise, and skip the steps at offsets {SKIPPED_STEP_OFFSETS}",
    "fork": "before the launch, fork the latest checkpoint into a new location",
    "new-transform": "pass another transform_version; with rows, the results also change",
    "exclude-file": "exclude one more file of the main source",
    "exclude-rows": "exclude a compiled list of 1 row in 24, as 100 million IDs in 2.4 billion",
    "slowdown": f"the bandwidth falls to a fifth after {SLOWDOWN_START_SECONDS} s",
    "outage": "the store closes every connection from {} to {} s".format(*OUTAGE_INTERVAL_SECONDS),
    "hang": "the store transfers nothing from {} to {} s".format(*OUTAGE_INTERVAL_SECONDS),
}
_CHANGES = ["rollback", "skip-steps", "fork", "new-transform", "exclude-file", "exclude-rows"]
# A launch of 130 s covers the two minutes of lost time if its first step takes at most 10 s.
SCHEDULES = {
    "quick": ["32:25", "24:25", "32:25"],
    "resizes": ["32:130", *["24:130", "32:130"] * 3],
    "changes": ["32:25", "24:130", *(f"32:130:{change}" for change in _CHANGES)],
    "quick-changes": ["32:25", "24:25", *(f"32:25:{change}" for change in _CHANGES)],
    "faults": ["32:25", "24:130:slowdown", "32:200:outage"],
    "resume": ["32:130", "24:130"],
    "events": [
        *("32:130", "24:25", "32:200:outage", "24:130:slowdown", "32:130:skip-steps"),
        *("24:130:fork:new-transform:exclude-file", "32:130:exclude-rows"),
    ],
    "lanes": ["32:100", "24:130"],
}


class Launch(NamedTuple):
    """All workers get SIGKILL `seconds` after they start, unless the job has ended by then."""

    world_size: int
    seconds: float
    events: list[str]


def parse_launches(text: str) -> list[Launch]:
    """Parse a key of `SCHEDULES`, or WORKERS:SECONDS[:EVENT...]."""
    if text in SCHEDULES:
        return [launch for entry in SCHEDULES[text] for launch in parse_launches(entry)]
    world_size, seconds, *events = text.split(":")
    if unknown_events := set(events) - set(EVENTS):
        raise ValueError(f"unknown events {sorted(unknown_events)}, expected any of {list(EVENTS)}")
    return [Launch(int(world_size), float(seconds), events)]
