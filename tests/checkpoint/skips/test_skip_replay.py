"""The first run after a rollback finds the skipped rows in the step log, or by a replay."""

import json
import random
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import chain, islice

import pytest
import zstandard

from exactstream import (
    Loader,
    LoaderOptions,
    PrefetchOptions,
    Source,
    TransformOptions,
    build_index,
)
from exactstream.errors import ConfigurationError, DataError, TransformError
from exactstream.pipeline.step_queue import StepQueue
from tests.support.loader_jobs import create_corpus
from tests.support.progress import save_progress
from tests.support.skip_jobs import (
    expire_checkpoints,
    list_row_ids,
    roll_back_finished_job,
    run_steps,
    skip_steps,
)


@pytest.mark.usefixtures("with_and_without_step_log")
def test_an_unchanged_run_transforms_each_row_once(arguments):
    def count_row(row):
        counts[row["id"]] += 1

    counts, options = Counter(), LoaderOptions(transform=TransformOptions(process_count=0))
    arguments |= {"transform": count_row, "options": options}
    _, checkpoint = run_steps(arguments, 2)
    counts.clear()
    original, _ = run_steps(arguments)
    expected_counts = {row_id: counts[row_id] for row_id in list_row_ids(original, range(9, 99))}
    skip_steps(arguments, checkpoint, range(6, 9))
    counts.clear()
    run_steps(arguments)
    assert {row_id: counts[row_id] for row_id in expected_counts} == expected_counts


@pytest.mark.parametrize("read_only", [False, True])
@pytest.mark.usefixtures("without_step_log")
def test_replayed_steps_beyond_max_bytes_are_read_again(arguments, read_only):
    original = roll_back_finished_job(arguments, range(20, 22))
    options = LoaderOptions(prefetch=PrefetchOptions(max_bytes=1000))
    with Loader(**arguments, options=options, read_only=read_only) as loader:
        steps = {batch.step: batch.row_ids for batch in loader}
    assert steps == {step: ids for step, ids in original.items() if step not in (20, 21)}
    assert (arguments["checkpoint_location"] / "skipped-rows").exists() != read_only


@pytest.mark.parametrize(("world_size", "replica_count"), [(9, 1), (2, 2)])
@pytest.mark.parametrize("batch_size", [16, 20])
@pytest.mark.usefixtures("with_and_without_step_log")
def test_replay_with_a_coordinator_process_or_replicas(
    arguments, world_size, replica_count, batch_size
):
    def run_worker(worker):
        replica_index, rank = divmod(worker, world_size)
        topology = {"rank": rank, "replica_index": replica_index, "replica_count": replica_count}
        with Loader(**arguments | topology, world_size=world_size) as loader:
            row_ids = [row_id for batch in loader for row_id in batch.row_ids]
            save_progress(loader).result()
        return row_ids

    expected = list_row_ids(roll_back_finished_job(arguments, range(6, 9)), range(6, 9))
    arguments["global_batch_size"] = batch_size
    with ThreadPoolExecutor(world_size * replica_count) as executor:
        results = executor.map(run_worker, range(world_size * replica_count))
    assert sorted(chain(*results)) == sorted(expected * replica_count)


@pytest.mark.usefixtures("without_step_log")
def test_after_the_first_run_the_file_and_the_transform_can_go(tmp_path, arguments):
    index_location = create_corpus(tmp_path, 600)
    arguments |= {"index_location": index_location, "transform": dict}
    original = roll_back_finished_job(arguments, range(20, 24))
    changes = {"transform": str, "transform_version": "2", "accepted_transform_versions": [None]}
    with pytest.raises(ConfigurationError, match=r"20:24 by replaying .* transform_version=None"):
        run_steps(arguments, **changes)
    path = tmp_path / "data" / "shard-000.jsonl"
    source = Source(index_location, excluded_paths=[path.name])
    backup_path = path.rename(tmp_path / "backup")
    with pytest.raises(DataError, match="Restore them for one start"):
        run_steps(arguments, index_location=source)
    backup_path.rename(path)
    with Loader(**arguments):  # It saves no checkpoint.
        path.unlink()
    steps, _ = run_steps(arguments, index_location=source, **changes)
    assert list_row_ids(steps) == [i for i in list_row_ids(original, range(20, 24)) if i >= 200]


@pytest.mark.usefixtures("with_and_without_step_log")
def test_the_replay_reads_the_copy_of_a_deleted_file(tmp_path, arguments):
    (tmp_path / "data").mkdir()
    for number in range(3):
        rows = ({"text": random.Random(i).randbytes(150).hex()} for i in range(number, 3000, 3))
        data = zstandard.compress("\n".join(map(json.dumps, rows)).encode())
        (tmp_path / "data" / f"{number}.jsonl.zst").write_bytes(data)
    build_index(tmp_path / "data", tmp_path / "index")
    arguments["index_location"] = tmp_path / "index"
    original = roll_back_finished_job(arguments, range(20, 24))
    (tmp_path / "data" / "0.jsonl.zst").unlink()
    source = Source(tmp_path / "index", excluded_paths=["0.jsonl.zst"])
    steps, _ = run_steps(arguments, index_location=source)
    assert list_row_ids(steps) == [i for i in list_row_ids(original, range(20, 24)) if i >= 1000]


@pytest.mark.parametrize(
    "change",
    [{"columns": ["text"]}, {"filter": lambda row: "text" in row}],
    ids=["columns", "filter"],
)
@pytest.mark.usefixtures("with_and_without_step_log")
def test_the_replay_ignores_new_columns_and_filters(tmp_path, arguments, change):
    index_location = create_corpus(
        tmp_path, 600, create_row=lambda i: {"text": ""} if i % 9 else {}
    )
    arguments["index_location"] = index_location
    original = roll_back_finished_job(arguments, range(20, 24))
    steps, _ = run_steps(arguments, index_location=Source(index_location, **change))
    assert list_row_ids(steps) == [i for i in list_row_ids(original, range(20, 24)) if i % 9]


@pytest.mark.usefixtures("without_step_log")
def test_an_error_in_a_skipped_step_does_not_consume_the_batch_before_it(arguments, monkeypatch):
    def fail_step(queue, entry, add_step=StepQueue.add_step):
        if entry.step.row_ids[0] == steps[6][0]:
            raise TransformError("injected")
        add_step(queue, entry)

    _, checkpoint = run_steps(arguments, 2)
    steps, _ = run_steps(arguments)
    skip_steps(arguments, checkpoint, range(5, 8))
    with monkeypatch.context() as patch:
        patch.setattr(StepQueue, "add_step", fail_step)
        with pytest.raises(TransformError):  # In the replay, before the first batch.
            run_steps(arguments, 0)
    run_steps(arguments, 0)
    monkeypatch.setattr(StepQueue, "add_step", fail_step)
    with Loader(**arguments) as loader:
        assert [batch.step for batch in islice(loader, 2)] == [2, 3]
        with pytest.raises(TransformError):
            next(loader)
        assert save_progress(loader).result().step == 4


@pytest.mark.parametrize("empty_run_versions", [["v1"], ["v2"], ["v2", "v1"]])
@pytest.mark.parametrize("first_step_count", [2, None])
@pytest.mark.usefixtures("without_step_log")
def test_the_replay_needs_no_transform_of_a_run_without_rows(
    arguments, first_step_count, empty_run_versions
):
    arguments |= {"transform": len, "accepted_transform_versions": ["v1", "v2"]}
    _, checkpoint = run_steps(arguments, first_step_count, transform_version="v1")
    expired = [run_steps(arguments, 0, transform_version=v)[1] for v in empty_run_versions]
    arguments |= {"transform_version": "v3", "epoch_count": 2}
    original, _ = run_steps(arguments)
    expire_checkpoints(arguments, [entry.checkpoint_id for entry in expired])
    step = checkpoint.step + 1
    skip_steps(arguments, checkpoint, range(step, step + 1))
    assert list_row_ids(run_steps(arguments)[0]) == list_row_ids(original, [step])
