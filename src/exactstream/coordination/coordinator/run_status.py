"""Summarizes a started run for `exactstream status`."""

import time
from collections import defaultdict
from collections.abc import Callable, Collection

from msgspec.structs import replace

from exactstream.checkpoint.status import PendingCheckpointStatus, RunStatus
from exactstream.coordination.coordinator.membership import Member, Membership
from exactstream.coordination.messages import ErrorDescription, RunSettings
from exactstream.metrics import Stall


def create_run_status(
    settings: RunSettings,
    run_number: int,
    membership: Membership,
    start_step: int,
    list_awaited_workers: Callable[[], list[int]],
    pending_checkpoints: list[PendingCheckpointStatus],
    error: ErrorDescription | None,
    idle_cutoff_time: float,
    stall: Stall | None,
) -> RunStatus:
    """A member from which nothing has arrived since `idle_cutoff_time` counts as disconnected."""
    members = membership.members.values()

    def select_ranks(predicate: Callable[[Member], object]) -> list[int]:
        return settings.get_ranks(member.worker for member in members if predicate(member))

    def is_disconnected(member: Member) -> bool:
        is_idle = member.receive_time < idle_cutoff_time
        return not member.leave and (is_idle or not member.channel.connection)

    steps = [max(start_step, member.heartbeat.step) for member in members]
    min_step, max_step = min(steps), max(steps)
    stall = None if error or all(member.leave for member in members) else stall
    stalls = membership.list_stalls() if stall else {}
    is_waiting = any(own_stall.cause == "rank" for own_stall in stalls.values())
    is_in_training = stall is not None and stall.cause == "training"

    def is_behind(member: Member) -> bool:
        """Steps from heartbeats of different times are comparable only while they stand still."""
        is_stalled = is_in_training and member.worker in stalls
        return is_stalled and member.heartbeat.step <= min_step < max_step

    status = RunStatus(
        run_number=run_number,
        time=time.time(),
        world_size=settings.world_size,
        min_step=min_step,
        max_step=max_step,
        slowest_ranks=select_ranks(is_behind),
        stalled_ranks=settings.get_ranks(w for w in stalls if stalls[w].is_in_pipeline),
        awaited_ranks=settings.get_ranks(list_awaited_workers() if is_waiting else []),
        disconnected_ranks=select_ranks(lambda m: m.has_exited or is_disconnected(m)),
        closed_ranks=select_ranks(lambda member: member.leave and not member.has_exited),
        pending_checkpoints=pending_checkpoints,
        error=error.message if error else None,
        stall=stall,
        consumed_step=max(member.heartbeat.consumed_step for member in members),
        stop_step=_find_stop_step(members),
        idle_fraction=membership.members[0].heartbeat.idle_fraction,
    )
    ranks = {0, *status.list_delaying_ranks()}
    hosts: defaultdict[int, set[str]] = defaultdict(set)  # A rank's replicas can be on several.
    for member in members:
        if (rank := member.worker % settings.world_size) in ranks:
            hosts[rank].add(member.host_name)
    return replace(status, hosts={rank: ", ".join(sorted(hosts[rank])) for rank in sorted(hosts)})


def _find_stop_step(members: Collection[Member]) -> int | None:
    """A step needs every worker. One that fails can still return the step that it waited for."""
    steps = [member.heartbeat.consumed_step for member in members if member.heartbeat.is_final]
    if len(steps) == len(members) and all(member.leave for member in members):
        return max(steps)
    return min(steps) + 1 if steps else None
