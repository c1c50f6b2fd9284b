"""A `TransformFactory` is called once by each thread that runs the transform."""

import importlib.util
import os
import pickle
import subprocess
import sys
import threading
import time
import tracemalloc

import pytest

from exactstream import Loader, Source, TransformFactory, build_index
from exactstream.errors import ConfigurationError, TransformError
from tests.pipeline.test_pipeline_process import GOOD_IDS, ProcessBound, read_rows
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


def create_thread_transform(log_path):
    create_transform(log_path, modulus=7)
    thread_id = threading.get_ident()
    return lambda _: time.sleep(0.001) or (thread_id, threading.get_ident())


def test_each_thread_of_a_pool_calls_the_factory_once(arguments, tmp_path):
    factory = TransformFactory(create_thread_transform, tmp_path / "factory.log")
    rows = read_rows(arguments, factory, thread_count=3)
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


def create_mode_reader(config):
    return lambda _: config["mode"]


@pytest.mark.parametrize("table_bytes", [0, 32 << 20])
def test_a_restarted_pipeline_has_the_arguments_of_the_constructor(arguments, table_bytes):
    config = {"mode": "train", "table": bytes(table_bytes)}
    factory = TransformFactory(create_mode_reader, config)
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
    factory = TransformFactory(create_mode_reader, {"mode": "train", "table": bytes(32 << 20)})
    tracemalloc.start()
    try:
        with Loader(**arguments, transform=factory) as loader:
            next(loader)
            assert tracemalloc.get_traced_memory()[0] < 32 << 20
    finally:
        tracemalloc.stop()


SUBMODULE_PROGRAM = """
import sys, xml.etree.ElementTree
from exactstream import Loader, TransformFactory

def create_transform():
    return lambda row: row["id"] % 10 != 3 or xml.etree.ElementTree.fromstring("<p>a</p>").text

with Loader(sys.argv[1], global_batch_size=64, transform=TransformFactory(create_transform)) as it:
    print(sum(len(batch.rows) for batch in it))
"""


def test_a_factory_of_the_main_module_keeps_its_imported_submodules(index_location):
    output = subprocess.check_output([sys.executable, "-c", SUBMODULE_PROGRAM, index_location])
    assert int(output) == len(GOOD_IDS)


trainer_setting = None


def create_setting_reader(_argument=None):
    return lambda _: trainer_setting


@pytest.mark.parametrize("process_count", [None, 2])
def test_an_importable_factory_has_none_of_the_trainers_state(
    arguments, monkeypatch, process_count
):
    monkeypatch.setitem(globals(), "trainer_setting", "assigned")
    factory = TransformFactory(create_setting_reader)
    assert set(read_rows(arguments, factory, process_count=process_count).values()) == {None}


def test_a_factory_with_an_unpicklable_argument_is_called_in_a_fork(arguments, monkeypatch):
    monkeypatch.setitem(globals(), "trainer_setting", "assigned")
    factory = TransformFactory(create_setting_reader, threading.Lock())
    assert set(read_rows(arguments, factory).values()) == {"assigned"}


def test_a_factory_of_a_module_that_was_loaded_from_its_path_works(
    arguments, tmp_path, monkeypatch
):
    (path := tmp_path / "recipe.py").write_text("def create_transform(): return len")
    spec = importlib.util.spec_from_file_location("recipe_from_path", path)
    monkeypatch.setitem(sys.modules, spec.name, module := importlib.util.module_from_spec(spec))
    spec.loader.exec_module(module)
    assert all(read_rows(arguments, TransformFactory(module.create_transform)).values())


def test_a_factory_that_a_child_cannot_load_raises_with_the_remedy(arguments):
    factory = TransformFactory(create_setting_reader, ProcessBound())
    with pytest.raises(TransformError, match=r"belongs to another process.*function's result"):
        read_rows(arguments, factory)


# The pipeline process opens its store while this module is in the middle of `import obstore`.
OBSTORE_MODULE = """
import sys, time

def delay_import(event, arguments):
    if event == "import" and arguments[0] == "obstore._obstore":
        time.sleep(3)

if "obstore" not in sys.modules:
    sys.addaudithook(delay_import)
import obstore.store

def create_transform():
    return len
"""


def test_the_module_of_a_factory_may_import_obstore(bucket, tmp_path, monkeypatch):
    (tmp_path / "obstore_user.py").write_text(OBSTORE_MODULE)
    (tmp_path / "rows.jsonl").write_text('{"id": 1}\n' * 8)
    build_index(tmp_path, f"{bucket.url}/index", pattern="*.jsonl")
    monkeypatch.syspath_prepend(tmp_path)
    factory = TransformFactory(importlib.import_module("obstore_user").create_transform)
    with Loader(f"{bucket.url}/index", global_batch_size=8, transform=factory) as loader:
        assert next(loader).rows == [1] * 8
