"""The changes of a job that resizes in place, and the named schedules."""

from typing import NamedTuple

MACHINE_WORKER_COUNT = 8
ZONE_COUNT = 3
PAUSE_SECONDS = 1.0  # The trainer's own, at each change.
OUTAGE_SECONDS = 60
SILENCE_SECONDS = 2.0  # After which the trainer drops a host that has missed a barrier.
ACTIONS = {
    "join": "new machines join at once; paused ones return first",
    "return": "likewise, but in three waves, each of which is a change",
    "kill": "machines get SIGKILL during a step, which is aborted",
    "pause": "likewise with SIGSTOP, so their connections stay open and silent",
    "notice": "machines call announce_departure, and get SIGKILL after the notice and a step",
    "fail": "steps go on until the operator cuts off a host, which is then dropped with the step",
    "abort": "a step is aborted, and the same workers join again",
    "outage": f"the store closes every connection for {OUTAGE_SECONDS} s; no group changes",
    "none": "nothing happens, which shows the waits of the steady state",
}
SCHEDULES = {
    "small": "abort kill join notice join kill:8:leader join pause join pause:8:leader join "
    "kill:16:coordinators return:16",
    "lost-time": "none abort kill join notice join kill:8:leader join pause:8:leader join "
    "kill:640 join:640 kill:640:coordinators join:640",
    "epoch-2048": "kill join:1032 pause:8:leader kill:zone notice:zone kill:296 return:640 "
    "notice:8:leader pause:zone return:zone kill:8:leader join notice:16 return:256 kill",
    "epoch-1024": "kill notice:zone return:zone pause:8:leader kill:616 return:632 notice "
    "kill:8:leader pause:zone return:zone kill join notice:8:leader kill:zone return:zone",
    "epoch-1024-faults": "fail notice:zone return:zone pause:8:leader kill:616 return:640 notice "
    "kill:8:leader pause:zone return:zone fail join:16 notice:8:leader kill:zone return:zone",
}


class Event(NamedTuple):
    """`size` is a count of workers or "zone". `target` names whose machines a loss includes."""

    action: str
    size: str = str(MACHINE_WORKER_COUNT)
    target: str = ""


def parse_events(text: str) -> list[Event]:
    """Parse a key of `SCHEDULES`, or ACTION[:WORKERS|zone[:leader|coordinators]]."""
    if text in SCHEDULES:
        return [event for entry in SCHEDULES[text].split() for event in parse_events(entry)]
    event = Event(*text.split(":"))
    if event.action not in ACTIONS or event.target not in ("", "leader", "coordinators"):
        raise ValueError(f"unknown action or target in {text!r}")
    if event.size != "zone" and int(event.size) % MACHINE_WORKER_COUNT:
        raise ValueError(f"the size in {text!r} must be a multiple of {MACHINE_WORKER_COUNT}")
    return [event]
