"""Jobs and containers on one machine share a local leader's work only if it is theirs too."""

import asyncio
from contextlib import ExitStack, closing

import psutil
import pytest

from exactstream import Loader, LoaderOptions, TimeoutOptions
from exactstream.coordination.transport import lookup
from exactstream.coordination.transport.address import Address
from exactstream.coordination.transport.connector import Connector
from exactstream.coordination.transport.rendezvous import StoreRendezvous
from exactstream.errors import ConfigurationError
from exactstream.runtime.launch.shared_roots import read_shared_roots
from exactstream.storage import open_store
from tests.conftest import set_environment
from tests.coordination.namespaces import create_unshare_command
from tests.support.loader_jobs import wait_until
from tests.support.minio import run_minio_server

pytestmark = pytest.mark.timeout(120)


@pytest.fixture(scope="module")
def equal_buckets():
    """Two buckets with one URL, on two servers."""
    with run_minio_server() as first_server, run_minio_server() as second_server:
        yield [server.create_bucket("jobs") for server in (first_server, second_server)]


@pytest.mark.parametrize("has_other_address", [True, False])
def test_follower_of_another_job_finds_its_own_coordinator(
    equal_buckets, has_other_address, monkeypatch
):
    monkeypatch.setattr(lookup, "_MIN_FOLLOWER_POLL_SECONDS", 1, raising=False)
    other_address, own_address = (Address(("127.0.0.1",), 1, t, 1) for t in ("other", "own"))

    async def find_address():
        with ExitStack() as stack:
            leader, follower = (
                stack.enter_context(closing(lookup.SharedAddressLookup(rendezvous, 2)))
                for rendezvous in (other, own)
            )
            await leader.find_address("")
            while not (address := await follower.find_address("")):
                pass
            return address

    other, own = (
        StoreRendezvous(open_store(f"{bucket.url}/{has_other_address}", bucket.get_options()), "a")
        for bucket in equal_buckets
    )
    own.publish_address(own_address)
    if has_other_address:
        other.publish_address(other_address)
    assert asyncio.run(asyncio.wait_for(find_address(), 30)) == own_address


@pytest.mark.parametrize("setting", ["options", "environment"])
def test_index_root_comes_from_the_own_server(equal_buckets, setting, monkeypatch):
    location = f"{equal_buckets[0].url}/{setting}"
    for worker, bucket in enumerate(equal_buckets):
        open_store(location, bucket.get_options()).write_object("root", bytes([worker]))
    for worker, bucket in enumerate(equal_buckets):
        options = bucket.get_options() if setting == "options" else None
        set_environment(monkeypatch, {} if options else bucket.environment)
        assert read_shared_roots([location], options, worker, 9, ["root"]) == [bytes([worker])]


def test_replica_outlives_the_container_of_another(start_worker):
    program = """
        with Loader(**arguments, transform=lambda row: row["id"]) as loader:
            row_ids = list(next(loader).rows)
            wait_for_test()
            row_ids += [row_id for batch in islice(loader, 59) for row_id in batch.rows]
            print(len(set(row_ids)), flush=True)
    """
    command = create_unshare_command("--pid", "--fork", "--kill-child")
    arguments = {"rank": 0, "world_size": 1, "replica_count": 2, "prefetch_rows": 32}
    workers = [start_worker(program, command, replica_index=i, **arguments) for i in range(2)]
    for worker in workers:
        worker.wait_until_blocked()
        descendants = psutil.Process(worker.pid).children(recursive=True)
        assert any("run_pipeline" in " ".join(process.cmdline()) for process in descendants)
    workers[1].kill()
    workers[0].unblock_program()
    assert workers[0].stdout.readline() == f"{60 * 16}\n"


def test_follower_does_not_raise_the_launch_error_of_its_leaders_job(
    equal_buckets, arguments, monkeypatch
):
    def open_loader(bucket, rank, seed=0):
        options = LoaderOptions(storage=bucket.get_options(), timeouts=timeouts)
        return stack.enter_context(
            closing(Loader(**arguments, rank=rank, seed=seed, options=options))
        )

    async def record_request(self, leader, known_token):
        try:
            return await ask_leader(self, leader, known_token)
        finally:
            followers.append(self)

    def connect_unless_leader(self, address):
        if self is not leader._run._network._connector:
            connect_to(self, address)

    followers, timeouts = [], TimeoutOptions(launch_error_seconds=1)
    ask_leader, connect_to = lookup.SharedAddressLookup._ask_leader, Connector.connect_to
    other_bucket, own_bucket = equal_buckets
    arguments |= {"checkpoint_location": f"{own_bucket.url}/error", "world_size": 3}
    with ExitStack() as stack:
        leader = open_loader(other_bucket, 1)
        # The leader cannot reach its coordinator, so it outlasts the failure of its launch.
        monkeypatch.setattr(Connector, "connect_to", connect_unless_leader)
        failed_loader = open_loader(other_bucket, 0)
        wait_until(lambda: leader._run._network._connector._found_addresses)
        open_loader(other_bucket, 2, seed=1)
        with pytest.raises(ConfigurationError, match="seed mismatch"):
            next(failed_loader)
        monkeypatch.setattr(lookup.SharedAddressLookup, "_ask_leader", record_request)
        follower = open_loader(own_bucket, 1)
        wait_until(lambda: len(followers) > 1 or follower._run.lifecycle.error)
        loaders = [follower, open_loader(own_bucket, 0), open_loader(own_bucket, 2)]
        assert [loader.run_number for loader in loaders] == [1] * 3
