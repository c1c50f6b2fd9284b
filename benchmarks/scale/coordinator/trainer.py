"""An eager PyTorch step that is bound by the interpreter, like one that launches GPU kernels."""

import threading
import time
from collections.abc import Callable
from functools import cache
from pathlib import Path

STEP_SECONDS = 0.5


@cache
def _create_forward_pass() -> Callable[[], object]:
    import torch

    torch.set_num_threads(1)
    layers = [layer for _ in range(8) for layer in (torch.nn.Linear(16, 16), torch.nn.GELU())]
    model, inputs = torch.nn.Sequential(*layers), torch.ones(4, 16)
    model(inputs)
    return lambda: model(inputs)


def _read_blocked_seconds() -> float:
    """Return a clock that runs while this thread is neither on a core nor waiting for one."""
    queued_seconds = int(Path("/proc/thread-self/schedstat").read_text().split()[1]) / 1e9
    return time.monotonic() - time.thread_time() - queued_seconds


def run_step(report_step: Callable[[], None], stop_time: float) -> float:
    """Compute until `stop_time`. Return how long the thread was blocked, as on the GIL."""
    run_forward_pass = _create_forward_pass()
    blocked_seconds = _read_blocked_seconds()
    report_step()
    while time.monotonic() < stop_time:
        run_forward_pass()
    return _read_blocked_seconds() - blocked_seconds


class Trainer:
    """A thread that computes without end."""

    def __init__(self) -> None:
        _create_forward_pass()
        self._thread = threading.Thread(target=run_step, args=[lambda: None, 1e18], daemon=True)
        self._thread.start()

    def get_cpu_seconds(self) -> float:
        return time.clock_gettime(time.pthread_getcpuclockid(self._thread.ident))
