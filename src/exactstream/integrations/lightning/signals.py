"""Makes all of Lightning's processes stop for a signal at the same point.

Lightning's SIGTERM handler starts a broadcast, which hangs if a process is in another collective.
"""

import signal
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any, cast

from lightning.pytorch import Trainer
from lightning.pytorch.plugins.environments import SLURMEnvironment  # type: ignore[attr-defined]
from lightning.pytorch.trainer.connectors.signal_connector import _HandlersCompose
from lightning.pytorch.utilities.exceptions import SIGTERMException

from exactstream.integrations.trainers.attributes import override_attribute
from exactstream.loader import Loader


@contextmanager
def defer_sigterm(trainer: Trainer) -> Iterator[Callable[[], None]]:
    """Yield a collective that sets `received_sigterm` if any process has received the signal."""
    connector, loop, signals = trainer._signal_connector, trainer.fit_loop, list[int]()
    handlers: list[Any] = getattr(signal.getsignal(signal.SIGTERM), "signal_handlers", [])
    if handlers[:1] != [connector._sigterm_notifier_fn]:
        handlers = [None]  # Another process may have the handler, and needs the reduction.
    notify, handlers[0] = handlers[0], lambda number, _: signals.append(number)

    def share_signal() -> None:
        is_received = bool(signals) or connector.received_sigterm
        connector.received_sigterm = trainer.strategy.reduce_boolean_decision(is_received, False)

    def raise_if_signaled() -> None:
        share_signal()
        if connector.received_sigterm:
            raise SIGTERMException

    def end_epoch(end: Callable[[], None] = loop.on_advance_end) -> None:
        share_signal()
        end()

    try:
        with (
            override_attribute(loop.epoch_loop, "_broadcast_sigterm_tensor", raise_if_signaled),
            override_attribute(loop, "on_advance_end", end_epoch),
        ):
            yield share_signal
    finally:
        if not connector.received_sigterm:  # Otherwise this process's own signal may still come.
            handlers[0] = notify


def defer_requeue_signal(loader: Loader, trainer: Trainer) -> Callable[[], object] | None:
    """Make Slurm's requeue signal request a stop, and return Lightning's handler of that signal.

    The handler saves a checkpoint. Run by the signal, it could do so within an optimizer step, or
    at a different step on each rank.
    """
    environment = trainer._accelerator_connector.cluster_environment
    if not isinstance(environment, SLURMEnvironment) or not environment.auto_requeue:
        return None
    number = cast(signal.Signals, environment.requeue_signal)
    handler = signal.getsignal(number)
    if not isinstance(handler, _HandlersCompose):  # Lightning keeps a handler of the user's.
        return None
    signal.signal(number, lambda *_: loader.request_stop())  # `Trainer.fit` restores the original.
    return partial(handler, number, sys._getframe())
