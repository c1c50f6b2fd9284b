"""`Workspace.map_tasks` with child processes."""

import os
import signal
import time

import psutil
import pytest

from exactstream.errors import ExactStreamError
from exactstream.verification.parallel import Workspace

LARGE_BYTE_COUNT = 1 << 30
map_tasks = Workspace("unused", process_count=2, task_size=1).map_tasks


def test_results_are_in_order_and_come_from_child_processes():
    assert map_tasks(str, range(50), LARGE_BYTE_COUNT) == list(map(str, range(50)))
    assert str(os.getpid()) not in map_tasks(os.readlink, ["/proc/self"] * 2, LARGE_BYTE_COUNT)


def test_exception_is_raised_and_ends_the_other_processes():
    known_children = set(psutil.Process().children())
    with pytest.raises(ValueError, match="non-negative"):
        map_tasks(time.sleep, [-1, 3600, 3600], LARGE_BYTE_COUNT)
    assert set(psutil.Process().children()) <= known_children


@pytest.mark.parametrize("fatal_index", range(3))
def test_exit_of_a_process_names_its_file(fatal_index):
    signal_numbers = [signal.SIGCONT.value] * 3
    signal_numbers[fatal_index] = signal.SIGKILL.value
    with pytest.raises(ExactStreamError, match="exited while reading 9;"):
        map_tasks(signal.raise_signal, signal_numbers, LARGE_BYTE_COUNT)
