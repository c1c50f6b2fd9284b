"""The short promise check. `python -m tests.promises campaign DIRECTORY` is the long one."""

from types import SimpleNamespace

import pytest

from tests.promises import client
from tests.promises.alterations import ALTERATIONS, Sample
from tests.promises.assignment_checks import check_default_batch
from tests.promises.campaign import Campaign, check_timeout_errors, record_job, record_scripted_job
from tests.promises.checker import find_violations
from tests.promises.history import History, read_history
from tests.promises.launch import NO_FAULT_OPTIONS
from tests.promises.records import Closed, Item, PeerFaultInjected, SaveFinished, read_logs
from tests.promises.row_checks import check_exactly_once

FRAGMENT_OPTIONS = {"balance": '{"unit": "fragment", "max_microbatch_tokens": 24}'}


def find_violations_after(alter_sample, record_directory):
    logs, reference_logs = read_logs(record_directory), read_logs(record_directory / "reference")
    alter_sample(Sample(logs, reference_logs))
    return find_violations(History(logs, reference_logs))


@pytest.mark.parametrize(
    ("job_name", "store_name", "epoch_count", "fault_names"),
    [
        ("plain", "minio", 2, ["roll_back_live_run", "kill_store"]),
        ("packed-mixed", "posix", 1, ["kill_coordinator", "supersede_paused_run"]),
        ("packed-mixed-repeating", "minio", 1, ["fail_host_briefly", "kill_pipeline_process"]),
        ("balanced-plain", "posix", 2, ["block_peer_traffic", "pause_peer_traffic"]),
    ],
)
def test_history_keeps_the_promises(job_name, store_name, epoch_count, fault_names, tmp_path):
    fault_counts = record_job(
        job_name,
        store_name,
        tmp_path,
        epoch_count=epoch_count,
        max_process_count=3,
        fault_names=fault_names,
    )
    assert list(fault_counts) == fault_names
    history = read_history(tmp_path / "records")
    assert len(history.rollbacks) == fault_counts["roll_back_live_run"]
    assert any(run.start.read_only for run in history.runs)
    has_peer_faults = any(worker.find_record(PeerFaultInjected) for worker in history.workers)
    assert has_peer_faults == history.job.is_balanced
    assert find_violations(history) == {}


@pytest.mark.parametrize(
    ("job_name", "epoch_count", "last_options"),
    [("plain", 2, {}), ("packed-mixed", 1, {}), ("elastic-packed-mixed", 1, FRAGMENT_OPTIONS)],
)
def test_altered_histories_violate_the_promises(job_name, epoch_count, last_options, tmp_path):
    record_scripted_job(job_name, tmp_path, epoch_count=epoch_count, **last_options)
    assert find_violations(read_history(tmp_path / "records")) == {}
    for alter_sample, expected_names, altered_job_name in ALTERATIONS:
        if altered_job_name == job_name:
            violations = find_violations_after(alter_sample, tmp_path / "records")
            assert expected_names <= violations.keys(), alter_sample.__name__
            assert expected_names or not violations, alter_sample.__name__


def test_needless_move_is_found_in_an_uneven_step():
    def list_violations(slots):
        batch = SimpleNamespace(items=[items[slot] for slot in slots])
        return [name for name, _ in check_default_batch(batch, 1, 2, list(items.values()))]

    items = {slot: Item(slot % 2, "web", 0, slot, "", slot, 0) for slot in (0, 1, 2, 4)}
    assert list_violations([1, 4]) == []
    assert list_violations([2, 4]) == ["needless_move"]


def test_only_timeouts_excuse_a_launch_that_failed_without_a_fault():
    timeout, departure, failure = (
        Closed("CoordinationError", message)
        for message in (
            "step 3 waited longer than peer_seconds=3 for rank 1",
            "rank 0 has exited",
            "the coordinator failed: KeyError: 7",
        )
    )
    check_timeout_errors([departure, timeout])
    for errors in ([departure], [failure], [timeout, failure]):
        with pytest.raises(AssertionError):
            check_timeout_errors(errors)


def test_injected_third_failure_is_excused_only_after_timeouts():
    injected, timeout, failure = (
        SaveFinished(5, error_type="CheckpointError", message=message)
        for message in (client.SAVE_FAILURE, "rank 4 did not report within 1.5 s", "KeyError: 7")
    )
    errors = [Closed("CheckpointError", f"3 checkpoints in a row failed: {injected.message}")]
    check_timeout_errors(errors, [timeout, timeout, injected])
    for saves in ([injected] * 3, [timeout, failure, injected]):
        with pytest.raises(AssertionError):
            check_timeout_errors(errors, saves)


def test_round_order_follows_changes_of_the_batch_size(tmp_path):
    """These are the batch sizes of one history of the job `plain` with seed 0, in fewer steps."""
    campaign = Campaign("plain", 2, tmp_path, None, seed=0, max_process_count=2)
    client.create_corpus(campaign.corpus_location)
    try:
        for size, step_count in ((24, 5), (7, 14), (24, 2), (12, 3), (7, 2), (12, 3)):
            options = NO_FAULT_OPTIONS | {"global_batch_size": size, "step_count": step_count}
            campaign.start_launch(**options).wait_for_exit()
    finally:
        campaign.kill_launches()
    history = read_history(campaign.record_directory)
    assert len(history.last_run.settings_changes) == 6
    assert list(check_exactly_once(history)) == []
