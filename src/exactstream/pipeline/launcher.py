"""Decides where a loader's pipeline runs, and starts it there."""

import logging
import sys
import tempfile
from collections.abc import Callable, Mapping
from contextlib import ExitStack, suppress
from dataclasses import replace
from functools import partial
from typing import BinaryIO, NamedTuple

import msgspec
import xxhash

from exactstream.errors import ConfigurationError
from exactstream.index import Index
from exactstream.ipc.child_process import read_process_context
from exactstream.options import LoaderOptions
from exactstream.order.events import SequencerEvent
from exactstream.order.state import JobState
from exactstream.pipeline.client import PipelineClient
from exactstream.pipeline.group_client import (
    GroupClient,
    LocalGroupClient,
    ProcessGroupClient,
    SendOutput,
)
from exactstream.pipeline.handle import PipelineHandle, start_pipeline_process
from exactstream.pipeline.replicas import share_pipeline_process
from exactstream.pipeline.settings import PipelineSettings, SettingsSnapshot
from exactstream.pipeline.step_queue import BatchStage, ResumeBlocks, StepQueue
from exactstream.pipeline.trainer_pool import TrainerPool
from exactstream.transform.call_monitor import CallMonitor, CallTable
from exactstream.transform.caller import TransformCaller
from exactstream.transform.executor import TransformPool
from exactstream.transform.factory_pickle import pickle_factories
from exactstream.transform.fork_process import TransformFork
from exactstream.transform.pillow_settings import read_pillow_settings
from exactstream.transform.pool_growth import choose_max_size
from exactstream.transform.pool_process import start_factory_process

# Which replicas share a machine is known only after the join. Those that are likely to be the first
# on theirs start a process before that.
_USUAL_LOCAL_REPLICA_COUNT = 8
_MAX_RESIDENT_PICKLE_BYTES = 16 << 20  # A pool that may grow keeps the pickle in its process.

logger = logging.getLogger(__name__)


class StartedPipeline(NamedTuple):
    step_queue: StepQueue
    monitors: list[CallMonitor]


class PipelineLauncher:
    """Starts a loader's pipeline, in a child process or in the trainer's.

    Create it before opening the indexes: the process imports and loads the transform meanwhile,
    and a fork for a plain callable precedes the threads of the stores.

    Attributes:
        pool: Runs the transform if the pipeline is in this process.

    Raises:
        ConfigurationError: `process_count` needs a fork, and the system is not Linux.
        TransformError: A `TransformFactory` fails in this process.
    """

    def __init__(
        self,
        caller: TransformCaller | None,
        options: LoaderOptions,
        replica_index: int,
        replica_count: int,
        *,
        has_remote_source: bool,
    ) -> None:
        self._has_remote_source = has_remote_source
        self.pool: TransformPool | None = None
        self._options = options
        self._context = read_process_context()  # A later pipeline process must get the same.
        self._pickled_caller = b""  # Every pipeline gets this, even if the original has changed.
        self._pickle_file: BinaryIO | None = None  # Holds a large pickle between two starts.
        self._forks: list[TransformFork] = []
        self._unused_handle: PipelineHandle | None = None
        self._pillow_settings = read_pillow_settings()
        process_count = options.transform.process_count
        is_supported = sys.platform == "linux" and process_count != 0
        self._uses_process = is_supported and (caller is not None or replica_count > 1)
        if caller and (is_supported or process_count):
            self._pickled_caller = pickle_factories(caller) or b""
        has_small_pickle = 0 < len(self._pickled_caller) <= _MAX_RESIDENT_PICKLE_BYTES
        self._can_grow = options.transform.is_pool_automatic and has_small_pickle
        needs_forks = caller and not self._pickled_caller
        if needs_forks and self._uses_process and options.transform.thread_count > 1:
            # Its threads would share a tokenizer's settings, and its forks would share no lock.
            logger.warning(
                "A plain callable runs in one thread, whatever thread_count=%d. For concurrent "
                "calls, pass a TransformFactory of an importable module, or set process_count",
                options.transform.thread_count,
            )
            transform_options = replace(options.transform, thread_count=1)
            self._options = options = replace(options, transform=transform_options)
        # Only a pickle shows that two replicas have the same transform.
        self._sharing_count = 1 if needs_forks else replica_count
        try:
            if not self._uses_process:
                self._start_pool(caller)
            elif needs_forks or replica_index % _USUAL_LOCAL_REPLICA_COUNT == 0:
                self._unused_handle = start_pipeline_process(options.transform, self._context)
                for _ in range(max(1, options.transform.pool_size)):
                    if caller and needs_forks:
                        self._forks.append(TransformFork(caller, options.transform))
                self._send_transform(self._unused_handle)
        except BaseException:
            self.close()
            raise

    def estimate_max_pool_size(self) -> int:
        return choose_max_size() if self._can_grow else max(1, self._options.transform.pool_size)

    def start_pipeline(
        self,
        settings: PipelineSettings,
        state: JobState,
        stage: BatchStage,
        run_token: str,
        send_event: Callable[[SequencerEvent | ResumeBlocks], None],
        fail_run: Callable[[Exception], None],
    ) -> StartedPipeline:
        """Start prefetching from `state`.

        Replicas share a process if they have the same `run_token` and the same pickled transform.
        """
        options, indexes = self._options.transform, settings.indexes
        if not self._uses_process:
            # A trainer with a pipeline process starts sooner without these modules.
            from exactstream.pipeline.local_queue import LocalStepQueue
            from exactstream.pipeline.pipeline import Pipeline

            pipeline = Pipeline(settings, state, self.pool, send_event)
            monitors = (
                [self._create_monitor(self.pool.calls, indexes, fail_run)] if self.pool else []
            )
            return StartedPipeline(LocalStepQueue(pipeline, state, stage), monitors)
        self._read_pickle_file()
        start_process = partial(self._start_in_child, settings, state)
        if self._sharing_count > 1:
            row_form = (xxhash.xxh3_128_digest(self._pickled_caller), settings.lists_as_numpy)
            key = msgspec.msgpack.encode((run_token, settings.rank, row_form, state))
            handle = share_pipeline_process(
                key,
                self._sharing_count,
                options,
                start_process,
                has_process=bool(self._unused_handle),
            )
            self._close_unused_process()
        else:
            handle = start_process()
            handle.link.send_message("stop_accepting_replicas")
        self._move_pickle_to_file()
        monitor = self._create_monitor(handle.calls, indexes, fail_run)
        client = PipelineClient(
            handle, settings, state, stage, self._forks, monitor, send_event, fail_run
        )
        return StartedPipeline(client, [monitor])

    def start_group(
        self,
        indexes: Mapping[str, Index],
        send_output: SendOutput,
        fail_run: Callable[[Exception], None],
    ) -> tuple[GroupClient, list[CallMonitor]]:
        """Prepare for the pipelines of an elastic worker, which then start without a process."""
        request_count, pool = self._options.prefetch.request_count, self.pool
        if not self._uses_process:
            monitors = [self._create_monitor(pool.calls, indexes, fail_run)] if pool else []
            return LocalGroupClient(pool, request_count, send_output), monitors
        self._read_pickle_file()
        handle, storage = self._take_process(), self._options.storage
        self._move_pickle_to_file()
        monitor = self._create_monitor(handle.calls, indexes, fail_run)
        client = ProcessGroupClient(
            handle, self._forks, monitor, request_count, storage, send_output, fail_run
        )
        return client, [monitor]

    def close(self) -> None:
        """Free everything except the pipelines, which their runs close."""
        self._close_unused_process()
        for fork in self._forks:
            fork.close()
        if self.pool:
            self.pool.close()
        if self._pickle_file:
            self._pickle_file.close()
        self._pickled_caller = b""

    def _read_pickle_file(self) -> None:
        if self._pickle_file:
            self._pickle_file.seek(0)
            self._pickled_caller = self._pickle_file.read()

    def _move_pickle_to_file(self) -> None:
        """Free the memory of a large pickle, unless the temporary directory cannot hold it."""
        if not self._pickle_file and len(self._pickled_caller) > _MAX_RESIDENT_PICKLE_BYTES:
            with suppress(OSError), ExitStack() as cleanup:
                file = cleanup.enter_context(tempfile.TemporaryFile())
                file.write(self._pickled_caller)
                file.flush()
                cleanup.pop_all()
                self._pickle_file = file
        if self._pickle_file:
            self._pickled_caller = b""

    def _start_pool(self, caller: TransformCaller | None) -> None:
        options = self._options.transform
        if self._pickled_caller:
            start = partial(start_factory_process, self._pickled_caller, self._pillow_settings)
            self.pool = TransformPool(start, options)
        elif caller and options.process_count:
            raise ConfigurationError(
                f"process_count={options.process_count} needs Linux for a plain callable. Pass a "
                "TransformFactory of an importable module, or omit process_count"
            )
        elif caller:
            self.pool = TrainerPool(caller, options)
            self.pool.call_factories()

    def _create_monitor(
        self, calls: CallTable, indexes: Mapping[str, Index], fail_run: Callable[[Exception], None]
    ) -> CallMonitor:
        fork_ids = [fork.process_id for fork in self._forks]
        return CallMonitor(calls, self._options.transform, indexes, fail_run, fork_ids=fork_ids)

    def _take_process(self) -> PipelineHandle:
        handle, self._unused_handle = self._unused_handle, None
        if handle is None:
            self._send_transform(
                handle := start_pipeline_process(self._options.transform, self._context)
            )
        return handle

    def _start_in_child(self, settings: PipelineSettings, state: JobState) -> PipelineHandle:
        handle = self._take_process()
        snapshot = SettingsSnapshot.from_settings(settings, self._options.storage)
        handle.link.send_message("start_pipeline", snapshot, state)
        return handle

    def _close_unused_process(self) -> None:
        if handle := self._unused_handle:
            self._unused_handle = None
            handle.close()

    def _send_transform(self, handle: PipelineHandle) -> None:
        link, options = handle.link, self._options.transform
        link.send_message("set_pillow_settings", self._pillow_settings)
        if self._has_remote_source:
            link.send_message("prepare_remote_reads")
        for fork in self._forks:
            with fork.open_connection() as connection:
                link.send_message("add_fork", files=[connection])
        if self._pickled_caller or self._forks:
            link.send_message("load_transform", self._pickled_caller, options, self._can_grow)
