"""A `TransformFactory` is called once by each thread that runs the transform."""

import os
import pickle
import subprocess
import sys
import threading
import time
import tracemalloc

import pytest

from exactstream import Loader, Source, TransformFactory
from exactstream.errors import ConfigurationError, TransformError
from tests.loader.test_pipeline_process import GOOD_IDS, read_rows
from tests.support.loader_jobs import wait_until
from tests.support.progress import save_state


def create_transform(log_path, *, modulus):
    with log_path.open("a") as file:
        file.write(f"{os.getpid()}\n")
    lock = threading.Lock()  # It cannot be pickled.

    def compute_remainder(row):
        with lock:
            return row["id"] % modulus

    return compute_remainder


@pytest.fixture
def factory(tmp_path):
    return TransformFactory(create_transform, tmp_path / "factory.log", modulus=7)


def read_process_ids(directory):
    return list(map(int, (directory / "factory.log").read_text().split()))


@pytest.mark.parametrize(
    "options", [{}, {"thread_count": 1}, {"process_count": 0}, {"process_count": 2}], ids=str
)
def test_each_process_that_runs_it_calls_the_factory_once(arguments, factory, tmp_path, options):
    assert read_rows(arguments, factory, **options) == {i: i % 7 for i in GOOD_IDS}
    process_ids = read_process_ids(tmp_path)
    assert len(set(process_ids)) == len(process_ids) == (options.get("process_count") or 1)
    assert (os.getpid() in process_ids) == (options == {"process_count": 0})


def test_each_thread_of_a_pool_calls_the_factory_once(arguments, tmp_path):
    def create_thread_transform():
        create_transform(tmp_path / "factory.log", modulus=7)
        thread_id = threading.get_ident()
        return lambda _: time.sleep(0.001) or (thread_id, threading.get_ident())

    rows = read_rows(arguments, TransformFactory(create_thread_transform), thread_count=3)
    assert all(creator_id == caller_id for creator_id, caller_id in rows.values())
    assert len(set(rows.values())) == len(read_process_ids(tmp_path)) == 3
    assert len(set(read_process_ids(tmp_path)) - {os.getpid()}) == 1


def test_a_factory_supports_batches_and_contexts(arguments):
    factory = TransformFactory(lambda: lambda _, contexts: [c.row_id for c in contexts])
    rows = read_rows(arguments, factory, batch_size=5, with_context=True)
    assert rows == {row_id: row_id for row_id in GOOD_IDS}


@pytest.mark.parametrize("has_plain_filter", [False, True])
def test_a_source_takes_factories(index_location, factory, tmp_path, has_plain_filter):
    predicate = (lambda row: row["id"] % 7) if has_plain_filter else factory
    source = Source(index_location, filter=predicate, transform=factory)
    with Loader(source, global_batch_size=16) as loader:
        pairs = [pair for b in loader for pair in zip(b.row_ids, b.rows, strict=True)]
    assert sorted(pairs) == [(i, i % 7) for i in GOOD_IDS if i % 7]
    [process_id] = read_process_ids(tmp_path)
    assert process_id != os.getpid()


def test_the_factory_is_called_before_the_other_ranks_join(arguments, factory, tmp_path):
    loader = Loader(**arguments, transform=factory, rank=1, world_size=2)
    try:
        wait_until((tmp_path / "factory.log").exists, 60)
    finally:
        loader.close()


@pytest.mark.parametrize("process_count", [None, 0, 2])
@pytest.mark.parametrize(
    ("function", "message"),
    [
        (lambda: {}["vocabulary"], r"(?s)TransformFactory.*KeyError: 'vocabulary'"),
        (sys.exit, r"(?s)TransformFactory.*SystemExit"),
        (list, "must return a callable, got list"),
    ],
)
def test_a_failing_factory_raises_with_its_cause(arguments, function, message, process_count):
    with pytest.raises(TransformError, match=message):
        read_rows(arguments, TransformFactory(function), process_count=process_count)


def test_a_factory_needs_a_callable():
    with pytest.raises(ConfigurationError, match="needs a callable, got 'gpt2'"):
        TransformFactory("gpt2")


def test_a_direct_call_creates_one_transform_that_is_never_pickled(factory, tmp_path):
    assert [factory({"id": 8}), factory({"id": 9})] == [1, 2]
    assert read_process_ids(tmp_path) == [os.getpid()]
    assert pickle.loads(pickle.dumps(factory))({"id": 10}) == 3


MAIN_PROGRAM = """
import dataclasses, functools, os, sys
from exactstream import Loader, TransformFactory

@dataclasses.dataclass
class Example:
    parent_id: int

@functools.cache
def create_transform():
    return lambda row: Example(os.getppid())

with Loader(sys.argv[1], global_batch_size=1, transform=TransformFactory(create_transform)) as it:
    assert next(it).rows == [Example(os.getpid())]
"""


def test_a_factory_of_the_main_module_returns_its_classes(index_location):
    subprocess.run([sys.executable, "-c", MAIN_PROGRAM, index_location], check=True)


@pytest.mark.parametrize("table_bytes", [0, 32 << 20])
def test_a_restarted_pipeline_has_the_arguments_of_the_constructor(arguments, table_bytes):
    config = {"mode": "train", "table": bytes(table_bytes)}
    factory = TransformFactory(lambda config: lambda _: config["mode"], config)
    with Loader(**arguments, transform=factory) as loader:
        config["mode"] = "validation"
        next(loader)
        state = save_state(loader)
        next(loader)
        save_state(loader)
    config["mode"] = "train"
    with Loader(**arguments, transform=factory) as loader:
        config["mode"] = "validation"
        loader.load_state_dict(state)
        assert set(next(loader).rows) == {"train"}


def test_a_large_pickle_does_not_stay_in_the_trainers_memory(arguments):
    factory = TransformFactory(lambda _: len, bytes(32 << 20))
    tracemalloc.start()
    try:
        with Loader(**arguments, transform=factory) as loader:
            next(loader)
            assert tracemalloc.get_traced_memory()[0] < 32 << 20
    finally:
        tracemalloc.stop()
