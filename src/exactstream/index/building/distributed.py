"""Coordinates the ranks of one build through the index location alone."""

from __future__ import annotations

import heapq
import re
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from itertools import accumulate, pairwise
from typing import NamedTuple

from exactstream.errors import ConfigurationError, CoordinationError, DataError, format_message
from exactstream.index.building.build_plan import BuildPlan
from exactstream.index.building.scan import SCAN_DIRECTORY, ScanTask
from exactstream.index.building.tasks import Task
from exactstream.index.index_log import read_index_log
from exactstream.index.layout import encode_object
from exactstream.index.reading.reader import read_root
from exactstream.index.shuffled.objects import list_finished_block_tables
from exactstream.index.shuffled.writer import CopyTask
from exactstream.storage import Store


class Unit(NamedTuple):
    """The tasks of one phase that another rank can take over together: one, or a group's."""

    tasks: list[Task]
    task_names: list[str]
    owner: int
    is_group: bool

    @property
    def name(self) -> str:
        return self.task_names[0]


def _balance_loads(byte_counts: Sequence[int], world_size: int) -> list[int]:
    """Return a rank for each of `byte_counts`, such that all have similar sums."""
    ranks, loads = [0] * len(byte_counts), [(0, 0, rank) for rank in range(world_size)]
    for index in sorted(range(len(byte_counts)), key=lambda index: -byte_counts[index]):
        byte_count, count, ranks[index] = loads[0]
        heapq.heapreplace(loads, (byte_count + byte_counts[index], count + 1, ranks[index]))
    return ranks


def assign_groups(plan: BuildPlan, world_size: int) -> list[list[Sequence[ScanTask]]]:
    """Return the tasks of each rank's groups."""
    bounds = pairwise(accumulate(plan.group_lengths, initial=0))
    groups = [plan.tasks[start:stop] for start, stop in bounds]
    byte_counts = [sum(task.byte_count for task in group) for group in groups]
    assignments: list[list[Sequence[ScanTask]]] = [[] for _ in range(world_size)]
    for group, rank in zip(groups, _balance_loads(byte_counts, world_size), strict=True):
        assignments[rank].append(group)
    return assignments


def divide_units(plan: BuildPlan, tasks: Sequence[Task], world_size: int) -> list[Unit]:
    """Return the units of the tasks of one phase."""
    if not (plan.group_lengths and tasks and isinstance(tasks[0], ScanTask | CopyTask)):
        ranks = _balance_loads([task.byte_count for task in tasks], world_size)
        return [Unit([t], [t.name], rank, False) for t, rank in zip(tasks, ranks, strict=True)]
    units, units_by_path = list[Unit](), dict[str, Unit]()
    for rank, groups in enumerate(assign_groups(plan, world_size)):
        for group in groups:
            units.append(unit := Unit([], [], rank, True))
            units_by_path |= {task.files[0].path: unit for task in group}
    for task in tasks:
        (unit := units_by_path[task.files[0].path]).tasks.append(task)
        unit.task_names.append(task.name)
    return [unit for unit in units if unit.tasks]


def list_own_tasks(
    plan: BuildPlan, tasks: Sequence[Task], rank: int, world_size: int
) -> list[Task]:
    units = divide_units(plan, tasks, world_size)
    return [task for unit in units if unit.owner == rank for task in unit.tasks]


def list_scan_results(store: Store) -> set[str]:
    """Return the names of the finished tasks of any unpublished build."""
    names = (info.name for info in store.list_objects(SCAN_DIRECTORY))
    return {name for name in names if re.fullmatch(rf"{SCAN_DIRECTORY}/[0-9a-f]{{32}}", name)}


def list_finished_tasks(store: Store) -> set[str]:
    """Return the names of the finished tasks of all kinds."""
    return list_scan_results(store) | list_finished_block_tables(store)


def read_published_key(store: Store) -> str:
    """Return the `BuildPlan.key` of the index in `store`, or "" if it has none.

    An index of an earlier release has none either, so that a distributed build adds its row keys.
    """
    state = read_index_log(store).state
    with suppress(ConfigurationError, DataError):
        if not state.has_replaced(root := read_root(store), store.location):
            return root.plan_key if root.generation else ""
    return state.plan_key


def check_published_key(plan: BuildPlan, store: Store) -> bool:
    """Return whether `plan` is published. Raise if another plan was since this build began."""
    if (key := read_published_key(store)) not in (plan.key, plan.replaced_key):
        raise create_conflict_error(store)
    return key == plan.key


def create_conflict_error(store: Store) -> CoordinationError:
    return CoordinationError(
        f"a concurrent build with other files or options published an index at {store.location}; "
        "run this build again to replace that index"
    )


def is_root_current(store: Store) -> bool:
    """Return whether a job would open the build that the log has published."""
    state = read_index_log(store).state
    try:
        return not state.has_replaced(read_root(store), store.location)
    except (ConfigurationError, DataError):
        return False


@contextmanager
def share_data_errors(
    plan: BuildPlan, store: Store, world_size: int, error_type: type[DataError] = DataError
) -> Iterator[None]:
    """Store a `DataError` for the waiting ranks. It stays valid: equal plans fail equally."""
    try:
        yield
    except error_type as error:
        if world_size > 1:
            store.write_object(f"{SCAN_DIRECTORY}/{plan.key}", encode_object(format_message(error)))
        raise
