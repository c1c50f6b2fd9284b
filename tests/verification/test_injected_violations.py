"""Each test alters the logs of a correct job, and expects `verify` to name the violation."""

import json
import shutil
from contextlib import contextmanager

import pytest
from msgspec.structs import replace

from exactstream import iterate_bad_rows, list_checkpoints, roll_back_to_checkpoint
from exactstream.errors import ConfigurationError, DataError
from exactstream.verification import verifier
from tests.support.consume_job import ConsumeJob

PACKING = "--sequence-length 96 --separator-token-id 256"


class EditableLogs:
    """A job's events, addressed by the run's index in start order and by rank."""

    def __init__(self, logs):
        self._logs = {(log[1]["run_number"], log[1]["rank"]): log for log in logs.values()}
        self._run_numbers = sorted({run_number for run_number, _ in self._logs})
        self.last_log = max(logs.values(), key=lambda log: log[1]["time"])  # Forks reuse numbers.

    def get_log(self, run_index, rank):
        return self._logs[self._run_numbers[run_index], rank]

    def list_logs(self, run_index):
        run_number = self._run_numbers[run_index]
        return [log for (number, _), log in self._logs.items() if number == run_number]

    def find_event(self, run_index, step, event_type="batch", rank=0):
        log = self.get_log(run_index, rank)
        return next(e for e in log if e["type"] == event_type and e["step"] == step)


@contextmanager
def edit_logs(job):
    logs = job.read_logs()
    yield EditableLogs(logs)
    for path, events in logs.items():
        path.write_text("".join(json.dumps(event) + "\n" for event in events))


def create_resumed_job(directory, options=""):
    """Steps 10 to 12 run twice: on 3 workers, then on 2."""
    job = ConsumeJob(directory).generate_source()
    job.run_threads(3, f"--stop-step 13 --no-final-checkpoint {options}")
    job.run_threads(2, options)
    assert job.verify_logs().violations == []
    return job


def get_violation_kinds(job, **options):
    report = job.verify_logs(**options)
    assert report.is_exact == (not report.violations)
    return {violation.kind for violation in report.violations}


def swap_entries(first, second, first_index=0, second_index=0, names=("row_ids", "digests")):
    for name in names:
        first_value, second_value = first[name][first_index], second[name][second_index]
        first[name][first_index], second[name][second_index] = second_value, first_value


@pytest.fixture
def job(tmp_path):
    return create_resumed_job(tmp_path)


def test_report_of_a_correct_job(job):
    report = job.verify_logs()
    (epoch,) = report.epochs
    assert (epoch.delivered_row_count, epoch.good_row_count, epoch.is_finished) == (485, 485, True)
    assert (report.listed_bad_row_count, report.replayed_step_count) == (15, 3)
    assert report.omitted_checks == []
    assert [
        (run.world_size, run.start_step, run.stop_step, run.outcome) for run in report.runs
    ] == [
        (3, 0, 13, "stopped"),
        (2, 10, 31, "finished"),
    ]


def test_truncated_epoch_is_a_gap(job):
    with edit_logs(job) as logs:
        for rank in range(2):
            logs.get_log(1, rank).remove(logs.find_event(1, 30, rank=rank))
    report = job.verify_logs()
    assert [violation.kind for violation in report.violations] == ["gap"]
    assert report.epochs[0].missing_row_count == 485 % 16


@pytest.mark.parametrize("task_size", [7, 100, 10_000])
def test_large_gap_has_its_count_and_first_rows_at_any_task_size(job, task_size):
    with edit_logs(job) as logs:
        batches = [(r, logs.find_event(1, s, rank=r)) for s in range(20, 31) for r in range(2)]
        for rank, batch in batches:
            logs.get_log(1, rank).remove(batch)
    row_ids = sorted(row_id for _, batch in batches for row_id in batch["row_ids"])
    (violation,) = job.verify_logs(task_size=task_size).violations
    assert violation.message.endswith(f": {str(row_ids[:5])[1:-1]} and {len(row_ids) - 5} more")


@pytest.mark.parametrize("task_size", [7, 10_000])
def test_slots_that_decrease_between_two_batches(job, task_size):
    with edit_logs(job) as logs:
        logs.find_event(1, 20)["slots"][0] -= 3 * 8
    assert get_violation_kinds(job, task_size=task_size) == {"split_owner"}


def test_row_from_before_the_checkpoint_is_a_duplicate(job):
    with edit_logs(job) as logs:
        source, target = logs.find_event(0, 9), logs.find_event(1, 20)
        lost_row_id = target["row_ids"][0]
        target["row_ids"][0], target["digests"][0] = source["row_ids"][0], source["digests"][0]
    messages = {violation.kind: violation.message for violation in job.verify_logs().violations}
    assert messages.keys() == {"duplicate", "gap"}
    assert messages["duplicate"].endswith(f": {source['row_ids'][0]}")
    assert messages["gap"].endswith(f": {lost_row_id}")


def test_delivered_bad_row(job):
    with edit_logs(job) as logs:
        logs.find_event(1, 20)["row_ids"][0] = min(job.bad_row_ids["default"])
    assert get_violation_kinds(job) == {"bad_row_delivered", "gap"}


@pytest.mark.parametrize("row_id", [-1, 500, 2**40])
def test_row_id_out_of_range(job, row_id):
    with edit_logs(job) as logs:
        logs.find_event(1, 20)["row_ids"][0] = row_id
    assert get_violation_kinds(job) == {"unknown_row", "gap"}


def test_content_of_another_row(job):
    with edit_logs(job) as logs:
        swap_entries(logs.find_event(1, 20), logs.find_event(1, 21), names=["digests"])
    assert get_violation_kinds(job) == {"wrong_content"}


@pytest.mark.parametrize("is_declared", [False, True])
def test_row_moved_to_the_last_step(job, is_declared):
    with edit_logs(job) as logs:
        source, target = logs.find_event(1, 20, rank=1), logs.find_event(1, 30, rank=1)
        for name in ("row_ids", "split_ids", "slots", "digests"):
            target[name].append(source[name].pop())
        source["row_count"] -= 1
        target["row_count"] += 1
        for rank in range(2 * is_declared):
            logs.find_event(1, 20, rank=rank)["global_row_count"] -= 1
            logs.find_event(1, 30, rank=rank)["global_row_count"] += 1
    assert get_violation_kinds(job) == {"step_size"}


def test_wrong_max_rank_row_count(job):
    with edit_logs(job) as logs:
        for rank in range(2):
            logs.find_event(1, 20, rank=rank)["max_rank_row_count"] += 1
    assert get_violation_kinds(job) == {"step_size"}


def test_rank_with_fewer_batches(job):
    with edit_logs(job) as logs:
        logs.get_log(1, 1).remove(logs.find_event(1, 30, rank=1))
    assert get_violation_kinds(job, allow_incomplete=True) == {"batch_count"}


def test_omitted_step_number(job):
    with edit_logs(job) as logs:
        for rank in range(2):
            logs.find_event(1, 30, rank=rank)["step"] = 31
    assert get_violation_kinds(job) == {"step_sequence"}


def test_split_of_another_rank(job):
    with edit_logs(job) as logs:
        logs.find_event(1, 20)["split_ids"][0] = 1
    assert get_violation_kinds(job) == {"split_owner"}


def test_replayed_steps_that_differ(job):
    with edit_logs(job) as logs:
        swap_entries(logs.find_event(0, 10), logs.find_event(0, 12))
    (violation,) = job.verify_logs().violations
    assert violation.kind == "replay_mismatch"
    assert violation.message.endswith(": 10, 12")


def test_replayed_step_with_another_order_in_one_split(job):
    with edit_logs(job) as logs:
        batch = logs.find_event(0, 11)
        swap_entries(batch, batch, 0, batch["split_ids"].index(batch["split_ids"][0], 1))
    assert get_violation_kinds(job) == {"replay_mismatch"}


def test_step_that_one_rank_never_received_is_still_compared(job):
    with edit_logs(job) as logs:
        logs.get_log(0, 2).remove(logs.find_event(0, 12, rank=2))
    assert get_violation_kinds(job) == set()
    with edit_logs(job) as logs:
        logs.find_event(0, 12)["row_ids"][0] = logs.find_event(1, 20)["row_ids"][0]
    assert get_violation_kinds(job) == {"replay_mismatch"}


def test_split_sequence_that_differs_at_another_batch_size(tmp_path):
    job = ConsumeJob(tmp_path).generate_source()
    job.run_threads(1, "--stop-step 13 --no-final-checkpoint")
    job.run_threads(2, "--global-batch-size 11")
    assert get_violation_kinds(job) == set()
    with edit_logs(job) as logs:
        swap_entries(logs.find_event(0, 10), logs.find_event(0, 12))
    assert get_violation_kinds(job) == {"split_sequence"}


def test_reference_with_other_steps(job, tmp_path):
    reference = ConsumeJob(tmp_path / "reference").generate_source()
    reference.run_threads(1)
    options = {"reference_directory": reference.log_directory}
    assert job.verify_logs(**options).reference_step_count == 31
    assert get_violation_kinds(job, **options) == set()
    with edit_logs(job) as logs:
        swap_entries(logs.find_event(1, 20), logs.find_event(1, 21))
    assert get_violation_kinds(job, **options) == {"reference_mismatch"}


def test_reference_with_another_seed(job, tmp_path):
    reference = ConsumeJob(tmp_path / "reference").generate_source()
    reference.run_threads(1, "--seed 1")
    assert get_violation_kinds(job, reference_directory=reference.log_directory) == {
        "split_sequence"
    }


@pytest.mark.parametrize(
    ("event_type", "changes"),
    [
        ("checkpoint_requested", {"step": 11}),
        ("checkpoint_requested", {"is_deferred": True}),
        ("checkpoint_finished", {"outcome": "refused"}),
    ],
)
def test_partial_checkpoint(job, event_type, changes):
    with edit_logs(job) as logs:
        logs.find_event(0, 10, event_type, rank=2).update(changes)
    assert get_violation_kinds(job) == {"partial_checkpoint"}


def test_resume_from_before_an_acknowledged_checkpoint(tmp_path):
    job = ConsumeJob(tmp_path).generate_source()
    job.run_threads(1, "--stop-step 10")
    first_id = list_checkpoints(job.checkpoint_location)[0].checkpoint_id
    roll_back_to_checkpoint(job.checkpoint_location, first_id)
    job.run_threads(2)
    assert get_violation_kinds(job) == set()
    assert get_violation_kinds(job, checkpoint_location=None) == {"lost_checkpoint"}


def test_store_that_lost_an_acknowledged_checkpoint(tmp_path):
    job = ConsumeJob(tmp_path).generate_source()
    job.run_threads(1, "--stop-step 10")
    snapshot = shutil.copytree(job.checkpoint_location, tmp_path / "snapshot")
    job.run_threads(1)
    assert get_violation_kinds(job, checkpoint_location=snapshot) == {"lost_checkpoint"}


@pytest.mark.parametrize(
    "alter_list",
    [
        pytest.param(lambda rows: rows[1:], id="omitted"),
        pytest.param(lambda rows: [*rows, rows[0]], id="repeated"),
        pytest.param(lambda rows: [replace(rows[0], row_index=-1), *rows[1:]], id="row_index"),
        pytest.param(lambda rows: [replace(rows[0], path="other"), *rows[1:]], id="path"),
        pytest.param(lambda rows: [replace(row, stage="decode") for row in rows], id="stage"),
        pytest.param(
            lambda rows: [*rows, replace(rows[0], path="shard-00000.jsonl", row_index=0, row_id=0)],
            id="good row",
        ),
    ],
)
def test_wrong_bad_row_list(job, monkeypatch, alter_list):
    bad_rows = alter_list(list(iterate_bad_rows(job.checkpoint_location)))
    monkeypatch.setattr(verifier, "iterate_bad_rows", lambda *_, **__: bad_rows)
    assert get_violation_kinds(job) == {"bad_row_list"}


def test_missing_logs_of_the_first_run(job):
    with edit_logs(job) as logs:
        for log in logs.list_logs(0):
            log.clear()
    assert get_violation_kinds(job) == {"missing_log", "gap"}


def test_unfinished_job_fails_unless_allowed(tmp_path):
    job = ConsumeJob(tmp_path).generate_source()
    job.run_threads(1, "--stop-step 7")
    assert get_violation_kinds(job) == {"incomplete"}
    assert get_violation_kinds(job, allow_incomplete=True) == set()


def test_job_that_ends_an_epoch_early(job):
    with edit_logs(job) as logs:
        for log in logs.list_logs(1):
            log[1]["settings"]["sources"][0]["epoch_count"] = 2
    assert "gap" in get_violation_kinds(job)


def test_skipped_step_whose_row_is_delivered_later(tmp_path):
    job = ConsumeJob(tmp_path).generate_source()
    job.run_threads(1, "--stop-step 9 --no-final-checkpoint")
    checkpoint_id = list_checkpoints(job.checkpoint_location)[0].checkpoint_id
    roll_back_to_checkpoint(job.checkpoint_location, checkpoint_id, skip_steps=range(6, 8))
    job.run_threads(1)
    with edit_logs(job) as logs:
        for name in ("row_ids", "digests"):
            logs.find_event(1, 20)[name][0] = logs.find_event(0, 7)[name][0]
    assert get_violation_kinds(job) == {"duplicate", "gap"}


def test_unreported_dropped_row(tmp_path):
    job = create_resumed_job(tmp_path, "--drop-last")
    with edit_logs(job) as logs:
        logs.find_event(1, 30, "dropped")["row_ids"].pop()
    assert get_violation_kinds(job) == {"gap"}


def test_full_step_reported_as_dropped(tmp_path):
    job = create_resumed_job(tmp_path, "--drop-last")
    with edit_logs(job) as logs:
        for rank in range(2):
            logs.get_log(1, rank).remove(last := logs.find_event(1, 29, rank=rank))
            dropped = logs.find_event(1, 30, "dropped", rank)
            dropped.update(step=29, row_ids=last["row_ids"] + dropped["row_ids"])
    (violation,) = job.verify_logs().violations
    assert "dropped more than drop_last allows" in violation.message


def test_token_delivered_twice(tmp_path):
    job = create_resumed_job(tmp_path, f"{PACKING} --no-digests")
    with edit_logs(job) as logs:
        offsets = logs.find_event(1, 20)["token_offsets"]
        offsets[offsets.index(max(offsets))] -= 1
    assert get_violation_kinds(job) == {"duplicate"}


def test_token_replaced_by_padding(tmp_path):
    job = create_resumed_job(tmp_path, PACKING)
    with edit_logs(job) as logs:
        logs.find_event(1, 20)["token_counts"][0] -= 1
        logs.find_event(1, 20)["padding_token_count"] = 1
    assert get_violation_kinds(job) == {"gap"}


def test_wrong_token(tmp_path):
    job = create_resumed_job(tmp_path, PACKING)
    with edit_logs(job) as logs:
        logs.find_event(1, 20)["digests"][0] += 1
    assert get_violation_kinds(job) == {"wrong_content"}


@pytest.fixture
def mixed_job(tmp_path):
    job = ConsumeJob(tmp_path).generate_source("code", 100).generate_source("web")
    job.run_threads(1, "--source-epoch-count code 2", {"code": 1, "web": 1})
    assert job.verify_logs().violations == []
    return job


def test_row_attributed_to_another_source(mixed_job):
    with edit_logs(mixed_job) as logs:
        source_ids = logs.find_event(0, 2)["source_ids"]
        source_ids[source_ids.index(0)] = 1
    assert {"gap", "duplicate"} <= get_violation_kinds(mixed_job)


def test_source_that_repeats_a_row_before_its_epoch_ends(mixed_job):
    with edit_logs(mixed_job) as logs:
        first_batch = logs.find_event(0, 0)
        row = (0, first_batch["row_ids"][first_batch["source_ids"].index(0)])
        for batch in (event for event in logs.get_log(0, 0) if event["type"] == "batch"):
            for index, entry in enumerate(zip(batch["source_ids"], batch["row_ids"], strict=True)):
                batch["source_epochs"][index] ^= entry == row
    assert get_violation_kinds(mixed_job) == {"epoch_order"}


def test_last_line_cut_by_a_kill_is_ignored(job):
    for path in job.read_logs():
        path.write_bytes(path.read_bytes() + b'{"type":"batch","ste')
    assert get_violation_kinds(job) == set()


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        (b'"step":12', b'"step":"12"', "is malformed"),
        (b'"version":1', b'"version":2', "version 1"),
        (b'"split_ids":[', b'"split_ids":[0,', "differ in length"),
        (b'"row_ids":[', b'"row_ids":[99999999999999999999', "64 bits"),
    ],
)
def test_damaged_log_is_an_error(job, old, new, message):
    path = min(job.read_logs())
    path.write_bytes(path.read_bytes().replace(old, new, 1))
    with pytest.raises(DataError, match=f"{path.name}.*{message}"):
        job.verify_logs()


def test_logs_of_two_jobs_are_refused(job):
    shutil.copy(min(job.read_logs()), job.log_directory / "worker-copy.jsonl")
    with pytest.raises(DataError, match="one job"):
        job.verify_logs()


def test_transform_must_be_given(job):
    with pytest.raises(ConfigurationError, match=r"tokenize_row.*None"):
        job.verify_logs(transform=None)
