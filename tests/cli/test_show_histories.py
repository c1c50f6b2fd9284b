"""`show --step` prints the rows that a step had, or refuses with the right cause."""

import shutil
from functools import partial
from itertools import islice
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from exactstream import (
    Loader,
    LoaderOptions,
    PackingOptions,
    Source,
    compile_excluded_row_ids,
    fork_checkpoint,
    list_checkpoints,
    remove_copies,
    roll_back_to_checkpoint,
)
from exactstream.order import resume
from tests.cli.test_show import get_show_arguments, read_delivered_steps, show_steps
from tests.support.consume_job import ConsumeJob
from tests.support.progress import save_progress


def tokenize_row(row):
    if row["id"] == 133:
        raise ValueError("unusable row")
    return [1] * (1 + row["id"] * 7 % 40)


def reject_other_row(row):
    return tokenize_row({"id": row["id"] + 1})


def tokenize_shorter(row):
    return tokenize_row(row)[1:]


def keep_most_rows(row):
    return row["id"] != 190


def keep_fewer_rows(row):
    return row["id"] not in (180, 190)


def get_data_options(transform=tokenize_row):
    return "--read-data", "--transform", f"{__name__}:{transform.__name__}"


@pytest.fixture
def job(tmp_path):
    return ConsumeJob(tmp_path, f"{__name__}:tokenize_row").generate_source(row_count=200)


@pytest.mark.parametrize("change", ["--global-batch-size 7", "--excluded-path shard-00001.jsonl"])
def test_unsaved_steps_have_the_settings_of_their_run(job, cli, change):
    job.run_threads(1, "--stop-step 5")
    job.run_threads(2, f"--stop-step 9 --no-final-checkpoint {change}")
    expected_steps = read_delivered_steps(job)
    job.run_threads(1, "--stop-step 5 --global-batch-size 3")  # It delivers nothing.
    assert show_steps(cli, job, f"0:{len(expected_steps)}", *get_data_options()) == expected_steps


def test_unsaved_step_of_a_named_run(job, cli):
    job.run_threads(1, "--stop-step 9 --no-final-checkpoint")
    first_steps = read_delivered_steps(job)
    job.run_processes(1, "--global-batch-size 4 --inject-fault kill:mid-step:8")
    assert "pass --run-number" in cli.get_error(*get_show_arguments(job, 8), *get_data_options())
    last_number = max(join["run_number"] for join in job.read_events("join"))
    for number, steps in ((1, first_steps), (last_number, read_delivered_steps(job))):
        assert show_steps(cli, job, "0:9", *get_data_options(), "--run-number", number) == steps


def test_unsaved_step_needs_the_transform_of_the_job(job, cli):
    job.run_threads(1, "--sequence-length 8 --stop-step 8 --no-final-checkpoint")
    arguments = get_show_arguments(job, 7)
    assert "pass --transform" in cli.get_error(*arguments, "--read-data")
    assert "sample rows" in cli.get_error(*arguments, *get_data_options(tokenize_shorter))


def test_other_functions_are_refused_before_the_end_of_an_epoch(job, cli):
    job.run_threads(1, f"--checkpoint-interval 100 --filter {__name__}:keep_most_rows")
    arguments = *get_show_arguments(job, 9), "--filter"
    cli.get_json(*arguments, f"{__name__}:keep_most_rows", *get_data_options())
    for name, transform in [
        ("keep_most_rows", reject_other_row),
        ("keep_fewer_rows", tokenize_row),
    ]:
        error = cli.get_error(*arguments, f"{__name__}:{name}", *get_data_options(transform))
        assert "differs from the job's" in error


def test_checkpoint_after_an_epoch_without_steps(job, cli):
    job.run_threads(1, "--epoch-count 1.03 --drop-last --checkpoint-interval 100")
    expected_steps = read_delivered_steps(job)
    for options in ((), get_data_options()):
        assert show_steps(cli, job, f"0:{len(expected_steps)}", *options) == expected_steps


def test_compiled_list_is_read_at_its_latest_location(job, cli, tmp_path):
    compile_excluded_row_ids(job.index_locations["default"], range(0, 200, 4), tmp_path / "first")
    job.run_threads(1, f"--stop-step 5 --excluded-row-ids {tmp_path}/first")
    job.run_threads(1, f"--excluded-row-ids {(tmp_path / 'first').rename(tmp_path / 'second')}")
    expected_steps = read_delivered_steps(job)
    assert show_steps(cli, job, f"0:{len(expected_steps)}") == expected_steps
    assert job.verify_logs().violations == []


def test_last_steps_after_a_takedown_do_not_blame_the_transform(job, cli):
    job.run_threads(1, "--sequence-length 16 --global-batch-size 4 --checkpoint-interval 1")
    remove_copies(job.index_locations["default"], row_ids=range(200))
    last_step = max(read_delivered_steps(job))
    assert "takedown" in cli.get_error(*get_show_arguments(job, last_step), *get_data_options())


@pytest.mark.parametrize("order_version", [4, 5])
def test_erased_row_in_the_place_of_padding_is_a_candidate(job, cli, monkeypatch, order_version):
    monkeypatch.setattr(resume, "ORDER_VERSION", order_version)
    index = job.index_locations["default"]
    arguments = {"transform": tokenize_row, "checkpoint_location": job.checkpoint_location}
    packing = PackingOptions(48, None, split_documents=False)
    with Loader(index, global_batch_size=8, split_count=8, packing=packing, **arguments) as loader:
        sequences = next(loader).rows
        save_progress(loader)
    erased_ids = [sequence.row_ids[-1] for sequence in sequences if sequence.row_ids[1:]]
    remove_copies(index, row_ids=erased_ids)
    (step,) = cli.get_json(*get_show_arguments(job, 0), *get_data_options())
    for item, sequence in zip(step["items"], sequences, strict=True):
        if sequence.row_ids[1:]:
            assert set(sequence.row_ids) <= set(item["candidate_row_ids"])
        else:
            assert item["packed_row_ids"] == sequence.row_ids


@pytest.mark.parametrize("erased_step", range(3))
def test_selections_that_depend_on_an_erased_row_have_candidates(job, cli, erased_step):
    index = job.index_locations["default"]
    arguments = {"transform": tokenize_row, "checkpoint_location": job.checkpoint_location}
    packing = PackingOptions(48, None, split_documents=False)
    with Loader(index, global_batch_size=2, split_count=2, packing=packing, **arguments) as loader:
        steps = [batch.rows for batch in islice(loader, 4)]
        save_progress(loader)
    remove_copies(index, row_ids=steps[erased_step][0].row_ids[-1:])
    shown = cli.get_json(*get_show_arguments(job, "0:4"), *get_data_options())
    for step, (affected, other) in zip(shown, steps, strict=True):
        first, second = step["items"]
        assert second["packed_row_ids"] == other.row_ids
        if step["step"] >= erased_step or "candidate_row_ids" in first:
            assert set(affected.row_ids) <= set(first["candidate_row_ids"])
        else:
            assert first["packed_row_ids"] == affected.row_ids


def test_skipped_step_that_had_no_rows(job, cli):
    job.run_threads(1, "--stop-step 5")
    (checkpoint,) = list_checkpoints(location := job.checkpoint_location)
    roll_back_to_checkpoint(location, checkpoint.checkpoint_id, skip_steps=range(15, 17))
    job.run_threads(1, "--global-batch-size 6")
    expected_steps = read_delivered_steps(job)
    assert show_steps(cli, job, f"0:{max(expected_steps) + 1}") == expected_steps


def test_source_that_release_0_1_added(tmp_path, cli):
    resume_state = resume._resume_version_1

    def resume_as_release_0_1(*arguments):
        """It started the added source's epoch in the round after the checkpoint's."""
        phase = (state := resume_state(*arguments)).phase
        added = replace(phase.sources[0], epoch_first_round=phase.first_round)
        return replace(state, phase=phase.replace_sources({0: added}))

    job = ConsumeJob(tmp_path).generate_source("added", 170).generate_source("first")
    with patch.object(resume, "ORDER_VERSION", 1):
        job.run_threads(1, "--stop-step 5", {"first": 1})
    with patch.object(resume, "_resume_version_1", resume_as_release_0_1):
        job.run_threads(1, "--stop-step 10", {"added": 2, "first": 1})
    assert show_steps(cli, job, "0:10") == read_delivered_steps(job)


@pytest.mark.parametrize("weights", [{0: 1, 500: 4}, {0: 1, 3: 4, 6: 0, 9: 2}])
def test_only_retained_checkpoint_was_saved_directly_after_a_resume(tmp_path, cli, weights):
    job = ConsumeJob(tmp_path).generate_source("code", 70).generate_source("web", 90)
    locations, expected_steps = job.index_locations, {}
    create_loader = partial(
        Loader,
        {"code": Source(locations["code"], weights), "web": Source(locations["web"])},
        global_batch_size=13,
        split_count=8,
        checkpoint_location=job.checkpoint_location,
        options=LoaderOptions(retained_checkpoint_count=1),
    )
    for step_count in (3, 0, 3, 0, 100, 0):
        with create_loader() as loader:
            for batch in islice(loader, step_count):
                entries = zip(batch.split_ids, batch.source_names, batch.row_ids, strict=True)
                expected_steps[batch.step] = sorted(entries)
            save_progress(loader)
        assert show_steps(cli, job, f"0:{len(expected_steps)}", "--read-data") == expected_steps


def test_skip_whose_checkpoint_has_expired(job, cli):
    job.run_threads(1, "--stop-step 5 --global-batch-size 13")
    job.run_threads(1, "--stop-step 9 --no-final-checkpoint --global-batch-size 0:13,6:7")
    (checkpoint,) = list_checkpoints(location := job.checkpoint_location)
    roll_back_to_checkpoint(location, checkpoint.checkpoint_id, skip_steps=range(6, 8))
    for stop_step in (11, 100):
        job.run_threads(
            1, f"--stop-step {stop_step} --retained-checkpoint-count 1 --global-batch-size 13"
        )
        expected_steps = read_delivered_steps(job)
        assert (
            show_steps(cli, job, f"0:{max(expected_steps) + 1}", *get_data_options())
            == expected_steps
        )


def test_step_before_a_fork_needs_the_original_if_settings_changed(job, cli):
    job.run_threads(1, "--stop-step 5")
    job.run_threads(1, "--stop-step 10 --global-batch-size 7")
    cli.get_json(*get_show_arguments(job, 7))
    original_location, job.checkpoint_location = job.checkpoint_location, job.directory / "fork"
    checkpoint_id = list_checkpoints(original_location)[-1].checkpoint_id
    fork_checkpoint(original_location, checkpoint_id, job.checkpoint_location)
    assert "of the original job" in cli.get_error(*get_show_arguments(job, 7))


def tokenize_one_row_longer(row):
    return tokenize_row(row) + [1] * (row["id"] == 150)


@pytest.mark.parametrize("has_skip", [False, True])
def test_other_token_count_is_refused_before_the_end_of_an_epoch(job, cli, has_skip):
    options = "--sequence-length 8 --checkpoint-interval 100"
    if has_skip:
        job.run_processes(3, f"{options} --stop-step 1").check_returncode()
        checkpoint_id = list_checkpoints(job.checkpoint_location)[-1].checkpoint_id
        roll_back_to_checkpoint(job.checkpoint_location, checkpoint_id, skip_steps=range(1, 3))
    job.run_processes(1 + has_skip, options).check_returncode()
    steps = read_delivered_steps(job)
    selection = f"{3 * has_skip}:{max(steps) + 1}"
    shown_steps = show_steps(cli, job, selection, *get_data_options(tokenize_row))
    assert shown_steps == {step: steps[step] for step in steps if step >= 3 * has_skip}
    arguments = *get_show_arguments(job, selection), *get_data_options(tokenize_one_row_longer)
    assert "does not reproduce the next checkpoint" in cli.get_error(*arguments)


def test_mixture_that_checkpoint_format_2_ended_before_a_later_weight(tmp_path, cli):
    job = ConsumeJob(tmp_path).generate_source("first", 90).generate_source("late", 70)
    with (
        patch.object(resume, "ORDER_VERSION", 2),
        patch("exactstream.order.changes.find_weight_step", lambda _, __, step: step),
        patch("exactstream.order.transitions_v2.find_weight_step", lambda _, __, step: step),
        patch(
            "exactstream.coordination.coordinator.collector.compute_shares"
        ),  # Omits `has_ended`.
    ):
        job.run_threads(1, "", {"first": 1, "late": "0:1,2:0,50:1"})
    steps = read_delivered_steps(job)
    assert sum(map(len, steps.values())) < 120
    options = "--read-data", "--transform", job.transform
    assert show_steps(cli, job, f"0:{len(steps)}", *options) == steps


def test_source_was_omitted_after_an_expired_checkpoint_of_step_0(tmp_path, cli):
    job = ConsumeJob(tmp_path).generate_source("code", 70).generate_source("web", 90)
    expected_steps = {}
    for names, step_count in [(["code", "web"], 0), (["code"], 0), (["web"], 3)]:
        with Loader(
            {name: Source(job.index_locations[name]) for name in names},
            global_batch_size=6,
            checkpoint_location=job.checkpoint_location,
            options=LoaderOptions(retained_checkpoint_count=1),
        ) as loader:
            for batch in islice(loader, step_count):
                entries = zip(batch.split_ids, batch.source_names, batch.row_ids, strict=True)
                expected_steps[batch.step] = sorted(entries)
            save_progress(loader)
    assert show_steps(cli, job, "0:3", "--read-data") == expected_steps


@pytest.mark.parametrize("interval", [5, 100])
@pytest.mark.parametrize("batch_size", [16, 23])
def test_steps_with_a_lost_bad_row_list(tmp_path, cli, interval, batch_size):
    job = ConsumeJob(tmp_path, f"{__name__}:tokenize_row")
    job.generate_source(row_count=200, bad_row_fraction=0)
    job.run_threads(1, f"--checkpoint-interval {interval} --global-batch-size {batch_size}")
    expected_steps = read_delivered_steps(job)
    (path,) = (job.checkpoint_location / "bad-rows").iterdir()
    path.write_text("lost")
    arguments = get_show_arguments(job, steps := f"0:{len(expected_steps)}")
    assert show_steps(cli, job, steps) == expected_steps
    shutil.rmtree(job.checkpoint_location / "step-log")
    error = cli.get_error(*arguments)
    assert "--read-data" in error and "is lost" in error
    assert show_steps(cli, job, steps, *get_data_options()) == expected_steps
