"""The row cache: a resume uses it, and gives the same batches and checkpoints without it."""

import random
import shutil
import threading
from itertools import islice

import pytest

from exactstream import (
    Loader,
    LoaderOptions,
    PackingOptions,
    PrefetchOptions,
    Source,
    TransformOptions,
    fork_checkpoint,
    iterate_bad_rows,
    list_checkpoints,
    roll_back_to_checkpoint,
)
from exactstream.checkpoint.log import read_last_record
from exactstream.checkpoint.manifest import read_manifest
from exactstream.checkpoint.row_cache import MAX_ROUND_COUNT
from exactstream.errors import DataError, RunSupersededError, TransformError
from exactstream.pipeline.row_cache import writer
from exactstream.storage import open_store
from exactstream.storage.posix import PosixStore
from tests.support.loader_jobs import create_corpus, run_ranks, wait_until

CACHED = LoaderOptions(prefetch=PrefetchOptions(row_cache=True))
UNCACHED = LoaderOptions(prefetch=PrefetchOptions(row_cache=False))
# For tests that patch the writer.
IN_PROCESS = LoaderOptions(prefetch=CACHED.prefetch, transform=TransformOptions(process_count=0))
PACKING = PackingOptions(32, 0)


def tokenize_row(row):
    if row.get("is_bad"):
        raise ValueError("bad row")
    length = 400 if row["id"] % 41 == 7 else row["id"] * 7 % 53
    return [row["id"] * 300 + offset for offset in range(length)]


def describe_batch(batch):
    rows = [
        (row.token_ids.tolist(), row.row_ids) if hasattr(row, "token_ids") else row
        for row in batch.rows
    ]
    fields = (batch.split_ids, batch.source_names, batch.source_epochs, batch.row_ids, rows)
    return [(batch.step, *item) for item in zip(*fields, strict=True)]


def consume_steps(loader, step_count, prefetched_count=0):
    """Take `step_count` steps, wait for `prefetched_count` more, and save a checkpoint."""
    items = [item for batch in islice(loader, step_count) for item in describe_batch(batch)]
    wait_until(lambda: loader.get_metrics().queued_batch_count >= prefetched_count)
    loader.save_checkpoint().result()
    return items


def run_job(world_size, step_count, prefetched_count=0, **arguments):
    def consume(loader):
        return consume_steps(loader, step_count, prefetched_count)

    items = [item for items in run_ranks(world_size, consume, **arguments) for item in items]
    return sorted(items, key=lambda item: item[:2])


def list_cache_files(location, kind="*"):
    return sorted(location.glob(f"row-cache/{kind}/[0-9]*"))


def describe_location(location):
    store = open_store(location)
    state = read_manifest(store, read_last_record(store).latest).state
    bad_rows = sorted(map(repr, iterate_bad_rows(location)))
    return state.slot, state.cursors, state.split_tables, state.token_ranges, bad_rows


def damage_cache(location, generator):
    paths = list_cache_files(location)
    contents = [path.read_bytes() for path in paths]
    for path, data in zip(paths, contents, strict=True):
        offset = generator.randrange(len(data))
        flipped = data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :]
        damaged = generator.choice([None, data[:offset], flipped, generator.choice(contents)])
        if generator.random() < (0.6 if path.parent.name == "rows" else 0.2):
            path.unlink() if damaged is None else path.write_bytes(damaged)


@pytest.fixture(scope="module")
def source_indexes(tmp_path_factory):
    def create_source(row_count):
        directory, bad_ids = tmp_path_factory.mktemp("source"), range(3, row_count, 37)
        return create_corpus(directory, row_count, bad_ids, 3, lambda i: {"is_bad": i % 29 == 11})

    return {"web": create_source(500), "code": create_source(90), "wiki": create_source(14)}


@pytest.fixture
def job(tmp_path):
    """The arguments of a job without bad rows, whose data files a test may delete."""
    return {
        "index_location": create_corpus(tmp_path / "corpus", 3000),
        "global_batch_size": 8,
        "split_count": 8,
        "checkpoint_location": tmp_path / "checkpoints",
        "options": CACHED,
    }


@pytest.mark.parametrize("seed", range(24))
def test_random_history_equals_that_without_a_cache(source_indexes, tmp_path, seed):
    """Resizes, rollbacks, damage and new settings, across rebalances, tails and epochs."""
    generator = random.Random(seed)
    is_mixture, is_packed = seed % 2, seed % 4 > 1
    locations = {tmp_path / "cached": CACHED, tmp_path / "uncached": UNCACHED}
    common = {"transform": tokenize_row, "split_count": generator.choice([4, 8, 12])}
    for _ in range(5):
        sources = Source(source_indexes["code"], epoch_count=None)
        if is_mixture:
            sources = {
                name: Source(index, generator.choice([1] * 7 + [3]), epoch_count=None)
                for name, index in source_indexes.items()
            }
        arguments = common | {
            "index_location": sources,
            "global_batch_size": generator.choice([8, 8, 5, 12]),
            "packing": PackingOptions(generator.choice([32, 32, 32, 50]), 0) if is_packed else None,
        }
        shape = (generator.randint(1, 3), generator.randint(3, 14), 3)
        cached, uncached = (
            run_job(*shape, checkpoint_location=location, options=options, **arguments)
            for location, options in locations.items()
        )
        assert cached == uncached
        assert describe_location(tmp_path / "cached") == describe_location(tmp_path / "uncached")
        assert list_cache_files(tmp_path / "cached", "heads")
        if generator.random() < 0.4:
            damage_cache(tmp_path / "cached", generator)
        if generator.random() < 0.2:
            for location in locations:
                roll_back_to_checkpoint(location, list_checkpoints(location)[-2:][0].checkpoint_id)
    assert not list_cache_files(tmp_path / "uncached")


@pytest.mark.parametrize(("old_size", "new_size"), [(3, 1), (1, 4), (4, 3)])
def test_resume_needs_no_data_file_for_its_first_steps(job, tmp_path, old_size, new_size):
    expected = run_job(1, 32, **job | {"checkpoint_location": tmp_path / "other"})
    items = run_job(old_size, 20, 16, **job)
    shutil.rmtree(tmp_path / "corpus" / "data")
    (tmp_path / "corpus" / "data").mkdir()
    assert items + run_job(new_size, 12, **job) == expected
    with pytest.raises(DataError):
        run_job(1, 1, **job | {"options": UNCACHED})


def test_resume_does_not_transform_cached_tokens_again(job, tmp_path):
    def log_and_tokenize(row):
        (tmp_path / f"call-{row['id']}").touch()
        return tokenize_row(row)

    run_job(2, 20, 16, transform=log_and_tokenize, packing=PACKING, **job)
    for path in tmp_path.glob("call-*"):
        path.unlink()
    items = run_job(1, 12, transform=log_and_tokenize, packing=PACKING, **job)
    row_ids = {row_id for *_, (_, row_ids) in items for row_id in row_ids if row_id >= 256}
    assert len(row_ids) > 50  # The first 256 rows can belong to the auditor's sample.
    assert sum((tmp_path / f"call-{row_id}").exists() for row_id in row_ids) <= 2  # Check rows.


def test_cached_rows_are_those_before_the_transform(job):
    run_job(1, 20, 16, transform=lambda row: row.pop("id"), **job)
    items = run_job(2, 5, transform=lambda row: -row["id"], **job)
    assert [row for *_, row in items] == [-row_id for *_, row_id, _ in items]


def test_cached_row_that_now_fails_is_listed_with_its_file(job, tmp_path):
    expected = run_job(1, 22, **job | {"checkpoint_location": tmp_path / "other"})
    bad_id = max(row_id for step, *_, row_id, _ in expected if step == 21)
    run_job(1, 20, 16, transform=lambda row: 1, **job)
    run_job(1, 5, transform=lambda row: 1 / (row["id"] - bad_id), **job)
    (row,) = iterate_bad_rows(job["checkpoint_location"])
    assert (row.path, row.row_index) == (f"shard-{bad_id // 1000:03d}.jsonl", bad_id % 1000)


@pytest.mark.parametrize("changed_part", ["file", "closure"])
def test_tokens_of_another_transform_are_never_delivered(job, tmp_path, changed_part):
    """No row is partly delivered, and the auditor's sample, the first 32 rows, does not change.

    A check row reveals the changed file. The changed set spares the check row.
    """

    def create_transform(changed_ids):
        return lambda row: [1 + (row["id"] >= 32 and (row["id"] in changed_ids or path.exists()))]

    path, changed_ids = tmp_path / "vocabulary", set(range(32, 3000))
    job |= {"packing": PackingOptions(1, None)}
    items = run_job(1, 20, 16, transform=create_transform(set()), **job)
    changed_ids -= {row_id for *_, row_id, _ in items}
    if changed_part == "file":
        path.touch()
        changed_ids.clear()
    with Loader(transform=create_transform(changed_ids), **job) as loader:
        rows = [row for batch in islice(loader, 10) for row in batch.rows]
    assert {row.token_ids[0] for row in rows if row.row_ids[0] >= 32} == {2}
    with pytest.raises(TransformError):
        run_job(1, 5, transform=lambda row: [3], **job)


def test_other_columns_ignore_and_delete_the_cache(job, tmp_path):
    job["index_location"] = create_corpus(tmp_path / "wide", 3000, create_row=lambda _: {"x": [1]})
    run_job(2, 20, 16, **job)
    options = LoaderOptions(prefetch=CACHED.prefetch, lists_as_numpy=True)
    with Loader(**job | {"options": options}) as loader:
        assert all(hasattr(row["x"], "dtype") for row in next(loader).rows)
    assert list_cache_files(job["checkpoint_location"])
    with Loader(columns=["x"], **job) as loader:
        assert next(loader).rows == [{"x": [1]}] * 8
    assert not list_cache_files(job["checkpoint_location"])


def test_earlier_state_and_fork_resume_exactly(job, tmp_path, monkeypatch):
    monkeypatch.setattr(writer, "_INTERVAL_SECONDS", 0)
    job["options"], location = IN_PROCESS, job["checkpoint_location"]
    with Loader(**job) as loader:
        consume_steps(loader, 20, 16)
        state = loader.state_dict()
        wait_until(lambda: list_cache_files(location, "rows"))
        expected = consume_steps(loader, 100, 16)[: 8 * 12]
    fork_checkpoint(location, state["checkpoint_id"], tmp_path / "fork")
    with Loader(**job | {"checkpoint_location": tmp_path / "fork"}) as loader:
        loader.load_state_dict(state)
        assert consume_steps(loader, 12) == expected
    for path in (tmp_path / "corpus" / "data").iterdir():
        path.unlink()
    with Loader(**job) as loader:
        loader.load_state_dict(state)
        assert consume_steps(loader, 12) == expected


def test_frequent_checkpoints_write_each_row_once_and_keep_few_objects(job, monkeypatch):
    written_counts, write_object = [], PosixStore.write_object

    def count_and_write(store, name, data):
        write_object(store, name, data)
        if name.startswith("row-cache/rows/"):
            written_counts.append(len(data))

    monkeypatch.setattr(writer, "_INTERVAL_SECONDS", 0)
    monkeypatch.setattr(PosixStore, "write_object", count_and_write)
    location, generator = job["checkpoint_location"], random.Random(0)
    job["index_location"] = create_corpus(
        location.parent / "noise", 3000, create_row=lambda _: {"x": generator.randbytes(500).hex()}
    )
    with Loader(**job | {"options": IN_PROCESS}) as loader:
        for _ in range(40):
            consume_steps(loader, 4, 16)
    assert 160 * 8 * 500 / 2 < sum(written_counts) < (160 + MAX_ROUND_COUNT) * 8 * 600
    assert len(list_cache_files(location, "heads")) == 3
    assert len(list_cache_files(location, "rows")) <= MAX_ROUND_COUNT / 4 + 3
    for _ in range(3):
        run_job(2, 4, 4, **job)
    assert len({path.name.split("-")[0] for path in list_cache_files(location)}) == 2


@pytest.mark.parametrize("fault", ["error", "hang"])
def test_commits_do_not_wait_for_the_cache(job, monkeypatch, fault):
    has_started, is_released = threading.Event(), threading.Event()
    write_object = PosixStore.write_object

    def write_or_fail(store, name, data):
        if not name.startswith("row-cache/"):
            return write_object(store, name, data)
        has_started.set()
        if fault == "hang":
            is_released.wait()
        raise OSError("injected")

    monkeypatch.setattr(PosixStore, "write_object", write_or_fail)
    with Loader(**job | {"options": IN_PROCESS}) as loader:
        for _ in range(4):
            consume_steps(loader, 5, 8)
            assert has_started.wait(60)
        is_released.set()
    assert [c.step for c in list_checkpoints(job["checkpoint_location"])] == [5, 10, 15, 20]
    assert run_job(2, 1, **job)[0][0] == 20


def test_superseded_run_leaves_the_newer_cache_unchanged(job):
    location = job["checkpoint_location"]
    with Loader(**job) as old_loader:
        consume_steps(old_loader, 5, 8)
        run_job(1, 20, 16, supersede=True, **job)
        prefix = f"{list_checkpoints(location)[-1].run_number}-"
        paths = [path for path in list_cache_files(location) if path.name.startswith(prefix)]
        contents = [path.read_bytes() for path in paths]
        with pytest.raises(RunSupersededError):
            consume_steps(old_loader, 20)
    assert len(paths) >= 2
    assert [path.read_bytes() for path in paths] == contents


def test_local_data_is_not_cached_by_default(job, monkeypatch):
    monkeypatch.setattr(PosixStore, "has_high_latency", False)  # A busy machine's disk is slow.
    run_job(2, 20, 4, **job | {"options": LoaderOptions()})
    assert not (job["checkpoint_location"] / "row-cache").exists()
