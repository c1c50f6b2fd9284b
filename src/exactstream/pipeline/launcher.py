"""Decides where a loader's pipeline runs, and starts it there."""

import sys
import tempfile
from collections.abc import Callable
from contextlib import ExitStack, suppress
from dataclasses import replace
from functools import partial
from typing import BinaryIO, NamedTuple

import msgspec
import xxhash

from exactstream.errors import ConfigurationError, describe_error
from exactstream.ipc.child_process import read_process_context
from exactstream.options import LoaderOptions
from exactstream.order.events import SequencerEvent
from exactstream.order.state import JobState
from exactstream.pipeline.call_locks import CallLocks
from exactstream.pipeline.child_pool import log_fallback
from exactstream.pipeline.client import PipelineClient
from exactstream.pipeline.collation import Collator
from exactstream.pipeline.handle import PipelineHandle, start_pipeline_process
from exactstream.pipeline.replicas import share_pipeline_process
from exactstream.pipeline.settings import PipelineSettings
from exactstream.pipeline.step_queue import ResumeBlocks, StepQueue
from exactstream.pipeline.trainer_pool import TrainerPool, WatchedPool
from exactstream.transform.call_monitor import CallMonitor
from exactstream.transform.caller import TransformCaller, is_plain_callable
from exactstream.transform.executor import TransformPool
from exactstream.transform.isolation import isolate_tokenizers
from exactstream.transform.library_settings import read_library_settings
from exactstream.transform.results import Definitions

# Which replicas share a machine is known only after the join. Those that are likely to be the first
# on theirs start a process before that.
_USUAL_LOCAL_REPLICA_COUNT = 8
_LOCK_TIMEOUT_SECONDS = 60.0  # For another loader's call of the same function.
_MAX_RESIDENT_PICKLE_BYTES = 16 << 20


class StartedPipeline(NamedTuple):
    step_queue: StepQueue
    monitors: list[CallMonitor]


class PipelineLauncher:
    """Starts a loader's pipeline, in a child process or in the trainer's.

    Create it before opening the indexes: the process imports and loads the transform meanwhile.

    Attributes:
        pool: Runs the transform if it has to run in this process.

    Raises:
        ConfigurationError: `process_count` is positive and the transform is unpicklable.
        TransformError: A `TransformFactory` fails in this process.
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
        self._replica_index, self._replica_count = replica_index, replica_count
        self._caller = caller
        self._context = read_process_context()  # A later pipeline process must get the same.
        self._pickled_caller = b""  # Every pipeline gets this, even if the original has changed.
        self._pickle_file: BinaryIO | None = None  # Holds a large pickle between two starts.
        self._definitions: Definitions = {}
        self._unused_handle: PipelineHandle | None = None
        functions = caller.list_functions() if caller else []
        self._has_plain_callable = any(map(is_plain_callable, functions))
        self._library_settings = read_library_settings(has_plain_callable=self._has_plain_callable)
        process_count = options.transform.process_count
        is_supported = sys.platform == "linux" and process_count != 0
        self._uses_process = is_supported and (caller is not None or replica_count > 1)
        if self._uses_process and replica_index % _USUAL_LOCAL_REPLICA_COUNT == 0:
            self._unused_handle = start_pipeline_process(options.transform, self._context)
        if caller and (self._uses_process or process_count):
            self._pickle_transform(caller)
        if self._unused_handle:
            self._send_transform(self._unused_handle)
        if caller is None:
            return
        if self._uses_process:
            self.pool = TrainerPool(caller, options.transform)
        elif process_count:
            self.pool = TransformPool(
                self._pickled_caller, options.transform, library_settings=self._library_settings
            )
        else:
            self.pool = WatchedPool(isolate_tokenizers(caller), options.transform)
            try:
                self.pool.call_factories()
            except BaseException:
                self.close()
                raise

    def start_pipeline(
        self,
        settings: PipelineSettings,
        state: JobState,
        collator: Collator | None,
        run_token: str,
        send_event: Callable[[SequencerEvent | ResumeBlocks], None],
        fail_run: Callable[[Exception], None],
    ) -> StartedPipeline:
        """Start prefetching from `state`.

        Replicas share a process if they have the same `run_token` and the same pickled transform.
        """
        options, indexes = self._options.transform, settings.indexes
        monitors = [CallMonitor(self.pool.calls, options, indexes, fail_run)] if self.pool else []
        if self._caller and isinstance(self.pool, WatchedPool) and self.pool.size <= 1:
            functions = filter(is_plain_callable, self._caller.list_functions())
            is_only_worker = settings.world_size * self._replica_count == 1  # As for validation.
            scope = () if is_only_worker else (settings.rank, self._replica_index)
            self.pool.call_locks = CallLocks(functions, _LOCK_TIMEOUT_SECONDS, scope)
        if not self._uses_process:
            # A trainer with a pipeline process starts sooner without these modules.
            from exactstream.pipeline.local_queue import LocalStepQueue
            from exactstream.pipeline.pipeline import Pipeline

            pipeline = Pipeline(settings, state, self.pool, send_event)
            return StartedPipeline(LocalStepQueue(pipeline, state, collator), monitors)
        if self._pickle_file:
            self._pickle_file.seek(0)
            self._pickled_caller = self._pickle_file.read()
        start_process = partial(self._start_in_child, settings, state)
        if self._replica_count > 1:
            row_form = (xxhash.xxh3_128_digest(self._pickled_caller), settings.lists_as_numpy)
            key = msgspec.msgpack.encode((run_token, settings.rank, row_form, state))
            handle = share_pipeline_process(
                key,
                self._replica_count,
                options,
                start_process,
                has_process=bool(self._unused_handle),
            )
            self._close_unused_process()
        else:
            handle = start_process()
            handle.link.send_message("stop_accepting_replicas")
        self._move_pickle_to_file()
        monitor = CallMonitor(handle.calls, options, indexes, fail_run)
        assert isinstance(self.pool, TrainerPool | None)
        client = PipelineClient(
            handle,
            settings,
            state,
            collator,
            self.pool,
            self._definitions,
            monitor,
            send_event,
            fail_run,
        )
        return StartedPipeline(client, [*monitors, monitor])

    def close(self) -> None:
        """Free everything except the pipelines, which their runs close."""
        self._close_unused_process()
        if self.pool:
            self.pool.close()
        if self._pickle_file:
            self._pickle_file.close()
        self._pickled_caller = b""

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

    def _pickle_transform(self, caller: TransformCaller) -> None:
        from exactstream.transform.serialization import IncompleteCopyError, pickle_transform

        can_fall_back = not self._options.transform.process_count
        try:
            try:
                pickled = pickle_transform(caller, can_fall_back=can_fall_back)
            except Exception as error:
                if can_fall_back or isinstance(error, IncompleteCopyError):
                    raise  # An import by name would lose the modules' state, which can be copied.
                pickled = pickle_transform(caller, copies_program=False)
            self._pickled_caller, self._definitions = pickled
        except Exception as error:
            if not can_fall_back:
                self.close()
                raise ConfigurationError(
                    f"process_count needs a picklable transform: {error}. Pass a TransformFactory "
                    "of an importable module, or omit process_count"
                ) from error
            self._uses_process = False
            self._close_unused_process()
            log_fallback(f"it cannot be pickled ({describe_error(error)})")

    def _start_in_child(self, settings: PipelineSettings, state: JobState) -> PipelineHandle:
        handle, self._unused_handle = self._unused_handle, None
        if handle is None:
            self._send_transform(
                handle := start_pipeline_process(self._options.transform, self._context)
            )
        snapshots = {name: index.create_snapshot() for name, index in settings.indexes.items()}
        arguments = (replace(settings, indexes={}), snapshots, self._options.storage, state)
        handle.link.send_message("start_pipeline", *arguments)
        return handle

    def _close_unused_process(self) -> None:
        if handle := self._unused_handle:
            self._unused_handle = None
            handle.close()

    def _send_transform(self, handle: PipelineHandle) -> None:
        handle.link.send_message("set_library_settings", self._library_settings)
        if self._caller:
            arguments = (self._pickled_caller, self._has_plain_callable, self._options.transform)
            handle.link.send_message("load_transform", *arguments)
