"""The loader."""

import inspect
import itertools
import sys
import threading
import weakref
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import Future
from functools import cached_property
from types import TracebackType
from typing import TYPE_CHECKING, Any, NoReturn, Self

from exactstream.batch import Batch
from exactstream.checkpoint.records import Checkpoint
from exactstream.errors import ConfigurationError, GroupError
from exactstream.metrics import LoaderMetrics
from exactstream.options import BalanceOptions, BatchSizes, LoaderOptions, PackingOptions, Source
from exactstream.order.batch_sizes import apply_targets
from exactstream.order.settings import JobSettings
from exactstream.runtime import configuration, iteration_checks
from exactstream.runtime.base_run import BaseRun
from exactstream.runtime.configuration import MAX_SPLIT_COUNT
from exactstream.runtime.launch.failure import broadcast_errors
from exactstream.runtime.lifecycle import OTHER_PROCESS_MESSAGE, is_failure
from exactstream.runtime.resources import LoaderResources
from exactstream.runtime.static.backend import StaticBackend
from exactstream.storage import Location
from exactstream.storage.throttle import set_worker_count
from exactstream.transform.failures import describe_error_types
from exactstream.validation import check_integer, check_number, check_optional_count

if TYPE_CHECKING:
    from exactstream.runtime.elastic.backend import ElasticBackend

_DEFAULT_OPTIONS = LoaderOptions()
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
        elastic: Whether the job resizes in place. The loader then has no rank until `join_group`.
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
        elastic: bool = False,
        options: LoaderOptions = _DEFAULT_OPTIONS,
    ) -> None:
        saves_checkpoints = checkpoint_location is not None and not read_only
        iteration_checks.check_data_loader_worker(saves_checkpoints=saves_checkpoints)
        if elastic:
            configuration.check_elastic_arguments(
                rank, world_size, saves_checkpoints=saves_checkpoints
            )
            rank, world_size = 0, 1
        topology = configuration.resolve_topology(rank, world_size, replica_index, replica_count)
        self.replica_index, self.replica_count = topology.replica_index, topology.replica_count
        if elastic:  # Each replica has a pipeline of its own, and no launch waits for this worker.
            topology = configuration.Topology(0, 1, 0, 1, is_elastic=True)
        else:
            self.rank, self.world_size = topology.rank, topology.world_size
            set_worker_count(topology.world_size * topology.replica_count)
        self._fetch_hooks: list[Callable[[], None]] = []  # Called at the start of each `next()`.
        self._earlier_exception_key = _identify_active_exception()
        self._pass_tracker = iteration_checks.PassTracker(epoch_count)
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
            job = configuration.set_batch_sizes(job, global_batch_size, topology.world_size)
            self._resources = resources = LoaderResources(
                apply_targets(job) if elastic else job,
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
        backend: StaticBackend | ElasticBackend
        if elastic:
            # A static job starts sooner without these modules.
            from exactstream.runtime.elastic import backend as elastic_backend

            backend = elastic_backend.ElasticBackend(
                resources, self.replica_index, self.replica_count
            )
        else:
            backend = StaticBackend(resources, is_world_size_detected=world_size is None)
        self._backend = backend
        # Closing can wait for other ranks, so it must not run in the garbage collector's thread.
        closer = threading.Thread(target=backend.close, args=(None, None), daemon=True)
        self._finalizer = weakref.finalize(self, closer.start)
        self._finalizer.atexit = False

    @cached_property
    def rank(self) -> int:
        """With `elastic=True`, that of the last successful `join_group`."""
        raise GroupError("an elastic loader has no rank before join_group")

    @cached_property
    def world_size(self) -> int:
        """With `elastic=True`, that of the last successful `join_group`."""
        raise GroupError("an elastic loader has no world_size before join_group")

    @property
    def resumed_checkpoint(self) -> Checkpoint | None:
        """The checkpoint from which this run started. An elastic loader reads it at first use."""
        return self._backend.find_resumed_checkpoint()

    @property
    def global_batch_size(self) -> int:
        """The size of the next step."""
        return self._backend.get_batch_size()

    @property
    def split_count(self) -> int:
        """The number of row streams that the ranks share. Waits until the run has started."""
        return self._backend.get_split_count()

    @property
    def run_number(self) -> int:
        """Increases with each run or group on a checkpoint location. 0 without checkpoints."""
        return self._backend.get_run_number()

    @property
    def dropped_row_ids(self) -> dict[int, list[int]]:
        """By epoch, this rank's rows that `drop_last` has dropped in this run."""
        return self._backend.get_dropped_row_ids()

    @property
    def _run(self) -> BaseRun:
        return self._backend.run

    def __enter__(self) -> Self:
        try:
            self._backend.wait_until_started()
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
        if is_argument and "_finalizer" in vars(self) and vars(self).get(name, self) != value:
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
        return iteration_checks.PassIterator(self, self._pass_tracker)

    def __next__(self) -> Batch:
        for hook in self._fetch_hooks:
            hook()
        return self._backend.take_batch()

    def __bool__(self) -> bool:
        return True

    def __len__(self) -> NoReturn:
        """`DataLoader(loader)` calls this first. `list` and `tqdm` ignore a `TypeError`."""
        raise TypeError(f"a Loader has no length and is not a Dataset; {OTHER_PROCESS_MESSAGE}")

    def __reduce__(self) -> NoReturn:
        raise ConfigurationError(OTHER_PROCESS_MESSAGE)

    def join_group(
        self,
        *,
        group_id: int | str,
        rank: int,
        world_size: int,
        step: int,
        position: Any = None,
        timeout_seconds: float = 60.0,
    ) -> None:
        """Leave the current group, and wait until all members of a new one have called this.

        `next()` then returns this rank's share of `step`. The loader stays usable after a
        `GroupError`, after an exception that interrupts a wait, and after the end of the data.

        Args:
            group_id: The same on all members, and never used for another group.
            rank, world_size: The data-parallel position in this group.
            step: The steps that the model has consumed. It may lie behind or ahead of this worker.
            position: The `next_position` of the model's last batch. With `ElasticBatchSize`, it is
                required except at step 0 and at the resumed checkpoint.
            timeout_seconds: How long a member may be missing, in this call and later in `next()`.

        Raises:
            GroupError: A member is missing, or the members disagree. Join another group.
            ConfigurationError: An argument is invalid, the loader is not elastic, or a group
                without a survivor joins before `resumed_checkpoint`.
            RolledBackError, RunSupersededError: A rollback or a newer launch has ended this launch.
        """
        backend = self._get_elastic_backend("join_group")
        request = backend.join_group(group_id, rank, world_size, step, position, timeout_seconds)
        vars(self).update(rank=request.rank, world_size=request.world_size)
        self._pass_tracker.reset()

    def serve_splits(self, *, weight: float | None = None) -> None:
        """Read and transform rows for the job's groups without joining one, and then close.

        It returns at the end of the job's data, or once `announce_departure` has moved its splits.

        Args:
            weight: Its share of the splits, where a member has 1. The default is the size of its
                transform pool.

        Raises:
            ConfigurationError: The loader is not elastic, has joined a group, or has other
                arguments than the job.
            CoordinationError: It has found no group for `join_seconds`.
        """
        backend = self._get_elastic_backend("serve_splits")
        weight = backend.check_server_weight(weight)
        with self:
            backend.run.serve_splits(weight)

    def announce_departure(self) -> None:
        """Have this worker's splits and coordinator move to others, because it will soon leave.

        A member remains one. Any thread or signal handler may call this, and it never blocks.

        Raises:
            ConfigurationError: The loader is not elastic.
        """
        self._get_elastic_backend("announce_departure").run.announce_departure()

    def save_checkpoint(
        self,
        metadata: Any = None,
        *,
        after_batch: Batch | None = None,
        commit_after: Future[Any] | None = None,
    ) -> Future[Checkpoint]:
        """Start a checkpoint. Every worker calls this after the same step.

        It blocks only while 64 earlier checkpoints are pending, until the oldest has an outcome.

        Args:
            metadata: A JSON-serializable value. That of rank 0 is stored.
            after_batch: The last batch that the model has trained on. Required once the loader has
                returned a batch. After the end of the data, the final batch also records the bad,
                dropped and skipped rows that follow it.
            commit_after: The checkpoint is committed only once that future has succeeded.

        Returns:
            A future that resolves once the checkpoint is committed. It raises `CheckpointError`
            with the missing ranks on a refusal, or `CheckpointOutcomeUnknownError`. Iteration
            continues after a failure, but raises after three in a row. A refusal because of a
            change of the group, as for a batch of an earlier group, does not count.

        Raises:
            ConfigurationError: The loader saves no checkpoints, `metadata` is not JSON of at most
                1 MiB and 200 levels, `after_batch` is missing, is another loader's or precedes the
                previous checkpoint, or a required `load_state_dict` is missing.
        """
        return self._backend.save_checkpoint(metadata, after_batch, commit_after)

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
        return self._backend.create_state(after_batch)

    def mark_state_saved(self, state: Mapping[str, Any]) -> None:
        """Declare that a model checkpoint with `state` is completely written.

        Until then, `retained_checkpoint_count` keeps every result of this run's `state_dict`,
        because any of them may belong to the newest model. From the next `state_dict` on, it may
        delete those before `state`. Only the call on rank 0 counts, and it never blocks.

        Raises:
            ConfigurationError: `state` is not a result of `state_dict`.
        """
        self._backend.mark_state_saved(state)

    def load_state_dict(self, state: Mapping[str, Any] | None) -> None:
        """Resume from the result of `state_dict`, or from step 0 if it is None.

        Every worker calls this before its first batch. That checkpoint becomes the latest, and the
        loader's arguments need to be valid only for it.

        Without `elastic=True`, `state` may also be a `Batch.next_position` or `{"step": step}`
        that does not precede the latest checkpoint. The step log must lead there.

        Raises:
            ConfigurationError: `state` is invalid, iteration has started, another worker continues
                from another state, or the loader has no `checkpoint_location`.
            CheckpointError: The location lacks that checkpoint, or it has expired.
            RolledBackError: Loading `state` would undo a rollback.
        """
        self._backend.load_state(state)

    def set_weights(self, weights: Mapping[str, float], *, step: int | None = None) -> Future[int]:
        """Change the weights of a mixture from one step on, on all ranks. Only rank 0 calls this.

        It never blocks. The change is recorded in `checkpoint_location`, and a resume repeats it.

        If a run starts from a checkpoint or position that has passed the step without the change,
        the change moves to the first step that is not yet planned.

        Args:
            weights: By source name. The other sources keep theirs.
            step: As in a schedule. The default is the first that the job has not prefetched.

        Returns:
            A future with that step. Go on training while it is pending. It raises
            `ConfigurationError` for an invalid argument, or if the job has already planned `step`.

        Raises:
            ConfigurationError: The loader saves no checkpoints, or is another worker than rank 0.
        """
        if self.rank or self.replica_index:
            raise ConfigurationError(
                f"only rank 0 calls set_weights, for all ranks; got rank {self.rank} with "
                f"replica_index={self.replica_index}"
            )
        return self._backend.set_weights(weights, step)

    def request_stop(self) -> None:
        """Make all workers agree on a step after which `should_stop` is True.

        One worker suffices. Any thread or signal handler may call this, and it never blocks.
        """
        self._backend.request_stop()

    def should_stop(self, batch: Batch) -> bool:
        """Return whether all workers stop after `batch`. Each calls this after every step.

        Raises:
            CoordinationError: After `request_stop`, a worker did not answer in time.
        """
        return self._backend.should_stop(batch.step)

    def get_metrics(self) -> LoaderMetrics:
        """Return this worker's counters. Any thread may call this, and it never blocks."""
        return self._backend.get_metrics()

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
            self._backend.close(error, active_error)

    def _get_elastic_backend(self, method_name: str) -> "ElasticBackend":
        if isinstance(self._backend, StaticBackend):
            raise ConfigurationError(f"{method_name} needs a Loader with elastic=True")
        return self._backend


_PARAMETER_NAMES = frozenset(inspect.signature(Loader).parameters)


def _identify_active_exception() -> int | None:
    """Give the exception a number. A reference would keep its frames and their tensors alive.

    Built-in exceptions have no weak references, and a later one can get the same `id`.
    """
    if (error := sys.exception()) is None:
        return None
    return int(vars(error).setdefault("_exactstream_number", next(_exception_numbers)))
