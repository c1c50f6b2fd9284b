"""Steps that a rollback skips."""

import json
import random
import shutil
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import chain, islice

import pytest
import zstandard

from exactstream import (
    Loader,
    LoaderOptions,
    PackingOptions,
    PrefetchOptions,
    Source,
    TransformOptions,
    build_index,
    iterate_bad_rows,
    roll_back_to_checkpoint,
)
from exactstream.checkpoint.log import read_records
from exactstream.checkpoint.manifest import read_manifest
from exactstream.errors import ConfigurationError, DamagedCheckpointError, DataError, TransformError
from exactstream.index import open_index
from exactstream.order.state import OmittedSteps
from exactstream.replay import StepReplayer
from exactstream.storage import open_store
from tests.support.loader_jobs import create_corpus, run_ranks
from tests.support.skip_jobs import list_row_ids, roll_back_finished_job, run_steps, skip_steps


@pytest.mark.parametrize("unchanged_step_count", [None, 1])
@pytest.mark.parametrize("order_version", [1, 2, 3])
def test_another_batch_size_withholds_the_same_rows(
    arguments, monkeypatch, order_version, unchanged_step_count
):
    monkeypatch.setattr("exactstream.order.resume.ORDER_VERSION", order_version)
    original = roll_back_finished_job(arguments, range(6, 9))
    steps = run_steps(arguments, unchanged_step_count)[0] if unchanged_step_count else {}
    for step_count in (2, 3, 30, None):
        steps |= run_steps(arguments, step_count, global_batch_size=7)[0]
    assert list_row_ids(steps) == list_row_ids(original, range(6, 9))
    assert list(steps)[:6] == [2, 3, 4, 5, 9, 10]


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
def test_replayed_steps_beyond_max_bytes_are_read_again(arguments, read_only):
    original = roll_back_finished_job(arguments, range(20, 22))
    options = LoaderOptions(prefetch=PrefetchOptions(max_bytes=1000))
    with Loader(**arguments, options=options, read_only=read_only) as loader:
        steps = {batch.step: batch.row_ids for batch in loader}
    assert steps == {step: ids for step, ids in original.items() if step not in (20, 21)}
    assert (arguments["checkpoint_location"] / "skipped-rows").exists() != read_only


@pytest.mark.parametrize(("world_size", "replica_count"), [(9, 1), (2, 2)])
@pytest.mark.parametrize("batch_size", [16, 20])
def test_replay_with_a_coordinator_process_or_replicas(
    arguments, world_size, replica_count, batch_size
):
    def run_worker(worker):
        replica_index, rank = divmod(worker, world_size)
        topology = {"rank": rank, "replica_index": replica_index, "replica_count": replica_count}
        with Loader(**arguments | topology, world_size=world_size) as loader:
            row_ids = [row_id for batch in loader for row_id in batch.row_ids]
            loader.save_checkpoint().result()
        return row_ids

    expected = list_row_ids(roll_back_finished_job(arguments, range(6, 9)), range(6, 9))
    arguments["global_batch_size"] = batch_size
    with ThreadPoolExecutor(world_size * replica_count) as executor:
        results = executor.map(run_worker, range(world_size * replica_count))
    assert sorted(chain(*results)) == sorted(expected * replica_count)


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
def test_the_replay_ignores_new_columns_and_filters(tmp_path, arguments, change):
    index_location = create_corpus(
        tmp_path, 600, create_row=lambda i: {"text": ""} if i % 9 else {}
    )
    arguments["index_location"] = index_location
    original = roll_back_finished_job(arguments, range(20, 24))
    steps, _ = run_steps(arguments, index_location=Source(index_location, **change))
    assert list_row_ids(steps) == [i for i in list_row_ids(original, range(20, 24)) if i % 9]


def test_a_partly_skipped_row_with_other_tokens_is_withheld_completely(arguments):
    def read_packed_row_ids(step_count=None, **changes):
        with Loader(**arguments | changes) as loader:
            batches = list(islice(loader, step_count))
            loader.save_checkpoint()
        return {b.step: {i for row in b.rows for i in row.row_ids} for b in batches}

    packing = PackingOptions(sequence_length=8, separator_token_id=0)
    arguments |= {"transform": lambda row: [1] * 10, "packing": packing, "split_count": 16}
    _, checkpoint = run_steps(arguments, 2)
    original = read_packed_row_ids()
    skip_steps(arguments, checkpoint, range(9, 12))
    read_packed_row_ids(0)
    steps = read_packed_row_ids(
        transform=lambda row: [2] * 7, transform_version="2", accepted_transform_versions=[None]
    )
    skipped_ids = original[9] | original[10] | original[11]
    expected = set(list_row_ids(original)) - skipped_ids - original[2]
    assert set(list_row_ids(steps)) - original[2] == expected


@pytest.mark.parametrize("seed", range(12))
def test_every_row_that_loses_unskipped_tokens_is_listed_once(tmp_path, arguments, seed):
    def count_tokens(step_count=None):
        """Return each step's token count by row ID."""
        with Loader(**arguments) as loader:
            batches = list(islice(loader, step_count))
            loader.save_checkpoint().result()
        return {b.step: Counter(t // 2 for r in b.rows for t in r.token_ids) for b in batches}

    generator = random.Random(seed)
    length, new_length = generator.choice([5, 13, 50]), generator.choice([3, 13, 60])
    arguments |= {
        "index_location": create_corpus(tmp_path / "small", 100),
        "transform": lambda row: [2 * row["id"]] * length,
        "packing": PackingOptions(8, None, padding_token_id=999, split_documents=seed % 4 > 0),
        "global_batch_size": 4,
        "split_count": 8,
    }
    first_step = generator.choice([2, 100 * length // 32 - 6])  # The latter is near the tail.
    counts = sum(count_tokens(first_step).values(), Counter())
    _, checkpoint = run_steps(arguments, 0)
    original = count_tokens()
    skipped_steps = range(start := first_step + generator.randrange(1, 4), start + 2)
    skip_steps(arguments, checkpoint, skipped_steps)
    count_tokens(0)
    counts = sum(map(original.get, skipped_steps), counts)
    arguments |= {
        "transform": lambda row: [2 * row["id"] + 1] * new_length,
        "transform_version": "2",
        "accepted_transform_versions": [None],
    }
    new_counts = sum((count_tokens(2) | count_tokens()).values(), Counter())
    listed = Counter(row.row_id for row in iterate_bad_rows(arguments["checkpoint_location"]))
    for row_id in range(100):
        assert new_counts[row_id] == (0 if counts[row_id] else new_length)
        assert (0 < counts[row_id] < length) <= listed[row_id] <= (counts[row_id] > 0)


def test_a_row_with_other_tokens_in_two_skips_is_listed(tmp_path, arguments):
    arguments |= {
        "index_location": create_corpus(tmp_path / "small", 6),
        "packing": PackingOptions(8, None),
        "global_batch_size": 1,
        "split_count": 1,
        "accepted_transform_versions": ["1", "2"],
    }
    versions = {
        n: {"transform": lambda _, n=n: [n] * 80, "transform_version": str(n)} for n in (1, 2)
    }
    _, checkpoint = run_steps(arguments, 10, **versions[1])
    _, other_branch = run_steps(arguments, 5, **versions[2])
    skip_steps(arguments, checkpoint, None)
    (row_id,) = run_steps(arguments, 5, **versions[1])[0][12]
    skip_steps(arguments, checkpoint, range(11, 12))
    run_steps(arguments, 1, **versions[1])
    skip_steps(arguments, other_branch, None)
    skip_steps(arguments, checkpoint, range(13, 14))
    assert row_id not in list_row_ids(run_steps(arguments, **versions[2])[0])
    assert [row.row_id for row in iterate_bad_rows(arguments["checkpoint_location"])] == [row_id]


def test_a_resume_stops_reading_the_rows_once_the_cursors_have_passed_them(arguments):
    original = roll_back_finished_job(arguments, range(6, 9))
    arguments["global_batch_size"] = 8
    steps = run_steps(arguments, 30)[0] | run_steps(arguments, 1)[0]
    shutil.rmtree(arguments["checkpoint_location"] / "skipped-rows")
    assert list_row_ids(steps | run_steps(arguments)[0]) == list_row_ids(original, range(6, 9))


def test_skips_refer_to_the_branch_that_a_rollback_restored(arguments):
    _, checkpoint = run_steps(arguments, 2)
    original, last_checkpoint = run_steps(arguments)
    skip_steps(arguments, checkpoint, None)
    run_steps(arguments, 9, global_batch_size=5)
    skip_steps(arguments, last_checkpoint, None)
    skip_steps(arguments, checkpoint, range(6, 9))
    assert run_steps(arguments)[0] == {k: ids for k, ids in original.items() if not 6 <= k < 9}


def test_skips_pin_the_build_of_a_source_that_the_checkpoint_lacks(tmp_path, arguments):
    _, checkpoint = run_steps(arguments, 2)
    indexes = {"default": arguments["index_location"], "added": create_corpus(tmp_path, 90)}
    arguments["index_location"] = {name: Source(index) for name, index in indexes.items()}
    original, _ = run_steps(arguments)
    (tmp_path / "data" / "another.jsonl").write_text('{"id": -1}\n')
    build_index(tmp_path / "data", tmp_path / "index")
    skip_steps(arguments, checkpoint, range(6, 9))
    steps, _ = run_steps(arguments, global_batch_size=5)
    assert list_row_ids(steps) == list_row_ids(original, range(6, 9))


def test_a_run_can_omit_a_skipped_source_that_the_checkpoint_lacks(tmp_path, arguments):
    sources = arguments["index_location"] = {"web": Source(arguments["index_location"])}
    _, checkpoint = run_steps(arguments, 2)
    expected = list_row_ids(run_steps(arguments)[0])
    skip_steps(arguments, checkpoint, None)
    other_sources = {
        "code": Source(create_corpus(tmp_path / "code", 200, create_row=lambda _: {"a": 1}))
    }
    run_steps(arguments, index_location=other_sources)
    skip_steps(arguments, checkpoint, range(4, 6))
    run_steps(arguments, 0, index_location=other_sources)
    skip_steps(arguments, checkpoint, None)
    assert list_row_ids(run_steps(arguments, index_location=sources)[0]) == expected


def test_missing_withheld_rows_are_reported(arguments):
    roll_back_finished_job(arguments, range(6, 9))
    run_steps(arguments, 1, global_batch_size=8)
    shutil.rmtree(arguments["checkpoint_location"] / "skipped-rows")
    with pytest.raises(DamagedCheckpointError, match="rows of skip_steps 6:9 but is missing"):
        run_steps(arguments)


def test_a_schedule_can_change_the_batch_size_right_after_the_skips(arguments):
    _, checkpoint = run_steps(arguments, 2)
    steps, _ = run_steps(arguments)
    skip_steps(arguments, checkpoint, range(6, 9))
    resized, _ = run_steps(arguments, global_batch_size={0: 16, 9: 32})
    expected = [row_id for step, ids in steps.items() if not 6 <= step < 9 for row_id in ids]
    assert [row_id for row_ids in resized.values() for row_id in row_ids] == expected
    assert len(resized[9]) == 32


def test_skips_name_the_rows_of_the_run_that_delivered_them(arguments):
    _, checkpoint = run_steps(arguments, 2)
    with Loader(**arguments | {"global_batch_size": 32}) as loader:  # It saves no checkpoint.
        expected = {batch.step: batch.row_ids for batch in loader if batch.step != 5}
    skip_steps(arguments, checkpoint, range(5, 6))
    assert list_row_ids(run_steps(arguments)[0]) == list_row_ids(expected)
    for steps in (range(0), range(5, 6)):  # The last run had no step 5.
        skip_steps(arguments, checkpoint, steps)
    assert run_steps(arguments, global_batch_size=32)[0] == expected


@pytest.mark.parametrize("skipped_steps", [range(3, 4), range(3, 10), range(5, 7), range(9, 12)])
def test_a_rollback_skips_steps_across_changes_of_settings(arguments, skipped_steps):
    _, checkpoint = run_steps(arguments, 2)
    original = run_steps(arguments, 2)[0] | run_steps(arguments, 4, global_batch_size=32)[0]
    original |= run_steps(arguments, global_batch_size=5)[0]
    skip_steps(arguments, checkpoint, skipped_steps)
    assert list_row_ids(run_steps(arguments)[0]) == list_row_ids(original, skipped_steps)
    skip_steps(arguments, checkpoint, range(0))
    assert list_row_ids(run_steps(arguments)[0]) == list_row_ids(original)


@pytest.mark.parametrize("world_size", [1, 3])
@pytest.mark.parametrize(
    ("skips", "expected_last_steps"),
    [
        ([range(10, 36)], [36, 73]),
        ([range(35, 37), range(73, 500)], [34, 72]),
        ([range(30, 34), range(34, 40)], [29, 73]),
        ([range(30, 74)], [29]),
    ],
)
def test_the_last_delivered_batch_ends_the_epoch(arguments, world_size, skips, expected_last_steps):
    def run_loop(loader):
        flags = {}
        for batch in loader:
            flags[batch.step] = batch.is_last_in_epoch
            if batch.step % 10 == 9 or batch.is_last_in_epoch:
                assert loader.save_checkpoint().result().step == batch.step + 1
        return flags

    arguments["epoch_count"] = 2
    _, checkpoint = run_steps(arguments, 2)
    for steps in skips:
        skip_steps(arguments, checkpoint, steps)
    delivered = set(range(2, 74)).difference(*skips)
    expected = {step: step in expected_last_steps for step in delivered}
    assert run_ranks(world_size, run_loop, **arguments) == [expected] * world_size
    assert run_ranks(2, run_loop, **arguments) == [{}, {}]


def test_an_error_in_a_skipped_step_does_not_consume_the_batch_before_it(arguments):
    def collate_rows(rows):
        if rows[0]["id"] == steps[6][0]:
            raise ValueError("injected")

    _, checkpoint = run_steps(arguments, 2)
    steps, _ = run_steps(arguments)
    skip_steps(arguments, checkpoint, range(5, 8))
    with pytest.raises(TransformError):  # In the replay, before the first batch.
        run_steps(arguments, 0, collate=collate_rows)
    run_steps(arguments, 0)
    with Loader(**arguments, collate=collate_rows) as loader:
        assert [batch.step for batch in islice(loader, 2)] == [2, 3]
        with pytest.raises(TransformError):
            next(loader)
        assert loader.save_checkpoint().result().step == 4


@pytest.mark.parametrize("batch_size", [8, 16, 24])
@pytest.mark.parametrize("second_steps", [range(6, 7), range(5, 8), range(3, 10), range(7, 9)])
def test_skips_of_one_step_on_two_branches_withhold_both(
    index_location, tmp_path, second_steps, batch_size
):
    def run_branch(size, step_count):
        job = {"global_batch_size": size, "split_count": 8, "checkpoint_location": tmp_path}
        with Loader(index_location, **job) as loader:
            steps = {batch.step: batch.row_ids for batch in islice(loader, step_count)}
            return steps, loader.save_checkpoint().result().checkpoint_id

    _, base_id = run_branch(8, 2)
    first, first_id = run_branch(8, 10)
    roll_back_to_checkpoint(tmp_path, base_id)
    second, _ = run_branch(16, None)
    roll_back_to_checkpoint(tmp_path, base_id, skip_steps=second_steps)
    roll_back_to_checkpoint(tmp_path, first_id)
    run_branch(8, 2)
    for _ in range(2):  # Repeating a rollback changes nothing.
        roll_back_to_checkpoint(tmp_path, base_id, skip_steps=range(5, 8))
    steps = run_branch(batch_size, 2)[0] | run_branch(batch_size, None)[0]
    skipped_ids = chain(*map(first.get, range(5, 8)), *map(second.get, second_steps))
    assert sorted(chain(*steps.values())) == sorted({*chain(*second.values())} - {*skipped_ids})
    assert set(range(2, 14)) - steps.keys() == {*range(5, 8), *second_steps}


@pytest.fixture
def branches(index_location, tmp_path):
    """Skip steps 5 to 7 with one batch size, and restore a branch that had another."""
    job = {"global_batch_size": 8, "split_count": 8, "checkpoint_location": tmp_path}
    job |= {"index_location": index_location}
    _, base = run_steps(job, 2)
    first_steps, child = run_steps(job, 1, global_batch_size=24)
    restored_steps = first_steps | run_steps(job, global_batch_size=24)[0]
    skip_steps(job, base, None)
    other_steps, _ = run_steps(job)
    skip_steps(job, base, range(5, 8))
    skip_steps(job, child, None)
    return job, base, child, restored_steps, other_steps


def check_remaining_steps(branches, skipped_steps):
    job, _, _, restored_steps, other_steps = branches
    steps = run_steps(job, 2)[0] | run_steps(job)[0]
    expected_ids = {*list_row_ids(other_steps, range(5, 8))}
    expected_ids &= {*list_row_ids(restored_steps, skipped_steps)}
    assert list_row_ids(steps) == sorted(expected_ids)
    assert set(range(2, max(steps))) - steps.keys() == {*range(5, 8), *skipped_steps}


@pytest.mark.parametrize("steps", [range(6, 7), range(4, 9)])
def test_a_repeated_skip_adds_its_rows_to_those_of_another_branch(branches, steps):
    job, base, child, *_ = branches
    skip_steps(job, child, steps)
    run_steps(job, 1, global_batch_size=16)
    skip_steps(job, base, steps)
    check_remaining_steps(branches, steps)


@pytest.mark.parametrize("repeated_steps", [range(5, 8), range(6, 7)])
def test_repeating_a_skip_of_two_branches_stores_no_definition(branches, tmp_path, repeated_steps):
    job, base, *_ = branches
    for steps in (range(5, 8), repeated_steps):
        skip_steps(job, base, steps)
        assert len(list((tmp_path / "skips").iterdir())) == 2
    check_remaining_steps(branches, range(5, 8))


def test_omitted_steps_count_the_rows_of_both_branches(branches, tmp_path):
    """The count bounds the steps that a rank may release without the planner's confirmation."""
    job, base, *_ = branches
    skip_steps(job, base, range(5, 8))
    run_steps(job, 1)
    store = open_store(tmp_path)
    *_, record = read_records(store)
    state = read_manifest(store, record.latest).state
    assert state.omitted_steps == (OmittedSteps(5, 8, 3 * (8 + 24)),)


def test_a_branch_that_applied_part_of_a_skip_has_other_rows_in_the_rest(branches):
    job, _, child, restored_steps, _ = branches
    skip_steps(job, child, range(5, 8))
    _, sibling = run_steps(job, 0, global_batch_size=24)
    run_steps(job, 1, global_batch_size=16)
    skip_steps(job, sibling, range(0))
    skip_steps(job, sibling, range(7, 8))
    other_steps, _ = run_steps(job)
    skip_steps(job, child, range(5, 8))
    expected_ids = {*list_row_ids(restored_steps, [2, 5, 6, 7])}
    expected_ids -= {*other_steps[5], *other_steps[6]}
    assert list_row_ids(run_steps(job)[0]) == sorted(expected_ids)


def test_a_weight_change_in_omitted_steps_does_not_apply_at_an_earlier_pass_end(tmp_path):
    sources = {}
    for name, row_count, weight in [("a", 12, {0: 1, 12: 2}), ("b", 200, {0: 1, 10: 0})]:
        path = tmp_path / f"{name}-data" / "rows.jsonl"
        path.parent.mkdir()
        path.write_text("".join(f'{{"{name}": {i}}}\n' for i in range(row_count)))
        build_index(path.parent, tmp_path / name)
        sources[name] = Source(tmp_path / name, weight=weight, epoch_count=20)
    job = {"index_location": sources, "global_batch_size": 8, "split_count": 2}
    job["checkpoint_location"] = tmp_path / "checkpoints"
    roll_back_finished_job(job, range(10, 12))
    with Loader(**job | {"global_batch_size": 16}) as loader:
        row_counts = {batch.step: batch.source_names.count("b") for batch in islice(loader, 9)}
    assert row_counts == dict.fromkeys(range(2, 10), 8) | {12: 0}


def test_a_replayed_step_has_the_skipped_rows_of_both_branches(branches, index_location, tmp_path):
    job, base, _, restored_steps, other_steps = branches
    skip_steps(job, base, range(6, 7))
    run_steps(job, 5)
    with open_index(index_location) as index:
        (step,) = StepReplayer(open_store(tmp_path)).replay_steps(range(6, 7), {"default": index})
    assert {item.row_id for item in step.items} == {*restored_steps[6], *other_steps[6]}
