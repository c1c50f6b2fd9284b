"""Lets the resource tracker of `multiprocessing` outlive the process group that has started it."""

import subprocess
from collections.abc import Sequence
from multiprocessing import util


def detach_resource_tracker() -> None:
    """Start any later tracker in a group of its own.

    It unlinks the shared memory and semaphores of its clients, and exits, once they have all ended.
    """
    spawn_in_group = util.spawnv_passfds
    trackers: list[subprocess.Popen[bytes]] = []  # A discarded `Popen` would warn.

    def spawn_process(path: bytes, args: Sequence[str], passfds: Sequence[int]) -> int:
        if "multiprocessing.resource_tracker" not in str(args[-1]):
            return spawn_in_group(path, args, passfds)
        trackers.append(subprocess.Popen(args, executable=path, pass_fds=passfds, process_group=0))
        return trackers[-1].pid

    util.spawnv_passfds = spawn_process  # type: ignore[assignment]
