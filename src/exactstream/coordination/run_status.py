"""Summarizes a started run for `exactstream status`."""

import time
from collections import defaultdict
from collections.abc import Callable, Collection

from msgspec.structs import replace

from exactstream.checkpoint.status import PendingCheckpointStatus, RunStatus
from exactstream.coordination.membership import Member
from exactstream.coordination.messages import ErrorDescription, RunSettings
from exactstream.order.planner import Planner

_STALL_SECONDS = 1.0


def create_run_status(
    settings: RunSettings,
    run_number: int,
    members: Collection[Member],
    planner: Planner,
    pending_checkpoints: list[PendingCheckpointStatus],
    error: ErrorDescription | None,
    idle_cutoff_time: float,
) -> RunStatus:
    """A member from which nothing has arrived since `idle_cutoff_time` counts as disconnected."""

    def select_ranks(predicate: Callable[[Member], object]) -> list[int]:
        return settings.get_ranks(member.worker for member in members if predicate(member))

    def is_stalled(member: Member) -> bool:
        heartbeat = member.heartbeat
        return heartbeat.wait_seconds > _STALL_SECONDS and not heartbeat.is_waiting_for_peers

    def is_disconnected(member: Member) -> bool:
        is_idle = member.receive_time < idle_cutoff_time
        return not member.leave and (is_idle or not member.channel.connection)

    steps = [max(planner.start.step, member.heartbeat.step) for member in members]
    min_step, max_step = min(steps), max(steps)
    is_waiting = any(member.heartbeat.is_waiting_for_peers for member in members)
    status = RunStatus(
        run_number=run_number,
        time=time.time(),
        world_size=settings.world_size,
        min_step=min_step,
        max_step=max_step,
        slowest_ranks=select_ranks(lambda member: member.heartbeat.step <= min_step < max_step),
        stalled_ranks=select_ranks(is_stalled),
        awaited_ranks=settings.get_ranks(planner.list_awaited_workers() if is_waiting else []),
        disconnected_ranks=select_ranks(lambda m: m.has_exited or is_disconnected(m)),
        closed_ranks=select_ranks(lambda member: member.leave and not member.has_exited),
        pending_checkpoints=pending_checkpoints,
        error=error.message if error else None,
    )
    ranks = {0, *status.list_delaying_ranks()}
    hosts: defaultdict[int, set[str]] = defaultdict(set)  # A rank's replicas can be on several.
    for member in members:
        if (rank := member.worker % settings.world_size) in ranks:
            hosts[rank].add(member.host_name)
    return replace(status, hosts={rank: ", ".join(sorted(hosts[rank])) for rank in sorted(hosts)})
