"""One short job of `tests.promises.resizing`, and proof that its checks can fail."""

from tests.promises.resizing.alterations import list_missed_violations
from tests.promises.resizing.checks import find_violations
from tests.promises.resizing.history import History
from tests.promises.resizing.recording import record_job

FAULT_NAMES = ["kill_coordinator_host", "rewind_model", "kill_all_workers", "start_newer_launch"]


def test_job_keeps_the_promises_and_altered_records_do_not(tmp_path):
    counts = record_job("plain", tmp_path, epoch_count=2, worker_count=3, fault_names=FAULT_NAMES)
    assert list(counts) == FAULT_NAMES
    assert find_violations(history := History(tmp_path)) == {}
    assert list_missed_violations(history) == []
