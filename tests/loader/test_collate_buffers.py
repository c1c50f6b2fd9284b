"""A `collate` that reuses its buffers gives the right batches, or else an error."""

import array
import ctypes
import itertools
import queue
import threading
import weakref
from collections import deque
from contextlib import suppress
from functools import cache, partial
from itertools import islice
from types import SimpleNamespace

import numpy as np
import pyarrow
import pytest

from exactstream import Loader, MicrobatchCollator, TransformFactory, roll_back_to_checkpoint
from exactstream.errors import TransformError
from tests.support.loader_jobs import create_corpus, wait_until

torch = pytest.importorskip("torch")

STEP_COUNT = 60
VIEWS = {
    "array": lambda buffer: buffer,
    "view": lambda buffer: buffer[:],
    "memoryview": memoryview,
    "from_numpy": torch.from_numpy,
    "from_dlpack": np.from_dlpack,
    "pointer": lambda buffer: np.asarray((ctypes.c_int64 * 8).from_address(buffer.ctypes.data)),
    "arrow": pyarrow.array,
    "generator": lambda buffer: (buffer[index] for index in range(8)),
}
BUFFERS = {
    "list": lambda: [0] * 8,
    "strided": lambda: np.zeros((8, 2), int)[:, 0],
    "array.array": lambda: array.array("q", [0] * 8),
    "deque": lambda: deque([0] * 8),
    "tensor": lambda: torch.zeros(8),
}


@pytest.fixture(scope="module")
def arguments(tmp_path_factory):
    index_location = create_corpus(tmp_path_factory.mktemp("corpus"), 8 * STEP_COUNT)
    return {"index_location": index_location, "global_batch_size": 8}


def fill_buffer(buffer, rows):
    for index, row in enumerate(rows):
        buffer[index] = row["id"]
    return buffer


def check_batches(loader, get_ids=lambda collated: collated):
    """Read each batch after the pipeline has built later steps. Return the step numbers."""
    steps = []
    for batch in loader:
        if batch.step < STEP_COUNT - 2:
            wait_until(lambda: loader._run.delivery.step_queue._entries)
        assert list(map(int, get_ids(batch.collated))) == batch.row_ids
        steps.append(batch.step)
    return steps


@pytest.mark.parametrize("buffer_count", [1, 2, 12])
@pytest.mark.parametrize("view_name", VIEWS)
def test_collate_may_return_views_of_reused_arrays(arguments, view_name, buffer_count):
    buffers = itertools.cycle([np.zeros(8, int) for _ in range(buffer_count)])

    def collate(rows):
        return {"ids": VIEWS[view_name](fill_buffer(next(buffers), rows))}

    with Loader(**arguments, collate=collate) as loader:
        assert len(check_batches(loader, lambda collated: collated["ids"])) == STEP_COUNT


@pytest.mark.parametrize("transform", [None, dict])
@pytest.mark.parametrize("buffer_name", BUFFERS)
def test_collate_may_start_to_reuse_a_buffer_at_a_later_step(arguments, buffer_name, transform):
    create_buffer, thread_ids = BUFFERS[buffer_name], []
    buffer = create_buffer()

    def collate(rows):
        thread_ids.append(threading.get_ident())
        return SimpleNamespace(
            ids=fill_buffer(buffer if thread_ids[20:] else create_buffer(), rows)
        )

    with Loader(**arguments, transform=transform, collate=collate) as loader:
        check_batches(loader, lambda collated: collated.ids)
    assert thread_ids == thread_ids[:1] * STEP_COUNT


@pytest.mark.parametrize("method_name", ["detach", "numpy", "squeeze"])
def test_collate_may_return_an_alias_of_a_reused_tensor(arguments, method_name):
    buffer = torch.zeros(8)

    def collate(rows):
        return getattr(fill_buffer(buffer, rows), method_name)()

    with Loader(**arguments, collate=collate) as loader:
        check_batches(loader)


@pytest.mark.parametrize("view_name", ["from_numpy", "from_dlpack"])
def test_views_of_a_reused_array_may_start_at_different_offsets(arguments, view_name):
    buffer, offsets = np.zeros(8 + STEP_COUNT, int), itertools.count()

    def collate(rows):
        return VIEWS[view_name](fill_buffer(buffer[next(offsets) :][:8], rows))

    with Loader(**arguments, collate=collate) as loader:
        check_batches(loader)


def attach_to_tensor(ids):
    tensor = torch.zeros(1)
    tensor.ids = ids
    return tensor


@pytest.mark.filterwarnings("ignore:Sparse invariant checks")
@pytest.mark.parametrize(
    ("wrap_buffer", "get_ids"),
    [
        (attach_to_tensor, lambda result: result.ids),
        (lambda ids: partial(list, ids), lambda result: result()),
        (lambda ids: torch.sparse_coo_tensor(torch.arange(8)[None], ids), torch.Tensor.to_dense),
    ],
    ids=["attribute", "callable", "sparse"],
)
def test_collate_may_wrap_a_reused_tensor(arguments, wrap_buffer, get_ids):
    buffer = torch.zeros(8)
    with Loader(**arguments, collate=lambda rows: wrap_buffer(fill_buffer(buffer, rows))) as loader:
        check_batches(loader, get_ids)


def test_collate_may_store_its_buffer_in_a_row(arguments):
    buffer = [0] * 8

    def collate(rows):
        rows[0]["ids"] = fill_buffer(buffer, rows)
        return rows

    with Loader(**arguments, collate=collate) as loader:
        check_batches(loader, lambda collated: collated[0]["ids"])


@pytest.mark.parametrize("is_in_row", [False, True])
def test_foreign_buffer_may_be_in_a_row_or_a_long_list(arguments, is_in_row):
    buffer = np.zeros(8, int)

    def collate(rows):
        item = rows[0] if is_in_row else {}
        item["ids"] = torch.from_numpy(fill_buffer(buffer, rows))
        return [item] * (1 if is_in_row else 9)

    with Loader(**arguments, collate=collate) as loader:
        check_batches(loader, lambda collated: collated[0]["ids"])


def test_list_with_a_foreign_buffer_may_grow(arguments):
    buffer, item_counts = np.zeros(8, int), itertools.count(8)

    def collate(rows):
        return [{"ids": torch.from_numpy(fill_buffer(buffer, rows))}] * next(item_counts)

    with Loader(**arguments, collate=collate) as loader:
        check_batches(loader, lambda collated: collated[0]["ids"])


def test_loader_waits_for_the_first_call_of_another(arguments):
    buffer, has_started, has_other_call = [0] * 8, threading.Event(), threading.Event()

    def collate(rows):
        fill_buffer(buffer, rows)
        (has_other_call if has_started.is_set() else has_started).set()
        has_other_call.wait(1)
        return buffer

    with Loader(**arguments, collate=partial(collate)) as training_loader:
        has_started.wait(10)
        with Loader(**arguments, seed=5, collate=partial(collate)) as validation_loader:
            check_batches(validation_loader)
        check_batches(training_loader)


def test_new_results_are_collated_ahead(arguments, caplog):
    calls = []

    def collate(rows):
        calls.append(None)
        ids = fill_buffer(np.zeros(8, int), rows)
        tensor = torch.tensor(ids)
        views = [tensor[1:], tensor[:-1], tensor.expand(4, 8), tensor.detach(), ids[1:], ids.T]
        parts = [rows, [row["tags"] for row in rows], rows[0]["array"][1:]]
        return torch.from_numpy(ids.copy()), views, parts, torch.float32, fill_buffer, (1, 2)

    def transform(row):
        return row | {"tags": ["a"], "array": np.zeros(4)}

    with Loader(**arguments, transform=transform, collate=collate) as loader:
        assert len(list(islice(loader, 10))) == 10
        wait_until(lambda: len(calls) > 11)
    assert "could overwrite" not in caplog.text


def test_two_loaders_may_share_a_buffer(arguments):
    buffer = [0] * 8
    arguments = arguments | {"collate": lambda rows: fill_buffer(buffer, rows)}
    with Loader(**arguments) as training_loader:
        batch = next(training_loader)
        with Loader(**arguments, seed=5) as validation_loader:
            wait_until(lambda: validation_loader._run.delivery.step_queue._entries)
            assert batch.collated == batch.row_ids
            check_batches(validation_loader)
        check_batches(training_loader)


def test_another_loader_may_use_the_buffer_before_the_first_step(arguments):
    buffer = [0] * 8
    arguments = arguments | {"collate": lambda rows: fill_buffer(buffer, rows)}
    with Loader(**arguments) as training_loader:
        wait_until(lambda: training_loader._run.delivery.step_queue._entries)
        with Loader(**arguments, seed=5) as validation_loader:
            check_batches(validation_loader)
        check_batches(training_loader)


def test_pool_may_wait_until_a_tensor_is_freed(arguments, monkeypatch):
    monkeypatch.setattr("exactstream.pipeline.collation._TRIAL_CALL_SECONDS", 0.1, raising=False)
    pool = queue.SimpleQueue()
    for _ in range(3):
        pool.put(np.zeros(8, int))

    def collate(rows):
        buffer = fill_buffer(pool.get(timeout=30), rows)
        weakref.finalize(tensor := torch.from_numpy(buffer), pool.put, buffer)
        return tensor

    with Loader(**arguments, collate=collate) as loader:
        check_batches(loader)


def validate_with_shared_pool(arguments, buffer_count, step, timeout_seconds):
    """Read a second loader once the first, at `step`, holds all buffers."""
    pool = queue.SimpleQueue()
    for _ in range(buffer_count):
        pool.put(np.zeros(8, int))

    def collate(rows, timeout_seconds=120):
        buffer = fill_buffer(pool.get(timeout=timeout_seconds), rows)
        weakref.finalize(tensor := torch.from_numpy(buffer), pool.put, buffer)
        return tensor

    with Loader(**arguments, collate=collate) as loader:
        batch = next(batch for batch in loader if batch.step == step)
        wait_until(pool.empty)
        collate_validation = partial(collate, timeout_seconds=timeout_seconds)
        with Loader(**arguments, collate=collate_validation) as validation_loader:
            assert all(other.collated.tolist() == other.row_ids for other in validation_loader)
        assert batch.collated.tolist() == batch.row_ids
        check_batches(loader)


def test_second_loader_gets_the_buffers_that_a_trial_keeps(arguments, monkeypatch):
    monkeypatch.setattr("exactstream.pipeline.collation._TRIAL_CALL_SECONDS", 2)
    validate_with_shared_pool(arguments, buffer_count=5, step=4, timeout_seconds=30)


@pytest.mark.xfail(strict=True, raises=TransformError, reason="queued steps hold the buffers")
def test_second_loader_gets_the_buffers_of_steps_that_are_collated_ahead(arguments):
    validate_with_shared_pool(arguments, buffer_count=10, step=8, timeout_seconds=1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each loader has its own addresses")
def test_second_loader_spares_the_batches_in_a_long_ring(arguments):
    ring = itertools.cycle(np.zeros((2 * STEP_COUNT, 8), int))
    arguments = arguments | {"collate": lambda r: torch.from_numpy(fill_buffer(next(ring), r))}
    with suppress(TransformError), Loader(**arguments) as loader:
        batch = next(islice(loader, STEP_COUNT - 1, None))
        for _ in range(2):
            with Loader(**arguments, seed=1) as validation_loader:
                list(validation_loader)
        assert batch.collated.tolist() == batch.row_ids


def test_skipped_steps_do_not_overwrite_the_batch_before_them(arguments, tmp_path):
    buffer, arguments = [0] * 8, arguments | {"checkpoint_location": tmp_path}
    with Loader(**arguments) as loader:
        checkpoint = loader.save_checkpoint().result()
    roll_back_to_checkpoint(tmp_path, checkpoint.checkpoint_id, skip_steps=range(3, 6))
    for _ in range(2):  # Only the first run replays the skip.
        with Loader(**arguments, collate=lambda rows: fill_buffer(buffer, rows)) as loader:
            assert check_batches(loader)[:4] == [0, 1, 2, 6]


@pytest.mark.parametrize("transform", [None, TransformFactory(lambda: dict)])
@pytest.mark.parametrize("failed_step", [0, 3, STEP_COUNT - 1])
def test_step_for_which_collate_raises_can_be_skipped(arguments, tmp_path, transform, failed_step):
    with Loader(**arguments) as loader:
        failed_ids = list(loader)[failed_step].row_ids

    def collate(rows):
        if (row_ids := [row["id"] for row in rows]) == failed_ids:
            raise ValueError
        return row_ids

    arguments = arguments | {"checkpoint_location": tmp_path, "transform": transform}
    with Loader(**arguments, collate=collate) as loader:
        checkpoint = loader.save_checkpoint().result()
        with pytest.raises(TransformError, match=f"at step {failed_step},"):
            list(loader)
        assert loader.save_checkpoint().result().step == failed_step
    skip_steps = range(failed_step, failed_step + 1)
    roll_back_to_checkpoint(tmp_path, checkpoint.checkpoint_id, skip_steps=skip_steps)
    for _ in range(2):  # Only the first run replays the skip.
        with Loader(**arguments, collate=collate) as loader:
            steps = [batch.step for batch in loader if batch.collated == batch.row_ids]
        assert steps == [step for step in range(STEP_COUNT) if step != failed_step]


def test_reused_buffer_may_overwrite_a_batch_of_a_replaced_pipeline(arguments, tmp_path):
    buffer, arguments = np.zeros(8, int), arguments | {"checkpoint_location": tmp_path}
    with Loader(**arguments) as loader:
        states = [loader.state_dict() for _ in islice(loader, 2)]
    arguments["collate"] = lambda rows: torch.from_numpy(fill_buffer(buffer, rows))
    with Loader(**arguments) as loader:
        wait_until(buffer.any)
        loader.load_state_dict(states[0])
        assert check_batches(loader) == list(range(1, STEP_COUNT))


def test_error_of_a_deferred_call_consumes_no_step(arguments, tmp_path):
    buffer, call_indices = [0] * 8, itertools.count()

    def collate(rows):
        assert next(call_indices) != 3
        return fill_buffer(buffer, rows)

    with Loader(**arguments, checkpoint_location=tmp_path, collate=collate) as loader:
        assert len(list(islice(loader, 3))) == 3
        for _ in range(2):
            with pytest.raises(TransformError, match=r"collate raised AssertionError.* at step 3"):
                next(loader)
        assert loader.save_checkpoint().result().step == 3


@pytest.mark.parametrize("view_name", ["array", "from_numpy"])
def test_batch_that_is_overwritten_before_its_first_use_raises(arguments, view_name):
    buffer, create_view = np.zeros(8, int), VIEWS[view_name]
    with Loader(**arguments, collate=lambda rows: create_view(fill_buffer(buffer, rows))) as loader:
        first_batch, second_batch = islice(loader, 2)
    assert second_batch.collated.tolist() == second_batch.row_ids
    with pytest.raises(TransformError, match="a batch that was read ahead"):
        _ = first_batch.collated
    with Loader(**arguments, collate=lambda rows: [create_view(buffer), *rows]) as loader:
        assert all(batch.collated[1:] == batch.rows for batch in list(loader))


def test_batch_may_be_modified_while_another_thread_reads_ahead(arguments):
    batches = []

    def collate(rows):
        if batches:  # This stands for the training thread.
            batches[-1].collated.pop("ids")
        return {"ids": torch.from_numpy(fill_buffer(np.zeros(8, int), rows))}

    with Loader(**arguments, collate=collate) as loader:
        earlier_batch = next(loader)
        batches.append(next(loader))
        next(loader)
    assert earlier_batch.collated["ids"].tolist() == earlier_batch.row_ids


@pytest.mark.parametrize("buffer_name", [*BUFFERS, "from_numpy"])
def test_microbatches_of_one_step_cannot_share_a_buffer(arguments, buffer_name):
    buffer, constant = BUFFERS.get(buffer_name, BUFFERS["strided"])(), torch.ones(8)

    def read_batches(convert_buffer):
        def collate(rows):
            return convert_buffer(fill_buffer(buffer, rows)), constant[:4]

        collator = MicrobatchCollator(collate, microbatch_size=4, padding_row={"id": 0})
        with Loader(**arguments, collate=collator) as loader:
            yield from loader

    with pytest.raises(TransformError, match="collate has overwritten an array"):
        next(read_batches(VIEWS.get(buffer_name, VIEWS["array"])))
    for batch in read_batches(lambda buffer: list(map(int, buffer))):
        assert all(part.collated[0][:4] == part.row_ids for part in batch.iterate_microbatches())


def test_late_reuse_of_foreign_memory_raises(arguments):
    get_buffer, calls, may_continue = cache(lambda _: np.zeros(8, int)), [], threading.Event()

    def collate(rows):
        calls.append(None)
        assert len(calls) < 10 or may_continue.wait(60)
        return torch.from_numpy(fill_buffer(get_buffer(min(len(calls), 12)), rows))

    with Loader(**arguments, collate=collate) as loader:
        batches = list(islice(loader, 9))
        may_continue.set()
        wait_until(lambda: loader._resources.collator.error)
        with pytest.raises(TransformError, match="the batch of step 11, at step 12"):
            next(loader)
    assert all(batch.collated.tolist() == batch.row_ids for batch in batches)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the reuse shows only after the call")
def test_late_reuse_of_foreign_memory_spares_the_current_batch(arguments):
    get_buffer, calls, may_continue = cache(lambda _: np.zeros(8, int)), [], threading.Event()

    def collate(rows):
        calls.append(None)
        assert len(calls) < 13 or may_continue.wait(60)
        return torch.from_numpy(fill_buffer(get_buffer(min(len(calls), 12)), rows))

    with Loader(**arguments, collate=collate) as loader:
        *_, batch = islice(loader, 12)
        may_continue.set()
        wait_until(lambda: loader._resources.collator.error)
        assert batch.collated.tolist() == batch.row_ids


@pytest.mark.parametrize(
    "first_reuse_index",
    [
        0,
        pytest.param(
            5,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="later inspections are shallow"
            ),
        ),
    ],
)
def test_collate_may_reuse_the_items_of_a_long_list(arguments, first_reuse_index):
    buffer, call_indices = [0] * 8, itertools.count()

    def collate(rows):
        return 9 * [
            fill_buffer(buffer if next(call_indices) >= first_reuse_index else [0] * 8, rows)
        ]

    with Loader(**arguments, collate=collate) as loader:
        check_batches(loader, lambda collated: collated[0])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a digest omits a callable's state")
def test_batch_that_is_read_ahead_keeps_the_buffer_of_its_callable(arguments):
    buffer = [0] * 8
    with Loader(
        **arguments, collate=lambda rows: partial(list, fill_buffer(buffer, rows))
    ) as loader:
        batch, _ = islice(loader, 2)
    with suppress(TransformError):
        assert batch.collated() == batch.row_ids
