"""Neither results nor bad rows depend on the thread or process that runs the transform."""

import array
import collections
import dataclasses
import functools
import io
import sqlite3
import sys
import time
from types import ModuleType, SimpleNamespace

import numpy as np
import pytest

from exactstream import Loader, LoaderOptions, Source, TransformFactory, TransformOptions
from tests.pipeline.test_pipeline_process import GOOD_IDS, read_rows
from tests.support.transform_jobs import TransformJob
from tests.transform.test_plain_callables import add_io_thread_count, io_thread_count  # noqa: F401

MODES = [{}, {"thread_count": 3}, {"process_count": 0}, {"process_count": 2}]
Pair = collections.namedtuple("Pair", ["values", "name"])


@dataclasses.dataclass(frozen=True, slots=True)
class Slots:
    value: object


@pytest.fixture(params=MODES, ids=str)
def mode(request):
    return request.param


def list_bad_ids(arguments, transform, world_size=1, **options):
    job, options = TransformJob(arguments), LoaderOptions(transform=TransformOptions(**options))
    workers = [{"transform": transform, "options": options}] * world_size
    row_ids = job.run_workers(workers, global_batch_size=200, bad_row_errors=[RecursionError])
    bad_ids = [row_id for row_id, _ in job.list_failures()]
    assert sorted(row_ids + bad_ids) == GOOD_IDS
    return bad_ids


def test_the_settings_and_clients_of_a_factory_apply_to_its_transform(arguments, mode):
    def create_transform():
        np.seterr(divide="raise")
        connection = sqlite3.connect(":memory:")

        def transform_row(row):
            if row["id"] > 500:
                connection.execute("select 1")
            return np.float32(1) / (row["id"] % 97)

        return transform_row

    with np.errstate(divide="ignore"):
        bad_ids = list_bad_ids(arguments, TransformFactory(create_transform), **mode)
        assert np.geterr()["divide"] == "ignore"
    assert bad_ids == list(range(97, 600, 97))


def test_the_time_of_a_factory_is_not_that_of_a_row(arguments, mode):
    factory = TransformFactory(lambda: time.sleep(4.5) or (lambda row: row["id"]))
    assert read_rows(arguments, factory, timeout_seconds=3, **mode) == {i: i for i in GOOD_IDS}


def recurse(depth):
    return depth and recurse(depth - 1)


def recurse_near_the_limit(row):
    return recurse(row["id"] + 400 if row["id"] > 560 else 0)


@pytest.fixture
def set_recursion_limit():
    previous_count = sys.getrecursionlimit()
    yield sys.setrecursionlimit
    sys.setrecursionlimit(previous_count)


def create_recursive_transform():
    return recurse_near_the_limit


@pytest.mark.parametrize(
    "transform", [recurse_near_the_limit, TransformFactory(create_recursive_transform)]
)
def test_the_same_rows_reach_the_recursion_limit(arguments, mode, set_recursion_limit, transform):
    """These are also the bad rows of release 4c9f779 with default options."""
    set_recursion_limit(1000)
    assert list_bad_ids(arguments, transform, **mode) == list(range(587, 600))


@pytest.mark.parametrize("world_size", [1, 3])
def test_a_plain_callable_has_the_trainers_limit(arguments, world_size, set_recursion_limit):
    set_recursion_limit(1003)
    assert list_bad_ids(arguments, recurse_near_the_limit, world_size) == list(range(590, 600))


@pytest.mark.parametrize("batch_size", [None, 4])
def test_a_transform_may_reuse_its_buffers(arguments, mode, batch_size):
    def create_transform():
        matrix = np.zeros((4, 2), np.int32)
        results = [{"view": view, "list": [0]} for view in matrix]

        def transform_rows(rows):
            for row, result in zip(rows, results, strict=False):
                result["view"][:] = result["list"][0] = row["id"]
            return results[: len(rows)]

        return transform_rows if batch_size else lambda row: transform_rows([row])[0]

    rows = read_rows(arguments, TransformFactory(create_transform), batch_size=batch_size, **mode)
    assert all([*row["view"], *row["list"]] == [i] * 3 for i, row in rows.items())


@pytest.mark.parametrize("process_count", [None, 0])
def test_buffers_of_any_type_are_copied(arguments, process_count):
    torch = pytest.importorskip("torch")

    def list_buffers(result):
        return [
            *result.buffers,
            result.slots.value,
            result.pair.values,
            result.mapping["ids"],
            result.objects[0],
            result.stream.getbuffer(),
        ]

    def create_transform():
        result = SimpleNamespace(
            buffers=[torch.zeros(1), array.array("i", [0]), collections.deque([0])],
            slots=Slots(bytearray(1)),
            pair=Pair(bytearray(1), "name"),
            mapping=collections.UserDict(ids=[0]),
            objects=np.array([[0], None], object),
            stream=io.BytesIO(b"\0"),
        )
        result.cycle = result

        def transform_row(row):
            for buffer in list_buffers(result):
                buffer[0] = row["id"] % 256
            return result

        return transform_row

    rows = read_rows(arguments, TransformFactory(create_transform), process_count=process_count)
    for row_id, row in rows.items():
        assert [buffer[0] for buffer in list_buffers(row)] == [row_id % 256] * 8
        assert row.cycle is row


def create_tokenizer():
    """Return a tokenizer that releases the GIL between setting its truncation and encoding."""
    from tokenizers import Tokenizer, models
    from transformers import PreTrainedTokenizerFast

    class YieldingTokenizer(PreTrainedTokenizerFast):
        def set_truncation_and_padding(self, *arguments, **keywords):
            super().set_truncation_and_padding(*arguments, **keywords)
            time.sleep(0.0002)

    return YieldingTokenizer(tokenizer_object=Tokenizer(models.BPE({"a": 0}, [])))


get_cached_tokenizer = functools.cache(create_tokenizer)


def count_tokens(tokenizer):
    title_ids = tokenizer("a" * 9, truncation=True, max_length=2)["input_ids"]
    return len(title_ids), len(tokenizer.encode("a" * 9)), len(tokenizer.tokenize("a" * 9))


def test_the_threads_of_a_pool_may_call_one_tokenizer(arguments):
    pytest.importorskip("transformers")
    tokenizer = get_cached_tokenizer()
    rows = read_rows(arguments, lambda _: count_tokens(tokenizer), thread_count=4)
    assert set(rows.values()) == {(2, 9, 9)}


@pytest.mark.parametrize("path", ["getter", "module", "class", "slots"])
def test_collate_may_reach_the_trainers_tokenizer_in_any_way(arguments, path):
    pytest.importorskip("transformers")
    tokenizer, module = get_cached_tokenizer(), ModuleType("settings")
    module.value, holder_class = tokenizer, type("Holder", (), {"value": tokenizer})
    holder = {"module": module, "class": holder_class(), "slots": Slots(tokenizer)}.get(path)

    def collate_rows(rows):
        return {count_tokens(holder.value if holder else get_cached_tokenizer()) for _ in rows}

    with Loader(**arguments, collate=collate_rows) as loader:
        for batch in loader:
            assert batch.collated == {count_tokens(tokenizer) for _ in range(5)} == {(2, 9, 9)}


@pytest.mark.usefixtures("io_thread_count")
def test_a_transform_behind_a_filter_has_the_trainers_setting(index_location):
    source = Source(index_location, filter=lambda row: row["id"] > 300)
    with Loader(source, global_batch_size=16, transform=add_io_thread_count) as loader:
        rows = sorted(row for batch in loader for row in batch.rows)
    assert rows == [[row_id + 3] for row_id in GOOD_IDS if row_id > 300]
