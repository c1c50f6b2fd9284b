"""`StepBroadcast` between two processes. This file is also their script."""

import os
import sys
import threading
from datetime import timedelta

import pytest

distributed = pytest.importorskip("torch.distributed")

# ruff: noqa: E402
from exactstream.errors import CoordinationError
from exactstream.integrations.step_broadcast import StepBroadcast


def test_receiver_raises_after_the_timeout_of_the_process_group():
    from tests.integrations.jobs import Job

    with Job(__file__) as job:
        job.start_workers(2)
        job.processes[0].wait(120)
        assert "has sent no step within" in job.read_errors()


if __name__ == "__main__":
    distributed.init_process_group("gloo")
    is_sender = os.environ["RANK"] == "0"
    broadcast = StepBroadcast(0, is_sender=is_sender)
    if is_sender:
        threading.Event().wait()
    distributed.distributed_c10d._set_pg_timeout(timedelta(seconds=1))
    try:
        broadcast.receive_step(1)
    except CoordinationError as error:
        sys.exit(str(error))
