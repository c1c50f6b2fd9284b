"""One worker's part in one run: its prefetch, its checkpoints and its session."""

import atexit
import logging
import os
import secrets
import sys
import threading
import time
from collections import Counter
from dataclasses import dataclass
from functools import partial
from queue import Empty

import xxhash

from exactstream.checkpoint.records import Checkpoint, CheckpointEntry
from exactstream.checkpoint.run_log import FileTable, RunDescription, RunLog
from exactstream.coordination.messages import CheckpointKey, CursorReport, Heartbeat, RunSettings
from exactstream.coordination.transport.network import NetworkThread
from exactstream.coordination.transport.rendezvous import Rendezvous
from exactstream.errors import ConfigurationError, TooManyBadRowsError, TransformError
from exactstream.index import describe_corpus_difference
from exactstream.options import LoaderOptions
from exactstream.order.events import PlannerEvent
from exactstream.order.state import JobState
from exactstream.pipeline.prefetcher import PipelineSettings, PrefetchedStep, Prefetcher
from exactstream.runtime.configuration import Topology, warn_about_balance, warn_about_memory
from exactstream.runtime.environment import detect_run_id, find_process_group_rendezvous
from exactstream.runtime.saver import CheckpointSaver
from exactstream.storage import Store, open_store

OTHER_PROCESS_MESSAGE = (
    "a Loader works only in the process that created it. Iterate over it directly instead of "
    "through a DataLoader with num_workers > 0, create it after any fork, and use "
    "TransformOptions(process_count=...) for parallel transforms"
)
_POLL_SECONDS = 0.1

logger = logging.getLogger(__name__)

# Tells apart the loaders without checkpoints that a worker opens for the same corpus.
_reader_counts: Counter[tuple[str, int]] = Counter()


@dataclass(frozen=True)
class RunConfiguration:
    pipeline: PipelineSettings
    topology: Topology
    options: LoaderOptions
    checkpoint_store: Store | None
    saves_checkpoints: bool


def _create_rendezvous(configuration: RunConfiguration) -> Rendezvous:
    topology, options = configuration.topology, configuration.options
    store, identity = configuration.checkpoint_store, detect_run_id()
    if not configuration.saves_checkpoints:
        fingerprints = [source.fingerprint for source in configuration.pipeline.job.sources]
        identity = f"{identity} {fingerprints} {topology.world_size}"
        _reader_counts[identity, topology.worker] += 1
        identity += f" {_reader_counts[identity, topology.worker]}"
    if store is not None and options.rendezvous_location is not None:
        identity += f" {store.location}"  # Other jobs may use the same rendezvous location.
    key = xxhash.xxh3_64_hexdigest(os.fsencode(identity))
    if options.rendezvous_location is not None:
        store = open_store(options.rendezvous_location, options.storage)
    elif not configuration.saves_checkpoints and (shared := find_process_group_rendezvous(key)):
        return shared
    if store is None:
        raise ConfigurationError(
            f"the workers of world_size={topology.world_size} cannot find each other: pass "
            "checkpoint_location, initialize torch.distributed first, or set "
            "LoaderOptions.rendezvous_location"
        )
    return Rendezvous.from_store(store, key)


def _create_run_log(configuration: RunConfiguration, settings: RunSettings) -> RunLog | None:
    if configuration.checkpoint_store is None or configuration.topology.worker:
        return None
    file_tables = {
        name: FileTable(index.encode_file_table, partial(describe_corpus_difference, index=index))
        for name, index in configuration.pipeline.indexes.items()
    }
    description = RunDescription(
        settings.job,
        settings.world_size,
        secrets.token_hex(16),
        time.time(),
        settings.requested_checkpoint_id,
        configuration.options.retained_checkpoint_count,
        file_tables,
    )
    return RunLog(configuration.checkpoint_store, description)


class Run:
    """The consumer's thread calls the first group of methods, the network thread the second."""

    prefetcher: Prefetcher  # Set before `wait_until_started` returns.

    def __init__(self, configuration: RunConfiguration, checkpoint_id: str | None = None) -> None:
        topology, timeouts = configuration.topology, configuration.options.timeouts
        self.resumed_checkpoint: Checkpoint | None = None
        self.run_number = 0
        self.split_count = 0
        self.stall_seconds = 0.0
        self.startup_seconds: float | None = None
        self.row_count = 0
        self.bad_row_count = 0
        self.dropped_row_ids: dict[int, list[int]] = {}
        self.is_started = False
        self.saver = CheckpointSaver(self._send_report, timeouts.commit_after_seconds)
        self._configuration = configuration
        self._process_id = os.getpid()
        self._create_time = time.monotonic()
        self._wait_start_time: float | None = None
        self._error: Exception | None = None
        self._start_outcome = threading.Event()
        self._close_lock = threading.Lock()
        self._is_closed = False
        settings = RunSettings(
            configuration.pipeline.job,
            topology.world_size,
            topology.replica_count,
            configuration.saves_checkpoints,
            checkpoint_id,
        )
        rendezvous = _create_rendezvous(configuration) if settings.worker_count > 1 else None
        run_log = _create_run_log(configuration, settings)
        self._network = NetworkThread(
            settings, topology.worker, timeouts, self, rendezvous, run_log
        )
        self._network.start()
        self.saver.start_threads()
        atexit.register(self._close_at_exit)

    @property
    def has_iterated(self) -> bool:
        return self.startup_seconds is not None

    @property
    def is_in_own_process(self) -> bool:
        return os.getpid() == self._process_id

    def wait_until_started(self) -> None:
        if not self.is_in_own_process:
            raise ConfigurationError(OTHER_PROCESS_MESSAGE)
        if not self.is_started:
            self._start_outcome.wait()
        if not self.is_started:
            raise self._error or ConfigurationError("the loader is closed")

    def check_usable(self) -> None:
        self.wait_until_started()
        if self._error:
            raise self._error
        if self._is_closed:
            raise ConfigurationError("the loader is closed")
        self.saver.check_failures()

    def take_step(self) -> PrefetchedStep | None:
        """Return the next step to deliver, or None after the last."""
        self._wait_start_time = start_time = time.monotonic()
        try:
            while True:
                self.check_usable()
                try:
                    entry = self.prefetcher.take_step(_POLL_SECONDS)
                except Empty:
                    continue
                if entry is None or self._consume_step(entry):
                    return entry
        finally:
            self._wait_start_time = None
            if self.startup_seconds is None:
                self.startup_seconds = time.monotonic() - self._create_time
            else:
                self.stall_seconds += time.monotonic() - start_time

    def request_stop(self) -> None:
        if self.is_in_own_process:
            self._network.session.stop_participant.is_requested = True
            self._network.call_soon(self._network.session.request_stop)

    def should_stop(self, step: int) -> bool:
        self.check_usable()
        return self._network.session.stop_participant.should_stop(step)

    def close(self, error: BaseException | None = None) -> None:
        """Wait for pending checkpoints and leave the run. `error` is the consumer's exception."""
        if not self.is_in_own_process:
            return
        with self._close_lock:
            if self._is_closed:
                return
            self._is_closed, checkpoint_error = True, None
            try:
                if not isinstance(error, KeyboardInterrupt):
                    checkpoint_error = self.saver.wait_for_outcomes()
            except BaseException as interruption:
                error = interruption
                raise
            finally:
                self._stop_threads(error or self._error)
        if checkpoint_error and not error:
            raise checkpoint_error

    def _stop_threads(self, error: BaseException | None) -> None:
        self._network.close(self.prefetcher.get_required_round() if self.is_started else 0, error)
        if self.split_count:
            self.prefetcher.close()
        self.saver.close()
        atexit.unregister(self._close_at_exit)

    def _close_at_exit(self) -> None:
        self.close(getattr(sys, "last_value", None))

    def _consume_step(self, entry: PrefetchedStep) -> bool:
        """Account for a step, and return whether the consumer receives it."""
        step = entry.step
        self.bad_row_count += len(step.bad_rows)
        if self._configuration.saves_checkpoints:
            self.saver.record_step(step)
        if step.dropped_row_ids:
            self.dropped_row_ids[step.epoch] = step.dropped_row_ids
            logger.info(
                "drop_last dropped row IDs %s of epoch %d", step.dropped_row_ids, step.epoch
            )
        skipped_steps = self.resumed_checkpoint.skipped_steps if self.resumed_checkpoint else ()
        if not step.global_item_count or any(step.step in steps for steps in skipped_steps):
            return False
        self.row_count += len(step.items)
        return True

    def _send_report(self, report: CursorReport) -> None:
        self._network.call_soon(self._network.session.report_cursors, report)

    # The methods of `WorkerListener`.

    def start_prefetch(self, state: JobState, generation: int) -> None:
        if self.split_count:
            self.prefetcher.close()
        send_event = partial(self._network.call_soon, self._network.session.send_event, generation)
        self.prefetcher = Prefetcher(self._configuration.pipeline, state, send_event)
        self.split_count = state.split_count

    def start_run(self, checkpoint: CheckpointEntry | None, run_number: int) -> None:
        self.resumed_checkpoint = checkpoint.to_checkpoint() if checkpoint else None
        self.run_number = run_number
        if self._configuration.topology.worker == 0:
            pipeline = self._configuration.pipeline
            logger.info("Run %d starts at step %d", run_number, self.prefetcher.boundary.step)
            warn_about_memory(pipeline.world_size, self.split_count, pipeline.indexes.values())
            warn_about_balance(
                pipeline.world_size, self.split_count, pipeline.job.global_batch_size
            )
        self.is_started = True
        self._start_outcome.set()

    def handle_event(self, event: PlannerEvent) -> None:
        self.prefetcher.handle_event(event)

    def finish_checkpoint(self, key: CheckpointKey, result: CheckpointEntry | Exception) -> None:
        self.saver.finish_checkpoint(key, result)

    def finish_session(self, error: Exception | None) -> None:
        cause = self.split_count and self.prefetcher.evaluator.recorder.describe_main_cause()
        if isinstance(error, TooManyBadRowsError) and cause:
            error = TooManyBadRowsError(f"{error}. The most frequent cause on this rank: {cause}")
        self._error = self._error or error
        self.saver.interrupt_waits()
        self._start_outcome.set()

    def check_timers(self, now: float) -> None:
        if pool := self._configuration.pipeline.transform_pool:
            try:
                pool.check_timeouts(now)
            except TransformError as error:
                self._error = self._error or error

    def get_heartbeat(self) -> Heartbeat:
        if not self.is_started:
            return Heartbeat()
        prefetcher, start_time = self.prefetcher, self._wait_start_time
        if start_time is None or prefetcher.step_count:
            return Heartbeat(prefetcher.boundary.step)
        wait_seconds = time.monotonic() - start_time
        return Heartbeat(prefetcher.boundary.step, wait_seconds, prefetcher.is_waiting_for_peers)
