"""The snapshot of a live run that its coordinator publishes for operators."""

from contextlib import closing

from msgspec import Struct
from msgspec.structs import replace

from exactstream.checkpoint.encoding import encode_object, read_object
from exactstream.checkpoint.names import STATUS_DIRECTORY, is_own_name
from exactstream.checkpoint.timeline import Timeline
from exactstream.metrics import Stall
from exactstream.storage import Location, StorageOptions, Store, open_store

STATUS_SECONDS = 5.0  # The interval between the snapshots of a live run.


class PendingCheckpointStatus(Struct, frozen=True):
    step: int
    age_seconds: float
    missing_ranks: list[int]


class RunStatus(Struct, frozen=True):
    """Workers report every few seconds, so each figure can be that old at `time`."""

    run_number: int
    time: float
    world_size: int
    min_step: int
    max_step: int
    # Always slow, or stalled in the training code at `min_step` while others are ahead.
    slowest_ranks: list[int]
    stalled_ranks: list[int]  # Waiting in `next()` for their own reads or transforms.
    awaited_ranks: list[int]  # Others wait in `next()` for the progress of these.
    disconnected_ranks: list[int]
    closed_ranks: list[int]
    pending_checkpoints: list[PendingCheckpointStatus]
    error: str | None
    hosts: dict[int, str] = {}  # The host of rank 0, and of each rank that delays the job.
    stall: Stall | None = None
    consumed_step: int | None = None  # `max_step` without replayed steps. None before format 4.
    stop_step: int | None = None  # Once a worker has ended: the first step that was not trained.
    idle_fraction: float | None = None  # That of `LoaderMetrics`.
    lineage_id: str | None = None  # Of the run's step log, once it has opened that.
    timeline: Timeline | None = None
    is_final: bool = False  # An elastic coordinator's host has closed before some other ranks.

    def add_timeline(self, timeline: Timeline) -> "RunStatus":
        """Return this status with `timeline`, and with the slow ranks that it names."""
        hosts = {slow.rank: slow.host for slow in timeline.slow_ranks}
        ranks = sorted({*self.slowest_ranks, *hosts})
        return replace(self, timeline=timeline, slowest_ranks=ranks, hosts=hosts | self.hosts)

    def list_delaying_ranks(self) -> list[int]:
        missing = [rank for pending in self.pending_checkpoints for rank in pending.missing_ranks]
        waiting = self.stalled_ranks + self.awaited_ranks
        return sorted({*self.slowest_ranks, *waiting, *self.disconnected_ranks, *missing})


def get_status_name(run_number: int) -> str:
    return f"{STATUS_DIRECTORY}/{run_number:012d}"


def write_run_status(store: Store, status: RunStatus) -> None:
    store.write_object(get_status_name(status.run_number), encode_object(status))


def read_run_status(
    checkpoint_location: Location, *, storage_options: StorageOptions | None = None
) -> RunStatus | None:
    """Return the last snapshot of the newest run that published one."""
    with closing(open_store(checkpoint_location, storage_options)) as store:
        names = [name for name, _ in store.list_objects(STATUS_DIRECTORY) if is_own_name(name)]
        return read_object(store, names[-1], RunStatus) if names else None
