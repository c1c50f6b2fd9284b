"""What a rank does while it waits for the others: it looks for their errors and their orphans."""

import logging
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from itertools import islice

from exactstream.errors import DataError
from exactstream.index.building import distributed
from exactstream.index.building.build_plan import BuildPlan
from exactstream.index.building.leases import Leases
from exactstream.index.building.scan import SCAN_DIRECTORY
from exactstream.index.building.tasks import Task
from exactstream.index.layout import decode_object
from exactstream.storage import Store

logger = logging.getLogger(__name__)

_FIRST_POLL_SECONDS = 0.05
_MAX_POLL_SECONDS = 10.0
_LEADERSHIP = "leadership"  # The unit of the steps between the phases, which rank 0 owns.


class PromotionError(Exception):
    """This rank must do the leader's steps from now on."""


class RankWaiter:
    """`run_orphaned_tasks` gets tasks of one phase, and of one group if ranks build whole groups.

    Attributes:
        is_leader: Whether this rank plans the phases and publishes. Several ranks may.
    """

    def __init__(
        self,
        plan: BuildPlan,
        store: Store,
        rank: int,
        world_size: int,
        timeout_seconds: float,
        process_count: int,
        run_orphaned_tasks: Callable[[list[Task]], None],
    ) -> None:
        self._plan, self._store, self._rank, self._world_size = plan, store, rank, world_size
        self._timeout_seconds, self._process_count = timeout_seconds, process_count
        self._run_orphaned_tasks = run_orphaned_tasks
        self.leases = Leases(store, plan.key, rank, timeout_seconds)
        self.is_leader = rank == 0
        self._finished_names: set[str] = set()
        self._progress_time = self._listing_time = 0.0

    def wait_until(self, is_done: Callable[[], bool], tasks: Sequence[Task]) -> None:
        """Poll `is_done`, which needs `tasks`. Raises the `DataError` that another rank stored."""
        failure_name, poll_seconds = f"{SCAN_DIRECTORY}/{self._plan.key}", _FIRST_POLL_SECONDS
        units = distributed.divide_units(self._plan, tasks, self._world_size)
        self._progress_time = self._listing_time = time.monotonic()
        while not is_done():
            with suppress(FileNotFoundError):
                data = self._store.read_object(failure_name)
                raise DataError(decode_object(data, str, failure_name))
            self.leases.read_leases()
            if time.monotonic() - self._listing_time > self._timeout_seconds / 4:
                self._list_finished_tasks()
            if not self._take_orphaned_tasks(units, is_done):
                time.sleep(poll_seconds)
                poll_seconds = min(poll_seconds * 1.1, _MAX_POLL_SECONDS, self._timeout_seconds / 8)

    def _list_finished_tasks(self) -> None:
        names = distributed.list_finished_tasks(self._store)
        self._listing_time = time.monotonic()
        if names - self._finished_names:
            self._progress_time = self._listing_time
        self._finished_names = names

    def _take_orphaned_tasks(
        self, units: list[distributed.Unit], is_done: Callable[[], bool]
    ) -> bool:
        """Return whether this rank has run any."""
        # The others look at units in other orders, which spares them conflicts.
        start = self._rank * len(units) // self._world_size
        units = units[start:] + units[:start]
        if self._list_orphaned_tasks(units):
            self._list_finished_tasks()
            if is_done():  # Publishing deletes the results.
                return True
        orphans = self._list_orphaned_tasks(units)
        is_group = bool(orphans) and orphans[0][0].is_group
        claimed = islice((u for u, claim in orphans if claim()), is_group or self._process_count)
        if tasks := [
            t for unit in claimed for t in unit.tasks if t.name not in self._finished_names
        ]:
            logger.warning(
                "rank %d takes over %d task(s) of ranks that are gone or stalled",
                self._rank,
                len(tasks),
            )
            self._run_orphaned_tasks(tasks)
            self._list_finished_tasks()
            return True
        # The leader is not stalled while it waits for tasks itself.
        is_needed = all(self._finished_names.issuperset(unit.task_names) for unit in units)
        progress_time = self._progress_time if is_needed else time.monotonic()
        roles = self.leases.iterate_orphaned_tasks(
            {} if self.is_leader else {_LEADERSHIP: 0}, progress_time
        )
        if any(claim() for _, claim in roles):
            logger.warning("rank %d takes over from rank 0, which is gone or stalled", self._rank)
            raise PromotionError
        return False

    def _list_orphaned_tasks(
        self, units: list[distributed.Unit]
    ) -> list[tuple[distributed.Unit, Callable[[], bool]]]:
        pending = {
            unit.name: unit
            for unit in units
            if not self._finished_names.issuperset(unit.task_names)
        }
        owners = {name: unit.owner for name, unit in pending.items()}
        orphans = self.leases.iterate_orphaned_tasks(owners, self._progress_time)
        return [(pending[name], claim) for name, claim in orphans]
