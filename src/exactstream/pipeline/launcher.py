"""Decides where a loader's pipeline runs, and starts it there."""

import sys
from collections.abc import Callable
from typing import NamedTuple

import msgspec

from exactstream.errors import ConfigurationError
from exactstream.options import LoaderOptions
from exactstream.order.events import SequencerEvent
from exactstream.order.state import JobState
from exactstream.pipeline.client import PipelineClient, send_start_message
from exactstream.pipeline.fallback import log_fallback
from exactstream.pipeline.handle import PipelineHandle, start_pipeline_process
from exactstream.pipeline.prefetcher import PipelineSettings, Prefetcher
from exactstream.pipeline.records import describe_error
from exactstream.transform.call_monitor import CallMonitor
from exactstream.transform.caller import TransformCaller
from exactstream.transform.executor import TransformPool
from exactstream.transform.isolation import isolate_tokenizers
from exactstream.transform.results import Definitions

# Which replicas share a machine is known only after the join. Those that are likely to be the first
# on theirs start a process before that.
_USUAL_LOCAL_REPLICA_COUNT = 8


class StartedPipeline(NamedTuple):
    prefetcher: Prefetcher | PipelineClient
    monitors: list[CallMonitor]


class PipelineLauncher:
    """Starts a loader's pipeline, in a child process or in the trainer's.

    Create it before opening the indexes: the process imports and loads the transform meanwhile.

    Attributes:
        pool: Runs the transform if it has to run in this process.

    Raises:
        ConfigurationError: `process_count` is positive and the transform is unpicklable.
    """

    def __init__(
        self,
        caller: TransformCaller | None,
        options: LoaderOptions,
        replica_index: int,
        replica_count: int,
    ) -> None:
        self.pool: TransformPool | None = None
        self._options = options
        self._replica_count = replica_count
        self._pickled_caller = b""
        self._definitions: Definitions = {}
        self._unused_handle: PipelineHandle | None = None
        self._transform_name = _describe_functions(caller) if caller else None
        process_count = options.transform.process_count
        is_supported = sys.platform == "linux" and process_count != 0
        self._uses_process = is_supported and (caller is not None or replica_count > 1)
        if self._uses_process and replica_index % _USUAL_LOCAL_REPLICA_COUNT == 0:
            self._unused_handle = start_pipeline_process(options.transform)
        if caller is None:
            return
        if self._uses_process or process_count:
            self._pickle_transform(caller)
        if self._unused_handle:
            self._send_transform(self._unused_handle)
        if self._uses_process:
            self.pool = TransformPool(caller, options.transform)
        else:
            local_caller = self._pickled_caller or isolate_tokenizers(caller)
            self.pool = TransformPool(local_caller, options.transform)

    def start_pipeline(
        self,
        settings: PipelineSettings,
        state: JobState,
        run_token: str,
        send_event: Callable[[SequencerEvent], None],
        fail_run: Callable[[Exception], None],
    ) -> StartedPipeline:
        """Start prefetching from `state`. Replicas with the same `run_token` share a process."""
        options, indexes = self._options.transform, settings.indexes
        monitors = [CallMonitor(self.pool.calls, options, indexes, fail_run)] if self.pool else []
        if not self._uses_process:
            return StartedPipeline(Prefetcher(settings, state, send_event), monitors)
        if self._replica_count > 1:
            from exactstream.pipeline.replicas import share_pipeline_process

            row_form = (self._transform_name, settings.lists_as_numpy)
            key = msgspec.msgpack.encode((run_token, settings.rank, row_form, state))
            handle = share_pipeline_process(
                key,
                self._replica_count,
                options,
                self._start_process,
                has_process=bool(self._unused_handle),
            )
            self._close_unused_process()
        else:
            handle = self._start_process(False)
        if handle.process:
            send_start_message(handle, settings, self._options.storage, state)
        monitor = CallMonitor(handle.calls, options, indexes, fail_run)
        client = PipelineClient(
            handle, settings, state, self._definitions, monitor, send_event, fail_run
        )
        return StartedPipeline(client, [*monitors, monitor])

    def close(self) -> None:
        """Free everything except the pipelines, which their runs close."""
        self._close_unused_process()
        if self.pool:
            self.pool.close()
        self._pickled_caller = b""

    def _pickle_transform(self, caller: TransformCaller) -> None:
        from exactstream.transform.serialization import pickle_transform

        try:
            self._pickled_caller, self._definitions = pickle_transform(caller)
            return
        except Exception as error:
            if not self._options.transform.process_count:
                self._uses_process = False
                self.close()
                log_fallback(f"it cannot be pickled ({describe_error(error)})")
                return
        try:
            self._pickled_caller, self._definitions = pickle_transform(caller, copies_program=False)
        except Exception as error:
            self.close()
            message = f"process_count needs a picklable transform: {error}"
            raise ConfigurationError(message) from error

    def _start_process(self, is_shared: bool) -> PipelineHandle:
        handle, self._unused_handle = self._unused_handle, None
        if handle is None:
            self._send_transform(handle := start_pipeline_process(self._options.transform))
        handle.set_sharing(is_shared)
        return handle

    def _close_unused_process(self) -> None:
        if handle := self._unused_handle:
            self._unused_handle = None
            handle.set_sharing(False)
            handle.close()

    def _send_transform(self, handle: PipelineHandle) -> None:
        if pickled_caller := self._pickled_caller:
            handle.link.send_message("load_transform", pickled_caller, self._options.transform)


def _describe_functions(caller: TransformCaller) -> str:
    functions = [caller.function, *(f for pair in caller.source_functions.values() for f in pair)]
    return " ".join(map(_get_name, functions))


def _get_name(function: object) -> str:
    return str(getattr(function, "__qualname__", type(function).__qualname__))
