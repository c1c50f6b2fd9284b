"""Faults that a `consume` worker injects into itself, at an exact point of an exact step."""

import signal
import time
from typing import NamedTuple

FAULT_POINTS = ("mid-step", "before-checkpoint", "mid-checkpoint", "after-checkpoint")
FAULT_SIGNALS = {"kill": signal.SIGKILL, "stop": signal.SIGSTOP}


class Fault(NamedTuple):
    """`action` is "kill", "stop" or a number of seconds to sleep. `rank` None means every rank."""

    action: str
    point: str
    step: int
    rank: int | None

    def execute_action(self) -> None:
        """Return after the sleep, or after SIGCONT."""
        if self.action in FAULT_SIGNALS:
            signal.raise_signal(FAULT_SIGNALS[self.action])
        else:
            time.sleep(float(self.action))
