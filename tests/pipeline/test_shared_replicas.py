"""The replicas of a rank on one machine share a pipeline process, and none can hang the others."""

import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from itertools import islice
from operator import itemgetter

import psutil
import pytest

from exactstream import Loader, LoaderOptions, TimeoutOptions, TransformFactory
from exactstream.coordination.channel import decode_frame
from exactstream.coordination.messages import Abort
from exactstream.coordination.worker.session import WorkerSession
from exactstream.errors import CoordinationError, TransformError
from exactstream.ipc.rpc import Link
from exactstream.ipc.shared_memory import RecordReader
from tests.support.call_log import CallLog
from tests.support.loader_jobs import wait_until
from tests.support.progress import save_progress
from tests.support.transform_jobs import TransformJob
from tests.support.worker_processes import is_running

GOOD_IDS = [row_id for row_id in range(600) if row_id % 50]
OPTIONS = LoaderOptions(timeouts=TimeoutOptions(peer_seconds=8, reconnect_seconds=1))


def create_transform():
    return lambda row: (row["id"], os.getpid())


def open_replica(arguments, replica_index, replica_count=2, **changes):
    defaults = {
        "rank": 0,
        "world_size": 1,
        "transform": TransformFactory(create_transform),
        "options": OPTIONS,
    }
    position = {"replica_index": replica_index, "replica_count": replica_count}
    return Loader(**defaults | arguments | position | changes)


def read_epoch(loader):
    with loader:
        rows = [row for batch in loader for row in batch.rows]
        save_progress(loader).result()
    return rows


def read_replicas(arguments, world_size, replica_count, **changes):
    """Return the rows of each replica of each rank."""
    loaders = [
        open_replica(arguments, index, replica_count, rank=rank, world_size=world_size, **changes)
        for rank in range(world_size)
        for index in range(replica_count)
    ]
    with ThreadPoolExecutor(len(loaders)) as executor:
        results = list(executor.map(read_epoch, loaders))
    return [results[i : i + replica_count] for i in range(0, len(results), replica_count)]


def test_each_rank_has_one_process_for_its_replicas(arguments):
    ranks = read_replicas(arguments, 2, 4)
    assert all(replicas == [replicas[0]] * 4 for replicas in ranks)
    rows = ranks[0][0] + ranks[1][0]
    assert sorted(row_id for row_id, _ in rows) == GOOD_IDS
    process_ids = {process_id for _, process_id in rows}
    assert len(process_ids) == 2
    wait_until(lambda: not any(map(psutil.pid_exists, process_ids)), 20)


def test_replicas_without_a_transform_get_the_same_rows(arguments):
    [(first, second)] = read_replicas(arguments, 1, 2, transform=None)
    assert (sorted(row["id"] for row in first), first) == (GOOD_IDS, second)


def test_a_replica_can_lag_by_a_whole_epoch(arguments):
    arguments["prefetch_rows"] = 32
    lagging, leading = open_replica(arguments, 0), open_replica(arguments, 1)
    with lagging:
        with leading:
            expected = [batch.rows for batch in leading]
        assert (len(expected), [batch.rows for batch in lagging]) == (37, expected)


def create_large_transform():
    return lambda _: bytes(1 << 19)


def test_a_replica_that_lags_beyond_the_memory_limit_causes_a_timeout(arguments):
    options = LoaderOptions(timeouts=TimeoutOptions(peer_seconds=3))
    changes = {"transform": TransformFactory(create_large_transform), "options": options}
    lagging, leading = (open_replica(arguments, index, **changes) for index in range(2))
    with lagging, pytest.raises(CoordinationError, match="peer_seconds=3"), leading:
        for _ in leading:
            pass


def test_a_replica_without_a_leader_reuses_its_shared_memory(arguments, monkeypatch):
    def fail_election(key, delay_seconds):
        raise TimeoutError("the leader does not answer")

    def record_offset(reader):
        if (record := read_record(reader)) is not None:
            offsets.append((reader, reader._pointer_offset))
        return record

    offsets, read_record = [], RecordReader.read_record
    monkeypatch.setattr("exactstream.pipeline.replicas.elect_leader", fail_election)
    monkeypatch.setattr(RecordReader, "read_record", record_offset)
    # Each replica starts its own process. With `OPTIONS`, one could time out waiting for the other.
    changes = {"prefetch_rows": 32, "options": LoaderOptions()}
    [replicas] = read_replicas(
        arguments, 1, 2, transform=TransformFactory(itemgetter, "id"), **changes
    )
    assert list(map(sorted, replicas)) == [GOOD_IDS] * 2
    assert len(set(offsets)) < len(offsets)


def run_other_replica(index_location, checkpoint_location):
    """As replica 0 of rank 1, start the shared process, and close at the end of its input."""
    arguments = {"index_location": index_location, "checkpoint_location": checkpoint_location}
    loader = open_replica(arguments, 0, global_batch_size=16, rank=1, world_size=2)
    wait_until(psutil.Process().children)
    print(psutil.Process().children()[0].pid, flush=True)
    with loader:
        sys.stdin.readline()


@pytest.mark.parametrize("signal_number", [None, signal.SIGKILL, signal.SIGSTOP])
def test_the_loss_of_the_replica_that_started_the_process(arguments, signal_number):
    program = f"import sys, {__name__} as module; module.run_other_replica(*sys.argv[1:])"
    locations = arguments["index_location"], arguments["checkpoint_location"]
    command = [sys.executable, "-c", program, *locations]
    with ExitStack() as stack:
        for replica_index in range(2):
            stack.callback(open_replica(arguments, replica_index, world_size=2).close)
        owner = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        stack.enter_context(owner)
        stack.callback(owner.kill)
        child = psutil.Process(int(owner.stdout.readline()))
        loader = stack.enter_context(open_replica(arguments, 1, rank=1, world_size=2))
        rows = next(loader).rows
        if signal_number:
            owner.send_signal(signal_number)
        else:
            owner.stdin.close()
            assert owner.wait() == 0
        rows += [row for batch in islice(loader, 15) for row in batch.rows]
        assert {process_id for _, process_id in rows} == {child.pid}
        assert len(set(rows)) == 16 * 8
        with pytest.raises(CoordinationError):  # The end of the epoch needs every worker.
            list(loader)
    wait_until(lambda: not is_running(child), 20)


@pytest.mark.parametrize("is_read_only", [False, True])
def test_a_replica_that_loses_its_process_to_a_refusal_raises_the_cause(
    arguments, monkeypatch, is_read_only
):
    """The leader closes before its process knows the follower, whose `Abort` is also delayed."""

    def drop_follower(link, method_name, *message, files=()):
        if method_name == "add_replica":
            follower_sockets.append(files[0].dup())
        else:
            send_message(link, method_name, *message, files=files)

    def delay_abort(session, frame, now):
        if session._join.worker == 3 and isinstance(decode_frame(frame).message, Abort):
            follower_sockets[0].close()
            time.sleep(0.5)
        receive_frame(session, frame, now)

    follower_sockets = []
    send_message, receive_frame = Link.send_message, WorkerSession.receive_frame
    monkeypatch.setattr(Link, "send_message", drop_follower)
    monkeypatch.setattr(WorkerSession, "receive_frame", delay_abort)
    arguments |= {"read_only": is_read_only}
    positions = [(0, 0), (1, 0), (1, 1)]
    loaders = [open_replica(arguments, i, rank=rank, world_size=2) for rank, i in positions]
    wait_until(lambda: follower_sockets, 20)
    loaders.append(open_replica(arguments, 1, world_size=2, seed=1))
    with ThreadPoolExecutor(4) as executor:
        futures = [executor.submit(read_epoch, loader) for loader in loaders]
    assert [str(f.exception()).partition(":")[0] for f in futures] == ["seed mismatch"] * 4


def create_reader(field_name):
    class FieldReader:
        def __call__(self, row):
            return row.get(field_name)

    return FieldReader()


@pytest.mark.parametrize(
    "describe_reader", [create_reader, partial(TransformFactory, create_reader)]
)
def test_replicas_with_other_arguments_are_refused(arguments, describe_reader):
    job = TransformJob(arguments)
    workers = [{"transform": describe_reader(field_name)} for field_name in ("id", "text")]
    with pytest.raises(TransformError, match="Replicas need identical batches"):
        job.run_workers(workers, replica_count=2)
    assert job.get_committed_step() == 0


class FailingOriginal:
    """Fails in its first `failure_count` calls."""

    def __init__(self, failure_count):
        self.failure_count = failure_count

    def __call__(self, row):
        self.failure_count -= 1
        if self.failure_count >= 0:
            raise RuntimeError("injected")
        return row["id"]


@pytest.mark.parametrize("failure_counts", [(0, 1), (1, 0), (0, 40, 3)])
def test_a_transient_sample_failure_in_one_replica_is_tolerated(arguments, failure_counts):
    loaders = [
        open_replica(arguments, index, len(failure_counts), transform=FailingOriginal(count))
        for index, count in enumerate(failure_counts)
    ]
    with ThreadPoolExecutor(len(loaders)) as executor:
        first, *others = executor.map(read_epoch, loaders)
    assert (sorted(first), others) == (GOOD_IDS, [first] * len(others))


def test_a_persistent_sample_failure_in_one_replica_is_refused(arguments):
    arguments["options"] = (
        LoaderOptions()
    )  # The retries take most of the `peer_seconds` of OPTIONS.
    loaders = [
        open_replica(arguments, index, transform=FailingOriginal(count), epoch_count=100)
        for index, count in enumerate((0, sys.maxsize))
    ]
    with ThreadPoolExecutor(2) as executor:
        futures = [executor.submit(read_epoch, loader) for loader in loaders]
    errors = [future.exception() for future in futures]
    assert all("injected" in str(error) for error in errors), errors


def test_each_replica_runs_its_own_plain_callable(arguments, tmp_path):
    log = CallLog(tmp_path, create_reader("id"))
    [(first, second)] = read_replicas(arguments, 1, 2, transform=log, options=LoaderOptions())
    assert (sorted(first), first) == (GOOD_IDS, second)
    assert len(set(log.list_process_ids()) - {os.getpid()}) == 2
