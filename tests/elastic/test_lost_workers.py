"""Kills, pauses and interruptions of an elastic job's workers."""

import ctypes
import signal
import threading
import time

import pytest

from exactstream import BalanceOptions, list_checkpoints
from exactstream.errors import GroupError
from tests.support.balanced_jobs import IN_TRAINER, PACKING, tokenize_row
from tests.support.elastic_jobs import WorkerProcess
from tests.support.loader_jobs import wait_until


def take_steps_until_error(worker):
    with pytest.raises(GroupError) as error:
        for _ in range(1200):
            worker.call_method("take_batch")
            time.sleep(0.05)
    return str(error.value)


@pytest.mark.parametrize("is_packed", [False, True])
def test_job_survives_the_loss_of_every_original_worker(create_job, is_packed):
    packed = {
        "packing": PACKING,
        "transform": tokenize_row,
        "balance": BalanceOptions(unit="fragment"),
    }
    job = create_job(WorkerProcess, epoch_count=2, **packed if is_packed else {})
    members = job.start_workers(3)
    job.join_group(members)
    for victims in ([2], [0], [0, 1]):  # Rank 0 of the first group hosts the coordinator.
        job.train(4)
        assert job.call_members("save")[0].step == job.step
        job.train(2)
        for index in victims:
            members[index].kill()
        members = [worker for index, worker in enumerate(members) if index not in victims]
        members += job.start_workers(len(victims))
        job.join_group(members, job.step - 1)
    job.train()
    checkpoint = job.call_members("save")[0]
    assert list_checkpoints(job.arguments["checkpoint_location"])[-1] == checkpoint


def test_new_workers_continue_after_a_total_loss(create_job):
    job = create_job(WorkerProcess)
    job.join_group(job.start_workers(2))
    job.train(4)
    job.call_members("save")
    job.train(3)
    job.close()
    job.join_group(job.start_workers(3))
    job.train()


@pytest.mark.parametrize("victim_rank", [0, 1])
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_missing_member_raises_in_next(create_job, victim_rank, signal_number):
    job = create_job(WorkerProcess, epoch_count=8)
    job.join_group(workers := job.start_workers(2))
    job.train(2)
    job.join_group(workers, timeout_seconds=3)
    victim, survivor = workers[victim_rank], workers[1 - victim_rank]
    victim.send_signal(signal_number)
    message = take_steps_until_error(survivor)
    assert "timeout_seconds=3" in message
    job.join_group([survivor])
    job.train(20)
    assert job.call_members("save")[0].step == 22
    if signal_number == signal.SIGSTOP:  # The expelled worker returns.
        victim.send_signal(signal.SIGCONT)
        take_steps_until_error(victim)
        job.join_group([victim, survivor])
        job.train(20)
        assert job.call_members("save")[0].step == 42


def test_announced_departure_moves_the_splits_before_the_loss(create_job):
    job = create_job(WorkerProcess, epoch_count=4)
    job.join_group(workers := job.start_workers(3))
    job.train(3)
    workers[0].call_method("announce_departure")
    job.train(30)
    workers[0].kill()
    job.join_group(workers[1:])
    job.train()


class Restart(BaseException):
    """As NVRx raises it in the trainer's thread."""


def interrupt_wait(function, is_waiting):
    errors = []

    def call_function():
        try:
            function()
        except Restart as error:
            errors.append(error)

    (thread := threading.Thread(target=call_function, daemon=True)).start()
    wait_until(is_waiting)
    ctypes.pythonapi.PyThreadState_SetAsyncExc(
        ctypes.c_ulong(thread.ident), ctypes.py_object(Restart)
    )
    thread.join(60)
    assert errors


def test_loader_is_usable_after_an_asynchronous_exception(create_job):
    may_transform = threading.Event()

    def transform_row(row):
        may_transform.wait()
        return row

    job = create_job(transform=transform_row, options=IN_TRAINER)
    loader = (workers := job.start_workers(2))[0].loader
    run = loader._run
    interrupt_wait(
        lambda: loader.join_group(group_id="a", rank=0, world_size=2, step=0, timeout_seconds=600),
        lambda: run._session.is_joining,
    )
    with pytest.raises(GroupError, match="interrupted"):
        next(loader)
    job.join_group(workers)
    interrupt_wait(lambda: next(loader), lambda: run.counters.current_wait_seconds)
    may_transform.set()
    job.train(2)
    interrupt_wait(
        lambda: loader.state_dict(after_batch=workers[0].batch),
        lambda: run.group.membership.awaits_outcomes,
    )
    job.join_group(workers[::-1])
    job.train()
    job.call_members("save")
