"""`StepBroadcast` between two processes. This file is also their script."""

import os
import signal
import sys
import threading
from datetime import timedelta

import pytest

distributed = pytest.importorskip("torch.distributed")

# ruff: noqa: E402
from exactstream.errors import CoordinationError
from exactstream.integrations.trainers.step_broadcast import StepBroadcast


def test_receiver_raises_after_the_timeout_of_the_process_group():
    from tests.integrations.jobs import Job

    with Job(__file__) as job:
        job.start_workers(2)
        job.processes[0].wait(120)
        assert "has sent no step within" in job.read_errors()


def test_sender_raises_if_a_receiver_is_paused():
    from tests.integrations.jobs import Job

    with Job(__file__, "pause") as job:
        job.start_workers(2)
        job.processes[0].wait(120)
        assert "Timed out waiting" in job.read_errors()


def send_to_paused_receiver():
    distributed.barrier()
    distributed.distributed_c10d._set_pg_timeout(timedelta(seconds=5))
    broadcast = StepBroadcast(0, is_sender=distributed.get_rank() == 0)
    if distributed.get_rank():
        signal.raise_signal(signal.SIGSTOP)
    while True:
        broadcast.send_step([[]])


if __name__ == "__main__":
    distributed.init_process_group("gloo")
    if "pause" in sys.argv:
        send_to_paused_receiver()
    is_sender = os.environ["RANK"] == "0"
    broadcast = StepBroadcast(0, is_sender=is_sender)
    if is_sender:
        threading.Event().wait()
    distributed.distributed_c10d._set_pg_timeout(timedelta(seconds=1))
    try:
        broadcast.receive_step(1)
    except CoordinationError as error:
        sys.exit(str(error))
