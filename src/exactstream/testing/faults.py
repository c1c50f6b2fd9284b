"""Faults that a `consume` worker injects into itself, at an exact point of an exact step."""

import signal
import time
from typing import NamedTuple

FAULT_POINTS = ("mid-step", "before-checkpoint", "mid-checkpoint", "after-checkpoint")
FAULT_SIGNALS = {"kill": signal.SIGKILL, "stop": signal.SIGSTOP}


class Fault(NamedTuple):
    """One `--inject-fault` option.

    Attributes:
        action: A key of `FAULT_SIGNALS`, or a number of seconds to sleep.
        point: One of `FAULT_POINTS`.
        step: The step, or the step of the checkpoint, at which the worker executes `action`.
        rank: The worker that does so. None means every worker.
    """

    action: str
    point: str
    step: int
    rank: int | None

    def execute_action(self) -> None:
        """Signal this process or sleep. After "stop", this returns once SIGCONT arrives."""
        if self.action in FAULT_SIGNALS:
            signal.raise_signal(FAULT_SIGNALS[self.action])
        else:
            time.sleep(float(self.action))
