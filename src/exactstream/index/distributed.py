"""Coordinates the ranks of one build through the index location alone."""

from __future__ import annotations

import heapq
import re
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from itertools import accumulate, chain, pairwise
from typing import cast

from exactstream.errors import ConfigurationError, CoordinationError, DataError, format_message
from exactstream.index.build_plan import BuildPlan
from exactstream.index.index_log import read_index_log
from exactstream.index.layout import decode_object, encode_object
from exactstream.index.reader import read_root
from exactstream.index.scan import SCAN_DIRECTORY, ScanTask, Task
from exactstream.index.shuffled.objects import list_finished_block_tables
from exactstream.index.shuffled.writer import CopyTask
from exactstream.storage import Store

_FIRST_POLL_SECONDS = 0.05
_MAX_POLL_SECONDS = 10.0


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
    groups = [cast(Sequence[ScanTask], plan.tasks[start:stop]) for start, stop in bounds]
    byte_counts = [sum(task.byte_count for task in group) for group in groups]
    assignments: list[list[Sequence[ScanTask]]] = [[] for _ in range(world_size)]
    for group, rank in zip(groups, _balance_loads(byte_counts, world_size), strict=True):
        assignments[rank].append(group)
    return assignments


def assign_tasks(plan: BuildPlan, tasks: Sequence[Task], world_size: int) -> list[list[Task]]:
    """Return each rank's share of the tasks of one phase."""
    if plan.group_lengths and tasks and isinstance(tasks[0], ScanTask | CopyTask):
        owners = {
            file.path: rank
            for rank, groups in enumerate(assign_groups(plan, world_size))
            for task in chain(*groups)
            for file in task.files
        }
        ranks = [owners[task.files[0].path] for task in tasks]
    else:
        ranks = _balance_loads([task.byte_count for task in tasks], world_size)
    assignments: list[list[Task]] = [[] for _ in range(world_size)]
    for task, rank in zip(tasks, ranks, strict=True):
        assignments[rank].append(task)
    return assignments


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


def wait_for_ranks(
    is_done: Callable[[], bool],
    plan: BuildPlan,
    tasks: Sequence[Task],
    store: Store,
    world_size: int,
    timeout_seconds: float,
) -> None:
    """Poll `is_done`. Raises if another rank failed, or no task finished for `timeout_seconds`."""
    failure_name = f"{SCAN_DIRECTORY}/{plan.key}"
    finished_names = list_finished_tasks(store)
    deadline = time.monotonic() + timeout_seconds
    poll_seconds = _FIRST_POLL_SECONDS
    while not is_done():
        with suppress(FileNotFoundError):
            raise DataError(decode_object(store.read_object(failure_name), str, failure_name))
        if time.monotonic() > deadline:
            previous_names, finished_names = finished_names, list_finished_tasks(store)
            if finished_names == previous_names:
                assignments = assign_tasks(plan, tasks, world_size)
                raise _create_timeout_error(assignments, finished_names, timeout_seconds)
            deadline = time.monotonic() + timeout_seconds
        time.sleep(poll_seconds)
        poll_seconds = min(poll_seconds * 1.1, _MAX_POLL_SECONDS)


def _create_timeout_error(
    assignments: list[list[Task]], finished_names: set[str], timeout_seconds: float
) -> CoordinationError:
    missing_ranks = [
        rank
        for rank, assigned_tasks in enumerate(assignments)
        if any(task.name not in finished_names for task in assigned_tasks)
    ]
    return CoordinationError(
        f"indexing made no progress for timeout_seconds={timeout_seconds:g} while waiting for "
        f"ranks {missing_ranks or [0]}. All ranks must see the same files and use the same "
        "options. Finished files are kept for the next run"
    )
