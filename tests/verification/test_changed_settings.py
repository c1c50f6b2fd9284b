"""A changed setting, a skip or a fork excuses no wrong row that the logs can still reveal."""

from unittest.mock import patch

import pytest

from exactstream import fork_checkpoint, iterate_bad_rows, list_checkpoints, roll_back_to_checkpoint
from exactstream.checkpoint.skips.branch_selection import BranchSelector
from exactstream.errors import ConfigurationError
from exactstream.verification import verifier
from tests.cli.test_changed_job import NEW_TRANSFORM
from tests.support.consume_job import ConsumeJob, run_command
from tests.verification.test_branched_histories import get_checkpoint_id, roll_back_job
from tests.verification.test_injected_violations import edit_logs, get_violation_kinds, swap_entries

FILTER = f"{__name__}:keep_even_rows"


def keep_even_rows(row):
    return row["id"] % 2 == 0


@pytest.fixture
def job(tmp_path):
    return ConsumeJob(tmp_path).generate_source(row_count=300)


def get_kinds(job):
    return get_violation_kinds(job, other_functions=[FILTER], allow_incomplete=True)


def drop_odd_row(log):
    """Shorten a run's last step, which is short anyway, on its only rank."""
    batch = [event for event in log if event["type"] == "batch"][-1]
    index = next(index for index, row_id in enumerate(batch["row_ids"]) if row_id % 2)
    for name in ("row_ids", "split_ids", "digests", "slots"):
        del batch[name][index]
    for name in ("row_count", "global_row_count", "max_rank_row_count"):
        batch[name] -= 1


def fork_job(job, step, name):
    fork_checkpoint(job.checkpoint_location, get_checkpoint_id(job, step), job.directory / name)
    job.checkpoint_location = job.directory / name


@pytest.mark.parametrize(
    ("options", "expected_kind"),
    [
        ("--epoch-count 2.5", "replay_mismatch"),
        ("--epoch-count 2", "replay_mismatch"),
        ("--epoch-count 2 --global-batch-size 9", "split_sequence"),
    ],
)
def test_epochs_before_a_partial_one_are_compared(job, options, expected_kind):
    job.run_threads(1, "--epoch-count 1.5")
    roll_back_job(job, 5)
    job.run_threads(1, options)
    assert not get_kinds(job)
    with edit_logs(job) as logs:
        swap_entries(logs.find_event(1, 16), logs.find_event(1, 18))
    assert expected_kind in get_kinds(job)


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_row_that_repeats_in_skipped_steps_of_one_run(job, is_cancelled):
    job.run_threads(1, "--stop-step 9")
    roll_back_job(job, 5, skip_steps=range(6, 8))
    job.run_threads(1, "--stop-step 12")
    if is_cancelled:
        roll_back_job(job, 5, skip_steps=range(0))
        job.run_threads(1, "--global-batch-size 9")
    assert not get_kinds(job)
    with edit_logs(job) as logs:
        for name in ("row_ids", "digests"):
            logs.find_event(0, 7)[name][0] = logs.find_event(0, 6)[name][0]
    assert "duplicate" in get_kinds(job)


def test_altered_row_in_a_step_that_was_repeated(job):
    job.run_threads(2, "--stop-step 9 --no-final-checkpoint")
    job.run_threads(1, "--stop-step 9 --no-final-checkpoint --no-digests")
    job.run_threads(1)
    assert not get_kinds(job)
    with edit_logs(job) as logs:
        logs.find_event(0, 7, rank=1)["digests"][0] ^= 1
    assert get_kinds(job) == {"replay_mismatch"}


def test_altered_row_in_a_branch_whose_last_run_has_no_step(job):
    job.run_threads(1, "--stop-step 5")
    for _ in range(2):
        job.run_threads(1, "--stop-step 8 --global-batch-size 9")
    roll_back_job(job, 5)
    job.run_threads(1)
    assert not get_kinds(job)
    with edit_logs(job) as logs:
        logs.find_event(1, 7)["digests"][0] ^= 1
    assert get_kinds(job) == {"wrong_content"}


def test_partly_skipped_rows_with_other_tokens(job):
    options = "--sequence-length 256 --global-batch-size 64"
    job.run_threads(1, options)
    step = list_checkpoints(job.checkpoint_location)[-1].step
    job.run_threads(1, f"{options} --epoch-count 2")
    roll_back_job(job, step, skip_steps=range(step + 1, step + 2))
    job.run_threads(1, f"{options} --epoch-count 2 --checkpoint-interval 99 --no-final-checkpoint")
    options += f" --transform {NEW_TRANSFORM} --transform-version 2 --accepted-transform-version"
    job.run_threads(1, f"{options} --epoch-count 2")
    assert "dropped" in {row.stage for row in iterate_bad_rows(job.checkpoint_location)}
    assert not get_violation_kinds(job, other_functions=[NEW_TRANSFORM])


def test_resume_with_another_seed(job):
    job.run_threads(1)
    job.run_threads(1, "--epoch-count 2")
    with edit_logs(job) as logs:
        logs.get_log(1, 0)[1]["settings"]["seed"] = 1
    assert get_kinds(job) == {"split_sequence"}


def test_logged_skip_excuses_no_row_of_a_partial_epoch(job):
    job.run_threads(1, "--epoch-count 0.7")
    roll_back_job(job, 5, skip_steps=range(6, 8))
    job.run_threads(1, "--epoch-count 0.7 --global-batch-size 25")
    assert not get_kinds(job)
    with edit_logs(job) as logs:
        drop_odd_row(logs.get_log(1, 0))
    assert get_kinds(job) == {"bad_row_list"}


@pytest.mark.parametrize(
    ("first_options", "second_options", "run_index"),
    [
        pytest.param(f"--filter {FILTER} --stop-step 3", "", 1, id="filter-in-this-epoch"),
        pytest.param(f"--filter {FILTER}", "--epoch-count 2", 1, id="filter-in-previous-epoch"),
        pytest.param("", "--epoch-count 2 --excluded-row-ids {}", 0, id="exclusion-in-next-epoch"),
    ],
)
def test_dropped_row_that_another_run_omits(job, first_options, second_options, run_index):
    job.run_threads(1, f"--global-batch-size 25 {first_options}")
    row_ids = ",".join(map(str, range(1, 300, 2)))
    job.run_threads(1, f"--global-batch-size 25 {second_options.format(row_ids)}")
    assert not get_kinds(job)
    with edit_logs(job) as logs:
        drop_odd_row(logs.get_log(run_index, 0))
    assert get_kinds(job) == {"gap"}


def test_unlisted_bad_row_that_a_later_epoch_excludes(job, monkeypatch):
    job.run_threads(1)
    job.run_threads(1, f"--epoch-count 2 --excluded-row-ids {min(job.bad_row_ids['default'])}")
    assert not get_kinds(job)
    bad_rows = sorted(iterate_bad_rows(job.checkpoint_location), key=lambda row: row.row_id)
    monkeypatch.setattr(verifier, "iterate_bad_rows", lambda *_, **__: bad_rows[1:])
    assert get_kinds(job) == {"bad_row_list"}


def test_skipped_steps_after_the_end_of_their_run_have_no_rows(job):
    job.run_threads(1, "--stop-step 15")
    roll_back_job(job, 5)
    job.run_threads(1, "--epoch-count 2")
    roll_back_job(job, 15, skip_steps=range(18, 22))
    job.run_threads(1, "--epoch-count 2")
    report = job.verify_logs()
    assert (report.violations, report.epochs[1].skipped_row_count) == ([], 0)


@pytest.mark.parametrize("options", ["--epoch-count 1", "--epoch-count 2 --stop-step 31"])
def test_other_epoch_count_after_a_finished_partial_epoch(job, options):
    job.run_threads(1, "--epoch-count 1.5")
    job.run_threads(1, options)
    assert not get_kinds(job)
    job.run_threads(1, "--epoch-count 2")
    assert not get_kinds(job)
    with edit_logs(job) as logs:
        drop_odd_row(logs.get_log(0, 0))
    assert get_kinds(job) == {"gap"}


def test_report_names_a_partial_epoch_as_not_checked(job):
    job.run_threads(1, "--epoch-count 0.5")
    assert job.verify_logs().omitted_checks == ["which rows belong to a partial epoch"]


def test_fraction_of_a_finished_epoch(job):
    job.run_threads(1, "--epoch-count 2.5 --stop-step 40")
    job.run_threads(1, "--epoch-count 1.5")
    assert not get_kinds(job)


def test_skipped_rows_outside_a_partial_epoch(job):
    job.run_threads(1, "--epoch-count 2")
    roll_back_job(job, 5, skip_steps=range(22, 36))
    job.run_threads(1, "--epoch-count 1.5")
    assert not get_kinds(job)


def test_job_ends_before_the_step_numbers_of_its_skip(job):
    job.run_threads(1)
    roll_back_job(job, 5, skip_steps=range(12, 14))
    job.run_threads(1, "--global-batch-size 64")
    assert not get_kinds(job)


def test_skip_of_steps_that_only_a_killed_run_may_have_reached(job):
    job.run_processes(1, "--wait-for-checkpoints --inject-fault kill:mid-step:5")
    job.run_threads(1, "--global-batch-size 40 --stop-step 6 --no-final-checkpoint")
    roll_back_job(job, 5, skip_steps=range(6, 7))
    job.run_threads(1, "--global-batch-size 40")
    assert not get_kinds(job)
    with edit_logs(job) as logs:
        drop_odd_row(logs.get_log(2, 0))
    assert get_kinds(job) == {"gap"}


def test_partial_checkpoint_of_the_original_of_a_fork(job):
    job.run_threads(2, "--stop-step 5")
    fork_job(job, 5, "fork")
    job.run_threads(1)
    with edit_logs(job) as logs:
        logs.get_log(0, 1).remove(logs.find_event(0, 4, rank=1))
        logs.get_log(0, 1).remove(logs.find_event(0, 5, "checkpoint_requested", 1))
    assert "partial_checkpoint" in get_kinds(job)


def test_dropped_row_that_a_later_run_of_its_epoch_excludes(job):
    options = "--split-count 1 --global-batch-size 1"
    job.run_threads(1, f"{options} --stop-step 6 --no-final-checkpoint")
    with edit_logs(job) as logs:
        dropped_batch, next_batch = logs.find_event(0, 4), logs.find_event(0, 5)
        row_ids = ",".join(map(str, dropped_batch["row_ids"] + next_batch["row_ids"]))
        swap_entries(dropped_batch, next_batch)
        logs.get_log(0, 0).remove(next_batch)
    job.run_threads(1, f"--split-count 1 --excluded-row-ids {row_ids}")
    omitted_checks = job.verify_logs(allow_incomplete=True).omitted_checks
    assert any("dropped any of 1 absent rows" in check for check in omitted_checks)
    reference = ConsumeJob(job.directory / "reference").generate_source(row_count=300)
    reference.run_threads(1, f"{options} --stop-step 6")
    options = {"reference_directory": reference.log_directory, "allow_incomplete": True}
    assert get_violation_kinds(job, **options) == {"reference_mismatch"}


def test_unlogged_skip_whose_rows_get_other_tokens(job, monkeypatch):
    options = "--sequence-length 256"
    job.run_threads(1, f"{options} --stop-step 5")
    roll_back_job(job, 5, skip_steps=range(8, 9))
    job.run_threads(1, f"{options} --stop-step 6")
    options += f" --transform {NEW_TRANSFORM} --transform-version 2 --accepted-transform-version"
    job.run_threads(1, options)
    assert not get_violation_kinds(job, other_functions=[NEW_TRANSFORM])
    listed = [row for row in iterate_bad_rows(job.checkpoint_location) if row.stage != "dropped"]
    monkeypatch.setattr(verifier, "iterate_bad_rows", lambda *_, **__: listed)
    assert get_violation_kinds(job, other_functions=[NEW_TRANSFORM]) == {"gap"}


def check_with_originals(job, original_locations):
    """The job is refused without `original_locations`, and is really checked with them."""
    with pytest.raises(ConfigurationError, match="--original-location"):
        get_violation_kinds(job)
    assert not get_violation_kinds(job, original_locations=original_locations)
    with edit_logs(job) as logs:
        drop_odd_row(logs.last_log)
    assert "gap" in get_violation_kinds(job, original_locations=original_locations)


@pytest.mark.parametrize("second_step", [5, 10])
def test_fork_of_a_fork(job, second_step):
    first_location = job.checkpoint_location
    job.run_threads(1, "--stop-step 3")
    job.run_threads(1, "--stop-step 5")
    fork_job(job, 5, "fork-1")
    job.run_threads(1, "--stop-step 10")
    locations = [job.checkpoint_location, first_location]
    fork_job(job, second_step, "fork-2")
    job.run_threads(1)
    assert not get_violation_kinds(job, original_locations=locations[:1])
    with pytest.raises(ConfigurationError, match="--original-location"):
        get_violation_kinds(job, original_locations=locations[::-1])
    check_with_originals(job, locations)


def skip_steps_in_format_2(job, step, skip_steps):
    """Checkpoint formats 1 and 2 store only step numbers."""
    with patch("exactstream.checkpoint.skips.definition._align_bounds", lambda *_: ()):
        roll_back_job(job, step, skip_steps=skip_steps)


@pytest.mark.parametrize("skip_steps", [roll_back_job, skip_steps_in_format_2])
@pytest.mark.parametrize("fork_count", [1, 2])
def test_fork_inherits_a_skip_that_two_orders_reached(job, fork_count, skip_steps, monkeypatch):
    # The runs before a skip of format 2 stand for runs of that format.
    monkeypatch.setattr(BranchSelector, "ignore_upgraded_runs", lambda _: None)
    job.run_threads(1, "--stop-step 9 --no-final-checkpoint")
    job.run_threads(1, "--stop-step 9 --no-final-checkpoint --global-batch-size 7")
    skip_steps(job, 5, skip_steps=range(6, 8))
    locations = []
    for index in range(fork_count):
        locations.insert(0, job.checkpoint_location)
        fork_job(job, 5, f"fork-{index}")
    job.run_threads(1)
    options = ["--data", job.data_locations["default"], "--transform", job.transform]
    options += ["--checkpoint-location", job.checkpoint_location]
    options += [f"--original-location={location}" for location in locations]
    run_command("verify", job.log_directory, *options).check_returncode()
    check_with_originals(job, locations)


def test_converted_skip_keeps_its_rows_at_a_later_rollback(job):
    job.run_threads(1, "--stop-step 15")
    skip_steps_in_format_2(job, 5, range(11, 13))
    checkpoint_id = get_checkpoint_id(job, 10)
    job.run_threads(1, "--stop-step 15 --excluded-row-ids " + ",".join(map(str, range(0, 300, 9))))
    roll_back_to_checkpoint(job.checkpoint_location, checkpoint_id)
    job.run_threads(1)
    roll_back_job(job, 5, skip_steps=range(16, 17))
    job.run_threads(1)
    assert not get_violation_kinds(job)


def test_skipped_row_of_many_sequences_excuses_only_one_row_of_a_partial_epoch(job):
    options = "--sequence-length 4 --global-batch-size 256"
    job.run_threads(1, f"{options} --epoch-count 2")
    step = list_checkpoints(job.checkpoint_location)[-1].step - 5
    roll_back_job(job, 5, skip_steps=range(step, step + 1))
    job.run_threads(1, f"{options} --epoch-count 1.9")
    assert not get_kinds(job)
    with edit_logs(job) as logs:
        logs.last_log[1]["settings"]["sources"][0]["epoch_count"] = 1.5
    assert "excluded_row_delivered" in get_kinds(job)
