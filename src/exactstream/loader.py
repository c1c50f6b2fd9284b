"""The loader."""

import inspect
import itertools
import sys
import threading
import weakref
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import Future
from types import TracebackType
from typing import Any, NoReturn, Self

from exactstream.batch import Batch, find_boundary
from exactstream.checkpoint.records import Checkpoint, encode_metadata
from exactstream.errors import ConfigurationError
from exactstream.metrics import LoaderMetrics
from exactstream.options import BalanceOptions, BatchSizes, LoaderOptions, PackingOptions, Source
from exactstream.order.state import JobSettings
from exactstream.order.steps import StepBoundary
from exactstream.runtime import configuration, misuse
from exactstream.runtime.configuration import MAX_SPLIT_COUNT
from exactstream.runtime.launch_failure import broadcast_errors
from exactstream.runtime.lifecycle import OTHER_PROCESS_MESSAGE, is_failure
from exactstream.runtime.metrics import collect_metrics
from exactstream.runtime.resources import LoaderResources
from exactstream.runtime.run import Run
from exactstream.runtime.state_dict import StateDictTracker, create_state_dict
from exactstream.storage import Location
from exactstream.transform.failures import describe_error_types
from exactstream.validation import check_integer, check_number, check_optional_count

_DEFAULT_OPTIONS = LoaderOptions()
_MISSING_BATCH_MESSAGE = (
    "after_batch is required once the loader has returned a batch, because the loop may not have "
    "trained on every batch that it has read. Pass the last trained batch: "
    "save_checkpoint(after_batch=batch) or state_dict(after_batch=batch). With "
    "torch.distributed.checkpoint.save, store loader.state_dict(after_batch=batch) instead of the "
    "loader. If no batch has been trained in this run, there is nothing new to save"
)
_exception_numbers = itertools.count()


class Loader:
    """An iterator over one rank's batches. Use it in a `with` block, from one thread at a time.

    Every worker of a job creates one with the same arguments, except for its rank. The constructor
    opens the index; entering the block or asking for a batch waits for the other workers. If the
    constructor fails, it first passes its error to them, for up to `launch_error_seconds`.

    Args:
        index_location: The location of an index, a `Source`, or a mapping of names to sources.
        global_batch_size: The rows (or packed sequences) of one step, over all ranks. A mapping
            such as `{0: 512, 1000: 2048}` gives the size from each of those steps on.
            An `ElasticBatchSize`, also in a mapping, follows `world_size`.
        seed: Selects the shuffle. Fixed by the first run.
        shuffle: If False, each split follows the files. `split_count=1` then gives file order.
        transform: Maps a row's dict to any value. A data error makes the row bad. By default, it
            runs in a child process, so this process does not see its side effects.
        transform_version: Stored in checkpoints. A resume with another value is refused.
        accepted_transform_versions: The other versions from which this loader resumes. The rest
            of a partly delivered row whose tokens have changed is dropped and listed.
        collate: Maps the rows of a batch to `batch.collated`. A `TransformFactory` or a
            `PackedCollator` runs in the background, and any other callable inside `next()`.
        checkpoint_location: Where checkpoints are saved. The loader resumes from the latest.
        rank, world_size: The data-parallel position. The default comes from the launcher.
        replica_index, replica_count: Workers with the same rank get identical batches.
        split_count: Fixed by the first run. The default follows from `global_batch_size`.
        epoch_count: None never ends. With a fraction, the last epoch is partial.
        drop_last: Whether to drop an epoch's short last step.
        prefetch_rows: How many undelivered rows this worker keeps in memory. By default, those of
            two minutes from a remote store, and those of a few seconds from a local one.
        max_bad_row_fraction: The share of an epoch's rows that may be bad.
        bad_row_errors: The exception classes, or their qualified names, that make a row bad
            besides `BadRowError` and the built-in list of data errors. Any other stops the job.
        read_only: Start from the latest checkpoint without disturbing a live run.
        supersede: End a live run on `checkpoint_location` at once. By default this loader waits
            for it to end, and raises `CoordinationError` after `live_run_seconds`.
        columns: The fields to read. The default is all.
        packing: If set, a batch holds `PackedSequence` objects instead of rows.
        balance: Assigns each step's items to the ranks by cost. By default, only their counts are
            balanced.
        options: Prefetch, transform, timeout, storage and retention settings.

    Raises:
        ConfigurationError: An argument is invalid, or contradicts the latest checkpoint.
        CoordinationError: A worker did not join in time, has other arguments, failed or stopped.
        DataError: The index or a data file is damaged or has changed.
        StorageError: A store failed after all retries.
        TransformError: The transform hung, crashed, raised an undeclared exception, or differs
            between workers or runs.
        TooManyBadRowsError: The bad rows exceed `max_bad_row_fraction`.
        CheckpointError: The latest checkpoint is damaged, or three saves in a row failed.
        RunSupersededError: A newer run or a rollback took over `checkpoint_location`.

    Example:
        with Loader("web-index", global_batch_size=64, checkpoint_location="run") as loader:
            for batch in loader:
                print(batch.step, batch.rows)
                loader.save_checkpoint(after_batch=batch)
    """

    def __init__(
        self,
        index_location: Location | Source | Mapping[str, Source],
        *,
        global_batch_size: BatchSizes,
        seed: int = 0,
        shuffle: bool = True,
        transform: Callable[..., Any] | None = None,
        transform_version: str | None = None,
        accepted_transform_versions: Sequence[str | None] = (),
        collate: Callable[[list[Any]], Any] | None = None,
        checkpoint_location: Location | None = None,
        rank: int | None = None,
        world_size: int | None = None,
        replica_index: int = 0,
        replica_count: int = 1,
        split_count: int | None = None,
        epoch_count: float | None = 1,
        drop_last: bool = False,
        prefetch_rows: int | None = None,
        max_bad_row_fraction: float = 0.25,
        bad_row_errors: Sequence[type[BaseException] | str] = (),
        read_only: bool = False,
        supersede: bool = False,
        columns: Sequence[str] | None = None,
        packing: PackingOptions | None = None,
        balance: BalanceOptions | None = None,
        options: LoaderOptions = _DEFAULT_OPTIONS,
    ) -> None:
        saves_checkpoints = checkpoint_location is not None and not read_only
        misuse.check_data_loader_worker(saves_checkpoints=saves_checkpoints)
        self._needs_world_size_check = world_size is None
        topology = configuration.resolve_topology(rank, world_size, replica_index, replica_count)
        self.rank, self.world_size = topology.rank, topology.world_size
        self.replica_index, self.replica_count = topology.replica_index, topology.replica_count
        self._is_stop_requested = False
        self._last_batch_boundary: StepBoundary | None = None  # Of the last batch returned.
        self._is_exhausted = False
        self._fetch_hooks: list[Callable[[], None]] = []  # Called at the start of each `next()`.
        self._earlier_exception_key = _identify_active_exception()
        self._pass_tracker = misuse.PassTracker(epoch_count)
        with broadcast_errors(topology, options, checkpoint_location, saves_checkpoints):
            job = JobSettings(
                sources=(),
                default_split_count=1,
                global_batch_size=1,
                shuffle=bool(shuffle),
                split_count=check_optional_count("split_count", split_count, MAX_SPLIT_COUNT),
                seed=check_integer("seed", seed, -(2**63)),
                is_mixture=isinstance(index_location, Mapping),
                drop_last=bool(drop_last),
                max_bad_row_fraction=check_number(
                    "max_bad_row_fraction", max_bad_row_fraction, 0, 1
                ),
                bad_row_errors=describe_error_types(bad_row_errors),
                packing=configuration.describe_packing(packing),
                transform_version=None if transform_version is None else str(transform_version),
                accepted_transform_versions=configuration.describe_versions(
                    accepted_transform_versions
                ),
            )
            self._resources = LoaderResources(
                configuration.set_batch_sizes(job, global_batch_size, topology.world_size),
                configuration.resolve_sources(index_location, epoch_count, columns, options),
                topology,
                options,
                transform=transform,
                collate=collate,
                balance=balance,
                prefetch_rows=prefetch_rows,
                checkpoint_location=checkpoint_location,
                saves_checkpoints=saves_checkpoints,
                supersede=bool(supersede),
            )
        self._state = StateDictTracker(self._resources)
        self._start_run(None, None)

    @property
    def resumed_checkpoint(self) -> Checkpoint | None:
        """The checkpoint from which this run started."""
        return self._state.find_resumed_checkpoint(self._run)

    @property
    def global_batch_size(self) -> int:
        """The size of the next step."""
        job = self._resources.pipeline.job
        if not job.batch_size_changes:
            return job.global_batch_size
        self._run.lifecycle.wait_until_started()
        return job.get_batch_size(self._run.delivery.next_step)

    @property
    def split_count(self) -> int:
        """The number of row streams that the ranks share. Waits until the run has started."""
        self._run.lifecycle.wait_until_started()
        return self._run.split_count

    @property
    def run_number(self) -> int:
        """Increases with each run on a checkpoint location. 0 if the run saves no checkpoints."""
        self._run.lifecycle.wait_until_started()
        return self._run.run_number

    @property
    def dropped_row_ids(self) -> dict[int, list[int]]:
        """By epoch, this rank's rows that `drop_last` has dropped in this run."""
        return self._run.delivery.dropped_row_ids

    def __enter__(self) -> Self:
        try:
            _ = self.resumed_checkpoint  # Waits for the other workers.
        except BaseException as error:
            self._close_run(error)
            raise
        return self

    def __exit__(
        self,
        error_type: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        self._close_run(error if is_failure(error) else None)

    def __setattr__(self, name: str, value: object) -> None:
        """Refuse to change an argument, which would have no effect. Subclasses may reuse names."""
        is_argument = name in _PARAMETER_NAMES and (type(self) is Loader or name in vars(self))
        if is_argument and "_run" in vars(self) and vars(self).get(name, self) != value:
            raise ConfigurationError(
                f"{name} cannot be assigned. Save a checkpoint, close this loader, and create a "
                f"new Loader with {name}={value!r}"
            )
        super().__setattr__(name, value)

    def __iter__(self) -> Iterator[Batch]:
        """Continue after the last batch. To read in chunks, call this once and keep the iterator.

        Raises:
            ConfigurationError: An earlier loop has reached the end of the data.
        """
        self._pass_tracker.start_pass()
        return misuse.PassIterator(self, self._pass_tracker)

    def __next__(self) -> Batch:
        for hook in self._fetch_hooks:
            hook()
        if self._needs_world_size_check:
            self._needs_world_size_check = not misuse.check_detected_world_size(self.world_size)
        if not self._run.delivery.has_iterated:
            misuse.check_caller()
            self._state.check_implicit_resume(self._run)
        reference = self._run.boundary_references.advance_reference(self._run.delivery.boundary)
        if (entry := self._run.delivery.take_step()) is None:
            self._is_exhausted = True
            raise StopIteration
        batch_format = self._resources.batch_format
        batch = Batch(entry.step, entry.collated, batch_format, self._batch_owner, reference)
        # No call may follow: the interpreter runs signal handlers only at calls and in loops.
        self._last_batch_boundary = batch._boundary
        self._run.delivery.boundary_before_step = None
        return batch

    def __bool__(self) -> bool:
        return True

    def __len__(self) -> NoReturn:
        """`DataLoader(loader)` calls this first. `list` and `tqdm` ignore a `TypeError`."""
        raise TypeError(f"a Loader has no length and is not a Dataset; {OTHER_PROCESS_MESSAGE}")

    def __reduce__(self) -> NoReturn:
        raise ConfigurationError(OTHER_PROCESS_MESSAGE)

    def save_checkpoint(
        self,
        metadata: Any = None,
        *,
        after_batch: Batch | None = None,
        commit_after: Future[Any] | None = None,
    ) -> Future[Checkpoint]:
        """Start a checkpoint. Every worker calls this after the same step.

        It blocks only while 16 earlier checkpoints are pending, until the oldest has an outcome.

        Args:
            metadata: A JSON-serializable value. That of rank 0 is stored.
            after_batch: The last batch that the model has trained on. Required once the loader has
                returned a batch. After the end of the data, the final batch also records the bad,
                dropped and skipped rows that follow it.
            commit_after: The checkpoint is committed only once that future has succeeded.

        Returns:
            A future that resolves once the checkpoint is committed. It raises `CheckpointError`
            with the missing ranks on a refusal, or `CheckpointOutcomeUnknownError`. Iteration
            continues after a failure, but raises after three in a row.

        Raises:
            ConfigurationError: The loader saves no checkpoints, `metadata` is not JSON of at most
                1 MiB and 200 levels, `after_batch` is missing, is another loader's or precedes the
                previous checkpoint, or a required `load_state_dict` is missing.
        """
        boundary = self._get_boundary(after_batch)
        self._state.check_implicit_resume(self._run)
        is_stored = self._resources.topology.worker == 0
        metadata_json = encode_metadata(metadata if is_stored else None)
        reference = (
            after_batch._boundary_reference
            if after_batch
            else self._run.boundary_references.current
        )
        return self._run.saver.save_checkpoint(boundary, reference, metadata_json, commit_after)

    def state_dict(self, *, after_batch: Batch | None = None) -> dict[str, Any]:
        """Commit a checkpoint and return a reference to it, the same on every worker.

        Every worker calls this after the same step, and waits for the commit. Before the first
        batch it commits nothing, and refers to the point from which the run started. While
        `load_state_dict` is still required, no later run accepts that result.

        Args:
            after_batch: As in `save_checkpoint`. For a caller that passes no arguments, such as
                `torch.distributed.checkpoint.save`, store this method's result, not the loader.

        Raises:
            ConfigurationError: As in `save_checkpoint`.
            CheckpointError: The checkpoint was refused, or its outcome is unknown.
        """
        self._get_boundary(after_batch)
        if not self._run.delivery.has_iterated:
            return self._state.create_start_state(self._run)
        future = self.save_checkpoint(self._state.metadata, after_batch=after_batch)
        return create_state_dict(future.result())

    def mark_state_saved(self, state: Mapping[str, Any]) -> None:
        """Declare that a model checkpoint with `state` is completely written.

        Until then, `retained_checkpoint_count` keeps every result of this run's `state_dict`,
        because any of them may belong to the newest model. From the next `state_dict` on, it may
        delete those before `state`. Only the call on rank 0 counts, and it never blocks.

        Raises:
            ConfigurationError: `state` is not a result of `state_dict`.
        """
        self._state.mark_saved(state)

    def load_state_dict(self, state: Mapping[str, Any] | None) -> None:
        """Resume from the result of `state_dict`, or from step 0 if it is None.

        Every worker calls this before its first batch. That checkpoint becomes the latest, and the
        loader's arguments need to be valid only for it.

        Raises:
            ConfigurationError: `state` is invalid, iteration has started, another worker continues
                from another state, or the loader has no `checkpoint_location`.
            CheckpointError: The location lacks that checkpoint, or it has expired.
            RolledBackError: Loading `state` would undo a rollback.
        """
        if (checkpoint_id := self._state.choose_restart(self._run, state)) is not None:
            self._run.wait_for_restart_decision()
            if not self._finalizer.detach():
                raise ConfigurationError("the loader is closed")
            self._run.close_for_restart()
            self._start_run(checkpoint_id, self._run)
            self._run.lifecycle.wait_until_started()
        self._state.is_loaded = True

    def request_stop(self) -> None:
        """Make all workers agree on a step after which `should_stop` is True.

        One worker suffices. Any thread or signal handler may call this, and it never blocks.
        """
        self._is_stop_requested = True
        self._run.request_stop()

    def should_stop(self, batch: Batch) -> bool:
        """Return whether all workers stop after `batch`. Each calls this after every step.

        Raises:
            CoordinationError: After `request_stop`, a worker did not answer in time.
        """
        return self._run.should_stop(batch.step)

    def get_metrics(self) -> LoaderMetrics:
        """Return this worker's counters. Any thread may call this, and it never blocks."""
        return collect_metrics(self._run, self._resources.pipeline)

    def close(self) -> None:
        """Wait for pending checkpoints and stop. During an exception, wait only a few seconds.

        Raises the last checkpoint's error unless the caller has already seen it. A loader that is
        still open at interpreter exit waits at most 10 s, except after `request_stop`.
        """
        is_earlier = _identify_active_exception() == self._earlier_exception_key
        self._close_run(None, None if is_earlier else sys.exception())

    def _close_run(
        self, error: BaseException | None, active_error: BaseException | None = None
    ) -> None:
        if self._finalizer.detach():
            _close_resources(self._run, self._resources, error, active_error)

    def _start_run(self, checkpoint_id: str | None, previous_run: Run | None) -> None:
        try:
            self._run = Run(self._resources, checkpoint_id, previous_run)
        except BaseException:
            self._resources.close()
            raise
        if self._is_stop_requested:
            self._run.request_stop()
        self._batch_owner = object()
        # Closing can wait for other ranks, so it must not run in the garbage collector's thread.
        arguments = (self._run, self._resources, None, None)
        closer = threading.Thread(target=_close_resources, args=arguments, daemon=True)
        self._finalizer = weakref.finalize(self, closer.start)
        self._finalizer.atexit = False

    def _get_boundary(self, after_batch: Batch | None) -> StepBoundary:
        if not self._resources.saves_checkpoints:
            raise ConfigurationError("checkpoints need a checkpoint_location and read_only=False")
        self._run.delivery.check_usable()
        if after_batch is None:
            if self._last_batch_boundary is not None:
                raise ConfigurationError(_MISSING_BATCH_MESSAGE)
            return self._run.delivery.boundary
        if (boundary := find_boundary(after_batch, self._batch_owner)) is None:
            raise ConfigurationError(f"after_batch is not a batch of this loader: {after_batch!r}")
        is_final = self._is_exhausted and boundary is self._last_batch_boundary
        return self._run.delivery.boundary if is_final else boundary


_PARAMETER_NAMES = frozenset(inspect.signature(Loader).parameters)


def _identify_active_exception() -> int | None:
    """Give the exception a number. A reference would keep its frames and their tensors alive.

    Built-in exceptions have no weak references, and a later one can get the same `id`.
    """
    if (error := sys.exception()) is None:
        return None
    return int(vars(error).setdefault("_exactstream_number", next(_exception_numbers)))


def _close_resources(
    run: Run,
    resources: LoaderResources,
    error: BaseException | None,
    active_error: BaseException | None,
) -> None:
    if not run.lifecycle.is_in_own_process:
        return
    try:
        run.close(error, active_error)
    finally:
        resources.close()
