"""Finds the oldest position that a worker can still save, so that earlier phases can be freed."""

import weakref
from collections import deque
from dataclasses import dataclass

from exactstream.order.steps import StepBoundary

_INTERVAL_STEP_COUNT = 16


@dataclass(frozen=True)
class BoundaryReference:
    """While it exists, a checkpoint may be saved at this boundary or at any later one."""

    step: int
    slot: int
    phase_index: int | None


class BoundaryReferences:
    """Each `Batch` and pending checkpoint holds a reference, because any may be `after_batch`."""

    def __init__(self) -> None:
        self.current = BoundaryReference(0, 0, 0)
        self._references = deque([weakref.ref(self.current)])

    def advance_reference(self, boundary: StepBoundary) -> BoundaryReference:
        """Return the reference for the batch after `boundary`. The consumer's thread calls this."""
        if boundary.step >= self.current.step + _INTERVAL_STEP_COUNT:
            reference = BoundaryReference(boundary.step, boundary.slot, boundary.phase_index)
            self._references.append(weakref.ref(reference))
            self.current = reference
        return self.current

    def find_oldest_boundary(self) -> tuple[int, int, int | None]:
        """Return the value of `Heartbeat.oldest_boundary`. The network thread calls this."""
        while (reference := self._references[0]()) is None:
            self._references.popleft()
        return reference.step, reference.slot, reference.phase_index
