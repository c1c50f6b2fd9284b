"""A `collate` that reuses its buffers gives the right batches, in the background too."""

import array
import ctypes
import itertools
import queue
import threading
import time
import weakref
from collections import deque
from functools import partial
from itertools import islice
from types import SimpleNamespace

import numpy as np
import pyarrow
import pytest

from exactstream import Loader, MicrobatchCollator, TransformFactory, roll_back_to_checkpoint
from exactstream.errors import TransformError
from tests.support.loader_jobs import create_corpus, wait_until
from tests.support.progress import save_progress, save_state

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


@pytest.fixture(params=["callable", "factory"])
def declare(request):
    """Return a function that makes a `collate` run inside `next()` or in the background."""
    if request.param == "callable":
        return lambda collate: collate
    return lambda collate: TransformFactory(lambda: collate)


def fill_buffer(buffer, rows):
    for index, row in enumerate(rows):
        buffer[index] = row["id"]
    return buffer


def check_batches(loader, get_ids=lambda collated: collated):
    """Read each batch after all later ones have been collated. Return the step numbers."""
    batches = list(loader)
    for batch in batches:
        assert list(map(int, get_ids(batch.collated))) == batch.row_ids
    return [batch.step for batch in batches]


@pytest.mark.parametrize("buffer_count", [1, 12])
@pytest.mark.parametrize("view_name", VIEWS)
def test_collate_may_return_views_of_reused_arrays(arguments, declare, view_name, buffer_count):
    buffers = itertools.cycle([np.zeros(8, int) for _ in range(buffer_count)])

    def collate(rows):
        return {"ids": VIEWS[view_name](fill_buffer(next(buffers), rows))}

    with Loader(**arguments, collate=declare(collate)) as loader:
        assert len(check_batches(loader, lambda collated: collated["ids"])) == STEP_COUNT


@pytest.mark.parametrize("transform", [None, dict])
@pytest.mark.parametrize("buffer_name", BUFFERS)
def test_collate_may_start_to_reuse_a_buffer_at_a_later_step(
    arguments, declare, buffer_name, transform
):
    create_buffer, thread_ids = BUFFERS[buffer_name], []
    buffer = create_buffer()

    def collate(rows):
        thread_ids.append(threading.get_ident())
        return SimpleNamespace(
            ids=fill_buffer(buffer if thread_ids[20:] else create_buffer(), rows)
        )

    with Loader(**arguments, transform=transform, collate=declare(collate)) as loader:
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
def test_collate_may_wrap_a_reused_tensor(arguments, declare, wrap_buffer, get_ids):
    buffer = torch.zeros(8)
    with Loader(
        **arguments, collate=declare(lambda r: wrap_buffer(fill_buffer(buffer, r)))
    ) as loader:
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


@pytest.mark.parametrize("buffer_count", [1, 2 * STEP_COUNT])
def test_two_loaders_may_share_buffers_through_different_functions(arguments, buffer_count):
    ring = itertools.cycle(np.zeros((buffer_count, 8), int))

    def collate(rows):
        return torch.from_numpy(fill_buffer(next(ring), rows))

    with Loader(**arguments, collate=partial(collate)) as loader:
        batches = list(islice(loader, STEP_COUNT - 1))
        for _ in range(2):
            with Loader(**arguments, seed=5, collate=partial(collate)) as validation_loader:
                check_batches(validation_loader)
        assert len(check_batches([*batches, next(loader)])) == STEP_COUNT


def test_two_loaders_may_share_a_factory_and_its_arguments(arguments):
    def create_collate(buffer):
        def collate(rows):
            fill_buffer(buffer, rows)
            time.sleep(0.002)  # Releases the GIL, as NumPy does.
            return buffer

        return collate

    arguments = arguments | {"collate": TransformFactory(create_collate, [0] * 8)}
    with Loader(**arguments) as loader, Loader(**arguments, seed=5) as other_loader:
        check_batches(itertools.chain(*zip(loader, other_loader, strict=True)))


def test_two_loaders_may_wait_for_the_buffer_of_one_pool(arguments, declare):
    pool = queue.SimpleQueue()
    pool.put(np.zeros(8, int))

    def collate(rows):
        buffer = fill_buffer(pool.get(timeout=30), rows)
        weakref.finalize(tensor := torch.from_numpy(buffer), pool.put, buffer)
        return tensor

    with Loader(**arguments, collate=declare(collate)) as loader:
        batches = list(islice(loader, 9))
        with Loader(**arguments, collate=declare(collate)) as validation_loader:
            check_batches(validation_loader)
        assert len(check_batches([*batches, *loader])) == STEP_COUNT


def test_skipped_steps_do_not_overwrite_the_batch_before_them(arguments, tmp_path):
    buffer, arguments = [0] * 8, arguments | {"checkpoint_location": tmp_path}
    with Loader(**arguments) as loader:
        checkpoint = save_progress(loader).result()
    roll_back_to_checkpoint(tmp_path, checkpoint.checkpoint_id, skip_steps=range(3, 6))
    for _ in range(2):  # Only the first run replays the skip.
        with Loader(**arguments, collate=lambda rows: fill_buffer(buffer, rows)) as loader:
            assert check_batches(loader)[:4] == [0, 1, 2, 6]


@pytest.mark.parametrize("transform", [None, TransformFactory(lambda: dict)])
@pytest.mark.parametrize("failed_step", [0, 3, STEP_COUNT - 1])
def test_step_for_which_collate_raises_can_be_skipped(
    arguments, declare, tmp_path, transform, failed_step
):
    with Loader(**arguments) as loader:
        failed_ids = list(loader)[failed_step].row_ids

    def collate(rows):
        if (row_ids := [row["id"] for row in rows]) == failed_ids:
            raise ValueError
        return row_ids

    arguments = arguments | {"checkpoint_location": tmp_path, "transform": transform}
    with Loader(**arguments, collate=declare(collate)) as loader:
        checkpoint = save_progress(loader).result()
        with pytest.raises(TransformError, match=f"at step {failed_step},"):
            list(loader)
        assert save_progress(loader).result().step == failed_step
    skip_steps = range(failed_step, failed_step + 1)
    roll_back_to_checkpoint(tmp_path, checkpoint.checkpoint_id, skip_steps=skip_steps)
    for _ in range(2):  # Only the first run replays the skip.
        with Loader(**arguments, collate=declare(collate)) as loader:
            steps = [batch.step for batch in loader if batch.collated == batch.row_ids]
        assert steps == [step for step in range(STEP_COUNT) if step != failed_step]


def test_reused_buffer_may_overwrite_a_batch_of_a_replaced_pipeline(arguments, tmp_path):
    buffer, arguments = np.zeros(8, int), arguments | {"checkpoint_location": tmp_path}
    with Loader(**arguments) as loader:
        states = [save_state(loader) for _ in islice(loader, 2)]
    arguments["collate"] = TransformFactory(lambda: partial(fill_buffer, buffer))
    with Loader(**arguments) as loader:
        wait_until(buffer.any)
        loader.load_state_dict(states[0])
        assert check_batches(loader) == list(range(1, STEP_COUNT))


def test_error_of_collate_consumes_no_step(arguments, declare, tmp_path):
    buffer, call_indices = [0] * 8, itertools.count()

    def collate(rows):
        assert next(call_indices) != 3
        return fill_buffer(buffer, rows)

    with Loader(**arguments, checkpoint_location=tmp_path, collate=declare(collate)) as loader:
        assert len(list(islice(loader, 3))) == 3
        for _ in range(2):
            with pytest.raises(TransformError, match=r"collate raised AssertionError.* at step 3"):
                next(loader)
        assert save_progress(loader).result().step == 3


@pytest.mark.parametrize("buffer_name", [*BUFFERS, "from_numpy"])
def test_microbatches_of_one_step_may_share_a_buffer(arguments, declare, buffer_name):
    buffer = BUFFERS.get(buffer_name, BUFFERS["strided"])()

    def collate(rows):
        return VIEWS.get(buffer_name, VIEWS["array"])(fill_buffer(buffer, rows))

    collator = MicrobatchCollator(declare(collate), microbatch_size=4, padding_row={"id": 0})
    with Loader(**arguments, collate=collator) as loader:
        microbatches = [part for batch in loader for part in batch.iterate_microbatches()]
    assert len(microbatches) == 2 * STEP_COUNT
    assert all(list(map(int, part.collated))[:4] == part.row_ids for part in microbatches)


def test_subclass_of_the_microbatch_collator_may_reuse_a_buffer(arguments):
    buffer = [0] * 4

    class BufferCollator(MicrobatchCollator):
        def __call__(self, rows):
            return fill_buffer(buffer, super().__call__(rows))

    collator = BufferCollator(list, microbatch_size=4, padding_row={"id": 0})
    with Loader(**arguments, collate=collator) as loader:
        microbatches = [part for batch in loader for part in batch.iterate_microbatches()]
    assert [i for part in microbatches for i in part.collated] == [
        i for part in microbatches for i in part.row_ids
    ]


@pytest.mark.parametrize("first_reuse_index", [0, 12])
@pytest.mark.parametrize("view_name", ["array", "from_numpy"])
def test_collate_may_start_to_reuse_the_items_of_a_long_list(
    arguments, declare, view_name, first_reuse_index
):
    buffer, call_indices = np.zeros(8, int), itertools.count()

    def collate(rows):
        target = buffer if next(call_indices) >= first_reuse_index else np.zeros(8, int)
        return 9 * [[VIEWS[view_name](fill_buffer(target, rows))]]

    with Loader(**arguments, collate=declare(collate)) as loader:
        check_batches(loader, lambda collated: collated[0][0])


@pytest.mark.parametrize(
    "create_callable",
    [
        lambda ids: partial(list, ids),
        lambda ids: ids.copy,
        lambda ids: lambda: ids,
        lambda ids: lambda default=ids: default,
        lambda ids: lambda *, default=ids: default,
    ],
    ids=["partial", "method", "closure", "default", "keyword_default"],
)
def test_result_may_reach_a_buffer_through_a_callable(arguments, create_callable):
    buffer = [0] * 8
    with Loader(**arguments, collate=lambda r: create_callable(fill_buffer(buffer, r))) as loader:
        check_batches(loader, lambda collated: collated())


@pytest.mark.parametrize(
    "create_result", [lambda r: (row for row in r), lambda _: threading.Lock()]
)
def test_result_that_cannot_be_copied_raises(arguments, declare, create_result):
    with (
        Loader(**arguments, collate=declare(create_result)) as loader,
        pytest.raises(TransformError, match=r"cannot be copied at step 0,.*(generator|lock)' obj"),
    ):
        next(loader)
