"""Faults of an elastic worker's connections and stores, and the ways in which it closes."""

import json
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from exactstream import BalanceOptions, Loader, list_checkpoints
from exactstream.checkpoint.log import read_last_record
from exactstream.checkpoint.status import read_run_status
from exactstream.cli.status import get_job_state
from exactstream.elastic.transport.network import ElasticNetwork
from exactstream.errors import DataError, GroupError
from exactstream.exchange import peers
from exactstream.storage import open_store
from tests.index.reading.test_originals import create_index
from tests.support.balanced_jobs import get_row_length
from tests.support.loader_jobs import wait_until


def replace_exchange_port(monkeypatch, address):
    open_socket = ElasticNetwork.open_exchange_socket
    monkeypatch.setattr(
        ElasticNetwork, "open_exchange_socket", lambda network: (open_socket(network)[0], address)
    )


def test_items_pass_through_the_coordinator_without_a_direct_connection(create_job, monkeypatch):
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        replace_exchange_port(monkeypatch, closed_port.getsockname())
        job = create_job(split_count=1)
        job.join_group(workers := job.start_workers(2))
        job.train(10)
        job.join_group(workers[::-1])
        job.train()
    assert sum(worker.loader.get_metrics().relayed_byte_count for worker in workers) > 0


def test_join_cancels_the_fetches_from_a_silent_owner(create_job, monkeypatch):
    monkeypatch.setattr(peers, "MAX_ACTIVE_COUNT", 1)
    monkeypatch.setattr(peers, "SILENCE_SECONDS", 3600)
    job = create_job(balance=BalanceOptions(row_cost=get_row_length, unit="row"))
    workers = job.start_workers(2)
    with socket.create_server(("127.0.0.1", 0)) as silent_port, monkeypatch.context() as patch:
        replace_exchange_port(patch, silent_port.getsockname())
        job.join_group([*workers, *job.start_workers(1)], 1)
        with silent_port.accept()[0]:  # It has the only connection slot of a worker.
            job.join_group(workers)
            job.train()


@pytest.mark.parametrize("rank", [0, 1])
def test_group_continues_after_a_cut_connection(create_job, rank):
    job = create_job(epoch_count=3)
    job.join_group(workers := job.start_workers(2))
    run = workers[rank].loader._run
    coordinators = run._session._coordinators

    def cut_connection():
        if entry := coordinators.links.get(coordinators.leader_id):
            entry.link.close()
            run._session.remove_link(entry.link, "cut", run._network.get_time())

    for _ in range(4):
        job.train(15)
        run._network.call_soon(cut_connection)
    job.train()
    wait_until(lambda: not run.group.membership.is_interrupted)
    assert job.call_members("save")[0].step == job.step


def test_group_forms_and_saves_after_a_store_outage(create_job, bucket, fault_proxy):
    job = create_job()
    job.arguments["checkpoint_location"] = f"{bucket.url}/checkpoints"
    job.join_group(workers := job.start_workers(2))
    job.train(5)
    fault_proxy.set_faults(failure="unavailable")
    futures = job.start_joins(workers[::-1], timeout_seconds=1)
    assert all(isinstance(future.exception(), GroupError) for future in futures)
    fault_proxy.set_faults()
    job.join_group(workers[1:])
    job.train()
    assert job.call_members("save")[0].step == job.step


def test_missing_original_ends_the_launch(create_job, tmp_path):
    job = create_job(index_location=create_index(tmp_path), epoch_count=None)
    (tmp_path / "data" / "1.jsonl.gz").unlink()
    job.join_group(workers := job.start_workers(2))
    next(workers[0].loader)
    for worker in workers[::-1]:
        with pytest.raises(DataError, match=r"1\.jsonl\.gz does not exist"):
            list(worker.loader)


@pytest.mark.parametrize("stop_step", [10, None])
@pytest.mark.parametrize("first_rank", [0, 1])
def test_worker_that_finishes_first_serves_the_others(create_job, first_rank, stop_step):
    def finish_loop(loader):
        with loader:
            for count, batch in enumerate(loader, 1):  # noqa: B007
                if count == stop_step:
                    break
            future = loader.save_checkpoint(after_batch=batch)
            has_finished.append(count)
        return future.result().step

    job, has_finished = create_job(split_count=3), []
    job.join_group(workers := job.start_workers(2))
    with ThreadPoolExecutor() as executor:
        future = executor.submit(finish_loop, workers[first_rank].loader)
        wait_until(lambda: has_finished or future.done())
        assert finish_loop(workers[1 - first_rank].loader) == future.result() == (stop_step or 37)


def test_signal_handlers_forks_and_an_exit_without_close(index_location, tmp_path):
    program = """if True:
        import json, os, signal, sys
        from exactstream import Loader
        from exactstream.errors import ConfigurationError
        loader = Loader(**json.loads(sys.argv[1]), global_batch_size=16, elastic=True)
        def handle_signal(*_):
            loader.announce_departure()
            loader.request_stop()
        signal.signal(signal.SIGTERM, handle_signal)
        loader.join_group(group_id=0, rank=0, world_size=1, step=0)
        if not os.fork():
            try:
                next(loader)
            except ConfigurationError:
                sys.exit()
            os._exit(1)
        assert os.wait()[1] == 0
        for batch in loader:
            if batch.step == 20:
                signal.raise_signal(signal.SIGTERM)
            if loader.should_stop(batch):
                break
        loader.save_checkpoint(after_batch=batch)
    """
    arguments = {"index_location": str(index_location), "checkpoint_location": str(tmp_path)}
    subprocess.run([sys.executable, "-c", program, json.dumps(arguments)], check=True)
    assert [checkpoint.step for checkpoint in list_checkpoints(tmp_path)] == [21]


def test_only_the_lowest_member_logs_who_is_missing(index_location, tmp_path):
    arguments = {"global_batch_size": 16, "checkpoint_location": tmp_path, "elastic": True}
    with ExitStack() as stack, ThreadPoolExecutor(4) as executor:
        loaders = [stack.enter_context(Loader(index_location, **arguments)) for _ in range(4)]

        def join_group(rank):
            loaders[rank].join_group(
                group_id=0, rank=rank, world_size=4, step=0, timeout_seconds=120
            )

        futures = [executor.submit(join_group, rank) for rank in range(3)]
        sessions = [loader._backend.run._session for loader in loaders[:3]]
        wait_until(lambda: all(session.awaited == "rank 3" for session in sessions))
        wait_until(lambda: all(s.is_wait_logged for s in sessions[1:]))  # It is set after that.
        flags = [session.is_wait_logged for session in sessions]
        join_group(3)
        for future in futures:
            future.result()
    assert flags == [False, True, True]


def test_last_member_waits_for_a_slow_write_of_the_final_status(
    index_location, bucket, fault_proxy
):
    arguments = {"global_batch_size": 16, "checkpoint_location": bucket.url, "elastic": True}
    with Loader(index_location, **arguments) as loader:
        loader.join_group(group_id=0, rank=0, world_size=1, step=0)
        next(loader)
        fault_proxy.set_faults(latency_seconds=1.2, method="PUT", path_substring="/status/")
    assert read_run_status(bucket.url).closed_ranks == [0]


@pytest.mark.parametrize(("step_count", "state"), [(None, "closed"), (3, "running")])
def test_job_is_closed_although_a_rank_outlasts_the_coordinator(create_job, step_count, state):
    job = create_job()
    job.join_group(job.start_workers(2))
    job.train(step_count)
    job.members[0].loader.close()
    location = job.arguments["checkpoint_location"]
    status, record = read_run_status(location), read_last_record(open_store(location))
    assert status.closed_ranks == [0]
    assert get_job_state(record, status, status.time) == state
    assert get_job_state(record, status, status.time + 60) == "closed"
