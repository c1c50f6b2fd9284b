"""Passes the error of a `Loader` constructor to the other workers of the launch.

The failed worker joins the run like any other, with its error in place of its settings, and the
coordinator aborts the run. `failure_check` covers the workers that join too late for that.
"""

import logging
import threading
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from dataclasses import replace

from exactstream.coordination.messages import (
    NO_JOB,
    ErrorDescription,
    Heartbeat,
    Leave,
    RunSettings,
)
from exactstream.coordination.transport.network import NetworkThread
from exactstream.errors import ConfigurationError
from exactstream.options import LoaderOptions
from exactstream.runtime.configuration import Topology
from exactstream.runtime.launch.failure_check import launch_counter
from exactstream.runtime.launch.setup import choose_rendezvous
from exactstream.storage import Location, open_store
from exactstream.validation import check_type

logger = logging.getLogger(__name__)


class _SessionWaiter:
    """The `WorkerListener` of a worker without a pipeline."""

    def __init__(self) -> None:
        self.finished = threading.Event()

    def finish_session(self, error: Exception | None) -> None:
        self.finished.set()

    def get_heartbeat(self) -> Heartbeat:
        return Heartbeat()

    def _ignore_call(self, *arguments: object, **keywords: object) -> None:
        pass

    start_prefetch = start_replay = start_run = _ignore_call
    handle_event = finish_checkpoint = check_timers = _ignore_call


@contextmanager
def broadcast_errors(
    topology: Topology,
    options: LoaderOptions,
    checkpoint_location: Location | None,
    saves_checkpoints: bool,
) -> Iterator[None]:
    """Raise the block's exception once the other workers have it, or `launch_error_seconds` end."""
    try:
        check_type("options", options, LoaderOptions)
        yield
    except Exception as error:
        next(launch_counter)
        settings = RunSettings(
            NO_JOB,
            topology.world_size,
            topology.replica_count,
            saves_checkpoints,
            constructor_error=ErrorDescription.from_error(error),
        )
        if settings.worker_count > 1:
            try:
                _join_with_error(settings, topology, options, checkpoint_location)
            except Exception as join_error:
                logger.warning("The other ranks did not receive this rank's error: %s", join_error)
        raise


def _join_with_error(
    settings: RunSettings,
    topology: Topology,
    options: LoaderOptions,
    checkpoint_location: Location | None,
) -> None:
    if not isinstance(options, LoaderOptions):
        if "://" in str(checkpoint_location):
            raise ConfigurationError("the server of checkpoint_location depends on valid options")
        options = LoaderOptions()
    seconds = min(options.timeouts.launch_error_seconds, options.timeouts.join_seconds)
    options = replace(options, timeouts=replace(options.timeouts, join_seconds=seconds))
    with ExitStack() as stack:
        store, waiter = None, _SessionWaiter()
        if checkpoint_location is not None:
            store = stack.enter_context(closing(open_store(checkpoint_location, options.storage)))
        rendezvous = choose_rendezvous(settings, options, store)
        logger.error(
            "Waiting up to %g s to pass this error to the other ranks: %s",
            seconds,
            settings.constructor_error,
        )
        network = NetworkThread(settings, topology.worker, options, waiter, rendezvous, None)
        network.start()
        stack.callback(network.close, Leave(0), None)
        waiter.finished.wait()
