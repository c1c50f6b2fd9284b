"""The step log of jobs that are not elastic, with real loaders."""

import json
import shutil
from itertools import islice

import pytest

from exactstream import (
    ElasticBatchSize,
    Loader,
    LoaderOptions,
    PackingOptions,
    TimeoutOptions,
    TransformOptions,
    fork_checkpoint,
    iterate_bad_rows,
    list_checkpoints,
    roll_back_to_checkpoint,
)
from exactstream.checkpoint.log import read_last_record
from exactstream.checkpoint.manifest import read_manifest
from exactstream.checkpoint.redaction import REDACTED_MESSAGE, redact_location
from exactstream.checkpoint.skips.replay import SkipResolver
from exactstream.checkpoint.step_log.lineage_store import LineageStore
from exactstream.cli import main
from exactstream.coordination.coordinator import step_log_writer
from exactstream.errors import CheckpointError, ConfigurationError, RolledBackError, TransformError
from exactstream.storage import open_store
from tests.support.loader_jobs import create_corpus, run_ranks
from tests.support.skip_jobs import skip_steps

BAD_IDS = range(7, 600, 23)
IN_THREAD = TransformOptions(process_count=0)
NEW_VERSION = {"transform_version": "2", "accepted_transform_versions": [None]}


def tokenize_row(row):
    return [row["id"]] * (1 + row["id"] % 7)


def reject_row(row_id):
    def transform(row):
        if row["id"] == row_id:
            raise ValueError(f"secret text {row_id}")
        return tokenize_row(row)

    return transform


@pytest.fixture(params=[None, PackingOptions(5, separator_token_id=None)], ids=["rows", "packed"])
def arguments(tmp_path, request):
    return {
        "index_location": create_corpus(tmp_path, 600, BAD_IDS),
        "checkpoint_location": tmp_path / "job",
        "global_batch_size": 6,
        "split_count": 12,
        "epoch_count": 2,
        "transform": tokenize_row,
        "packing": request.param,
        "options": LoaderOptions(transform=IN_THREAD),
    }


def list_parts(batch):
    """Return the row ID and token offset of each part of a row."""
    if batch.rows and isinstance(batch.rows[0], list):
        return [(row_id, 0) for row_id in batch.row_ids]
    return [part for s in batch.rows for part in zip(s.row_ids, s.token_offsets, strict=True)]


def run_job(arguments, step_count=None, saved_steps=(), world_size=2, state=None, **changes):
    """Return the sorted parts of each step, and the position after it."""

    def consume(loader):
        steps, positions = {}, {}
        if state:
            loader.load_state_dict(state)
        for batch in islice(loader, step_count):
            steps[batch.step] = list_parts(batch)
            positions[batch.step + 1] = json.loads(json.dumps(batch.next_position))
            if batch.step + 1 in saved_steps:
                loader.save_checkpoint(after_batch=batch).result()
        return steps, positions

    results = run_ranks(world_size, consume, **arguments | changes)
    assert all(positions == results[0][1] for _, positions in results)
    steps = {n: sorted(p for steps, _ in results for p in steps[n]) for n in results[0][0]}
    return steps, results[0][1]


def get_latest_entry(location):
    return read_last_record(open_store(location)).latest


def list_segments(location):
    return sorted(path for path in location.glob("step-log/*/*") if path.name != "index")


def test_resumes_stay_in_one_lineage_until_a_setting_changes(arguments):
    _, first = run_job(arguments, 5, [3])
    _, second = run_job(arguments, 5, [6], world_size=3)
    assert second[5] | {"run_number": 0} == first[5] | {"run_number": 0}
    entry = get_latest_entry(arguments["checkpoint_location"])
    assert (entry.lineage_id, entry.item_number) == (first[5]["lineage_id"], 36)
    _, third = run_job(arguments, 1, **NEW_VERSION)
    assert third[7]["lineage_id"] != entry.lineage_id
    assert third[7]["item_number"] == 6


def test_a_resume_refuses_a_row_that_has_become_bad(arguments):
    original, _ = run_job(arguments, 30, [2])
    row_id = next(row_id for row_id, offset in original[20] if not offset)
    with pytest.raises(
        TransformError, match=r"in step 20, .*(now fails|other rows).*transform_vers"
    ):
        run_job(arguments, None, [25], transform=reject_row(row_id))
    assert get_latest_entry(arguments["checkpoint_location"]).step == 2
    assert run_job(arguments, 28)[0] == {n: original[n] for n in range(2, 30)}
    steps, _ = run_job(arguments, 28, transform=reject_row(row_id), **NEW_VERSION)
    assert all(part[0] != row_id for parts in steps.values() for part in parts)


def test_a_job_without_a_checkpoint_may_change_its_transform(arguments):
    original, _ = run_job(arguments, 5)
    steps, _ = run_job(arguments, 5, transform=reject_row(row_id := original[0][0][0]))
    assert all(part[0] != row_id for part in steps[0])


@pytest.mark.parametrize("damage", ["delete", "truncate"])
def test_a_resume_needs_no_step_log(arguments, damage):
    original, positions = run_job(arguments, 12, [8])
    for path in list_segments(arguments["checkpoint_location"]):
        path.unlink() if damage == "delete" else path.write_bytes(path.read_bytes()[:60])
    steps, new_positions = run_job(arguments, 4, [10])
    assert steps == {n: original[n] for n in range(8, 12)}
    assert new_positions[10]["lineage_id"] != positions[10]["lineage_id"]
    assert run_job(arguments, 1, state=new_positions[11])[0] == {11: original[11]}


@pytest.mark.parametrize("drop_last", [False, True])
@pytest.mark.parametrize("saved_steps", [(), (4,)], ids=["unsaved", "saved"])
def test_a_launch_starts_at_a_logged_step(arguments, saved_steps, drop_last):
    arguments |= {"global_batch_size": 36, "drop_last": drop_last}
    original, positions = run_job(arguments, None, saved_steps)
    last_step, location = len(original), arguments["checkpoint_location"]
    for step, state in [(9, positions[9]), (17, {"step": 17}), (last_step, positions[last_step])]:
        steps, _ = run_job(arguments, 2, world_size=3, state=state)
        assert steps == {n: original[n] for n in range(step, min(step + 2, last_step))}
    run_job(arguments, None, [last_step], state=positions[20])
    listed = sorted((row.epoch, row.row_id) for row in iterate_bad_rows(location))
    assert listed == [(epoch, row_id) for epoch in range(2) for row_id in BAD_IDS]


def test_state_dict_directly_after_a_logged_step_commits_it(arguments):
    original, positions = run_job(arguments, 6, [2])
    with Loader(**arguments) as loader:
        loader.load_state_dict(positions[5])
        state = loader.state_dict()
    assert run_job(arguments, 1, state=state)[0] == {5: original[5]}


def test_a_launch_refuses_a_step_that_it_cannot_reach(arguments):
    _, positions = run_job(arguments, 8, [2, 4])
    with pytest.raises(ConfigurationError, match="step 3 precedes the latest checkpoint"):
        run_job(arguments, 1, state=positions[3])
    wrong_item = positions[6] | {"item_number": 37}
    for state, changes in [({"step": 10**6}, {}), (wrong_item, {}), (positions[6], NEW_VERSION)]:
        with pytest.raises(CheckpointError, match=r"no step log .* leads from the latest"):
            run_job(arguments, 1, state=state, **changes)
    with pytest.raises(ConfigurationError, match="identifies no position"):
        run_job(arguments, 1, state={"step": 6}, global_batch_size=ElasticBatchSize(6))
    location = arguments["checkpoint_location"]
    roll_back_to_checkpoint(location, list_checkpoints(location)[0].checkpoint_id)
    for state in (positions[6], {"step": 6}, positions[6]):
        with pytest.raises(RolledBackError, match="may undo that"):
            run_job(arguments, 1, state=state)
    steps, positions = run_job(arguments, 5)
    assert run_job(arguments, 1, state=positions[6])[0] == {6: steps[6]}


def test_no_step_waits_for_the_checkpoint_location(arguments, bucket, fault_proxy):
    with Loader(**arguments | {"checkpoint_location": f"{bucket.url}/job"}) as loader:
        assert next(loader).next_position["item_number"] == 6
        fault_proxy.set_faults(failure="unavailable")
        *_, last = loader
        fault_proxy.set_faults()
        position = last.next_position
    assert position["step"] == last.step + 1 > 100
    with Loader(**arguments | {"checkpoint_location": f"{bucket.url}/job"}) as loader:
        loader.load_state_dict(position)
        assert not list(loader)


def test_next_position_raises_unless_it_is_durable(arguments, bucket, fault_proxy):
    options = LoaderOptions(transform=IN_THREAD, timeouts=TimeoutOptions(checkpoint_seconds=0.5))
    fault_proxy.set_faults(failure="unavailable", method="PUT", path_substring="/step-log/")
    with Loader(**arguments | {"checkpoint_location": bucket.url, "options": options}) as loader:
        with pytest.raises(CheckpointError, match="next_position is not in the step log"):
            _ = next(loader).next_position
        fault_proxy.set_faults()


def test_retention_and_forks_keep_the_log_of_their_checkpoints(arguments, tmp_path, monkeypatch):
    monkeypatch.setattr(step_log_writer, "SEGMENT_SECONDS", 0)
    options = LoaderOptions(transform=IN_THREAD, retained_checkpoint_count=2)
    arguments |= {"options": options, "prefetch_rows": 0, "split_count": 6, "epoch_count": 4}
    location = arguments["checkpoint_location"]
    run_job(arguments, 3, transform=reject_row(0))  # It leaves a lineage without a checkpoint.
    original, positions = run_job(arguments, 300, range(20, 300, 20), world_size=1)
    (lineage_id,) = {path.parent.name for path in list_segments(location)}
    assert lineage_id == positions[300]["lineage_id"]
    assert int(list_segments(location)[0].name) > 0
    store = open_store(location)
    manifest = read_manifest(store, get_latest_entry(location))
    with pytest.raises(CheckpointError, match="has expired"):  # It must not pass for a new lineage.
        LineageStore(store, lineage_id, manifest.settings, manifest.state).read_log()
    oldest = list_checkpoints(location)[0]
    fork_checkpoint(location, oldest.checkpoint_id, tmp_path / "fork")
    roll_back_to_checkpoint(location, oldest.checkpoint_id)
    for job_location in (location, tmp_path / "fork"):
        entry = get_latest_entry(job_location)
        steps, later = run_job(arguments, 2, checkpoint_location=job_location)
        assert steps == {n: original[n] for n in (260, 261)}
        assert later[262]["lineage_id"] == entry.lineage_id
        assert later[262]["item_number"] == positions[262]["item_number"]


def test_a_takedown_redacts_the_logged_messages(arguments):
    location = arguments["checkpoint_location"]
    arguments |= {"transform": reject_row(300), "epoch_count": 1, "global_batch_size": 60}
    original, positions = run_job(arguments)
    store = open_store(location)
    assert any(b"secret text" in path.read_bytes() for path in list_segments(location))
    assert redact_location(store, lambda row: row.row_id == 300).changed_names
    assert not any(b"secret text" in path.read_bytes() for path in list_segments(location))
    with Loader(**arguments) as loader:
        loader.load_state_dict(positions[len(original)])
        loader.save_checkpoint().result()
    messages = {row.row_id: row.message for row in iterate_bad_rows(location)}
    assert messages.keys() == {*BAD_IDS, 300}
    assert [i for i, message in messages.items() if message == REDACTED_MESSAGE] == [300]


@pytest.mark.parametrize("is_saved", [False, True])
@pytest.mark.parametrize("changes", [{}, {"global_batch_size": 4}], ids=["same", "resized"])
def test_a_skip_reads_its_rows_from_the_log(arguments, monkeypatch, changes, is_saved):
    arguments["epoch_count"], location = 1, arguments["checkpoint_location"]
    run_job(arguments, 3, [3])
    original, _ = run_job(arguments, None, [70] * is_saved, world_size=3)
    skipped = range(len(original) - 10, len(original) + 2)  # They include the tail.
    skip_steps(arguments, list_checkpoints(location)[0], skipped)
    monkeypatch.setattr(SkipResolver, "create_task", None)
    steps, _ = run_job(arguments, **changes)
    kept_ids = {part[0] for n, parts in original.items() if n not in skipped for part in parts}
    assert {part[0] for parts in steps.values() for part in parts} == kept_ids
    assert changes or steps == {n: parts for n, parts in original.items() if n not in skipped}


def test_show_reads_from_the_log_what_a_replay_finds(arguments, capsys):
    def show_steps(*options):
        assert main([*command, *options]) == 0
        return json.loads(capsys.readouterr().out)

    location = arguments["checkpoint_location"]
    run_job(arguments, 110, [10, 60, 100])
    command = ["show", str(arguments["index_location"]), "--step", "55:108", "--json"]
    command += ["--checkpoint-location", str(location)]
    logged = show_steps()
    assert [step["step"] for step in logged] == list(range(55, 108))
    shutil.rmtree(location / "step-log")
    assert logged == show_steps("--read-data", "--transform", f"{__name__}:tokenize_row")
    assert main(command) != 0
    assert "the step log lacks it" in capsys.readouterr().err
