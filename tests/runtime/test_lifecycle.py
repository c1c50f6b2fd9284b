"""Joining, prefetch limits, closing and invalid arguments."""

import gc
import pickle
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from exactstream import (
    Loader,
    LoaderOptions,
    PackingOptions,
    PrefetchOptions,
    TimeoutOptions,
    TransformOptions,
    list_checkpoints,
)
from exactstream.coordination.transport.network import NetworkThread
from exactstream.errors import ConfigurationError, CoordinationError
from exactstream.index import Index
from tests.support.loader_jobs import create_corpus, run_ranks, start_ranks, wait_until
from tests.support.progress import save_progress, save_state


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ({"global_batch_size": 0}, "global_batch_size must be at least 1, got 0"),
        ({"seed": "7"}, "seed must be an integer, got '7'"),
        ({"rank": 2, "world_size": 2}, "must be at most 1, got 2"),
        ({"max_bad_row_fraction": 2}, "max_bad_row_fraction must be a finite number from 0 to 1"),
        ({"packing": 512}, "packing must be a PackingOptions"),
        ({"options": None}, "options must be a LoaderOptions"),
        ({"columns": "text"}, "columns must be a non-empty list"),
        ({"packing": PackingOptions(8, 0)}, "packing needs a transform"),
        ({"index_location": {"web": "path"}}, "maps names to Source objects"),
        ({"rank": 0, "world_size": 2, "checkpoint_location": None}, "cannot find each other"),
        ({"global_batch_size": 1000, "drop_last": True}, "yields no step: it has 588 good rows"),
    ],
)
def test_invalid_arguments_are_named(arguments, change, message):
    with pytest.raises(ConfigurationError, match=message), Loader(**arguments | change) as loader:
        next(loader)


def test_the_join_timeout_names_the_missing_ranks(arguments):
    options = LoaderOptions(timeouts=TimeoutOptions(join_seconds=2))
    loader = Loader(**arguments, rank=0, world_size=6, options=options)
    with pytest.raises(CoordinationError, match="join_seconds=2 for ranks 1-5"), loader:
        pass


def test_closing_before_the_network_thread_runs_leaves_no_announcer(arguments, monkeypatch):
    def run_after_close_request(network):
        wait_until(lambda: len(network._loop._loop._ready) == 2)  # `notify_closing` and `close`.
        run_network(network)

    run_network, known_threads = NetworkThread._run, set(threading.enumerate())
    monkeypatch.setattr(NetworkThread, "_run", run_after_close_request)
    Loader(**arguments).close()
    wait_until(lambda: set(threading.enumerate()) <= known_threads, 15)
    assert not list(arguments["checkpoint_location"].glob("coordinators/*"))


def test_load_state_dict_keeps_an_earlier_stop_request(arguments):
    with Loader(**arguments) as loader:
        next(loader)
        save_state(loader)
    with Loader(**arguments) as loader:
        loader.request_stop()
        loader.load_state_dict(None)
        assert any(loader.should_stop(batch) for batch in loader)


def test_a_failed_constructor_closes_its_indexes(arguments, monkeypatch):
    closed_indexes, close_index = [], Index.close
    monkeypatch.setattr(Index, "close", lambda index: closed_indexes.append(close_index(index)))
    with pytest.raises(ConfigurationError, match="packing needs a transform"):
        Loader(**arguments, packing=PackingOptions(8, 0))
    with pytest.raises(ConfigurationError, match="cannot find each other"):
        Loader(**arguments | {"checkpoint_location": None}, rank=0, world_size=2)
    assert len(closed_indexes) == 2


def test_ranks_with_different_seeds_all_raise(arguments):
    def run_rank(rank):
        loader = Loader(**arguments, rank=rank, world_size=2, seed=rank)
        with pytest.raises(ConfigurationError) as raised, loader:
            pass
        return str(raised.value)

    with ThreadPoolExecutor(2) as executor:
        assert set(executor.map(run_rank, range(2))) == {
            "seed mismatch: rank 0 has 0, rank 1 has 1"
        }


def test_a_rank_that_fails_is_named_by_those_that_need_it(arguments):
    def consume(loader):
        if loader.rank == 1:
            raise ZeroDivisionError("loss is not finite")
        list(loader)

    futures = start_ranks(2, consume, **arguments)
    with pytest.raises(CoordinationError, match="rank 1 closed after ZeroDivisionError"):
        futures[0].result()


def test_loaders_without_checkpoints_can_repeat(arguments, tmp_path):
    options = LoaderOptions(rendezvous_location=tmp_path)
    for _ in range(3):
        results = run_ranks(3, list, **arguments | {"checkpoint_location": None}, options=options)
        row_ids = [row_id for batches in results for batch in batches for row_id in batch.row_ids]
        assert sorted(row_ids) == [row_id for row_id in range(600) if row_id % 50]


def test_transform_calls_stay_within_prefetch_rows(tmp_path):
    transformed_rows, delivered_count = [], 0
    with Loader(
        create_corpus(tmp_path, 5000, create_row=lambda _: {"text": "x" * 1000}),
        global_batch_size=8,
        split_count=8,
        transform=transformed_rows.append,
        prefetch_rows=1000,
        options=LoaderOptions(transform=TransformOptions(process_count=0)),
    ) as loader:
        for batch in loader:
            delivered_count += len(batch.rows)
            if batch.step == 100:  # By now, the depth follows the measured step rate.
                wait_until(lambda: len(transformed_rows) >= 808 + 990)
            sample_row_count = 32  # The transform's audit evaluates these once more.
            assert len(transformed_rows) <= delivered_count + 1008 + sample_row_count


@pytest.mark.parametrize(
    ("prefetch_rows", "max_bytes", "row_counts"),
    # Blocks fill about 2/3 of max_bytes. The rest is for results, the next task and fragmentation.
    [(1000, 2**30, range(990, 1009)), (20_000, 15_800_000, range(990, 1266))],
)
def test_prefetch_fills_up_to_its_limits(tmp_path, prefetch_rows, max_bytes, row_counts):
    with Loader(
        create_corpus(
            tmp_path, 5000, create_row=lambda _: {"text": "x" * 10_000}, block_bytes=10_000
        ),
        global_batch_size=8,
        split_count=8,
        prefetch_rows=prefetch_rows,
        options=LoaderOptions(prefetch=PrefetchOptions(max_bytes=max_bytes)),
    ) as loader:
        for batch in loader:
            if batch.step == 0:
                wait_until(lambda: loader.get_metrics().prefetched_row_count >= row_counts.start)
            assert loader.get_metrics().prefetched_row_count < row_counts.stop
        metrics = loader.get_metrics()
    assert (metrics.step, metrics.row_count, metrics.prefetched_byte_count) == (625, 5000, 0)


def test_a_loader_cannot_be_sent_to_another_process(arguments):
    with Loader(**arguments) as loader, pytest.raises(ConfigurationError, match="num_workers"):
        pickle.dumps(loader)


@pytest.mark.parametrize("is_closed", [True, False])
def test_threads_end_after_closing_or_garbage_collection(arguments, is_closed):
    threads_before = set(threading.enumerate())
    loader = Loader(**arguments, epoch_count=None)
    next(loader)
    future = save_progress(loader)
    if is_closed:
        loader.close()
        with pytest.raises(ConfigurationError, match="the loader is closed"):
            next(loader)
    del loader
    gc.collect()
    wait_until(lambda: set(threading.enumerate()) <= threads_before)
    assert future.result(0).step == 1


def test_jobs_that_share_a_rendezvous_location_stay_separate(index_location, tmp_path):
    options = LoaderOptions(rendezvous_location=tmp_path, timeouts=TimeoutOptions(join_seconds=60))

    def read_addresses():
        return {path.read_bytes() for path in tmp_path.glob("coordinators/[!.]*")}

    def create_loader(name, rank):
        return Loader(
            index_location,
            global_batch_size=16,
            checkpoint_location=tmp_path / name,
            rank=rank,
            world_size=2,
            options=options,
        )

    with Loader(index_location, global_batch_size=16, checkpoint_location=tmp_path / "b") as loader:
        next(loader)
        save_progress(loader)
    loaders = [create_loader("a", 0)]
    wait_until(read_addresses)
    first_addresses = read_addresses()
    loaders.append(create_loader("b", 0))
    wait_until(lambda: read_addresses() - first_addresses)
    with create_loader("a", 1) as loader:
        assert loader.resumed_checkpoint is None
    with create_loader("b", 1) as loader:
        assert loader.resumed_checkpoint.step == 1
    for loader in loaders:
        loader.close()


def test_a_collate_function_that_sorts_leaves_the_batch_aligned(arguments):
    def collate(rows):
        rows.sort(key=lambda row: row["id"])

    with Loader(**arguments, collate=collate) as loader:
        batch = next(loader)
    assert [row["id"] for row in batch.rows] == batch.row_ids


@pytest.mark.parametrize("location_type", ["posix", "s3"])
def test_interpreter_exit_finishes_a_pending_checkpoint(arguments, request, location_type):
    location = arguments["checkpoint_location"]
    if location_type == "s3":
        location = request.getfixturevalue("bucket").url
    program = f"""
import atexit
from concurrent.futures import Future
from exactstream import Loader, LoaderOptions

loader = Loader(
    {str(arguments["index_location"])!r},
    global_batch_size=16,
    checkpoint_location={str(location)!r},
    options=LoaderOptions(retained_checkpoint_count=1),
)
model_save = Future()
atexit.register(model_save.set_result, None)
for _ in range(2):
    loader.save_checkpoint(after_batch=next(loader), commit_after=model_save)
"""
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, timeout=120)
    assert result.returncode == 0 and b"Traceback" not in result.stderr, result.stderr
    assert [checkpoint.step for checkpoint in list_checkpoints(location)] == [2]
